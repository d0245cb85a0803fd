//! Sends a run's datagrams for a name to the address that its TCP has reached.
//!
//! A program such as mosh looks a name up once, and expects one host behind the result. Each exit
//! would resolve the name anew, and may get another of its addresses.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rand::seq::IteratorRandom;

/// Bounds what one run can make the client hold. A browser's run exceeds it, but has no such flows.
const MAX_ENTRIES: usize = 1024;

/// mosh gets an answer every 3 s, and opens another socket after 10 s without one.
const MAX_ANSWER_INTERVAL: Duration = Duration::from_secs(5);
/// How long a session whose flow has failed may take to open the next.
const REOPEN_TIMEOUT: Duration = Duration::from_mins(1);

/// The address of one session, which the flows that continue it share.
pub struct SessionPin {
    pub address: IpAddr,
    state: Mutex<PinState>,
}

struct PinState {
    selected_at: Instant,
    answered_at: Option<Instant>,
    /// The latest answer that has followed a silence.
    recovered_at: Option<Instant>,
    is_closed: bool,
}

impl SessionPin {
    pub fn record_answer(&self, now: Instant) {
        let mut state = self.state.lock();
        if (state.answered_at.replace(now)).is_some_and(|time| now - time > MAX_ANSWER_INTERVAL) {
            state.recovered_at = Some(now);
        }
    }

    /// Ends the session if the program has closed its last flow.
    pub fn record_close(self: Arc<Self>) {
        self.state.lock().is_closed = self.count_flows() == 1;
    }

    fn count_flows(self: &Arc<Self>) -> usize {
        Arc::strong_count(self) - 1
    }

    fn has_ended(self: &Arc<Self>, now: Instant) -> bool {
        let state = self.state.lock();
        let used_at = state
            .selected_at
            .max(state.answered_at.unwrap_or(state.selected_at));
        state.is_closed || self.count_flows() == 0 && now - used_at > REOPEN_TIMEOUT
    }

    /// A session that gets its answers needs no further flow, so a new one is another session's.
    /// But after a silence, mosh sends once more on its old socket, whose answer precedes the new flow.
    fn may_open_flow(self: &Arc<Self>, now: Instant) -> bool {
        let state = self.state.lock();
        let is_recent =
            |time: Option<Instant>| time.is_some_and(|time| now - time <= MAX_ANSWER_INTERVAL);
        self.count_flows() == 0 || !is_recent(state.answered_at) || is_recent(state.recovered_at)
    }
}

#[derive(Default)]
pub struct PinnedAddresses {
    /// That of the latest stream to each name.
    streams: HashMap<String, IpAddr>,
    /// By name and UDP port. A later stream must not redirect a session that opens further flows.
    flows: HashMap<(String, u16), Vec<Arc<SessionPin>>>,
}

impl PinnedAddresses {
    pub fn record_stream(&mut self, name: &str, address: IpAddr) {
        // A service or endpoint must not direct its visitor's datagrams to an exit.
        if matches!(name.rsplit('.').next(), Some("finch" | "onion")) {
            return;
        }
        if self.streams.len() == MAX_ENTRIES {
            self.streams.clear();
        }
        self.streams.insert(name.to_owned(), address);
    }

    /// The flow keeps the result until it ends.
    pub fn select_flow_pin(
        &mut self,
        name: &str,
        port: u16,
        now: Instant,
    ) -> Option<Arc<SessionPin>> {
        if self.flows.len() == MAX_ENTRIES {
            self.flows.clear();
        }
        let pins = self.flows.entry((name.to_owned(), port)).or_default();
        pins.retain(|pin| !pin.has_ended(now));
        // Sessions that are silent together retry in step, so only a random choice lets each find its host.
        let candidates = pins.iter().filter(|pin| pin.may_open_flow(now));
        if let Some(pin) = candidates.choose(&mut rand::rng()) {
            pin.state.lock().selected_at = now;
            return Some(pin.clone());
        }
        let state = PinState {
            selected_at: now,
            answered_at: None,
            recovered_at: None,
            is_closed: false,
        };
        let pin = Arc::new(SessionPin {
            address: *self.streams.get(name)?,
            state: Mutex::new(state),
        });
        pins.push(pin.clone());
        Some(pin)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const FIRST_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));
    const SECOND_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 2));

    /// A session on port 60001 has had an answer from the first address, and then a stream has reached the second.
    fn start_session(now: Instant) -> (PinnedAddresses, Arc<SessionPin>) {
        let mut addresses = PinnedAddresses::default();
        addresses.record_stream("a.test", FIRST_ADDRESS);
        let pin = addresses.select_flow_pin("a.test", 60001, now).unwrap();
        assert_eq!(pin.address, FIRST_ADDRESS);
        pin.record_answer(now);
        addresses.record_stream("a.test", SECOND_ADDRESS);
        (addresses, pin)
    }

    #[test]
    fn session_keeps_its_address_and_a_service_pins_none() {
        let now = Instant::now();
        let (mut addresses, pin) = start_session(now);
        addresses.record_stream("home.finch", FIRST_ADDRESS);
        let mut select_pin = |name, port, seconds| {
            addresses.select_flow_pin(name, port, now + Duration::from_secs(seconds))
        };
        // It loses its exit, then moves to a new socket, closes the old one, and loses its exit again.
        drop(pin);
        let pins = [0, 10].map(|seconds| select_pin("a.test", 60001, seconds).unwrap());
        assert_eq!(pins.each_ref().map(|pin| pin.address), [FIRST_ADDRESS; 2]);
        let [old_pin, new_pin] = pins;
        old_pin.record_close();
        drop(new_pin);
        assert_eq!(
            select_pin("a.test", 60001, 11).unwrap().address,
            FIRST_ADDRESS
        );
        assert_eq!(
            select_pin("a.test", 60002, 11).unwrap().address,
            SECOND_ADDRESS
        );
        assert!(select_pin("home.finch", 60001, 11).is_none());
    }

    #[test]
    fn socket_that_follows_the_end_of_a_silence_continues_the_session() {
        let now = Instant::now();
        let (mut addresses, pin) = start_session(now);
        let resume_time = now + Duration::from_secs(190);
        pin.record_answer(resume_time);
        let next_pin = addresses.select_flow_pin("a.test", 60001, resume_time);
        assert_eq!(next_pin.unwrap().address, FIRST_ADDRESS);
    }

    #[test]
    fn later_session_on_the_same_port_follows_its_own_stream() {
        let now = Instant::now();
        for (first_session, seconds) in [("closed", 1), ("running", 1), ("lost", 61)] {
            let (mut addresses, pin) = start_session(now);
            match first_session {
                "closed" => pin.record_close(),
                "lost" => drop(pin),
                _ => {}
            }
            let next_pin =
                addresses.select_flow_pin("a.test", 60001, now + Duration::from_secs(seconds));
            assert_eq!(next_pin.unwrap().address, SECOND_ADDRESS, "{first_session}");
        }
    }
}
