//! The arithmetic of the monthly quota, without I/O. The date is a parameter.

use jiff::{ToSpan, civil::Date};
use serde::{Deserialize, Serialize};

/// The last part in this many of the quota is for moving circuits away and finishing streams.
const DRAIN_DIVISOR: u64 = 100;

/// The saved usage is up to two parts in this many of the quota ahead of the real one. So a crash
/// forgets no traffic, and a month takes about this many writes.
const RESERVATION_DIVISOR: u64 = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QuotaLevel {
    Available,
    Draining,
    Exhausted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaStatus {
    pub limit_bytes: u64,
    pub used_bytes: u64,
    /// The count restarts at 00:00 UTC on this day.
    pub reset_date: Date,
}

/// The content of the state file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    month_start: Date,
    byte_count: u64,
}

pub struct Ledger {
    pub limit: Option<u64>,
    usage: Usage,
    saved_usage: Usage,
    /// The process's traffic counter at the last update.
    process_bytes: u64,
}

impl Ledger {
    pub fn new(limit: Option<u64>, saved_usage: Usage) -> Self {
        Self {
            limit,
            usage: saved_usage,
            saved_usage,
            process_bytes: 0,
        }
    }

    /// `process_bytes` is all the traffic since the process started.
    pub fn record_traffic(&mut self, process_bytes: u64, today: Date) {
        // A clock that is set back, as on a host that boots without one, resets nothing.
        let month_start = today.first_of_month();
        if month_start > self.usage.month_start {
            self.usage = Usage {
                month_start,
                byte_count: 0,
            };
        }
        let new_bytes = process_bytes.saturating_sub(self.process_bytes);
        self.process_bytes += new_bytes;
        self.usage.byte_count = self.usage.byte_count.saturating_add(new_bytes);
    }

    /// Returns the usage to save, if the real usage is about to overtake the saved one.
    pub fn take_reservation(&mut self) -> Option<Usage> {
        let step = self.limit?.div_ceil(RESERVATION_DIVISOR);
        let Usage {
            month_start,
            byte_count,
        } = self.usage;
        let is_covered = month_start == self.saved_usage.month_start
            && byte_count.saturating_add(step) <= self.saved_usage.byte_count;
        // Waiting for the first traffic keeps a restart loop from using up the quota.
        if is_covered || self.process_bytes == 0 {
            return None;
        }
        self.saved_usage = Usage {
            month_start,
            byte_count: byte_count.saturating_add(2 * step),
        };
        Some(self.saved_usage)
    }

    /// Returns the usage to save at shutdown, which gives the unused reservation back.
    pub fn take_exact_usage(&mut self) -> Option<Usage> {
        self.limit?;
        self.saved_usage = self.usage;
        Some(self.usage)
    }

    pub fn get_level(&self) -> QuotaLevel {
        match self.limit {
            Some(limit) if self.usage.byte_count >= limit => QuotaLevel::Exhausted,
            Some(limit) if self.usage.byte_count >= limit - limit / DRAIN_DIVISOR => {
                QuotaLevel::Draining
            }
            _ => QuotaLevel::Available,
        }
    }

    pub fn get_status(&self) -> Option<QuotaStatus> {
        Some(QuotaStatus {
            limit_bytes: self.limit?,
            used_bytes: self.usage.byte_count,
            reset_date: self.usage.month_start.saturating_add(1.month()),
        })
    }
}

#[cfg(test)]
mod tests {
    use jiff::civil::date;

    use super::*;

    const LIMIT: u64 = 1_000_000_000;
    const TODAY: Date = date(2027, 12, 31);

    fn create_ledger() -> Ledger {
        Ledger::new(Some(LIMIT), Usage::default())
    }

    #[test]
    fn the_level_follows_the_usage_until_the_next_month() {
        let mut ledger = create_ledger();
        for (process_bytes, today, expected) in [
            (LIMIT / 100 * 99 - 1, TODAY, QuotaLevel::Available),
            (LIMIT - 1, TODAY, QuotaLevel::Draining),
            (LIMIT, TODAY, QuotaLevel::Exhausted),
            (LIMIT, date(1970, 1, 1), QuotaLevel::Exhausted),
            (LIMIT, TODAY, QuotaLevel::Exhausted),
            (LIMIT + 5, date(2028, 1, 1), QuotaLevel::Available),
        ] {
            ledger.record_traffic(process_bytes, today);
            assert_eq!(
                ledger.get_level(),
                expected,
                "{process_bytes} bytes on {today}"
            );
        }
        let expected = QuotaStatus {
            limit_bytes: LIMIT,
            used_bytes: 5,
            reset_date: date(2028, 2, 1),
        };
        assert_eq!(ledger.get_status(), Some(expected));
    }

    #[test]
    fn the_saved_usage_stays_slightly_ahead_with_few_writes() {
        let mut ledger = create_ledger();
        let mut write_count = 0;
        for process_bytes in (1..LIMIT).step_by(100_000) {
            assert!(write_count == 0 || ledger.saved_usage.byte_count >= process_bytes);
            ledger.record_traffic(process_bytes, TODAY);
            write_count += u64::from(ledger.take_reservation().is_some());
            assert!(ledger.saved_usage.byte_count <= process_bytes + LIMIT / 1000);
        }
        assert!(write_count <= RESERVATION_DIVISOR, "{write_count} writes");
    }

    #[test]
    fn a_start_without_traffic_reserves_nothing() {
        let mut ledger = create_ledger();
        ledger.record_traffic(0, TODAY);
        assert_eq!(ledger.take_reservation(), None);
    }
}
