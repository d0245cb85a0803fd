//! Teardown in both directions, and the announcement of a shutdown.

use std::{sync::Arc, time::Duration};

use finchway_protocol::{
    ProtocolError,
    frame::Frame,
    onion::{Report, ReportKind, SealedReport},
    reason::TeardownReason,
};

use super::Engine;
use crate::{
    circuit::channel::{Origin, Role},
    command::WorkerCommand,
    effect::CircuitUpdate,
    history::Event,
    statistics::count_reason,
    table::{Address, ChannelKey, LinkKey},
};

/// A circuit carries one announcement, which is lost if it overtakes this hop's handshake reply.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(1);

pub(super) type Teardown = (ChannelKey, TeardownReason, Origin);

impl Engine {
    pub(super) fn tear_down_circuit(&mut self, key: ChannelKey, reason: TeardownReason) {
        self.tear_down_channel(key, reason, Origin::Local);
    }

    pub(super) fn announce_shutdown(&mut self) {
        for key in self.channels.collect_key_slice(0, 1) {
            let channel = &mut self.channels[key];
            let is_new = channel.get_multiplexer().is_some_and(|end| {
                end.streams.is_empty() && end.compute_age(self.now) < ANNOUNCEMENT_DELAY
            });
            if channel.is_inbound && !is_new {
                self.send_draining(key, TeardownReason::Finished, None);
            }
        }
    }

    pub(super) fn reject_circuit_input(&mut self, key: ChannelKey, error: ProtocolError) {
        tracing::debug!(%error, "protocol violation on a circuit");
        #[cfg(any(test, feature = "testing"))]
        self.violations.push(error);
        self.tear_down_circuit(key, TeardownReason::ProtocolViolation);
    }

    /// Runs `teardown` at once, unless this loop iteration has already run many.
    pub(super) fn request_teardown(&mut self, teardown: Teardown) {
        if let Some((key, reason, origin)) =
            self.teardowns.admit_teardown(teardown, self.channels.len())
        {
            self.tear_down_channel(key, reason, origin);
        }
    }

    pub(super) fn run_deferred_teardowns(&mut self) {
        self.teardowns.start_iteration();
        while let Some((key, reason, origin)) = self.teardowns.pop_teardown() {
            self.tear_down_channel(key, reason, origin);
            self.finish_event();
        }
    }

    pub(super) fn tear_down_channel(
        &mut self,
        key: ChannelKey,
        reason: TeardownReason,
        origin: Origin,
    ) {
        let Some(role) = self.close_channel(key) else {
            return;
        };
        let is_from_other_channel = matches!(origin, Origin::OtherChannel(_));
        let mut later_report = None;
        match origin {
            Origin::Link => {}
            Origin::Neighbor(report) => {
                later_report = (!self.channels[key].is_inbound).then_some(report)
            }
            Origin::Local => self.send_destroy(key, reason, None),
            Origin::OtherChannel(report) => self.send_destroy(key, reason, report),
        }

        let channel = &mut self.channels[key];
        let mut report = Report {
            position: None,
            reason,
        };
        // Of a circuit's channels at one node, exactly one has layers.
        if !channel.onion.is_empty() {
            if let Some(sealed_report) = later_report.take() {
                report = channel
                    .onion
                    .open_report(ReportKind::Teardown, sealed_report);
            }
            self.statistics.circuit_count -= 1;
            count_reason(&mut self.statistics.teardown_counts, report.reason);
        }
        self.history.record_event(|| Event::Teardown {
            channel: channel.name,
            reason: report.reason,
            position: report.position,
        });

        if matches!(
            reason,
            TeardownReason::LinkClosed | TeardownReason::LinkTimeout
        ) && matches!(role, Role::Forwarding(_))
            && let Some(permit) = channel.take_permit()
        {
            permit.record_link_failure(is_from_other_channel);
        }
        match role {
            Role::Forwarding(_) if is_from_other_channel => {}
            Role::Forwarding(other) => self.tear_down_other_channel(other, reason, later_report),
            role => self.report_closed_circuit(key, role, report),
        }
    }

    pub(super) fn tear_down_other_channel(
        &mut self,
        other: Address,
        reason: TeardownReason,
        report: Option<SealedReport>,
    ) {
        self.send_command(
            other.worker,
            WorkerCommand::TearDown {
                key: other.key,
                reason,
                report,
            },
        );
    }

    /// The neighbour needs no frame: it has sent or received the refusal.
    pub(super) fn tear_down_refused_channel(&mut self, key: ChannelKey) {
        if let Some(role) = self.close_channel(key) {
            let report = Report {
                position: None,
                reason: TeardownReason::Finished,
            };
            self.report_closed_circuit(key, role, report);
        }
    }

    fn report_closed_circuit(&mut self, key: ChannelKey, role: Role, report: Report) {
        self.report_circuit(key, CircuitUpdate::Closed(report));
        if let Role::End(multiplexer) = role {
            let permit = self.channels[key].take_permit();
            self.detach_all_streams(key, &multiplexer, permit.map(Arc::new));
        }
    }

    /// Returns the role that the channel had, or `None` if it was closed already.
    fn close_channel(&mut self, key: ChannelKey) -> Option<Role> {
        let channel = self.channels.mark_closed(key)?;
        self.links[channel.link].remove_channel(channel.get_circuit_id());
        Some(channel.close())
    }

    pub(super) fn handle_draining(
        &mut self,
        key: ChannelKey,
        report: SealedReport,
    ) -> Result<(), ProtocolError> {
        let channel = &mut self.channels[key];
        channel.record_announcement()?;
        match channel.role {
            Role::Requested(_) | Role::Closed => {}
            Role::End(_) => {
                let report = channel.onion.open_report(ReportKind::Draining, report);
                if let (Some(position), reason) = (report.position, report.reason) {
                    self.report_circuit(key, CircuitUpdate::Draining { position, reason });
                }
            }
            Role::Forwarding(other) => self.send_command(
                other.worker,
                WorkerCommand::Draining {
                    key: other.key,
                    report,
                },
            ),
        }
        Ok(())
    }

    /// A circuit carries one announcement; the client leaves it after the first.
    pub(super) fn send_draining(
        &mut self,
        key: ChannelKey,
        reason: TeardownReason,
        later_report: Option<SealedReport>,
    ) {
        if let Some(channel) = self.channels.get_mut(key)
            && let Some(report) = channel.seal_announcement(reason, later_report)
        {
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            self.send_control_frame(link, &Frame::Draining { circuit_id, report });
        }
    }

    /// Passes a notice on to the end of the circuit, which tears it down unless a probe is answered.
    pub(super) fn handle_stall_notice(&mut self, key: ChannelKey) {
        let channel = &mut self.channels[key];
        let may_carry_streams = channel.allows_streams() && channel.onion.get_token().is_some();
        match &mut channel.role {
            &mut Role::Forwarding(other) => {
                self.send_command(other.worker, WorkerCommand::Stall(other.key))
            }
            Role::End(multiplexer) => {
                if may_carry_streams && !multiplexer.is_client() {
                    let age = multiplexer.compute_age(self.now);
                    multiplexer.monitor.record_far_end_age(age);
                }
                multiplexer.monitor.handle_stall_notice(self.now);
            }
            Role::Requested(_) | Role::Closed => {}
        }
        self.update_monitor(key);
    }

    pub(super) fn request_stall_notice(&mut self, key: ChannelKey) {
        if let Some(channel) = self.channels.get_mut(key) {
            channel.stall_limit.request_notice();
            self.send_due_stall_notice(key);
        }
    }

    pub(super) fn send_due_stall_notice(&mut self, key: ChannelKey) {
        if let Some(channel) = self.channels.get_mut(key)
            && channel.stall_limit.take_notice(self.now)
        {
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            self.send_paced_frame(link, &Frame::Stall { circuit_id });
        }
    }

    /// Keeps the timeouts of two links that fail in turn from adding up. The circuit's end cannot, while
    /// a relay's queue still sends it cells.
    pub(super) fn update_timeout_warnings(&mut self, link: LinkKey) {
        if let Some(is_active) = self.links[link].take_warning_change(self.now) {
            for key in self.links[link].collect_channels() {
                if let Role::Forwarding(Address { worker, key }) = self.channels[key].role {
                    self.send_command(worker, WorkerCommand::TimeoutWarning { key, is_active });
                }
            }
        }
        for key in self.links[link].collect_expired_channels(self.now) {
            self.tear_down_circuit(key, TeardownReason::Neighbor);
        }
    }

    pub(super) fn send_timeout_warning(&mut self, key: ChannelKey, is_active: bool) {
        if let Some(channel) = self.channels.get(key) {
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            self.send_paced_frame(
                link,
                &Frame::TimeoutWarning {
                    circuit_id,
                    is_active,
                },
            );
        }
    }

    fn send_paced_frame(&mut self, link: LinkKey, frame: &Frame<'_>) {
        let needs_write = !self.links[link].has_control_bytes();
        let delay = self.teardowns.schedule_frame(needs_write, self.now);
        self.send_control_frame_within(link, frame, delay);
    }

    fn send_destroy(
        &mut self,
        key: ChannelKey,
        reason: TeardownReason,
        later_report: Option<SealedReport>,
    ) {
        let channel = &mut self.channels[key];

        let frame = Frame::Destroy {
            circuit_id: channel.get_circuit_id(),
            report: channel.seal_teardown(reason, later_report),
        };
        let link = channel.link;
        self.send_paced_frame(link, &frame);
    }
}
