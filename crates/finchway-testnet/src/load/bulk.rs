//! Flows that generate load: downloads, uploads and churn.

use std::time::Duration;

use anyhow::Result;
use tokio::io::AsyncWriteExt;

use super::flow::Flow;
use super::request::{ENDLESS, Request};

/// The stream opens before `start_time`, so that the flows of a workload start simultaneously.
pub async fn run_download(mut flow: Flow, start_time: Duration) -> Result<()> {
    let request = Request {
        response_bytes: ENDLESS,
        ..flow.generate_request()
    };
    let recorder = flow.recorder.clone();
    let clock = recorder.clock;
    let mut meter = recorder.start_transfer(flow.index);
    let mut stream = flow.open_stream().await?;
    let (mut reader, mut writer) = stream.split();
    clock.sleep_until(start_time).await;
    writer.send_request(&request).await?;
    reader
        .receive_response(&request, |byte_count| {
            meter.record_progress(byte_count, clock.now())
        })
        .await
}

/// The server measures an upload, because only the receiver knows when bytes arrive.
pub async fn run_upload(mut flow: Flow, start_time: Duration) -> Result<()> {
    let request = Request {
        request_bytes: ENDLESS,
        ..flow.generate_request()
    };
    let mut stream = flow.open_stream().await?;
    flow.recorder.clock.sleep_until(start_time).await;
    stream.split().1.send_request(&request).await
}

/// Downloads at once, and from `start_time` also uploads. The server measures the upload.
pub async fn run_duplex(mut flow: Flow, start_time: Duration) -> Result<()> {
    let request = Request {
        request_bytes: ENDLESS,
        response_bytes: ENDLESS,
        ..flow.generate_request()
    };
    let mut stream = flow.connect(0).await?.into_tcp()?;
    let (reader, mut writer) = stream.split();
    writer
        .write_all(request.encode_header().as_flattened())
        .await?;
    let upload = async {
        flow.recorder.clock.sleep_until(start_time).await;
        request.send_body(&mut writer, &[]).await
    };
    tokio::try_join!(upload, request.receive_response(&reader, |_| {}))?;
    Ok(())
}

pub async fn run_churn(mut flow: Flow, start_time: Duration) -> Result<()> {
    let recorder = flow.recorder.clone();
    let clock = recorder.clock;
    let mut meter = recorder.start_transfer(flow.index);
    clock.sleep_until(start_time).await;
    for circuit_index in 0.. {
        let mut stream = flow.connect(circuit_index).await?;
        let (mut reader, mut writer) = stream.split();
        // The progress promise applies to open circuits, so circuit construction is not a gap.
        meter.restart_gap(clock.now());
        for _ in 0..recorder.workload.request_count {
            let request = flow.generate_request();
            writer.send_request(&request).await?;
            reader
                .receive_response(&request, |byte_count| {
                    meter.record_progress(byte_count, clock.now())
                })
                .await?;
        }
    }
    Ok(())
}
