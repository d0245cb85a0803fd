//! The file in which a store's descriptors outlast the process.

use std::time::{Duration, Instant, SystemTime};

use finchway_directory::hidden::{BlindedKey, DESCRIPTOR_SIZE, ServiceDescriptor};
use finchway_storage::DataDirectory;
use serde::{Deserialize, Serialize};

use super::{DESCRIPTOR_LIFETIME, StoredDescriptor, Tables};

pub const FILE_NAME: &str = "service-descriptors.bin";
const FILE_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
struct SavedDescriptor<'a> {
    key: [u8; 32],
    /// Whole minutes since the Unix epoch, so that a disk does not reveal the second of an upload.
    expiry_minute: u32,
    bytes: &'a [u8],
}

/// Returns the size of the file.
pub fn save_tables(tables: &Tables, data_directory: &DataDirectory) -> usize {
    let (now, unix_time) = (Instant::now(), get_unix_time());
    let entries = (tables.reserved.iter().rev()).chain(tables.overflow.iter().rev());
    let entries = entries.filter(|(_, stored)| !stored.is_expired(now));
    let saved = Vec::from_iter(entries.map(|(key, stored)| SavedDescriptor {
        key: key.0,
        expiry_minute: ((unix_time + (stored.expires_at - now)).as_secs() / 60) as u32,
        bytes: stored.descriptor.as_bytes(),
    }));
    // A buffer that doubles would take up to three times the file's size.
    let mut content = Vec::with_capacity((saved.len() + 1) * (DESCRIPTOR_SIZE + 64));
    postcard::to_extend(&(FILE_VERSION, saved), &mut content).expect("a list has an encoding");
    let byte_count = content.len();
    data_directory.write_file(FILE_NAME, content);
    byte_count
}

/// A damaged file is not fatal: each descriptor has other stores, and its service uploads it again.
pub fn load_tables(data_directory: &DataDirectory, half_capacity: usize) -> Tables {
    let mut tables = Tables::default();
    tables.set_half_capacity(half_capacity);
    let content = data_directory.read_file(FILE_NAME);
    let Ok(Some(content)) = content.inspect_err(|error| tracing::warn!("{error}")) else {
        return tables;
    };
    let Ok((FILE_VERSION, saved)) = postcard::from_bytes::<(u8, Vec<SavedDescriptor>)>(&content)
    else {
        tracing::warn!("ignoring {FILE_NAME}: it is damaged, or its version is not {FILE_VERSION}");
        return tables;
    };
    let (now, unix_time) = (Instant::now(), get_unix_time());
    for entry in saved {
        let key = BlindedKey(entry.key);
        if let Some(lifetime) =
            Duration::from_mins(entry.expiry_minute.into()).checked_sub(unix_time)
            && let Ok(descriptor) = ServiceDescriptor::verify(entry.bytes, &key)
        {
            let expires_at = now + lifetime.min(DESCRIPTOR_LIFETIME);
            tables.append_descriptor(
                key,
                StoredDescriptor {
                    descriptor,
                    expires_at,
                    is_restored: true,
                },
            );
        }
    }
    tables
}

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
