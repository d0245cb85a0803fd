//! UDP flows through an exit.

use std::{io, time::Duration};

use finchway_protocol::message::TargetKind;
use finchway_transport::datagram::DatagramChannel;
use tokio::sync::oneshot;

use super::{ClientCore, DataStream};
use crate::{
    error::StreamError, failure::StreamFailure, options::StreamOptions, target::create_target,
};

/// A move to another circuit takes less. A stream would wait a minute for an exit that is paused,
/// whereas a flow can continue at another one.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);

/// The counterpart of a connected UDP socket. It survives the loss of its circuit, but not of its exit.
pub struct DatagramFlow {
    channel: Option<DatagramChannel<DataStream>>,
    discard_sender: Option<oneshot::Sender<Duration>>,
}

impl ClientCore {
    /// Fails if the current directory lists no exit that allows any UDP.
    pub fn check_datagram_support(&self) -> Result<(), StreamFailure> {
        let subscriber = &self.0.services.subscriber;
        let view = subscriber.get_view();
        let is_supported = (view.iter_relays()).any(|relay| {
            relay.roles.exit && relay.details.decode_datagram_policy().has_accept_rule()
        });
        match is_supported || !view.is_usable() || !subscriber.is_current() {
            true => Ok(()),
            false => Err(self.record_failure(StreamError::DatagramPolicy)),
        }
    }

    /// Opens a flow to `host`, which is an IP address or a name that the exit resolves. It needs an
    /// exit whose `datagram_policy` allows the destination.
    pub async fn connect_datagrams(
        &self,
        host: &str,
        port: u16,
        options: &StreamOptions,
    ) -> Result<DatagramFlow, StreamFailure> {
        let target = create_target(host, port, TargetKind::Datagram)?;
        let mut stream = self.open_data_stream(target, options).await?;
        Ok(DatagramFlow {
            discard_sender: stream.discard_sender.take(),
            channel: Some(DatagramChannel::new(stream, ACKNOWLEDGEMENT_TIMEOUT)),
        })
    }
}

impl DatagramFlow {
    /// Queues `payload`, which leaves while [`Self::receive_datagram`] is polled. It is dropped if it
    /// has more than 1,472 bytes, or if the circuit is too slow for it.
    pub fn send_datagram(&mut self, payload: &[u8]) {
        self.get_channel().send_datagram(payload);
    }

    /// Returns the destination's next datagram. Cancel-safe.
    ///
    /// After an error, the flow has ended: its exit is lost, or it was idle for 120 s. A new flow has
    /// another source address or port.
    pub async fn receive_datagram(&mut self) -> io::Result<Vec<u8>> {
        let result = self.get_channel().receive_datagram().await;
        result.inspect_err(|_| self.discard_after(Duration::ZERO))
    }

    /// Ends the flow after the datagrams that were sent. Dropping it may discard those.
    pub async fn close(mut self) {
        if self.get_channel().flush_datagrams().await.is_ok() {
            self.channel = None;
        }
    }

    /// A stream would deliver its data after an outage of minutes, behind the datagrams of the next flow.
    fn discard_after(&mut self, delay: Duration) {
        if let Some(sender) = self.discard_sender.take() {
            // The stream may have ended already.
            let _ = sender.send(delay);
        }
    }

    fn get_channel(&mut self) -> &mut DatagramChannel<DataStream> {
        self.channel
            .as_mut()
            .expect("only the flow's end takes the channel")
    }
}

impl Drop for DatagramFlow {
    fn drop(&mut self) {
        self.discard_after(ACKNOWLEDGEMENT_TIMEOUT);
        if let Some(channel) = self.channel.take() {
            channel.into_stream().reset();
        }
    }
}
