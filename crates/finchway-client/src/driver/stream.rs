//! Connects one stream's handle to the pool.

use std::{net::IpAddr, sync::Weak};

use std::sync::Arc;

use finchway_protocol::reason::ResetReason;
use finchway_transport::{Stream, StreamEvent};
use tokio::{
    net::TcpStream,
    sync::{broadcast, mpsc::UnboundedReceiver},
};

use super::{
    message::{MessageSender, StreamCommand},
    stream_records::StreamRecords,
};
use crate::{
    error::StreamError,
    event::ClientEvent,
    pool::{Event, StreamId},
    tasks::TaskGroup,
};

pub struct StreamTask {
    stream: Stream,
    commands: UnboundedReceiver<StreamCommand>,
    progress: Progress,
    attach_count: u32,
    /// The data path no longer uses the application's socket.
    is_released: bool,
    is_closed: bool,
    /// Keeps the client from becoming dormant.
    _reference: Weak<()>,
}

/// What the pool and the subscribers know of a stream. Dropping it ends the stream for both.
struct Progress {
    id: StreamId,
    sender: MessageSender,
    events: broadcast::Sender<ClientEvent>,
    records: StreamRecords,
    has_opened: bool,
    /// `Some` once the stream has ended for its application.
    result: Option<Result<(), StreamError>>,
    has_reported_end: bool,
    /// The pool has forgotten the stream.
    is_finished: bool,
}

impl StreamTask {
    pub(super) fn new(
        id: StreamId,
        stream: Stream,
        commands: UnboundedReceiver<StreamCommand>,
        sender: MessageSender,
        events: broadcast::Sender<ClientEvent>,
        reference: Weak<()>,
        records: StreamRecords,
    ) -> Self {
        Self {
            stream,
            commands,
            progress: Progress {
                id,
                sender,
                events,
                records,
                has_opened: false,
                result: None,
                has_reported_end: false,
                is_finished: false,
            },
            attach_count: 0,
            is_released: false,
            is_closed: false,
            _reference: reference,
        }
    }

    /// Returns once the far end has connected, or the stream has ended without that. Cancel-safe.
    pub async fn wait_until_open(&mut self) -> Result<(), StreamError> {
        while !self.progress.has_opened && self.progress.result.is_none() {
            self.relay_event().await;
        }
        self.progress.result.unwrap_or(Ok(()))
    }

    /// Returns once the stream has closed, or the pool has given up on it. Cancel-safe.
    pub async fn wait_for_result(&mut self) -> Result<(), StreamError> {
        loop {
            match self.progress.result {
                Some(result) => return result,
                None => self.relay_event().await,
            }
        }
    }

    pub fn get_resolved_address(&self) -> Option<IpAddr> {
        self.stream.get_resolved_address()
    }

    pub fn reply_early(&mut self) {
        self.stream.reply_early();
    }

    pub fn stop_receiving(&self, is_orderly: bool) {
        self.stream.stop_receiving(is_orderly);
    }

    /// A final acknowledgement that the far end has yet to confirm is left to a task in `tasks`.
    pub async fn close_socket(mut self, tasks: &TaskGroup) -> Result<(), StreamError> {
        self.wait_for_release().await;
        if !self.progress.is_finished {
            let close = self.stream.close_released_socket();
            self.progress.report_end(Ok(()));
            self.relay_in_background(tasks);
            close.await;
            return Ok(());
        }
        let result = self.stream.close_socket().await;
        let result = result.map_err(|reason| StreamError::from_reset(reason, false));
        self.progress.report_end(result);
        result
    }

    /// Resets a failed stream. Returns the application's socket if it still needs a reply.
    ///
    /// A reset that the far end has yet to confirm is left to a task in `tasks`.
    pub async fn abort_stream(mut self, tasks: &TaskGroup) -> Option<TcpStream> {
        self.wait_for_release().await;
        if self.progress.is_finished {
            return self.stream.abort().await;
        }
        let socket = self.stream.take_unanswered_socket();
        self.relay_in_background(tasks);
        socket
    }

    async fn wait_for_release(&mut self) {
        while !self.progress.is_finished && !self.is_released {
            self.relay_event().await;
        }
    }

    fn relay_in_background(mut self, tasks: &TaskGroup) {
        tasks.spawn_task(async move {
            while !self.progress.is_finished {
                self.relay_event().await;
            }
        });
    }

    async fn relay_event(&mut self) {
        tokio::select! {
            biased;
            command = self.commands.recv() => {
                let shutdown = StreamCommand::Finish(Err(StreamError::ConnectionReset));
                self.execute_command(command.unwrap_or(shutdown));
            }
            event = self.stream.receive_event(), if !self.is_closed => {
                self.is_closed = matches!(event, StreamEvent::Closed(_));
                self.is_released |= event == StreamEvent::Released;
                match event {
                    StreamEvent::Opened => self.progress.record_opening(),
                    StreamEvent::Finished => self.progress.record_result(Ok(())),
                    _ => {}
                }
                self.progress.send_to_pool(self.attach_count, event);
            }
        }
    }

    fn execute_command(&mut self, command: StreamCommand) {
        match command {
            StreamCommand::Attach(circuit, label) => {
                if let Some(record) = self.progress.records.lock().get_mut(&self.progress.id) {
                    (record.circuit, record.label) = (Arc::downgrade(&circuit), Some(label));
                }
                self.stream.attach_to(&circuit);
                self.attach_count += 1;
            }
            StreamCommand::ReplyEarly => {
                self.reply_early();
                // The application may now write and close, even if no circuit carries that.
                if self.stream.has_socket() {
                    (self.progress).send_to_pool(self.attach_count, StreamEvent::EarlyDataSent);
                }
            }
            StreamCommand::Abandon(error) => {
                self.stream.abandon();
                self.progress.record_result(Err(error));
            }
            StreamCommand::Finish(result) => {
                self.progress.record_result(result);
                self.progress.is_finished = true;
            }
        }
    }
}

impl Progress {
    fn record_opening(&mut self) {
        if let Some(record) = self.records.lock().get_mut(&self.id) {
            record.opening_count += 1;
            let _ = self
                .events
                .send(match std::mem::replace(&mut self.has_opened, true) {
                    false => ClientEvent::StreamOpened { id: self.id },
                    true => ClientEvent::StreamMoved { id: self.id },
                });
        }
    }

    /// The first result is final.
    fn record_result(&mut self, result: Result<(), StreamError>) {
        if self.result.is_none() {
            self.result = Some(result);
            self.records.lock().remove(&self.id);
            // A success is reported once the application has been given all data.
            if result.is_err() {
                self.report_end(result);
            }
        }
    }

    /// Only the first call has an effect.
    fn report_end(&mut self, result: Result<(), StreamError>) {
        if !std::mem::replace(&mut self.has_reported_end, true) {
            let _ = self.events.send(ClientEvent::StreamEnded {
                id: self.id,
                result,
            });
        }
    }

    fn send_to_pool(&self, attach_count: u32, event: StreamEvent) {
        self.sender.send_event(Event::Stream {
            id: self.id,
            attach_count,
            event,
        });
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.record_result(Err(StreamError::ConnectionReset));
        self.report_end(Err(StreamError::ConnectionReset));
        if !self.is_finished {
            // The pool accepts this event for any attachment.
            self.send_to_pool(0, StreamEvent::Closed(Err(ResetReason::ConnectionReset)));
        }
    }
}
