//! Hidden services' names, key files and descriptors.

use std::{fs, os::unix::fs::PermissionsExt};

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use finchway_protocol::{
    handshake::{OnionKey, OnionPublicKey},
    identity::Identity,
    service::{GatewayEntry, GatewayHandle, MAX_GATEWAY_ENTRIES},
};
use finchway_storage::StorageError;
use tempfile::TempDir;

use crate::{codec::encode_value, hidden::*};

const DAY: Day = Day(20_000);
/// The first public key of RFC 8032, and the label that Tor's test suite expects for it.
const PUBLIC_KEY: &str = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
const LABEL: &str = "25njqamcweflpvkl73j4szahhihoc4xt3ktcgjnpaingr5yhkenl5sid";
/// The SHA-512 hash of that key's seed.
const EXPANDED_KEY: &str = "357c83864f2833cb427a2ef1c00a013cfdff2768d980c0a3a520f006904de90f\
                            9b4f0afe280b746a778684e75442502057b7473a03f08f96f5a38e9287e01f8f";

fn create_contents(entry_count: usize) -> DescriptorContents {
    let create_entry = |index| GatewayEntry {
        gateway: Identity(rand::random()),
        handle: GatewayHandle(rand::random()),
        group: index as u8 % 2,
    };
    DescriptorContents {
        instance_key: OnionKey::generate().get_public_key(),
        entries: (0..entry_count).map(create_entry).collect(),
        is_withdrawn: false,
    }
}

#[test]
fn name_has_the_encoding_of_tor_and_parses_as_people_type_it() {
    let name = ServiceName::from_bytes(hex::FromHex::from_hex(PUBLIC_KEY).unwrap()).unwrap();
    let hostname = format!("{LABEL}.finch");
    assert_eq!(name.to_string(), hostname);
    for text in [
        hostname.to_uppercase(),
        format!("www.{hostname}."),
        format!(" {hostname}\r\n"),
    ] {
        assert_eq!(text.parse(), Ok(name), "{text}");
    }
    for host in [
        "",
        "é.finch",
        "ééééé",
        "home.finch",
        LABEL,
        &format!("a{hostname}"),
    ] {
        assert_eq!(ServiceName::parse_host(host), None, "{host}");
    }
    for (character, expected) in [
        ("3", NameError::ChecksumMismatch),
        ("1", NameError::InvalidCharacter),
        ("é", NameError::InvalidCharacter),
    ] {
        let host = hostname.replacen('2', character, 1);
        assert_eq!(ServiceName::parse_host(&host), Some(Err(expected)));
    }
}

#[test]
fn key_of_small_order_or_with_a_torsion_component_is_no_name() {
    let check_point =
        |point: curve25519_dalek::EdwardsPoint| ServiceName::from_bytes(point.compress().0).is_ok();
    for (index, torsion) in EIGHT_TORSION.into_iter().enumerate() {
        assert!(!check_point(torsion));
        assert_eq!(check_point(ED25519_BASEPOINT_POINT + torsion), index == 0);
    }
}

#[test]
fn descriptor_verifies_only_unaltered_and_under_the_key_of_its_day() {
    let (key, contents) = (ServiceKey::generate(), create_contents(MAX_GATEWAY_ENTRIES));
    let (name, other_name) = (key.get_name(), ServiceKey::generate().get_name());
    let sealed = ServiceDescriptor::seal(&key, DAY, 7, &contents, None).unwrap();
    let (bytes, blinded_key) = (*sealed.as_bytes(), name.blind(DAY));
    assert_eq!(
        BlindedKey::parse_host(&blinded_key.to_host()),
        Some(blinded_key)
    );
    let descriptor = ServiceDescriptor::verify(&bytes, &blinded_key).unwrap();
    assert_eq!(descriptor.get_revision(), 7);
    for client_key in [None, Some(&OnionKey::generate())] {
        assert_eq!(descriptor.open(&name, client_key).as_ref(), Ok(&contents));
    }
    assert_eq!(
        descriptor.open(&other_name, None),
        Err(OpenError::Malformed)
    );

    for other_key in [name.blind(Day(DAY.0 + 1)), other_name.blind(DAY)] {
        assert!(ServiceDescriptor::verify(&bytes, &other_key).is_err());
    }
    assert!(ServiceDescriptor::verify(&bytes[1..], &blinded_key).is_err());
    assert!(ServiceDescriptor::verify(&[&bytes[..], &[0]].concat(), &blinded_key).is_err());
    for index in 0..DESCRIPTOR_SIZE {
        let mut altered = bytes;
        altered[index] ^= 1;
        assert!(ServiceDescriptor::verify(&altered, &blinded_key).is_err());
    }
}

#[test]
fn private_descriptor_opens_only_with_a_listed_key() {
    let (key, contents) = (ServiceKey::generate(), create_contents(4));
    let clients = [(); MAX_AUTHORIZED_CLIENTS + 1].map(|()| OnionKey::generate());
    let public_keys = clients.each_ref().map(OnionKey::get_public_key);
    let seal = |keys: &[_]| ServiceDescriptor::seal(&key, DAY, 1, &contents, Some(keys));
    for count in [0, 1, MAX_AUTHORIZED_CLIENTS] {
        let descriptor = seal(&public_keys[..count]).unwrap();
        let open = |client| descriptor.open(&key.get_name(), client);
        assert_eq!(open(None), Err(OpenError::NotAuthorized));
        for (index, client) in clients.iter().enumerate() {
            let expected = (index < count).then(|| contents.clone());
            assert_eq!(open(Some(client)), expected.ok_or(OpenError::NotAuthorized));
        }
    }
    assert_eq!(seal(&public_keys), Err(SealError::TooManyClients(17)));
    assert!(seal(&[public_keys[0]; 17]).is_ok());
    assert_eq!(
        seal(&[OnionPublicKey([0; 32])]),
        Err(SealError::InvalidClientKey)
    );
}

#[test]
fn descriptors_share_no_bytes_that_would_link_days_or_reveal_contents() {
    let (key, contents) = (ServiceKey::generate(), create_contents(4));
    let seal = |day| {
        *ServiceDescriptor::seal(&key, day, 1, &contents, None)
            .unwrap()
            .as_bytes()
    };
    let (first, repeated, next) = (seal(DAY), seal(DAY), seal(Day(DAY.0 + 1)));
    let share_bytes = |left: &[u8], right: &[u8]| {
        (left.windows(16)).any(|window| right.windows(16).any(|other| window == other))
    };
    let secrets = encode_value(&(
        key.get_name().as_bytes(),
        contents.instance_key,
        &contents.entries,
    ));
    assert!(!share_bytes(&secrets, &first));
    assert!(!share_bytes(&first, &next));
    // The version, the blinded key and the revision precede the salt.
    assert!(!share_bytes(&first[41..], &repeated));
}

#[test]
fn signed_descriptor_with_too_many_entries_is_malformed() {
    let (key, contents) = (
        ServiceKey::generate(),
        create_contents(MAX_GATEWAY_ENTRIES + 1),
    );
    let result = ServiceDescriptor::seal(&key, DAY, 1, &contents, None);
    assert_eq!(result, Err(SealError::TooManyEntries(7)));
    let bytes = encode_value(&(contents.instance_key, contents.entries));
    let descriptor = ServiceDescriptor::seal_bytes(&key, DAY, 1, bytes, None).unwrap();
    assert_eq!(
        descriptor.open(&key.get_name(), None),
        Err(OpenError::Malformed)
    );
}

#[test]
fn key_file_of_version_1_keeps_its_hostname_and_a_damaged_one_stays_unchanged() {
    let (directory, name) = (TempDir::new().unwrap(), "Home".parse().unwrap());
    let path = directory.path().join("service-home.key");
    let load_key = || ServiceKey::load_or_create(directory.path(), &name).map(|key| key.get_name());
    assert_eq!(load_key().unwrap(), load_key().unwrap());
    assert_eq!(
        fs::metadata(&path).unwrap().permissions().mode() & 0o777,
        0o600
    );

    let content = format!(
        r#"{{"version":1,"state":{{"hostname":"{LABEL}.finch","expanded_key":"{EXPANDED_KEY}"}}}}"#
    );
    fs::write(&path, format!("\u{feff}{content}\r\n")).unwrap();
    assert_eq!(load_key().unwrap().to_label(), LABEL);
    for damaged in [&content.replace("7c83", "7c84"), &content[..90], ""] {
        fs::write(&path, damaged).unwrap();
        assert!(matches!(load_key(), Err(StorageError::DamagedKey { .. })));
        assert_eq!(fs::read_to_string(&path).unwrap(), damaged);
    }
    fs::write(&path, content.replace(":1,", ":2,")).unwrap();
    assert!(matches!(
        load_key(),
        Err(StorageError::UnsupportedVersion { .. })
    ));
}

#[test]
fn client_keys_and_their_assignments_are_kept() {
    let (directory, name) = (TempDir::new().unwrap(), "home".parse::<KeyName>().unwrap());
    let path = directory.path();
    assert!(load_client_key(path, &name).unwrap().is_none());
    let key = load_or_create_client_key(path, &name).unwrap();
    let loaded_key = load_client_key(path, &name).unwrap().unwrap();
    assert_eq!(loaded_key.as_bytes(), key.as_bytes());
    let public_key = ClientPublicKey(key.get_public_key());
    assert_eq!(
        format!(" {public_key}\n").to_uppercase().parse(),
        Ok(public_key)
    );
    for text in ["", PUBLIC_KEY, LABEL, &"a".repeat(52)] {
        assert!(text.parse::<ClientPublicKey>().is_err(), "{text}");
    }
    for text in ["", "../identity", "a.b", "é", &"a".repeat(65)] {
        assert!(text.parse::<KeyName>().is_err(), "{text}");
    }

    let mut assignments = KeyAssignments::load(path).unwrap();
    let assignment = KeyAssignment {
        key_name: name,
        allow_any_program: true,
    };
    (assignments.0).insert(ServiceKey::generate().get_name(), assignment);
    assignments.save(path).unwrap();
    assert_eq!(KeyAssignments::load(path).unwrap(), assignments);
}
