//! Drives rustls's handshake, and takes no byte beyond it.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use rustls::{
    AlertDescription, ClientConfig, CommonState, ServerConfig,
    client::UnbufferedClientConnection,
    pki_types::ServerName,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, UnbufferedStatus},
};

use super::{
    RecordLayer, convert_error,
    record_layer::{KeySchedule, MAX_RECORD_SIZE, parse_record_size},
};

/// Bounds an incomplete handshake message. A node's longest one has 1.5 kB.
const MAX_INPUT_SIZE: usize = 2 * MAX_RECORD_SIZE;

/// One side of a handshake.
///
/// Call [`process_input`](Self::process_input), at first with an empty slice, and send its output.
/// Repeat with [`count_missing_bytes`](Self::count_missing_bytes) bytes until that count is zero.
pub struct Handshake {
    connection: Connection,
    /// The records that rustls has not consumed.
    input: Vec<u8>,
    partial_record: Vec<u8>,
}

enum Connection {
    Client(Box<UnbufferedClientConnection>),
    Server(Box<UnbufferedServerConnection>),
}

impl Handshake {
    pub fn for_client(config: Arc<ClientConfig>, name: ServerName<'static>) -> io::Result<Self> {
        let connection = UnbufferedClientConnection::new(config, name).map_err(convert_error)?;
        Ok(Self::new(Connection::Client(connection.into())))
    }

    pub fn for_server(config: Arc<ServerConfig>) -> io::Result<Self> {
        let connection = UnbufferedServerConnection::new(config).map_err(convert_error)?;
        Ok(Self::new(Connection::Server(connection.into())))
    }

    fn new(connection: Connection) -> Self {
        Self {
            connection,
            input: Vec::new(),
            partial_record: Vec::new(),
        }
    }

    pub fn get_state(&self) -> &CommonState {
        match &self.connection {
            Connection::Client(connection) => connection,
            Connection::Server(connection) => connection,
        }
    }

    /// Returns the size of the rest of the next record or of its header, and zero after the last.
    pub fn count_missing_bytes(&self) -> io::Result<usize> {
        if !self.get_state().is_handshaking() {
            return Ok(0);
        }
        Ok(parse_record_size(&self.partial_record)? - self.partial_record.len())
    }

    /// Appends the records to send to `output`. After an error, they tell the peer its cause.
    pub fn process_input(&mut self, bytes: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        self.partial_record.extend_from_slice(bytes);
        if self.partial_record.len() == parse_record_size(&self.partial_record)? {
            self.input.append(&mut self.partial_record);
        }
        if self.input.len() > MAX_INPUT_SIZE {
            let message = format!("a TLS handshake message exceeds {MAX_INPUT_SIZE} bytes");
            return Err(convert_error(message));
        }
        loop {
            match self.advance_state(output) {
                Ok(true) => {}
                Ok(false) => return Ok(()),
                Err(error) => {
                    while self.get_state().wants_write()
                        && self.advance_state(output).unwrap_or(false)
                    {}
                    return Err(error);
                }
            }
        }
    }

    /// Fails unless the handshake is complete.
    pub fn into_record_layer(self) -> io::Result<RecordLayer> {
        let result = match self.connection {
            Connection::Client(connection) => (connection.dangerous_into_kernel_connection())
                .map(|(secrets, keys)| RecordLayer::new(secrets, KeySchedule::Client(keys))),
            Connection::Server(connection) => (connection.dangerous_into_kernel_connection())
                .map(|(secrets, keys)| RecordLayer::new(secrets, KeySchedule::Server(keys))),
        };
        result.map_err(convert_error)
    }

    /// Returns false if rustls needs more input, or has finished.
    fn advance_state(&mut self, output: &mut Vec<u8>) -> io::Result<bool> {
        let input = &mut self.input;
        let (consumed_size, result) = match &mut self.connection {
            Connection::Client(client) => handle_status(client.process_tls_records(input), output),
            Connection::Server(server) => handle_status(server.process_tls_records(input), output),
        };
        input.drain(..consumed_size);
        result
    }
}

fn handle_status<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    output: &mut Vec<u8>,
) -> (usize, io::Result<bool>) {
    let result = match status.state {
        Ok(ConnectionState::EncodeTlsData(mut state)) => {
            let mut record = [0; MAX_RECORD_SIZE];
            let size = state.encode(&mut record).map_err(convert_error);
            size.map(|size| output.extend_from_slice(&record[..size]))
                .and(Ok(true))
        }
        Ok(ConnectionState::TransmitTlsData(state)) => {
            state.done();
            Ok(true)
        }
        Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => Ok(false),
        Ok(_) => Err(convert_error("the peer abandoned the TLS handshake")),
        Err(
            rustls::Error::NoApplicationProtocol
            | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol),
        ) => Err(report_version_mismatch()),
        Err(error) => Err(convert_error(error)),
    };
    (status.discard, result)
}

/// Anybody can cause a mismatch, so the log has only those whose count is a power of eight.
fn report_version_mismatch() -> io::Error {
    const MESSAGE: &str = "the peer does not support link protocol version 4; \
        a node of finchway 0.3.0 or earlier must be upgraded";
    static MISMATCH_COUNT: AtomicU64 = AtomicU64::new(0);

    let connection_count = MISMATCH_COUNT.fetch_add(1, Ordering::Relaxed) + 1;
    if 8u64.pow(connection_count.ilog(8)) == connection_count {
        tracing::warn!(connection_count, "a connection failed: {MESSAGE}");
    }
    convert_error(MESSAGE)
}
