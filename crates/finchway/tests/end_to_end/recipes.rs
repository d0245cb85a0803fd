//! The settings of `docs/recipes.md`, read from that file, let nothing bypass the proxy.

use std::{fs, net::TcpListener};

use crate::support::*;

/// Returns the first code block under `heading`.
fn read_recipe(heading: &str) -> &'static str {
    let recipes = include_str!("../../../../docs/recipes.md");
    let (_, section) = recipes.split_once(&format!("\n## {heading}\n")).unwrap();
    let block = section.split("```").nth(1).unwrap();
    block.split_once('\n').unwrap().1.trim_end()
}

#[test]
fn ssh_recipe_covers_each_spelling_of_a_host_and_needs_no_local_lookup() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let recipe = read_recipe("ssh through the proxy");
    // Debian's `/etc/ssh/ssh_config` has this default.
    fs::write(
        &file,
        format!("{recipe}\nHost *\nGSSAPIAuthentication yes\n"),
    )
    .unwrap();
    for host in [
        "example.org",
        "Example.ORG",
        "example.org.",
        "home.finch",
        "home.Finch.",
    ] {
        let mut command = create_command("ssh");
        let settings = command
            .args(["-T", "-G", "-F"])
            .arg(file.path())
            .arg(host)
            .read_text();
        assert_contains(&settings, "proxycommand finchway connect");
        // mosh looks this name up.
        assert_contains(&settings, "hostname 255.255.255.255");
        assert!(!settings.contains("gssapiauthentication yes"), "{host}");
    }
}

#[test]
fn ssh_advice_disables_the_gssapi_key_exchange_of_later_settings() {
    let recipes = include_str!("../../../../docs/recipes.md");
    let (_, advice) = recipes.split_once("enable `GSSAPIKeyExchange`").unwrap();
    let line = advice.split('`').nth(1).unwrap();
    let (first_line, rest) = read_recipe("ssh through the proxy")
        .split_once('\n')
        .unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    // Only some builds of ssh know the option.
    let config = format!(
        "IgnoreUnknown GSSAPIKeyExchange\n{first_line}\n{line}\n{rest}\nHost *\nGSSAPIKeyExchange yes\n"
    );
    fs::write(&file, config).unwrap();
    let mut command = create_command("ssh");
    command.args(["-T", "-G", "-F"]).arg(file.path());
    let settings = command.arg("home.finch").read_text();
    assert!(!settings.contains("gssapikeyexchange yes"));
}

#[test]
#[ignore = "needs mosh; .ci/run installs it and runs this test"]
fn ssh_recipe_stops_mosh_before_it_sends_a_datagram() {
    let server = SshServer::start();
    let testnet = Testnet::start_with_endpoint(server.address);
    let recipe = read_recipe("ssh through the proxy")
        .replace("127.0.0.1:9050", &testnet.get_proxy_address().to_string())
        .replace("finchway connect", &format!("'{FINCHWAY}' connect"));
    let config_path = server.write_client_config(testnet.get_proxy_address());
    let login_settings = fs::read_to_string(&config_path).unwrap();
    let recipe = recipe.replace("home.finch", "service.finch");
    fs::write(&config_path, format!("{recipe}\nHost *\n{login_settings}")).unwrap();
    let ssh_command = format!("ssh -F {}", config_path.display());
    assert_eq!(
        run_script(&format!("{ssh_command} service.finch echo 42")),
        b"42\n"
    );
    for (mode, expected_cause) in [
        ("proxy", "Could not connect to 255.255.255.255"),
        ("remote", "mosh would send"),
    ] {
        // `echo` replaces both programs that send datagrams, and succeeds if mosh gets that far.
        let output = create_command("mosh")
            .args([
                "--client=echo",
                "--server=echo MOSH CONNECT 60001 AAAAAAAAAAAAAAAAAAAAAA; :",
            ])
            .arg(format!("--experimental-remote-ip={mode}"))
            .args(["--no-ssh-pty", "--ssh", &ssh_command, "service.finch"])
            .output()
            .unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(!output.status.success(), "{mode}: {text}");
        assert_contains(&text, expected_cause);
    }
}

#[test]
#[ignore = "needs Chromium; .ci/run installs it and runs this test"]
fn chromium_recipe_lets_no_page_send_multicast_dns() {
    // The image keeps the page loading until Chromium's timeout, since the proxy never answers.
    const PAGE: &str = "<img src='http://service.finch/'><script>(async () => {
        new PresentationRequest(['cast:CC1AD845', 'https://service.finch/']).getAvailability();
        const [caller, callee] = [new RTCPeerConnection(), new RTCPeerConnection()];
        caller.createDataChannel('channel');
        await caller.setLocalDescription();
        await callee.setRemoteDescription(caller.localDescription);
        await callee.setLocalDescription();
        await caller.setRemoteDescription(callee.localDescription);
        await caller.addIceCandidate({candidate: 'candidate:7 1 udp 9 peer.local 4000 typ host', sdpMid: '0'});
        document.title = 'added ' + 6 * 7;
    })()</script>";
    run_in_namespaces(|| {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("page.html"), PAGE).unwrap();
        let _proxy = TcpListener::bind("127.0.0.1:9050").unwrap();
        run_script(
            "ip link add line up type veth peer router; ip link set router up
             ip address add 11.0.0.2/24 dev line; ip route add default via 11.0.0.1
             nft 'add table inet test; add chain inet test output { type filter hook output priority 0; }
                  add rule inet test output meta l4proto udp counter'",
        );
        let (path, recipe) = (
            directory.path().display(),
            read_recipe("Chromium through the proxy"),
        );
        // A busy host may need a longer timeout to run the script.
        let has_run = [3000, 10_000, 30_000].iter().any(|timeout_ms| {
            let document = run_script(&format!(
                "export HOME={path}; {recipe} --headless --no-sandbox --disable-gpu \
                 --timeout={timeout_ms} --dump-dom file://{path}/page.html"
            ));
            String::from_utf8_lossy(&document).contains("added 42")
        });
        assert!(has_run, "the page's script did not finish");
        let rules = String::from_utf8(run_script("nft list ruleset")).unwrap();
        assert_contains(&rules, "counter packets 0 ");
    });
}
