//! How long a link stays open without a circuit.

use std::{io, ops::Range, sync::Arc, time::Duration};

use finchway_protocol::identity::Identity;
use finchway_transport::{Link, monitor_connection::KEEPALIVE_IDLE_TIME, tls::TlsStream};
use rustix::net::sockopt::{set_socket_keepalive, set_tcp_keepidle};
use tokio::time::sleep;

use super::Hop;

/// The opening and closing of a link between relays must not date a circuit.
const RELAY_TIMEOUTS: Range<Duration> = Duration::from_mins(45)..Duration::from_mins(75);
const OTHER_TIMEOUTS: Range<Duration> = Duration::from_mins(3)..Duration::from_mins(5);
const SCARCITY_TIMEOUTS: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(20);

const SCARCITY_CHECK_INTERVAL: Duration = Duration::from_mins(1);

/// An idle link has no heartbeats.
pub fn enable_keepalive(stream: &TlsStream) -> io::Result<()> {
    let socket = stream.get_socket();
    set_tcp_keepidle(socket, KEEPALIVE_IDLE_TIME)?;
    Ok(set_socket_keepalive(socket, true)?)
}

/// Runs until `link` closes.
pub async fn adjust_idle_timeout(hop: Arc<impl Hop>, link: Link, peer: Option<Identity>) {
    let server = hop.get_server();
    loop {
        let scarcity = server.descriptors_scarce.notified();
        let is_scarce = server.admission.are_descriptors_scarce();
        let is_relay = peer.is_some_and(|identity| hop.is_listed_relay(&identity));
        link.set_idle_timeout(draw_timeout(is_relay, is_scarce));
        // A new relay may connect before this node's list has it.
        let may_change = is_scarce || peer.is_some() && !is_relay;
        tokio::select! {
            _ = link.wait_closed() => return,
            () = scarcity, if !is_scarce => {}
            () = sleep(SCARCITY_CHECK_INTERVAL), if may_change => {}
        }
    }
}

fn draw_timeout(is_relay: bool, is_scarce: bool) -> Duration {
    rand::random_range(match (is_relay, is_scarce) {
        (_, true) => SCARCITY_TIMEOUTS,
        (true, false) => RELAY_TIMEOUTS,
        (false, false) => OTHER_TIMEOUTS,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relay_links_stay_for_about_an_hour_while_descriptors_allow() {
        let mut minutes = [(); 100].map(|()| draw_timeout(true, false).as_secs() / 60);
        minutes.sort_unstable();
        assert!((45..55).contains(&minutes[0]) && (65..75).contains(&minutes[99]));
        assert!(draw_timeout(true, true) < Duration::from_mins(1));
    }
}
