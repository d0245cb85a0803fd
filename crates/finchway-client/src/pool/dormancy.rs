//! An unused client closes its circuits, whose heartbeats would cost gigabytes a month.

use std::time::{Duration, Instant};

use super::{catch_up, event::Effect, state::State};

/// Longer than most pauses between pages. The first stream after it waits for a guard and a build.
const DORMANCY_DELAY: Duration = Duration::from_mins(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Awake {
        last_used_at: Instant,
    },
    /// The pool has no circuits, and connects to no guard.
    Dormant,
}

/// Ends or postpones the dormancy.
pub fn record_use(state: &mut State) {
    if state.is_dormant() {
        state.effects.push_back(Effect::SetDormant(false));
        catch_up::restart_wait(state);
    }
    let last_used_at = state.now;
    state.activity = Activity::Awake { last_used_at };
}

/// Closes all circuits and returns true, if the pool has been unused for [`DORMANCY_DELAY`].
pub fn try_enter_dormancy(state: &mut State) -> bool {
    let is_due = matches!(
        state.activity,
        Activity::Awake { last_used_at } if state.now - last_used_at >= DORMANCY_DELAY
    );
    if is_due {
        state.activity = Activity::Dormant;
        for id in state.groups.list_ids(|_| true) {
            state.remove_group(id);
        }
        state.effects.push_back(Effect::SetDormant(true));
    }
    is_due
}
