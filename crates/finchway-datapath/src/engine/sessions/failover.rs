//! Runs the probes of circuits that end here, and passes their findings between a circuit and its standby.

use std::{
    cmp::Reverse,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError,
    extension::Extension,
    message::{MoveRequest, PayloadWriter},
    onion::CircuitToken,
    reason::TeardownReason,
};

use super::Sessions;
use crate::{
    circuit::monitor::Finding,
    command::{FailoverCommand, WorkerCommand},
    effect::CircuitUpdate,
    engine::{context::Context, forwarder::Forwarder, links::Links},
    table::{Address, ChannelKey},
};

/// A standby works if it answers within two of the stalled circuit's round trips, plus this.
const STANDBY_MARGIN: Duration = Duration::from_millis(150);

impl Sessions {
    pub fn set_standby(
        &mut self,
        key: ChannelKey,
        standby: Address,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if let Some(token) = self.get_circuit_token(key, forwarder)
            && let Some(monitor) = forwarder.get_monitor(key)
        {
            monitor.set_standby(standby);
            self.send_failover_command(
                standby,
                FailoverCommand::Protect(token, context.to_address(key)),
                context,
            );
        }
    }

    pub fn request_probe(
        &mut self,
        key: ChannelKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if let Some(monitor) = forwarder.get_monitor(key) {
            monitor.prober.request_probe(context.now);
            self.update_monitor(key, forwarder, context);
        }
    }

    pub fn run_failover_command(
        &mut self,
        key: ChannelKey,
        command: FailoverCommand,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let now = context.now;
        let has_move_requests = (forwarder.get(key)).is_some_and(|channel| {
            channel
                .onion
                .get_extensions()
                .contains(Extension::MoveRequest)
        });
        let Some(multiplexer) = forwarder.get_multiplexer(key) else {
            if let FailoverCommand::Compare { primary, .. } = command {
                let standby = context.to_address(key);
                self.send_failover_command(
                    primary,
                    FailoverCommand::ForgetStandby(standby),
                    context,
                );
            }
            return;
        };
        let send_time_ms = multiplexer.encode_send_time(now);
        let has_streams = !multiplexer.streams.is_empty();
        let monitor = &mut multiplexer.monitor;
        match command {
            FailoverCommand::Protect(..) if !has_move_requests => {}
            FailoverCommand::Protect(token, primary) => {
                _ = monitor.protect_circuit(token, Some(primary), now)
            }
            FailoverCommand::RequestMove(request) => monitor.request_move(MoveRequest {
                send_time_ms,
                ..request
            }),
            FailoverCommand::HandleMoveRequest(request) => {
                monitor.handle_move_request(request, now)
            }
            FailoverCommand::Compare { round_trip, .. } => {
                monitor.start_comparison(round_trip, has_streams, now)
            }
            FailoverCommand::ForgetStandby(standby) => monitor.forget_standby(standby),
            FailoverCommand::MarkStandbyVerified => monitor.mark_standby_verified(now),
            FailoverCommand::HandleSilentHop => monitor.prober.handle_silent_link(now),
            FailoverCommand::MarkSlow { standby_round_trip } => {
                monitor.mark_slow(standby_round_trip, now)
            }
        }
        self.update_monitor(key, forwarder, context);
    }

    pub(super) fn handle_protect(
        &mut self,
        key: ChannelKey,
        token: CircuitToken,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let (address, now) = (context.to_address(key), context.now);
        if let Some(monitor) = forwarder.get_monitor(key) {
            let previous = monitor.protect_circuit(token, None, now);
            self.forget_standby(key, previous, context);
            context
                .shared
                .standbys
                .lock()
                .insert_standby(token, address);
        }
    }

    /// Ends the service of `key` as the standby of `token`.
    pub(super) fn forget_standby(
        &mut self,
        key: ChannelKey,
        token: Option<CircuitToken>,
        context: &mut Context,
    ) {
        if let Some(token) = token {
            (context.shared.standbys.lock()).remove_standby(token, context.to_address(key));
        }
    }

    pub(super) fn handle_move_request(
        &mut self,
        key: ChannelKey,
        mut request: MoveRequest,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let time = context.now + context.suspended_duration;
        // The fault has delayed the standby too. The far end asks again if the stall outlasts it.
        request.is_stalled &= forwarder
            .get_multiplexer(key)
            .is_some_and(|end| !end.is_delayed(request.send_time_ms, time));
        if let Some(primary) = forwarder
            .get_monitor(key)
            .and_then(|monitor| monitor.take_protected_circuit(request.circuit))
        {
            self.send_failover_command(
                primary,
                FailoverCommand::HandleMoveRequest(request),
                context,
            );
        }
    }

    pub(super) fn handle_receipt(
        &mut self,
        key: ChannelKey,
        probe_count: u64,
        delay_micros: u32,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let now = context.now;
        let Some(monitor) = forwarder.get_monitor(key) else {
            return Ok(());
        };
        match (
            monitor.handle_receipt(probe_count, delay_micros, now)?,
            monitor.get_standby(),
        ) {
            (Some(Finding::Slowdown(limit)), Some(standby)) => {
                self.request_comparison(key, standby, limit, context)
            }
            (Some(Finding::Slowdown(_)), None) => self.request_move(key, false, forwarder, context),
            (Some(Finding::FasterThan(primary, standby_round_trip)), _) => self
                .send_failover_command(
                    primary,
                    FailoverCommand::MarkSlow { standby_round_trip },
                    context,
                ),
            (Some(Finding::Drained(primary)), _) => {
                self.send_failover_command(primary, FailoverCommand::MarkStandbyVerified, context)
            }
            (None, _) => {}
        }
        self.update_bulk_window(key, probe_count, delay_micros, forwarder, context);
        self.update_finished_streams(key, probe_count, forwarder, context);
        Ok(())
    }

    /// Appends the probe, if any, to a cell that [`Monitor::start_cell`] began.
    pub(super) fn finish_cell(
        &mut self,
        key: ChannelKey,
        writer: &mut PayloadWriter<'_>,
        is_backlogged: bool,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let now = context.now;
        if let Some(multiplexer) = forwarder.get_multiplexer(key) {
            multiplexer.measure_queue(is_backlogged && writer.get_content().has_data(), now);
            multiplexer
                .monitor
                .prober
                .finish_cell(writer, is_backlogged, now);
            (multiplexer.monitor).record_sent_cell(writer.get_content(), now);
            multiplexer
                .input_filter
                .record_sent_cell(writer.get_content());
            self.update_monitor(key, forwarder, context);
        }
    }

    /// Acts on any change of the circuit's monitor.
    pub(super) fn update_monitor(
        &mut self,
        key: ChannelKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if self.served_channel == Some(key) {
            return;
        }
        let now = context.now;
        let Some(monitor) = forwarder.get_monitor(key) else {
            return;
        };
        monitor.is_uplink_congested = context.shared.get_uplink().is_congested();
        let (has_messages, health, round_trip, time) = (
            monitor.has_messages(),
            monitor.take_health_change(now),
            monitor.take_round_trip_change(),
            monitor.arm_timer(),
        );
        if has_messages {
            self.schedule_messages(key, forwarder, context);
        }
        if let Some(round_trip) = round_trip {
            context.report_circuit(key, CircuitUpdate::RoundTrip(round_trip));
        }
        if let Some(health) = health {
            context.report_circuit(key, CircuitUpdate::Health(health));
        }
        if let Some(time) = time {
            self.probe_timers.push(Reverse((time, key)));
        }
    }

    /// Most timers are overtaken by a receipt or an answer. Replacing those first saves a wake-up.
    pub fn poll_probe_timeout(&mut self, forwarder: &mut Forwarder) -> Option<Instant> {
        loop {
            let &Reverse((time, key)) = self.probe_timers.peek()?;
            let due_at = forwarder
                .get_monitor(key)
                .and_then(|monitor| monitor.poll_timeout());
            if due_at.is_some_and(|due_at| due_at <= time) {
                return Some(time);
            }
            // The timer only moves, because a cell that it scheduled after the writes would wait for
            // the next wake-up.
            self.probe_timers.pop();
            if let Some(monitor) = forwarder.get_monitor(key) {
                monitor.disarm_timer(time);
                let entry = monitor.arm_timer().map(|time| Reverse((time, key)));
                self.probe_timers.extend(entry);
            }
        }
    }

    pub fn run_probe_timers(
        &mut self,
        forwarder: &mut Forwarder,
        links: &mut Links,
        context: &mut Context,
    ) {
        while self
            .poll_probe_timeout(forwarder)
            .is_some_and(|time| time <= context.now)
        {
            self.run_next_probe_timer(forwarder, links, context);
        }
    }

    fn run_next_probe_timer(
        &mut self,
        forwarder: &mut Forwarder,
        links: &mut Links,
        context: &mut Context,
    ) {
        let (Some(Reverse((time, key))), now) = (self.probe_timers.pop(), context.now) else {
            return;
        };
        let Some(monitor) = forwarder.get_monitor(key) else {
            return;
        };
        monitor.disarm_timer(time);
        if monitor.poll_timeout().is_some_and(|due_at| due_at <= now) {
            let dead_since = monitor.handle_timeout(now);
            let deadline = monitor.get_passed_deadline();
            if monitor.needs_verified_standby(now)
                && let Some(standby) = monitor.get_standby()
            {
                let limit = 2 * monitor.prober.get_round_trip() + STANDBY_MARGIN;
                self.request_comparison(key, standby, limit, context);
            } else if monitor.prober.is_stalled() {
                self.request_move(key, true, forwarder, context);
            }
            let channel = &forwarder[key];
            let read_allowance = || {
                let position = channel.onion.get_last_position().unwrap_or_default();
                links[channel.link].read_probe_allowance(channel.get_circuit_id(), position)
            };
            if dead_since.is_some_and(|time| now >= time + read_allowance())
                || deadline
                    .is_some_and(|time| now >= time + links[channel.link].read_delay_allowance())
            {
                forwarder.tear_down_circuit(key, TeardownReason::ProbeTimeout, links, context);
            }
        }
        self.update_monitor(key, forwarder, context);
    }

    /// Does nothing at a client, or if the standby's one request is used up.
    fn request_move(
        &mut self,
        key: ChannelKey,
        is_stalled: bool,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let Some(circuit) = self.get_circuit_token(key, forwarder) else {
            return;
        };
        let Some(end) = forwarder.get_multiplexer(key) else {
            return;
        };
        let token = CircuitToken(end.token_scope.convert_token(circuit.0));
        let standbys = context.shared.standbys.lock().take_standbys(token);
        for standby in standbys {
            let request = MoveRequest {
                circuit,
                is_stalled,
                received_bytes: end.monitor.prober.get_received_data_bytes(),
                // The standby sets this.
                send_time_ms: 0,
            };
            self.send_failover_command(standby, FailoverCommand::RequestMove(request), context);
        }
    }

    fn request_comparison(
        &mut self,
        key: ChannelKey,
        standby: Address,
        round_trip: Duration,
        context: &mut Context,
    ) {
        let primary = context.to_address(key);
        self.send_failover_command(
            standby,
            FailoverCommand::Compare {
                round_trip,
                primary,
            },
            context,
        );
    }

    fn send_failover_command(
        &mut self,
        circuit: Address,
        command: FailoverCommand,
        context: &mut Context,
    ) {
        context.send_command(
            circuit.worker,
            WorkerCommand::Failover(circuit.key, command),
        );
    }

    fn get_circuit_token(&self, key: ChannelKey, forwarder: &Forwarder) -> Option<CircuitToken> {
        forwarder.get(key)?.onion.get_token()
    }

    /// A circuit that ends here is torn down at `deadline`, whatever cells arrive until then.
    pub fn handle_deadline(
        &mut self,
        key: ChannelKey,
        deadline: Option<Instant>,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if let Some(monitor) = forwarder.get_monitor(key) {
            monitor.set_deadline(deadline, context.now);
            self.update_monitor(key, forwarder, context);
        }
    }

    /// A circuit that ends here is torn down after a notice, unless a probe is answered.
    pub fn handle_stall_notice(
        &mut self,
        key: ChannelKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let channel = &forwarder[key];
        let may_carry_streams = channel.allows_streams() && channel.onion.get_token().is_some();
        if let Some(multiplexer) = forwarder.get_multiplexer(key) {
            if may_carry_streams && !multiplexer.is_client() {
                let age = multiplexer.compute_age(context.now);
                multiplexer.monitor.record_far_end_age(age);
            }
            multiplexer.monitor.handle_stall_notice(context.now);
            self.update_monitor(key, forwarder, context);
        }
    }
}
