//! Rates, sizes and durations, whose text form always has a unit.
//!
//! `Display` is exact, so that it parses back to the same value. With a precision (`{:.1}`), a rate
//! or size is rounded for reading instead.

use std::{fmt, time::Duration};

use byte_unit::Unit;
use jiff::{
    SpanRelativeTo,
    fmt::friendly::{Spacing, SpanParser, SpanPrinter},
};

use crate::text::{TextValue, implement_text_conversions};

/// A data rate, such as `"50 Mbit/s"`, `"50Mbps"` or `"6 MB/s"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rate {
    bits_per_second: u64,
}

impl Rate {
    /// A lower rate cannot carry one interactive session, and is most likely a wrong unit.
    pub const MIN_FOR_NODE: Self = Self::from_bits_per_second(64_000);

    pub const fn from_bits_per_second(bits_per_second: u64) -> Self {
        Self { bits_per_second }
    }

    pub const fn from_bytes_per_second(bytes_per_second: u64) -> Self {
        Self::from_bits_per_second(bytes_per_second.saturating_mul(8))
    }

    pub const fn as_bits_per_second(self) -> u64 {
        self.bits_per_second
    }

    pub const fn as_bytes_per_second(self) -> u64 {
        self.bits_per_second / 8
    }
}

/// A number of bytes, such as `"512 MiB"` or `"2 TB"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Size(pub u64);

impl Size {
    pub const fn as_bytes(self) -> u64 {
        self.0
    }
}

/// A duration, such as `"30 s"`, `"0.5 ms"` or `"1h 30m"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimeSpan(pub Duration);

impl TimeSpan {
    pub const fn as_duration(self) -> Duration {
        self.0
    }
}

impl TextValue for Rate {
    const EXPECTED_FORMS: &'static str = r#"a rate such as "50 Mbit/s", "50Mbps" or "6 MB/s""#;

    fn parse_normalized(text: &str) -> Result<Self, &'static str> {
        let (number, unit) = split_number(text)?;
        let unit = unit.replace(' ', "");
        let lowercase_unit = unit.to_ascii_lowercase();
        let suffix = ["/s", "/sec", "/second", "persecond", "ps"]
            .into_iter()
            .find(|suffix| lowercase_unit.ends_with(suffix));
        // `tc` writes "50mbit" and Tor "6 MBytes", with the second implied.
        let is_spelled_out = lowercase_unit.contains("bit") || lowercase_unit.contains("byte");
        let is_ambiguous = match suffix {
            None => true,
            Some("ps") => unit == unit.to_ascii_uppercase(),
            Some(_) => unit == lowercase_unit,
        };
        let unit = &unit[..unit.len() - suffix.map_or(0, str::len)];
        let bits_per_unit = parse_unit(unit, false)?.as_bits_u128();
        if is_ambiguous && !is_spelled_out {
            return Err("can mean either bits or bytes per second");
        }
        round_to_u64(number * bits_per_unit as f64).map(Self::from_bits_per_second)
    }
}

impl TextValue for Size {
    const EXPECTED_FORMS: &'static str = r#"a size such as "512 MiB", "2 TB" or "1500 B""#;

    fn parse_normalized(text: &str) -> Result<Self, &'static str> {
        let (number, unit) = split_number(text)?;
        let bits_per_unit = parse_unit(unit, true)?.as_bits_u128();
        round_to_u64(number * bits_per_unit as f64 / 8.0).map(Self)
    }
}

impl TextValue for TimeSpan {
    const EXPECTED_FORMS: &'static str = r#"a duration such as "30 s", "250 ms", "5 min" or "2 h""#;

    fn parse_normalized(text: &str) -> Result<Self, &'static str> {
        let (number, unit) = split_number(text)?;
        // `SpanParser` accepts no fraction of a day or a week.
        let multiply_unit = || {
            let unit = Some(unit).filter(|unit| unit.chars().all(char::is_alphabetic))?;
            let unit_seconds = parse_duration(&format!("1 {unit}"))?.as_secs_f64();
            parse_duration(&format!("{:.9} s", number * unit_seconds))
        };
        (parse_duration(text).or_else(multiply_unit).map(Self))
            .ok_or("has an unknown unit, has a fraction before its last unit, or is too large")
    }
}

fn parse_duration(text: &str) -> Option<Duration> {
    let span = SpanParser::new().parse_span(text.to_ascii_lowercase());
    span.and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()))
        .and_then(Duration::try_from)
        .ok()
}

fn split_number(text: &str) -> Result<(f64, &str), &'static str> {
    let unit_index = text.find(char::is_alphabetic).ok_or("has no unit")?;
    let (number, unit) = text.split_at(unit_index);
    // A duration can have further numbers, and commas between its parts.
    let later_numbers = (unit.split(char::is_alphabetic)).map(|part| part.trim_matches([' ', ',']));
    let mut numbers = std::iter::once(number.trim()).chain(later_numbers);
    if numbers.clone().any(|number| number.contains(',')) {
        return Err("has a comma, which can be a decimal mark or a thousands separator");
    }
    if numbers.any(has_ambiguous_point) {
        return Err(
            "has a point before exactly three digits, which can be a decimal mark or a thousands \
             separator; remove the point or write another number of decimals",
        );
    }
    match number.trim().replace('_', "").parse::<f64>() {
        Ok(number) if number.is_sign_positive() => Ok((number, unit)),
        Ok(_) => Err("is negative"),
        Err(_) => Err("does not start with a number"),
    }
}

/// Returns whether `number` is also a valid integer in locales that write one thousand as "1.000".
fn has_ambiguous_point(number: &str) -> bool {
    let is_numeric = |digits: &str| digits.bytes().all(|byte| byte.is_ascii_digit());
    let mut groups = number.trim_start_matches('+').split('.');
    number.contains('.')
        && groups.next().is_some_and(|first| {
            (1..=3).contains(&first.len()) && !first.starts_with('0') && is_numeric(first)
        })
        && groups.all(|group| group.len() == 3 && is_numeric(group))
}

/// With `is_lowercase_byte`, "mb" is a megabyte: nobody states a size in bits that way.
fn parse_unit(unit: &str, is_lowercase_byte: bool) -> Result<Unit, &'static str> {
    let lowercase_unit = unit.to_ascii_lowercase();
    let unit = match lowercase_unit.trim_end_matches('s').strip_suffix("byte") {
        Some(prefix) => &format!("{prefix}B"),
        None => unit,
    };
    Unit::parse_str(unit, is_lowercase_byte, true)
        .ok()
        .filter(|_| lowercase_unit.contains('b'))
        .ok_or("has an unknown unit")
}

fn round_to_u64(value: f64) -> Result<u64, &'static str> {
    (value < u64::MAX as f64)
        .then_some(value.round() as u64)
        .ok_or("is too large")
}

impl fmt::Display for Rate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let units = [
            ("Gbit/s", 1_000_000_000),
            ("Mbit/s", 1_000_000),
            ("kbit/s", 1_000),
        ];
        format_scaled(formatter, self.bits_per_second, &units, "bit/s")
    }
}

impl fmt::Display for Size {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut units = vec![
            ("TiB", 1 << 40),
            ("GiB", 1 << 30),
            ("MiB", 1 << 20),
            ("KiB", 1 << 10),
        ];
        if formatter.precision().is_none() {
            units.extend([
                ("TB", 10u64.pow(12)),
                ("GB", 10u64.pow(9)),
                ("MB", 1_000_000),
                ("kB", 1_000),
            ]);
            units.sort_by_key(|&(_, scale)| std::cmp::Reverse(scale));
        }
        format_scaled(formatter, self.0, &units, "B")
    }
}

/// `units` are in descending order of scale.
fn format_scaled(
    formatter: &mut fmt::Formatter<'_>,
    value: u64,
    units: &[(&str, u64)],
    base_unit: &str,
) -> fmt::Result {
    let precision = formatter.precision();
    let unit = units.iter().find(|&&(_, scale)| {
        value >= scale && (precision.is_some() || value.is_multiple_of(scale))
    });
    let text = match (unit, precision) {
        (Some(&(name, scale)), Some(digits)) => {
            format!("{:.digits$} {name}", value as f64 / scale as f64)
        }
        (Some((name, scale)), None) => format!("{} {name}", value / scale),
        (None, _) => format!("{value} {base_unit}"),
    };
    // Unlike `pad`, this applies the width without truncating to the precision.
    formatter.pad_integral(true, "", &text)
}

impl fmt::Display for TimeSpan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let printer = SpanPrinter::new().spacing(Spacing::BetweenUnitsAndDesignators);
        formatter.pad(&printer.unsigned_duration_to_string(&self.0))
    }
}

implement_text_conversions!(Rate, Size, TimeSpan);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_spellings_are_equivalent() {
        for text in [
            "48 Mbit/s",
            "48Mbps",
            "48 mbps",
            "48mbit",
            "48 Mb/s",
            "48 MBit/s",
            " 48\u{a0}Mbits / sec ",
            "6 MB/s",
            "6MBps",
            "6 MBytes",
            "0.048 Gbit/s",
            "48_000 kbit/s",
        ] {
            assert_eq!(
                text.parse::<Rate>().unwrap().as_bytes_per_second(),
                6_000_000,
                "{text}"
            );
        }
    }

    #[test]
    fn invalid_rate_names_the_cause() {
        for (text, expected_cause) in [
            ("50", "no unit"),
            ("50 M", "unknown unit"),
            ("6 mb/s", "bits or bytes"),
            ("50 MBPS", "bits or bytes"),
            ("50 MB", "bits or bytes"),
            ("1,500 kbit/s", "comma"),
            ("-1 Mbps", "negative"),
            ("fast", "number"),
            ("99 EB/s", "too large"),
        ] {
            let message = text.parse::<Rate>().unwrap_err().to_string();
            assert!(message.contains(expected_cause), "{message}");
            assert!(message.contains(Rate::EXPECTED_FORMS), "{message}");
        }
    }

    #[test]
    fn sizes_and_durations_parse() {
        for (text, bytes) in [
            ("512 MiB", 512 << 20),
            ("512mb", 512_000_000),
            ("1.5 KiB", 1536),
            ("3 bytes", 3),
        ] {
            assert_eq!(text.parse::<Size>().unwrap(), Size(bytes));
        }
        for (text, micros) in [
            ("30 s", 30_000_000),
            ("0.5ms", 500),
            ("2 Minutes", 120_000_000),
            ("7 d", 604_800_000_000),
            ("1.5 d", 129_600_000_000),
            ("1 week", 604_800_000_000),
            ("1 day 1h", 90_000_000_000),
            ("1 day, 1h", 90_000_000_000),
        ] {
            assert_eq!(text.parse::<TimeSpan>().unwrap().0.as_micros(), micros);
        }
        assert!("512".parse::<Size>().is_err());
        assert!("1,500 s".parse::<TimeSpan>().is_err());
    }

    #[test]
    fn point_that_can_be_a_thousands_separator_is_rejected() {
        let errors = [
            "1.000 GB".parse::<Size>().err(),
            "250.500MB".parse::<Size>().err(),
            "1.000.000 B".parse::<Size>().err(),
            "1.500 kbit/s".parse::<Rate>().err(),
            "3.600 s".parse::<TimeSpan>().err(),
            "1m 1.000s".parse::<TimeSpan>().err(),
            "1h 1,000s".parse::<TimeSpan>().err(),
        ];
        for error in errors {
            let message = error.expect("the value is ambiguous").to_string();
            assert!(message.contains("thousands separator"), "{message}");
        }
        for (text, expected_bytes) in [
            ("0.500 kB", 500),
            ("1.50 kB", 1500),
            ("1.1250 kB", 1125),
            ("1000.125 kB", 1_000_125),
        ] {
            assert_eq!(text.parse::<Size>().unwrap(), Size(expected_bytes));
        }
    }

    #[test]
    fn display_is_exact_unless_a_precision_is_given() {
        for text in ["0 B", "1501 B", "512 MiB", "2 TB"] {
            assert_eq!(text.parse::<Size>().unwrap().to_string(), text);
        }
        for text in ["0 s", "250 ms", "1 m 30 s"] {
            assert_eq!(text.parse::<TimeSpan>().unwrap().to_string(), text);
        }
        let rate = Rate::from_bits_per_second(12_340_000);
        assert_eq!(format!("{rate}|{rate:>12.1}"), "12340 kbit/s| 12.3 Mbit/s");
    }
}
