//! `finchway run` carries unmodified programs, and lets nothing bypass the client.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    os::{
        fd::OwnedFd,
        unix::{net::UnixListener, process::ExitStatusExt},
    },
    process::{Child, ChildStdout, Command, Stdio},
};

use finchway_testnet::up::ManifestEntry;
use rustix::process::Signal;

use crate::{
    exits::{CREATE_LINK, restart_with_hosts, wait_for_policy},
    support::*,
};

/// Runs the following command as a user without privileges, even if the test has root. ssh needs
/// one that `/etc/passwd` lists.
pub const AS_USER: [&str; 3] = ["unshare", "--map-user=1", "--map-group=1"];

/// The program and its arguments are still to be added.
pub fn create_run_command(client: &ManifestEntry, options: &[&str]) -> Command {
    let mut command = create_command(AS_USER[0]);
    command.args(&AS_USER[1..]);
    command
        .args([FINCHWAY, "run", "--config"])
        .arg(&client.config);
    command.env("XDG_STATE_HOME", client.config.parent().unwrap());
    command.args(options).arg("--");
    command
}

pub fn create_script_command(testnet: &Testnet, options: &[&str], script: &str) -> Command {
    let mut command = create_run_command(&testnet.manifest.clients[0], options);
    command
        .current_dir(&testnet.directory)
        .env("HOME", testnet.directory.path());
    command.args(["bash", "--norc", "-c", script]);
    command
}

/// A shell inside `finchway run`.
pub struct Shell {
    process: Child,
    output: BufReader<ChildStdout>,
}

impl Shell {
    pub fn start(testnet: &Testnet, options: &[&str]) -> Self {
        let mut command = create_script_command(testnet, options, "exec bash --norc 2>&1");
        let mut process = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let output = BufReader::new(process.stdout.take().unwrap());
        Self { process, output }
    }

    /// Returns both outputs of `script`, and then its status as `status=N`.
    pub fn execute(&mut self, script: &str) -> String {
        writeln!(
            self.process.stdin.as_ref().unwrap(),
            "{script}\necho status=$?"
        )
        .unwrap();
        let mut text = String::new();
        while !text.contains("status=") {
            assert_ne!(self.output.read_line(&mut text).unwrap(), 0, "{text}");
        }
        text
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        self.process.wait().unwrap();
    }
}

/// Starts a network whose exit alone knows `web.test`, which is 192.0.2.1, and `pool.test`, which is
/// also 2001:db8::1. Requires namespaces.
pub fn start_routed_network(arguments: &[&str]) -> (Testnet, BackgroundProcess) {
    run_script("ip address add 192.0.2.1/32 dev lo; ip address add 2001:db8::1/128 dev lo nodad");
    let testnet = Testnet::start(&[&["--relays=3"], arguments].concat());
    let (exit, hosts_path) = (
        testnet.get_node("exit0"),
        testnet.directory.path().join("hosts"),
    );
    fs::write(
        &hosts_path,
        "192.0.2.1 web.test pool.test\n2001:db8::1 pool.test\n",
    )
    .unwrap();
    edit_config(
        exit,
        "exit_policy = ['accept 127.0.0.1:*', 'accept 192.0.2.1:*', 'accept [2001:db8::1]:*']
         datagram_policy = ['accept 192.0.2.1:*', 'accept [2001:db8::1]:*']",
    );
    let process = restart_with_hosts(exit, &hosts_path);
    wait_for_policy(&testnet.get_proxy_address().to_string());
    (testnet, process)
}

#[test]
fn programs_reach_names_and_addresses_and_send_no_packet_outside() {
    run_in_namespaces(|| {
        let port = start_http_server("::").port();
        let (testnet, _exit) =
            start_routed_network(&[&format!("--endpoint=service=127.0.0.1:{port}")]);
        let client = &testnet.manifest.clients[0];
        run_script(&format!(
            "{CREATE_LINK}; ip route add default dev veth0
             nft 'add table inet test; add chain inet test output {{ type filter hook output priority 0; }}
                  add rule inet test output ip daddr 203.0.113.0/24 counter
                  add rule inet test output udp dport 53 counter'"
        ));
        fs::write(testnet.directory.path().join("upload"), &*PAYLOAD).unwrap();
        for target in [
            "-4 web.test",
            "-6 Web.Test.",
            "192.0.2.1",
            "[2001:db8::1]",
            "service.finch",
        ] {
            let mut download =
                create_script_command(&testnet, &[], &format!("curl -sSg {target}:{port}/payload"));
            assert_is_payload(
                &download
                    .env("http_proxy", "http://127.0.0.1:1")
                    .read_output(),
            );
        }
        let ssh_server = SshServer::start_on("192.0.2.1");
        let ssh_config = ssh_server.write_client_config(testnet.get_proxy_address());
        let mut shell = Shell::start(&testnet, &[]);
        let ssh = format!(
            "ssh -o ProxyCommand=none -F {} web.test expr 6 + 36",
            ssh_config.display()
        );
        assert_contains(&shell.execute(&format!("{ssh} </dev/null")), "42\nstatus=0");
        let upload = format!("curl -sS -T upload web.test:{port}/compare");
        assert_eq!(shell.execute(&upload), "equalstatus=0\n");
        assert_contains(
            &shell.execute("grep -E 'CapEff|NoNewPrivs' /proc/self/status"),
            "0000000000000000\nNoNewPrivs:\t1",
        );

        let assert_no_bypass = |shell: &mut Shell| {
            for address in [
                format!("127.0.0.1:{port}"),
                "203.0.113.9".to_owned(),
                "198.18.0.0".to_owned(),
            ] {
                assert!(
                    !shell
                        .execute(&format!("curl -sS {address}"))
                        .contains("status=0")
                );
            }
            let datagram = "exec 3<>/dev/udp/203.0.113.9/53; echo >&3; cat <&3";
            assert_contains(&shell.execute(datagram), "Connection refused");
        };
        assert_no_bypass(&mut shell);
        kill_node(client);
        assert_no_bypass(&mut shell);
        assert!(!shell.execute(&upload).contains("status=0"));
        let error = create_script_command(&testnet, &[], "true").read_error(1);
        assert_contains(&error, "no client is running");
        let rules = String::from_utf8(run_script("nft list ruleset")).unwrap();
        assert_eq!(rules.matches("counter packets 0 ").count(), 2, "{rules}");

        let _client = start_under(&[], "client", client);
        assert_eq!(shell.execute(&upload), "equalstatus=0\n");
    });
}

#[test]
fn streams_end_as_their_servers_end_them_and_a_broken_one_is_reset() {
    const OPEN: &str = "exec 3<>/dev/tcp/service.finch/80";
    let (server, connections) = start_accepting_server();
    let testnet = Testnet::start_with_endpoint(server);
    let accept_connection = || connections.recv_timeout(TIMEOUT).unwrap();

    // The program and `run` have exited before most of these open.
    for _ in 0..5 {
        create_script_command(&testnet, &[], &format!("{OPEN}; echo last >&3; exit 3"))
            .read_error(3);
        assert_eq!(
            read_until_end(accept_connection()),
            (b"last\n".into(), Ok(()))
        );
    }

    let mut shell = Shell::start(&testnet, &[]);
    let open_stream = |shell: &mut Shell| {
        shell.execute(OPEN);
        let mut connection = accept_connection();
        connection.write_all(b"data\n").unwrap();
        connection
    };
    drop(open_stream(&mut shell));
    assert_eq!(shell.execute("cat <&3"), "data\nstatus=0\n");
    reset_after_delivery(open_stream(&mut shell));
    assert_eq!(
        shell.execute("cat <&3"),
        "data\ncat: -: Connection reset by peer\nstatus=1\n"
    );

    let (_first, mut other_shell) = (open_stream(&mut shell), Shell::start(&testnet, &[]));
    let _second = open_stream(&mut other_shell);
    wait_until("each run has a circuit of its own", || {
        Vec::from_iter(
            testnet
                .list_used_circuits()
                .iter()
                .map(|circuit| circuit.stream_count),
        ) == [1, 1]
    });
    kill_node(&testnet.manifest.clients[0]);
    assert_contains(&shell.execute("cat <&3"), "Connection reset by peer");
}

#[test]
fn private_name_needs_allow_name_and_failures_print_their_cause() {
    let testnet = Testnet::start_with_endpoint(start_http_server("127.0.0.1"));
    let entry = crate::private_endpoints::format_entry(&testnet.manifest.endpoints[0], "");
    reload_config(
        &testnet.manifest.clients[0],
        &format!("endpoints = [{entry}]"),
        0,
    );
    let create_request = |options, host| {
        create_script_command(
            &testnet,
            options,
            &format!("curl -s {host}/script.js || exit 9"),
        )
    };
    let error = create_request(&["--allow-name", "other.finch"], "service.finch").read_error(9);
    assert_contains(&error, "finchway: service.finch port 80: host not found");
    assert_eq!(
        error.replace("service", "unknown"),
        create_request(&[], "unknown.finch").read_error(9)
    );
    assert_contains(
        &create_request(&["--allow-name", "Service.Finch."], "service.finch").read_text(),
        "result",
    );
    assert_contains(
        &create_request(&[], "203.0.113.9").read_error(9),
        "no exit policy allows",
    );
    assert_contains(
        &create_request(&["--allow-name", "example.org"], "").read_error(2),
        "ends in .finch",
    );
}

#[test]
fn name_resolves_to_ipv4_first_as_ftp_without_epsv_needs() {
    let testnet = Testnet::start_minimal();
    let addresses = create_script_command(&testnet, &[], "getent ahosts a.test").read_text();
    assert!(addresses.starts_with("198.1"), "{addresses}");
}

#[test]
fn reverse_lookup_falls_back_to_the_number() {
    let script =
        "perl -MSocket=:all -e 'print((getnameinfo(pack_sockaddr_in(1, v192.0.2.9)))[0, 1])'";
    let output = create_script_command(&Testnet::start_minimal(), &[], script).read_text();
    assert_eq!(output, "192.0.2.9");
}

#[test]
fn host_sockets_and_keys_are_hidden_and_files_are_shared() {
    let testnet = Testnet::start_minimal();
    let directory = testnet.directory.path();
    let bind_socket = |name| {
        let listener = UnixListener::bind(directory.join(name)).unwrap();
        std::thread::spawn(move || {
            for mut socket in listener.incoming().flatten() {
                let _ = read_http_head(&socket);
                let _ = socket.write_all(b"HTTP/1.0 200 OK\r\n\r\n");
            }
        });
    };
    let is_reachable = |shell: &mut Shell, name| {
        shell
            .execute(&format!("curl -s --unix-socket '{name}' localhost"))
            .contains("status=0")
    };
    for name in ["browser socket", "allowed", "master.temporary"] {
        bind_socket(name);
    }
    fs::rename(directory.join("master.temporary"), directory.join("master")).unwrap();
    let mut shell = Shell::start(&testnet, &["--allow-socket", "allowed"]);
    assert!(is_reachable(&mut shell, "allowed"));
    assert!(!is_reachable(&mut shell, "browser socket") && !is_reachable(&mut shell, "master"));
    bind_socket("later");
    wait_until("a later socket is hidden", || {
        !is_reachable(&mut shell, "later")
    });

    let keys = "find client0 -name identity.key | wc -l";
    assert_eq!(shell.execute(keys), "0\nstatus=0\n");
    assert_eq!(
        run_script(&format!("cd {}; {keys}", directory.display())),
        b"1\n"
    );
    let data_directory = finchway_config::load_file::<toml::Table>(
        &testnet.manifest.clients[0].config,
    )
    .unwrap()["data_directory"]
        .clone();
    let write = format!("(cd client0; echo > {data_directory}/output)");
    assert_contains(&shell.execute(&write), "Read-only file system");
    shell.execute("cat <(echo saved) > output");
    assert_eq!(fs::read(directory.join("output")).unwrap(), b"saved\n");

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = OwnedFd::from(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
    let run = create_script_command(&testnet, &[], "cat <&8; echo >&7");
    let mut command = create_command("bash");
    command.args([
        "--norc",
        "-c",
        "exec \"$@\" 7<&0 8< <(echo pipe >&2) </dev/null",
        "bash",
    ]);
    let error = command
        .args(run.get_args().skip(1))
        .stdin(socket)
        .read_error(1);
    assert_contains(&error, "7: Bad file descriptor");
    assert!(!error.contains("8: Bad"), "{error}");
}

#[test]
fn ssh_keeps_its_agent_and_the_hosts_included_files() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_minimal();
        // Only root can create a file of another user, and not every distribution has the directory.
        let has_foreign_file = run_script(
            "mount -t tmpfs tmpfs /run; mkdir /run/user; touch /run/user/other
             cd /etc/ssh && mount -t tmpfs tmpfs ssh_config.d && echo 'Port 2222' > ssh_config.d/a.conf &&
                 chown 2 ssh_config.d/a.conf && echo yes || true",
        ) == b"yes\n";
        let _agent = UnixListener::bind("/run/user/agent").unwrap();
        let mut command =
            create_script_command(&testnet, &[], "ls /run/user; test -S /run/user/agent");
        assert_eq!(
            command.env("SSH_AUTH_SOCK", "/run/user/agent").read_text(),
            "agent\n"
        );
        if has_foreign_file {
            let script =
                "echo 'Include /etc/ssh/ssh_config.d/a.conf' > config; ssh -T -G -F config host";
            assert_contains(
                &create_script_command(&testnet, &[], script).read_text(),
                "port 2222",
            );
        }
    });
}

#[test]
fn lookups_survive_a_new_resolv_conf_and_a_process_left_behind_is_refused() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_minimal();
        let directory = testnet.directory.path().display();
        run_script(&format!(
            "cd {directory}; mkdir etc; cp /etc/nsswitch.conf etc; touch etc/resolv.conf; mkfifo start result
             mount --bind etc /etc"
        ));
        let mut shell = Shell::start(&testnet, &[]);
        run_script("echo nameserver 192.0.2.53 > /etc/new; mv /etc/new /etc/resolv.conf");
        wait_until("lookups work again", || {
            let addresses = shell.execute("getent ahostsv4 a.test");
            addresses.starts_with("198.18.") || addresses.starts_with("198.19.")
        });

        shell.execute(
            "(read < start; exec > result 2>&1; echo > /dev/tcp/192.0.2.1/80) >/dev/null 2>&1 &",
        );
        drop(shell);
        let error = run_script(&format!("cd {directory}; echo > start; cat result"));
        assert_contains(&String::from_utf8(error).unwrap(), "Connection refused");
    });
}

#[test]
fn exit_status_and_signals_are_the_programs_and_a_host_without_namespaces_gets_an_error() {
    let testnet = Testnet::start_minimal();
    let client = &testnet.manifest.clients[0];
    let status = create_script_command(&testnet, &[], "kill -KILL $$").status();
    assert_eq!(status.unwrap().signal(), Some(Signal::KILL.as_raw()));
    let script = "trap 'exit 5' TERM; kill -TERM $PPID; while :; do sleep 0.05; done";
    create_script_command(&testnet, &[], script).read_error(5);
    let error = create_run_command(client, &[])
        .arg("absent-program")
        .read_error(1);
    assert_contains(&error, "cannot execute \"absent-program\"");

    let mut shell = Shell::start(&testnet, &[]);
    let text = shell.execute("echo $$ $PPID");
    let pids = Vec::from_iter(text.split_whitespace().flat_map(str::parse::<u32>));
    send_signal(pids[1], Signal::KILL);
    wait_until("the program has ended with `run`", || !is_running(pids[0]));
    assert_eq!(shell.output.read(&mut [0]).unwrap(), 0);

    // The limit belongs to the test's own user namespace, and allows only that of `AS_USER`.
    let run = create_script_command(&testnet, &[], "echo executed >&2");
    let mut command = create_command("unshare");
    command.args(["--map-root-user", "sh", "-ec"]);
    command.args([
        "echo 1 > /proc/sys/user/max_user_namespaces; exec \"$@\"",
        "sh",
    ]);
    let error = command.args(run.get_args().skip(1)).read_error(1);
    assert_contains(&error, "cannot create a user namespace");
    assert!(!error.contains("executed"));
}

#[test]
#[ignore = "needs apt, Chromium, a static busybox and hey; .ci/run installs them and runs this test"]
fn go_and_static_programs_apt_and_chromium_work_unchanged() {
    run_in_namespaces(|| {
        let port = start_http_server("::").port();
        let (testnet, _exit) =
            start_routed_network(&[&format!("--endpoint=service=127.0.0.1:{port}")]);
        let run = |script: &str| create_script_command(&testnet, &[], script);
        for host in ["web.test", "service.finch"] {
            let url = format!("http://{host}:{port}");
            assert_is_payload(&run(&format!("busybox wget -qO - {url}/payload")).read_output());
            for resolver in ["go", "cgo"] {
                let script =
                    format!("GODEBUG=netdns={resolver} hey -n 200 -c 20 -disable-keepalive {url}/");
                assert_contains(&run(&script).read_text(), "[200]\t200 responses");
            }
            let script = format!(
                "/usr/lib/apt/apt-helper -qq download-file {url}/payload {host} && cat {host}"
            );
            assert_is_payload(&run(&script).read_output());
            let script = format!(
                "chromium --headless --disable-gpu --user-data-dir=profile --dump-dom {url}/"
            );
            assert_contains(&run(&script).read_text(), "result 42");
        }
    });
}
