//! The exits' name server, for workloads that open each stream to a new name.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hickory_proto::op::Message;
use hickory_proto::rr::{RData, Record, RecordType};
use nix::mount::{MsFlags, mount};
use tokio::net::UdpSocket;

use super::call::bind_socket;
use crate::network::{Host, Network};
use crate::sandbox::is_inside_sandbox;
use crate::scenario::Scenario;

const DNS_PORT: u16 = 53;
const MAX_QUERY_BYTES: usize = 512;
const TTL_SECONDS: u32 = 300;

/// Returns a name for `address` that no cache has.
pub fn generate_name(address: IpAddr) -> String {
    format!("{address}.n{:016x}.test", rand::random::<u64>())
}

/// Returns the first destination of the first workload with `resolve_names`.
pub fn find_host<'a>(network: &'a Network, scenario: &'a Scenario) -> Option<&'a Arc<Host>> {
    let workload = (scenario.workloads.iter()).find(|workload| workload.resolve_names)?;
    network.select_hosts(&workload.to).next()
}

/// Makes `host` the only name server in the sandbox's `/etc/resolv.conf`, which it stores in `directory`.
pub fn configure_resolver(host: &Host, directory: &Path) -> Result<()> {
    ensure!(
        is_inside_sandbox(),
        "resolve_names needs network namespaces"
    );
    let path = directory.join("resolv.conf");
    fs::create_dir_all(directory)?;
    fs::write(&path, format!("nameserver {}\n", host.address))?;
    let no_option = None::<&str>;
    mount(
        Some(&path),
        "/etc/resolv.conf",
        no_option,
        MsFlags::MS_BIND,
        no_option,
    )
    .context("cannot replace /etc/resolv.conf in the sandbox")
}

pub fn bind_server_socket(host: &Host) -> Result<UdpSocket> {
    let socket = bind_socket(host, SocketAddr::from((host.address, DNS_PORT)))?;
    // The default holds the queries of only 40 ms at 3,000 lookups a second.
    socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    Ok(socket)
}

pub async fn answer_queries(socket: UdpSocket) -> Result<()> {
    let mut buffer = [0; MAX_QUERY_BYTES];
    loop {
        let (length, sender) = socket.recv_from(&mut buffer).await?;
        let response = create_response(Message::from_vec(&buffer[..length])?);
        socket.send_to(&response.to_vec()?, sender).await?;
    }
}

/// Only the names of [`generate_name`] have a record, and only of type A.
fn create_response(request: Message) -> Message {
    let mut response = Message::response(request.metadata.id, request.metadata.op_code);
    response.metadata.recursion_available = true;
    for query in &request.queries {
        if query.query_type == RecordType::A
            && let Some(address) = parse_address(&query.name.to_ascii())
        {
            let data = RData::A(address.into());
            (response.answers).push(Record::from_rdata(query.name.clone(), TTL_SECONDS, data));
        }
    }
    response.queries = request.queries;
    response
}

fn parse_address(name: &str) -> Option<Ipv4Addr> {
    name.split_once(".n")?.0.parse().ok()
}

#[cfg(test)]
mod tests {
    use hickory_proto::op::Query;

    use super::*;

    #[test]
    fn generated_names_differ_and_resolve_to_their_address() {
        let address = IpAddr::from([10, 0, 1, 7]);
        let name = generate_name(address);
        assert_ne!(name, generate_name(address));
        let resolve_name = |name: &str, record_type| {
            let mut request = Message::query();
            request.add_query(Query::query(name.parse().unwrap(), record_type));
            let answers = create_response(request).answers;
            Vec::from_iter(answers.iter().filter_map(|record| record.data.ip_addr()))
        };
        assert_eq!(resolve_name(&name, RecordType::A), [address]);
        assert!(resolve_name(&name, RecordType::AAAA).is_empty());
        assert!(resolve_name("example.net", RecordType::A).is_empty());
    }
}
