//! Lookups at mock name servers on loopback.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures_util::future::join_all;
use hickory_proto::{
    op::{Message, ResponseCode},
    rr::{
        Record,
        rdata::{CNAME, PTR},
    },
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, UdpSocket},
};

use super::{super::late_addresses::connect_resolved, *};

const ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 7);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mode {
    Answering,
    Failing(ResponseCode),
    /// Denies `filtered.test`.
    Filtering,
    /// Denies the root and `missing.test`.
    Rootless,
    /// Answers 0.0.0.0 for `filtered.test`.
    FilteringByAddress,
    /// Answers for the root and the zone `a.test` only, like a cache whose upstream server has failed.
    CacheOnly,
    /// Refuses every name but `a.test`.
    SingleName,
    /// Drops the queries for `other.test`.
    SilentForOneName,
    /// Answers its first two queries with SERVFAIL.
    FailingAtFirst,
    /// Appends an additional A record of one byte.
    InvalidAdditionalRecord,
    /// Has an IPv6 address too, and sends it 600 ms late.
    LateForIpv6,
    NotRecursive,
    Silent,
    SilentForIpv6,
    Truncating,
    /// Has only responses of 1,000 bytes, and fails over TCP.
    LargeWithoutTcp,
    TruncatingAndSilentForIpv6,
}

struct NameServer {
    address: SocketAddr,
    mode: Mutex<Mode>,
    udp_delay: Mutex<Duration>,
    query_count: AtomicUsize,
    queried_names: Mutex<Vec<String>>,
}

impl NameServer {
    async fn start(mode: Mode) -> Arc<Self> {
        let (listener, socket) = loop {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            if let Ok(socket) = UdpSocket::bind(listener.local_addr().unwrap()).await {
                break (listener, socket);
            }
        };
        let server = Arc::new(Self {
            address: socket.local_addr().unwrap(),
            mode: Mutex::new(mode),
            udp_delay: Mutex::default(),
            query_count: AtomicUsize::new(0),
            queried_names: Mutex::default(),
        });
        tokio::spawn(server.clone().serve_queries(listener, socket));
        server
    }

    async fn serve_queries(self: Arc<Self>, listener: TcpListener, socket: UdpSocket) {
        let (socket, mut buffer) = (Arc::new(socket), [0; 512]);
        loop {
            tokio::select! {
                Ok((length, peer)) = socket.recv_from(&mut buffer) => {
                    if let Some(response) = self.answer_query(&buffer[..length], true) {
                        let (socket, mut delay) = (socket.clone(), *self.udp_delay.lock());
                        let query_type = Message::from_vec(&buffer[..length]).unwrap().queries[0].query_type;
                        if (*self.mode.lock(), query_type) == (Mode::LateForIpv6, RecordType::AAAA) {
                            delay += Duration::from_millis(600);
                        }
                        tokio::spawn(async move {
                            sleep(delay).await;
                            socket.send_to(&response, peer).await.unwrap();
                        });
                    }
                }
                Ok((mut stream, _)) = listener.accept() => {
                    let query = &mut buffer[..stream.read_u16().await.unwrap().into()];
                    stream.read_exact(query).await.unwrap();
                    let response = self.answer_query(query, false).unwrap();
                    stream.write_u16(response.len() as u16).await.unwrap();
                    stream.write_all(&response).await.unwrap();
                }
            }
        }
    }

    fn answer_query(&self, bytes: &[u8], is_udp: bool) -> Option<Vec<u8>> {
        let query_index = self.query_count.fetch_add(1, Relaxed);
        let mut response = Message::from_vec(bytes).unwrap().into_response();
        let (query, alias) = (
            response.queries[0].clone(),
            parse_name("alias.test").unwrap(),
        );
        self.queried_names.lock().push(query.name.to_ascii());
        let max_payload = Message::from_vec(bytes).unwrap().max_payload();
        let metadata = &mut response.metadata;
        metadata.recursion_available = true;
        match (*self.mode.lock(), &*query.name.to_ascii(), query.query_type) {
            (Mode::Silent, ..)
            | (Mode::SilentForIpv6 | Mode::TruncatingAndSilentForIpv6, _, RecordType::AAAA) => {
                return None;
            }
            (Mode::SilentForOneName, "other.test.", _) => return None,
            (Mode::FailingAtFirst, ..) if query_index < 2 => {
                metadata.response_code = ResponseCode::ServFail
            }
            (Mode::Failing(code), ..) => metadata.response_code = code,
            (Mode::LargeWithoutTcp, ..) if max_payload < 1000 => metadata.truncation = true,
            (Mode::NotRecursive, ..) => metadata.recursion_available = false,
            (Mode::Truncating | Mode::TruncatingAndSilentForIpv6, ..) if is_udp => {
                metadata.truncation = true
            }
            (_, "missing.test.", _) | (Mode::Rootless, ".", _) => {
                metadata.response_code = ResponseCode::NXDomain
            }
            (Mode::Filtering, "filtered.test.", _) => {
                metadata.response_code = ResponseCode::NXDomain
            }
            (Mode::FilteringByAddress, "filtered.test.", RecordType::A) => {
                let data = RData::A(Ipv4Addr::UNSPECIFIED.into());
                response
                    .answers
                    .push(Record::from_rdata(query.name, 1, data));
            }
            (Mode::SingleName, name, _) if name != "a.test." => {
                metadata.response_code = ResponseCode::Refused
            }
            (Mode::CacheOnly, name, _) if name != "." && !name.ends_with("a.test.") => {
                metadata.response_code = ResponseCode::ServFail
            }
            (Mode::LateForIpv6, _, RecordType::AAAA) => {
                let data = RData::AAAA(Ipv6Addr::LOCALHOST.into());
                response
                    .answers
                    .push(Record::from_rdata(query.name, 1, data));
            }
            (_, "broken.test.", _) => metadata.response_code = ResponseCode::ServFail,
            (.., RecordType::A) => response.answers.extend([
                Record::from_rdata(query.name, 1, RData::CNAME(CNAME(alias.clone()))),
                Record::from_rdata(alias, 1, RData::A(ADDRESS.into())),
            ]),
            (.., RecordType::PTR) => {
                response
                    .answers
                    .push(Record::from_rdata(query.name, 1, RData::PTR(PTR(alias))))
            }
            _ => {}
        }
        let mut bytes = response.to_vec().unwrap();
        if *self.mode.lock() == Mode::InvalidAdditionalRecord {
            bytes[11] += 1;
            bytes.extend([0, 0, 1, 0, 1, 0, 0, 0, 0, 0, 1, 0]);
        }
        Some(bytes)
    }
}

fn create_resolver(servers: &[&NameServer]) -> Arc<Resolver> {
    create_resolver_with_options("", servers)
}

fn create_resolver_with_options(resolv_conf: &str, servers: &[&NameServer]) -> Arc<Resolver> {
    let hosts = "\u{feff}127.0.0.9 Local_Name alias # comment\r\nbad line\n";
    let mut config = SystemConfig::parse(resolv_conf, hosts);
    config.name_servers = servers.iter().map(|server| server.address).collect();
    let resolver = Resolver::new(DestinationPacer::default());
    *resolver.config.lock() = Arc::new(config);
    resolver
}

#[tokio::test]
async fn names_that_the_c_library_accepts_are_queried_once() {
    let server = NameServer::start(Mode::Answering).await;
    let resolver = create_resolver(&[&server]);
    let hosts = [
        "a_b.test",
        "_a._b.test",
        "a-.test",
        "r3---x.test",
        "xn--a.test",
        "1.2.test",
        "single",
        "bücher.test",
    ];
    for host in hosts {
        let spellings = [host.to_owned(), host.to_uppercase(), format!("{host}.")];
        for result in join_all(spellings.iter().map(|host| resolver.resolve_host(host))).await {
            assert_eq!(result, Ok(vec![ADDRESS.into()]), "{host}");
        }
    }
    assert_eq!(server.query_count.load(Relaxed), 2 * hosts.len());
    assert_eq!(
        resolver.resolve_address(ADDRESS.into()).await.unwrap(),
        "alias.test"
    );
    assert_eq!(
        resolver.resolve_host("missing.test").await,
        Err(LookupError::NotFound)
    );
}

#[tokio::test]
async fn local_and_invalid_names_need_no_server() {
    let resolver = create_resolver(&[]);
    for host in [
        "local_name.",
        "ALIAS",
        "127.9",
        "0x7f000009",
        "0177.0.0.011",
        "2130706441",
    ] {
        assert_eq!(
            resolver.resolve_host(host).await,
            Ok(vec![[127, 0, 0, 9].into()]),
            "{host}"
        );
    }
    assert!(resolver.resolve_host("a.localhost").await.unwrap()[0].is_loopback());
    for host in [
        "",
        ".",
        "a..b",
        "a/b",
        "a.onion",
        "a.invalid",
        &"a".repeat(64),
        &"a.".repeat(128),
    ] {
        assert_eq!(
            resolver.resolve_host(host).await,
            Err(LookupError::NotFound),
            "{host}"
        );
    }
}

#[tokio::test]
async fn one_faulty_server_fails_no_lookup_and_delays_only_the_first() {
    let working_server = NameServer::start(Mode::Answering).await;
    let codes = [
        ResponseCode::Refused,
        ResponseCode::ServFail,
        ResponseCode::NotImp,
        ResponseCode::FormErr,
    ];
    for mode in codes
        .map(Mode::Failing)
        .into_iter()
        .chain([Mode::NotRecursive, Mode::Silent])
    {
        let faulty_server = NameServer::start(mode).await;
        for servers in [
            [&*faulty_server, &working_server],
            [&working_server, &faulty_server],
        ] {
            let (resolver, mut delayed_count) = (create_resolver(&servers), 0);
            for index in 0..100 {
                let started_at = Instant::now();
                assert!(
                    resolver
                        .resolve_host(&format!("host{index}.test"))
                        .await
                        .is_ok(),
                    "{mode:?}"
                );
                delayed_count += u32::from(started_at.elapsed() >= Duration::from_millis(250));
            }
            assert!(
                delayed_count < 50,
                "{mode:?}: {delayed_count} lookups waited for a timer"
            );
        }
        // An error response may concern only its name, so each lookup makes two attempts for two types.
        let repeated_count = if mode == Mode::Silent { 0 } else { 4 * 99 };
        let query_count = faulty_server.query_count.load(Relaxed);
        assert!(query_count < 20 + repeated_count, "{mode:?}: {query_count}");
    }
}

#[tokio::test]
async fn truncation_and_a_lost_ipv6_answer_fail_no_lookup() {
    for mode in [
        Mode::Truncating,
        Mode::SilentForIpv6,
        Mode::TruncatingAndSilentForIpv6,
    ] {
        let resolver = create_resolver(&[&*NameServer::start(mode).await]);
        assert_eq!(
            resolver.resolve_host("a.test").await,
            Ok(vec![ADDRESS.into()])
        );
    }
}

#[tokio::test]
async fn lookups_are_counted_by_their_result() {
    let server = NameServer::start(Mode::SilentForOneName).await;
    let resolver = create_resolver_with_options("options timeout:1 attempts:1", &[&server]);
    resolver.resolve_host("broken.test").await.unwrap_err();
    assert_eq!(
        resolver.describe_failures().unwrap(),
        "recent lookups: 0 answered, 1 refused, 0 unanswered; latest error: 127.0.0.1: Server Failure"
    );
    // The second lookup of `a.test` needs no server.
    for host in ["a.test", "a.test", "missing.test", "other.test"] {
        let _ = resolver.resolve_host(host).await;
    }
    let expected = LookupCounts {
        answered: 2,
        refused: 1,
        unanswered: 1,
    };
    assert_eq!(resolver.count_lookups(), expected);
    assert_eq!(resolver.describe_failures(), None);
}

#[tokio::test]
async fn no_failure_repeats_the_query_of_an_earlier_lookup() {
    for mode in [
        Mode::Failing(ResponseCode::NXDomain),
        Mode::Failing(ResponseCode::NoError),
        Mode::Failing(ResponseCode::Refused),
        Mode::Silent,
    ] {
        let server = NameServer::start(Mode::Answering).await;
        let resolver = create_resolver_with_options("options timeout:1 attempts:1", &[&server]);
        resolver.resolve_host("earlier.test").await.unwrap();
        *server.mode.lock() = mode;
        server.queried_names.lock().clear();
        resolver.resolve_host("later.test").await.unwrap_err();
        let names = server.queried_names.lock();
        let is_expected =
            |name: &String| ["later.test.", ".", "a.root-servers.net."].contains(&&**name);
        assert!(
            !names.is_empty() && names.iter().all(is_expected),
            "{mode:?}: {names:?}"
        );
    }
}

#[tokio::test]
async fn a_later_server_denies_a_name_only_if_the_earlier_one_fails() {
    let first_server = NameServer::start(Mode::Answering).await;
    *first_server.udp_delay.lock() = Duration::from_millis(500);
    for hosts in [&["filtered.test"][..], &["a.test", "filtered.test"]] {
        let resolver =
            create_resolver(&[&first_server, &*NameServer::start(Mode::Filtering).await]);
        for host in hosts {
            assert_eq!(
                resolver.resolve_host(host).await,
                Ok(vec![ADDRESS.into()]),
                "{hosts:?}"
            );
        }
    }
    for mode in [Mode::Failing(ResponseCode::Refused), Mode::Silent] {
        *first_server.mode.lock() = mode;
        let resolver =
            create_resolver(&[&first_server, &*NameServer::start(Mode::Filtering).await]);
        let result = resolver.resolve_host("filtered.test").await;
        assert_eq!(result, Err(LookupError::NotFound), "{mode:?}");
    }
}

#[tokio::test]
async fn the_first_servers_denial_is_final() {
    let second_server = NameServer::start(Mode::Answering).await;
    let resolver = create_resolver(&[&*NameServer::start(Mode::Filtering).await, &second_server]);
    // A stall of the host lets the second server win a race, so one of several lookups must show it.
    for _ in 0..20 {
        *resolver.failover.lock() = None;
        let previous_count = second_server.query_count.load(Relaxed);
        assert_eq!(
            resolver.resolve_host("missing.test").await,
            Err(LookupError::NotFound)
        );
        sleep(Duration::from_millis(20)).await;
        if second_server.query_count.load(Relaxed) == previous_count {
            return;
        }
    }
    panic!("every lookup has reached the second server");
}

#[tokio::test]
async fn a_server_that_denies_every_name_has_failed() {
    let server = NameServer::start(Mode::Rootless).await;
    let resolver = create_resolver(&[&server]);
    resolver.resolve_host("a.test").await.unwrap();
    assert_eq!(
        resolver.resolve_host("missing.test").await,
        Err(LookupError::NotFound)
    );

    resolver.resolve_host("b.test").await.unwrap();
    *server.mode.lock() = Mode::Failing(ResponseCode::NXDomain);
    assert_eq!(
        resolver.resolve_host("c.test").await,
        Err(LookupError::NoAnswer)
    );
    assert_eq!(resolver.count_lookups().refused, 1);

    let resolver = create_resolver(&[&server, &*NameServer::start(Mode::Answering).await]);
    assert_eq!(
        resolver.resolve_host("c.test").await,
        Ok(vec![ADDRESS.into()])
    );
}

#[tokio::test]
async fn an_answer_after_six_seconds_is_accepted() {
    let server = NameServer::start(Mode::Answering).await;
    *server.udp_delay.lock() = Duration::from_secs(6);
    let result = create_resolver(&[&server]).resolve_host("a.test").await;
    assert_eq!(result, Ok(vec![ADDRESS.into()]));
}

#[tokio::test]
async fn silence_shortens_lookups_until_a_slow_server_responds() {
    let server = NameServer::start(Mode::Silent).await;
    let resolver = create_resolver_with_options("options timeout:3 attempts:1", &[&server]);
    resolver.resolve_host("a.test").await.unwrap_err();
    *server.mode.lock() = Mode::Answering;
    *server.udp_delay.lock() = Duration::from_millis(2000);
    assert_eq!(
        resolver.resolve_host("b.test").await,
        Err(LookupError::NoAnswer)
    );
    drop(resolver.late_query_lock.lock().await);
    assert_eq!(
        resolver.resolve_host("c.test").await,
        Ok(vec![ADDRESS.into()])
    );
}

#[tokio::test]
async fn first_of_three_servers_keeps_its_whole_timeout() {
    let first_server = NameServer::start(Mode::Answering).await;
    *first_server.udp_delay.lock() = Duration::from_secs(5);
    let check_lookup = async |second_mode| {
        let second_server = NameServer::start(second_mode).await;
        let third_server = NameServer::start(Mode::Filtering).await;
        let servers = [&*first_server, &second_server, &third_server];
        let resolver = create_resolver_with_options("options timeout:15", &servers);
        let result = resolver.resolve_host("filtered.test").await;
        assert_eq!(result, Ok(vec![ADDRESS.into()]), "{second_mode:?}");
    };
    tokio::join!(check_lookup(Mode::Filtering), check_lookup(Mode::Silent));
}

#[test]
fn resolv_conf_is_read_as_the_c_library_reads_it() {
    for (text, expected) in [
        ("", "127.0.0.1:53"),
        ("\u{feff}nameserver 127.0.0.2\r\n", "127.0.0.2:53"),
        (
            "options unknown\nnameserver bad\nnameserver fe80::1%7 # router\n",
            "[fe80::1%7]:53",
        ),
    ] {
        assert_eq!(
            SystemConfig::parse(text, "").name_servers,
            [expected.parse().unwrap()]
        );
    }
}

#[tokio::test]
async fn a_later_servers_unspecified_address_is_a_denial() {
    let first_server = NameServer::start(Mode::Answering).await;
    *first_server.udp_delay.lock() = Duration::from_millis(500);
    let second_server = NameServer::start(Mode::FilteringByAddress).await;
    let resolver = create_resolver(&[&first_server, &second_server]);
    for host in ["a.test", "filtered.test"] {
        assert_eq!(
            resolver.resolve_host(host).await,
            Ok(vec![ADDRESS.into()]),
            "{host}"
        );
    }
}

#[tokio::test]
async fn late_ipv6_address_is_tried_if_the_ipv4_address_refuses_or_is_silent() {
    for is_ipv4_silent in [false, true] {
        let resolver = create_resolver(&[&*NameServer::start(Mode::LateForIpv6).await]);
        let connect = |addresses: Result<Vec<IpAddr>, _>| async move {
            match addresses.unwrap().into_iter().find(IpAddr::is_ipv6) {
                None if is_ipv4_silent => std::future::pending().await,
                address => address.ok_or("refused"),
            }
        };
        let result = timeout(
            Duration::from_secs(60),
            connect_resolved(&resolver, "a.test", connect),
        );
        assert_eq!(result.await, Ok((Ok(Ipv6Addr::LOCALHOST.into()), true)));
    }
}

#[tokio::test]
async fn refusal_covers_all_addresses_only_if_both_queries_are_answered() {
    for (mode, is_complete) in [(Mode::Answering, true), (Mode::SilentForIpv6, false)] {
        let resolver = create_resolver(&[&*NameServer::start(mode).await]);
        let result = connect_resolved(&resolver, "a.test", async |_| Err::<(), _>("refused"));
        assert_eq!(result.await, (Err("refused"), is_complete), "{mode:?}");
    }
}

#[tokio::test]
async fn a_server_without_any_records_has_failed() {
    let server = NameServer::start(Mode::Failing(ResponseCode::NoError)).await;
    let resolver = create_resolver(&[&server]);
    assert_eq!(
        resolver.resolve_host("a.test").await,
        Err(LookupError::NoAnswer)
    );
    assert!(resolver.describe_failures().unwrap().contains("no records"));
}

#[tokio::test]
async fn large_response_needs_no_tcp_with_the_edns0_option() {
    let server = NameServer::start(Mode::LargeWithoutTcp).await;
    for (options, is_resolved) in [("", false), ("options edns0 trust-ad", true)] {
        let (config, name) = (
            SystemConfig::parse(options, ""),
            parse_name("a.test").unwrap(),
        );
        let result = exchange::query_server(server.address, &config, &name, &[RecordType::A]).await;
        assert_eq!(
            result.is_ok_and(|answer| !answer.records.is_empty()),
            is_resolved,
            "{options:?}"
        );
    }
}

#[tokio::test]
async fn one_error_response_or_an_invalid_additional_record_fails_no_lookup() {
    for mode in [Mode::FailingAtFirst, Mode::InvalidAdditionalRecord] {
        let resolver = create_resolver(&[&*NameServer::start(mode).await]);
        let result = resolver.resolve_host("a.test").await;
        assert_eq!(result, Ok(vec![ADDRESS.into()]), "{mode:?}");
    }
}

#[tokio::test]
async fn failure_for_one_name_sends_no_other_lookup_to_a_later_server() {
    'modes: for mode in [Mode::SingleName, Mode::CacheOnly, Mode::SilentForOneName] {
        // A stall of the host lets the second server win a race, so one of several runs must show it.
        for _ in 0..20 {
            let first = NameServer::start(mode).await;
            if mode == Mode::SilentForOneName {
                *first.udp_delay.lock() = Duration::from_millis(130);
            }
            let second = NameServer::start(Mode::Answering).await;
            let resolver = create_resolver(&[&first, &second]);
            resolver.resolve_host("other.test").await.unwrap();
            let previous_count = second.query_count.load(Relaxed);
            resolver.resolve_host("a.test").await.unwrap();
            if second.query_count.load(Relaxed) == previous_count {
                continue 'modes;
            }
        }
        panic!("the second server has answered for the zone of the first: {mode:?}");
    }
}
