//! Appends one worker's history records to the node's file.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};

use finchway_datapath::history::{Event, Record};

/// Follows a failed write. It is no record, so a reader rejects the file.
const GAP_MARKER: &str = "\nrecording stopped here because a write failed\n";

/// Without a file it does nothing.
pub(crate) struct HistoryFile {
    file: Option<File>,
    buffer: Vec<u8>,
    has_gap: bool,
}

/// Opens `path` for appending, and creates it if it is absent.
pub fn open_history_file(path: &Path) -> io::Result<File> {
    let file = OpenOptions::new().create(true).append(true).open(path);
    file.map_err(|error| io::Error::other(format!("cannot open history_file {path:?}: {error}")))
}

impl HistoryFile {
    pub fn open(path: Option<&Path>) -> io::Result<Self> {
        Ok(Self {
            file: path.map(open_history_file).transpose()?,
            buffer: Vec::new(),
            has_gap: false,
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
        if self.has_gap {
            self.file
                .take_if(|file| file.write_all(GAP_MARKER.as_bytes()).is_ok());
        } else if let Some(file) = &mut self.file
            && let Err(error) = file.write_all(&self.buffer)
        {
            tracing::error!("history_file is incomplete, and recording stops: {error}");
            self.has_gap = true;
        }
        self.buffer.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::Read,
        os::{fd::OwnedFd, unix::net::UnixStream},
    };

    use super::*;

    #[test]
    fn failed_write_is_marked_in_the_file() {
        let (mut reader, mut writer) = UnixStream::pair().unwrap();
        writer.set_nonblocking(true).unwrap();
        let mut filler_size = 0;
        while let Ok(length) = writer.write(&[0; 4096]) {
            filler_size += length;
        }
        let mut history = HistoryFile::open(None).unwrap();
        history.file = Some(OwnedFd::from(writer).into());
        history.buffer.extend(b"lost\n");
        history.flush_records();
        reader.read_exact(&mut vec![0; filler_size]).unwrap();
        history.buffer.extend(b"later\n");
        history.flush_records();
        drop(history);
        assert_eq!(io::read_to_string(reader).unwrap(), GAP_MARKER);
    }
}
