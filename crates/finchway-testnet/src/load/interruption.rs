//! Downloads that the client cancels or the server resets at the workload's `stop`.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::FutureExt;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::flow::Flow;
use super::latency::receive_timed_response;
use super::payload::{CorruptPayload, Payload};
use super::recorder::Recorder;
use super::request::{ENDLESS, Request};
use super::stream::Reader;

/// HTTP/2's default frame size, which its servers also use as `TCP_NOTSENT_LOWAT`.
const FRAME_BYTES: usize = 16 * 1024;

/// The byte that precedes each frame of a cancellable response, and the one that follows the last.
const FRAME_TAG: u8 = 1;
const END_TAG: u8 = 0;

/// Downloads during `period`. The one exchange is the request that then cancels the download.
pub async fn run_cancel_flow(mut flow: Flow, period: Range<Duration>) -> Result<()> {
    let recorder = flow.recorder.clone();
    let exchange_index = recorder.register_exchange(flow.index, period.end);
    let (mut stream, download) = start_download(&mut flow, period.start).await?;
    let (mut reader, mut writer) = stream.split();
    let request = flow.generate_request();
    let send_request = async {
        recorder.clock.sleep_until(period.end).await;
        request.send(&mut writer).await
    };
    let receive_responses = async {
        let (mut payload, mut frame) = (Payload::new(download.seed), vec![0; FRAME_BYTES]);
        loop {
            match reader.read_u8().await? {
                FRAME_TAG => reader.read_exact(&mut frame).await?,
                END_TAG => break,
                _ => bail!(CorruptPayload),
            };
            payload.verify_chunk(&frame)?;
        }
        receive_timed_response(&request, &mut Reader::Tcp(reader), recorder.clock).await
    };
    let ((), first_byte_time) = tokio::try_join!(send_request, receive_responses)?;
    recorder.complete_exchange(exchange_index, period.end, first_byte_time);
    Ok(())
}

/// Sends frames until the next request is readable.
pub async fn send_until_cancelled(request: &Request, stream: &mut TcpStream) -> Result<()> {
    SockRef::from(&*stream).set_tcp_notsent_lowat(FRAME_BYTES as u32)?;
    let mut payload = Payload::new(request.seed);
    while stream.peek(&mut [0]).now_or_never().is_none() {
        let mut frame = bytes::Buf::chain(&[FRAME_TAG][..], payload.take_chunk(FRAME_BYTES));
        stream.write_all_buf(&mut frame).await?;
    }
    Ok(stream.write_u8(END_TAG).await?)
}

/// Downloads during `period`. The one exchange lasts from the server's reset to its arrival.
pub async fn run_reset_flow(mut flow: Flow, period: Range<Duration>) -> Result<()> {
    let recorder = flow.recorder.clone();
    let exchange_index = recorder.register_exchange(flow.index, period.end);
    let (mut stream, download) = start_download(&mut flow, period.start).await?;
    let result = download.receive_response(&stream.split().0, |_| {}).await;
    let error: io::Error = result.err().context("the download ended")?.downcast()?;
    ensure!(
        error.kind() == ErrorKind::ConnectionReset && recorder.clock.now() >= period.end,
        error
    );
    recorder.record_lateness(exchange_index, period.end);
    Ok(())
}

/// Sends the response until the workload's `stop`. Dropping `stream` then resets it.
pub async fn send_until_stop(
    request: &Request,
    recorder: &Recorder,
    stream: &mut TcpStream,
) -> Result<()> {
    stream.set_zero_linger()?;
    let stop_time = recorder.timeline.get_active_period(&recorder.workload).end;
    let (_, mut writer) = stream.split();
    tokio::select! {
        result = request.send_response(&mut writer) => result,
        () = recorder.clock.sleep_until(stop_time) => Ok(()),
    }
}

async fn start_download(flow: &mut Flow, start_time: Duration) -> Result<(TcpStream, Request)> {
    let request = Request {
        response_bytes: ENDLESS,
        ..flow.generate_request()
    };
    let mut stream = flow.connect(0).await?.into_tcp()?;
    flow.recorder.clock.sleep_until(start_time).await;
    request.send(&mut stream.split().1).await?;
    Ok((stream, request))
}
