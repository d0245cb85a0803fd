//! Parsing and evaluation of exit policies. No test here opens a socket.

use super::synthetic::{create_record, parse_policy};
use crate::{
    ExitPolicy, ExitRule, RelayRecord,
    codec::{decode_value, encode_value},
};

#[track_caller]
fn assert_decisions(policy: &ExitPolicy, allowed: &[&str], rejected: &[&str]) {
    let own_networks =
        ["11.0.0.1/24", "127.0.0.1/8", "2a00:1::1/64"].map(|text| text.parse().unwrap());
    for (destinations, expected) in [(allowed, true), (rejected, false)] {
        for destination in destinations {
            assert_eq!(
                policy.allows_destination(destination.parse().unwrap(), &own_networks),
                expected,
                "{destination}"
            );
        }
    }
}

#[test]
fn wildcards_never_reach_private_or_own_addresses() {
    let rejected = [
        "0.0.0.0:80",
        "10.1.2.3:80",
        "100.64.0.1:80",
        "127.0.0.2:80",
        "169.254.1.1:80",
        "172.31.0.1:80",
        "192.168.0.1:80",
        "224.0.0.1:80",
        "255.255.255.255:80",
        "[::]:80",
        "[::1]:80",
        "[::ffff:10.0.0.1]:80",
        "[64:ff9b::a00:1]:80",
        "[2002:a00:1::]:80",
        "192.0.2.1:80",
        "192.88.99.2:80",
        "198.51.100.1:80",
        "203.0.113.1:80",
        "11.0.0.2:80",
        "[2a00:1::2]:80",
        "[64:ff9b:1::1]:80",
        "[100::1]:80",
        "[100:0:0:1::1]:80",
        "[2001:2::1]:80",
        "[2001:10::1]:80",
        "[2001:db8::1]:80",
        "[3fff::1]:80",
        "[5f00::1]:80",
        "[ff02::1]:80",
        "[fd00::1]:80",
        "[fe80::1]:80",
        "11.0.0.1:80",
        "[::ffff:11.0.0.1]:80",
        "11.0.1.1:0",
    ];
    let broad_policy = parse_policy(&[
        "accept 0.0.0.0/1:*",
        "accept 0.0.0.0/0:*",
        "accept [::]/0:*",
    ]);
    for policy in [ExitPolicy::default(), broad_policy] {
        assert_decisions(&policy, &["11.0.1.1:443", "[2a00:2::1]:22"], &rejected);
    }
    assert_decisions(&ExitPolicy::default(), &[], &["11.0.1.1:25"]);
}

#[test]
fn a_rule_inside_a_protected_network_opens_it() {
    let policy = parse_policy(&[
        "accept [2a00:1::]/64:*",
        "accept 192.0.2.0/25:*",
        "accept 11.0.0.0/8:*",
    ]);
    assert_decisions(
        &policy,
        &["[2a00:1::2]:80", "192.0.2.1:80", "11.0.1.1:80"],
        &["[2a00:1::1]:80", "192.0.2.200:80", "11.0.0.2:80"],
    );
}

#[test]
fn first_match_wins_and_no_match_rejects() {
    let policy = parse_policy(&[
        "reject *:23",
        "accept *:443",
        "accept 127.0.0.0/8:*",
        "accept 11.0.0.1:80-81",
    ]);
    assert_decisions(
        &policy,
        &[
            "127.0.0.1:443",
            "[::ffff:127.0.0.1]:22",
            "11.0.0.1:81",
            "11.0.1.1:443",
        ],
        &[
            "127.0.0.1:23",
            "10.0.0.1:443",
            "11.0.0.1:443",
            "11.0.1.1:80",
        ],
    );
}

#[test]
fn spellings_of_a_rule_have_one_canonical_form() {
    for (text, expected) in [
        ("  ACCEPT\t* : * ", "accept *:*"),
        ("accept *:0-65535", "accept *:*"),
        ("reject 192.0.2.77/24:20 - 23", "reject 192.0.2.0/24:20-23"),
        ("accept [::1]:80", "accept [::1]/128:80"),
        ("accept ::1/128:*", "accept [::1]/128:*"),
        ("accept [2001:db8::/32]:*", "accept [2001:db8::]/32:*"),
        ("reject [::ffff:192.0.2.0]/120:*", "reject 192.0.2.0/24:*"),
    ] {
        let rule: ExitRule = text.parse().unwrap();
        assert_eq!(rule.to_string(), expected);
        assert_eq!(expected.parse::<ExitRule>().unwrap(), rule);
        assert_eq!(
            decode_value::<ExitRule>(&encode_value(&rule)).unwrap(),
            rule
        );
    }
}

#[test]
fn invalid_rule_names_its_cause() {
    for (text, expected_cause) in [
        ("", "\"accept\" or \"reject\""),
        ("allow *:*", "\"accept\" or \"reject\""),
        ("accept 10.0.0.0/8", "ADDRESS:PORT"),
        ("accept example.com:80", "IP address"),
        ("accept 10.0.0.0/33:80", "CIDR"),
        ("accept 2001:db8::1:80", "square brackets"),
        ("reject [2001:db8::1]:80:80", "IP address"),
        ("accept *:0", "port"),
        ("accept *:90-80", "port"),
        ("accept *:65536", "port"),
    ] {
        let error = text.parse::<ExitRule>().unwrap_err().to_string();
        assert!(error.contains(expected_cause), "{error}");
    }
}

#[test]
fn long_policy_is_published_only_as_a_summary() {
    let blocklist = (0..=255).map(|host| format!("reject 198.51.100.{host}:*"));
    let ports = (1000..1300).map(|port| format!("accept *:{port}"));
    let rules = blocklist.chain(["reject *:25".to_owned()]).chain(ports);
    let exit_policy: ExitPolicy = rules.map(|rule| rule.parse().unwrap()).collect();
    let transfer_policy = |exit_policy| {
        decode_value::<RelayRecord>(&encode_value(&RelayRecord {
            exit_policy,
            ..create_record(0)
        }))
    };
    let summary = transfer_policy(exit_policy.to_summary())
        .unwrap()
        .exit_policy;
    assert_decisions(
        &summary,
        &["11.0.1.1:1000", "11.0.1.1:1299"],
        &["11.0.1.1:25"],
    );
    transfer_policy(exit_policy).unwrap_err();
}

#[test]
fn private_address_that_the_lost_tail_of_a_policy_names_is_left_to_the_exit() {
    let hosts = (0..130).map(|host| format!("accept 10.0.0.{host}:*"));
    let rules = ["reject *:25".to_owned()].into_iter().chain(hosts);
    let exit_policy: ExitPolicy = rules.map(|rule| rule.parse().unwrap()).collect();
    let mut record = create_record(0);
    (record.roles.exit, record.exit_policy) = (true, exit_policy.to_summary());
    let address = Some([10, 0, 0, 129].into());
    assert_eq!(
        [22, 25].map(|port| record.may_exit_to(address, port)),
        [true, false]
    );
}
