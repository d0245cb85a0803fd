//! `finchway run` keeps its program from the host's Unix sockets, hidden files and name servers.

use std::{
    collections::BTreeSet,
    fs,
    net::UdpSocket,
    os::unix::{fs::symlink, net::UnixDatagram},
    thread,
};

use landlock::{AccessFs, CompatLevel, Compatible, Ruleset, RulesetAttr};
use rustix::process::Signal;

use crate::{
    run::{AS_USER, Shell, create_script_command, start_routed_network},
    support::*,
};

/// Select Landlock if the kernel has its rule, and the supervisor.
const GUARD_OPTIONS: [&[&str]; 2] = [&[], &["--allow-mounts"]];

const REACHED: &str = "reached\nstatus=0\n";
const DENIED: &str = "Permission denied\nstatus=0\n";

/// Its directory has the programs `probe`, `connect_probe` and `send_probe`.
fn start_network_with_probe() -> Testnet {
    let testnet = Testnet::start_minimal();
    for (source, program) in [
        ("unix_socket_probe", "probe"),
        ("connect_probe", "connect_probe"),
        ("send_probe", "send_probe"),
    ] {
        let source = format!("{}/tests/end_to_end/{source}.c", env!("CARGO_MANIFEST_DIR"));
        let mut command = create_command("cc");
        command.args(["-no-pie", "-pthread", &source, "-o", program]);
        command.current_dir(&testnet.directory).read_output();
    }
    testnet
}

fn has_landlock_rule() -> bool {
    let ruleset = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    ruleset.handle_access(AccessFs::ResolveUnix).is_ok()
}

fn bind_host_socket(testnet: &Testnet, name: &str) {
    let path = testnet.directory.path().join(name);
    let _ = fs::remove_file(&path);
    let socket = UnixDatagram::bind(path).unwrap();
    thread::spawn(move || while socket.recv(&mut [0]).is_ok() {});
}

#[test]
fn no_system_call_reaches_a_host_socket_unless_it_is_allowed() {
    let testnet = start_network_with_probe();
    let directory = testnet.directory.path().display();
    bind_host_socket(&testnet, "allowed");
    let mut methods = vec![
        "connect", "sendto", "sendmsg", "sendmmsg", "io_uring", "race",
    ];
    methods.extend(["connect32", "sendmsg32", "sendmmsg32", "socketcall"]);
    // A kernel may lack io_uring or 32-bit calls.
    methods.retain(|method| {
        run_script(&format!("cd {directory}; ./probe {method} allowed || :")) == b"reached\n"
    });
    assert!(methods.len() >= 5, "{methods:?}");
    for options in GUARD_OPTIONS {
        let is_supervised = !has_landlock_rule() || !options.is_empty();
        let mut shell = Shell::start(&testnet, &[options, &["--allow-socket=allowed"]].concat());
        shell.execute(":");
        for method in &methods {
            bind_host_socket(&testnet, "new");
            let mut probe =
                |target| shell.execute(&format!("rm -f own; ./probe {method} {target}"));
            match (*method, is_supervised) {
                ("io_uring", true) => assert_contains(&probe("new"), "not implemented"),
                _ => {
                    let results = ["new", "allowed", "own bind"].map(probe);
                    assert_eq!(results, [DENIED, REACHED, REACHED], "{method} {options:?}");
                }
            }
        }
    }
}

#[test]
fn datagram_whose_address_changes_after_its_check_reaches_no_new_host_socket() {
    let testnet = start_network_with_probe();
    let mut shell = Shell::start(&testnet, &["--allow-mounts"]);
    shell.execute(":");
    bind_host_socket(&testnet, "host");
    for method in ["send_race", "descriptor_race", "process_race"] {
        assert_eq!(
            shell.execute(&format!("./probe {method} host")),
            DENIED,
            "{method}"
        );
    }
}

#[test]
fn send_of_a_process_with_threads_acts_as_without_a_guard() {
    let testnet = start_network_with_probe();
    for options in GUARD_OPTIONS {
        for (case, expected) in [
            ("large", "equal\n"),
            ("frequent_signals", "equal\n"),
            ("control", "passed own user\n"),
            ("batch", "3=3\n0=0\n5=5\n"),
            ("signal", "Interrupted system call\n"),
            ("timeout", "Resource temporarily unavailable\n"),
            ("aborted", "Connection timed out\n"),
            ("shared_table; ./send_probe process_id", "own process\n"),
            ("closed; kill -l $?", "PIPE\n"),
        ] {
            let script = format!("./send_probe {case}");
            let output = create_script_command(&testnet, options, &script).read_text();
            assert_eq!(output, expected, "{case} {options:?}");
        }
    }
}

#[test]
fn datagram_whose_address_changes_after_its_check_reaches_no_host_socket() {
    let testnet = start_network_with_probe();
    bind_host_socket(&testnet, "host");
    let script = "for method in sendto send_race descriptor_race; do ./probe $method host; done";
    for options in GUARD_OPTIONS {
        let output = create_script_command(&testnet, options, script).read_text();
        assert_eq!(output, "Permission denied\n".repeat(3), "{options:?}");
    }
}

#[test]
fn allowed_datagram_socket_that_was_bound_through_a_link_is_reachable() {
    let testnet = start_network_with_probe();
    symlink(".", testnet.directory.path().join("link")).unwrap();
    bind_host_socket(&testnet, "link/host");
    for options in GUARD_OPTIONS {
        let options = [options, &["--allow-socket=host"]].concat();
        let output = create_script_command(&testnet, &options, "./probe sendto host").read_text();
        assert_eq!(output, "reached\n", "{options:?}");
    }
}

#[test]
fn blocked_connect_ends_as_without_a_guard() {
    let testnet = start_network_with_probe();
    for options in GUARD_OPTIONS {
        for (cause, expected) in [
            ("signal", "Interrupted system call\n"),
            ("timeout", "Resource temporarily unavailable\n"),
            ("restart", "connected\n"),
            ("worker_signal", "Interrupted system call\n"),
            ("worker_child", "connected\nconnected\n"),
        ] {
            let script = format!("cd /run; ~/connect_probe {cause}");
            let output = create_script_command(&testnet, options, &script).read_text();
            assert_eq!(output, expected, "{cause} {options:?}");
        }
    }
}

#[test]
#[should_panic(expected = "a signal has interrupted the call")]
fn signal_interrupts_no_connect_that_does_not_block() {
    let testnet = start_network_with_probe();
    let script = "./connect_probe frequent_signals";
    let output = create_script_command(&testnet, &["--allow-mounts"], script).read_text();
    assert_eq!(output, "connected\n", "a signal has interrupted the call");
}

#[test]
fn program_that_has_left_root_connects_with_its_own_rights() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root's program can change its user");
    }
    let testnet = start_network_with_probe();
    let script =
        "chmod a+rx . probe connect_probe; umask 0; mkdir /run/shared; mkdir -m 700 /run/private
        as_user='setpriv --reuid=4242 --regid=4243 --clear-groups'
        ./probe connect /run/private/own bind; $as_user ./probe connect /run/private/own
        cd /run/shared; $as_user ~/connect_probe identity";
    for options in GUARD_OPTIONS {
        let run = create_script_command(&testnet, options, script);
        let mut command = create_command("env");
        command.args(run.get_args().skip(1 + AS_USER.len()));
        command.env("HOME", testnet.directory.path());
        let output = command.current_dir(&testnet.directory).read_text();
        assert_eq!(output, "reached\nPermission denied\n4242:4243\n");
    }
}

#[test]
#[should_panic(expected = "the rename has failed")]
fn file_can_be_renamed_into_an_allowed_directory() {
    let testnet = Testnet::start_minimal();
    fs::create_dir(testnet.directory.path().join("shared")).unwrap();
    let script = "touch file; perl -e 'rename(\"file\", \"shared/file\") or print $!'";
    let output = create_script_command(&testnet, &["--allow-socket=shared"], script).read_text();
    assert_eq!(output, "", "the rename has failed");
}

#[test]
fn host_socket_cannot_be_brought_into_an_allowed_directory() {
    let testnet = start_network_with_probe();
    fs::create_dir(testnet.directory.path().join("shared")).unwrap();
    for options in GUARD_OPTIONS {
        let mut shell = Shell::start(&testnet, &[options, &["--allow-socket=shared"]].concat());
        shell.execute("touch shared/mounted");
        bind_host_socket(&testnet, "host");
        let output = shell.execute(
            "ln host shared/linked; ./probe connect shared/linked; \
             unshare -rm sh -c 'mount --bind host shared/mounted; ./probe connect shared/mounted'; \
             perl -e 'rename(\"host\", \"shared/renamed\")'; ./probe connect shared/renamed",
        );
        assert!(!output.contains("reached"), "{options:?}: {output}");
        assert_contains(&output, "No such file or directory");
    }
}

#[test]
fn socket_is_judged_by_its_owner_whatever_its_path() {
    let testnet = start_network_with_probe();
    let directory = testnet.directory.path();
    fs::create_dir(directory.join("shared")).unwrap();
    bind_host_socket(&testnet, "temporary");
    fs::rename(directory.join("temporary"), directory.join("renamed")).unwrap();
    fs::hard_link(directory.join("renamed"), directory.join("linked")).unwrap();
    symlink("../renamed", directory.join("shared/link")).unwrap();
    for options in GUARD_OPTIONS {
        let mut shell = Shell::start(&testnet, &[options, &["--allow-socket=shared"]].concat());
        shell.execute("exec 7<.");
        bind_host_socket(&testnet, "shared/later");
        for prefix in ["", "$PWD/", "/proc/self/cwd/", "/dev/fd/7/"] {
            for (target, expected) in [
                ("renamed", DENIED),
                ("linked", DENIED),
                ("shared/link", DENIED),
                ("shared/later", REACHED),
                ("own bind", REACHED),
                ("own", "Connection refused\nstatus=0\n"),
                ("absent; rm own", "No such file or directory\nstatus=0\n"),
            ] {
                let result = shell.execute(&format!("./probe connect {prefix}{target}"));
                assert_eq!(result, expected, "{prefix}{target} {options:?}");
            }
        }
        let script = "unshare -rn ./probe connect /run/own bind";
        assert_eq!(shell.execute(script), REACHED);
        let script = "mkdir /run/a /run/b; : > /run/a/file; ln /run/a/file /run/b";
        assert_eq!(shell.execute(script), "status=0\n");

        for variable in ["WAYLAND_DISPLAY", "SSH_AUTH_SOCK", "XAUTHORITY"] {
            for value in ["", "."] {
                let mut command =
                    create_script_command(&testnet, options, "./probe connect renamed");
                command
                    .env("XDG_RUNTIME_DIR", directory)
                    .env(variable, value);
                assert_eq!(command.read_text(), "Permission denied\n");
            }
        }
    }
}

#[test]
fn supervisor_permits_mounts_and_serves_a_process_left_behind() {
    let testnet = start_network_with_probe();
    let directory = testnet.directory.path().display();
    bind_host_socket(&testnet, "host");
    let script = "mkfifo start result; mkdir alias
        unshare -rm sh -c 'mount --rbind . alias; ./probe connect alias/host'
        (read < start; exec > result; ./probe sendmsg own bind; ./probe sendmsg host) >&- 2>&- &";
    let output = create_script_command(&testnet, &["--allow-mounts"], script).read_text();
    assert_eq!(output, "Permission denied\n");
    let output = run_script(&format!("cd {directory}; echo > start; cat result"));
    assert_eq!(output, b"reached\nPermission denied\n");
}

#[test]
fn runs_of_one_user_share_no_placeholder_address() {
    let testnet = Testnet::start_minimal();
    // Independent draws would repeat 30 addresses.
    let script = "getent ahostsv4 {1..2000}.test | grep STREAM | cut -d ' ' -f 1";
    let outputs = [(); 2].map(|()| create_script_command(&testnet, &[], script).read_text());
    let addresses = BTreeSet::from_iter(outputs.iter().flat_map(|output| output.lines()));
    assert_eq!(addresses.len(), 4000);
}

#[test]
fn own_host_name_leads_to_the_loopback_and_not_to_an_exit() {
    let testnet = Testnet::start_minimal();
    let script = "getent ahostsv4 heron.home.test HERON heron.local heron.test | grep STREAM | cut -d . -f 1";
    let run = create_script_command(&testnet, &[], script);
    let mut command = create_command("unshare");
    let set_name = "hostname Heron.home.test && exec \"$@\"";
    command.args(["--map-root-user", "--uts", "sh", "-c", set_name, "sh"]);
    command
        .args(run.get_args().skip(1))
        .env("HOME", testnet.directory.path());
    assert_eq!(command.read_text(), "127\n127\n127\n198\n");
}

#[test]
fn working_directory_exposes_no_hidden_file() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_minimal();
        run_script(
            "mount -t tmpfs tmpfs /run; mkdir -p /run/user /run/media; touch /run/media/file",
        );
        let list_files = |directory: &std::path::Path| {
            let mut command = create_script_command(&testnet, &[], "ls");
            command.current_dir(directory);
            command
        };
        let data_directory = crate::handover::find_data_directory(&testnet);
        assert_eq!(list_files(&data_directory).read_text(), "");
        assert_eq!(list_files("/run/media".as_ref()).read_text(), "file\n");
        for directory in ["/run", "/run/user"] {
            assert_contains(
                &list_files(directory.as_ref()).read_error(1),
                "is hidden from the program",
            );
        }
    });
}

#[test]
fn lookup_that_follows_the_hosts_new_resolv_conf_does_not_leave() {
    run_in_namespaces(|| {
        let (testnet, _exit) = start_routed_network(&[]);
        let directory = testnet.directory.path().display();
        let server = UdpSocket::bind("192.0.2.1:53").unwrap();
        server.set_nonblocking(true).unwrap();
        run_script(&format!(
            "cd {directory}; mkdir etc; cp /etc/nsswitch.conf etc; touch etc/resolv.conf; mount --bind etc /etc"
        ));
        let mut shell = Shell::start(&testnet, &[]);
        let pid = shell
            .execute("echo $PPID")
            .lines()
            .next()
            .unwrap()
            .parse()
            .unwrap();
        send_signal(pid, Signal::STOP);
        run_script(
            "printf 'search home.test\nnameserver 192.0.2.1\n' > /etc/new; mv /etc/new /etc/resolv.conf",
        );
        shell
            .execute("exec 3<>/dev/udp/$(sed -n 's/nameserver //p' /etc/resolv.conf)/53; echo >&3");
        send_signal(pid, Signal::CONT);
        assert_contains(&shell.execute("timeout 30 cat <&3"), "Connection refused");
        assert!(server.recv(&mut [0]).is_err());
        assert_contains(&shell.execute("getent ahostsv4 a.test"), "198.1");
    });
}

#[test]
fn user_who_owns_no_system_file_has_both_guards() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: the other tests already have such a user");
    }
    let testnet = start_network_with_probe();
    bind_host_socket(&testnet, "host");
    let directory = testnet.directory.path().display();
    run_script(&format!(
        "cd {directory}; chmod a+rX . client0 client0/*.toml probe; chmod a+w host"
    ));
    for options in GUARD_OPTIONS {
        let script = "./probe sendmsg /run/own bind; ./probe connect host";
        let run = create_script_command(&testnet, options, script);
        let mut command = create_command("setpriv");
        command.args(["--reuid=4242", "--regid=4242", "--clear-groups"]);
        command.args(run.get_args().skip(1 + AS_USER.len()));
        let output = command.current_dir(&testnet.directory).read_text();
        assert_eq!(output, "reached\nPermission denied\n");
    }
}

#[test]
fn hidden_directory_of_an_allowed_socket_keeps_its_mode() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_minimal();
        run_script(
            "mount -t tmpfs tmpfs /run; mkdir -m 711 /run/user; mkdir -m 700 /run/user/gnupg",
        );
        bind_host_socket(&testnet, "/run/user/gnupg/agent");
        let (options, script) = (
            ["--allow-socket=/run/user/gnupg/agent"],
            "stat -c %a /run/user /run/user/gnupg",
        );
        assert_eq!(
            create_script_command(&testnet, &options, script).read_text(),
            "711\n700\n"
        );
    });
}

#[test]
fn program_cannot_delete_a_denied_socket_and_reaches_an_allowed_runtime_directory() {
    run_in_namespaces(|| {
        let testnet = start_network_with_probe();
        run_script("mount -t tmpfs tmpfs /run; mkdir /run/user");
        for name in ["host", "/run/user/agent", "/run/user/bus"] {
            bind_host_socket(&testnet, name);
        }
        let script = "rm host 2>&1; ./probe connect /run/user/bus";
        let mut command = create_script_command(&testnet, &["--allow-socket=/run/user"], script);
        command
            .env("XDG_RUNTIME_DIR", "/run/user")
            .env("SSH_AUTH_SOCK", "/run/user/agent");
        assert_contains(&command.read_text(), "Device or resource busy\nreached\n");
    });
}
