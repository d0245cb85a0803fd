//! `finchway network`: prints a network's file, and signs its successor.

use std::{io::Write, path::Path};

use anyhow::{Context, Result, ensure};
use atomic_write_file::AtomicWriteFile;
use finchway_config::NetworkFile;
use finchway_directory::{
    AuthorityAddress, DirectorySettings, RelaySummary, Role, Successor, has_edited_identities,
    is_private_address, load_current_settings, load_shared_authorities,
};
use finchway_storage::{load_identity_key, load_state, store_state};

use crate::{
    config::read_directory_settings,
    status::{StatusDetails, fetch_relays, fetch_report},
};

/// Holds the last successor that this authority has signed.
const SIGNED_FILE_NAME: &str = "signed-successor.json";
const SIGNED_FILE_VERSION: u32 = 1;

/// Enough for some to remain after a year, in a file of under 10 kB.
const MAX_FALLBACK_CACHE_COUNT: usize = 64;

pub fn format_network_file(config_path: &Path, has_caches: bool) -> Result<String> {
    let (data_directory, settings) = read_directory_settings(config_path)?;
    let settings = load_current_settings(settings, &data_directory)?;
    let relays = match has_caches {
        true => fetch_relays(&data_directory)?,
        false => Vec::new(),
    };
    Ok(NetworkFile::format_with_caches(
        settings,
        select_caches(relays),
    ))
}

/// Prefers the ports that most firewalls pass, and then the order of `relays`.
fn select_caches(mut relays: Vec<RelaySummary>) -> Vec<AuthorityAddress> {
    relays.retain(|relay| relay.roles.contains(&Role::Guard));
    relays.sort_by_key(|relay| !relay.is_guard_eligible);
    let mut caches = Vec::from_iter(relays.iter().flat_map(|relay| {
        (relay.addresses.iter()).map(|&address| AuthorityAddress {
            address,
            identity: relay.identity,
        })
    }));
    caches.sort_by_key(|cache| !matches!(cache.address.port(), 80 | 443));
    caches.truncate(MAX_FALLBACK_CACHE_COUNT);
    caches
}

/// Adds the signature of the authority of `config_path` to `path`, and returns the next step.
pub fn sign_network_file(config_path: &Path, path: &Path) -> Result<String> {
    let (data_directory, settings) = read_directory_settings(config_path)?;
    let shared_authorities = load_shared_authorities(settings.clone(), &data_directory)?;
    let current = load_current_settings(settings, &data_directory)?;
    let key = load_identity_key(&data_directory)?
        .with_context(|| format!("{data_directory:?} has no identity.key"))?;
    let identity = key.get_identity();
    ensure!(
        current.is_authority(&identity),
        "only a present authority can sign a successor, and {identity} is not one"
    );
    // No other node would know the successor's predecessors.
    ensure!(
        !has_edited_identities(&current, &data_directory),
        "the configuration in {config_path:?} names other authorities than at the last start; \
         restore the present ones there, and edit them only in a copy of the network file"
    );
    let allows_private_addresses = current.testing_network
        || (current.authorities.iter()).all(|server| is_private_address(server.address.ip()))
        || (shared_authorities.iter()).any(|server| is_private_address(server.address.ip()));
    let draft = NetworkFile::load_draft(path, allows_private_addresses)?;
    ensure!(
        draft.authorities != current.authorities || draft.authorities != shared_authorities,
        "{path:?} has the authorities that are already in effect; edit them in a copy of the network file"
    );
    let unsigned = Successor::new(&current, draft.authorities.clone());
    let mut successor = Successor {
        serial: draft.serial.max(unsigned.serial),
        signatures: draft.signatures,
        ..unsigned.clone()
    };
    // The first signer chooses the serial. One with inline authorities may not know theirs, but the
    // nodes that it serves do.
    if successor.count_missing_signatures() == unsigned.count_missing_signatures() {
        let next_serial = fetch_reported_serial(&data_directory).saturating_add(1);
        successor.serial = unsigned.serial.max(next_serial);
    }
    record_signature(&data_directory.join(SIGNED_FILE_NAME), &current, &successor)?;
    successor.add_signature(&key);

    let mut report = format!("Signed serial {} with these changes:\n", successor.serial);
    let replaced_authorities =
        (current.successor.as_ref()).map_or(&current.authorities, |previous| &previous.authorities);
    for (verb, servers, others) in [
        ("remove", replaced_authorities, &draft.authorities),
        ("add", &draft.authorities, &shared_authorities),
    ] {
        for server in servers.iter().filter(|server| !others.contains(server)) {
            report += &format!("  {verb:7}{} at {}\n", server.identity, server.address);
        }
    }
    report += &match successor.count_missing_signatures() {
        0 => "A majority has signed. Make this file the network_file of a present authority, and reload it.".to_owned(),
        missing_count => format!("Signatures still needed: {missing_count}. Pass the file to another authority's operator."),
    };
    let settings = DirectorySettings {
        authorities: draft.authorities,
        successor: Some(successor),
        ..current
    };
    let text = NetworkFile::format_with_caches(settings, draft.fallback_caches);
    AtomicWriteFile::open(path)
        .and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.commit()))
        .with_context(|| format!("cannot write {path:?}"))?;
    Ok(report)
}

/// Returns 0 if the authority is not running.
fn fetch_reported_serial(data_directory: &Path) -> u32 {
    match fetch_report(data_directory).map(|report| report.details) {
        Ok(StatusDetails::Authority(status)) => status.reported_network_serial,
        _ => 0,
    }
}

/// Fails if the authority has signed another successor of the same authorities. Any two majorities
/// share an authority, so two complete ones, which would split the network, cannot arise.
fn record_signature(path: &Path, current: &DirectorySettings, successor: &Successor) -> Result<()> {
    if let Some(signed) = load_state::<Successor>(path, SIGNED_FILE_VERSION)? {
        ensure!(
            signed.serial <= current.get_serial()
                || signed.predecessors != successor.predecessors
                || AuthorityAddress::are_equal_sets(&signed.authorities, &successor.authorities),
            "this authority has already signed other authorities as serial {}, and loading both \
             files would split the network; if no node will ever load the other file, delete \
             {path:?} and sign again",
            signed.serial
        );
    }
    let unsigned = Successor {
        signatures: Vec::new(),
        ..successor.clone()
    };
    Ok(store_state(path, SIGNED_FILE_VERSION, &unsigned)?)
}
