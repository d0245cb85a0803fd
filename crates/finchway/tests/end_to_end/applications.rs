//! Unmodified applications work through three relays.
//!
//! No resolver knows `service.finch`, so reaching it shows that the name went to the proxy.

use std::{fs, process::Stdio};

use crate::support::*;

#[test]
fn curl_downloads_and_uploads_over_socks_and_http_connect() {
    let server = start_http_server("127.0.0.1");
    let testnet = Testnet::start_with_endpoint(server);
    let upload_path = testnet.directory.path().join("upload");
    fs::write(&upload_path, &*PAYLOAD).unwrap();

    for proxy_scheme in ["socks5h", "http"] {
        for host in ["127.0.0.1", "localhost", "service.finch"] {
            let create_request = |path| {
                testnet.create_curl_command(
                    proxy_scheme,
                    &format!("http://{host}:{}/{path}", server.port()),
                )
            };
            assert_is_payload(&create_request("payload").read_output());
            assert_eq!(
                create_request("compare")
                    .arg("--upload-file")
                    .arg(&upload_path)
                    .read_text(),
                "equal"
            );
        }
    }
}

#[test]
fn baseline_schedulers_carry_a_download() {
    let url = format!("http://{}/payload", start_http_server("127.0.0.1"));
    for scheduler in ["kist", "fifo"] {
        let testnet = Testnet::start(&["--relays=3", "--scheduler", scheduler]);
        assert_is_payload(&testnet.create_curl_command("socks5h", &url).read_output());
    }
}

#[test]
fn ssh_scp_rsync_and_git_run_over_connect() {
    let server = SshServer::start();
    let testnet = Testnet::start_with_endpoint(server.address);
    let directory = server.get_directory();
    let config_path = server.write_client_config(testnet.get_proxy_address());
    let ssh_command = format!("ssh -F {}", config_path.display());
    fs::write(directory.join("original"), &*PAYLOAD).unwrap();
    let run_script = |script| {
        let mut command = create_command("sh");
        command.envs([
            ("RSYNC_RSH", &ssh_command),
            ("GIT_SSH_COMMAND", &ssh_command),
        ]);
        command
            .current_dir(directory)
            .args(["-ec", script])
            .read_output()
    };

    assert_eq!(
        run_script("ssh -F ssh_config localhost 'echo $((6 * 7))'"),
        b"42\n"
    );
    assert_is_payload(&run_script(
        "ssh -F ssh_config service.finch cat < original",
    ));
    assert_is_payload(&run_script(
        "scp -q -F ssh_config original localhost:$PWD/uploaded
         scp -q -F ssh_config service.finch:$PWD/uploaded downloaded
         cat downloaded",
    ));
    assert_is_payload(&run_script(
        "rsync original service.finch:$PWD/synchronized; cat synchronized",
    ));
    assert_is_payload(&run_script(
        "git init -q; git add original
         git -c user.name=test -c user.email=test@example.org commit -qm 'Add the payload'
         git clone -q service.finch:$PWD clone
         cat clone/original",
    ));
}

/// Returns the document after Chromium has loaded `url` through the proxy.
pub fn load_page(testnet: &Testnet, proxy_scheme: &str, url: &str) -> String {
    let profile_directory = tempfile::tempdir_in(&testnet.directory).unwrap().keep();
    let mut command = create_command("chromium");
    command.env("HOME", &profile_directory);
    command.args([
        "--headless",
        "--disable-gpu",
        "--disable-background-networking",
        "--no-first-run",
    ]);
    command.args(
        rustix::process::geteuid()
            .is_root()
            .then_some("--no-sandbox"),
    );
    command.arg(format!("--user-data-dir={}", profile_directory.display()));
    let proxy = testnet.get_proxy_address();
    command.arg(format!("--proxy-server={proxy_scheme}://{proxy}"));
    command.arg("--host-resolver-rules=MAP * ^NOTFOUND, EXCLUDE 127.0.0.1");
    command.args(["--dump-dom", url]).read_text()
}

#[test]
#[ignore = "needs Chromium; .ci/run installs it and runs this test"]
fn chromium_loads_a_page() {
    let testnet = Testnet::start_with_endpoint(start_http_server("127.0.0.1"));
    let document = load_page(&testnet, "socks5", "http://service.finch/");
    assert_contains(&document, "result 42");
}

#[test]
fn git_commands_with_different_proxy_credentials_share_no_circuit() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let mut clones = Vec::new();
    for (proxy_scheme, method) in [
        ("socks5h", "anyauth"),
        ("http", "basic"),
        ("http", "anyauth"),
    ] {
        for scheme in ["http", "http", "https", "https"] {
            let (index, proxy) = (clones.len(), testnet.get_proxy_address());
            let process = create_command("git")
                .current_dir(&testnet.directory)
                .args([
                    "clone",
                    "-q",
                    "-c",
                    &format!("http.proxyAuthMethod={method}"),
                    "-c",
                ])
                .arg(format!("http.proxy={proxy_scheme}://user{index}:x@{proxy}"))
                .arg(format!("{scheme}://{server}/project{index}.git"))
                .stderr(Stdio::null())
                .spawn()
                .unwrap();
            // The server never answers, so the stream stays open.
            clones.push((process, connections.recv_timeout(TIMEOUT).unwrap()));
        }
    }
    wait_until("each stream has a circuit of its own", || {
        let circuits = testnet.list_used_circuits();
        circuits.len() == clones.len() && circuits.iter().all(|circuit| circuit.stream_count == 1)
    });
    for (mut process, connection) in clones {
        drop(connection);
        process.wait().unwrap();
    }
}
