//! One authority's signed list of relays.
//!
//! A list is an array of slots. A relay keeps its slot while it is listed, and each slot has the
//! time of its last change. So the current list alone yields a diff from any earlier list, and no
//! node stores a history.

use std::{net::IpAddr, sync::Arc};

use aws_lc_rs::digest::{Context, SHA256};
use finchway_protocol::identity::{Identity, IdentityKey};
use serde::{Deserialize, Serialize};

use crate::{
    RelayRecord,
    codec::{UnknownFields, compute_encoded_size, encode_value},
    hidden::seeds::Shares,
    signed::SignedBytes,
    time::{LIST_LIFETIME_SECONDS, MAX_CLOCK_SKEW_SECONDS, UnixTime},
};

pub const MAX_RELAYS: usize = 100_000;
/// The bytes per second that one unit of weight stands for.
pub const WEIGHT_UNIT: u64 = 1000;
pub const SIGNATURE_CONTEXT: &str = "relay list 2";
/// The relay must not be used as an exit.
pub const BAD_EXIT_FLAG: u32 = 1;
/// The relay has been down too long to become a new guard.
pub const UNSTABLE_FLAG: u32 = 2;
/// The authority could not test the relay's address of that IP version.
pub const UNVERIFIED_IPV4_FLAG: u32 = 4;
pub const UNVERIFIED_IPV6_FLAG: u32 = 8;
/// The entry does not list the relay, but says that the operator has excluded it.
pub const DENIED_FLAG: u32 = 16;
/// The weight is below the claim for lack of a capacity test, for its result, or for the cap on a
/// family. These only inform the operator.
pub const UNTESTED_FLAG: u32 = 32;
pub const TEST_RESULT_FLAG: u32 = 64;
pub const FAMILY_CAP_FLAG: u32 = 128;
/// Hashing in batches keeps the encoded list, 0.6 MB for 6,500 relays, out of memory.
const HASH_BATCH_SLOTS: usize = 128;

pub fn get_unverified_flag(address: IpAddr) -> u32 {
    if address.is_ipv4() {
        UNVERIFIED_IPV4_FLAG
    } else {
        UNVERIFIED_IPV6_FLAG
    }
}

/// An authority's statement about one relay. On the wire, `Record` is an index into a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry<Record = Arc<RelayRecord>> {
    pub record: Record,
    /// The record that `record` replaces, until a majority lists the new one. Without this second
    /// vote, a relay would have no majority while the authorities learn of a change one by one.
    pub previous_record: Option<Record>,
    /// The path selection weight, in multiples of `WEIGHT_UNIT`.
    pub weight: u32,
    /// The start of the weight ramp, in hours since the Unix epoch. An authority that has lost its
    /// disk recovers it from here.
    pub first_listed_hour: u32,
    /// Unknown bits are ignored.
    pub flags: u32,
    pub unknown_fields: UnknownFields,
}

impl<Record> Entry<Record> {
    pub fn new(record: Record, weight: u32, first_listed_hour: u32) -> Self {
        Self {
            record,
            previous_record: None,
            weight,
            first_listed_hour,
            flags: 0,
            unknown_fields: UnknownFields::default(),
        }
    }

    pub fn has_flag(&self, flag: u32) -> bool {
        self.flags & flag != 0
    }

    /// For an entry of a view, returns the record as the authorities list it.
    pub fn get_listed_record(&self) -> &Record {
        self.previous_record.as_ref().unwrap_or(&self.record)
    }

    pub fn iter_records(&self) -> impl Iterator<Item = &Record> {
        [&self.record].into_iter().chain(&self.previous_record)
    }

    /// Returns this entry with its records converted, or `None` if a conversion fails.
    pub fn map_records<'a, T>(
        &'a self,
        mut convert: impl FnMut(&'a Record) -> Option<T>,
    ) -> Option<Entry<T>> {
        Some(Entry {
            record: convert(&self.record)?,
            previous_record: match &self.previous_record {
                Some(record) => Some(convert(record)?),
                None => None,
            },
            weight: self.weight,
            first_listed_hour: self.first_listed_hour,
            flags: self.flags,
            unknown_fields: self.unknown_fields.clone(),
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Slot {
    /// The `signed_at` of the first list in which the slot had this `entry`.
    pub changed_at: UnixTime,
    /// The same, ignoring the weight. Most changes are to the weight, and need not resend the rest.
    pub assigned_at: UnixTime,
    pub entry: Option<Entry>,
}

/// The signed part of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub authority: Identity,
    /// The start of the list's epoch.
    pub signed_at: UnixTime,
    pub slot_count: usize,
    pub slots_hash: [u8; 32],
}

impl Header {
    pub fn is_from_future(&self, now: UnixTime) -> bool {
        self.signed_at > now + MAX_CLOCK_SKEW_SECONDS
    }

    pub fn is_valid(&self, now: UnixTime) -> bool {
        !self.is_from_future(now) && now < self.signed_at + LIST_LIFETIME_SECONDS
    }
}

/// The content of a list. Successive lists with the same content share it.
#[derive(Debug)]
pub struct Body {
    pub slots: Vec<Slot>,
    pub hash: [u8; 32],
    pub encoded_size: usize,
}

impl Body {
    pub fn new(slots: Vec<Slot>) -> Self {
        let (hash, encoded_size) = hash_slots(&slots);
        Self {
            slots,
            hash,
            encoded_size,
        }
    }

    /// Returns `None`, before anything is hashed, if the encoded `slots` exceed `max_size` bytes.
    pub fn with_max_size(slots: Vec<Slot>, max_size: usize) -> Option<Self> {
        slots.iter().try_fold(max_size, |remaining_size, slot| {
            remaining_size.checked_sub(compute_encoded_size(slot))
        })?;
        Some(Self::new(slots))
    }
}

/// Returns the hash and the size of the encoded `slots`.
pub fn hash_slots(slots: &[impl Serialize]) -> ([u8; 32], usize) {
    let mut context = Context::new(&SHA256);
    let mut encoded_size = 0;
    for batch in slots.chunks(HASH_BATCH_SLOTS).map(encode_value) {
        context.update(&batch);
        encoded_size += batch.len();
    }
    let hash = context.finish().as_ref().try_into();
    (hash.expect("a SHA-256 hash has 32 bytes"), encoded_size)
}

/// A list whose signature and hash have been verified.
#[derive(Clone, Debug)]
pub struct SignedList {
    pub header: Header,
    /// `None` for a list from a version 1 file, which this node uses but cannot pass on.
    pub signed_header: Option<SignedBytes>,
    /// Signed after `header`. Empty in a list of release 0.3.0 or earlier.
    pub shares: Arc<Shares>,
    pub body: Arc<Body>,
}

impl SignedList {
    #[cfg(test)]
    pub fn new(slots: Vec<Slot>, signed_at: UnixTime, key: &IdentityKey) -> Self {
        Self::with_shares(slots, Shares::default(), signed_at, key)
    }

    pub fn with_shares(
        slots: Vec<Slot>,
        shares: Shares,
        signed_at: UnixTime,
        key: &IdentityKey,
    ) -> Self {
        let body = Body::new(slots);
        let header = Header {
            authority: key.get_identity(),
            signed_at,
            slot_count: body.slots.len(),
            slots_hash: body.hash,
        };
        Self {
            header,
            signed_header: Some(SignedBytes::new(SIGNATURE_CONTEXT, &(header, &shares), key)),
            shares: Arc::new(shares),
            body: Arc::new(body),
        }
    }

    /// Returns whether other nodes would accept this list at `now`. Only such a list is the base of
    /// a diff, and bars older ones.
    pub fn is_transferable(&self, now: UnixTime) -> bool {
        self.signed_header.is_some() && !self.header.is_from_future(now)
    }

    /// Omits denials.
    pub fn iter_entries(&self) -> impl Iterator<Item = &Entry> {
        self.iter_slot_entries()
            .filter(|entry| !entry.has_flag(DENIED_FLAG))
    }

    pub fn iter_denied_relays(&self) -> impl Iterator<Item = Identity> {
        let denials = self
            .iter_slot_entries()
            .filter(|entry| entry.has_flag(DENIED_FLAG));
        denials.map(|entry| entry.record.identity)
    }

    fn iter_slot_entries(&self) -> impl Iterator<Item = &Entry> {
        self.body
            .slots
            .iter()
            .filter_map(|slot| slot.entry.as_ref())
    }
}

pub fn find_list<'a>(lists: &'a [SignedList], authority: &Identity) -> Option<&'a SignedList> {
    lists
        .iter()
        .find(|list| list.header.authority == *authority)
}

/// Returns the latest `signed_at` that `majority` of `lists` have reached.
pub fn find_majority_time<'a>(
    lists: impl Iterator<Item = &'a SignedList>,
    majority: usize,
) -> Option<UnixTime> {
    select_majority_value(lists.map(|list| list.header.signed_at), majority)
}

/// Returns the highest value that `majority` of `values` reach, so that a minority cannot raise it.
pub fn select_majority_value<T: Ord>(
    values: impl Iterator<Item = T>,
    majority: usize,
) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(majority - 1)
}
