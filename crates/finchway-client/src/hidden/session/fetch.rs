//! Fetches a service's descriptor from its stores.

use std::{sync::Arc, time::Duration};

use finchway_directory::hidden::{Day, DescriptorContents, OpenError, ServiceName, StoreAnswer};
use finchway_protocol::{
    frame::CircuitPurpose, handshake::OnionKey, hop::HopRole, identity::Identity,
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::time::timeout;

use crate::{
    error::StreamError,
    hidden::{
        HiddenNode,
        client_routes::{Avoidance, ClientPath, FailedHop, list_identities},
    },
};

/// A store that has not answered by then may be paused, so the client asks the next one as well.
const STORE_STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Each day has its own revisions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct DescriptorVersion {
    day: Day,
    revision: u64,
    /// Orders the descriptors of all days. A service of release 0.4 has none.
    sequence_number: Option<u64>,
}

impl DescriptorVersion {
    fn new(name: &ServiceName, day: Day, revision: u64) -> Self {
        Self {
            day,
            revision,
            sequence_number: name.decode_revision(day, revision),
        }
    }

    /// The first descriptor of a day is sealed before the last ones of the previous day.
    fn is_sealed_after(self, other: Self) -> bool {
        (self.sequence_number.zip(other.sequence_number))
            .map_or(self > other, |(number, other_number)| number > other_number)
    }
}

pub struct FetchedDescriptor {
    pub contents: DescriptorContents,
    pub version: DescriptorVersion,
    /// Its store may have returned with an old disk, so a newer descriptor may exist.
    pub is_provisional: bool,
}

/// The answers of one fetch. Provisional ones are no evidence against a service or a client's key.
struct AnswerTally {
    day: Day,
    /// Of the latest descriptor that has listed the client's key. An earlier one cannot revoke that.
    authorized_version: Option<DescriptorVersion>,
    miss_count: usize,
    rejection_count: usize,
    /// The highest revision that does not list the client's key.
    rejection_revision: u64,
    has_provisional_answer: bool,
    /// A usable descriptor: the one that is not provisional, or else the highest revision.
    best: Option<FetchedDescriptor>,
}

impl AnswerTally {
    fn new(day: Day, authorized_version: Option<DescriptorVersion>) -> Self {
        Self {
            day,
            authorized_version,
            miss_count: 0,
            rejection_count: 0,
            rejection_revision: 0,
            has_provisional_answer: false,
            best: None,
        }
    }

    fn add_answer(
        &mut self,
        answer: StoreAnswer,
        name: &ServiceName,
        client_key: Option<&OnionKey>,
    ) {
        let (day, is_provisional) = (self.day, answer.is_provisional);
        let opened =
            (answer.descriptor).map(|held| (held.get_revision(), held.open(name, client_key)));
        match opened {
            Some((revision, Ok(_))) if revision < self.rejection_revision => {}
            Some((revision, Ok(contents))) => {
                let version = DescriptorVersion::new(name, day, revision);
                if !is_provisional || (self.best.as_ref()).is_none_or(|best| version > best.version)
                {
                    self.best = Some(FetchedDescriptor {
                        contents,
                        version,
                        is_provisional,
                    });
                }
            }
            _ if is_provisional => self.has_provisional_answer = true,
            Some((revision, Err(OpenError::NotAuthorized)))
                if self.authorized_version.is_some_and(|version| {
                    !DescriptorVersion::new(name, day, revision).is_sealed_after(version)
                }) =>
            {
                self.has_provisional_answer = true;
            }
            Some((revision, Err(OpenError::NotAuthorized))) => {
                self.rejection_count += 1;
                self.rejection_revision = self.rejection_revision.max(revision);
            }
            _ => self.miss_count += 1,
        }
    }

    fn into_result(self, store_count: usize) -> Result<FetchedDescriptor, StreamError> {
        match self.best {
            Some(descriptor) => Ok(descriptor),
            None if self.rejection_count > 0 => Err(StreamError::ServiceNotAuthorized),
            None if 2 * self.miss_count > store_count => Err(StreamError::ServiceNotFound),
            None if self.has_provisional_answer => Err(StreamError::StoresCatchingUp),
            None => Err(StreamError::Unreachable {
                role: HopRole::GatewayOrStore,
            }),
        }
    }
}

impl HiddenNode {
    /// Asks one store at a time, so that each sees only its share of a name's lookups. It fails only
    /// after every store has answered or failed, since a single one may hold the descriptor.
    ///
    /// `attempt_index` selects the first store in the order that `order_seed` fixes for the session, so
    /// that an outdated one does not answer two fetches in a row.
    /// Only attempt 0 ends at a provisional descriptor. A session with streams at stake passes
    /// `authorized_version`: only later revisions count as rejections then, and do not end it early.
    pub(super) async fn fetch_descriptor(
        self: &Arc<Self>,
        path: &ClientPath,
        name: ServiceName,
        client_key: Option<&OnionKey>,
        order_seed: u64,
        attempt_index: usize,
        authorized_version: Option<DescriptorVersion>,
    ) -> Result<FetchedDescriptor, StreamError> {
        let was_outdated = self.shared.subscriber.is_outdated();
        let view = self.get_view()?;
        let day = view.get_day();
        let key = &name.blind(day);
        let stores = order_stores(view.select_stores(day, key), order_seed).into_iter();
        let stores = stores.filter(|store| !self.is_excluded(store));
        let mut stores = Vec::from_iter(stores.filter_map(|store| view.get_relay(&store)));
        let store_count = stores.len();
        if store_count == 0 {
            return Err(StreamError::NoStores);
        }
        stores.rotate_left(attempt_index % store_count);

        let (mut stores, mut requests) = (stores.into_iter(), FuturesUnordered::new());
        let (mut avoidance, mut tally) = (
            Avoidance::default(),
            AnswerTally::new(day, authorized_version),
        );
        loop {
            if let Some(store) = stores.next() {
                let route = self.select_client_route(&view, path, store, &avoidance)?;
                let (relays, third_hop) = (list_identities(&route.relays), route.relays[2].clone());
                avoidance.routes = vec![relays.clone()];
                requests.push(async move {
                    let fetch = async {
                        let circuit = self.obtain_circuit(route, CircuitPurpose::Normal).await?;
                        self.exchange_descriptor(circuit, [&third_hop, store], key, None)
                            .await
                    };
                    (fetch.await).map_err(|failure| FailedHop::find(&relays, failure))
                });
            }
            match timeout(STORE_STALL_TIMEOUT, requests.next()).await {
                Ok(Some(Ok(answer))) => tally.add_answer(answer, &name, client_key),
                Ok(Some(Err(failed_hop))) => avoidance.failed_hops.extend(failed_hop),
                Ok(None) => break,
                Err(_) => {}
            }
            let is_complete = match &tally.best {
                Some(best) => !best.is_provisional || attempt_index == 0 || stores.len() == 0,
                // One store may have a revision from before this key was listed.
                None => tally.rejection_count > 1 && authorized_version.is_none(),
            };
            if is_complete {
                break;
            }
        }
        let result = tally.into_result(store_count);
        // Older lists can lead to other stores, and to the key of another day.
        match result {
            _ if !was_outdated && self.get_view()?.get_day() == day => result,
            Ok(descriptor) => Ok(FetchedDescriptor {
                is_provisional: true,
                ..descriptor
            }),
            Err(_) => Err(StreamError::NoDirectory),
        }
    }
}

/// Returns the best store of each pair in a random order, then the second ones, and so on.
fn order_stores(mut pairs: Vec<Vec<Identity>>, seed: u64) -> Vec<Identity> {
    pairs.shuffle(&mut StdRng::seed_from_u64(seed));
    let mut stores = Vec::new();
    for rank in 0..pairs.iter().map(Vec::len).max().unwrap_or(0) {
        for store in pairs.iter().filter_map(|pair| pair.get(rank)) {
            if !stores.contains(store) {
                stores.push(*store);
            }
        }
    }
    stores
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use finchway_directory::hidden::{ServiceDescriptor, ServiceKey};
    use finchway_protocol::handshake::OnionPublicKey;

    use super::*;

    #[test]
    fn provisional_answers_prove_no_failure_and_yield_to_a_current_descriptor() {
        let (key, other_clients) = (
            ServiceKey::generate(),
            [OnionKey::generate().get_public_key()],
        );
        let seal_descriptor = |revision: u8, clients| {
            let contents = DescriptorContents {
                instance_key: OnionPublicKey([revision; 32]),
                entries: Vec::new(),
                is_withdrawn: false,
            };
            ServiceDescriptor::seal(&key, Day(1), revision.into(), &contents, clients).ok()
        };
        let [first, second] = [1, 2].map(|revision| seal_descriptor(revision, None));
        let [private, revocation] =
            [1, 2].map(|revision| seal_descriptor(revision, Some(&other_clients)));
        // Each case has the answers of three stores with their `is_provisional`, and the expected revision.
        for (answers, expected) in [
            (
                [(&None, false), (&None, false), (&None, true)],
                Err(StreamError::ServiceNotFound),
            ),
            (
                [(&None, false), (&None, true), (&None, true)],
                Err(StreamError::StoresCatchingUp),
            ),
            (
                [(&private, false), (&private, false), (&second, false)],
                Ok(2),
            ),
            (
                [(&revocation, false), (&first, false), (&None, true)],
                Err(StreamError::ServiceNotAuthorized),
            ),
            ([(&private, true); 3], Err(StreamError::StoresCatchingUp)),
            ([(&None, false), (&None, false), (&first, true)], Ok(1)),
            ([(&first, true), (&second, true), (&first, true)], Ok(2)),
            ([(&None, true), (&second, true), (&first, false)], Ok(1)),
        ] {
            let mut tally = AnswerTally::new(Day(1), None);
            for (descriptor, is_provisional) in answers {
                let descriptor = descriptor.clone();
                tally.add_answer(
                    StoreAnswer {
                        descriptor,
                        is_provisional,
                    },
                    &key.get_name(),
                    None,
                );
            }
            let result = tally.into_result(answers.len());
            assert_eq!(
                result.map(|fetched| fetched.contents.instance_key.0[0]),
                expected
            );
        }
    }

    #[test]
    fn only_a_later_revision_revokes_an_authorized_key() {
        let (key, other_clients) = (
            ServiceKey::generate(),
            [OnionKey::generate().get_public_key()],
        );
        let contents = DescriptorContents {
            instance_key: OnionPublicKey([1; 32]),
            entries: Vec::new(),
            is_withdrawn: false,
        };
        let name = key.get_name();
        let encode = |day, number| name.encode_revision(Day(day), number);
        // Each case has the authorized revision of day 1. The first four are of release 0.4.
        for (authorized_revision, day, revision, expected_error) in [
            (5, Day(1), 4, StreamError::StoresCatchingUp),
            (5, Day(0), 9, StreamError::StoresCatchingUp),
            (5, Day(1), 6, StreamError::ServiceNotAuthorized),
            (5, Day(2), 1, StreamError::ServiceNotAuthorized),
            (5, Day(2), encode(2, 1), StreamError::ServiceNotAuthorized),
            (
                encode(1, 5),
                Day(2),
                encode(2, 4),
                StreamError::StoresCatchingUp,
            ),
            (
                encode(1, 5),
                Day(2),
                encode(2, 6),
                StreamError::ServiceNotAuthorized,
            ),
        ] {
            let authorized_version = DescriptorVersion::new(&name, Day(1), authorized_revision);
            let mut tally = AnswerTally::new(day, Some(authorized_version));
            let descriptor =
                ServiceDescriptor::seal(&key, day, revision, &contents, Some(&other_clients));
            let answer = StoreAnswer {
                descriptor: descriptor.ok(),
                is_provisional: false,
            };
            tally.add_answer(answer, &key.get_name(), None);
            assert_eq!(tally.into_result(6).err(), Some(expected_error));
        }
    }

    #[test]
    fn second_fetch_of_a_session_starts_at_another_store() {
        let pairs = [[1, 4], [2, 5], [3, 6]].map(|pair| pair.map(|byte| Identity([byte; 32])));
        for seed in 0..200 {
            let [first, second] = [0, 1].map(|attempt_index| {
                order_stores(pairs.map(Vec::from).into(), seed)[attempt_index]
            });
            assert_ne!(first, second);
        }
    }

    /// An authority can choose the stores of only those pairs whose seeds it has seen. It must not
    /// get every first request by that, nor a second one before each other pair has had its first.
    #[test]
    fn every_pair_can_come_first_and_precedes_the_second_store_of_any_other() {
        let pairs = [[1, 4], [2, 5], [3, 1]].map(|pair| pair.map(|byte| Identity([byte; 32])));
        let mut first_stores = HashSet::new();
        for seed in 0..200 {
            let stores = order_stores(pairs.map(Vec::from).into(), seed);
            let mut bytes = Vec::from_iter(stores.iter().map(|store| store.0[0]));
            first_stores.insert(bytes[0]);
            bytes[..3].sort();
            bytes[3..].sort();
            assert_eq!(bytes, [1, 2, 3, 4, 5]);
        }
        assert_eq!(first_stores, HashSet::from([1, 2, 3]));
    }
}
