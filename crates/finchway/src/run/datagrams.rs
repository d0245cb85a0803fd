//! Passes the program's datagrams to the client, in one flow for each pair of source and destination.

use std::{collections::HashMap, io, os::fd::OwnedFd, sync::Arc, time::Duration};

use finchway_proxy::{FlowMessage, FlowSocket};
use parking_lot::Mutex;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use super::datagram_sockets::{Addresses, DatagramSockets};

/// Each flow takes a descriptor here and in the client, and the usual limit is 1,024.
const MAX_FLOWS: usize = 512;

/// Each datagram to a destination that fails would otherwise cause another open.
const MIN_OPEN_INTERVAL: Duration = Duration::from_secs(1);

/// No event reports that the program has closed a socket, so its flows are checked this often.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// In a full table, a flow without a datagram for this long yields to a new one.
const IDLE_DURATION: Duration = Duration::from_secs(2);

/// A sweep takes about a millisecond, and a full table would otherwise cause one for each datagram.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct FlowTable {
    flows: Arc<Mutex<HashMap<Addresses, Flow>>>,
    sweeper: JoinSet<()>,
    swept_at: Option<Instant>,
}

/// Dropping it ends the flow after the datagrams that were forwarded.
struct Flow {
    /// `None` marks a flow that has failed to open within the last [`MIN_OPEN_INTERVAL`].
    socket: Option<Arc<FlowSocket>>,
    /// The times of the program's latest datagram, and of the latest in either direction.
    sent_at: Instant,
    used_at: Instant,
    task: AbortOnDropHandle<()>,
}

impl FlowTable {
    /// Forwards or refuses `payload`. Returns false if `addresses` have no flow.
    pub fn forward_datagram(
        &mut self,
        sockets: &DatagramSockets,
        addresses: Addresses,
        payload: &[u8],
    ) -> bool {
        let mut flows = self.flows.lock();
        let Some(flow) = flows.get_mut(&addresses) else {
            return false;
        };
        flow.sent_at = Instant::now();
        flow.used_at = flow.sent_at;
        match &flow.socket {
            Some(socket) => socket.send_datagram(payload),
            None => sockets.refuse_datagram(addresses),
        }
        true
    }

    /// Starts a flow with `payload`, and returns the descriptor for the client.
    pub fn create_flow(
        &mut self,
        sockets: Arc<DatagramSockets>,
        addresses: Addresses,
        payload: &[u8],
    ) -> io::Result<OwnedFd> {
        self.make_room(&sockets)?;
        let (socket, client_end) = FlowSocket::create_pair()?;
        socket.send_datagram(payload);
        if self.sweeper.is_empty() {
            let (flows, sockets) = (self.flows.clone(), sockets.clone());
            self.sweeper.spawn(async move {
                loop {
                    sleep(SWEEP_INTERVAL).await;
                    remove_closed_flows(&mut flows.lock(), &sockets, SWEEP_INTERVAL);
                }
            });
        }
        let socket = Arc::new(socket);
        let task = serve_flow(self.flows.clone(), socket.clone(), sockets, addresses);
        let flow = Flow {
            socket: Some(socket),
            sent_at: Instant::now(),
            used_at: Instant::now(),
            task: AbortOnDropHandle::new(tokio::spawn(task)),
        };
        self.flows.lock().insert(addresses, flow);
        Ok(client_end)
    }

    /// Ends the flows after the datagrams that were forwarded.
    pub async fn close_flows(&mut self) {
        let flows = std::mem::take(&mut *self.flows.lock());
        for Flow { task, .. } in flows.into_values() {
            task.abort();
            let _ = task.await;
        }
    }

    fn make_room(&mut self, sockets: &DatagramSockets) -> io::Result<()> {
        let (flows, now) = (&mut *self.flows.lock(), Instant::now());
        if flows.len() >= MAX_FLOWS
            && (self.swept_at).is_none_or(|time| now - time >= MIN_SWEEP_INTERVAL)
        {
            self.swept_at = Some(now);
            remove_closed_flows(flows, sockets, Duration::ZERO);
        }
        if flows.len() >= MAX_FLOWS {
            let (&addresses, _) = (flows.iter())
                .filter(|(_, flow)| now - flow.used_at >= IDLE_DURATION)
                .min_by_key(|(_, flow)| flow.used_at)
                .ok_or_else(|| {
                    io::Error::other(format!("the program already has {MAX_FLOWS} UDP flows"))
                })?;
            flows.remove(&addresses);
        }
        Ok(())
    }
}

/// Passes answers to the program, and finally removes the flow.
async fn serve_flow(
    flows: Arc<Mutex<HashMap<Addresses, Flow>>>,
    socket: Arc<FlowSocket>,
    sockets: Arc<DatagramSockets>,
    addresses: Addresses,
) {
    let mut has_opened = false;
    while let Some(message) = socket.receive_message().await {
        match message {
            FlowMessage::Opened => has_opened = true,
            FlowMessage::Datagram(payload) => sockets.send_answer(addresses, &payload),
        }
        (flows.lock().entry(addresses)).and_modify(|flow| flow.used_at = Instant::now());
    }
    drop(socket);
    // The program does not learn of a lost exit, since its next datagram finds another.
    if !has_opened {
        sockets.refuse_datagram(addresses);
        (flows.lock().entry(addresses)).and_modify(|flow| flow.socket = None);
        sleep(MIN_OPEN_INTERVAL).await;
    }
    flows.lock().remove(&addresses);
}

/// Removes the flows whose source port no socket has. One that has forwarded a datagram within
/// `min_idle_duration` stays, since the listener may hold more.
fn remove_closed_flows(
    flows: &mut HashMap<Addresses, Flow>,
    sockets: &DatagramSockets,
    min_idle_duration: Duration,
) {
    let is_idle = |flow: &Flow| flow.sent_at.elapsed() >= min_idle_duration;
    if flows.values().any(is_idle)
        && let Ok(ports) = sockets.list_bound_ports()
    {
        flows.retain(|addresses, flow| ports.contains(&addresses.source.port()) || !is_idle(flow));
    }
}
