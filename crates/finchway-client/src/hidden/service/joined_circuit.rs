//! Serves the client of one circuit that a gateway has joined.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use finchway_protocol::{
    handshake::OnionPublicKey,
    message::ControlMessage,
    service::{GatewayEntry, compute_gateway_update_limit},
};
use finchway_transport::{Circuit, CircuitEvent};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{ServiceState, streams::CircuitShare};
use crate::hidden::HiddenNode;

/// For the client's first message, and for the streams of one that is not authorized.
const AUTHORIZATION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a circuit beyond the service's limit has for opening or resuming a stream.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a circuit outlasts its gateway's entry. Its client moves the streams meanwhile.
const RETIRED_GATEWAY_TIMEOUT: Duration = Duration::from_mins(10);
/// The interval at which a list of gateways that exceeds its allowance is reconsidered.
const UPDATE_RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub struct JoinedCircuit {
    pub node: Arc<HiddenNode>,
    pub state: Arc<ServiceState>,
    pub circuit: Arc<Circuit>,
    pub entry: GatewayEntry,
    pub transcript_hash: [u8; 32],
    pub has_busy_extension: bool,
    pub _permit: Arc<()>,
}

impl JoinedCircuit {
    pub async fn serve_client(self) {
        self.state.has_had_client.store(true, Ordering::Relaxed);
        let mut client = None;
        let serve = async {
            let key = *client.insert(self.receive_client().await?);
            tokio::select! {
                () = self.answer_streams(key) => {}
                () = self.announce_gateways(key) => {}
                // No announcement crosses the gateway, so the client learns of it by the teardown.
                Some(_) = self.circuit.wait_draining() => {}
            }
            Some(())
        };
        tokio::select! {
            _ = serve => {}
            () = self.wait_for_refusal() => {}
            () = self.state.stopped.cancelled() => {}
            () = self.wait_for_stop_and_drain(), if !self.has_busy_extension => {}
        }
        // A request that is dropped would be refused for good. These wait for their client's resume.
        self.circuit.close();
        if let Some(client) = client {
            self.answer_streams(client).await;
        }
    }

    fn request_admission(&self) -> bool {
        let group = &self.state.groups[usize::from(self.entry.group)];
        group.admit_circuit(&self.circuit, &self.state.streams)
    }

    /// Returns only if the service is full, and the circuit has got no stream in time.
    async fn wait_for_refusal(&self) {
        if !self.request_admission() {
            sleep(ADMISSION_TIMEOUT).await;
        }
        if self.request_admission() {
            std::future::pending().await
        }
    }

    /// Returns once the service stops and no stream uses the circuit. A client without the `Busy`
    /// extension looks for a successor only when it has no circuit, and loses each request until then.
    async fn wait_for_stop_and_drain(&self) {
        // Such a client is joined during the stop only for a resume.
        if self.state.stop.is_cancelled() {
            sleep(ADMISSION_TIMEOUT).await;
        }
        self.state.stop.cancelled().await;
        (self.state.streams)
            .wait_until_drained(self.circuit.get_id())
            .await;
    }

    /// Returns the key that the client has proved, if any, or `None` if its first message is invalid.
    async fn receive_client(&self) -> Option<Option<OnionPublicKey>> {
        let event = timeout(AUTHORIZATION_TIMEOUT, self.circuit.receive_event()).await;
        let Ok(Ok(CircuitEvent::Message(ControlMessage::Authorize(proof)))) = event else {
            return None;
        };
        let proof =
            proof.filter(|proof| proof.is_valid(&self.state.instance_key, &self.transcript_hash));
        Some(proof.map(|proof| proof.client_key))
    }

    async fn answer_streams(&self, client: Option<OnionPublicKey>) {
        let share = CircuitShare::new(self.circuit.get_id());
        while let Ok(CircuitEvent::StreamRequested(stream)) = self.circuit.receive_event().await {
            if self
                .state
                .open_stream(&self.node, stream, client, &share, self.has_busy_extension)
            {
                self.request_admission();
            }
        }
    }

    /// Returns when the circuit has outlasted its entry, or its client's authorization.
    async fn announce_gateways(&self, client: Option<OnionPublicKey>) {
        let mut gateways = self.state.gateways.subscribe();
        let mut authorized_clients = self.state.authorized_clients.subscribe();
        let (start_time, mut sent_entries, mut sent_count) = (Instant::now(), Vec::new(), 0);
        let mut deadline = None;
        loop {
            // The entries are read first, so that a revoked client never gets those that follow its revocation.
            let entries = gateways.borrow_and_update().entries.clone();
            if !self.state.is_authorized(client.as_ref()) {
                return sleep(AUTHORIZATION_TIMEOUT).await;
            }
            if self.state.stop.is_cancelled() {
                // Any other client would only forget the gateways through which its streams can resume.
                if self.has_busy_extension {
                    let list = Vec::new().try_into().expect("an empty list is valid");
                    self.circuit.send_message(ControlMessage::Gateways(list));
                }
                return std::future::pending().await;
            }
            if !entries.contains(&self.entry) {
                deadline.get_or_insert(Instant::now() + RETIRED_GATEWAY_TIMEOUT);
            }
            // One message is kept for the announcement of a stop.
            if entries != sent_entries
                && sent_count + 1 < compute_gateway_update_limit(start_time.elapsed())
            {
                let list = entries
                    .clone()
                    .try_into()
                    .expect("a service has four gateways");
                self.circuit.send_message(ControlMessage::Gateways(list));
                (sent_entries, sent_count) = (entries.clone(), sent_count + 1);
            }
            tokio::select! {
                _ = gateways.changed() => {}
                _ = authorized_clients.changed() => {}
                () = self.state.stop.cancelled() => {}
                () = sleep(UPDATE_RETRY_INTERVAL), if entries != sent_entries => {}
                () = sleep_until(deadline.unwrap_or(start_time)), if deadline.is_some() => return,
            }
        }
    }
}
