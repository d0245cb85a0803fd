//! What root creates in a daemon's data directory stays usable by that daemon.

use std::{
    fs,
    os::unix::fs::{MetadataExt, chown},
};

use finchway_storage::{DataDirectory, load_or_create_identity_key};
use tempfile::tempdir;

const DAEMON_ID: u32 = 61_000;

#[test]
fn files_that_root_creates_belong_to_the_owner_of_the_directory() {
    let root = tempdir().unwrap();
    if chown(&root, Some(DAEMON_ID), Some(DAEMON_ID)).is_err() {
        return eprintln!("skipped: this test needs root");
    }
    load_or_create_identity_key(root.path()).unwrap();
    let directory = DataDirectory::open(&root).unwrap();
    directory.save_state("state.json", 1, &0).unwrap();
    drop(directory);
    for name in ["identity.key", "lock", "state.json"] {
        let metadata = fs::metadata(root.path().join(name)).unwrap();
        let actual = (metadata.uid(), metadata.gid(), metadata.mode() & 0o777);
        assert_eq!(actual, (DAEMON_ID, DAEMON_ID, 0o600), "{name}");
    }
}

#[test]
fn only_the_data_directory_itself_is_private() {
    let root = tempdir().unwrap();
    load_or_create_identity_key(&root.path().join("parent/data")).unwrap();
    fs::create_dir(root.path().join("default")).unwrap();
    let get_mode = |name| fs::metadata(root.path().join(name)).unwrap().mode() & 0o777;
    assert_eq!(get_mode("parent/data"), 0o700);
    assert_eq!(get_mode("parent"), get_mode("default"));
}
