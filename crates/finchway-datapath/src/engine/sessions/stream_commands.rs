//! Routes a stream's commands to the worker that owns it.

use finchway_protocol::message::StreamToken;

use super::Sessions;
use crate::{
    command::{StreamAction, StreamCommand, WorkerCommand},
    engine::{context::Context, forwarder::Forwarder},
    stream::{connection::Connection, registry::Location, state::Side},
    table::StreamKey,
};

impl Sessions {
    pub(super) fn release_waiting_actions(&mut self, token: StreamToken, context: &mut Context) {
        for action in self.waiting_actions.remove(&token).unwrap_or_default() {
            context.send_command(
                context.index,
                WorkerCommand::Stream(token, Box::new(action)),
            );
        }
    }

    pub fn route_stream_action(
        &mut self,
        token: StreamToken,
        action: StreamAction,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let location = context.shared.streams.lock().locate_stream(token);
        let key = match location {
            Ok(Location { worker, .. }) if worker != context.index => {
                return context
                    .send_command(worker, WorkerCommand::Stream(token, Box::new(action)));
            }
            Ok(Location { key: None, .. }) => {
                return self.waiting_actions.entry(token).or_default().push(action);
            }
            Ok(Location { key: Some(key), .. }) => Ok(key),
            Err(reason) => Err(reason),
        };
        match (action, key) {
            (StreamAction::Resume(circuit, open), key) => {
                self.resume_far_stream(key, circuit, open, forwarder, context)
            }
            (StreamAction::Command(command), Ok(key)) => {
                self.run_stream_command(key, command, forwarder, context)
            }
            (StreamAction::Command(_), Err(_)) => {}
        }
    }

    fn run_stream_command(
        &mut self,
        key: StreamKey,
        command: StreamCommand,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        match command {
            StreamCommand::Attach {
                circuit,
                attach_count,
            } => self.attach_client_stream(key, circuit, attach_count, forwarder, context),
            StreamCommand::Connect {
                io,
                pacing,
                permit,
                resolved_address,
            } => self.connect_far_stream(
                key,
                Connection::new(io, pacing),
                permit,
                resolved_address,
                forwarder,
                context,
            ),
            StreamCommand::Wake => self.wake_stream(key, forwarder, context),
            StreamCommand::ReplyEarly => {
                let stream = &mut *self.streams[key];
                if let (Side::Client(client), Some(connection)) =
                    (&mut stream.side, &mut stream.connection)
                {
                    client.reply_early(connection);
                }
            }
            StreamCommand::Fail(reason) => self.fail_stream(key, reason, forwarder, context),
            StreamCommand::Abandon => self.abandon_stream(key, forwarder, context),
            StreamCommand::StopReceiving { is_orderly } => {
                self.stop_receiving(key, is_orderly, forwarder, context)
            }
            StreamCommand::ShutDown => {
                self.streams[key].start_shutdown(context.now);
                self.request_shutdown_receipt(key, forwarder, context);
            }
            StreamCommand::CloseIfExpendable => self.close_if_expendable(key, forwarder, context),
            StreamCommand::Close(reason) => self.reject_stream(key, reason, forwarder, context),
        }
    }

    #[cfg(any(test, feature = "testing"))]
    pub fn count_awaited_streams(&self) -> usize {
        self.waiting_actions.len()
    }
}
