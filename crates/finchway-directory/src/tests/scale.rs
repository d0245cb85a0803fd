//! Download sizes and CPU times for a generated network.

use std::{hint::black_box, sync::Arc, time::Instant};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use super::synthetic::{START, Signer, create_record, create_signers, create_store};
use crate::{
    ExitPolicy, NetworkView, Role, Roles,
    authority::weights::{Claim, assign_weights},
    list::SignedList,
    message::{decode_frame, encode_message},
    store::ListStore,
    time::{DAY_SECONDS, HOUR_SECONDS, UnixTime},
    update::{KnownLists, Update},
};

/// The shares of the relays that change in one hour.
const REPLACED_SHARE: f64 = 0.02;
const REWEIGHTED_SHARE: f64 = 0.1;
const REKEYED_SHARE: f64 = 1.0 / 168.0;
const UPDATES_PER_HOUR: u64 = 4;

/// A network in which 40% of the relays are dual-stack, half have a family, a fifth are exits, and
/// a tenth of the exits have their own policy of 40 rules. Each has a nickname and a contact.
struct GeneratedNetwork {
    rng: StdRng,
    now: UnixTime,
    claims: Vec<Claim>,
    signers: Vec<Signer>,
    store: Arc<ListStore>,
}

impl GeneratedNetwork {
    fn new(relay_count: usize, authority_count: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let claims: Vec<_> = (0..relay_count).map(|_| generate_claim(&mut rng)).collect();
        let (mut signers, settings) = create_signers(authority_count);
        // After months, each authority has its own order of slots and its own times of change.
        for signer in &mut signers {
            let mut slots = signer
                .sign_entries(assign_weights(&claims, START, false), START)
                .body
                .slots
                .clone();
            slots.shuffle(&mut rng);
            for slot in &mut slots {
                let ages = [(); 2].map(|()| rng.random_range(0..7 * DAY_SECONDS) / 30 * 30);
                slot.changed_at = START - ages[0].min(ages[1]);
                slot.assigned_at = START - ages[0].max(ages[1]);
            }
            signer.list = Some(SignedList::new(slots, START, &signer.key));
        }
        Self {
            rng,
            now: START,
            claims,
            signers,
            store: create_store(&settings),
        }
    }

    fn advance_one_interval(&mut self) {
        self.now += HOUR_SECONDS / UPDATES_PER_HOUR;
        let rng = &mut self.rng;
        for claim in &mut self.claims {
            let [is_replaced, is_reweighted, is_rekeyed] =
                [REPLACED_SHARE, REWEIGHTED_SHARE, REKEYED_SHARE]
                    .map(|share| rng.random_bool(share / UPDATES_PER_HOUR as f64));
            if is_replaced {
                *claim = generate_claim(rng);
            } else if is_reweighted {
                claim.bandwidth = generate_claim(rng).bandwidth;
            } else if is_rekeyed {
                Arc::make_mut(&mut claim.record).onion_key.0 = rng.random();
            }
        }
        for signer in &mut self.signers {
            signer.sign_entries(assign_weights(&self.claims, self.now, false), self.now);
        }
    }

    fn get_lists(&self) -> Vec<SignedList> {
        self.signers
            .iter()
            .filter_map(|signer| signer.list.clone())
            .collect()
    }

    /// Brings `store` up to date through the wire format, and returns the size of the message.
    fn download_into(&self, store: &ListStore) -> usize {
        let message = encode_message(&Update::new(
            &self.get_lists(),
            &store.get_known_lists(self.now),
        ));
        assert_eq!(
            store.apply_update(decode_frame(&message[4..], usize::MAX).unwrap(), self.now),
            []
        );
        assert_eq!(store.get_view().get_relay_count(), self.claims.len());
        message.len()
    }

    /// Returns the size of a first download, and the total size of the next hour's updates.
    fn measure_sizes(&mut self) -> (usize, usize) {
        let first_size = self.download_into(&self.store);
        let update_sizes = (0..UPDATES_PER_HOUR).map(|_| {
            self.advance_one_interval();
            self.download_into(&self.store)
        });
        let hourly_size = update_sizes.sum();
        println!(
            "{} relays, {} authorities: first download {first_size} B, updates {hourly_size} B per hour",
            self.claims.len(),
            self.signers.len()
        );
        (first_size, hourly_size)
    }
}

fn generate_claim(rng: &mut StdRng) -> Claim {
    let mut record = create_record(rng.random::<u64>() as usize);
    record.roles = Roles {
        exit: rng.random_bool(0.2),
        ..Roles::default()
    };
    if rng.random_bool(0.4) {
        record.addresses.push(
            (
                [0x2a01, rng.random(), rng.random(), rng.random(), 0, 0, 0, 1],
                9001,
            )
                .into(),
        );
    }
    record.family = rng
        .random_bool(0.5)
        .then(|| StdRng::seed_from_u64(rng.random_range(0..500)).random());
    let operator = record.family.map_or(rng.random(), |family| {
        StdRng::seed_from_u64(u64::from(family[0]) << 8 | u64::from(family[1])).random::<u64>()
    });
    record.details = crate::RelayDetails::new(
        &format!("relay{:x}", rng.random::<u32>()),
        &format!("{operator:x}@example.org"),
    );
    if !record.roles.exit {
        record.exit_policy = ExitPolicy::REJECT_ALL;
    } else if rng.random_bool(0.1) {
        let rules = (0..40).map(|_| format!("accept *:{}", rng.random_range(1..10_000)));
        record.exit_policy = rules.map(|rule| rule.parse().unwrap()).collect();
    }
    Claim {
        tested_rate: None,
        record: Arc::new(record),
        flags: 0,
        bandwidth: 10_f64.powf(rng.random_range(5.5..7.7)) as u64,
        first_listed_hour: (START / HOUR_SECONDS) as u32 - rng.random_range(0..10_000),
    }
}

fn print_median_time<T>(description: &str, repeat_count: usize, mut operation: impl FnMut() -> T) {
    let measure_time = |_| {
        let start_time = Instant::now();
        black_box(operation());
        start_time.elapsed()
    };
    let mut times: Vec<_> = (0..repeat_count).map(measure_time).collect();
    times.sort();
    println!("  {description}: {:.1?}", times[repeat_count / 2]);
}

#[test]
fn downloads_of_6500_relays_stay_within_their_limits() {
    for authority_count in [3, 5, 9] {
        let (first_size, hourly_size) =
            GeneratedNetwork::new(6500, authority_count).measure_sizes();
        assert!(first_size <= 2_000_000 && hourly_size <= 100_000);
    }
}

#[test]
#[ignore = "a benchmark; journal/directory-format.md has its command"]
fn benchmark_directory_operations() {
    for relay_count in [6500, 65_000] {
        let mut network = GeneratedNetwork::new(relay_count, 9);
        network.measure_sizes();
        let known = network.store.get_known_lists(network.now);
        network.advance_one_interval();
        let (lists, store) = (network.get_lists(), network.store.clone());
        print_median_time("serve an update", 9, || {
            encode_message(&Update::new(&lists, &known))
        });
        print_median_time("serve and apply an update", 1, || {
            network.download_into(&store)
        });
        print_median_time("serve a first download", 9, || {
            encode_message(&Update::new(&lists, &KnownLists::default()))
        });
        print_median_time("serve and apply a first download", 9, || {
            network.download_into(&create_store(&store.get_settings()))
        });
        print_median_time("combine the lists", 9, || {
            NetworkView::from_lists(&Vec::from_iter(&lists), 5, &store.get_settings())
        });
        print_median_time("sign a list", 9, || {
            network.signers[0].sign_entries(
                assign_weights(&network.claims, network.now, false),
                network.now,
            )
        });

        let view = store.get_view();
        for (description, port) in [
            ("draw an exit", 443),
            ("find that no exit allows a port", 25),
        ] {
            print_median_time(description, 999, || {
                view.choose_relay(Role::Exit, |exit| exit.may_exit_to(None, port))
            });
        }
    }
}
