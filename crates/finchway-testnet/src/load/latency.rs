//! Flows that measure latency. They start exchanges on a schedule, not after the previous reply.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use finchway_transport::connection_refusal::ConnectionRefusal;
use finchway_transport::tls::{Connector, Service};
use futures_util::future::{join_all, try_join_all};
use tokio::sync::mpsc;

use super::connection::connect_directly;
use super::flow::{Flow, ScheduledExchange};
use super::request::Request;
use super::stream::{Reader, Stream};
use crate::timeline::Clock;

/// Opens one stream, and sends pipelined requests on it throughout `period`.
///
/// The stream opens at once. If the workload has a `start`, it opens as part of the first exchange, if there is one.
pub async fn run_interactive_flow(mut flow: Flow, period: Range<Duration>) -> Result<()> {
    let schedule = flow.schedule_exchanges(period.clone());
    let recorder = flow.recorder.clone();
    let clock = recorder.clock;
    let first_exchange = recorder.workload.start.and(schedule.first().copied());
    if let Some(exchange) = first_exchange {
        clock.sleep_until(exchange.time).await;
    } else if recorder.workload.start.is_some() {
        return Ok(());
    }
    let mut stream = flow.connect(0).await?;
    let open_time = first_exchange.map_or(Duration::ZERO, |_| clock.now());
    let (mut reader, mut writer) = stream.split();
    let (outstanding_sender, mut outstanding_receiver) = mpsc::unbounded_channel();
    let send_requests = async move {
        for exchange in schedule {
            clock.sleep_until(exchange.time).await;
            let request = flow.generate_request();
            let start_time = if exchange.time < open_time {
                exchange.time
            } else {
                clock.now()
            };
            outstanding_sender.send((exchange.index, start_time, request))?;
            writer.send_request(&request).await?;
        }
        anyhow::Ok(())
    };
    let receive_responses = async {
        while let Some((exchange_index, start_time, request)) = outstanding_receiver.recv().await {
            let first_byte_time = receive_timed_response(&request, &mut reader, clock).await?;
            recorder.complete_exchange(exchange_index, start_time, first_byte_time);
        }
        Ok(())
    };
    tokio::try_join!(send_requests, receive_responses)?;
    match stream {
        Stream::Tcp(_) => clock.sleep_until(period.end).await,
        // Thousands of equal timers stall Tokio's timer wheel, and so would delay other exchanges.
        Stream::Emulated(_, sender) => {
            let resolve_offset = |stop| clock.start + recorder.timeline.resolve_offset(stop);
            sender.keep_circuit_open(recorder.workload.stop.map(resolve_offset))?;
        }
    }
    Ok(())
}

/// Starts fetches throughout `period`, each on a new circuit. Slow fetches overlap.
pub async fn run_fetch_flow(mut flow: Flow, period: Range<Duration>) {
    let request_count = flow.recorder.workload.request_count;
    let schedule = flow.schedule_exchanges(period);
    let requests: Vec<_> = (0..schedule.len() * request_count)
        .map(|_| flow.generate_request())
        .collect();
    let flow = &flow;
    let fetches = schedule.into_iter().zip(requests.chunks(request_count));
    let fetches: Vec<_> = fetches
        .map(|(exchange, requests)| async move {
            let result = run_fetch(flow, exchange, requests).await;
            flow.recorder
                .record_result(flow.index, Some(exchange.index), result);
        })
        .collect();
    join_all(fetches).await;
}

/// Divides `requests` among parallel connections, each with one request outstanding as in HTTP/1.1.
async fn run_fetch(flow: &Flow, exchange: ScheduledExchange, requests: &[Request]) -> Result<()> {
    let clock = flow.recorder.clock;
    let connection_count = flow.recorder.workload.connection_count;
    clock.sleep_until(exchange.time).await;
    let start_time = clock.now();
    let connections = (0..connection_count).map(|connection_index| async move {
        let mut stream = flow.connect(exchange.index).await?;
        let (mut reader, mut writer) = stream.split();
        let mut first_byte_time = Duration::MAX;
        for request in requests
            .iter()
            .skip(connection_index)
            .step_by(connection_count)
        {
            writer.send_request(request).await?;
            first_byte_time =
                first_byte_time.min(receive_timed_response(request, &mut reader, clock).await?);
        }
        anyhow::Ok(first_byte_time)
    });
    let first_byte_time = try_join_all(connections)
        .await?
        .into_iter()
        .fold(Duration::MAX, Duration::min);
    flow.recorder
        .complete_exchange(exchange.index, start_time, first_byte_time);
    Ok(())
}

/// Starts TLS connections throughout `period`. A refusal completes an exchange, as a handshake does.
pub async fn run_link_flow(mut flow: Flow, period: Range<Duration>) {
    let schedule = flow.schedule_exchanges(period);
    let (flow, clock) = (&flow, flow.recorder.clock);
    let identity = flow.relay_identity.expect("a link flow has an identity");
    let open_link = async |exchange: ScheduledExchange| {
        clock.sleep_until(exchange.time).await;
        let start_time = clock.now();
        let socket = connect_directly(&flow.source, flow.destination).await?;
        let connector = Connector::new(None);
        let handshake = Box::pin(connector.connect_over(socket, identity, Service::Link));
        if let Err(error) = handshake.await {
            error.downcast::<ConnectionRefusal>()?;
            flow.recorder.records.lock().refusal_count += 1;
        }
        flow.recorder
            .complete_exchange(exchange.index, start_time, clock.now());
        Ok(())
    };
    for result in join_all(schedule.into_iter().map(open_link)).await {
        flow.recorder.record_result(flow.index, None, result);
    }
}

/// Receives the whole response, and returns the time at which its first byte arrived.
pub async fn receive_timed_response(
    request: &Request,
    reader: &mut Reader<'_>,
    clock: Clock,
) -> Result<Duration> {
    let mut first_byte_time = Duration::MAX;
    reader
        .receive_response(request, |_| {
            first_byte_time = first_byte_time.min(clock.now())
        })
        .await?;
    Ok(first_byte_time)
}
