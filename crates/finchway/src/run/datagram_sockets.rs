//! The sockets inside the namespace that receive the program's datagrams, and answer them.
//!
//! Answers are raw packets. A UDP socket would have to bind the destination's port, which the program
//! may use itself, and could send no ICMP error.

use std::{
    collections::HashSet,
    fs::File,
    io::{self, IoSliceMut, Seek},
    net::{IpAddr, SocketAddr},
    os::fd::AsRawFd,
};

use etherparse::{
    Icmpv4Type, Icmpv6Type, IpHeaders, PacketBuilder, PacketBuilderStep,
    icmpv4::DestUnreachableHeader, icmpv6::DestUnreachableCode,
};
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt,
};
use socket2::{Domain, Protocol, Socket, Type};

const HOP_LIMIT: u8 = 64;

/// Those of a datagram from the program.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Addresses {
    pub source: SocketAddr,
    pub destination: SocketAddr,
}

/// Non-blocking, and for one IP version.
pub struct DatagramSockets {
    /// The firewall diverts datagrams to it.
    pub listener: Socket,
    raw_socket: Socket,
    /// The kernel's lists of UDP sockets. An open file keeps showing the namespace.
    socket_lists: Vec<File>,
}

impl DatagramSockets {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let domain = Domain::for_address(address);
        let listener = Socket::new(domain, Type::DGRAM.nonblocking(), None)?;
        // The option applies to both IP versions.
        listener.set_ip_transparent_v4(true)?;
        match address {
            SocketAddr::V4(_) => setsockopt(&listener, sockopt::Ipv4OrigDstAddr, &true)?,
            SocketAddr::V6(_) => setsockopt(&listener, sockopt::Ipv6OrigDstAddr, &true)?,
        }
        listener.bind(&address.into())?;
        let (raw_type, protocol) = (
            Type::from(libc::SOCK_RAW),
            Protocol::from(libc::IPPROTO_RAW),
        );
        // An IPv6 socket can send IPv4 too. A kernel without IPv6 has only the first list.
        let mut socket_lists = vec![File::open("/proc/thread-self/net/udp")?];
        socket_lists.extend(File::open("/proc/thread-self/net/udp6"));
        Ok(Self {
            listener,
            socket_lists,
            raw_socket: Socket::new(domain, raw_type.nonblocking(), Some(protocol))?,
        })
    }

    /// Returns the local ports of the namespace's UDP sockets.
    pub fn list_bound_ports(&self) -> io::Result<HashSet<u16>> {
        let parse_port = |line: &str| {
            let (_, port) = line.split_whitespace().nth(1)?.split_once(':')?;
            u16::from_str_radix(port, 16).ok()
        };
        let mut ports = HashSet::new();
        // A pass can skip a socket if another one closes meanwhile.
        for mut file in self.socket_lists.iter().chain(&self.socket_lists) {
            file.rewind()?;
            ports.extend(io::read_to_string(file)?.lines().filter_map(parse_port));
        }
        Ok(ports)
    }

    /// Returns the addresses and the length of the program's next datagram.
    pub fn receive_datagram(&self, buffer: &mut [u8]) -> io::Result<(Addresses, usize)> {
        let mut control = nix::cmsg_space!(libc::sockaddr_in6);
        let slices = &mut [IoSliceMut::new(buffer)];
        let descriptor = self.listener.as_raw_fd();
        let message =
            recvmsg::<SockaddrStorage>(descriptor, slices, Some(&mut control), MsgFlags::empty())?;
        let source = message.address.and_then(|address| {
            let ipv4_address = address.as_sockaddr_in().map(|&address| address.into());
            ipv4_address.or(address.as_sockaddr_in6().map(|&address| address.into()))
        });
        let destination = message.cmsgs()?.find_map(|message| match message {
            ControlMessageOwned::Ipv4OrigDstAddr(address) => {
                Some(nix::sys::socket::SockaddrIn::from(address).into())
            }
            ControlMessageOwned::Ipv6OrigDstAddr(address) => {
                Some(nix::sys::socket::SockaddrIn6::from(address).into())
            }
            _ => None,
        });
        let (source, destination) = (source.zip(destination))
            .ok_or_else(|| io::Error::other("a datagram lacks its source or destination"))?;
        Ok((
            Addresses {
                source,
                destination,
            },
            message.bytes,
        ))
    }

    /// Sends `payload` to the source of `addresses`, from their destination.
    pub fn send_answer(
        &self,
        Addresses {
            source,
            destination,
        }: Addresses,
        payload: &[u8],
    ) {
        self.send_packet(source.ip(), &encode_datagram(destination, source, payload));
    }

    /// Sends the ICMP error that a connected socket reports as `ECONNREFUSED`.
    pub fn refuse_datagram(
        &self,
        Addresses {
            source,
            destination,
        }: Addresses,
    ) {
        let builder = start_packet(destination.ip(), source.ip());
        let (mut packet, cause) = (Vec::new(), encode_datagram(source, destination, &[]));
        let result = match source {
            SocketAddr::V4(_) => builder
                .icmpv4(Icmpv4Type::DestinationUnreachable(
                    DestUnreachableHeader::Port,
                ))
                .write(&mut packet, &cause),
            SocketAddr::V6(_) => builder
                .icmpv6(Icmpv6Type::DestinationUnreachable(
                    DestUnreachableCode::Port,
                ))
                .write(&mut packet, &cause),
        };
        result.expect("the error fits a packet");
        self.send_packet(source.ip(), &packet);
    }

    /// A failure loses `packet`, as a network may.
    fn send_packet(&self, receiver: IpAddr, packet: &[u8]) {
        let _ = (self.raw_socket).send_to(packet, &SocketAddr::new(receiver, 0).into());
    }
}

fn start_packet(sender: IpAddr, receiver: IpAddr) -> PacketBuilderStep<IpHeaders> {
    match (sender, receiver) {
        (IpAddr::V4(sender), IpAddr::V4(receiver)) => {
            PacketBuilder::ipv4(sender.octets(), receiver.octets(), HOP_LIMIT)
        }
        (IpAddr::V6(sender), IpAddr::V6(receiver)) => {
            PacketBuilder::ipv6(sender.octets(), receiver.octets(), HOP_LIMIT)
        }
        _ => unreachable!("both addresses are from one packet"),
    }
}

fn encode_datagram(sender: SocketAddr, receiver: SocketAddr, payload: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    start_packet(sender.ip(), receiver.ip())
        .udp(sender.port(), receiver.port())
        .write(&mut packet, payload)
        .expect("a flow's datagram fits a packet");
    packet
}
