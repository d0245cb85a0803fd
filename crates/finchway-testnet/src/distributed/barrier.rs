//! Keeps the machines of a run in step, over one TCP connection from each to the first.
//!
//! All machines leave a barrier within one network delay of each other. They measure time from
//! that instant, so their system clocks need not agree.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use socket2::{SockRef, TcpKeepalive};

use super::machine_list::MachineList;
use crate::experiment::Fingerprint;

/// How much later than the others a machine may be started.
const JOIN_TIMEOUT: Duration = Duration::from_mins(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Detects a failed machine in about a minute, however long the others take to reach a barrier.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(6);

const LEADER_FAILURE: &str = "machine 0 has left the run; its output names the cause";

#[derive(Debug)]
pub enum Barrier {
    /// The first machine, with its connections by machine index.
    Leader(BTreeMap<usize, TcpStream>),
    Follower(TcpStream),
}

/// The barrier of a run on one machine, which never blocks.
impl Default for Barrier {
    fn default() -> Self {
        Self::Leader(BTreeMap::new())
    }
}

impl Barrier {
    /// Fails if a machine has another `fingerprint`, or has not joined after `JOIN_TIMEOUT`.
    pub(super) fn connect(machines: &MachineList, fingerprint: Fingerprint) -> Result<Self> {
        let deadline = Instant::now() + JOIN_TIMEOUT;
        Ok(match machines.own_index {
            0 => Self::Leader(accept_followers(machines, fingerprint, deadline)?),
            _ => Self::Follower(connect_to_leader(machines, fingerprint, deadline)?),
        })
    }

    /// Returns the same random number on every machine.
    pub(super) fn distribute_run_id(&self) -> Result<u64> {
        let mut bytes: [u8; size_of::<u64>()] = rand::random();
        match self {
            Self::Follower(leader) => (&*leader).read_exact(&mut bytes).context(LEADER_FAILURE)?,
            Self::Leader(followers) => followers
                .values()
                .try_for_each(|mut stream| stream.write_all(&bytes))?,
        }
        Ok(u64::from_be_bytes(bytes))
    }

    /// Blocks until every machine has called this function equally often.
    pub fn wait_for_machines(&self) -> Result<()> {
        let send_signal = |mut stream: &TcpStream| stream.write_all(&[0]);
        let receive_signal = |mut stream: &TcpStream| stream.read_exact(&mut [0]);
        match self {
            Self::Follower(leader) => send_signal(leader)
                .and_then(|()| receive_signal(leader))
                .context(LEADER_FAILURE),
            // A follower's failure does not keep the others waiting.
            Self::Leader(followers) => [receive_signal, send_signal]
                .iter()
                .flat_map(|transfer_signal| {
                    followers.iter().map(move |(index, stream)| {
                        transfer_signal(stream)
                            .with_context(|| format!("machine {index} has left the run"))
                    })
                })
                .fold(Ok(()), Result::and),
        }
    }

    /// Waits after the measurement, when another machine's failure must not discard the records.
    pub fn wait_for_surviving_machines(&self) {
        if let Err(error) = self.wait_for_machines() {
            tracing::warn!("{error:#}");
        }
    }
}

fn connect_to_leader(
    machines: &MachineList,
    fingerprint: Fingerprint,
    deadline: Instant,
) -> Result<TcpStream> {
    let address = machines.addresses[0];
    let mut stream = loop {
        match TcpStream::connect_timeout(&address, HANDSHAKE_TIMEOUT) {
            Err(_) if Instant::now() < deadline => thread::sleep(RETRY_INTERVAL),
            result => {
                break result.with_context(|| format!("cannot reach machine 0 at {address}"))?;
            }
        }
    };
    configure_stream(&stream)?;
    stream.write_all(&[&(machines.own_index as u64).to_be_bytes()[..], &fingerprint].concat())?;
    Ok(stream)
}

fn accept_followers(
    machines: &MachineList,
    expected_fingerprint: Fingerprint,
    deadline: Instant,
) -> Result<BTreeMap<usize, TcpStream>> {
    let (address, indices) = (machines.get_listen_address(), 1..machines.addresses.len());
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    SockRef::from(&listener).set_read_timeout(Some(RETRY_INTERVAL))?;
    let mut followers = BTreeMap::new();
    while let Some(missing_index) = indices.clone().find(|index| !followers.contains_key(index)) {
        ensure!(
            Instant::now() < deadline,
            "{} machines have not joined after {JOIN_TIMEOUT:?}, the first is machine {missing_index}",
            indices.len() - followers.len()
        );
        let stream = match listener.accept() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => continue,
            result => result?.0,
        };
        // Any other connection comes from an unrelated program.
        if let Ok((index, fingerprint)) = read_handshake(&stream)
            && indices.contains(&index)
        {
            ensure!(
                fingerprint == expected_fingerprint,
                "machine {index} has another scenario, machine count, option or Finchway version"
            );
            configure_stream(&stream)?;
            let is_unique = followers.insert(index, stream).is_none();
            ensure!(is_unique, "two machines have --machine-index {index}");
        }
    }
    Ok(followers)
}

fn read_handshake(mut stream: &TcpStream) -> io::Result<(usize, Fingerprint)> {
    let (mut index, mut fingerprint) = ([0; size_of::<u64>()], Fingerprint::default());
    stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    stream.read_exact(&mut index)?;
    stream.read_exact(&mut fingerprint)?;
    stream.set_read_timeout(None)?;
    Ok((u64::from_be_bytes(index) as usize, fingerprint))
}

fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_INTERVAL)
        .with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(stream).set_tcp_keepalive(&keepalive)?;
    stream.set_nodelay(true)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;
    use crate::node::ReservedPort;

    /// Runs `run_machine` for three machines, and returns each one's error message, if any.
    fn run_machines(
        run_machine: impl Fn(&MachineList) -> Result<()> + Sync,
    ) -> [Option<String>; 3] {
        let port = ReservedPort::reserve().unwrap();
        let run_machine = &run_machine;
        thread::scope(|scope| {
            [0, 1, 2]
                .map(|own_index| MachineList {
                    addresses: vec![port.address; 3],
                    own_index,
                })
                .map(|machines| scope.spawn(move || run_machine(&machines)))
                .map(|handle| Some(handle.join().unwrap().err()?.to_string()))
        })
    }

    #[test]
    fn no_machine_passes_before_all_have_arrived() {
        let arrival_count = AtomicUsize::new(0);
        let errors = run_machines(|machines| {
            let barrier = Barrier::connect(machines, [1; 32])?;
            for round in 1..=20 {
                arrival_count.fetch_add(1, Ordering::SeqCst);
                barrier.wait_for_machines()?;
                ensure!(arrival_count.load(Ordering::SeqCst) >= 3 * round);
            }
            Ok(())
        });
        assert_eq!(errors, [None, None, None]);
    }

    #[test]
    fn leader_names_a_failed_machine_and_releases_the_others() {
        let errors = run_machines(|machines| match Barrier::connect(machines, [1; 32])? {
            _ if machines.own_index == 1 => Ok(()),
            barrier => barrier.wait_for_machines(),
        });
        assert_eq!(
            errors,
            [Some("machine 1 has left the run".to_owned()), None, None]
        );
    }

    #[test]
    fn different_fingerprint_ends_the_run() {
        let errors = run_machines(|machines| match machines.own_index {
            1 => Ok(()),
            index => Barrier::connect(machines, [index as u8; 32])?.wait_for_machines(),
        });
        assert!(
            errors[0]
                .as_ref()
                .unwrap()
                .starts_with("machine 2 has another scenario")
        );
        assert!(
            errors[2]
                .as_ref()
                .unwrap()
                .starts_with("machine 0 has left")
        );
    }
}
