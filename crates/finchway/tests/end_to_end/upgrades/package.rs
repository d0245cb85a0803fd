//! The package's `postinst` stops no daemon that the new program cannot replace.

use std::{fs, os::unix::fs::PermissionsExt};

use crate::support::*;

/// Logs each call. `finchway` fails if `$REJECTION` is set, and only the endpoint's unit is inactive.
const MOCK: &str = r#"#!/bin/sh
case "${0##*/} $*" in
    runuser*) shift 3; exec "$@" ;;
    *is-active*endpoint*) exit 3 ;;
    finchway*) [ -z "$REJECTION" ] || { echo "$REJECTION $1 $2" >&2; exit 2; } ;;
esac
echo "${0##*/} $*" >>"${0%/*}/calls"
"#;

/// Returns the calls that concern a daemon, and the standard error.
fn run_postinst(previous_version: &str, rejection: &str) -> (Vec<String>, String) {
    let directory = tempfile::tempdir().unwrap();
    for name in [
        "finchway",
        "runuser",
        "systemctl",
        "systemd-sysusers",
        "deb-systemd-invoke",
    ] {
        let path = directory.path().join(name);
        fs::write(&path, MOCK).unwrap();
        fs::set_permissions(path, PermissionsExt::from_mode(0o755)).unwrap();
    }
    let mut command = create_command("sh");
    command
        .arg(get_packaging_path("debian/postinst"))
        .args(["configure", previous_version]);
    command.env(
        "PATH",
        format!("{}:/usr/bin:/bin", directory.path().display()),
    );
    let errors = command.env("REJECTION", rejection).read_error(0);
    let calls = fs::read_to_string(directory.path().join("calls")).unwrap();
    let calls = calls.replace(&format!("{}/", directory.path().display()), "");
    let calls = calls
        .lines()
        .filter(|call| call.contains("restart finchway@") || call.contains("upgrade"));
    (calls.map(str::to_owned).collect(), errors)
}

#[test]
fn package_replaces_only_the_daemons_that_the_new_program_accepts() {
    run_in_namespaces(|| {
        run_script("mount -t tmpfs run /run; mkdir -p /run/systemd/system");
        // The script prefers an installed program to the mock.
        run_script("[ ! -e /usr/bin/finchway ] || mount --bind /dev/null /usr/bin/finchway");
        let format_restart =
            |kind| format!("deb-systemd-invoke try-restart finchway@{kind}.service");
        for (version, relay_call, relay_check) in [
            ("0.3.0", format_restart("relay"), "check-config relay"),
            (
                "0.4.0",
                "finchway upgrade relay --binary finchway".to_owned(),
                "upgrade relay",
            ),
        ] {
            let (calls, errors) = run_postinst(version, "rejected");
            assert_eq!(calls, [""; 0]);
            for check in ["check-config directory", relay_check, "check-config client"] {
                assert_contains(&errors, &format!("rejected {check}"));
            }
            let expected_calls = vec![
                format_restart("directory"),
                relay_call,
                format_restart("client"),
            ];
            assert_eq!(run_postinst(version, ""), (expected_calls, String::new()));
        }
    });
}
