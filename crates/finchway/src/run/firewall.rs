//! The nftables rules of the program's namespace. For IPv4 they are:
//!
//! ```text
//! table ip finchway {
//!     chain prerouting {
//!         type filter hook prerouting priority 0; policy drop;
//!         ip daddr 127.0.0.0/8 accept
//!         ip daddr OWN_ADDRESS accept
//!         meta l4proto tcp tproxy to LISTENER accept
//!         meta l4proto tcp reject with tcp reset
//!         udp dport 443 accept
//!         meta l4proto udp tproxy to LISTENER accept
//!         meta l4proto udp accept
//!     }
//! }
//! ```
//!
//! The kernel refuses a datagram for which no socket exists, so browsers fall back to TCP at once.
//! It would answer a ping in any host's name, so the policy drops those. No rule is needed to keep
//! packets inside: the namespace has no interface that leads out.
//!
//! The numbers of attributes are those of `linux/netfilter/nf_tables.h`.

use std::{
    io,
    net::{IpAddr, SocketAddr},
};

use finchway_proxy::QUIC_PORT;
use rustix::net::netlink::NETFILTER;

use super::{
    netlink::{encode_attribute, encode_nested, encode_request, send_requests},
    network::get_octets,
};

const TABLE_NAME: &str = "finchway";
const CHAIN_NAME: &str = "prerouting";
const REGISTER: i32 = libc::NFT_REG_1;
const PORT_REGISTER: i32 = libc::NFT_REG_2;

/// Diverts the TCP connections and datagrams of `own_address`'s IP version to `listener`.
pub fn install_rules(own_address: IpAddr, listener: SocketAddr) -> io::Result<()> {
    let own_octets = get_octets(own_address);
    let (family, destination_offset, loopback_prefix) = match own_address {
        IpAddr::V4(_) => (libc::NFPROTO_IPV4, 16, vec![127]),
        IpAddr::V6(_) => (libc::NFPROTO_IPV6, 24, 1u128.to_be_bytes().to_vec()),
    };
    let rules = [
        [
            match_header(
                libc::NFT_PAYLOAD_NETWORK_HEADER,
                destination_offset,
                &loopback_prefix,
            ),
            accept_packet(),
        ],
        [
            match_header(
                libc::NFT_PAYLOAD_NETWORK_HEADER,
                destination_offset,
                &own_octets,
            ),
            accept_packet(),
        ],
        [
            match_protocol(libc::IPPROTO_TCP),
            divert_to(family, listener),
        ],
        [match_protocol(libc::IPPROTO_TCP), reject_with_reset()],
        [match_udp_port(QUIC_PORT), accept_packet()],
        [
            match_protocol(libc::IPPROTO_UDP),
            divert_to(family, listener),
        ],
        [match_protocol(libc::IPPROTO_UDP), accept_packet()],
    ];

    let encode_change = |kind: i32, attributes: &[Vec<u8>]| {
        let kind = (libc::NFNL_SUBSYS_NFTABLES << 8 | kind) as u16;
        // Each kind of object has its table's name as attribute 1.
        let head = [vec![family as u8, 0, 0, 0], encode_string(1, TABLE_NAME)];
        encode_request(
            kind,
            libc::NLM_F_CREATE | libc::NLM_F_APPEND,
            &[&head, attributes].concat(),
        )
    };
    let encode_delimiter = |kind: i32| {
        encode_request(
            kind as u16,
            0,
            &[vec![0, 0, 0, libc::NFNL_SUBSYS_NFTABLES as u8]],
        )
    };
    let hook = [
        encode_number(1, libc::NF_INET_PRE_ROUTING),
        encode_number(2, 0),
    ];
    let chain = [
        encode_string(3, CHAIN_NAME),
        encode_nested(4, &hook),
        encode_number(5, libc::NF_DROP),
        encode_string(7, "filter"),
    ];
    let mut requests = vec![
        encode_delimiter(libc::NFNL_MSG_BATCH_BEGIN),
        encode_change(libc::NFT_MSG_NEWTABLE, &[]),
        encode_change(libc::NFT_MSG_NEWCHAIN, &chain),
    ];
    requests.extend(rules.map(|expressions| {
        let rule = [encode_string(2, CHAIN_NAME), encode_nested(4, &expressions)];
        encode_change(libc::NFT_MSG_NEWRULE, &rule)
    }));
    requests.push(encode_delimiter(libc::NFNL_MSG_BATCH_END));
    send_requests(Some(NETFILTER), &requests)
}

fn match_udp_port(destination_port: u16) -> Vec<u8> {
    let port = destination_port.to_be_bytes();
    [
        match_protocol(libc::IPPROTO_UDP),
        match_header(libc::NFT_PAYLOAD_TRANSPORT_HEADER, 2, &port),
    ]
    .concat()
}

/// Matches if `header` has `bytes` at `offset`.
fn match_header(header: i32, offset: i32, bytes: &[u8]) -> Vec<u8> {
    let payload = [
        encode_number(1, REGISTER),
        encode_number(2, header),
        encode_number(3, offset),
        encode_number(4, bytes.len() as i32),
    ];
    [
        encode_expression("payload", &payload),
        compare_register(bytes),
    ]
    .concat()
}

fn match_protocol(protocol: i32) -> Vec<u8> {
    let meta = [
        encode_number(1, REGISTER),
        encode_number(2, libc::NFT_META_L4PROTO),
    ];
    [
        encode_expression("meta", &meta),
        compare_register(&[protocol as u8]),
    ]
    .concat()
}

fn compare_register(bytes: &[u8]) -> Vec<u8> {
    let value = encode_nested(3, &[encode_attribute(1, bytes)]);
    encode_expression(
        "cmp",
        &[
            encode_number(1, REGISTER),
            encode_number(2, libc::NFT_CMP_EQ),
            value,
        ],
    )
}

/// Ends the rule if no socket with `IP_TRANSPARENT` has the address `listener`.
fn divert_to(family: i32, listener: SocketAddr) -> Vec<u8> {
    let tproxy = [
        encode_number(1, family),
        encode_number(2, REGISTER),
        encode_number(3, PORT_REGISTER),
    ];
    [
        load_register(REGISTER, encode_attribute(1, &get_octets(listener.ip()))),
        load_register(
            PORT_REGISTER,
            encode_attribute(1, &listener.port().to_be_bytes()),
        ),
        encode_expression("tproxy", &tproxy),
        accept_packet(),
    ]
    .concat()
}

/// For a process that outlives `finchway run`, and so its listener.
fn reject_with_reset() -> Vec<u8> {
    encode_expression("reject", &[encode_number(1, libc::NFT_REJECT_TCP_RST)])
}

fn accept_packet() -> Vec<u8> {
    load_register(
        libc::NFT_REG_VERDICT,
        encode_nested(2, &[encode_number(1, libc::NF_ACCEPT)]),
    )
}

fn load_register(register: i32, data: Vec<u8>) -> Vec<u8> {
    encode_expression(
        "immediate",
        &[encode_number(1, register), encode_nested(2, &[data])],
    )
}

fn encode_expression(name: &str, attributes: &[Vec<u8>]) -> Vec<u8> {
    encode_nested(1, &[encode_string(1, name), encode_nested(2, attributes)])
}

fn encode_number(kind: u16, number: i32) -> Vec<u8> {
    encode_attribute(kind, &number.to_be_bytes())
}

fn encode_string(kind: u16, text: &str) -> Vec<u8> {
    encode_attribute(kind, &[text.as_bytes(), &[0]].concat())
}
