//! A name server that answers at once, with addresses that stand for the names. The exit resolves them.

use std::{
    collections::HashMap,
    io, iter,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

use hickory_proto::{
    op::{Message, MessageType, Query, ResponseCode},
    rr::{RData, Record, RecordType},
};
use parking_lot::Mutex;
use rustix::system::uname;
use tokio::net::UdpSocket;

use super::{address_history::AddressHistory, failure_log::FailureLog, replacements::Replacements};

/// 198.18.0.0/15, which RFC 2544 reserves, and as many unique local addresses.
const FIRST_IPV4_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 0);
const FIRST_IPV6_ADDRESS: Ipv6Addr = Ipv6Addr::new(0xfd66, 0x696e, 0x6368, 0, 0, 0, 0, 0);
const ADDRESS_COUNT: u32 = 1 << 17;

/// The source addresses of the program's connections. With only 127.0.0.1 and ::1, `getaddrinfo`
/// with `AI_ADDRCONFIG` would return no address of a requested family.
pub const OWN_ADDRESSES: [IpAddr; 2] = {
    let (ipv4_address, ipv6_address) = compute_addresses(1);
    [IpAddr::V4(ipv4_address), IpAddr::V6(ipv6_address)]
};
const FIRST_NAME_INDEX: u32 = 2;

/// An address is valid for one run, so a cache on disk must not keep it.
const TTL_SECONDS: u32 = 1;
const MAX_QUERY_BYTES: usize = 1500;

/// gpg and apt ask for these SRV records before they use the name itself, and gpg stops at any error.
const OPTIONAL_SERVICES: [&str; 5] = [
    "_http",
    "_https",
    "_openpgpkey",
    "_pgpkey-http",
    "_pgpkey-https",
];

const fn compute_addresses(index: u32) -> (Ipv4Addr, Ipv6Addr) {
    (
        Ipv4Addr::from_bits(FIRST_IPV4_ADDRESS.to_bits() + index),
        Ipv6Addr::from_bits(FIRST_IPV6_ADDRESS.to_bits() + index as u128),
    )
}

/// No address is reused, since a program may keep it for any time. Addresses are drawn at random, since
/// programs tell them to servers, which could otherwise link the runs.
#[derive(Default)]
pub struct NameTable {
    names: HashMap<u32, String>,
    indices: HashMap<String, u32>,
    history: Option<AddressHistory>,
    failure_log: FailureLog,
}

impl NameTable {
    pub fn new(history: Option<AddressHistory>) -> Self {
        Self {
            history,
            ..Self::default()
        }
    }

    /// Returns the name that `address` stands for, or any other address as text. `None` means an
    /// address of the reserved ranges that no name has.
    pub fn find_host(&self, address: IpAddr) -> Option<String> {
        let index = match address {
            IpAddr::V4(address) => address
                .to_bits()
                .wrapping_sub(FIRST_IPV4_ADDRESS.to_bits())
                .into(),
            IpAddr::V6(address) => address.to_bits().wrapping_sub(FIRST_IPV6_ADDRESS.to_bits()),
        };
        if index >= u128::from(ADDRESS_COUNT) {
            return Some(address.to_string());
        }
        self.names.get(&(index as u32)).cloned()
    }

    /// Returns `None` if no address is left.
    fn assign_addresses(&mut self, name: String) -> Option<(Ipv4Addr, Ipv6Addr)> {
        // RFC 6761, section 6.3.
        if name.rsplit('.').next() == Some("localhost") || is_own_host_name(&name) {
            return Some((Ipv4Addr::LOCALHOST, Ipv6Addr::LOCALHOST));
        }
        if let Some(&index) = self.indices.get(&name) {
            return Some(compute_addresses(index));
        }
        let range = FIRST_NAME_INDEX..ADDRESS_COUNT;
        if self.names.len() == range.len() {
            return None;
        }
        let mut candidates = iter::repeat_with(|| rand::random_range(range.clone()))
            .filter(|index| !self.names.contains_key(index));
        // A full disk must not fail the lookup.
        let index = (self.history.as_ref())
            .and_then(|history| history.claim_index(&mut candidates).ok())
            .or_else(|| candidates.next())?;
        self.names.insert(index, name.clone());
        self.indices.insert(name, index);
        Some(compute_addresses(index))
    }

    fn answer_query(&mut self, query: &Query) -> Result<Option<Record>, ResponseCode> {
        // `Name::to_ascii` would escape a label's leading hyphen.
        let name = String::from_utf8_lossy(&Vec::from_iter(query.name.iter()).join(&b'.'))
            .to_ascii_lowercase();
        if !query.query_type.is_ip_addr() {
            return self.refuse_query(query, &name).map_or(Ok(None), Err);
        }
        if query.name.is_root() {
            return Ok(None);
        }
        let (ipv4_address, ipv6_address) =
            self.assign_addresses(name).ok_or(ResponseCode::ServFail)?;
        let data = match query.query_type {
            RecordType::A => RData::A(ipv4_address.into()),
            _ => RData::AAAA(ipv6_address.into()),
        };
        Ok(Some(Record::from_rdata(
            query.name.clone(),
            TTL_SECONDS,
            data,
        )))
    }

    /// For a type that exits do not look up. Returns `None` for an empty answer.
    fn refuse_query(&mut self, query: &Query, name: &str) -> Option<ResponseCode> {
        let is_local_address = query.name.parse_arpa_name().is_ok_and(|network| {
            let address = network.addr();
            address.is_loopback() || self.find_host(address) != Some(address.to_string())
        });
        if is_local_address || matches!(name.rsplit('.').next(), Some("finch" | "localhost")) {
            return None;
        }
        let kind = query.query_type;
        let service = name.split('.').next().unwrap_or_default();
        match kind {
            RecordType::SRV if OPTIONAL_SERVICES.contains(&service) => return None,
            // glibc takes `NOTIMP` for a temporary failure, and `getnameinfo` then returns no number.
            RecordType::PTR => return Some(ResponseCode::FormErr),
            _ => {}
        }
        // Browsers ask for these with each name, but need no answer.
        if !matches!(kind, RecordType::HTTPS | RecordType::SVCB) {
            self.failure_log.report_failure(format!(
                "{}: cannot look up {kind} records; exits resolve only A and AAAA",
                name.escape_debug()
            ));
        }
        Some(ResponseCode::NotImp)
    }

    fn create_response(&mut self, datagram: &[u8], is_refused: bool) -> Option<Vec<u8>> {
        let request = Message::from_vec(datagram).ok()?;
        let ([query], MessageType::Query) = (&request.queries[..], request.metadata.message_type)
        else {
            return None;
        };
        let mut response = Message::response(request.metadata.id, request.metadata.op_code);
        response.metadata.recursion_desired = request.metadata.recursion_desired;
        response.metadata.recursion_available = true;
        let result = match is_refused {
            true => Err(ResponseCode::Refused),
            false => self.answer_query(query),
        };
        match result {
            Ok(record) => response.answers.extend(record),
            Err(code) => response.metadata.response_code = code,
        }
        response.queries = request.queries;
        response.to_vec().ok()
    }
}

/// Programs connect to their own host by its name, which an exit must not learn. `name` is lowercase.
fn is_own_host_name(name: &str) -> bool {
    let host_name = uname().nodename().to_string_lossy().to_ascii_lowercase();
    let short_name = host_name.split('.').next().unwrap_or_default();
    name == host_name.trim_end_matches('.')
        || matches!(
            name.strip_prefix(short_name),
            Some("" | ".local" | ".localdomain")
        )
}

pub async fn serve_queries(
    socket: std::net::UdpSocket,
    names: &Mutex<NameTable>,
    replacements: &Replacements,
) -> io::Result<()> {
    let (address, socket) = (socket.local_addr()?, UdpSocket::from_std(socket)?);
    let mut buffer = [0; MAX_QUERY_BYTES];
    loop {
        let (length, sender) = socket.recv_from(&mut buffer).await?;
        let is_refused = replacements.is_host_name_server(address);
        let response = names.lock().create_response(&buffer[..length], is_refused);
        if let Some(response) = response {
            let _ = socket.send_to(&response, sender).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use hickory_proto::rr::Name;
    use tempfile::TempDir;

    use super::*;
    use crate::run::address_history::RETAINED_ASSIGNMENTS;

    fn query_name(names: &mut NameTable, name: &str, kind: RecordType) -> Message {
        let mut request = Message::query();
        request.add_query(Query::query(Name::from_ascii(name).unwrap(), kind));
        Message::from_vec(
            &names
                .create_response(&request.to_vec().unwrap(), false)
                .unwrap(),
        )
        .unwrap()
    }

    #[test]
    fn addresses_of_both_families_lead_back_to_their_name() {
        let names = &mut NameTable::default();
        for (name, kind, expected) in [
            ("A.example.", RecordType::A, "a.example"),
            ("b_1.example.", RecordType::AAAA, "b_1.example"),
            ("a.example.", RecordType::AAAA, "a.example"),
            ("app.localhost.", RecordType::A, "127.0.0.1"),
        ] {
            let address = query_name(names, name, kind).answers[0]
                .data
                .ip_addr()
                .unwrap();
            assert_eq!(names.find_host(address).unwrap(), expected);
        }
        assert_eq!(names.names.len(), 2);
        assert!(
            query_name(names, "a.example.", RecordType::HTTPS)
                .answers
                .is_empty()
        );
        assert_eq!(names.create_response(b"invalid", false), None);
    }

    #[test]
    fn unsupported_type_is_an_error_unless_the_record_cannot_exist() {
        for (name, kind, expected) in [
            ("a.example.", RecordType::MX, ResponseCode::NotImp),
            (
                "_imap._tcp.a.example.",
                RecordType::SRV,
                ResponseCode::NotImp,
            ),
            ("a.example.", RecordType::HTTPS, ResponseCode::NotImp),
            (".", RecordType::NS, ResponseCode::NotImp),
            (
                "1.2.0.192.in-addr.arpa.",
                RecordType::PTR,
                ResponseCode::FormErr,
            ),
            (
                "_pgpkey-http._tcp.a.example.",
                RecordType::SRV,
                ResponseCode::NoError,
            ),
            (
                "9.0.18.198.in-addr.arpa.",
                RecordType::PTR,
                ResponseCode::NoError,
            ),
            ("home.finch.", RecordType::MX, ResponseCode::NoError),
        ] {
            let response = query_name(&mut NameTable::default(), name, kind);
            assert_eq!(response.metadata.response_code, expected, "{kind} {name}");
        }
    }

    #[test]
    fn label_with_a_leading_hyphen_stays_unescaped() {
        let name = Name::from_labels([&b"a"[..], b"-c", b"example"]).unwrap();
        let mut names = NameTable::default();
        names
            .answer_query(&Query::query(name, RecordType::A))
            .unwrap();
        assert!(names.indices.contains_key("a.-c.example"));
    }

    #[test]
    fn unassigned_address_has_no_host() {
        let find_host = |text: &str| NameTable::default().find_host(text.parse().unwrap());
        for address in [
            "198.18.0.0",
            "198.18.0.2",
            "198.19.255.255",
            "fd66:696e:6368::2",
        ] {
            assert_eq!(find_host(address), None);
        }
        for address in ["198.17.255.255", "198.20.0.0", "2001:db8::1"] {
            assert_eq!(find_host(address).unwrap(), address);
        }
    }

    fn open_table(directory: &TempDir) -> NameTable {
        NameTable::new(Some(AddressHistory::open(directory.path()).unwrap()))
    }

    #[test]
    fn address_returns_only_after_the_retained_assignments() {
        let (directory, mut latest_uses) = (TempDir::new().unwrap(), HashMap::new());
        for run_index in 0..150 {
            let mut names = open_table(&directory);
            for count in (0..1000).map(|index| 1000 * run_index + index) {
                let addresses = names.assign_addresses(format!("{count}.test")).unwrap();
                let previous_count = latest_uses.insert(addresses, count);
                assert!(
                    previous_count.is_none_or(|previous| count - previous > RETAINED_ASSIGNMENTS)
                );
            }
        }
    }

    #[test]
    fn no_address_of_a_long_run_is_assigned_in_another() {
        let directory = TempDir::new().unwrap();
        let [mut first_table, mut second_table] = [(); 2].map(|()| open_table(&directory));
        for index in 0..5000 {
            first_table.assign_addresses(format!("first{index}.test"));
            let (address, _) = second_table
                .assign_addresses(format!("second{index}.test"))
                .unwrap();
            let host = first_table.find_host(address.into());
            assert_eq!(host, None, "an address stands for another name");
        }
    }

    #[test]
    fn addresses_of_one_run_are_unassigned_in_another() {
        let look_up_names = |domain| {
            let mut names = NameTable::default();
            let addresses = Vec::from_iter(
                (0..100).flat_map(|index| names.assign_addresses(format!("{index}.{domain}"))),
            );
            (names, addresses)
        };
        let ((_, addresses), (names, _)) = (look_up_names("first"), look_up_names("second"));
        let hosts = addresses
            .iter()
            .flat_map(|&(address, _)| names.find_host(address.into()));
        // 0.08 are expected, and 10 have a probability below 1e-17.
        assert!(hosts.count() < 10);
    }

    #[test]
    fn full_table_reuses_no_address() {
        let names = &mut NameTable::default();
        for index in FIRST_NAME_INDEX..ADDRESS_COUNT {
            names
                .assign_addresses(format!("host{index}.example"))
                .unwrap();
        }
        let response = query_name(names, "new.example.", RecordType::A);
        assert_eq!(response.metadata.response_code, ResponseCode::ServFail);
        assert_eq!(
            query_name(names, "host2.example.", RecordType::A)
                .answers
                .len(),
            1
        );
    }
}
