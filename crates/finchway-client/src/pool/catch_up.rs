//! New streams wait for a pending download of the lists, which may withdraw the relays of their circuits.

use std::time::Duration;

use super::{
    event::Effect,
    state::{State, Timer},
    streams::update_stream,
};

/// How long an online client waits. Its guards may carry circuits and yet serve no lists, and the
/// network has to outlast its authorities.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CatchUp {
    Complete,
    Pending,
    /// The client uses its old lists until it has again been offline, dormant or suspended.
    TimedOut,
}

pub fn set_outdated(state: &mut State, is_outdated: bool) {
    match (is_outdated, state.catch_up) {
        (true, CatchUp::Complete) => start_wait(state),
        (false, CatchUp::Pending | CatchUp::TimedOut) => end_wait(state, CatchUp::Complete),
        _ => {}
    }
}

/// Starts the timeout again, after a time in which no download was possible.
pub fn restart_wait(state: &mut State) {
    if state.catch_up != CatchUp::Complete {
        start_wait(state);
    }
}

pub fn handle_timeout(state: &mut State) {
    if state.policy.get_online_since().is_some() {
        end_wait(state, CatchUp::TimedOut);
    }
}

fn start_wait(state: &mut State) {
    state.catch_up = CatchUp::Pending;
    state.effects.push_back(Effect::CatchUpDirectory);
    (state.timers).set_deadline(Timer::CatchUp, Some(state.now + CATCH_UP_TIMEOUT));
}

fn end_wait(state: &mut State, outcome: CatchUp) {
    state.catch_up = outcome;
    state.timers.set_deadline(Timer::CatchUp, None);
    for id in state.streams.list_ids(|stream| !stream.is_pinned()) {
        update_stream(state, id);
    }
}
