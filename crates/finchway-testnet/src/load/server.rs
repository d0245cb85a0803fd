//! The destination of every flow: verifies requests and sends the responses that they describe.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};

use super::interruption::{send_until_cancelled, send_until_stop};
use super::payload::CorruptPayload;
use super::recorder::Recorder;
use super::request::{ENDLESS, Request};
use super::session::send_pushed_messages;
use super::tasks::Tasks;
use crate::scenario::WorkloadKind;

pub async fn serve_connections(
    listener: TcpListener,
    recorders: Arc<[Arc<Recorder>]>,
    tasks: Tasks,
) -> Result<()> {
    let first_seeds = Arc::new(Mutex::default());
    loop {
        let (stream, _) = listener.accept().await?;
        let first_seeds = Arc::clone(&first_seeds);
        let recorders = Arc::clone(&recorders);
        tasks.spawn(async move {
            // A corrupt first header identifies no workload, and is attributed to the first one.
            let mut workload_index = 0;
            let result =
                serve_requests(stream, &recorders, &first_seeds, &mut workload_index).await;
            // The client reports every other failure of the stream.
            if let Err(error) = result
                && error.is::<CorruptPayload>()
            {
                recorders[workload_index].record_error(&error);
            }
            Ok(())
        });
    }
}

/// `first_seeds` identifies the first request of every stream, which a repeated open would replay.
async fn serve_requests(
    mut stream: TcpStream,
    recorders: &[Arc<Recorder>],
    first_seeds: &Mutex<HashSet<u64>>,
    workload_index: &mut usize,
) -> Result<()> {
    let mut is_first_request = true;
    while let Some(request) = Request::receive_header(&mut stream.split().0).await? {
        let recorder = recorders
            .get(request.workload_index)
            .ok_or(CorruptPayload)?;
        *workload_index = request.workload_index;
        if std::mem::take(&mut is_first_request) && !first_seeds.lock().insert(request.seed) {
            recorder.record_error(
                &anyhow!(CorruptPayload).context("a request reached its destination twice"),
            );
        }
        let is_upload = request.request_bytes == ENDLESS;
        let mut meter = is_upload.then(|| recorder.start_transfer(request.flow_index));
        let record_progress = |byte_count| {
            if let Some(meter) = &mut meter {
                meter.record_progress(byte_count, recorder.clock.now());
            }
        };
        let (reader, mut writer) = stream.split();
        let receive_body = request.receive_body(&reader, record_progress);
        if recorder.workload.kind == WorkloadKind::Duplex {
            return tokio::try_join!(receive_body, request.send_response(&mut writer)).map(drop);
        }
        receive_body.await?;
        match recorder.workload.kind {
            WorkloadKind::Push => send_pushed_messages(&request, recorder, &mut writer).await?,
            WorkloadKind::Cancel if request.response_bytes == ENDLESS => {
                send_until_cancelled(&request, &mut stream).await?
            }
            WorkloadKind::Reset => return send_until_stop(&request, recorder, &mut stream).await,
            _ => request.send_response(&mut writer).await?,
        }
    }
    Ok(())
}
