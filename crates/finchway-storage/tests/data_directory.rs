use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use finchway_protocol::identity::Identity;
use finchway_storage::{DataDirectory, StorageError, load_or_create_identity_key};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, getpid, pidfd_getfd, pidfd_open};
use tempfile::tempdir;

fn load_identity(path: &Path) -> Result<Identity, StorageError> {
    load_or_create_identity_key(path).map(|key| key.get_identity())
}

#[test]
fn lock_excludes_a_second_daemon_but_not_keygen() {
    let root = tempdir().unwrap();
    let path = root.path().join("nested/data");
    let directory = DataDirectory::open(&path).unwrap();
    let key = directory.load_or_create_identity_key().unwrap();

    let error = DataDirectory::open(&path).unwrap_err();
    assert!(matches!(error, StorageError::Locked { .. }), "{error}");
    assert_eq!(load_identity(&path).unwrap(), key.get_identity());
    drop(directory);
    DataDirectory::open(&path).unwrap();
}

#[test]
fn concurrent_creation_gives_one_private_key() {
    let root = tempdir().unwrap();
    let identities = thread::scope(|scope| {
        let threads = [(); 8].map(|()| scope.spawn(|| load_identity(root.path()).unwrap()));
        threads.map(|thread| thread.join().unwrap())
    });
    assert_eq!(identities, [identities[0]; 8]);
    let metadata = fs::metadata(root.path().join("identity.key")).unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
}

#[test]
fn damaged_key_is_reported_and_never_replaced() {
    let root = tempdir().unwrap();
    load_identity(root.path()).unwrap();
    let path = root.path().join("identity.key");
    let original = fs::read(&path).unwrap();

    for index in 0..original.len() {
        let mut altered = original.clone();
        altered[index] ^= 1;
        for content in [&altered, &original[..index]] {
            fs::write(&path, content).unwrap();
            let error = load_identity(root.path()).unwrap_err();
            assert!(error.to_string().contains("identity.key"), "{error}");
            assert_eq!(fs::read(&path).unwrap(), content);
        }
    }
}

#[test]
fn key_saved_by_an_editor_loads() {
    let root = tempdir().unwrap();
    let identity = load_identity(root.path()).unwrap();
    let path = root.path().join("identity.key");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("\u{feff}{text}\r\n")).unwrap();
    assert_eq!(load_identity(root.path()).unwrap(), identity);
}

#[test]
fn dangling_key_link_is_not_replaced() {
    let root = tempdir().unwrap();
    let path = root.path().join("identity.key");
    std::os::unix::fs::symlink(root.path().join("unmounted/key"), &path).unwrap();
    load_identity(root.path()).unwrap_err();
    assert!(path.is_symlink());
}

#[test]
fn state_round_trips_and_reports_version_and_damage() {
    let root = tempdir().unwrap();
    let directory = DataDirectory::open(root.path()).unwrap();
    let load_state = |version| directory.load_state::<Vec<u8>>("state.json", version);
    assert_eq!(load_state(1).unwrap(), None);

    directory.save_state("state.json", 1, &[7, 8]).unwrap();
    assert_eq!(load_state(1).unwrap(), Some(vec![7, 8]));
    assert!(matches!(
        load_state(2),
        Err(StorageError::UnsupportedVersion { version: 1, .. })
    ));

    directory.write_file("state.json", b"{\"vers".into());
    assert!(matches!(
        load_state(1),
        Err(StorageError::DamagedState { .. })
    ));
}

/// Makes the write of each of `values` fail, then removes the cause of the failures.
fn fail_writes(directory: &DataDirectory, values: &[u8]) {
    let path = directory.get_path().join("state.json");
    _ = fs::remove_file(&path);
    fs::create_dir(&path).unwrap();
    for value in values {
        directory.save_state("state.json", 1, value).unwrap();
        assert!(!directory.flush_writes(Duration::MAX));
    }
    fs::remove_dir(&path).unwrap();
}

#[test]
fn failed_write_is_retried_with_the_latest_state() {
    let root = tempdir().unwrap();
    let load_state =
        |directory: &DataDirectory| directory.load_state::<u8>("state.json", 1).unwrap();
    let reopen_directory = |directory| {
        drop(directory);
        DataDirectory::open(root.path()).unwrap()
    };
    let directory = DataDirectory::open(root.path()).unwrap();
    fail_writes(&directory, &[1, 2]);
    let deadline = Instant::now() + Duration::from_secs(30);
    while load_state(&directory).is_none() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(20));
    }
    assert_eq!(load_state(&directory), Some(2));

    fail_writes(&directory, &[3]);
    let directory = reopen_directory(directory);
    assert_eq!(load_state(&directory), Some(3));

    fail_writes(&directory, &[4]);
    directory.save_state("state.json", 1, &5).unwrap();
    assert_eq!(load_state(&reopen_directory(directory)), Some(5));
}

#[test]
fn open_removes_temporary_files_only() {
    let root = tempdir().unwrap();
    let cases = [
        (".aB3xY9.finchway-tmp", false),
        (".4oz12u.finchway-tmp", false),
        (".guards.json.preFix", true),
        (".identity.key.backup", true),
        ("identity.key.aB3xY9", true),
        (".profile", true),
        (".identity.key.270109", true),
        (".identity.key.oldKey", true),
        (".guards.json.before", true),
        (".quota.json.Jan027", true),
    ];
    for (name, _) in cases {
        fs::write(root.path().join(name), "content").unwrap();
    }
    DataDirectory::open(root.path()).unwrap();
    for (name, is_kept) in cases {
        assert_eq!(root.path().join(name).exists(), is_kept, "{name}");
    }
}

#[test]
fn replaced_file_keeps_its_mode() {
    let root = tempdir().unwrap();
    let path = root.path().join("state.json");
    fs::write(&path, "").unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    finchway_storage::store_state(&path, 1, &7).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o640);
}

#[test]
fn drop_unlocks_although_a_forked_child_has_the_descriptor() {
    let root = tempdir().unwrap();
    let directory = DataDirectory::open(root.path()).unwrap();
    let lock_path = root.path().canonicalize().unwrap().join("lock");
    let mut entries = fs::read_dir("/proc/self/fd").unwrap().flatten();
    let entry =
        entries.find(|entry| fs::read_link(entry.path()).is_ok_and(|path| path == lock_path));
    let number = entry
        .unwrap()
        .file_name()
        .to_str()
        .unwrap()
        .parse()
        .unwrap();
    let process = pidfd_open(getpid(), PidfdFlags::empty()).unwrap();
    let _duplicate = pidfd_getfd(process, number, PidfdGetfdFlags::empty()).unwrap();
    drop(directory);
    DataDirectory::open(root.path()).unwrap();
}

#[test]
fn paused_write_passes_to_the_next_program_even_if_the_disk_rejects_it() {
    let (old_root, new_root) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let old_directory = DataDirectory::open(&old_root).unwrap();
    let pause = old_directory.pause_writes(Duration::MAX).unwrap();
    old_directory.save_state("count.json", 1, &7).unwrap();
    assert!(!old_directory.flush_writes(Duration::from_millis(50)));
    assert!(!old_root.path().join("count.json").exists());

    let new_path = new_root.path().join("absent");
    let new_directory = DataDirectory::take_over(&new_path, None, pause.list_pending_writes());
    assert_eq!(new_directory.load_state("count.json", 1).unwrap(), Some(7));
    fs::create_dir(&new_path).unwrap();
    drop(pause);
    for (directory, path) in [(old_directory, old_root.path()), (new_directory, &new_path)] {
        assert!(directory.flush_writes(Duration::MAX));
        let saved_count = finchway_storage::load_state(&path.join("count.json"), 1);
        assert_eq!(saved_count.unwrap(), Some(7));
    }
}
