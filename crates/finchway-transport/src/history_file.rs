//! Appends one worker's history records to the node's file.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};

use finchway_datapath::history::{Event, Record};

/// Without a file it does nothing.
pub(crate) struct HistoryFile {
    file: Option<File>,
    buffer: Vec<u8>,
}

impl HistoryFile {
    pub fn open(path: Option<&Path>) -> io::Result<Self> {
        let file = path.map(|path| OpenOptions::new().create(true).append(true).open(path));
        Ok(Self {
            file: file.transpose()?,
            buffer: Vec::new(),
        })
    }

    pub fn append_event(&mut self, event: Event) {
        let time = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default();
        let record = Record {
            time_us: time.as_micros() as u64,
            event,
        };
        serde_json::to_writer(&mut self.buffer, &record).expect("a record serializes");
        self.buffer.push(b'\n');
    }

    pub fn flush_records(&mut self) {
        if let Some(file) = &mut self.file
            && let Err(error) = file.write_all(&self.buffer)
        {
            tracing::error!("history_file is incomplete, and recording stops: {error}");
            self.file = None;
        }
        self.buffer.clear();
    }
}
