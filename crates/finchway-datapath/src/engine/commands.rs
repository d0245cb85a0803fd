//! Dispatches commands, and routes those for a stream to the worker that owns it.

use std::time::Instant;

use finchway_protocol::{message::StreamToken, reason::TeardownReason};

use super::Engine;
use crate::{
    circuit::channel::Origin,
    command::{
        CircuitCommand, Command, CommandBatch, LinkCommand, StreamAction, StreamCommand,
        WorkerCommand,
    },
    stream::registry::Location,
    table::{ChannelKey, StreamKey},
};

impl Engine {
    pub fn handle_command(&mut self, command: Command, now: Instant) {
        self.now = now;
        match command {
            Command::Link(key, LinkCommand::SendPadding(duration)) => {
                self.send_padding(key, duration, None)
            }
            Command::Link(key, LinkCommand::SendPaddingCells(duration, cell_count)) => {
                self.send_padding(key, duration, Some(cell_count))
            }
            Command::Link(key, LinkCommand::SetIdleTimeout(timeout)) => {
                if let Some(link) = self.links.get_mut(key) {
                    link.idle_timeout = timeout;
                }
            }
            Command::Link(key, LinkCommand::Close) => {
                self.close_link(key, TeardownReason::LinkClosed)
            }
            Command::Circuit(key, command) => self.run_circuit_command(key, command),
            Command::Stream(token, command) => {
                self.route_stream_action(token, StreamAction::Command(command))
            }
            Command::CreateStream(request) => self.create_client_stream(request),
            Command::AnnounceShutdown => self.announce_shutdown(),
            Command::ResetStreams => self.reset_streams(),
            Command::CloseExpendableStreams => self.close_expendable_streams(),
            Command::CountRefusal(reason) => self.count_refusal(reason),
            Command::Batch(CommandBatch(commands)) => self.outboxes[self.index].extend(commands),
        }
        self.finish_event();
    }

    pub(super) fn run_worker_command(&mut self, command: WorkerCommand) {
        match command {
            WorkerCommand::Forward { key, batch, demand } => self.enqueue_cells(key, batch, demand),
            WorkerCommand::Drained {
                key,
                byte_count,
                next_wait,
            } => self.record_drained(key, byte_count, next_wait),
            WorkerCommand::Join {
                key,
                outbound,
                reply,
            } => self.join_inbound_channel(key, outbound, reply),
            WorkerCommand::SendActivation(key) => self.send_activation(key),
            WorkerCommand::AssignClient(key, client) => {
                if let Some(channel) = self.channels.get(key) {
                    self.scheduler.assign_client(channel.flow, client);
                }
            }
            WorkerCommand::Expedite(key, byte_count) => self.expedite_surplus(key, byte_count),
            WorkerCommand::TearDown {
                key,
                reason,
                report,
            } => self.request_teardown((key, reason, Origin::OtherChannel(report))),
            WorkerCommand::Draining { key, report } => {
                self.send_draining(key, TeardownReason::Finished, Some(report))
            }
            WorkerCommand::Failover(key, command) => self.run_failover_command(key, command),
            WorkerCommand::Demote(key) => self.demote_circuit(key),
            WorkerCommand::Stall(key) => self.request_stall_notice(key),
            WorkerCommand::TimeoutWarning { key, is_active } => {
                self.send_timeout_warning(key, is_active)
            }
            WorkerCommand::Reset { key, id, reason } => self.send_reset(key, id, reason),
            WorkerCommand::Stream(token, action) => self.route_stream_action(token, *action),
            WorkerCommand::Transfer {
                stream,
                channel,
                arrival,
            } => {
                if let Some(key) = self.insert_stream(stream) {
                    self.complete_transfer(key, channel, arrival);
                }
            }
        }
    }

    pub(super) fn release_waiting_actions(&mut self, token: StreamToken) {
        for action in self.waiting_actions.remove(&token).unwrap_or_default() {
            self.send_command(self.index, WorkerCommand::Stream(token, Box::new(action)));
        }
    }

    fn run_circuit_command(&mut self, key: ChannelKey, command: CircuitCommand) {
        match command {
            CircuitCommand::Admit(permit) => self.admit_circuit(key, permit),
            CircuitCommand::Accept(reply, onion) => self.accept_circuit(key, reply, onion),
            CircuitCommand::Refuse(reason) => self.refuse_circuit(key, reason),
            CircuitCommand::AddHop(identity, keys) => self.add_hop(key, identity, &keys),
            CircuitCommand::BecomeFarEnd(keys) => self.become_far_end(key, &keys),
            CircuitCommand::Join { inbound, reply } => {
                self.join_outbound_channel(key, inbound, reply)
            }
            CircuitCommand::SendMessage(message) => self.send_control_message(key, message),
            CircuitCommand::SetStandby(standby) => self.set_standby(key, standby),
            CircuitCommand::Release => self.release_circuit(key),
            CircuitCommand::Close(reason) => self.tear_down_circuit(key, reason),
        }
    }

    fn route_stream_action(&mut self, token: StreamToken, action: StreamAction) {
        let location = self.shared.streams.lock().locate_stream(token);
        let key = match location {
            Ok(Location { worker, .. }) if worker != self.index => {
                return self.send_command(worker, WorkerCommand::Stream(token, Box::new(action)));
            }
            Ok(Location { key: None, .. }) => {
                return self.waiting_actions.entry(token).or_default().push(action);
            }
            Ok(Location { key: Some(key), .. }) => Ok(key),
            Err(reason) => Err(reason),
        };
        match (action, key) {
            (
                StreamAction::Resume {
                    circuit,
                    id,
                    request,
                    previous_id,
                },
                key,
            ) => self.resume_far_stream(key, circuit, id, &request, previous_id),
            (StreamAction::Command(command), Ok(key)) => self.run_stream_command(key, command),
            (StreamAction::Command(_), Err(_)) => {}
        }
    }

    fn run_stream_command(&mut self, key: StreamKey, command: StreamCommand) {
        match command {
            StreamCommand::Attach {
                circuit,
                attach_count,
            } => self.attach_client_stream(key, circuit, attach_count),
            StreamCommand::Connect {
                socket,
                pacing,
                permit,
            } => self.connect_far_stream(key, socket, pacing, permit),
            StreamCommand::Fail(reason) => self.fail_stream(key, reason),
            StreamCommand::Abandon => self.abandon_stream(key),
            StreamCommand::StopReceiving { is_orderly } => self.stop_receiving(key, is_orderly),
            StreamCommand::Close(reason) => self.reject_stream(key, reason),
        }
    }
}
