//! The kinds of daemon, each with its own configuration keys.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Displays as the subcommand that runs the daemon.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
#[serde(rename_all = "lowercase")]
pub enum NodeKind {
    Relay,
    Client,
    Directory,
    Endpoint,
}

impl fmt::Display for NodeKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
