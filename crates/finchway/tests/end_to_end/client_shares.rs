//! One client's low-rate circuits leave room for other users.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use crate::support::*;

/// Each session has 256 kbit/s on a circuit of its own. Together they exceed the exit's rate.
const SESSION_COUNT: usize = 16;
const REPLY_BYTES: usize = 4000;
const INTERVAL: Duration = Duration::from_millis(125);

/// Each SOCKS4 user name has circuits of its own.
fn open_isolated_stream(testnet: &Testnet, port: u16) -> TcpStream {
    let (mut stream, mut reply) = (testnet.connect_to_proxy(), [0; 8]);
    let user = format!("{}\0", rand::random::<u64>());
    let request = [
        &[4, 1][..],
        &port.to_be_bytes(),
        &[127, 0, 0, 1],
        user.as_bytes(),
    ];
    stream.write_all(&request.concat()).unwrap();
    stream.read_exact(&mut reply).unwrap();
    assert_eq!(reply[1], 0x5a);
    stream
}

#[test]
fn one_client_does_not_fill_an_exit_that_is_smaller_than_its_guard() {
    let testnet = Testnet::start_minimal();
    let exit = testnet.get_node("exit0");
    for relay in &testnet.manifest.relays {
        reload_config(relay, "advertised_bandwidth = '100 Mbit/s'", 0);
    }
    reload_config(exit, "bandwidth_rate = '4 Mbit/s'", 0);
    let get_weight = |relay| fetch_status(relay)["relay"]["publisher"]["weight"].as_u64();
    wait_until("the exit's weight is its bandwidth_rate", || {
        get_weight(exit) == Some(500_000)
    });
    let address = start_tcp_server(|mut socket| {
        while socket.read_exact(&mut [0]).is_ok() && socket.write_all(&[0; REPLY_BYTES]).is_ok() {}
    });
    let has_room = || {
        let status = fetch_status(exit);
        let reason = status["relay"]["admission"]["refusal_reason"].as_str();
        !reason.is_some_and(|reason| reason.starts_with("interactive"))
    };
    // A circuit keeps the weights of its build, and the client may have earlier lists.
    wait_until("the exit admits users beside the sessions", || {
        let exchange_count = Arc::new(AtomicUsize::new(0));
        wait_until("the exit is idle", has_room);
        let streams = [(); SESSION_COUNT].map(|()| open_isolated_stream(&testnet, address.port()));
        for stream in &streams {
            let (mut stream, exchange_count) =
                (stream.try_clone().unwrap(), exchange_count.clone());
            thread::spawn(move || -> std::io::Result<()> {
                loop {
                    let next_time = Instant::now() + INTERVAL;
                    stream.write_all(b"x")?;
                    stream.read_exact(&mut [0; REPLY_BYTES])?;
                    exchange_count.fetch_add(1, Relaxed);
                    thread::sleep(next_time - Instant::now());
                }
            });
        }
        wait_until("the load is steady", || {
            exchange_count.load(Relaxed) > 40 * SESSION_COUNT
        });
        let is_admitting = (0..20).all(|_| {
            thread::sleep(INTERVAL);
            has_room()
        });
        streams
            .iter()
            .for_each(|stream| _ = stream.shutdown(Shutdown::Both));
        is_admitting
    });
}
