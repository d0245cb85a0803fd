//! The input of a worker's links, and the rates that it announces to their peers.

use std::time::{Duration, Instant};

use finchway_protocol::frame::{Demand, Frame};

use super::{
    URGENT_CHANGE,
    division::Claim,
    downlink::{Budget, DelaySample, SourceId},
    initial_window::BURST_WINDOW_BYTES,
    meter::{DelayMeter, SourceMeter, Transfer},
};

const UNLIMITED_RATE: f64 = u32::MAX as f64;

/// The fraction of the downlink at which an idle link may start a transfer, until its first share arrives.
const IDLE_FRACTION: f64 = 0.125;

/// The fraction of the downlink by which the sum of the announced rates may be out of date.
const MAX_TOTAL_ERROR: f64 = 0.004;

/// A peer may write what the downlink takes in this many seconds at once.
const BURST_DURATION: f64 = 0.0001;

/// A [`Frame::Rate`] to be written to `socket`. Unless it is urgent, it waits for another write.
pub(crate) struct Announcement {
    pub socket: usize,
    pub frame: Frame<'static>,
    pub is_urgent: bool,
}

/// Methods ignore a `socket` that has not been added.
#[derive(Default)]
pub(super) struct LinkRates {
    links: Vec<Option<Box<LinkInput>>>,
    /// The sockets of the links that have a recent delay sample, and of those that have bulk flows.
    sampled_sockets: Vec<usize>,
    bulk_sockets: Vec<usize>,
    announcements: Vec<Announcement>,
}

struct LinkInput {
    meter: SourceMeter,
    delay: DelayMeter,
    padding: Transfer,
    announced_rate: f64,
    is_sampled: bool,
    has_bulk: bool,
}

impl LinkRates {
    pub fn add_link(&mut self, socket: usize, now: Instant) {
        self.links
            .resize_with(self.links.len().max(socket + 1), || None);
        self.links[socket] = Some(Box::new(LinkInput {
            meter: SourceMeter::new(now),
            delay: DelayMeter::new(now),
            announced_rate: UNLIMITED_RATE,
            padding: Transfer::default(),
            is_sampled: false,
            has_bulk: false,
        }));
    }

    pub fn remove_link(&mut self, socket: usize) {
        self.links.get_mut(socket).map(Option::take);
        self.sampled_sockets.retain(|&other| other != socket);
        self.bulk_sockets.retain(|&other| other != socket);
    }

    /// Returns whether the link crosses the downlink.
    pub fn record_input(&mut self, socket: usize, wire_bytes: f64, now: Instant) -> bool {
        let link = find_link(&mut self.links, socket);
        link.map(|link| link.meter.record_input(wire_bytes, now))
            .is_some()
    }

    /// Records bytes of `transfer`, or else of padding. Returns whether the link had no bulk flow.
    pub fn record_bulk(
        &mut self,
        socket: usize,
        transfer: Option<&mut Transfer>,
        wire_bytes: f64,
        demand: Demand,
        now: Instant,
    ) -> bool {
        let Some(link) = find_link(&mut self.links, socket) else {
            return false;
        };
        let transfer = transfer.unwrap_or(&mut link.padding);
        link.meter.record_bulk(transfer, wire_bytes, demand, now);
        let was_idle = !std::mem::replace(&mut link.has_bulk, true);
        self.bulk_sockets.extend(was_idle.then_some(socket));
        was_idle
    }

    pub fn record_heartbeat(&mut self, socket: usize, interval: Duration, now: Instant) -> f64 {
        let Some(link) = find_link(&mut self.links, socket) else {
            return 0.0;
        };
        if !std::mem::replace(&mut link.is_sampled, true) {
            self.sampled_sockets.push(socket);
        }
        link.delay.record_heartbeat(interval, now)
    }

    pub fn collect_samples(&mut self, worker: usize, now: Instant) -> Vec<DelaySample> {
        let mut samples = Vec::new();
        self.sampled_sockets.retain(|&socket| {
            let link = get_link(&mut self.links, socket);
            let sample = link.delay.get_delay(now).map(|delay| DelaySample {
                source: SourceId {
                    worker,
                    socket: Some(socket),
                },
                delay,
                rate: link.meter.get_rate(now),
            });
            samples.extend(sample);
            link.is_sampled = sample.is_some();
            link.is_sampled
        });
        samples
    }

    pub fn collect_claims(&mut self, now: Instant) -> Vec<Claim> {
        let mut claims = Vec::new();
        self.bulk_sockets.retain(|&socket| {
            let link = get_link(&mut self.links, socket);
            let claim = link.meter.compute_claim(now);
            claims.extend(claim);
            link.has_bulk = claim.is_some();
            link.has_bulk
        });
        claims
    }

    /// Takes the `shares` of the claims that [`Self::collect_claims`] has just returned.
    pub fn assign_shares(&mut self, shares: &[f64], worker: usize, budget: &Budget, now: Instant) {
        let mut total_error = 0.0;
        for (&socket, share) in self.bulk_sockets.iter().zip(shares) {
            let link = get_link(&mut self.links, socket);
            // The peer counts its low-rate writes too, so that bulk yields to their bursts.
            let rate = if budget.is_measured {
                share + link.meter.compute_low_rate(now)
            } else {
                UNLIMITED_RATE
            };
            let source = SourceId {
                worker,
                socket: Some(socket),
            };
            let rate = rate.min(budget.get_source_limit(source));
            self.announcements
                .extend(link.change_rate(socket, rate, budget, &mut total_error));
        }
    }

    /// Gives a link without bulk flows a rate that does not depend on other links' load. Its peer
    /// paces the first cells of new circuits too, so the rate stays ahead of the link's own input.
    pub fn assign_idle_rate(&mut self, socket: usize, budget: &Budget, now: Instant) {
        let Some(link) = find_link(&mut self.links, socket).filter(|link| !link.has_bulk) else {
            return;
        };
        let rate = if budget.is_measured {
            (budget.rate * IDLE_FRACTION + 4.0 * link.meter.get_rate(now)).min(budget.rate)
        } else {
            UNLIMITED_RATE
        };
        if !(0.5..4.0).contains(&(link.announced_rate / rate)) {
            let announcement =
                link.change_rate(socket, rate.log2().round().exp2(), budget, &mut 0.0);
            self.announcements.extend(announcement);
        }
    }

    pub fn pop_announcement(&mut self) -> Option<Announcement> {
        self.announcements.pop()
    }
}

impl LinkInput {
    /// Returns `None` if the change is too small to matter to the link or to the downlink.
    fn change_rate(
        &mut self,
        socket: usize,
        rate: f64,
        budget: &Budget,
        total_error: &mut f64,
    ) -> Option<Announcement> {
        // Small errors of many links add up.
        let change = rate - self.announced_rate;
        if (*total_error + change).abs() < (MAX_TOTAL_ERROR * budget.rate).max(total_error.abs())
            && change.abs() < 0.25 * self.announced_rate
        {
            *total_error += change;
            return None;
        }
        self.announced_rate = rate;
        // A small object need not wait for its link's share, and a fast downlink absorbs large writes.
        let burst_bytes = ((budget.rate * BURST_DURATION) as usize)
            .max(usize::from(!self.has_bulk) * BURST_WINDOW_BYTES);
        Some(Announcement {
            socket,
            frame: Frame::Rate {
                bytes_per_second: rate as u32,
                burst_bytes: burst_bytes as u32,
            },
            is_urgent: (self.has_bulk && change.abs() > URGENT_CHANGE * budget.rate)
                || change > rate / 2.0,
        })
    }
}

fn find_link(links: &mut [Option<Box<LinkInput>>], socket: usize) -> Option<&mut LinkInput> {
    links.get_mut(socket)?.as_deref_mut()
}

fn get_link(links: &mut [Option<Box<LinkInput>>], socket: usize) -> &mut LinkInput {
    find_link(links, socket).expect("remove_link removes a socket from all lists")
}
