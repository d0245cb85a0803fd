//! Reads and writes `guards.json`.

use finchway_storage::{DataDirectory, StorageError};

use crate::policy::GuardSample;

const FILE_NAME: &str = "guards.json";
const VERSION: u32 = 2;

/// Rewrites a file of version 1 at once, because its stored middles can identify the client.
pub fn load_guards(directory: &DataDirectory) -> Result<GuardSample, StorageError> {
    match directory.load_state(FILE_NAME, VERSION) {
        Err(StorageError::UnsupportedVersion { version: 1, .. }) => {
            let mut sample: GuardSample = directory.load_state(FILE_NAME, 1)?.unwrap_or_default();
            sample.promote_first_member();
            save_guards(directory, &sample);
            Ok(sample)
        }
        result => Ok(result?.unwrap_or_default()),
    }
}

/// The data directory writes in the background, and repeats a failed write until it succeeds.
pub fn save_guards(directory: &DataDirectory, sample: &GuardSample) {
    if let Err(error) = directory.save_state(FILE_NAME, VERSION, sample) {
        tracing::warn!("{error}");
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn failed_write_is_repeated() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(temporary_directory.path()).unwrap();
        let path = temporary_directory.path().join(FILE_NAME);
        fs::create_dir(&path).unwrap();
        save_guards(&directory, &GuardSample::default());
        fs::remove_dir(&path).unwrap();
        drop(directory);
        assert!(path.is_file());
    }
}
