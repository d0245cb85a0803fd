//! Passes the program's datagrams to the client, in one flow for each pair of source and destination.

use std::{collections::HashMap, io, os::fd::OwnedFd, sync::Arc, time::Duration};

use finchway_proxy::{FlowMessage, FlowSocket};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::datagram_sockets::{Addresses, DatagramSockets};

/// Each flow takes a descriptor here and in the client, and the usual limit is 1,024.
const MAX_FLOWS: usize = 512;

/// Each datagram to a destination that fails would otherwise cause another open.
const MIN_OPEN_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct FlowTable {
    /// `None` marks a flow that has failed to open within the last [`MIN_OPEN_INTERVAL`].
    flows: HashMap<Addresses, Option<Arc<FlowSocket>>>,
    /// Each returns its flow's addresses, and whether those must be refused for a while.
    tasks: JoinSet<(Addresses, bool)>,
}

impl FlowTable {
    /// Forwards or refuses `payload`. Returns false if `addresses` have no flow.
    pub fn forward_datagram(
        &mut self,
        sockets: &DatagramSockets,
        addresses: Addresses,
        payload: &[u8],
    ) -> bool {
        self.remove_ended_flows();
        match self.flows.get(&addresses) {
            Some(Some(flow)) => flow.send_datagram(payload),
            Some(None) => sockets.refuse_datagram(addresses),
            None => return false,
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
        if self.flows.len() >= MAX_FLOWS {
            return Err(io::Error::other(format!(
                "the program already has {MAX_FLOWS} UDP flows"
            )));
        }
        let (flow, client_end) = FlowSocket::create_pair()?;
        flow.send_datagram(payload);
        let flow = Arc::new(flow);
        self.flows.insert(addresses, Some(flow.clone()));
        self.tasks.spawn(async move {
            let mut has_opened = false;
            while let Some(message) = flow.receive_message().await {
                match message {
                    FlowMessage::Opened => has_opened = true,
                    FlowMessage::Datagram(payload) => sockets.send_answer(addresses, &payload),
                }
            }
            // The program does not learn of a lost exit, since its next datagram finds another.
            if !has_opened {
                sockets.refuse_datagram(addresses);
            }
            (addresses, !has_opened)
        });
        Ok(client_end)
    }

    /// Ends the flows after the datagrams that were forwarded.
    pub async fn close_flows(&mut self) {
        self.flows.clear();
        self.tasks.shutdown().await;
    }

    fn remove_ended_flows(&mut self) {
        while let Some(result) = self.tasks.try_join_next() {
            let (addresses, is_refused) = result.expect("a flow's task does not panic");
            self.flows.remove(&addresses);
            if is_refused {
                self.flows.insert(addresses, None);
                let end_time = Instant::now() + MIN_OPEN_INTERVAL;
                self.tasks.spawn(async move {
                    sleep_until(end_time).await;
                    (addresses, false)
                });
            }
        }
    }
}
