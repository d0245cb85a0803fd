//! What the client remembers of each stream for its owner, until that stream ends.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Instant,
};

use finchway_protocol::identity::Identity;
use finchway_transport::Circuit;
use parking_lot::Mutex;

use crate::pool::{CircuitId, StreamId};

pub type StreamRecords = Arc<Mutex<BTreeMap<StreamId, StreamRecord>>>;

#[derive(Clone)]
pub struct StreamRecord {
    pub destination: String,
    pub start_time: Instant,
    /// Each confirmation of the far end after the first is a move.
    pub opening_count: u32,
    pub circuit: Weak<Circuit>,
    pub label: Option<CircuitLabel>,
}

#[derive(Clone)]
pub enum CircuitLabel {
    Pool(CircuitId),
    Service { id: CircuitId, route: Vec<Identity> },
}

impl StreamRecord {
    pub fn new(host: &str, port: u16) -> Self {
        Self {
            destination: match host.contains(':') {
                true => format!("[{host}]:{port}"),
                false => format!("{host}:{port}"),
            },
            start_time: Instant::now(),
            opening_count: 0,
            circuit: Weak::new(),
            label: None,
        }
    }
}
