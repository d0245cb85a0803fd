//! `finchway streams` and `finchway new-identity`, which act on a running client.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use finchway_client::{StreamHop, StreamStatus};
use serde::Serialize;

use super::{
    relays::{escape_text, format_table},
    socket::{Request, fetch_response},
};
use crate::daemon::NOT_A_CLIENT;

const HEADER: [&str; 6] = [
    "Destination",
    "Circuit",
    "Round trip",
    "Moves",
    "Age",
    "Path",
];

#[derive(Serialize)]
struct StreamList {
    streams: Vec<StreamStatus>,
}

pub fn request_new_identity(data_directory: &Path) -> Result<()> {
    ensure!(
        fetch_response::<bool>(data_directory, Request::NewIdentity)?,
        NOT_A_CLIENT
    );
    Ok(())
}

pub fn format_streams(data_directory: &Path, is_json: bool) -> Result<String> {
    let streams: Option<_> = fetch_response(data_directory, Request::Streams)?;
    let streams: Vec<StreamStatus> = streams.context(NOT_A_CLIENT)?;
    if is_json {
        return Ok(serde_json::to_string_pretty(&StreamList { streams })?);
    }
    let mut rows = vec![HEADER.map(str::to_owned)];
    rows.extend(streams.iter().map(format_cells));
    Ok(format_table(&rows))
}

fn format_cells(stream: &StreamStatus) -> [String; HEADER.len()] {
    let suffix = if stream.is_open { "" } else { " (opening)" };
    [
        format!("{}{suffix}", stream.destination),
        stream
            .circuit_id
            .map_or("-".to_owned(), |id| id.to_string()),
        stream
            .round_trip_ms
            .map_or("-".to_owned(), |ms| format!("{ms:.0} ms")),
        stream.move_count.to_string(),
        format!("{} s", stream.age_seconds),
        Vec::from_iter(stream.path.iter().map(format_hop)).join(" > "),
    ]
}

fn format_hop(hop: &StreamHop) -> String {
    match hop.nickname.as_deref() {
        None => format!("{:.8}", hop.identity),
        nickname => format!("{:.8} ({})", hop.identity, escape_text(nickname)),
    }
}
