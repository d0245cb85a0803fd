//! Forwards one request and its response. Each direction ends by itself.

use std::{io, pin::pin, time::Duration};

use futures_util::{FutureExt, future::FusedFuture};
use tokio::{sync::SetOnce, time::sleep};

use super::{
    body::{BodyScanner, Framing},
    connection::Connection,
    head::{RequestHead, Reuse, read_head},
};
use crate::proxy::Departure;

/// Above the limits of curl and browsers.
const MAX_RESPONSE_HEAD_BYTES: usize = 512 * 1024;

/// How long an application may go on uploading after its server has responded and closed. Many read
/// no response before their last write has succeeded.
const REJECTED_UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);

/// `input` holds the bytes after the request's head. After an error, both connections must be reset:
/// an error response would tell the application that its request has not reached the server.
pub async fn run_exchange(
    application: &Connection,
    input: &mut Vec<u8>,
    server: &Connection,
    request: &RequestHead,
    departure: &Departure,
) -> io::Result<Reuse> {
    let request_end = SetOnce::new();
    let mut upload =
        pin!(forward_request(application, input, server, request, &request_end).fuse());
    let download = async {
        let mut reuse = forward_response(server, application, request).await?;
        if !request_end.initialized() {
            reuse.is_server_reusable = false;
            tokio::select! {
                biased;
                _ = request_end.wait() => {}
                error = forward_server_end(server, application) => return Err(error),
            }
        }
        Ok(reuse)
    };
    let result = tokio::select! {
        biased;
        Err(error) = &mut upload => Err(error),
        result = download => result,
        () = application.wait_for_departure() => Err(io::ErrorKind::ConnectionReset.into()),
        () = server.wait_for_failure().then(|()| application.wait_for_endless_input()) => {
            Err(io::Error::other("the application does not read the response"))
        }
    };
    if application.has_failed() && result.is_err() {
        // The far end's drain timeout then runs concurrently with the stall timeout.
        let _ = departure.set(application.has_unanswered_probe());
    }
    if application.has_failed() && !upload.is_terminated() {
        // What the application sent before it left is still due to the server.
        let rest = server.discard_input_during(upload);
        server.run_until_stalled(rest).await;
    }
    let reuse = result?;
    // A later failure, such as the reset of a socket that the server has closed, has lost nothing.
    if request_end.get() != Some(&true) {
        return Err(io::Error::other("the request was reset before its end"));
    }
    Ok(Reuse {
        is_application_reusable: reuse.is_application_reusable && application.is_output_open(),
        is_server_reusable: reuse.is_server_reusable
            && server.is_output_open()
            && !server.has_failed(),
    })
}

/// Sets `request_end` to whether `server` has taken the whole request, and then forwards an end of file.
async fn forward_request(
    application: &Connection,
    input: &mut Vec<u8>,
    server: &Connection,
    request: &RequestHead,
    request_end: &SetOnce<bool>,
) -> io::Result<()> {
    // A server that has failed may have responded first. The download finds out.
    let _ = server.write_all(&request.bytes).await;
    let mut body = BodyScanner::new(request.framing);
    let is_complete = loop {
        let length = body.scan_bytes(input);
        let _ = server.write_all(&input[..length]).await;
        input.drain(..length);
        let is_complete = body.is_complete()?;
        if is_complete || !application.read_more(input).await? {
            break is_complete;
        }
    };
    let _ = request_end.set(!server.has_failed());
    if !is_complete || (input.is_empty() && !application.read_more(input).await?) {
        server.close_output();
    }
    Ok(())
}

async fn forward_response(
    server: &Connection,
    application: &Connection,
    request: &RequestHead,
) -> io::Result<Reuse> {
    let mut input = Vec::new();
    let mut response = loop {
        let Some(head) = read_head(server, &mut input, MAX_RESPONSE_HEAD_BYTES).await? else {
            // The server has closed without a response, and the application sees just that.
            return Ok(Reuse::default());
        };
        let response = request.parse_response(&head)?;
        application.write_all(&response.bytes).await?;
        if !response.is_interim {
            break response;
        }
    };
    let mut body = BodyScanner::new(response.framing);
    loop {
        let length = body.scan_bytes(&input);
        application.write_all(&input[..length]).await?;
        input.drain(..length);
        if body.is_complete()? {
            response.reuse.is_server_reusable &= input.is_empty();
            return Ok(response.reuse);
        }
        if !server.read_more(&mut input).await? {
            return match response.framing {
                Framing::UntilClose => {
                    // The response is complete, even if the rest of the request fails.
                    application.close_output();
                    Ok(response.reuse)
                }
                _ => Err(io::Error::other("the response ends within its body")),
            };
        }
    }
}

/// Runs between an early response and the end of its request. Returns if the server stops reading.
async fn forward_server_end(server: &Connection, application: &Connection) -> io::Error {
    if server.discard_input().await.is_ok() {
        application.close_output();
    }
    server.wait_for_failure().await;
    application.wait_until_flushed().await;
    sleep(REJECTED_UPLOAD_TIMEOUT).await;
    io::Error::other("the server has responded, and reads no more of the request")
}
