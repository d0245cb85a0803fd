//! One link to each guard in use, and the probing of guards that are down.
//!
//! Only a failed or overdue connection attempt marks a guard as down, and only a successful one
//! brings it back. So no stream waits for a probe, and the preferred guard returns by itself.

use std::{collections::HashMap, io, sync::Arc, time::Duration};

use finchway_directory::RelayRecord;
use finchway_protocol::{identity::Identity, reason::TeardownReason};
use finchway_transport::{Link, tls::Service};
use futures_util::{FutureExt, future::select_ok};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{CircuitManager, health::Step};
use crate::{
    backoff::{compute_backoff, detect_stall},
    status::GuardState,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(6);
const RECONNECT_MARGIN: Duration = Duration::from_millis(60);
/// The head start of each of a guard's addresses over the next (RFC 8305).
const ADDRESS_DELAY: Duration = Duration::from_millis(150);
/// While other guards work, the probe interval grows with the downtime up to this.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct GuardLinks(HashMap<Identity, Connection>);

struct Connection {
    state: watch::Receiver<ConnectionState>,
    _task: AbortOnDropHandle<Option<()>>,
}

#[derive(Clone)]
enum ConnectionState {
    Connecting,
    Established {
        link: Link,
        connect_duration: Duration,
    },
    Down,
}

impl GuardLinks {
    pub fn get_state(&self, guard: &Identity) -> GuardState {
        self.0
            .get(guard)
            .map_or(GuardState::Unused, Connection::get_state)
    }

    fn has_open_link(&self) -> bool {
        self.0
            .values()
            .any(|connection| connection.get_state() == GuardState::Connected)
    }
}

impl Connection {
    fn get_state(&self) -> GuardState {
        match &*self.state.borrow() {
            ConnectionState::Connecting => GuardState::Connecting,
            ConnectionState::Established { link, .. } if link.is_closed() => GuardState::Unused,
            ConnectionState::Established { .. } => GuardState::Connected,
            ConnectionState::Down => GuardState::Down,
        }
    }

    /// After its link has failed the guard is probably down, and most of the time for a resume may
    /// have passed. But the client's address may have changed instead, so the guard keeps its
    /// rank if it answers about as fast as it did before.
    fn get_reconnect_timeout(&self) -> Option<Duration> {
        match &*self.state.borrow() {
            ConnectionState::Established {
                link,
                connect_duration,
            } if link.wait_closed().now_or_never() != Some(TeardownReason::Finished) => {
                Some(2 * *connect_duration + RECONNECT_MARGIN)
            }
            _ => None,
        }
    }
}

impl CircuitManager {
    /// Returns the link to `guard`, connecting if there is none, or `None` if the guard is down.
    pub(super) async fn obtain_guard_link(
        self: &Arc<Self>,
        guard: &Arc<RelayRecord>,
    ) -> Option<Link> {
        let mut state = self.watch_connection(guard);
        let state = state
            .wait_for(|state| !matches!(state, ConnectionState::Connecting))
            .await;
        match &*state.ok()? {
            ConnectionState::Established { link, .. } => Some(link.clone()),
            _ => None,
        }
    }

    fn watch_connection(
        self: &Arc<Self>,
        guard: &Arc<RelayRecord>,
    ) -> watch::Receiver<ConnectionState> {
        let links = &mut self.state.lock().guard_links;
        if links.get_state(&guard.identity) == GuardState::Unused {
            let reconnect_timeout = links
                .0
                .get(&guard.identity)
                .and_then(Connection::get_reconnect_timeout);
            let (sender, state) = watch::channel(ConnectionState::Connecting);
            let task = self.tasks.spawn_task(self.clone().establish_link(
                guard.clone(),
                reconnect_timeout,
                sender,
            ));
            links.0.insert(
                guard.identity,
                Connection {
                    state,
                    _task: AbortOnDropHandle::new(task),
                },
            );
        }
        links.0[&guard.identity].state.clone()
    }

    /// Connects until it succeeds.
    async fn establish_link(
        self: Arc<Self>,
        mut guard: Arc<RelayRecord>,
        reconnect_timeout: Option<Duration>,
        state: watch::Sender<ConnectionState>,
    ) {
        let (identity, start_time) = (guard.identity, Instant::now());
        let report_down = |cause: &dyn std::fmt::Display| {
            if matches!(
                state.send_replace(ConnectionState::Down),
                ConnectionState::Connecting
            ) {
                tracing::info!("a guard is down: {cause}");
            }
        };
        let stall_timeout = self.state.lock().stall_timer.get_timeout();
        let stall_timeout = stall_timeout.min(reconnect_timeout.unwrap_or(Duration::MAX));
        for retry_count in 0.. {
            let attempt_time = Instant::now();
            let report_stall =
                || report_down(&format_args!("no answer within {stall_timeout:.1?}"));
            match detect_stall(stall_timeout, self.connect_guard(&guard), report_stall).await {
                Ok(link) => {
                    if matches!(*state.borrow(), ConnectionState::Down) {
                        self.handle_guard_recovery(identity, start_time);
                    }
                    state.send_replace(ConnectionState::Established {
                        link,
                        connect_duration: attempt_time.elapsed(),
                    });
                    self.health_change.notify_waiters();
                    return;
                }
                Err(error) => report_down(&error),
            }
            sleep(compute_backoff(retry_count)).await;
            let probe_interval = (start_time.elapsed() / 16).min(MAX_PROBE_INTERVAL);
            let _ = timeout(probe_interval, self.guard_demand.notified()).await;
            guard = self.wait_until_listed(identity).await;
        }
    }

    /// No path includes an unlisted guard, so it counts as down even if it is reachable.
    async fn wait_until_listed(&self, guard: Identity) -> Arc<RelayRecord> {
        let mut view = self.services.subscriber.watch_view();
        loop {
            if let Some(record) = view.borrow_and_update().get_relay(&guard) {
                return record.clone();
            }
            view.changed()
                .await
                .expect("the subscriber outlives the client");
        }
    }

    async fn connect_guard(&self, guard: &RelayRecord) -> io::Result<Link> {
        let attempts = guard.addresses.iter().zip(0..).map(|(&address, index)| {
            Box::pin(async move {
                if index > 0 {
                    sleep(ADDRESS_DELAY * index).await;
                }
                self.services
                    .connector
                    .connect(address, guard.identity, Service::Link)
                    .await
            })
        });
        let (stream, _) = timeout(CONNECT_TIMEOUT, select_ok(attempts)).await??;
        self.services.data_path.add_link(stream, None).await
    }

    /// Sends new streams back to `guard`, away from the guards that replaced it.
    fn handle_guard_recovery(&self, guard: Identity, down_since: Instant) {
        tracing::info!(
            "a guard is reachable again after {:.1?}",
            down_since.elapsed()
        );
        let mut state = self.state.lock();
        if !state.guard_links.has_open_link() {
            // The outage was probably local. The preferred guard must not lose its rank because
            // another guard's probe happened to be the first afterwards.
            state.guard_links.0.retain(|identity, connection| {
                *identity == guard || connection.get_state() != GuardState::Down
            });
        }
        state.health.record_success(Step {
            from: None,
            to: guard,
        });
        state
            .pool
            .retire_circuits(|entry| entry.inserted_at >= down_since);
        self.spare_demand.notify_one();
    }
}
