//! The format of the state: a sequence of CBOR values, of which the first is [`HANDOVER_VERSION`].

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Seek},
    ops::RangeInclusive,
    os::fd::OwnedFd,
};

use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Serialize, de::DeserializeOwned};

/// Fields and variants are saved by name, so a new field with a default needs no new version. Any
/// change of a name or a meaning does. Version 2 has the records of version 1, and its process also
/// passes on the lock, the other listeners and blocked signals.
pub const HANDOVER_VERSION: u32 = 2;
pub const READABLE_VERSIONS: RangeInclusive<u32> = 1..=HANDOVER_VERSION;

pub struct StateWriter(BufWriter<File>);

pub struct StateReader(BufReader<File>);

impl StateWriter {
    pub fn create() -> io::Result<Self> {
        let file = File::from(memfd_create("finchway-handover", MemfdFlags::CLOEXEC)?);
        let mut writer = Self(BufWriter::new(file));
        writer.write_record(&HANDOVER_VERSION)?;
        Ok(writer)
    }

    pub fn write_record(&mut self, record: &impl Serialize) -> io::Result<()> {
        ciborium::into_writer(record, &mut self.0).map_err(|error| match error {
            ciborium::ser::Error::Io(error) => {
                io::Error::new(error.kind(), format!("cannot save the streams: {error}"))
            }
            error => io::Error::other(error),
        })
    }

    pub fn finish_file(self) -> io::Result<File> {
        let mut file = self.0.into_inner()?;
        file.rewind()?;
        Ok(file)
    }
}

impl StateReader {
    pub fn open(file: OwnedFd) -> io::Result<Self> {
        let mut reader = Self(BufReader::new(file.into()));
        match reader.read_record()? {
            version if READABLE_VERSIONS.contains(&version) => Ok(reader),
            version => Err(io::Error::other(format!(
                "the state has version {version}, expected {READABLE_VERSIONS:?}"
            ))),
        }
    }

    pub fn read_record<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        ciborium::from_reader(&mut self.0).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use finchway_datapath::SavedStream;
    use serde_json::Value;

    use super::{super::Header, *};

    /// Returns `value` after it has passed through a `T` and the file.
    fn convert_value<T: Serialize + DeserializeOwned>(value: &Value) -> Value {
        let mut writer = StateWriter::create().unwrap();
        let record: T = serde_json::from_value(value.clone()).unwrap();
        writer.write_record(&record).unwrap();
        let mut reader = StateReader::open(writer.finish_file().unwrap().into()).unwrap();
        serde_json::to_value(reader.read_record::<T>().unwrap()).unwrap()
    }

    /// If this fails, an upgrade from an earlier release would reset every stream.
    #[test]
    fn state_of_version_1_has_the_present_fields() {
        let state: Value = serde_json::from_str(include_str!("version_1.json")).unwrap();
        assert_eq!(state["version"], *READABLE_VERSIONS.start());
        assert_eq!(convert_value::<Header>(&state["header"]), state["header"]);
        assert_eq!(
            convert_value::<SavedStream>(&state["stream"]),
            state["stream"]
        );
    }
}
