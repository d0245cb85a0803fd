//! Passes each command to its layer.

use std::time::Instant;

use finchway_protocol::reason::TeardownReason;

use super::Engine;
use crate::{
    circuit::channel::Origin,
    command::{CircuitCommand, Command, CommandBatch, LinkCommand, StreamAction, WorkerCommand},
    table::ChannelKey,
};

impl Engine {
    pub fn handle_command(&mut self, command: Command, now: Instant) {
        self.context.now = now;
        match command {
            Command::Link(key, LinkCommand::SendPadding(duration)) => {
                self.links.send_padding(key, duration, &mut self.context)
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
            Command::Stream(token, command) => self.sessions.route_stream_action(
                token,
                StreamAction::Command(command),
                &mut self.forwarder,
                &mut self.context,
            ),
            Command::CreateStream(request) => {
                self.sessions
                    .create_client_stream(request, &mut self.forwarder, &mut self.context)
            }
            Command::AnnounceShutdown => self
                .forwarder
                .announce_shutdown(&mut self.links, &mut self.context),
            Command::ResetStreams => self
                .sessions
                .reset_streams(&mut self.forwarder, &mut self.context),
            Command::CloseExpendableStreams => self
                .sessions
                .close_expendable_streams(&mut self.forwarder, &mut self.context),
            Command::CountRefusal(reason) => self.context.count_refusal(reason),
            Command::Batch(CommandBatch(commands)) => {
                self.context.outboxes[self.context.index].extend(commands)
            }
        }
        self.finish_event();
    }

    pub(super) fn run_worker_command(&mut self, command: WorkerCommand) {
        match command {
            WorkerCommand::Forward { key, batch, demand } => {
                self.forwarder
                    .enqueue_cells(key, batch, demand, &mut self.context)
            }
            WorkerCommand::Drained {
                key,
                byte_count,
                next_wait,
            } => self.forwarder.record_drained(
                key,
                byte_count,
                next_wait,
                &mut self.links,
                &mut self.context,
            ),
            WorkerCommand::Join {
                key,
                outbound,
                reply,
            } => self.forwarder.join_inbound_channel(
                key,
                outbound,
                reply,
                &mut self.links,
                &mut self.context,
            ),
            WorkerCommand::SendActivation(key) => {
                self.forwarder
                    .send_activation(key, &mut self.links, &mut self.context)
            }
            WorkerCommand::SendDeactivation(key) => {
                self.forwarder
                    .send_deactivation(key, &mut self.links, &mut self.context)
            }
            WorkerCommand::SendReadmission(key) => {
                self.forwarder
                    .send_readmission(key, &mut self.links, &mut self.context)
            }
            WorkerCommand::AssignClient(key, client) => {
                if let Some(channel) = self.forwarder.get(key) {
                    self.context.scheduler.assign_client(channel.flow, client);
                }
            }
            WorkerCommand::Expedite(key, byte_count) => {
                self.forwarder
                    .expedite_surplus(key, byte_count, &mut self.links, &mut self.context)
            }
            WorkerCommand::TearDown {
                key,
                reason,
                report,
            } => self.forwarder.request_teardown(
                (key, reason, Origin::OtherChannel(report)),
                &mut self.links,
                &mut self.context,
            ),
            WorkerCommand::Draining { key, report } => self.forwarder.send_draining(
                key,
                TeardownReason::Finished,
                Some(report),
                &mut self.links,
                &mut self.context,
            ),
            WorkerCommand::Failover(key, command) => self.sessions.run_failover_command(
                key,
                command,
                &mut self.forwarder,
                &mut self.context,
            ),
            WorkerCommand::Demote(key) => {
                self.forwarder
                    .demote_circuit(key, &mut self.links, &mut self.context)
            }
            WorkerCommand::DemoteExcess(key) => {
                self.forwarder.demote_excess_circuit(key, &mut self.context)
            }
            WorkerCommand::MarkExcess(key) => {
                self.forwarder
                    .mark_excess_circuit(key, &mut self.links, &mut self.context)
            }
            WorkerCommand::Stall(key) => {
                self.forwarder
                    .request_stall_notice(key, &mut self.links, &mut self.context)
            }
            WorkerCommand::TimeoutWarning { key, is_active } => self
                .forwarder
                .send_timeout_warning(key, is_active, &mut self.links, &mut self.context),
            WorkerCommand::Deadline(key, update) => {
                self.forwarder
                    .update_deadline(key, update, &mut self.links, &mut self.context)
            }
            WorkerCommand::NextHopSilent { key, is_silent } => self.forwarder.send_middle_silence(
                key,
                is_silent,
                &mut self.links,
                &mut self.context,
            ),
            WorkerCommand::Violation(key, error) => {
                self.forwarder
                    .reject_circuit_input(key, error, &mut self.links, &mut self.context)
            }
            WorkerCommand::Reset { key, id, reason } => {
                self.sessions
                    .send_reset(key, id, reason, &mut self.forwarder, &mut self.context)
            }
            WorkerCommand::Stream(token, action) => self.sessions.route_stream_action(
                token,
                *action,
                &mut self.forwarder,
                &mut self.context,
            ),
            WorkerCommand::Transfer {
                stream,
                channel,
                arrival,
            } => {
                if let Some(key) =
                    self.sessions
                        .insert_stream(stream, &mut self.forwarder, &mut self.context)
                {
                    self.sessions.complete_transfer(
                        key,
                        channel,
                        arrival,
                        &mut self.forwarder,
                        &mut self.context,
                    );
                }
            }
        }
    }

    fn run_circuit_command(&mut self, key: ChannelKey, command: CircuitCommand) {
        match command {
            CircuitCommand::Admit(permit) => {
                self.forwarder.admit_circuit(key, permit, &mut self.links)
            }
            CircuitCommand::Accept(reply, onion) => {
                self.forwarder
                    .accept_circuit(key, reply, onion, &mut self.links, &mut self.context)
            }
            CircuitCommand::Refuse(reason) => {
                self.forwarder
                    .refuse_circuit(key, reason, &mut self.links, &mut self.context)
            }
            CircuitCommand::AddHop(identity, keys) => {
                self.forwarder
                    .add_hop(key, identity, &keys, &mut self.context);
                if let Err(error) =
                    self.sessions
                        .open_early_cells(key, &mut self.forwarder, &mut self.context)
                {
                    self.forwarder.reject_circuit_input(
                        key,
                        error,
                        &mut self.links,
                        &mut self.context,
                    );
                }
            }
            CircuitCommand::BecomeFarEnd(keys, scope) => {
                self.forwarder
                    .become_far_end(key, keys, scope, &mut self.context)
            }
            CircuitCommand::JoinListener { listener, reply } => self.forwarder.join_listener(
                key,
                listener,
                reply,
                &mut self.links,
                &mut self.context,
            ),
            CircuitCommand::Join { inbound, reply } => self.forwarder.join_outbound_channel(
                key,
                inbound,
                Some(reply),
                &mut self.links,
                &mut self.context,
            ),
            CircuitCommand::SendMessage(message) => {
                self.forwarder
                    .send_control_message(key, message, &mut self.context)
            }
            CircuitCommand::SetStandby(standby) => {
                self.sessions
                    .set_standby(key, standby, &mut self.forwarder, &mut self.context)
            }
            CircuitCommand::LimitLowRateLoad(load) => {
                if let Some(multiplexer) = self.forwarder.get_multiplexer(key) {
                    multiplexer.low_rate_load = load;
                }
            }
            CircuitCommand::Probe => {
                self.sessions
                    .request_probe(key, &mut self.forwarder, &mut self.context)
            }
            CircuitCommand::Release => {
                self.forwarder
                    .release_circuit(key, &mut self.links, &mut self.context)
            }
            CircuitCommand::Close(reason) => {
                self.forwarder
                    .tear_down_circuit(key, reason, &mut self.links, &mut self.context)
            }
        }
    }
}
