//! curl, ssh and rsync transfer files whole through a loaded network whose relays fail.

use std::{
    collections::HashMap,
    fs,
    io::{self, Write},
    net::Shutdown,
    thread,
    time::Duration,
};

use rustix::process::Signal;

use crate::support::*;

const TRANSFER_TIMEOUT: Duration = Duration::from_secs(360);

const BACKGROUND_STREAM_COUNT: usize = 8;

#[test]
#[ignore = "slow: run by .ci/run"]
fn files_arrive_whole_while_guards_and_middles_fail() {
    let (ssh_server, http_server) = (
        SshServer::start_with_timeout("127.0.0.1", TRANSFER_TIMEOUT),
        start_http_server("127.0.0.1"),
    );
    let testnet = Testnet::start(&[
        "--bandwidth-rate=40Mbit/s",
        &format!("--endpoint=ssh={}", ssh_server.address),
        &format!("--endpoint=web={http_server}"),
    ]);
    let (directory, proxy) = (ssh_server.get_directory(), testnet.get_proxy_address());
    ssh_server.write_client_config(proxy);
    fs::write(directory.join("original"), &*PAYLOAD).unwrap();

    let source = start_tcp_server(|mut socket| while socket.write_all(&PAYLOAD).is_ok() {});
    let load = [(); BACKGROUND_STREAM_COUNT].map(|()| testnet.open_stream(source));
    for mut stream in load.iter().map(|stream| stream.try_clone().unwrap()) {
        thread::spawn(move || io::copy(&mut stream, &mut io::sink()));
    }

    // Each script succeeds if its file has arrived whole.
    let mut scripts = Vec::new();
    for (web_host, ssh_host) in [
        (&*http_server.to_string(), "127.0.0.1"),
        ("web.finch", "ssh.finch"),
    ] {
        let curl = "curl --disable --silent --show-error --fail --proxy";
        for (scheme, option) in [("socks5h", ""), ("http", "--proxytunnel"), ("http", "")] {
            let curl = format!("{curl} {scheme}://{proxy} {option} http://{web_host}");
            scripts.push(format!("{curl}/payload | cmp original"));
            scripts.push(format!(
                "{curl}/compare --upload-file original | grep -x equal"
            ));
        }
        let (rsync, remote) = (
            "rsync --rsh 'ssh -F ssh_config'",
            format!("{ssh_host}:$PWD"),
        );
        scripts.extend([
            format!("ssh -F ssh_config {ssh_host} cat < original | cmp original"),
            format!("{rsync} original {remote}/up-{ssh_host}; cmp original up-{ssh_host}"),
            format!("{rsync} {remote}/original down-{ssh_host}; cmp original down-{ssh_host}"),
        ]);
    }
    thread::scope(|scope| {
        let transfers = Vec::from_iter(scripts.iter().map(|script| {
            let mut command = create_command_with_timeout("bash", TRANSFER_TIMEOUT);
            command
                .current_dir(directory)
                .args(["-eo", "pipefail", "-c", script]);
            scope.spawn(move || command.read_output())
        }));
        let mut restarted_relays = HashMap::new();
        for fault_index in 0.. {
            thread::sleep(Duration::from_secs(2));
            if transfers.iter().all(|transfer| transfer.is_finished()) {
                break;
            }
            let role = ["middle", "guard"][fault_index % 2];
            let relay = testnet.get_node(&format!("{role}{}", fault_index % 3));
            let pid = restarted_relays
                .get(&relay.name)
                .map_or(relay.pid, BackgroundProcess::get_pid);
            if fault_index % 4 >= 2 {
                send_signal(pid, Signal::STOP);
                thread::sleep(Duration::from_secs(4));
            }
            send_signal(pid, Signal::KILL);
            wait_until("the relay exits", || !is_running(pid));
            restarted_relays.insert(&relay.name, start_under(&[], "relay", relay));
        }
    });
    load.iter()
        .for_each(|stream| _ = stream.shutdown(Shutdown::Both));
}
