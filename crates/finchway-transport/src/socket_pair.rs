//! A TCP connection within this process.

use std::{
    io,
    net::{self, Ipv4Addr},
    sync::{Arc, Weak},
    time::Duration,
};

use tokio::{
    net::{TcpListener, TcpStream},
    sync::Mutex,
};

/// Pairs share a listener for this long. A pair in TIME_WAIT keeps its listener's port for a minute,
/// and with 7,000 such ports, finding a free one takes several milliseconds.
const LISTENER_LIFETIME: Duration = Duration::from_secs(1);

/// Not registered with a runtime, because a process may have several.
static LISTENER: Mutex<Weak<net::TcpListener>> = Mutex::const_new(Weak::new());

/// Returns both ends of a loopback connection. The data path takes only TCP sockets, so this lets the
/// control plane be a stream's application or destination.
pub async fn create_socket_pair() -> io::Result<(TcpStream, TcpStream)> {
    let mut current_listener = LISTENER.lock().await;
    let listener = current_listener.upgrade().map_or_else(start_listener, Ok)?;
    *current_listener = Arc::downgrade(&listener);
    // Connections of cancelled calls and of other processes must not fill the backlog.
    listener.incoming().map_while(Result::ok).for_each(drop);
    let listener = TcpListener::from_std(listener.try_clone()?)?;
    let connected = TcpStream::connect(listener.local_addr()?).await?;
    connected.set_nodelay(true)?;
    loop {
        // Another local process may have connected first.
        let (accepted, peer_address) = listener.accept().await?;
        if peer_address == connected.local_addr()? {
            accepted.set_nodelay(true)?;
            return Ok((connected, accepted));
        }
    }
}

fn start_listener() -> io::Result<Arc<net::TcpListener>> {
    let listener = Arc::new(net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?);
    listener.set_nonblocking(true)?;
    let owner = listener.clone();
    tokio::spawn(async move {
        tokio::time::sleep(LISTENER_LIFETIME).await;
        drop(owner);
    });
    Ok(listener)
}

#[cfg(test)]
mod tests {
    use std::{collections::HashSet, time::Instant};

    use super::*;

    #[tokio::test]
    async fn pairs_use_one_listening_port_per_lifetime() {
        let (start_time, mut ports) = (Instant::now(), HashSet::new());
        for _ in 0..200 {
            let (connected, accepted) = create_socket_pair().await.unwrap();
            assert_eq!(
                connected.local_addr().unwrap(),
                accepted.peer_addr().unwrap()
            );
            ports.insert(accepted.local_addr().unwrap().port());
        }
        let lifetime_count = start_time.elapsed().div_duration_f64(LISTENER_LIFETIME);
        assert!(
            ports.len() <= lifetime_count as usize + 1,
            "{}",
            ports.len()
        );
    }
}
