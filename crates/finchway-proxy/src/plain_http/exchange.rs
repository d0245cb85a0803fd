//! Forwards one request and its response. Each direction ends by itself.

use std::{
    io,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures_util::{FutureExt, future::FusedFuture};
use tokio::{
    sync::SetOnce,
    time::{sleep, timeout},
};

use super::{
    body::{BodyScanner, Framing},
    connection::Connection,
    head::{RequestHead, Reuse, read_head},
    request_line::{RequestLineSearch, is_proxy_request},
};
use crate::request::Departure;

/// Above the limits of curl and browsers.
const MAX_RESPONSE_HEAD_BYTES: usize = 512 * 1024;

/// How long an application may go on uploading after its server has responded and closed. Many read
/// no response before their last write has succeeded.
const REJECTED_UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);

/// A malformed response has no known end, so it is reset once its server is silent for this long.
const MALFORMED_RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

/// How far one request and its response have got.
#[derive(Default)]
pub struct Progress {
    /// The request is the first on the server's connection, but not on the application's.
    pub is_reconnection_hidden: bool,
    /// The request's last byte has been read from the application.
    is_request_received: AtomicBool,
    /// Set to whether the server has taken the whole request.
    request_end: SetOnce<bool>,
    /// Set once the application has sent bytes after the request.
    next_request_start: SetOnce<()>,
    /// The application has been told that no further request is served, so it may repeat those.
    is_close_announced: AtomicBool,
}

impl Progress {
    /// Returns whether the application's remaining input consists of requests to forward.
    pub fn allows_next_request(&self, request: &RequestHead) -> bool {
        request.is_persistent
            && self.request_end.initialized()
            && !self.is_close_announced.load(Relaxed)
    }
}

/// `input` holds the bytes after the request's head. After an error, both connections must be reset:
/// an error response would tell the application that its request has not reached the server.
pub async fn run_exchange(
    application: &Connection,
    input: &mut Vec<u8>,
    server: &Connection,
    request: &RequestHead,
    departure: &Departure,
    progress: &Progress,
) -> io::Result<Reuse> {
    let request_end = &progress.request_end;
    let mut upload = pin!(forward_request(application, input, server, request, progress).fuse());
    let download = async {
        if application.has_failed() {
            // `server` may be within the response to an earlier request.
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        let mut reuse = forward_response(server, application, request, progress).await?;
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

/// Forwards the request, and an end of file that follows it.
async fn forward_request(
    application: &Connection,
    input: &mut Vec<u8>,
    server: &Connection,
    request: &RequestHead,
    progress: &Progress,
) -> io::Result<()> {
    let (mut head, mut body) = (&request.bytes[..], BodyScanner::new(request.framing));
    let mut has_body_started = false;
    let mut search = RequestLineSearch::default();
    let is_complete = loop {
        // The application may omit the rest of its body after the response, and ignore the close.
        if progress.is_close_announced.load(Relaxed)
            && (!has_body_started && is_proxy_request(input)
                || (search.find_line(input))
                    .is_some_and(|offset| body.continues_after(&input[..offset])))
        {
            return Err(io::Error::other(
                "another request has come instead of the body",
            ));
        }
        let length = body.scan_bytes(input);
        has_body_started |= length > 0;
        let is_received = matches!(body.is_complete(), Ok(true));
        progress.is_request_received.store(is_received, Relaxed);
        // A server that has failed may have responded first. The download finds out.
        let _ = server.write_all(std::mem::take(&mut head)).await;
        let _ = server.write_all(&input[..length]).await;
        input.drain(..length);
        let is_complete = body.is_complete()?;
        if is_complete || !application.read_more(input).await? {
            break is_complete;
        }
    };
    let _ = progress.request_end.set(!server.has_failed());
    if !is_complete || (input.is_empty() && !application.read_more(input).await?) {
        server.close_output();
    } else {
        let _ = progress.next_request_start.set(());
    }
    Ok(())
}

/// Forwards the bytes that have arrived before it returns an error.
async fn forward_response(
    server: &Connection,
    application: &Connection,
    request: &RequestHead,
    progress: &Progress,
) -> io::Result<Reuse> {
    let mut input = Vec::new();
    let result = forward_parsed_response(server, &mut input, application, request, progress).await;
    while result.is_err() && !input.is_empty() {
        application.write_all(&input).await?;
        input.clear();
        tokio::select! {
            biased;
            // Further bytes would pass for the response to that request, whatever its server.
            _ = progress.next_request_start.wait() => {}
            _ = timeout(MALFORMED_RESPONSE_TIMEOUT, server.read_more(&mut input)) => {}
        }
    }
    result
}

/// After an error, `input` holds the bytes that have been read from `server` and not forwarded.
async fn forward_parsed_response(
    server: &Connection,
    input: &mut Vec<u8>,
    application: &Connection,
    request: &RequestHead,
    progress: &Progress,
) -> io::Result<Reuse> {
    let mut response = loop {
        let result = read_head(server, input, MAX_RESPONSE_HEAD_BYTES).await;
        if progress.is_reconnection_hidden && !matches!(result, Ok(Some(_))) {
            // An application repeats a request if a reused connection ends without any answer.
            application.write_all(request.get_response_start()).await?;
            // Chromium takes an end of file after an interim response for status 200.
            return Err(io::Error::other("the server has sent no response"));
        }
        let Some(head) = result? else {
            // The server has closed without a response, and the application sees just that.
            return Ok(Reuse::default());
        };
        let response = request
            .parse_response(&head, progress.is_request_received.load(Relaxed))
            .inspect_err(|_| *input = [&head[..], input].concat())?;
        if !response.is_interim {
            break response;
        }
        application.write_all(&response.bytes).await?;
    };
    if request.is_persistent && !response.reuse.is_application_reusable {
        // An application that has closed cannot read the announcement, and repeats no request.
        application.write_unless_closed(&response.bytes).await?;
        progress.is_close_announced.store(true, Relaxed);
    } else {
        application.write_all(&response.bytes).await?;
    }
    let mut body = BodyScanner::new(response.framing);
    loop {
        let length = body.scan_bytes(input);
        application.write_all(&input[..length]).await?;
        input.drain(..length);
        if body.is_complete()? {
            response.reuse.is_server_reusable &= input.is_empty();
            return Ok(response.reuse);
        }
        if !server.read_more(input).await? {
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
