//! The stop of a service: its streams end after their data, and then it tells its clients through the stores.
//!
//! No teardown's reason crosses a gateway, so only a descriptor can prove a stop to a client whose
//! reset is queued behind data, or which is offline. See `journal/bugs/k32-stopped-service-sends-no-reset.md`.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{GatewayKeeper, Publisher, ServiceState};
use crate::{client::SHUTDOWN_TIMEOUT, hidden::HiddenNode};

/// The last part of [`SHUTDOWN_TIMEOUT`]. It covers two exchanges with a store.
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_secs(5);

/// A teardown overtakes queued cells, so the circuits outlast their last stream by as long as
/// six relays may queue a message (promise P3).
pub(super) const LINGER_DURATION: Duration = Duration::from_millis(300);

/// A node keeps a host's caution for this long after its last service. An operator restarts a service
/// just when an attack on its guards has taken it offline.
const FORMER_HOST_DURATION: Duration = Duration::from_mins(5);

const SUCCESSOR_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl HiddenNode {
    /// Stops every service, and returns within [`SHUTDOWN_TIMEOUT`].
    pub async fn stop_services(&self) {
        let services = self.services.lock().clone();
        services.iter().for_each(|service| service.stop.cancel());
        for service in services {
            service.stopped.cancelled().await;
        }
    }

    /// Returns this node's running instance of `service`, which has been told to stop.
    pub(super) fn find_successor(&self, service: &ServiceState) -> Option<Arc<ServiceState>> {
        let services = self.services.lock();
        let mut running = services.iter().filter(|other| !other.stop.is_cancelled());
        (running.find(|other| other.key.get_name() == service.key.get_name())).cloned()
    }

    /// Returns once another instance of this node uploads its descriptor, which makes a withdrawal needless.
    async fn wait_for_successor(&self, service: &ServiceState) {
        let has_entries =
            |successor: Arc<ServiceState>| !successor.gateways.borrow().entries.is_empty();
        while !self.find_successor(service).is_some_and(has_entries) {
            sleep(SUCCESSOR_POLL_INTERVAL).await;
        }
    }

    pub(super) async fn finish_service(
        self: &Arc<Self>,
        service: &Arc<ServiceState>,
        keeper: GatewayKeeper,
        publisher: Publisher,
    ) {
        let had_streams = service.streams.count_streams() > 0;
        let shutdown = service.streams.shut_down_streams();
        if timeout(SHUTDOWN_TIMEOUT - WITHDRAWAL_TIMEOUT, shutdown)
            .await
            .is_err()
        {
            let count = service.streams.abort_streams(|_| true);
            tracing::warn!("a hidden service stops, and resets {count} unfinished streams");
        }
        // Until now, streams could resume over its listening circuits.
        drop(keeper);
        if service.has_had_client.load(Ordering::Relaxed) {
            let withdrawal = async {
                tokio::select! {
                    _ = timeout(WITHDRAWAL_TIMEOUT, publisher.publish_withdrawal()) => {}
                    () = self.wait_for_successor(service) => {}
                }
            };
            tokio::join!(withdrawal, sleep(LINGER_DURATION * u32::from(had_streams)));
        }
        (self.services.lock()).retain(|other| !Arc::ptr_eq(other, service));
        self.restart_hosting_timer();
        service.stopped.cancel();
    }

    /// A program can add its service again only after the client has started.
    pub(in crate::hidden) fn restore_hosting(self: &Arc<Self>) {
        if self.choices.update_choices(|choices| choices.is_hosting) {
            self.set_hosting(true);
            self.restart_hosting_timer();
        }
    }

    fn restart_hosting_timer(self: &Arc<Self>) {
        let node = Arc::downgrade(self);
        let timer = self.tasks.spawn_task(async move {
            sleep(FORMER_HOST_DURATION).await;
            if let Some(node) = node.upgrade() {
                let services = node.services.lock();
                node.set_hosting(!services.is_empty());
            }
        });
        *self.hosting_timer.lock() = Some(AbortOnDropHandle::new(timer));
    }
}
