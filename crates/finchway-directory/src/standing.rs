//! What keeps a listed relay from being chosen more often.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A reason for which clients do not choose a relay as a new guard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "reason")]
pub enum GuardShortfall {
    Role,
    /// The relay is eligible after this time at the latest.
    Age {
        remaining_hours: u32,
    },
    Uptime,
    /// In bytes per second.
    Weight {
        min_weight: u64,
    },
}

/// A reason for which a relay's weight is below its claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "reason")]
pub enum WeightLimit {
    Age { percent: u32, remaining_hours: u32 },
    Untested,
    TestResult,
    FamilyCap,
}

impl fmt::Display for WeightLimit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Age {
                percent,
                remaining_hours,
            } => write!(
                formatter,
                "a new relay gets {percent}%, and all of it in {remaining_hours} h"
            ),
            Self::Untested => formatter.write_str("most authorities have not tested the claim yet"),
            Self::TestResult => formatter.write_str("the authorities' tests have measured less"),
            Self::FamilyCap => {
                formatter.write_str("the relay or its family has the largest share that is allowed")
            }
        }
    }
}
