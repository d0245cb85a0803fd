//! Teardown in both directions, and the announcement of a shutdown.

use std::{sync::Arc, time::Duration};

use finchway_protocol::{
    ProtocolError,
    frame::Frame,
    onion::{Report, ReportKind, SealedReport},
    reason::TeardownReason,
};

use super::{ClosedEnd, Forwarder};
use crate::{
    circuit::channel::{Origin, Role},
    command::WorkerCommand,
    effect::CircuitUpdate,
    engine::{context::Context, links::Links},
    history::Event,
    statistics::count_reason,
    table::{Address, ChannelKey, LinkKey},
};

/// A circuit carries one announcement, which is lost if it overtakes this hop's handshake reply.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(1);

impl Forwarder {
    pub fn release_circuit(&mut self, key: ChannelKey, links: &mut Links, context: &mut Context) {
        let must_close = self.get_multiplexer(key).is_none_or(|multiplexer| {
            multiplexer.mark_released();
            multiplexer.is_unused_at_far_end()
        });
        if must_close {
            self.tear_down_circuit(key, TeardownReason::Finished, links, context);
        }
    }

    pub fn tear_down_circuit(
        &mut self,
        key: ChannelKey,
        reason: TeardownReason,
        links: &mut Links,
        context: &mut Context,
    ) {
        self.tear_down_channel(key, reason, Origin::Local, links, context);
    }

    pub fn announce_shutdown(&mut self, links: &mut Links, context: &mut Context) {
        for key in self.channels.collect_key_slice(0, 1) {
            let channel = &mut self.channels[key];
            let is_new = channel.get_multiplexer().is_some_and(|end| {
                end.streams.is_empty() && end.compute_age(context.now) < ANNOUNCEMENT_DELAY
            });
            if channel.is_inbound && !is_new {
                self.send_draining(key, TeardownReason::Finished, None, links, context);
            }
        }
    }

    pub fn reject_circuit_input(
        &mut self,
        key: ChannelKey,
        error: ProtocolError,
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some(channel) = self.channels.get(key) {
            tracing::warn!(
                is_inbound = channel.is_inbound,
                is_forwarding = matches!(channel.role, Role::Forwarding(_)),
                last_position = ?channel.onion.get_last_position(),
                "closing a circuit for a protocol violation: {error}"
            );
        }
        #[cfg(any(test, feature = "testing"))]
        context.violations.push(error);
        self.tear_down_circuit(key, TeardownReason::ProtocolViolation, links, context);
    }

    /// Runs `teardown` at once, unless this loop iteration has already run many.
    pub fn request_teardown(
        &mut self,
        teardown: (ChannelKey, TeardownReason, Origin),
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some((key, reason, origin)) =
            self.teardowns.admit_teardown(teardown, self.channels.len())
        {
            self.tear_down_channel(key, reason, origin, links, context);
        }
    }

    pub fn has_deferred_teardowns(&self) -> bool {
        self.teardowns.has_backlog()
    }

    pub fn start_teardown_round(&mut self) {
        self.teardowns.start_iteration();
    }

    /// Returns false once this round may run no further deferred teardown.
    pub fn run_next_teardown(&mut self, links: &mut Links, context: &mut Context) -> bool {
        let Some((key, reason, origin)) = self.teardowns.pop_teardown() else {
            return false;
        };
        self.tear_down_channel(key, reason, origin, links, context);
        true
    }

    pub fn tear_down_channel(
        &mut self,
        key: ChannelKey,
        reason: TeardownReason,
        origin: Origin,
        links: &mut Links,
        context: &mut Context,
    ) {
        let Some(role) = self.close_channel(key, links) else {
            return;
        };
        let is_from_other_channel = matches!(origin, Origin::OtherChannel(_));
        let mut later_report = None;
        match origin {
            Origin::Link => {}
            Origin::Neighbor(report) => {
                later_report = (!self.channels[key].is_inbound).then_some(report)
            }
            Origin::Local => self.send_destroy(key, reason, None, links, context),
            Origin::OtherChannel(report) => self.send_destroy(key, reason, report, links, context),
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
                if report.reason == TeardownReason::ProtocolViolation {
                    tracing::warn!(
                        position = ?report.position,
                        "a hop has reported a protocol violation, or has sent an invalid teardown report"
                    );
                }
            }
            context.statistics.circuit_count -= 1;
            count_reason(&mut context.statistics.teardown_counts, report.reason);
        }
        context.history.record_event(|| Event::Teardown {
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
            Role::Forwarding(other) => {
                self.tear_down_other_channel(other, reason, later_report, context)
            }
            role => self.report_closed_circuit(key, role, report, context),
        }
    }

    pub(super) fn tear_down_other_channel(
        &mut self,
        other: Address,
        reason: TeardownReason,
        report: Option<SealedReport>,
        context: &mut Context,
    ) {
        context.send_command(
            other.worker,
            WorkerCommand::TearDown {
                key: other.key,
                reason,
                report,
            },
        );
    }

    /// The neighbour needs no frame: it has sent or received the refusal.
    pub(super) fn tear_down_refused_channel(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some(role) = self.close_channel(key, links) {
            let report = Report {
                position: None,
                reason: TeardownReason::Finished,
            };
            self.report_closed_circuit(key, role, report, context);
        }
    }

    fn report_closed_circuit(
        &mut self,
        key: ChannelKey,
        role: Role,
        report: Report,
        context: &mut Context,
    ) {
        context.report_circuit(key, CircuitUpdate::Closed(report));
        if let Role::End(multiplexer) = role {
            let permit = self.channels[key].take_permit().map(Arc::new);
            self.closed_ends.push_back(ClosedEnd {
                key,
                multiplexer,
                permit,
            });
        }
    }

    /// Returns the role that the channel had, or `None` if it was closed already.
    fn close_channel(&mut self, key: ChannelKey, links: &mut Links) -> Option<Role> {
        let channel = self.channels.mark_closed(key)?;
        links[channel.link].remove_channel(channel.get_circuit_id());
        Some(channel.close())
    }

    pub fn handle_draining(
        &mut self,
        key: ChannelKey,
        report: SealedReport,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let channel = &mut self.channels[key];
        channel.record_announcement()?;
        match channel.role {
            Role::Requested(_) | Role::Closed => {}
            Role::End(_) => {
                let report = channel.onion.open_report(ReportKind::Draining, report);
                if let (Some(position), reason) = (report.position, report.reason) {
                    context.report_circuit(key, CircuitUpdate::Draining { position, reason });
                }
            }
            Role::Forwarding(other) => context.send_command(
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
    pub fn send_draining(
        &mut self,
        key: ChannelKey,
        reason: TeardownReason,
        later_report: Option<SealedReport>,
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some(channel) = self.channels.get_mut(key)
            && let Some(report) = channel.seal_announcement(reason, later_report)
        {
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            links.send_control_frame(link, &Frame::Draining { circuit_id, report }, context);
        }
    }

    pub(super) fn send_paced_frame(
        &mut self,
        link: LinkKey,
        frame: &Frame<'_>,
        links: &mut Links,
        context: &mut Context,
    ) {
        let needs_write = !links[link].has_control_bytes();
        let delay = self.teardowns.schedule_frame(needs_write, context.now);
        links.send_control_frame_within(link, frame, delay, context);
    }

    fn send_destroy(
        &mut self,
        key: ChannelKey,
        reason: TeardownReason,
        later_report: Option<SealedReport>,
        links: &mut Links,
        context: &mut Context,
    ) {
        let channel = &mut self.channels[key];

        let frame = Frame::Destroy {
            circuit_id: channel.get_circuit_id(),
            report: channel.seal_teardown(reason, later_report),
        };
        let link = channel.link;
        self.send_paced_frame(link, &frame, links, context);
    }
}
