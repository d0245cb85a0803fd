//! `finchway relays`: the relays in a running node's directory.

use std::{cmp::Reverse, path::Path};

use anyhow::{Context, Result};
use finchway_config::Rate;
use finchway_directory::{RelaySummary, Role, is_control_character};
use ratatui::text::Span;

use super::socket::{Request, fetch_response};

const HEADER: [&str; 8] = [
    "Identity",
    "Nickname",
    "Addresses",
    "Roles",
    "Flags",
    "Weight",
    "Age",
    "Contact",
];

/// Returns the relays by falling weight.
pub fn fetch_relays(data_directory: &Path) -> Result<Vec<RelaySummary>> {
    let relays: Option<Vec<RelaySummary>> = fetch_response(data_directory, Request::Relays)?;
    let mut relays =
        relays.context("an endpoint has no directory; ask a client, a relay or an authority")?;
    relays.sort_by_key(|relay| Reverse(relay.weight_bytes_per_second));
    Ok(relays)
}

pub fn format_relays(data_directory: &Path, is_json: bool) -> Result<String> {
    let relays = fetch_relays(data_directory)?;
    if is_json {
        return Ok(serde_json::to_string_pretty(&relays)?);
    }
    let mut rows = vec![HEADER.map(str::to_owned)];
    rows.extend(relays.iter().map(format_cells));
    Ok(format_table(&rows))
}

/// Aligns the columns of `rows`.
pub fn format_table<const N: usize>(rows: &[[String; N]]) -> String {
    let get_width = |cell: &String| Span::raw(cell).width();
    let widths: [usize; N] = std::array::from_fn(|index| {
        rows.iter()
            .map(|row| get_width(&row[index]))
            .fold(0, usize::max)
    });
    let lines = rows.iter().map(|row| {
        let cells = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| cell.clone() + &" ".repeat(width + 2 - get_width(cell)));
        cells.collect::<String>().trim_end().to_owned() + "\n"
    });
    lines.collect()
}

fn format_cells(relay: &RelaySummary) -> [String; HEADER.len()] {
    let join_names = |names: [(&str, bool); 3]| {
        Vec::from_iter(
            names
                .into_iter()
                .filter_map(|(name, is_set)| is_set.then_some(name)),
        )
        .join(",")
    };
    let roles = [
        ("guard", Role::Guard),
        ("middle", Role::Middle),
        ("exit", Role::Exit),
    ];
    let cells = [
        relay.identity.to_string(),
        escape_text(relay.nickname.as_deref()),
        Vec::from_iter(relay.addresses.iter().map(ToString::to_string)).join(","),
        join_names(roles.map(|(name, role)| (name, relay.roles.contains(&role)))),
        join_names([
            ("guard-eligible", relay.is_guard_eligible),
            ("unstable", relay.is_unstable),
            ("bad-exit", relay.is_bad_exit),
        ]),
        format!(
            "{:.1}",
            Rate::from_bytes_per_second(relay.weight_bytes_per_second)
        ),
        match relay.age_hours {
            hours @ ..48 => format!("{hours} h"),
            hours => format!("{} d", hours / 24),
        },
        escape_text(relay.contact.as_deref()),
    ];
    cells.map(|cell| {
        if cell.is_empty() {
            "-".to_owned()
        } else {
            cell
        }
    })
}

/// Authorities refuse control characters, but a terminal should not depend on their honesty.
pub fn escape_text(text: Option<&str>) -> String {
    text.unwrap_or_default()
        .replace(is_control_character, "\u{fffd}")
}
