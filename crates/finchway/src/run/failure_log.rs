//! Prints why a connection, flow or lookup of the program has failed.

use std::collections::HashSet;

use crate::logging::write_line;

/// Each failure is printed once, until this many different ones have been printed.
const MAX_REMEMBERED_FAILURES: usize = 1024;

#[derive(Default)]
pub struct FailureLog {
    printed_failures: HashSet<String>,
}

impl FailureLog {
    /// Drops the line if standard error has been blocked for long.
    pub fn report_failure(&mut self, failure: String) {
        if self.printed_failures.len() == MAX_REMEMBERED_FAILURES {
            self.printed_failures.clear();
        }
        let line = format!("finchway: {failure}");
        if self.printed_failures.insert(failure) && tracing::enabled!(tracing::Level::WARN) {
            write_line(tracing::Level::WARN, &line);
        }
    }
}
