//! Reads the `relay-lists.bin` of release 0.1.0.
//!
//! Its signatures cover the old encoding, so its lists serve this node until their authorities have
//! signed new ones, but are never passed on.

use std::{io, net::SocketAddr, sync::Arc};

use finchway_protocol::{handshake::OnionPublicKey, identity::Identity};
use serde::Deserialize;

use crate::{
    ExitPolicy, RelayDetails, RelayRecord, Roles,
    codec::{decode_value, encode_value},
    family::FamilyId,
    list::{Body, Entry, Header, SignedList, Slot, hash_slots},
};

pub const FILE_PREFIX: &[u8] = b"finchway relay lists 1\n";
const SIGNATURE_CONTEXT: &str = "relay list 1";

type Record = (
    Identity,
    Vec<SocketAddr>,
    OnionPublicKey,
    Roles,
    ExitPolicy,
    Option<FamilyId>,
);
/// The index of an enum variant, of which a file has only one.
type Variant = u32;

/// An update to a node without lists: it has every record inline, and every slot whole.
#[derive(Deserialize)]
struct File {
    _reference_authority: Option<Identity>,
    records: Vec<(Variant, Record)>,
    lists: Vec<List>,
}

#[derive(Deserialize)]
struct List {
    header: Header,
    signature: Vec<u8>,
    slots: Vec<SlotChange>,
}

#[derive(Deserialize)]
struct SlotChange {
    _skip_count: u32,
    age_seconds: u64,
    _variant: Variant,
    assigned_seconds: u64,
    /// The index of the record, the weight and the first listed hour.
    entry: Option<(usize, u32, u32)>,
}

pub fn decode_lists(content: &[u8]) -> io::Result<Vec<SignedList>> {
    let file: File = decode_value(content)?;
    let records: Vec<_> = file
        .records
        .into_iter()
        .map(|(_, record)| (convert_record(record.clone()), record))
        .collect();
    let lists: Option<_> = file
        .lists
        .iter()
        .map(|list| convert_list(list, &records))
        .collect();
    lists.ok_or_else(|| io::Error::other("a list does not match its signature"))
}

fn convert_record(
    (identity, addresses, onion_key, roles, exit_policy, family): Record,
) -> Arc<RelayRecord> {
    Arc::new(RelayRecord {
        identity,
        addresses,
        onion_key,
        roles,
        exit_policy,
        family,
        details: RelayDetails::default(),
    })
}

fn convert_list(list: &List, records: &[(Arc<RelayRecord>, Record)]) -> Option<SignedList> {
    let header = list.header;
    let (mut slots, mut signed_slots) = (Vec::new(), Vec::new());
    for change in &list.slots {
        let changed_at = header.signed_at.checked_sub(change.age_seconds)?;
        let assigned_at = changed_at.checked_sub(change.assigned_seconds)?;
        let (entry, signed_entry) = match change.entry {
            Some((index, weight, hour)) => {
                let (record, signed_record) = records.get(index)?;
                (
                    Some(Entry::new(record.clone(), weight, hour)),
                    Some((signed_record, weight, hour)),
                )
            }
            None => (None, None),
        };
        slots.push(Slot {
            changed_at,
            assigned_at,
            entry,
        });
        signed_slots.push((changed_at, assigned_at, signed_entry));
    }
    let is_valid = hash_slots(&signed_slots).0 == header.slots_hash
        && header.authority.verify_signature(
            SIGNATURE_CONTEXT,
            &encode_value(&header),
            &list.signature,
        );
    is_valid.then(|| SignedList {
        header,
        signed_header: None,
        shares: Arc::default(),
        body: Arc::new(Body::new(slots)),
    })
}
