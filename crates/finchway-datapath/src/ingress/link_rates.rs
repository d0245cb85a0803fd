//! The input of a worker's links, and the rates that it announces to their peers.

use std::time::{Duration, Instant};

use finchway_protocol::frame::{Demand, Frame};

use super::{
    division::Claim,
    downlink::{Budget, DelaySample, SourceId},
    initial_window::BURST_WINDOW_BYTES,
    meter::{DelayMeter, SourceMeter, Transfer},
};

/// A [`Frame::Rate`] to be written to `socket` . Unless it is urgent, it waits for another write.
pub(crate) struct Announcement {
    pub socket: usize,
    pub frame: Frame<'static>,
    pub is_urgent: bool,
}

/// Methods that take a `socket` panic unless a link has that socket index.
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
            announced_rate: u32::MAX.into(),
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

    pub fn record_input(&mut self, socket: usize, wire_bytes: f64, now: Instant) {
        get_link(&mut self.links, socket)
            .meter
            .record_input(wire_bytes, now);
    }

    /// Returns whether the link had no bulk flow.
    pub fn record_bulk(
        &mut self,
        socket: usize,
        transfer: &mut Transfer,
        wire_bytes: f64,
        demand: Demand,
        now: Instant,
    ) -> bool {
        let link = get_link(&mut self.links, socket);
        link.meter.record_bulk(transfer, wire_bytes, demand, now);
        let was_idle = !std::mem::replace(&mut link.has_bulk, true);
        self.bulk_sockets.extend(was_idle.then_some(socket));
        was_idle
    }

    pub fn get_padding(&mut self, socket: usize) -> &mut Transfer {
        &mut get_link(&mut self.links, socket).padding
    }

    pub fn record_heartbeat(&mut self, socket: usize, interval: Duration, now: Instant) -> f64 {
        let link = get_link(&mut self.links, socket);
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
                u32::MAX.into()
            };
            if tunable!("TRACE", 0.0) > 0.0 && socket < 30 {
                let c = link.meter.compute_claim(now).unwrap();
                let l = format!(
                    "L {:.2} s{socket} rate {:.2} bulk {:.2} low {:.2} n {:.1} w {:.4} {}\n",
                    super::EPOCH.elapsed().as_secs_f64(),
                    rate * 8e-6,
                    c.bulk_rate * 8e-6,
                    link.meter.compute_low_rate(now) * 8e-6,
                    c.flow_count,
                    c.weight,
                    c.is_starting as u8
                );
                eprint!("{l}");
            }
            let rate = match budget.dominant_limit {
                Some((source, limit))
                    if source
                        == (SourceId {
                            worker,
                            socket: Some(socket),
                        }) =>
                {
                    rate.min(limit)
                }
                _ => rate,
            };
            self.announcements
                .extend(link.change_rate(socket, rate, budget, &mut total_error));
        }
    }

    /// Gives a link without bulk flows a rate that does not depend on other links' load. Its peer
    /// paces the first cells of new circuits too, so the rate stays ahead of the link's own input.
    pub fn assign_idle_rate(&mut self, socket: usize, budget: &Budget, now: Instant) {
        let Some(link) = self.find_link(socket).filter(|link| !link.has_bulk) else {
            return;
        };
        let rate = if budget.is_measured {
            (budget.rate * tunable!("IDLE_SHARE", 0.125) + 4.0 * link.meter.get_rate(now))
                .min(budget.rate)
        } else {
            u32::MAX.into()
        };
        if !(0.5..4.0).contains(&(link.announced_rate / rate)) {
            let announcement =
                link.change_rate(socket, rate.log2().round().exp2(), budget, &mut 0.0);
            self.announcements.extend(announcement);
        }
    }

    fn find_link(&mut self, socket: usize) -> Option<&mut LinkInput> {
        self.links.get_mut(socket)?.as_deref_mut()
    }

    pub fn contains_link(&self, socket: usize) -> bool {
        self.links.get(socket).is_some_and(Option::is_some)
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
        if (*total_error + change).abs() < (0.004 * budget.rate).max(total_error.abs())
            && change.abs() < 0.25 * self.announced_rate
        {
            *total_error += change;
            return None;
        }
        self.announced_rate = rate;
        // A small object need not wait for its link's share, and a fast downlink absorbs large writes.
        let burst_bytes = ((budget.rate * tunable!("BURST", 0.0001)) as usize)
            .max(usize::from(!self.has_bulk) * BURST_WINDOW_BYTES);
        Some(Announcement {
            socket,
            frame: Frame::Rate {
                bytes_per_second: rate as u32,
                burst_bytes: burst_bytes as u32,
            },
            is_urgent: (self.has_bulk && change.abs() > 0.03 * budget.rate) || change > rate / 2.0,
        })
    }
}

fn get_link(links: &mut [Option<Box<LinkInput>>], socket: usize) -> &mut LinkInput {
    links[socket]
        .as_mut()
        .expect("socket must have been registered with add_link")
}
