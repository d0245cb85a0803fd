//! The building blocks of validation. Each names the key that it rejects.

use std::collections::HashSet;
use std::fmt::Display;
use std::ops::RangeInclusive;

use super::node::Node;
use super::workload::Bounds;

/// The dotted path of the offending key, and the cause.
pub type Rejection = (String, String);

/// Validates every table of the array `array_key`, and prefixes a rejected key with its table.
pub fn validate_each<T>(
    array_key: &str,
    tables: &[T],
    validate_table: impl Fn(&T) -> Result<(), Rejection>,
) -> Result<(), Rejection> {
    tables.iter().enumerate().try_for_each(|(index, table)| {
        validate_table(table).map_err(|(key, cause)| (format!("{array_key}[{index}].{key}"), cause))
    })
}

pub fn find_node<'a>(key: &str, selector: &str, nodes: &'a [Node]) -> Result<&'a Node, Rejection> {
    let node = nodes.iter().find(|node| node.matches(selector));
    node.ok_or_else(|| {
        (
            key.to_owned(),
            format!("{selector:?} names no node or node group"),
        )
    })
}

/// Names become file names and parts of dotted report paths, hence the narrow alphabet.
pub fn require_name(name: &str) -> Result<(), Rejection> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    require(
        (1..=64).contains(&name.len()) && name.bytes().all(is_allowed),
        "name",
        format_args!("expected 1 to 64 ASCII letters, digits, `-` or `_`, found {name:?}"),
    )
}

pub fn require_unique<'a>(
    key: &str,
    mut names: impl Iterator<Item = &'a String>,
) -> Result<(), Rejection> {
    let mut seen_names = HashSet::new();
    names.try_for_each(|name| {
        require(
            seen_names.insert(name),
            key,
            format_args!("the name {name:?} occurs twice"),
        )
    })
}

pub fn require_bounds<T: Ord + Display>(
    key: &str,
    bounds: Bounds<T>,
    lowest: T,
) -> Result<(), Rejection> {
    require(
        lowest <= bounds.0 && bounds.0 <= bounds.1,
        key,
        format_args!("expected [minimum, maximum] with {lowest} <= minimum <= maximum"),
    )
}

pub fn require_range<T: PartialOrd + Display>(
    key: &str,
    value: Option<T>,
    range: RangeInclusive<T>,
) -> Result<(), Rejection> {
    require(
        value.is_none_or(|value| range.contains(&value)),
        key,
        format_args!("expected a value from {} to {}", range.start(), range.end()),
    )
}

pub fn require(condition: bool, key: &str, cause: impl Display) -> Result<(), Rejection> {
    if condition {
        Ok(())
    } else {
        Err((key.to_owned(), cause.to_string()))
    }
}
