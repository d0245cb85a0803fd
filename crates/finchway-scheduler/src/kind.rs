//! The selectable write policies and the urgency of a write.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize, de::IntoDeserializer};

/// The policy that decides how many bytes a socket may receive, and when.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Hash, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum SchedulerKind {
    /// A window per socket, and one pacer just under the uplink rate.
    #[default]
    Paced,
    /// Baseline: KIST as Tor deploys it, with up to two congestion windows in the kernel.
    Kist,
    /// Baseline: write until `EAGAIN`.
    Fifo,
}

impl fmt::Display for SchedulerKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for SchedulerKind {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.into_deserializer())
    }
}

/// The class of the first cell of a write, which selects the limits that apply to the write.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Urgency {
    /// A low-rate circuit or a link control frame.
    Interactive,
    /// A bulk circuit that the progress floor has selected.
    Floor,
    /// Any other bulk circuit.
    Bulk,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_round_trip() {
        for name in ["paced", "kist", "fifo"] {
            assert_eq!(name.parse::<SchedulerKind>().unwrap().to_string(), name);
        }
    }

    #[test]
    fn unknown_name_error_lists_accepted_names() {
        let message = "fast".parse::<SchedulerKind>().unwrap_err().to_string();
        assert!(message.contains("`paced`, `kist`, `fifo`"), "{message}");
    }
}
