//! Tables of numbers as aligned text.

use std::fmt;

use crate::statistics::Distribution;

/// The first column names the row, and the others hold numbers.
pub struct Table {
    pub header: Vec<String>,
    pub rows: Vec<Vec<String>>,
}

impl Table {
    pub fn new<const N: usize>(
        header: [&str; N],
        rows: impl IntoIterator<Item = [String; N]>,
    ) -> Self {
        Self {
            header: header.map(str::to_owned).into(),
            rows: rows.into_iter().map(Vec::from).collect(),
        }
    }
}

/// Aligned columns followed by an empty line, or nothing if there are no rows.
impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.rows.is_empty() {
            return Ok(());
        }
        let lines = [&self.header].into_iter().chain(&self.rows);
        let get_width = |column: usize| {
            lines
                .clone()
                .map(|cells| cells[column].len())
                .max()
                .unwrap_or(0)
        };
        let widths: Vec<_> = (0..self.header.len()).map(get_width).collect();
        for cells in lines {
            write!(formatter, "{:1$}", cells[0], widths[0])?;
            for (cell, width) in cells.iter().zip(&widths).skip(1) {
                write!(formatter, "  {cell:>width$}")?;
            }
            writeln!(formatter)?;
        }
        writeln!(formatter)
    }
}

pub fn format_distribution(distribution: &Distribution) -> String {
    match distribution.sample_count {
        0 => "-".to_owned(),
        _ => [distribution.p50, distribution.p99]
            .map(format_number)
            .join(" / "),
    }
}

/// Formats `value` with about three significant digits.
pub fn format_number(value: f64) -> String {
    match value.abs() {
        0.0 => "0".to_owned(),
        ..10.0 => format!("{value:.2}"),
        ..100.0 => format!("{value:.1}"),
        100.0.. => format!("{value:.0}"),
        _ => "-".to_owned(),
    }
}
