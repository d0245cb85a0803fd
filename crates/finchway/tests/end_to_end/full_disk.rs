//! State that a full disk has rejected is saved once there is room.

use std::fs;

use rustix::process::Signal;

use crate::support::*;

#[test]
fn guards_and_quota_survive_a_full_disk_and_a_crash() {
    run_in_namespaces(|| {
        let (server, testnet) = (start_echo_server(), Testnet::start(&["--relays=15"]));
        let (exit, client) = (testnet.get_node("exit0"), testnet.get_node("client0"));
        edit_config(exit, "monthly_quota = '1 GB'");
        edit_config(client, &format!("exits = ['{}']", exit.identity));
        let nodes = [
            ("relay", exit, "quota.json"),
            ("client", client, "guards.json"),
        ];
        let processes = nodes.map(|(kind, node, _)| {
            run_script(&format!(
                "cd {}; mkdir disk; mount -t tmpfs -o size=64k,mode=700 disk disk
                 cp -p data/identity.key disk; cat /dev/zero >disk/filler || true",
                node.config.parent().unwrap().display()
            ));
            edit_config(node, "data_directory = 'disk'");
            restart_under(&[], kind, node)
        });
        let read_gauge = |name| {
            finchway_metrics::fetch_metrics(exit.metrics_address)
                .unwrap()
                .sum_samples(name)
        };
        let has_counted_echo = || read_gauge("finchway_quota_used_bytes") > 4e6;
        assert_echoes(&testnet.open_stream(server), &PAYLOAD[..1_000_000]);
        wait_until("the quota has counted the echo", has_counted_echo);
        let expected_guards = testnet.list_guards();

        let mut restarted_processes = Vec::new();
        for ((kind, node, file_name), mut process) in nodes.into_iter().zip(processes) {
            let data_directory = node.config.with_file_name("disk");
            assert!(!data_directory.join(file_name).exists());
            fs::remove_file(data_directory.join("filler")).unwrap();
            wait_until("the write is retried", || {
                data_directory.join(file_name).exists()
            });
            process.stop(Signal::KILL);
            restarted_processes.push(start_under(&[], kind, node));
        }
        assert!(has_counted_echo());
        assert_eq!(read_gauge("finchway_quota_limit_bytes"), 1e9);
        assert_eq!(testnet.list_guards(), expected_guards);
    });
}

#[test]
fn daemon_restarts_on_a_disk_without_free_inodes() {
    assert_restarts_without_free_inodes(false);
}

fn assert_restarts_without_free_inodes(is_full_before_stop: bool) {
    run_in_namespaces(|| {
        let (server, testnet) = (start_echo_server(), Testnet::start(&[]));
        let client = testnet.get_node("client0");
        let data_directory = client.config.with_file_name("disk");
        run_script(&format!(
            "mkdir {0}; mount -t tmpfs -o nr_inodes=32,mode=700 disk {0}",
            data_directory.display()
        ));
        edit_config(client, "data_directory = 'disk'");
        let mut process = restart_under(&[], "client", client);
        let create_file = |index: usize| fs::write(data_directory.join(index.to_string()), "");
        if is_full_before_stop {
            assert_echoes(&testnet.open_stream(server), &PAYLOAD[..1000]);
            assert!((0..32).try_for_each(create_file).is_err());
        }
        process.stop(Signal::TERM);
        assert!((0..32).try_for_each(create_file).is_err());
        let _process = start_under(&[], "client", client);
        assert_echoes(&testnet.open_stream(server), &PAYLOAD[..1000]);
    });
}

#[test]
fn daemon_restarts_after_the_inodes_ran_out_while_it_was_running() {
    assert_restarts_without_free_inodes(true);
}

#[test]
fn files_that_are_new_after_an_upgrade_do_not_take_the_last_inode() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_minimal();
        let exit = testnet.get_node("exit0");
        run_script(&format!(
            "cd {}; mkdir disk; mount -t tmpfs -o nr_inodes=32,mode=700 disk disk
             cp -p data/identity.key data/lock disk
             for index in $(seq 32); do touch disk/$index || break; done; rm disk/1",
            exit.config.parent().unwrap().display()
        ));
        edit_config(exit, "data_directory = 'disk'");
        restart_under(&[], "relay", exit).stop(Signal::TERM);
        start_under(&[], "relay", exit).stop(Signal::TERM);
        assert!(exit.config.with_file_name("disk/status.reserve").exists());
    });
}

#[test]
fn quota_survives_restarts_on_a_disk_that_stays_full() {
    run_in_namespaces(|| assert_quota_survives_restarts(true, true));
}

#[test]
fn quota_that_is_first_set_on_a_full_disk_survives_restarts() {
    run_in_namespaces(|| assert_quota_survives_restarts(false, true));
}

#[test]
fn quota_survives_restarts_on_a_disk_that_was_full_before_the_upgrade() {
    run_in_namespaces(|| assert_quota_survives_restarts(true, false));
}

#[test]
fn relay_drains_while_its_disk_has_no_room_for_the_count_of_its_quota() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_minimal();
        let exit = testnet.get_node("exit0");
        run_script(&format!(
            "cd {}; mkdir disk; mount -t tmpfs -o nr_inodes=32,mode=700 disk disk
             cp -p data/identity.key disk",
            exit.config.parent().unwrap().display()
        ));
        edit_config(exit, "data_directory = 'disk'");
        let process = restart_under(&[], "relay", exit);
        let data_directory = exit.config.with_file_name("disk");
        let is_draining = || {
            fetch_status(exit)
                .to_string()
                .contains(r#""refusal_reason":"quota""#)
        };
        let mut file_index = 0;
        let mut fill_disk = || {
            while fs::write(data_directory.join(file_index.to_string()), "").is_ok() {
                file_index += 1;
            }
        };
        fill_disk();
        reload_config(exit, "monthly_quota = '1 GB'", 0);
        wait_until("the relay drains", || {
            fill_disk();
            is_draining()
        });
        assert_contains(&process.read_log(), "no room for the count");
        let path = data_directory.display();
        run_script(&format!("mount -o remount,nr_inodes=1000 {path}"));
        wait_until("the relay accepts circuits", || !is_draining());
    });
}

fn assert_quota_survives_restarts(has_initial_quota: bool, has_spare_file: bool) {
    let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
    let exit = testnet.get_node("exit0");
    let directory = exit.config.parent().unwrap().display();
    run_script(&format!(
        "cd {directory}; mkdir disk; mount -t tmpfs -o size=1m,mode=700 disk disk
             cp -p data/identity.key disk"
    ));
    let set_quota = || edit_config(exit, "monthly_quota = '1 GB'");
    edit_config(exit, "data_directory = 'disk'");
    if has_initial_quota {
        set_quota();
    }
    restart_under(&[], "relay", exit).stop(Signal::TERM);
    set_quota();
    if !has_spare_file {
        run_script(&format!("rm {directory}/disk/quota.spare"));
    }
    run_script(&format!("cat /dev/zero >{directory}/disk/filler || true"));
    let read_used_bytes = || {
        finchway_metrics::fetch_metrics(exit.metrics_address)
            .unwrap()
            .sum_samples("finchway_quota_used_bytes")
    };
    let mut process = start_under(&[], "relay", exit);
    let client = testnet.get_node("client0");
    edit_config(
        client,
        &format!("socks_listen = '{}'", testnet.get_proxy_address()),
    );
    let _client_process = restart_under(&[], "client", client);
    assert_echoes(&testnet.open_stream(server), &PAYLOAD[..1_000_000]);
    wait_until("the quota has counted the echo", || read_used_bytes() > 4e6);
    for _ in 0..2 {
        let expected_bytes = read_used_bytes();
        process.stop(Signal::TERM);
        process = start_under(&[], "relay", exit);
        assert!(
            read_used_bytes() >= expected_bytes,
            "the quota has lost its count"
        );
    }
    run_script(&format!("rm {directory}/disk/filler"));
    wait_until("the state file has replaced the summary", || {
        let names = run_script(&format!("ls {directory}/disk"));
        !str::from_utf8(&names).unwrap().contains("quota.unsaved")
    });
}

#[test]
fn relative_data_directory_needs_no_path_from_the_root() {
    run_in_namespaces(|| {
        let root = tempfile::tempdir().unwrap();
        // The mount hides the working directory, as an ancestor without search permission does.
        run_script(&format!(
            "mkdir -p {0}/parent/node; cd {0}/parent/node; mount -t tmpfs disk {0}/parent
             '{FINCHWAY}' keygen --data-directory data && test -s data/identity.key && umount {0}/parent",
            root.path().display()
        ));
    });
}

#[test]
fn client_restarts_on_a_full_disk_and_creates_its_control_socket_once_there_is_room() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_minimal();
        let client = testnet.get_node("client0");
        let disk = client.config.with_file_name("disk");
        run_script(&format!(
            "mkdir {0}; mount -t tmpfs -o size=64k,mode=700 disk {0}",
            disk.display()
        ));
        fs::write(disk.join("filler"), [0; 1 << 16]).unwrap();
        edit_config(
            client,
            &format!("control_socket = {:?}", disk.join("control")),
        );
        let _process = restart_under(&[], "client", client);
        assert_echoes(&testnet.open_stream(start_echo_server()), &PAYLOAD[..1000]);
        fs::remove_file(disk.join("filler")).unwrap();
        wait_until("the cookie is complete", || {
            fs::read(disk.join("control.authcookie")).is_ok_and(|cookie| cookie.len() == 32)
        });
        std::os::unix::net::UnixStream::connect(disk.join("control")).unwrap();
    });
}

#[test]
fn client_without_a_configuration_file_restarts_on_a_full_disk() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_minimal();
        let (disk, network_file) = (
            testnet.directory.path().join("disk"),
            testnet.write_network_file(),
        );
        run_script(&format!(
            "mkdir {0}; mount -t tmpfs -o size=256k,mode=700 disk {0}",
            disk.display()
        ));
        for _ in 0..2 {
            let mut command = std::process::Command::new(FINCHWAY);
            command
                .env("XDG_STATE_HOME", &disk)
                .args(["client", "--network"])
                .arg(&network_file);
            let mut process = BackgroundProcess::spawn(&mut command);
            wait_until("the proxy listens", || {
                process.assert_running();
                process.read_log().contains("serving SOCKS")
            });
            process.stop(Signal::TERM);
            fs::write(disk.join("filler"), vec![0; 1 << 18]).unwrap_err();
        }
    });
}
