//! One exchange with a store: the fetch or the upload of a descriptor.

use std::time::Duration;

use finchway_directory::hidden::{
    BlindedKey, FETCH_PORT, ServiceDescriptor, StoreAnswer, UPLOAD_PORT,
};
use finchway_protocol::{
    handshake::ServiceInitiator,
    hop::LAST_POSITION,
    message::{Target, TargetKind},
};
use finchway_transport::{Circuit, StreamEvent};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use super::{
    HiddenNode,
    builder::{HopFailure, extend_past_third_hop},
};
use crate::route::Relay;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

impl HiddenNode {
    /// Extends `circuit` from `third_hop` to `store`, and sends `upload` if there is one. Returns what
    /// the store then holds.
    pub(super) async fn exchange_descriptor(
        &self,
        circuit: Circuit,
        [third_hop, store]: [&Relay; 2],
        key: &BlindedKey,
        upload: Option<&ServiceDescriptor>,
    ) -> Result<StoreAnswer, HopFailure> {
        let mut circuit = scopeguard::guard(circuit, |circuit| circuit.close());
        let extensions = self.shared.data_path.get_extensions();
        let handshake =
            ServiceInitiator::start_directory(&store.identity, &store.onion_key, extensions);
        extend_past_third_hop(&mut circuit, [third_hop, store], store.identity, handshake).await?;
        let answer = timeout(ANSWER_TIMEOUT, self.read_answer(&circuit, key, upload)).await;
        let answer = answer.ok().flatten();
        let answer = answer.ok_or(HopFailure::at(LAST_POSITION.into()))?;
        Ok(StoreAnswer::decode(&answer, key))
    }

    async fn read_answer(
        &self,
        circuit: &Circuit,
        key: &BlindedKey,
        upload: Option<&ServiceDescriptor>,
    ) -> Option<Vec<u8>> {
        let target = Target {
            host: key.to_host(),
            port: upload.map_or(FETCH_PORT, |_| UPLOAD_PORT),
            kind: TargetKind::Descriptor,
        };
        let (mut stream, mut io) = self.shared.data_path.create_local_stream(target).ok()?;
        if let Some(descriptor) = upload {
            io.write_all(descriptor.as_bytes()).await.ok()?;
        }
        stream.attach_to(circuit);
        let wait_for_failure = async {
            while !matches!(
                stream.receive_event().await,
                StreamEvent::OpenFailed(_) | StreamEvent::Detached { .. } | StreamEvent::Closed(_)
            ) {}
        };
        let (mut reader, mut answer) = (io.take(StoreAnswer::MAX_SIZE as u64), Vec::new());
        tokio::select! {
            biased;
            result = reader.read_to_end(&mut answer) => result.ok().map(|_| answer),
            () = wait_for_failure => None,
        }
    }
}
