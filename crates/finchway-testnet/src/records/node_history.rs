//! Condenses one node's `history_file` into a record for each channel and each stream.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io::{BufRead, BufReader, Read},
    ops::Range,
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use finchway_protocol::reason::TeardownReason;
use finchway_transport::history::{
    ChannelName, Direction, Event, FORMAT_VERSION, Record, StreamChange, StreamOffsets,
};
use serde::{Deserialize, Serialize};

/// In the node's directory, so that it outlasts the data directory.
pub const HISTORY_FILE_NAME: &str = "history.jsonl";

/// A digest covers all earlier cells, so one common checkpoint suffices. The sender's list has to
/// reach back past the cells in flight, and the receiver's past a killed sender's lost records.
const SENT_CHECKPOINT_COUNT: usize = 24;
const RECEIVED_CHECKPOINT_COUNT: usize = 3;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct NodeHistory {
    pub channels: Vec<ChannelRecord>,
    pub streams: Vec<StreamRecord>,
    /// When the history was read.
    pub end_time: Duration,
}

/// One node's end of one circuit on one link.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ChannelRecord {
    pub name: ChannelName,
    pub start_time: Duration,
    /// This node requested the circuit, so the link leads away from the client.
    pub is_outbound: bool,
    pub answer: Option<Answer>,
    /// At a relay: the circuit's channel on its other link.
    pub joined_channel: Option<ChannelName>,
    /// The latest cell counts, each with the digest of all cells up to it.
    pub sent: Vec<(u64, u64)>,
    pub received: Vec<(u64, u64)>,
    /// The long periods in which the channel had cells and credit, and was not written.
    pub waits: Vec<Range<Duration>>,
    pub teardown: Option<Teardown>,
}

/// The neighbour's answer to a circuit request.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum Answer {
    Created {
        time: Duration,
    },
    Refused {
        time: Duration,
        link_round_trip: Duration,
    },
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Teardown {
    pub time: Duration,
    /// [`TeardownReason::Neighbor`] unless this node decided on the teardown.
    pub reason: TeardownReason,
}

/// One end of one stream.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct StreamRecord {
    pub name: u64,
    pub is_client: bool,
    /// At a client: the source port of the application's connection.
    pub application_port: Option<u16>,
    pub changes: Vec<Change>,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Change {
    pub time: Duration,
    pub kind: StreamChange,
    pub offsets: StreamOffsets,
}

impl Change {
    pub fn is_final(&self) -> bool {
        matches!(self.kind, StreamChange::Finished | StreamChange::Reset(_))
    }
}

/// Converts the file's times to offsets from `start_unix_time`.
pub fn read_history_file(
    path: &Path,
    start_unix_time: Duration,
    end_time: Duration,
) -> Result<NodeHistory> {
    let read_file = || {
        // The daemon still appends, so a read after the end could return the tail of a line.
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        NodeHistory::read(BufReader::new(file.take(length)), start_unix_time, end_time)
    };
    read_file().with_context(|| format!("cannot read {}", path.display()))
}

impl NodeHistory {
    /// Keeps the 14 bits of each digest that fit a two-byte varint. Digests are most of a history,
    /// and a comparison still detects all but 1 in 16,384 differences.
    pub fn truncate_digests(&mut self) {
        for channel in &mut self.channels {
            for (_, digest) in channel.sent.iter_mut().chain(&mut channel.received) {
                *digest %= 1 << 14;
            }
        }
    }

    pub fn read(
        input: impl BufRead,
        start_unix_time: Duration,
        end_time: Duration,
    ) -> Result<Self> {
        let mut summary = Summary::default();
        for line in input.lines() {
            if let Some(Record { time_us, event }) = parse_line(&line?)? {
                summary.add_event(
                    Duration::from_micros(time_us).saturating_sub(start_unix_time),
                    event,
                )?;
            }
        }
        for _ in 0..2 {
            summary.advance_process();
        }
        Ok(Self {
            channels: summary.channels.into_values().collect(),
            streams: summary.streams,
            end_time,
        })
    }
}

/// A process that is killed or still writing leaves a partial record, which its successor's first
/// record then follows on the same line.
fn parse_line(line: &str) -> Result<Option<Record>> {
    let start_index = line.rfind("{\"time_us\"").unwrap_or(0);
    match serde_json::from_str(&line[start_index..]) {
        Err(error) if error.is_eof() => Ok(None),
        result => Ok(Some(
            result.with_context(|| format!("invalid record {line:?}"))?,
        )),
    }
}

#[derive(Default)]
struct Summary {
    channels: BTreeMap<ChannelName, ChannelRecord>,
    /// The streams of the current process.
    open_streams: HashMap<u64, StreamRecord>,
    /// Those of the process before it, which an upgrade restores.
    previous_streams: HashMap<u64, StreamRecord>,
    streams: Vec<StreamRecord>,
}

impl Summary {
    fn add_event(&mut self, time: Duration, event: Event) -> Result<()> {
        match event {
            Event::Started { format_version } => {
                ensure!(
                    format_version == FORMAT_VERSION,
                    "format_version is {format_version}, expected {FORMAT_VERSION}"
                );
                // Each worker of a process records its start.
                if !self.open_streams.is_empty() {
                    self.advance_process();
                }
            }
            Event::Requested { channel } => self.get_channel(channel, time).is_outbound = true,
            Event::Created { channel, .. } => {
                self.get_channel(channel, time).answer = Some(Answer::Created { time })
            }
            Event::Refused {
                channel,
                link_min_rtt_us,
                ..
            } => {
                let link_round_trip = Duration::from_micros(link_min_rtt_us);
                self.get_channel(channel, time).answer = Some(Answer::Refused {
                    time,
                    link_round_trip,
                });
            }
            Event::Joined { channel, next } => {
                self.get_channel(channel, time).joined_channel = Some(next);
                self.get_channel(next, time).joined_channel = Some(channel);
            }
            Event::Cells {
                channel,
                direction,
                count,
                digest,
            } => self
                .get_channel(channel, time)
                .add_checkpoint(direction, (count, digest)),
            Event::Waited { channel, wait_us } => {
                let start_time = time.saturating_sub(Duration::from_micros(wait_us));
                self.get_channel(channel, time).waits.push(start_time..time);
            }
            Event::Teardown {
                channel,
                reason,
                position,
            } => {
                let reason = position.map_or(reason, |_| TeardownReason::Neighbor);
                self.get_channel(channel, time).teardown = Some(Teardown { time, reason });
            }
            Event::Stream {
                stream: name,
                is_client,
                application_port,
                change: kind,
                offsets,
            } => {
                let restored =
                    (kind == StreamChange::Restored).then(|| self.previous_streams.remove(&name));
                let create_record = || {
                    restored.flatten().unwrap_or(StreamRecord {
                        name,
                        is_client,
                        application_port,
                        changes: Vec::new(),
                    })
                };
                self.open_streams
                    .entry(name)
                    .or_insert_with(create_record)
                    .changes
                    .push(Change {
                        time,
                        kind,
                        offsets,
                    });
            }
        }
        Ok(())
    }

    fn get_channel(&mut self, name: ChannelName, time: Duration) -> &mut ChannelRecord {
        let channel = self.channels.entry(name).or_insert_with(|| ChannelRecord {
            name,
            start_time: time,
            is_outbound: false,
            answer: None,
            joined_channel: None,
            sent: Vec::new(),
            received: Vec::new(),
            waits: Vec::new(),
            teardown: None,
        });
        channel.start_time = channel.start_time.min(time);
        channel
    }

    /// Completes the records of `previous_streams`, which `open_streams` then become.
    ///
    /// Orders the changes, which several workers append. A stream that was created again after its
    /// final change becomes a second record.
    fn advance_process(&mut self) {
        let streams = std::mem::take(&mut self.open_streams);
        for (_, mut stream) in std::mem::replace(&mut self.previous_streams, streams) {
            stream.changes.sort_by_key(|change| change.time);
            let lifetimes = stream.changes.split_inclusive(Change::is_final);
            self.streams.extend(lifetimes.map(|changes| StreamRecord {
                changes: changes.to_vec(),
                ..stream
            }));
        }
    }
}

impl ChannelRecord {
    fn add_checkpoint(&mut self, direction: Direction, checkpoint: (u64, u64)) {
        let (checkpoints, max_count) = match direction {
            Direction::Sent => (&mut self.sent, SENT_CHECKPOINT_COUNT),
            Direction::Received => (&mut self.received, RECEIVED_CHECKPOINT_COUNT),
        };
        if checkpoints.len() == max_count {
            checkpoints.remove(0);
        }
        checkpoints.push(checkpoint);
    }
}
