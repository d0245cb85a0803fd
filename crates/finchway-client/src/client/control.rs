//! What a client's owner can change and see beyond its status.

use std::{collections::HashMap, sync::Arc};

use finchway_directory::RelaySummary;
use finchway_protocol::identity::Identity;
use finchway_storage::DataDirectory;

use super::{ClientCore, ClientError, start_connector, start_subscriber};
use crate::{
    driver::{CircuitLabel, Driver},
    guard_file::load_guards,
    pool::Pool,
    settings::ClientSettings,
    status::{StreamHop, StreamStatus},
};

impl ClientCore {
    /// Makes later streams share no circuit or service descriptor with earlier ones, which continue.
    /// The guards, the vanguards and the key that endpoints know stay the same.
    pub fn renew_identity(&self) {
        self.0.requests.lock().identity_generation += 1;
    }

    /// Returns the streams that are open or opening, oldest first. Show them only to the client's owner.
    pub fn list_streams(&self) -> Vec<StreamStatus> {
        let (driver, now) = (&self.0.driver, Driver::read_clock());
        let circuits = driver.inspect_pool(|pool| pool.list_circuits(now));
        let paths = HashMap::<_, _>::from_iter(
            circuits
                .into_iter()
                .map(|circuit| (circuit.id, circuit.path)),
        );
        let view = self.0.services.subscriber.get_view();
        let describe_hop = |identity: Identity, address: Option<&String>| {
            let relay = view.get_relay(&identity);
            let listed_address = || Some(relay?.addresses.first()?.to_string());
            StreamHop {
                identity,
                address: address.cloned().or_else(listed_address),
                nickname: (relay.map(|relay| relay.details.nickname.to_string()))
                    .filter(|name| !name.is_empty()),
            }
        };
        let records = driver.list_stream_records().into_iter();
        let statuses = records.map(|(id, record)| {
            let (circuit_id, path) = match &record.label {
                None => (None, Vec::new()),
                Some(CircuitLabel::Pool(id)) => {
                    let hops = paths.get(id).into_iter().flatten();
                    (
                        Some(*id),
                        hops.map(|hop| describe_hop(hop.identity, Some(&hop.address)))
                            .collect(),
                    )
                }
                Some(CircuitLabel::Service { id, route }) => (
                    Some(*id),
                    route
                        .iter()
                        .filter(|_| record.circuit.strong_count() > 0)
                        .map(|relay| describe_hop(*relay, None))
                        .collect(),
                ),
            };
            let round_trip = record
                .circuit
                .upgrade()
                .and_then(|circuit| circuit.get_round_trip());
            StreamStatus {
                id,
                destination: record.destination,
                is_open: record.opening_count > 0,
                circuit_id,
                path,
                round_trip_ms: round_trip.map(|duration| duration.as_micros() as f64 / 1000.0),
                move_count: record.opening_count.saturating_sub(1),
                age_seconds: record.start_time.elapsed().as_secs(),
            }
        });
        statuses.collect()
    }

    /// Returns the network's relays without building a circuit, for settings that depend on them.
    /// It asks the same servers as a client would, and has no timeout.
    pub async fn fetch_relays(
        settings: &ClientSettings,
        data_directory: Arc<DataDirectory>,
    ) -> Result<Vec<RelaySummary>, ClientError> {
        let pool = Pool::new(
            settings.paths.to_effective(),
            load_guards(&data_directory)?,
            Driver::read_clock(),
        );
        let connector = start_connector(settings, &data_directory)?;
        let subscriber = start_subscriber(settings, &data_directory, &pool, connector)?;
        let mut views = subscriber.watch_view();
        while !(subscriber.get_view().is_usable() && subscriber.is_current()) {
            views
                .changed()
                .await
                .expect("the subscriber owns the sender");
        }
        Ok(subscriber.get_handle().list_relays())
    }
}
