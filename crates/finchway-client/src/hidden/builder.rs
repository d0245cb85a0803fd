//! Builds the circuits of hidden services, and says which hop has failed.

use std::time::Duration;

use finchway_protocol::{
    extension::ExtensionSet,
    frame::CircuitPurpose,
    handshake::{HandshakeError, HandshakeRequest, ServiceInitiator},
    hop::LAST_POSITION,
    identity::Identity,
    onion::Report,
    reason::{ExtendFailure, RefusalReason},
};
use finchway_transport::{BuildError, Circuit};
use tokio::time::timeout;

use super::HiddenNode;
use crate::route::Relay;

/// Longer than a relay waits for its next hop, so that its report of the failure arrives first.
const HOP_TIMEOUT: Duration = Duration::from_secs(15);

/// A guard, a vanguard, and a third hop or gateway.
pub type ShortRoute = [Relay; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HopFailure {
    /// The hop that has refused, or that the previous one cannot reach.
    pub position: usize,
    pub refusal: Option<RefusalReason>,
}

impl HopFailure {
    pub fn at(position: usize) -> Self {
        let refusal = None;
        Self { position, refusal }
    }

    /// `hop_names` has a noun for each position.
    pub fn describe<const COUNT: usize>(self, hop_names: [&str; COUNT]) -> String {
        let hop = hop_names[self.position.min(COUNT - 1)];
        match self.refusal {
            Some(reason) => format!("{hop} refuses new circuits: {reason}"),
            None => format!("{hop} is unreachable"),
        }
    }

    /// A hop's report concerns its next link.
    pub fn from_report(report: Report) -> Self {
        Self::at(report.position.map_or(0, |hop| usize::from(hop) + 1))
    }
}

impl HiddenNode {
    /// The guard and the vanguard get `purpose`, and the last hop gets `last_purpose`. As in the pool,
    /// [`CircuitPurpose::Resume`] is declared only to a hop that has refused.
    pub(super) async fn build_circuit(
        &self,
        [guard, vanguard, last]: &ShortRoute,
        purpose: CircuitPurpose,
        last_purpose: CircuitPurpose,
    ) -> Result<Circuit, HopFailure> {
        let link = timeout(HOP_TIMEOUT, self.driver.get_guard_link(guard.clone())).await;
        let link = link.ok().flatten().ok_or(HopFailure::at(0))?;
        let is_resume = purpose == CircuitPurpose::Resume;
        let purpose = match is_resume {
            true => CircuitPurpose::Normal,
            false => purpose,
        };
        let needs_reserve = |failure: &HopFailure| is_resume && failure.refusal.is_some();

        let create = |purpose| {
            run_handshake(
                0,
                link.build_circuit(guard.identity, &guard.onion_key, purpose),
            )
        };
        let mut circuit = match create(purpose).await {
            Err(failure) if needs_reserve(&failure) => create(CircuitPurpose::Resume).await,
            result => result,
        }?;
        match extend_circuit(&mut circuit, 1, [guard, vanguard], purpose).await {
            Err(failure) if needs_reserve(&failure) => {
                extend_circuit(&mut circuit, 1, [guard, vanguard], CircuitPurpose::Resume).await
            }
            result => result,
        }?;
        extend_circuit(&mut circuit, 2, [vanguard, last], last_purpose).await?;
        (self.driver.hop_shares).limit_circuit(&circuit, [guard, vanguard, last]);
        Ok(circuit)
    }
}

/// Extends a circuit from its `third_hop` to a gateway or store, and returns the transcript hash and extensions of
/// the handshake with `far_end`.
pub async fn extend_past_third_hop(
    circuit: &mut Circuit,
    [third_hop, relay]: [&Relay; 2],
    far_end: Identity,
    handshake: Result<(ServiceInitiator, HandshakeRequest), HandshakeError>,
) -> Result<([u8; 32], ExtensionSet), HopFailure> {
    let position = usize::from(LAST_POSITION);
    let request = relay.find_address_from(third_hop).zip(handshake.ok());
    let (address, handshake) = request.ok_or(HopFailure::at(position))?;
    let extension = circuit.extend_to_service(address, relay.identity, far_end, handshake);
    run_handshake(position, extension).await
}

async fn extend_circuit(
    circuit: &mut Circuit,
    position: usize,
    [previous, relay]: [&Relay; 2],
    purpose: CircuitPurpose,
) -> Result<(), HopFailure> {
    let address = relay.find_address_from(previous);
    let address = address.ok_or(HopFailure::at(position))?;
    let extension = circuit.extend_to(address, relay.identity, &relay.onion_key, purpose);
    run_handshake(position, extension).await.map(drop)
}

async fn run_handshake<T>(
    position: usize,
    handshake: impl Future<Output = Result<T, BuildError>>,
) -> Result<T, HopFailure> {
    match timeout(HOP_TIMEOUT, handshake).await {
        Ok(Ok(output)) => Ok(output),
        Ok(Err(BuildError::Closed(report))) => Err(HopFailure::from_report(report)),
        Ok(Err(BuildError::Failed(ExtendFailure::Refused(reason)))) => Err(HopFailure {
            position,
            refusal: Some(reason),
        }),
        Ok(Err(BuildError::Failed(ExtendFailure::ExitFull(_)))) => {
            Err(HopFailure::at(position - 1))
        }
        Ok(Err(_)) | Err(_) => Err(HopFailure::at(position)),
    }
}
