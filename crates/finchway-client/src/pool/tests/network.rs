//! Relay records and views for the tests.

use std::sync::Arc;

use finchway_directory::{ExitPolicy, NetworkView, RelayRecord, Role};
use finchway_protocol::{handshake::OnionPublicKey, identity::Identity};

pub const START_TIME: u64 = 1_799_400_000;
pub const DAY_SECONDS: u64 = 24 * 3600;

pub fn get_identity(role: Role, index: u8) -> Identity {
    let mut identity = Identity([role as u8; 32]);
    identity.0[1] = index;
    identity
}

/// Returns guards, middles and exits in the numbers of `counts`, each in its own subnet.
pub fn create_records(counts: [u8; 3]) -> Vec<RelayRecord> {
    let create_record = |role: Role, index| RelayRecord {
        identity: get_identity(role, index),
        addresses: vec![([11 + role as u8, index, 0, 1], 9001).into()],
        onion_key: OnionPublicKey([0; 32]),
        roles: vec![role].try_into().unwrap(),
        exit_policy: parse_policy("accept *:*"),
        family: None,
        details: Default::default(),
    };
    let roles = Role::ALL.into_iter().zip(counts);
    roles
        .flat_map(|(role, count)| (0..count).map(move |index| create_record(role, index)))
        .collect()
}

pub fn parse_policy(rule: &str) -> ExitPolicy {
    ExitPolicy::from_iter([rule.parse().unwrap()])
}

pub fn create_view(records: &[RelayRecord], time: u64) -> Arc<NetworkView> {
    let view = NetworkView::from_records(records.iter().map(|record| (record.clone(), 100)), false);
    view.set_time(time);
    Arc::new(view)
}
