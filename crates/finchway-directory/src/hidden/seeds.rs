//! The daily random values that decide which relays store a descriptor.
//!
//! Each authority commits to a seed for day D during the first half of D−2, and reveals it on D−1.
//! A value is the hash of two authorities' seeds, so no single authority can choose one.

use std::collections::BTreeMap;

use aws_lc_rs::digest::{SHA256, digest};
use finchway_protocol::identity::{Identity, IdentityKey};
use serde::{Deserialize, Serialize};

use super::Day;
use crate::{
    codec::{deserialize_bounded, encode_value},
    list::SignedList,
    secret::derive_secret,
    settings::MAX_AUTHORITIES,
    time::UnixTime,
};

const COMMIT_LEAD_DAYS: u64 = 2;
const REVEAL_LEAD_DAYS: u64 = 1;
/// A list covers yesterday, today and the days that have commitments. Replaced authorities keep their
/// shares of those days.
const MAX_SHARE_COUNT: usize = 2 * MAX_AUTHORITIES * (2 + COMMIT_LEAD_DAYS as usize);

type Hash = [u8; 32];

/// One authority's seed for one day, or its commitment to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub day: Day,
    pub authority: Identity,
    pub value: ShareValue,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShareValue {
    Commitment(Hash),
    Seed([u8; 32]),
}

impl Share {
    /// Derives the seed from `key`, so an authority that has lost its disk keeps its commitments.
    fn create(key: &IdentityKey, day: Day, is_revealed: bool) -> Self {
        let label = encode_value(&("store seed", day));
        let mut share = Self {
            day,
            authority: key.get_identity(),
            value: ShareValue::Seed(*derive_secret(key.as_seed(), &label)),
        };
        if !is_revealed {
            share.value = ShareValue::Commitment(share.compute_commitment());
        }
        share
    }

    fn compute_commitment(&self) -> Hash {
        match self.value {
            ShareValue::Commitment(hash) => hash,
            ShareValue::Seed(seed) => {
                hash_value(&("finchway seed commitment 1", self.day, self.authority, seed))
            }
        }
    }

    fn get_seed(&self) -> Option<[u8; 32]> {
        match self.value {
            ShareValue::Commitment(_) => None,
            ShareValue::Seed(seed) => Some(seed),
        }
    }

    fn get_key(&self) -> (Day, Identity) {
        (self.day, self.authority)
    }
}

/// The shares that follow the header of one list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shares(
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_SHARE_COUNT>")] pub Vec<Share>,
);

impl Shares {
    /// Returns the shares for the list that `key` signs at `now`. `lists` are the latest of all
    /// authorities, the signer included.
    pub fn create(
        key: &IdentityKey,
        lists: &[SignedList],
        majority: usize,
        now: UnixTime,
        day_seconds: u64,
    ) -> Self {
        let today = Day::from_time(now, day_seconds);
        let days = today.0.saturating_sub(1)..=today.0 + COMMIT_LEAD_DAYS;
        let own_shares = days
            .clone()
            .map(|number| Share::create(key, Day(number), number <= today.0 + REVEAL_LEAD_DAYS));
        let tally = Tally::new(lists);
        let previous_shares = (lists.iter())
            .filter(|list| list.header.authority == key.get_identity())
            .flat_map(|list| list.shares.0.iter().copied());
        // The half day between this deadline and the first revealed seed exceeds any clock skew.
        let is_in_time = |share: &Share| {
            let start = share.day.get_earlier_start(COMMIT_LEAD_DAYS, day_seconds);
            now < start.saturating_add(day_seconds / 2)
        };
        let new_shares = lists.iter().flat_map(|list| {
            let shares = list.shares.0.iter().copied();
            shares.filter(|share| share.authority == list.header.authority && is_in_time(share))
        });
        // The first commitment of each authority stays.
        let mut shares = BTreeMap::new();
        for share in own_shares
            .chain(previous_shares)
            .chain(tally.iter_agreed_shares(majority))
            .chain(new_shares)
            .filter(|share| days.contains(&share.day.0))
        {
            shares
                .entry(share.get_key())
                .or_insert_with(|| tally.reveal_share(share));
        }
        Self(shares.into_values().take(MAX_SHARE_COUNT).collect())
    }
}

/// For each commitment in some lists, its votes and its seed if any of them has that.
struct Tally(BTreeMap<((Day, Identity), Hash), (usize, Share)>);

impl Tally {
    fn new<'a>(lists: impl IntoIterator<Item = &'a SignedList>) -> Self {
        let mut tally = BTreeMap::new();
        for list in lists {
            // A list has one vote on each share, however often it names it.
            let votes = list.shares.0.iter().map(|share| (share.get_key(), *share));
            for (key, share) in BTreeMap::from_iter(votes) {
                let entry = tally.entry((key, share.compute_commitment()));
                let (vote_count, known_share) = entry.or_insert((0, share));
                *vote_count += 1;
                if share.get_seed().is_some() {
                    *known_share = share;
                }
            }
        }
        Self(tally)
    }

    /// Sorted by day and authority.
    fn iter_agreed_shares(&self, majority: usize) -> impl Iterator<Item = Share> {
        (self.0.values())
            .filter(move |(vote_count, _)| *vote_count >= majority)
            .map(|(_, share)| *share)
    }

    fn reveal_share(&self, share: Share) -> Share {
        let known_share = self.0.get(&(share.get_key(), share.compute_commitment()));
        (known_share.map(|(_, known_share)| *known_share))
            .filter(|known_share| known_share.get_seed().is_some())
            .unwrap_or(share)
    }
}

/// The values of each day, one for each pair of authorities whose seeds are known.
#[derive(Debug, Default)]
pub struct DailyValues(BTreeMap<Day, Vec<Hash>>);

impl DailyValues {
    pub fn from_lists(lists: &[&SignedList], majority: usize) -> Self {
        let tally = Tally::new(lists.iter().copied());
        let shares = Vec::from_iter(tally.iter_agreed_shares(majority));
        let days = shares.chunk_by(|first, second| first.day == second.day);
        // Paired with itself, an authority would choose the value. Only a sole authority may.
        let days = days.filter(|shares| shares.len() > 1 || majority == 1);
        let values = days.map(|shares| {
            let pairs = shares.iter().zip(shares.iter().cycle().skip(1));
            let values = pairs.filter_map(|(first, second)| {
                let seeds = (first.get_seed()?, second.get_seed()?);
                Some(hash_value(&("finchway seed pair 1", seeds)))
            });
            (shares[0].day, Vec::from_iter(values))
        });
        Self(values.filter(|(_, values)| !values.is_empty()).collect())
    }

    /// Without a pair, as in a network's first two days, returns one value that anybody can predict.
    pub fn get_values(&self, day: Day) -> Vec<Hash> {
        let create_fallback = || vec![hash_value(&("finchway fallback value 1", day))];
        self.0.get(&day).cloned().unwrap_or_else(create_fallback)
    }
}

pub fn hash_value(value: &impl Serialize) -> Hash {
    let hash = digest(&SHA256, &encode_value(value)).as_ref().try_into();
    hash.expect("a SHA-256 hash has 32 bytes")
}
