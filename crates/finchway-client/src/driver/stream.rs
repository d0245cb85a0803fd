//! Connects one stream's handle to the pool.

use finchway_transport::{Stream, StreamEvent};
use tokio::{net::TcpStream, sync::mpsc::UnboundedReceiver};

use super::message::{MessageSender, StreamCommand};
use crate::{
    error::StreamError,
    pool::{Event, StreamId},
    tasks::TaskGroup,
};

pub struct StreamTask {
    id: StreamId,
    stream: Stream,
    commands: UnboundedReceiver<StreamCommand>,
    sender: MessageSender,
    attach_count: u32,
    /// `Some` once the stream has ended for its application.
    result: Option<Result<(), StreamError>>,
    /// The data path no longer uses the application's socket.
    is_released: bool,
    is_closed: bool,
    /// The pool has forgotten the stream.
    is_finished: bool,
}

impl StreamTask {
    pub(super) fn new(
        id: StreamId,
        stream: Stream,
        commands: UnboundedReceiver<StreamCommand>,
        sender: MessageSender,
    ) -> Self {
        Self {
            id,
            stream,
            commands,
            sender,
            attach_count: 0,
            result: None,
            is_released: false,
            is_closed: false,
            is_finished: false,
        }
    }

    /// Returns once the stream has closed, or the pool has given up on it. Cancel-safe.
    pub async fn wait_for_result(&mut self) -> Result<(), StreamError> {
        loop {
            match self.result {
                Some(result) => return result,
                None => self.relay_event().await,
            }
        }
    }

    pub fn stop_receiving(&self, is_orderly: bool) {
        self.stream.stop_receiving(is_orderly);
    }

    /// A final acknowledgement that the far end has yet to confirm is left to a task in `tasks`.
    pub async fn close_socket(mut self, tasks: &TaskGroup) -> Result<(), StreamError> {
        self.wait_for_release().await;
        if !self.is_finished {
            let close = self.stream.close_released_socket();
            self.relay_in_background(tasks);
            close.await;
            return Ok(());
        }
        let result = self.stream.close_socket().await;
        result.map_err(|reason| StreamError::from_reset(reason, false))
    }

    /// Resets a failed stream. Returns the application's socket if it still needs a reply.
    ///
    /// A reset that the far end has yet to confirm is left to a task in `tasks`.
    pub async fn abort_stream(mut self, tasks: &TaskGroup) -> Option<TcpStream> {
        self.wait_for_release().await;
        if self.is_finished {
            return self.stream.abort().await;
        }
        let socket = self.stream.take_unanswered_socket();
        self.relay_in_background(tasks);
        socket
    }

    async fn wait_for_release(&mut self) {
        while !self.is_finished && !self.is_released {
            self.relay_event().await;
        }
    }

    fn relay_in_background(mut self, tasks: &TaskGroup) {
        tasks.spawn_task(async move {
            while !self.is_finished {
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
                if event == StreamEvent::Finished {
                    self.result.get_or_insert(Ok(()));
                }
                let (id, attach_count) = (self.id, self.attach_count);
                self.sender.send_event(Event::Stream { id, attach_count, event });
            }
        }
    }

    fn execute_command(&mut self, command: StreamCommand) {
        match command {
            StreamCommand::Attach(circuit) => {
                self.stream.attach_to(&circuit);
                self.attach_count += 1;
            }
            StreamCommand::Abandon(error) => {
                self.stream.abandon();
                self.result = Some(Err(error));
            }
            StreamCommand::Finish(result) => {
                self.result.get_or_insert(result);
                self.is_finished = true;
            }
        }
    }
}
