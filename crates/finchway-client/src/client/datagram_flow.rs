//! UDP flows through an exit.

use std::{io, time::Duration};

use finchway_protocol::message::TargetKind;
use finchway_transport::datagram::DatagramChannel;

use super::{ClientCore, DataStream};
use crate::{
    error::StreamError, failure::StreamFailure, options::StreamOptions, target::create_target,
};

/// A move to another circuit takes less. A stream would wait a minute for an exit that is paused,
/// whereas a flow can continue at another one.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);

/// The counterpart of a connected UDP socket. It survives the loss of its circuit, but not of its exit.
pub struct DatagramFlow(Option<DatagramChannel<DataStream>>);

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
        let stream = self.open_data_stream(target, options).await?;
        let channel = DatagramChannel::new(stream, ACKNOWLEDGEMENT_TIMEOUT);
        Ok(DatagramFlow(Some(channel)))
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
        self.get_channel().receive_datagram().await
    }

    /// Ends the flow after the datagrams that were sent. Dropping it may discard those.
    pub async fn close(mut self) {
        if self.get_channel().flush_datagrams().await.is_ok() {
            self.0 = None;
        }
    }

    fn get_channel(&mut self) -> &mut DatagramChannel<DataStream> {
        self.0
            .as_mut()
            .expect("only the flow's end takes the channel")
    }
}

impl Drop for DatagramFlow {
    fn drop(&mut self) {
        if let Some(channel) = self.0.take() {
            channel.into_stream().reset();
        }
    }
}
