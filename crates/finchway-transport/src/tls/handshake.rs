//! Runs rustls's handshake on a socket, and reads no byte beyond it.

use std::io;

use rustls::unbuffered::{
    ConnectionState, UnbufferedConnectionCommon as Connection, UnbufferedStatus,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::record::{HEADER_SIZE, MAX_RECORD_SIZE, convert_error, parse_record_size};

/// Our longest handshake message has 1.5 kB.
const MAX_INPUT_SIZE: usize = 2 * MAX_RECORD_SIZE;

/// `process_tls_records`, which rustls defines for each side separately.
type ProcessRecords<Data> =
    for<'c, 'i> fn(&'c mut Connection<Data>, &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Data>;

pub(super) async fn complete_handshake<Data>(
    socket: &mut TcpStream,
    connection: &mut Connection<Data>,
    process_records: ProcessRecords<Data>,
) -> io::Result<()> {
    let (mut input, mut output) = (Vec::new(), Vec::new());
    loop {
        let result = advance_handshake(connection, process_records, &mut input, &mut output);
        // After an error, `output` holds the alert that tells the peer the cause.
        let write_result = socket.write_all(&output).await;
        output.clear();
        result.and(write_result)?;
        if !connection.is_handshaking() {
            return Ok(());
        }
        read_record(socket, &mut input).await?;
    }
}

/// Consumes `input` and appends the records to send to `output`, until rustls needs more input.
fn advance_handshake<Data>(
    connection: &mut Connection<Data>,
    process_records: ProcessRecords<Data>,
    input: &mut Vec<u8>,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    let mut result = Ok(());
    while result.is_ok() || connection.wants_write() {
        let UnbufferedStatus { discard, state } = process_records(connection, input);
        let mut is_blocked = false;
        match state {
            Ok(ConnectionState::EncodeTlsData(mut state)) => {
                let mut record = [0; MAX_RECORD_SIZE];
                let size = state.encode(&mut record).map_err(io::Error::other)?;
                output.extend_from_slice(&record[..size]);
            }
            Ok(ConnectionState::TransmitTlsData(state)) => state.done(),
            Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => {
                is_blocked = true
            }
            Ok(_) => return Err(io::Error::other("the peer abandoned the TLS handshake")),
            Err(error) => result = Err(convert_error(error)),
        }
        input.drain(..discard);
        if is_blocked {
            break;
        }
    }
    result
}

async fn read_record(socket: &mut TcpStream, input: &mut Vec<u8>) -> io::Result<()> {
    let mut header = [0; HEADER_SIZE];
    socket.read_exact(&mut header).await?;
    let end = input.len() + parse_record_size(&header)?;
    if end > MAX_INPUT_SIZE {
        return Err(io::Error::other(format!(
            "a TLS handshake message exceeds {MAX_INPUT_SIZE} bytes"
        )));
    }
    input.extend(header);
    let start = input.len();
    input.resize(end, 0);
    socket.read_exact(&mut input[start..]).await.map(drop)
}
