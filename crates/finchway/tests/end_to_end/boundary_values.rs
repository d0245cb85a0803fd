//! Mock peers send well-formed input with extreme values to every kind of node, which must carry on.
//!
//! `BOUNDARY_SEED` and `BOUNDARY_SECONDS` select another or a longer run. A seed fixes the mocks'
//! choices, but not their timing.

mod input;
mod mock_link;

use std::{
    env,
    io::{Read, Write},
    net::TcpStream,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use finchway_directory::{AuthorityAddress, DirectorySettings, Subscriber};
use finchway_protocol::identity::IdentityKey;
use finchway_testnet::up::ManifestEntry;
use finchway_transport::{
    listener::bind_listener,
    tls::{Acceptor, Connector, Service},
};
use rand::{SeedableRng, rngs::StdRng};
use socket2::SockRef;
use tokio::{runtime::Runtime, time::timeout};

use self::mock_link::{MockLink, Role};
use crate::support::*;

/// Each link has its own mixture of input.
const LINK_DURATION: Duration = Duration::from_millis(1500);

fn read_setting(name: &str, default: u64) -> u64 {
    env::var(name).map_or(default, |text| text.parse().unwrap())
}

fn load_key(node: &ManifestEntry) -> IdentityKey {
    let directory = &node.config.with_file_name("data");
    finchway_storage::load_identity_key(directory)
        .unwrap()
        .unwrap()
}

/// Acts as the client and the earlier hops of the relay at `position`. Returns the input count.
async fn feed_relay(
    testnet: &Testnet,
    position: usize,
    echo_port: u16,
    seed: u64,
    deadline: Instant,
) -> usize {
    let (relays, authority) = (&testnet.manifest.relays, &testnet.manifest.authorities[0]);
    let authorities = vec![AuthorityAddress {
        address: authority.address.unwrap(),
        identity: authority.identity,
    }];
    let subscriber = Subscriber::start(DirectorySettings::new(authorities, true), None).unwrap();
    let mut views = subscriber.watch_view();
    let view = views
        .wait_for(|view| view.is_usable())
        .await
        .unwrap()
        .clone();
    let find_record = |node: &ManifestEntry| view.get_relay(&node.identity).unwrap().clone();
    let route: Vec<_> = relays[position..].iter().map(find_record).collect();
    let connector = Connector::new(relays[..position].last().map(load_key).as_ref());
    let (mut rng, mut input_count) = (StdRng::seed_from_u64(seed + position as u64), 0);
    while input_count == 0 || Instant::now() < deadline {
        let connect = connector.connect(route[0].addresses[0], route[0].identity, Service::Link);
        let Ok(stream) = connect.await else { continue };
        let role = Role::Initiator {
            position: position as u8,
            route: route.clone(),
            echo_port,
        };
        let mut link = MockLink::new(stream, role, StdRng::from_rng(&mut rng));
        let _ = timeout(LINK_DURATION, link.exchange_input()).await;
        input_count += link.input_count;
    }
    input_count
}

/// Acts as the endpoint, whose frames reach the exit and whose messages reach the client.
async fn feed_client(endpoint: &ManifestEntry, seed: u64, deadline: Instant) -> usize {
    let key = Arc::new(load_key(endpoint));
    let (listener, acceptor) = (
        bind_listener(endpoint.address.unwrap()).unwrap(),
        Acceptor::new(&key),
    );
    let (mut rng, mut input_count) = (StdRng::seed_from_u64(seed), 0);
    while input_count == 0 || Instant::now() < deadline {
        let (socket, _) = listener.accept().await.unwrap();
        let Ok(connection) = acceptor.accept(socket).await else {
            continue;
        };
        let mut link = MockLink::new(
            connection.stream,
            Role::Endpoint(key.clone()),
            StdRng::from_rng(&mut rng),
        );
        let _ = timeout(LINK_DURATION, link.exchange_input()).await;
        input_count += link.input_count;
    }
    input_count
}

/// Opens a stream to the endpoint, writes to it, and reads for a moment.
fn request_service(mut stream: TcpStream) -> std::io::Result<()> {
    stream.set_read_timeout(Some(Duration::from_millis(300)))?;
    stream.write_all(b"CONNECT service.finch:1 HTTP/1.1\r\n\r\n")?;
    stream.write_all(&[0; 3000])?;
    let read = (&stream).take(100_000).read_to_end(&mut Vec::new());
    SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
    read.map(drop)
}

#[test]
fn relays_and_clients_survive_boundary_values_from_a_peer() {
    let seed = read_setting("BOUNDARY_SEED", 0);
    println!("BOUNDARY_SEED={seed}");
    let server = start_echo_server();
    let testnet = Testnet::start_with_endpoint(server);
    let endpoint = &testnet.manifest.endpoints[0];
    kill_node(endpoint);
    let deadline = Instant::now() + Duration::from_secs(read_setting("BOUNDARY_SECONDS", 6));
    let is_feeding = AtomicBool::new(true);
    let input_counts = thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                while is_feeding.load(Relaxed) {
                    let _ = request_service(testnet.connect_to_proxy());
                    thread::sleep(Duration::from_millis(20));
                }
            });
        }
        let feed_nodes = async {
            let feed_relay =
                |position| feed_relay(&testnet, position, server.port(), seed, deadline);
            let feed_client = feed_client(endpoint, seed, deadline);
            let time_limit = deadline - Instant::now() + Duration::from_secs(120);
            timeout(time_limit, async {
                tokio::join!(feed_relay(0), feed_relay(1), feed_relay(2), feed_client)
            })
            .await
        };
        let result = catch_unwind(AssertUnwindSafe(|| {
            Runtime::new().unwrap().block_on(feed_nodes)
        }));
        is_feeding.store(false, Relaxed);
        result
    });
    println!(
        "inputs to the guard, middle, exit and client: {:?}",
        input_counts.unwrap().unwrap()
    );
    for node in testnet
        .list_nodes()
        .filter(|node| node.name != endpoint.name)
    {
        assert!(
            is_running(node.pid) && !read_log(node).contains("panicked"),
            "{}",
            node.name
        );
    }
    wait_until("the network carries a stream", || {
        let mut command = testnet.create_connect_command("127.0.0.1", server.port());
        command.output().unwrap().status.success()
    });
}
