//! Hidden services as users run them: `serve`, `service-key`, the key `services`, and real programs.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    os::unix::net::UnixStream,
    process::{Child, Command, Stdio},
    time::Duration,
};

use finchway_client::ServiceStatus;
use finchway_directory::hidden::ClientPublicKey;
use finchway_protocol::handshake::OnionKey;
use finchway_testnet::up::ManifestEntry;
use rustix::process::Signal;

use crate::{applications::load_page, support::*};

/// The first client visits, and the second hosts.
pub fn start_network() -> Testnet {
    Testnet::start(&["--relays=12", "--clients=2"])
}

pub fn create_node_command(node: &ManifestEntry, subcommand: &str, arguments: &[&str]) -> Command {
    let mut command = create_command(FINCHWAY);
    command.args([subcommand, "--config"]).arg(&node.config);
    command.args(arguments);
    command
}

pub fn list_services(node: &ManifestEntry) -> Vec<ServiceStatus> {
    serde_json::from_value(fetch_status(node)["client"]["services"].take()).unwrap()
}

pub fn wait_until_published(node: &ManifestEntry) -> String {
    wait_until("the service is published", || {
        list_services(node)[0].is_published
    });
    list_services(node)[0].hostname.to_string()
}

fn restart_client(node: &ManifestEntry) -> BackgroundProcess {
    kill_node(node);
    start_under(&[], "client", node)
}

/// A running `finchway serve`. Dropping it stops it.
pub struct Session {
    process: Child,
    pub hostname: String,
}

impl Session {
    pub fn start(node: &ManifestEntry, arguments: &[&str]) -> Self {
        let mut command = create_command_with_timeout(FINCHWAY, Duration::from_mins(15));
        command
            .args(["serve", "--config"])
            .arg(&node.config)
            .args(arguments);
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut line = String::new();
        let mut output = BufReader::new(process.stdout.as_mut().unwrap());
        output.read_line(&mut line).unwrap();
        let hostname = line.trim_end().to_owned();
        let session = Self { process, hostname };
        assert_eq!(line.len(), 56 + ".finch\n".len(), "{line}");
        session
    }

    pub fn wait_for_exit(mut self) {
        self.process.wait().unwrap();
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if self.process.try_wait().unwrap().is_none() {
            send_signal(self.process.id(), Signal::TERM);
            self.process.wait().unwrap();
        }
    }
}

#[test]
fn curl_reaches_a_public_service_for_as_long_as_serve_runs() {
    let (testnet, server) = (start_network(), start_http_server("127.0.0.1"));
    let host = &testnet.manifest.clients[1];
    let arguments = ["--public", "--name", "site", &format!("80={server}")];
    let session = Session::start(host, &arguments);
    let hostname = session.hostname.clone();
    let url = format!("http://www.{hostname}/payload");
    for proxy_scheme in ["socks5h", "http"] {
        assert_is_payload(
            &testnet
                .create_curl_command(proxy_scheme, &url)
                .read_output(),
        );
    }
    let status = create_status_command(&host.config).read_text();
    assert_contains(&status, &format!("{hostname} (site) published"));
    let error = create_node_command(host, "serve", &arguments).read_error(1);
    assert_contains(&error, "already publishes");
    let entry = format!(
        "services = [{{ name = 'site', ports = {{ 80 = '{server}' }}, authorized_clients = ['*'] }}]"
    );
    assert_contains(&reload_config(host, &entry, 2), "in use");
    reload_config(host, "services = []", 0);

    wait_until("the downloads have closed", || {
        list_services(host)[0].stream_count == 0
    });
    drop(session);
    wait_until("the service has ended", || list_services(host).is_empty());
    let mut session = Session::start(host, &arguments);
    assert_eq!(session.hostname, hostname);
    assert_is_payload(&testnet.create_curl_command("socks5h", &url).read_output());
    kill_node(host);
    assert_eq!(session.process.wait().unwrap().code(), Some(1));
}

#[test]
fn ssh_reaches_a_private_service_only_with_its_key_and_after_a_restart() {
    let (testnet, server) = (start_network(), SshServer::start());
    let (visitor, host) = (&testnet.manifest.clients[0], &testnet.manifest.clients[1]);
    let run_service_key =
        |arguments| create_node_command(visitor, "service-key", arguments).read_text();
    let key = run_service_key(&["home"]);
    let mapping = format!("{}={}", server.address.port(), server.address);
    let session = Session::start(host, &["--allow", key.trim(), &mapping]);
    let config_path = server.write_client_config(testnet.get_proxy_address());
    let mut ssh = create_command("ssh");
    ssh.arg("-F").arg(config_path);
    ssh.args([&session.hostname, "echo $((6 * 7))"]);
    assert_contains(&ssh.read_error(255), "is private");

    let arguments = [
        "home",
        "--use-for",
        &session.hostname,
        "--allow-any-program",
    ];
    assert_eq!(run_service_key(&arguments[..3]), key);
    assert_eq!(ssh.read_text(), "42\n");
    let _visitor = restart_client(visitor);
    assert_eq!(ssh.read_text(), "42\n");

    let run_ssh = |options: &[&str]| {
        let mut command = crate::run::create_run_command(visitor, options);
        command.args(["ssh", "-o", "ProxyCommand=none"]);
        command.args(ssh.get_args().skip(2));
        command
    };
    assert_contains(&run_ssh(&[]).read_error(255), "--allow-name");
    assert_eq!(
        run_ssh(&["--allow-name", &session.hostname]).read_text(),
        "42\n"
    );

    // A web page can cause a request without credentials.
    let destination = format!("{}:{}", session.hostname, server.address.port());
    let mut request = testnet.connect_to_proxy();
    write!(request, "CONNECT {destination} HTTP/1.1\r\n\r\n").unwrap();
    assert!(!read_http_head(&request).unwrap().contains(" 200 "));
    run_service_key(&arguments);
    let mut banner = [0; 4];
    let mut stream = testnet.open_stream(&destination);
    stream.read_exact(&mut banner).unwrap();
    let listed = crate::control::list_streams(visitor).pop().unwrap();
    assert_eq!((listed.destination, listed.path.len()), (destination, 4));
    assert_eq!(&banner, b"SSH-");
}

#[test]
fn configured_service_follows_reloads_and_keeps_its_hostname_across_a_crash() {
    let (testnet, server) = (start_network(), start_echo_server());
    let host = &testnet.manifest.clients[1];
    let configure_ports = |ports: &str| {
        let entry =
            format!("{{ name = 'echo', ports = {{ {ports} }}, authorized_clients = ['*'] }}");
        reload_config(host, &format!("services = [{entry}]"), 0);
    };
    configure_ports(&format!("7 = '{server}'"));
    let hostname = wait_until_published(host);
    let stream = testnet.open_stream(format!("{hostname}:7"));
    assert_echoes(&stream, b"first");
    configure_ports(&format!("8 = '{server}'"));
    assert_echoes(&testnet.open_stream(format!("{hostname}:8")), b"new port");
    assert_echoes(&stream, b"after the reload");

    let _host = restart_client(host);
    assert_eq!(wait_until_published(host), hostname);
    assert!(read_until_end(&stream).1.is_err());
    let stream = testnet.open_stream(format!("{hostname}:8"));
    assert_echoes(&stream, b"after the restart");
    reload_config(host, "services = []", 0);
    assert!(read_until_end(&stream).1.is_err());
    assert_eq!(list_services(host), []);
}

#[test]
fn status_says_why_a_service_is_not_published_where_no_relay_is_a_gateway() {
    let testnet = Testnet::start_minimal();
    let host = &testnet.manifest.clients[0];
    for relay in &testnet.manifest.relays {
        reload_config(relay, "gateway = false", 0);
    }
    let entry = "{ name = 'a', ports = { 1 = '127.0.0.1:1' }, authorized_clients = [] }";
    reload_config(host, &format!("services = [{entry}]"), 0);
    wait_until("the status names the cause", || {
        let problem = list_services(host).remove(0).problem;
        problem.is_some_and(|problem| problem.contains("hidden services"))
    });
    let status = create_status_command(&host.config).read_text();
    assert_contains(&status, "(a) not published: ");
    let arguments = ["--public", "1=127.0.0.1:1"];
    let error = create_node_command(&testnet.manifest.relays[0], "serve", &arguments).read_error(1);
    assert_contains(&error, "not a client");
}

#[test]
fn sessions_with_the_largest_request_outlast_a_flood_of_the_status_socket() {
    let (testnet, server) = (start_network(), start_echo_server());
    let host = &testnet.manifest.clients[1];
    let mut arguments = vec!["--allow".to_owned()];
    let generate_key = |_| ClientPublicKey(OnionKey::generate().get_public_key()).to_string();
    arguments.extend((0..17).map(generate_key));
    let address = "[fd00:1111:2222:3333:4444:5555:6666:7777]:65535";
    arguments.extend((0..257).map(|index| format!("{}={address}", 60_000 + index)));
    let mut arguments = Vec::from_iter(arguments.iter().map(String::as_str));
    for (index, expected) in [(18, "1 to 256"), (1, "at most 16")] {
        let error = create_node_command(host, "serve", &arguments).read_error(2);
        assert_contains(&error, expected);
        arguments.remove(index);
    }
    let _largest = Session::start(host, &arguments);
    let session = Session::start(host, &["--public", &format!("7={server}")]);

    let path = host.config.with_file_name("data").join("status.sock");
    let _connections = Vec::from_iter((0..40).map(|_| UnixStream::connect(&path).unwrap()));
    assert_eq!(list_services(host).len(), 2);
    let stream = testnet.open_stream(format!("{}:7", session.hostname));
    assert_echoes(&stream, b"after the flood");
}

#[test]
fn bad_arguments_and_entries_are_rejected_with_their_cause() {
    for (arguments, expected) in [
        ("serve 22=127.0.0.1:22", "--public"),
        ("serve --public", "PORT=ADDRESS"),
        ("serve --public 0=127.0.0.1:22", "from 1 to 65535"),
        ("serve --public 22=127.0.0.1", "address and a port"),
        ("serve --public 22=[::1]:1 22=[::1]:2", "twice"),
        ("serve --public --name ../a 22=[::1]:22", "letters"),
        ("serve --allow 22=127.0.0.1:22", "requires a KEY"),
        ("serve --allow abc 22=127.0.0.1:22", "service-key"),
        ("service-key home --use-for home.finch", "56 characters"),
    ] {
        let error = create_command(FINCHWAY)
            .args(arguments.split(' '))
            .read_error(2);
        assert_contains(&error, expected);
    }
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.toml");
    let identity = "01".repeat(32);
    let valid = "name = 'a', ports = { 22 = 'localhost:22' }, authorized_clients = ['*']";
    for (entry, expected) in [
        (valid.replace("name = 'a', ", ""), "has no name"),
        (
            valid.replace(", authorized_clients = ['*']", ""),
            "authorized_clients",
        ),
        (valid.replace('*', &identity), "service-key"),
        (valid.replace("22 = 'localhost:22'", ""), "has 0 ports"),
        (valid.replace(":22", ":0"), "port 0"),
        (
            format!("{valid} }}, {{ {}", valid.replace("'a'", "'A'")),
            "repeats the name",
        ),
    ] {
        let config = format!(
            "data_directory = 'data'\nservices = [{{ {entry} }}]\n\
             authorities = [{{ address = '127.0.0.1:1', identity = '{identity}' }}]\n"
        );
        fs::write(&path, config).unwrap();
        let mut command = create_command(FINCHWAY);
        let error = command
            .args(["check-config", "client"])
            .arg(&path)
            .read_error(2);
        assert_contains(&error, expected);
    }
}

#[test]
#[ignore = "needs Chromium; .ci/run installs it and runs this test"]
fn chromium_loads_a_page_of_a_hidden_service() {
    let testnet = start_network();
    let mapping = format!("80={}", start_http_server("127.0.0.1"));
    let session = Session::start(&testnet.manifest.clients[1], &["--public", &mapping]);
    let document = load_page(&testnet, "socks5", &format!("http://{}/", session.hostname));
    assert_contains(&document, "result 42");
}
