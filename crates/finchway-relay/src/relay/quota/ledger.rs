//! The arithmetic of the monthly quota, without I/O. The date and the time are parameters.

use std::time::{Duration, Instant};

use jiff::{ToSpan, civil::Date};
use serde::{Deserialize, Serialize};

/// The last part in this many of the quota is for moving circuits away and finishing streams.
const DRAIN_DIVISOR: u64 = 100;

/// The saved usage is up to two parts in this many of the quota ahead of the real one, so a crash
/// forgets no traffic.
const RESERVATION_DIVISOR: u64 = 2000;

/// Bounds the traffic that is forgotten if the quota is lowered between a crash and the restart.
const MAX_SAVE_INTERVAL: Duration = Duration::from_secs(60);

const MAX_OTHER_PERIODS: usize = 8;

const SUMMARY_VERSION: &str = "1";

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

/// The day of the month on which the count restarts. A shorter month uses its last day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "i64")]
pub struct QuotaStartDay(i8);

impl Default for QuotaStartDay {
    fn default() -> Self {
        Self(1)
    }
}

impl TryFrom<i64> for QuotaStartDay {
    type Error = String;

    fn try_from(day: i64) -> Result<Self, String> {
        match day {
            1..=31 => Ok(Self(day as i8)),
            _ => Err(format!(
                "is {day}, expected a day of the month from 1 to 31"
            )),
        }
    }
}

impl QuotaStartDay {
    /// Returns the start of the period that is `period_offset` periods after the one of `date`.
    fn find_period_start(self, date: Date, period_offset: i32) -> Date {
        let find_start = |month_offset: i32| {
            let month = date.first_of_month().saturating_add(month_offset.months());
            month.saturating_add((self.0.min(month.days_in_month()) - 1).days())
        };
        find_start(period_offset - i32::from(date < find_start(0)))
    }
}

/// The content of the state file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    month_start: Date,
    byte_count: u64,
    /// The part of `byte_count` that was charged in advance.
    #[serde(default)]
    reserved_bytes: u64,
    /// The starts and byte counts of the latest periods that the clock has left, and may return to.
    #[serde(default)]
    other_periods: Vec<(Date, u64)>,
    /// The part of `byte_count` that was reserved at earlier crashes, and the number of those.
    #[serde(default)]
    unconfirmed_bytes: u64,
    #[serde(default)]
    crash_count: u64,
    /// The period from which the clock was set back to this one, and the count carried over from it.
    #[serde(default)]
    carried_count: Option<(Date, u64)>,
    /// The period from which the clock jumped ahead to this one, and the count moved here from it.
    #[serde(default)]
    moved_count: Option<(Date, u64)>,
}

impl Usage {
    /// Returns the present period's count as part of a file name.
    pub fn format_summary(&self) -> String {
        format!(
            "{SUMMARY_VERSION}_{}_{}_{}_{}_{}",
            self.month_start,
            self.byte_count,
            self.reserved_bytes,
            self.unconfirmed_bytes,
            self.crash_count
        )
    }

    /// Applies a result of [`Self::format_summary`], unless it is invalid. Either may be the older
    /// one, so no count decreases.
    pub fn merge_summary(&mut self, summary: &str) -> Option<()> {
        let mut fields = summary.split('_');
        fields.next().filter(|&field| field == SUMMARY_VERSION)?;
        let mut usage = Self {
            month_start: fields.next()?.parse().ok()?,
            byte_count: fields.next()?.parse().ok()?,
            reserved_bytes: fields.next()?.parse().ok()?,
            unconfirmed_bytes: fields.next()?.parse().ok()?,
            crash_count: fields.next()?.parse().ok()?,
            ..self.clone()
        };
        if usage.month_start != self.month_start {
            (usage.carried_count, usage.moved_count) = (None, None);
            let periods = &mut usage.other_periods;
            for (_, byte_count) in periods.extract_if(.., |period| period.0 == usage.month_start) {
                usage.byte_count = usage.byte_count.max(byte_count);
            }
            periods.extend((self.byte_count > 0).then_some((self.month_start, self.byte_count)));
        } else if usage.byte_count < self.byte_count {
            return Some(());
        }
        *self = usage;
        Some(())
    }
}

pub struct Ledger {
    pub limit: Option<u64>,
    pub start_day: QuotaStartDay,
    /// The disk cannot store the count, so a restart would forget further traffic.
    pub is_out_of_space: bool,
    usage: Usage,
    saved_usage: Usage,
    saved_at: Option<Instant>,
    /// The process's traffic counter at the last update.
    process_bytes: u64,
    /// The date at the last update.
    previous_date: Option<Date>,
}

impl Ledger {
    pub fn new(limit: Option<u64>, start_day: QuotaStartDay, saved_usage: Usage) -> Self {
        let reserved_bytes = saved_usage.reserved_bytes;
        let mut ledger = Self {
            limit,
            start_day,
            is_out_of_space: false,
            usage: Usage {
                reserved_bytes: 0,
                unconfirmed_bytes: saved_usage.unconfirmed_bytes.saturating_add(reserved_bytes),
                crash_count: saved_usage
                    .crash_count
                    .saturating_add((reserved_bytes > 0).into()),
                ..saved_usage.clone()
            },
            saved_usage,
            saved_at: None,
            process_bytes: 0,
            previous_date: None,
        };
        ledger.set_limit(limit);
        ledger
    }

    /// Charges each crash as if it had happened under `limit`. A reservation under a higher limit
    /// could exceed the whole of this one.
    pub fn set_limit(&mut self, limit: Option<u64>) {
        self.limit = limit;
        let Some(limit) = limit else {
            return;
        };
        let usage = &mut self.usage;
        let max_bytes = usage.crash_count.saturating_mul(2 * compute_step(limit));
        let excess_bytes = usage.unconfirmed_bytes.saturating_sub(max_bytes);
        usage.unconfirmed_bytes -= excess_bytes;
        usage.byte_count = usage.byte_count.saturating_sub(excess_bytes);
    }

    /// `process_bytes` is all the traffic since the process started.
    pub fn record_traffic(&mut self, process_bytes: u64, today: Date) {
        let period_start = self.start_day.find_period_start(today, 0);
        if period_start != self.usage.month_start {
            self.enter_period(period_start, today);
        }
        self.previous_date = Some(today);
        let new_bytes = process_bytes.saturating_sub(self.process_bytes);
        self.process_bytes += new_bytes;
        self.usage.byte_count = self.usage.byte_count.saturating_add(new_bytes);
    }

    /// Either the previous date or `today` may be wrong, so the period that ends keeps its count.
    fn enter_period(&mut self, period_start: Date, today: Date) {
        let usage = &mut self.usage;
        let previous_start = std::mem::replace(&mut usage.month_start, period_start);
        // A period may have begun on another `start_day`.
        let is_current = |start: Date| {
            start == period_start || (start..start.saturating_add(1.month())).contains(&today)
        };
        if is_current(previous_start) {
            return;
        }
        // A clock that returns by a jump was wrong in the past, so the traffic since belongs here.
        let last_date = self.previous_date.unwrap_or_else(|| {
            let period_end = self.start_day.find_period_start(previous_start, 1);
            period_end.saturating_sub(1.day())
        });
        let has_jumped = last_date.saturating_add(1.day()) < period_start;
        let origin = usage.carried_count.take();
        // A jump that is undone may have been an error itself, so its bytes move back.
        let moved_count = usage.moved_count.take().filter(|count| is_current(count.0));
        let returned_bytes = moved_count.map_or(0, |count| count.1.min(usage.byte_count));
        let periods = &mut usage.other_periods;
        if let Some((origin_start, carried_bytes)) = origin
            && is_current(origin_start)
            && has_jumped
        {
            let new_bytes = usage.byte_count.saturating_sub(carried_bytes);
            // The origin has kept the count that was carried over from it.
            let origin_periods = periods.iter().filter(|period| period.0 == origin_start);
            let origin_bytes =
                origin_periods.fold(0_u64, |sum, period| sum.saturating_add(period.1));
            periods.push((period_start, new_bytes));
            usage.moved_count = Some((previous_start, new_bytes));
            usage.byte_count = (usage.byte_count - new_bytes).saturating_sub(origin_bytes);
        }
        if usage.byte_count > returned_bytes {
            periods.push((previous_start, usage.byte_count - returned_bytes));
        }
        // A clock that is set back resets nothing.
        if period_start > previous_start {
            (usage.byte_count, usage.unconfirmed_bytes, usage.crash_count) = (0, 0, 0);
        }
        for (_, byte_count) in periods.extract_if(.., |period| is_current(period.0)) {
            usage.byte_count = usage.byte_count.saturating_add(byte_count);
        }
        periods.drain(..periods.len().saturating_sub(MAX_OTHER_PERIODS));
        if period_start < previous_start {
            usage.carried_count = Some((
                previous_start,
                usage.byte_count.saturating_sub(returned_bytes),
            ));
        }
    }

    /// Returns the usage to save, unless the saved one is recent and slightly ahead of the real one.
    pub fn take_reservation(&mut self, now: Instant) -> Option<Usage> {
        let step = compute_step(self.limit?);
        let lead_bytes = self
            .saved_usage
            .byte_count
            .checked_sub(self.usage.byte_count);
        let is_recent = self
            .saved_at
            .is_some_and(|time| now - time < MAX_SAVE_INTERVAL);
        let is_covered = self.usage.month_start == self.saved_usage.month_start
            && lead_bytes.is_some_and(|lead| {
                lead == 2 * step || is_recent && (step..2 * step).contains(&lead)
            });
        // Waiting for the first traffic keeps a restart loop from using up the quota.
        if is_covered || self.process_bytes == 0 {
            return None;
        }
        self.saved_at = Some(now);
        Some(self.take_usage(2 * step))
    }

    /// Returns the usage to save at shutdown, which gives the unused reservation back.
    pub fn take_exact_usage(&mut self) -> Option<Usage> {
        self.limit.map(|_| self.take_usage(0))
    }

    fn take_usage(&mut self, reserved_bytes: u64) -> Usage {
        self.saved_usage = Usage {
            byte_count: self.usage.byte_count.saturating_add(reserved_bytes),
            reserved_bytes,
            ..self.usage.clone()
        };
        self.saved_usage.clone()
    }

    pub fn get_level(&self) -> QuotaLevel {
        match self.limit {
            Some(limit) if self.usage.byte_count >= limit => QuotaLevel::Exhausted,
            Some(limit) if self.usage.byte_count >= limit - limit / DRAIN_DIVISOR => {
                QuotaLevel::Draining
            }
            Some(_) if self.is_out_of_space => QuotaLevel::Draining,
            _ => QuotaLevel::Available,
        }
    }

    pub fn get_status(&self) -> Option<QuotaStatus> {
        Some(QuotaStatus {
            limit_bytes: self.limit?,
            used_bytes: self.usage.byte_count,
            reset_date: self.start_day.find_period_start(self.usage.month_start, 1),
        })
    }
}

fn compute_step(limit: u64) -> u64 {
    limit.div_ceil(RESERVATION_DIVISOR)
}

#[cfg(test)]
mod tests {
    use jiff::civil::date;

    use super::*;

    const LIMIT: u64 = 1_000_000_000;
    const TODAY: Date = date(2027, 12, 31);

    fn load_ledger(limit: u64, usage: Usage) -> Ledger {
        Ledger::new(Some(limit), QuotaStartDay::default(), usage)
    }

    fn create_ledger() -> Ledger {
        load_ledger(LIMIT, Usage::default())
    }

    fn get_count(ledger: &Ledger) -> (u64, Date) {
        let status = ledger.get_status().unwrap();
        (status.used_bytes, status.reset_date)
    }

    #[test]
    fn summary_and_state_file_give_the_latest_count_in_either_order() {
        for later_date in [TODAY, date(2028, 1, 1)] {
            let mut ledger = create_ledger();
            ledger.record_traffic(5000, TODAY);
            let older_usage = ledger.take_exact_usage().unwrap();
            ledger.record_traffic(7000, later_date);
            let newer_usage = ledger.take_exact_usage().unwrap();
            for (mut usage, summary) in [
                (Usage::default(), newer_usage.format_summary()),
                (older_usage.clone(), newer_usage.format_summary()),
                (newer_usage, older_usage.format_summary()),
            ] {
                assert_eq!(usage.merge_summary("2_2027-12-01_1_0_0_0"), None);
                usage.merge_summary(&summary).unwrap();
                let mut restarted_ledger = load_ledger(LIMIT, usage);
                restarted_ledger.record_traffic(0, later_date);
                assert_eq!(get_count(&restarted_ledger), get_count(&ledger));
            }
        }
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
        assert_eq!(get_count(&ledger), (5, date(2028, 2, 1)));
    }

    #[test]
    fn a_corrected_clock_restores_the_count_and_the_reset_date() {
        for wrong_dates in [
            &[date(2028, 12, 31)][..],
            &[date(2028, 1, 1)],
            &[date(2040, 1, 1), date(2030, 1, 1)],
        ] {
            let mut ledger = create_ledger();
            ledger.record_traffic(1000, TODAY);
            for &wrong_date in wrong_dates {
                ledger.record_traffic(1003, wrong_date);
            }
            let mut restarted_ledger = load_ledger(LIMIT, ledger.take_exact_usage().unwrap());
            for ledger in [&mut ledger, &mut restarted_ledger] {
                ledger.record_traffic(0, TODAY);
                assert_eq!(get_count(ledger), (1003, date(2028, 1, 1)));
            }
        }
    }

    #[test]
    fn a_new_start_day_keeps_the_count_and_short_months_use_their_last_day() {
        let mut ledger = create_ledger();
        ledger.record_traffic(1000, date(2027, 2, 20));
        for (start_day, today, expected) in [
            (15, date(2027, 2, 20), (1000, date(2027, 3, 15))),
            (1, date(2027, 2, 20), (1000, date(2027, 3, 1))),
            (31, date(2027, 2, 20), (1000, date(2027, 2, 28))),
            (31, date(2027, 2, 28), (0, date(2027, 3, 31))),
        ] {
            ledger.start_day = start_day.try_into().unwrap();
            ledger.record_traffic(1000, today);
            assert_eq!(get_count(&ledger), expected, "day {start_day} on {today}");
        }
    }

    #[test]
    fn a_crash_under_a_lowered_limit_charges_a_thousandth_of_that_limit() {
        let (mut ledger, now) = (load_ledger(1000 * LIMIT, Usage::default()), Instant::now());
        ledger.record_traffic(5, TODAY);
        let before_reload = ledger.take_reservation(now).unwrap();
        ledger.set_limit(Some(LIMIT));
        for usage in [before_reload, ledger.take_reservation(now).unwrap()] {
            assert_eq!(get_count(&load_ledger(LIMIT, usage)).0, 5 + LIMIT / 1000);
        }
    }

    #[test]
    fn a_limit_that_is_lowered_after_crashes_charges_a_thousandth_of_that_limit_for_each() {
        let mut usage = Usage::default();
        for _ in 0..3 {
            let mut ledger = load_ledger(1000 * LIMIT, usage);
            ledger.record_traffic(5, TODAY);
            usage = ledger.take_reservation(Instant::now()).unwrap();
        }
        let mut reloaded_ledger = load_ledger(1000 * LIMIT, usage);
        assert_eq!(get_count(&reloaded_ledger).0, 3 * (5 + LIMIT));
        let restarted_ledger = load_ledger(LIMIT, reloaded_ledger.take_exact_usage().unwrap());
        reloaded_ledger.set_limit(Some(LIMIT));
        for ledger in [reloaded_ledger, restarted_ledger] {
            assert_eq!(get_count(&ledger).0, 3 * (5 + LIMIT / 1000));
        }
    }

    #[test]
    fn traffic_under_a_clock_in_the_past_is_charged_when_the_clock_returns() {
        for wrong_date in [date(1970, 1, 1), date(2027, 11, 15)] {
            let mut ledger = create_ledger();
            ledger.record_traffic(1000, TODAY);
            ledger.record_traffic(1500, wrong_date);
            ledger.record_traffic(1500, TODAY);
            assert_eq!(get_count(&ledger), (1500, date(2028, 1, 1)));
        }
    }

    #[test]
    fn a_new_start_day_under_a_wrong_clock_keeps_the_count() {
        for wrong_date in [date(1970, 1, 1), date(2040, 1, 1)] {
            for change_step in 0..3 {
                let mut ledger = create_ledger();
                ledger.record_traffic(1000, TODAY);
                for (step, today) in [wrong_date, wrong_date, TODAY].into_iter().enumerate() {
                    if step == change_step {
                        ledger.start_day = 15.try_into().unwrap();
                    }
                    ledger.record_traffic(1500, today);
                }
                let expected = (1500, date(2028, 1, 15));
                assert_eq!(
                    get_count(&ledger),
                    expected,
                    "{wrong_date}, step {change_step}"
                );
            }
        }
    }

    #[test]
    fn repeated_boots_with_a_clock_in_the_past_count_each_byte_once() {
        let mut ledger = create_ledger();
        ledger.record_traffic(1000, TODAY);
        let dates = [date(1970, 1, 1), TODAY].into_iter().cycle();
        for (process_bytes, today) in (1001..1010).zip(dates) {
            ledger.record_traffic(process_bytes, today);
            assert_eq!(get_count(&ledger).0, process_bytes, "{today}");
        }
    }

    #[test]
    fn a_month_that_a_wrong_clock_had_visited_starts_without_the_previous_count() {
        let (mut ledger, next_month) = (create_ledger(), date(2028, 1, 1));
        ledger.record_traffic(3, next_month);
        ledger.record_traffic(1000, TODAY);
        let mut restarted_ledger = load_ledger(LIMIT, ledger.take_exact_usage().unwrap());
        for ledger in [&mut ledger, &mut restarted_ledger] {
            ledger.record_traffic(0, next_month);
            assert_eq!(get_count(ledger), (3, date(2028, 2, 1)));
        }
    }

    #[test]
    fn traffic_between_clock_errors_is_not_charged_to_the_next_month() {
        let (mut ledger, next_month) = (create_ledger(), date(2028, 1, 1));
        for process_bytes in [1000, 2000, 3000, 4000] {
            ledger.record_traffic(process_bytes, date(2027, 12, 10));
            assert_eq!(get_count(&ledger), (process_bytes, next_month));
            ledger.record_traffic(process_bytes, date(2028, 1, 10));
        }
        ledger.record_traffic(4000, TODAY);
        ledger.record_traffic(4000, next_month);
        assert_eq!(get_count(&ledger), (0, date(2028, 2, 1)));
    }

    #[test]
    fn the_saved_usage_stays_slightly_ahead_with_few_writes() {
        let (mut ledger, now) = (create_ledger(), Instant::now());
        let mut write_count = 0;
        for process_bytes in (1..LIMIT).step_by(100_000) {
            assert!(write_count == 0 || ledger.saved_usage.byte_count >= process_bytes);
            ledger.record_traffic(process_bytes, TODAY);
            write_count += u64::from(ledger.take_reservation(now).is_some());
            assert!(ledger.saved_usage.byte_count <= process_bytes + LIMIT / 1000);
        }
        assert!(write_count <= RESERVATION_DIVISOR, "{write_count} writes");
    }

    #[test]
    fn a_start_without_traffic_reserves_nothing() {
        let mut ledger = create_ledger();
        ledger.record_traffic(0, TODAY);
        assert_eq!(ledger.take_reservation(Instant::now()), None);
    }
}
