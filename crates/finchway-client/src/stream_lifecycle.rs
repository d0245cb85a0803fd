//! One stream's phase, the transitions between phases, and how long each may last.
//!
//! The pool and the sessions with hidden services share this, so that their streams end by the same rules.

use std::time::{Duration, Instant};

use crate::{error::StreamError, pool::CircuitId};

/// How long a request waits for a directory and a circuit, and then for the far end's response.
pub const OPEN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a stream waits for its endpoint or hidden service, which keeps it for as long.
pub const RESUME_TIMEOUT: Duration = Duration::from_mins(15);
/// How long the reset of an abandoned stream is offered while the client is online. An exit keeps a
/// detached stream for as long.
pub const RESET_TIMEOUT: Duration = Duration::from_mins(15);

/// Each phase but `Open` has one deadline, which is computed from `since`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamPhase {
    /// No far end has the stream, so any exit may still serve it.
    Routing {
        since: Instant,
    },
    /// The stream is attached to a circuit, and waits for the far end to confirm the open.
    Opening {
        since: Instant,
    },
    Open,
    /// The stream has left a circuit, and waits for the same far end to confirm the resume.
    Resuming {
        since: Instant,
        /// When the stream last lost a circuit. `None` if it has only moved between circuits.
        detached_at: Option<Instant>,
    },
    /// The application has its result. The far end still has to receive the reset or the final
    /// acknowledgement.
    Closing {
        since: Instant,
        /// The latest attachment is unconfirmed, so the next one backs off.
        is_retrying: bool,
    },
}

/// What the far end may have received, on any circuit so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    Request,
    /// Each open carries data of the application.
    EarlyData,
    /// The time of the far end's first confirmation.
    Opened(Instant),
}

pub struct StreamLifecycle {
    /// A full relay has torn down the circuit of the stream's first open, and it has had none since.
    is_refused: bool,
    phase: StreamPhase,
    progress: Progress,
    /// During a move between groups, the circuit belongs to the previous group.
    circuit_id: Option<CircuitId>,
    attach_count: u32,
    start_time: Instant,
}

impl StreamLifecycle {
    pub fn new(now: Instant) -> Self {
        Self {
            is_refused: false,
            phase: StreamPhase::Routing { since: now },
            progress: Progress::Request,
            circuit_id: None,
            attach_count: 0,
            start_time: now,
        }
    }

    pub fn get_phase(&self) -> StreamPhase {
        self.phase
    }

    pub fn get_circuit_id(&self) -> Option<CircuitId> {
        self.circuit_id
    }

    pub fn get_attach_count(&self) -> u32 {
        self.attach_count
    }

    pub fn get_start_time(&self) -> Instant {
        self.start_time
    }

    /// Returns since when the application waits for the far end to confirm an open or a resume.
    pub fn get_waiting_since(&self) -> Option<Instant> {
        match self.phase {
            StreamPhase::Routing { since }
            | StreamPhase::Opening { since }
            | StreamPhase::Resuming { since, .. } => Some(since),
            StreamPhase::Open | StreamPhase::Closing { .. } => None,
        }
    }

    /// Returns whether the far end may have received data, so that no other may serve the stream.
    pub fn is_pinned(&self) -> bool {
        !matches!(self.phase, StreamPhase::Routing { .. })
    }

    pub fn is_closing(&self) -> bool {
        matches!(self.phase, StreamPhase::Closing { .. })
    }

    pub fn has_opened(&self) -> bool {
        matches!(self.progress, Progress::Opened(_))
    }

    pub fn has_opened_before(&self, time: Instant) -> bool {
        matches!(self.progress, Progress::Opened(opened_at) if opened_at < time)
    }

    /// Returns whether a timeout could lose data, because the stream has opened or sent some.
    pub fn may_resume(&self) -> bool {
        self.is_pinned() && self.has_accepted_data()
    }

    /// Returns whether the application may have sent data, even if no far end has it yet.
    pub fn has_accepted_data(&self) -> bool {
        self.progress != Progress::Request
    }

    /// Returns whether the far end may still have a stream that fails with `error`. Its server then
    /// has to get a reset too.
    pub fn needs_reset(&self, error: StreamError) -> bool {
        self.is_pinned() && !self.is_closing() && !error.proves_absence()
    }

    /// Returns whether the far end has confirmed the stream's latest attachment.
    pub fn is_confirmed(&self) -> bool {
        match self.phase {
            StreamPhase::Open => true,
            StreamPhase::Closing { is_retrying, .. } => !is_retrying,
            _ => false,
        }
    }

    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    /// Records that a relay had no room for the stream's circuit.
    pub fn record_refusal(&mut self) {
        self.is_refused = self.attach_count == 1 && !self.has_opened();
    }

    pub fn record_early_data(&mut self) {
        self.progress = self.progress.max(Progress::EarlyData);
    }

    pub fn record_opened(&mut self, now: Instant) {
        self.phase = StreamPhase::Open;
        if !self.has_opened() {
            self.progress = Progress::Opened(now);
        }
    }

    /// Returns the previous circuit.
    pub fn attach_to(&mut self, circuit_id: CircuitId, now: Instant) -> Option<CircuitId> {
        self.attach_count += 1;
        self.is_refused = false;
        self.phase = match self.phase {
            // Without this exit's response, a request with early data could only end in a reset.
            StreamPhase::Routing { since } => StreamPhase::Opening {
                since: match self.attach_count == 1 || self.progress != Progress::Request {
                    true => now,
                    false => since,
                },
            },
            StreamPhase::Open => StreamPhase::Resuming {
                since: now,
                detached_at: None,
            },
            StreamPhase::Closing { since, .. } => StreamPhase::Closing {
                since,
                is_retrying: true,
            },
            phase @ (StreamPhase::Opening { .. } | StreamPhase::Resuming { .. }) => phase,
        };
        self.circuit_id.replace(circuit_id)
    }

    /// Returns the previous circuit. Unless the stream `is_pinned`,
    /// the far end has none of its data.
    pub fn detach(&mut self, is_pinned: bool, now: Instant) -> Option<CircuitId> {
        self.phase = match self.phase {
            StreamPhase::Closing { since, .. } => StreamPhase::Closing {
                since,
                is_retrying: true,
            },
            _ if !is_pinned => StreamPhase::Routing {
                since: self.get_waiting_since().unwrap_or(now),
            },
            StreamPhase::Resuming { since, .. } => StreamPhase::Resuming {
                since,
                detached_at: Some(now),
            },
            _ => StreamPhase::Resuming {
                since: now,
                detached_at: Some(now),
            },
        };
        if is_pinned {
            self.record_early_data();
        }
        self.circuit_id.take()
    }

    pub fn start_closing(&mut self, now: Instant) {
        if !self.is_closing() {
            self.phase = StreamPhase::Closing {
                since: now,
                is_retrying: !self.is_confirmed(),
            };
        }
    }
}
