//! The destination of every flow: verifies requests and sends the responses that they describe.

use std::sync::Arc;

use anyhow::Result;
use tokio::net::{TcpListener, TcpStream};

use super::payload::CorruptPayload;
use super::recorder::Recorder;
use super::request::{ENDLESS, Request};
use super::tasks::Tasks;

pub async fn serve_connections(
    listener: TcpListener,
    recorders: Arc<[Arc<Recorder>]>,
    tasks: Tasks,
) -> Result<()> {
    loop {
        let (stream, _) = listener.accept().await?;
        let recorders = Arc::clone(&recorders);
        tasks.spawn(async move {
            // A corrupt first header identifies no workload, and is attributed to the first one.
            let mut workload_index = 0;
            let result = serve_requests(stream, &recorders, &mut workload_index).await;
            // The client reports every other failure of the stream.
            if result
                .as_ref()
                .is_err_and(|error| error.is::<CorruptPayload>())
            {
                recorders[workload_index].record_result(result);
            }
            Ok(())
        });
    }
}

async fn serve_requests(
    mut stream: TcpStream,
    recorders: &[Arc<Recorder>],
    workload_index: &mut usize,
) -> Result<()> {
    let (mut reader, mut writer) = stream.split();
    while let Some(request) = Request::receive_header(&mut reader).await? {
        let recorder = recorders
            .get(request.workload_index)
            .ok_or(CorruptPayload)?;
        *workload_index = request.workload_index;
        let is_upload = request.request_bytes == ENDLESS;
        let mut meter = is_upload.then(|| recorder.start_transfer(request.flow_index));
        let record_progress = |byte_count| {
            if let Some(meter) = &mut meter {
                meter.record_progress(byte_count, recorder.clock.now());
            }
        };
        request.receive_body(&reader, record_progress).await?;
        request.send_response(&mut writer).await?;
    }
    Ok(())
}
