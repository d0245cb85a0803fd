//! The file in which a relay keeps the rates of its line between two runs.

use std::time::{Duration, SystemTime};

use finchway_directory::LineRates;
use finchway_storage::DataDirectory;
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "line-rates.json";
const FILE_VERSION: u32 = 1;
/// A relay that has not run for this long tests its line again.
const MAX_AGE: Duration = Duration::from_hours(7 * 24);
/// In bytes per second: 64 kbit/s to 400 Gbit/s. Any other rate is damage.
const PLAUSIBLE_RATES: std::ops::RangeInclusive<u64> = 8000..=50_000_000_000;

#[derive(Serialize, Deserialize)]
struct SavedLine {
    /// Seconds since the Unix epoch.
    saved_at: u64,
    rates: LineRates,
}

/// Returns the rates that a relay has saved in `data_directory`, unless they are stale or damaged.
pub fn load_line_rates(data_directory: &DataDirectory) -> Option<LineRates> {
    let saved: SavedLine = data_directory
        .load_state(FILE_NAME, FILE_VERSION)
        .inspect_err(|error| tracing::warn!("ignoring the saved rates of the line: {error}"))
        .ok()??;
    let is_plausible = [saved.rates.uplink, saved.rates.downlink]
        .iter()
        .all(|tested| PLAUSIBLE_RATES.contains(&tested.rate));
    let is_fresh = saved.saved_at.abs_diff(get_unix_time()) < MAX_AGE.as_secs();
    (is_plausible && is_fresh).then_some(saved.rates)
}

pub fn save_line_rates(data_directory: &DataDirectory, rates: LineRates) {
    let saved_at = get_unix_time();
    let saved = SavedLine { saved_at, rates };
    (data_directory.save_state(FILE_NAME, FILE_VERSION, &saved))
        .expect("numbers have a JSON encoding");
}

fn get_unix_time() -> u64 {
    (SystemTime::UNIX_EPOCH.elapsed()).map_or(0, |duration| duration.as_secs())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use finchway_scheduler::TestedRate;

    use super::*;

    #[test]
    fn saved_rates_return_unless_they_are_stale_or_damaged() {
        let directory = tempfile::tempdir().unwrap();
        let reader = DataDirectory::open_read_only(directory.path());
        let [uplink, downlink] = [(1_250_000, true), (100_000_000, false)]
            .map(|(rate, is_saturated)| TestedRate { rate, is_saturated });
        let rates = LineRates { uplink, downlink };
        assert_eq!(load_line_rates(&reader), None);
        save_line_rates(&DataDirectory::open(&directory).unwrap(), rates);
        assert_eq!(load_line_rates(&reader), Some(rates));

        let path = directory.path().join(FILE_NAME);
        let content = fs::read_to_string(&path).unwrap();
        for (part, replacement) in [
            ("\"saved_at\":1", "\"saved_at\":"),
            ("\"saved_at\":", "\"saved_at\":1"),
            ("1250000", "0"),
            ("1250000", "-1"),
            ("100000000,", "100000000000000,"),
            ("\"version\":1", "\"version\":2"),
            ("}}}", ""),
            (&content, ""),
        ] {
            fs::write(&path, content.replace(part, replacement)).unwrap();
            assert_eq!(load_line_rates(&reader), None, "{replacement}");
        }
    }
}
