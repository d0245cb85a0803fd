use std::{fmt, time::Duration};

/// Displays as its median, 99th percentile and maximum.
#[derive(Default)]
pub struct Durations(pub Vec<Duration>);

impl fmt::Display for Durations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut values = self.0.clone();
        values.sort_unstable();
        write!(formatter, "count {}", values.len())?;
        for (name, percent) in [("p50", 50), ("p99", 99), ("max", 100)] {
            if let Some(value) = values[..(values.len() * percent).div_ceil(100)].last() {
                write!(formatter, ", {name} {:.1} ms", value.as_secs_f64() * 1e3)?;
            }
        }
        Ok(())
    }
}
