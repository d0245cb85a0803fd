//! Flows that alternate between bursts and pauses on one long-lived stream.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::net::tcp::WriteHalf;

use super::flow::{Flow, draw_schedule};
use super::latency::receive_timed_response;
use super::recorder::Recorder;
use super::request::Request;

/// Each exchange is `request_count` successive requests, and is timed from its scheduled start.
pub async fn run_query_flow(mut flow: Flow, period: Range<Duration>) -> Result<()> {
    let schedule = flow.schedule_exchanges(period);
    let clock = flow.recorder.clock;
    let mut stream = flow.open_stream().await?;
    let (mut reader, mut writer) = stream.split();
    for exchange in schedule {
        clock.sleep_until(exchange.time).await;
        let mut first_byte_time = Duration::MAX;
        for _ in 0..flow.recorder.workload.request_count {
            let request = flow.generate_request();
            writer.send_request(&request).await?;
            first_byte_time =
                first_byte_time.min(receive_timed_response(&request, &mut reader, clock).await?);
        }
        flow.recorder
            .complete_exchange(exchange.index, exchange.time, first_byte_time);
    }
    Ok(())
}

/// Requests each segment up to `prebuffer` before its playback time, one at a time.
///
/// A segment's latency is its lateness, so the maximum is the total time for which a player stalls.
pub async fn run_video_flow(mut flow: Flow, period: Range<Duration>) -> Result<()> {
    let recorder = flow.recorder.clone();
    let (workload, clock) = (&recorder.workload, recorder.clock);
    let playback_start_time = period.start + workload.interval.1.as_duration();
    let schedule = flow.schedule_exchanges(playback_start_time..period.end);
    let mut stream = flow.connect(0).await?;
    let (mut reader, mut writer) = stream.split();
    for segment in schedule {
        let request_time = segment
            .time
            .saturating_sub(workload.prebuffer.as_duration());
        clock.sleep_until(request_time.max(period.start)).await;
        let request = flow.generate_request();
        writer.send_request(&request).await?;
        reader.receive_response(&request, |_| {}).await?;
        recorder.record_lateness(segment.index, segment.time);
    }
    Ok(())
}

/// Sends one request, and then only receives the messages of [`send_pushed_messages`].
pub async fn run_push_flow(mut flow: Flow) -> Result<()> {
    let request = flow.generate_request();
    let recorder = &flow.recorder;
    let messages = draw_pushed_messages(&request, recorder);
    let exchange_indices: Vec<_> = messages
        .iter()
        .map(|(time, _)| recorder.register_exchange(flow.index, *time))
        .collect();
    let mut stream = flow.connect(0).await?;
    let (mut reader, mut writer) = stream.split();
    writer.send_request(&request).await?;
    for ((time, message), exchange_index) in messages.into_iter().zip(exchange_indices) {
        let first_byte_time = receive_timed_response(&message, &mut reader, recorder.clock).await?;
        recorder.complete_exchange(exchange_index, time, first_byte_time);
    }
    Ok(())
}

pub async fn send_pushed_messages(
    request: &Request,
    recorder: &Recorder,
    writer: &mut WriteHalf<'_>,
) -> Result<()> {
    for (time, message) in draw_pushed_messages(request, recorder) {
        recorder.clock.sleep_until(time).await;
        message.send_response(writer).await?;
    }
    Ok(())
}

/// Both ends derive the same times and payloads from `request.seed`.
fn draw_pushed_messages(request: &Request, recorder: &Recorder) -> Vec<(Duration, Request)> {
    let workload = &recorder.workload;
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(request.seed);
    let times = draw_schedule(recorder, recorder.get_exchange_period(), &mut rng);
    let draw_message = |time| {
        let message = Request {
            seed: rng.random(),
            response_bytes: workload.response_size.sample(&mut rng),
            ..*request
        };
        (time, message)
    };
    times.into_iter().map(draw_message).collect()
}
