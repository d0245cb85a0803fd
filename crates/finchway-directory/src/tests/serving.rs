//! Referrals, and the limits that a server enforces.

use std::{
    io,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use finchway_transport::tls::{Connector, Service};
use tokio::{io::AsyncReadExt, net::TcpStream, task::JoinSet, time::timeout};

use super::{
    fixture::{FixedUplink, Host, Network, wait_for_relay_count, wait_until},
    synthetic::{create_store, deliver_lists},
};
use crate::{
    authority::test_allowance::TestAllowance,
    capacity_test::{TestGrant, TestMeter},
    message::{Connection, IO_TIMEOUT, Request, Response, encode_message, write_bytes},
    server::{ConnectionLimiter, Peer, RequestHandler, Server},
    store::ListStore,
    time::get_unix_time,
    update::KnownLists,
};

struct ListsOnly;

impl RequestHandler for ListsOnly {
    fn may_serve_lists(&self) -> bool {
        true
    }

    fn grant_test(&self, peer: Peer) -> io::Result<TestGrant<impl TestMeter>> {
        TestAllowance::new(true).grant_test(peer.address)
    }

    async fn handle_request(&self, _: Request, _: Peer) -> io::Result<Response> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

fn create_filled_store(network: &Network, extra_relay_count: usize) -> Arc<ListStore> {
    let (store, now) = (create_store(&network.settings), get_unix_time());
    deliver_lists(
        &store,
        &network.sign_lists(extra_relay_count, now + 600),
        now,
    );
    store
}

async fn start_server(host: &Host, server: Server) -> JoinSet<()> {
    let (server, peer) = (
        Arc::new(server),
        Peer {
            address: host.address.ip(),
            identity: None,
        },
    );
    host.listen(async move |accepted| {
        server
            .serve_connection(accepted.stream, peer, &ListsOnly)
            .await
    })
    .await
}

async fn send_anonymous_request(host: &Host, request: Request) -> Response {
    let mut connection = Connection::open(&Connector::new(None), host.get_server_address())
        .await
        .unwrap();
    connection.send_request(&request, 1 << 20).await.unwrap()
}

#[tokio::test]
async fn authority_refers_a_new_client_to_a_cache() {
    let network = Network::new(1, 1);
    let [authority_store, cache_store] = [(); 2].map(|()| create_filled_store(&network, 999));
    let _authority = start_server(
        &network.authority_hosts[0],
        Server::for_authority(authority_store.clone()),
    )
    .await;
    let mut cache = start_server(
        &network.relay_hosts[0],
        Server::for_relay(cache_store, FixedUplink::new(12_500_000)),
    )
    .await;
    wait_for_relay_count(&network.start_client(), 1000).await;
    assert!(authority_store.metrics.served_bytes.get() < 1000);

    cache.shutdown().await;
    wait_for_relay_count(&network.start_client(), 1000).await;
}

#[tokio::test]
async fn new_client_waits_for_a_cache_that_has_no_lists_yet() {
    let network = Network::new(1, 1);
    let authority_store = create_filled_store(&network, 2999);
    let cache_store = create_store(&network.settings);
    let authority = Server::for_authority(authority_store.clone());
    let _authority = start_server(&network.authority_hosts[0], authority).await;
    let cache = Server::for_relay(cache_store.clone(), FixedUplink::new(12_500_000));
    let _cache = start_server(&network.relay_hosts[0], cache).await;
    let client = network.start_client();
    let has_answered = || cache_store.metrics.served_bytes.get() > 0;
    wait_until("the cache has answered", has_answered).await;

    let now = get_unix_time();
    deliver_lists(&cache_store, &network.sign_lists(2999, now + 600), now);
    wait_for_relay_count(&client, 3000).await;
    assert!(authority_store.metrics.served_bytes.get() < 1000);
}

#[tokio::test]
async fn idle_cache_sends_one_large_response_at_two_fifths_of_its_uplink() {
    let network = Network::new(1, 1);
    let (host, uplink) = (&network.relay_hosts[0], FixedUplink::new(100_000));
    let _cache = start_server(
        host,
        Server::for_relay(create_filled_store(&network, 5000), uplink.clone()),
    )
    .await;
    let get_charged_bytes = || uplink.charged_bytes.load(Ordering::Relaxed);
    let download_lists = || {
        send_anonymous_request(
            host,
            Request::GetLists {
                known: KnownLists::default(),
                accepts_referral: false,
                network: Default::default(),
            },
        )
    };

    let start_time = Instant::now();
    let (first_response, second_response) = tokio::join!(download_lists(), async {
        wait_until("the first download has begun", || get_charged_bytes() > 0).await;
        download_lists().await
    });
    assert!(matches!(first_response, Response::Lists { .. }));
    assert!(second_response.into_error().to_string().contains("busy"));
    assert!(get_charged_bytes() > 310_000);
    assert!(start_time.elapsed() > Duration::from_millis(7500));
}

#[tokio::test]
async fn relay_closes_malformed_requests_and_keeps_serving() {
    let network = Network::new(1, 1);
    let (host, _relay) = (&network.relay_hosts[0], network.start_relay(0).await);
    let oversized_length = u32::MAX.to_be_bytes().to_vec();
    let oversized_content = encode_message(&vec![0_u8; 1 << 20]);
    for request in [
        oversized_length,
        oversized_content,
        vec![0, 0, 0, 1, 7],
        encode_message(&99_u8),
    ] {
        let connector = Connector::new(None);
        let mut stream = connector
            .connect(host.address, host.key.get_identity(), Service::Directory)
            .await
            .unwrap();
        write_bytes(&mut stream, &request).await.unwrap();
        timeout(IO_TIMEOUT / 2, stream.read_u8())
            .await
            .unwrap()
            .unwrap_err();
    }
    let response = send_anonymous_request(host, Request::GetDescriptor).await;
    assert!(
        response
            .into_error()
            .to_string()
            .contains("serves only lists")
    );
}

#[test]
fn connections_are_limited_per_host_and_in_total() {
    let limiter = ConnectionLimiter::new(20, false);
    let admit_all = |host: u8| {
        Vec::from_iter((0..100).map_while(|_| limiter.admit_connection([192, 0, 2, host].into())))
    };
    let permits = [1, 2].map(admit_all);
    assert_eq!(permits.each_ref().map(Vec::len), [16, 4]);
    drop(permits);
    assert_eq!(admit_all(1).len(), 16);
}

#[tokio::test]
async fn silent_connections_do_not_block_their_host_at_an_authority() {
    let mut network = Network::new(1, 0);
    network.settings.testing_network = false;
    let _authority = network.start_authority(0).await;
    let server = network.authority_hosts[0].get_server_address();
    let mut silent_sockets = Vec::new();
    for _ in 0..30 {
        silent_sockets.push(TcpStream::connect(server.address).await.unwrap());
    }
    let connector = Connector::new(None);
    let connect = connector.connect(server.address, server.identity, Service::Directory);
    connect.await.unwrap();
}
