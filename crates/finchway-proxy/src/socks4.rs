//! SOCKS4, and SOCKS4a, which carries a host name.

use std::{io::ErrorKind, net::Ipv4Addr};

use tokio::io::{self, AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

use crate::{
    request::{Credentials, RequestError, Target, parse_target},
    socks5::parse_command,
};

const MAX_FIELD_BYTES: u64 = 1024;

pub const REJECTION: [u8; 8] = [0, 0x5b, 0, 0, 0, 0, 0, 0];

pub async fn read_request(
    socket: &mut (impl AsyncBufRead + Unpin),
) -> Result<(Credentials, Target), RequestError> {
    let [_version, command] = socket.read_u16().await?.to_be_bytes();
    let port = socket.read_u16().await?;
    let address = Ipv4Addr::from(socket.read_u32().await?);
    let user_id = read_field(socket).await?;
    let host = match address.octets() {
        [0, 0, 0, 1..=255] => read_field(socket).await?,
        _ => address.to_string().into(),
    };
    let target = parse_command(command).and_then(|command| parse_target(&host, port, command));
    let target = target.ok_or(RequestError::Rejected {
        reply: REJECTION.into(),
    })?;
    let credentials = if user_id.is_empty() {
        Credentials::None
    } else {
        Credentials::Socks4(user_id)
    };
    Ok((credentials, target))
}

async fn read_field(socket: &mut (impl AsyncBufRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut field = Vec::new();
    socket
        .take(MAX_FIELD_BYTES)
        .read_until(0, &mut field)
        .await?;
    field
        .pop_if(|byte| *byte == 0)
        .ok_or(ErrorKind::InvalidData)?;
    Ok(field)
}

pub fn encode_success(address: Ipv4Addr) -> Vec<u8> {
    [[0, 0x5a, 0, 0], address.octets()].concat()
}
