use crate::extension::Extension;

/// A peer's violation of the protocol. It closes the circuit or link on which it occurred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("malformed frame")]
    MalformedFrame,
    #[error("malformed message")]
    MalformedMessage,
    #[error("{0} is not valid in this state")]
    Unexpected(&'static str),
    #[error("the extension {0:?} has not been negotiated")]
    UnnegotiatedExtension(Extension),
    #[error("cell length {0} is neither 512 nor 2048")]
    CellLength(usize),
    #[error("report length {0} is not {size}", size = crate::onion::REPORT_SIZE)]
    ReportLength(usize),
    #[error("cell failed authentication")]
    Authentication,
    #[error("the circuit's keys have reached their cell limit")]
    KeyExhausted,
    #[error("{byte_count} bytes exceed the remaining credit of {credit} bytes")]
    CreditExceeded { byte_count: u64, credit: u64 },
    #[error("offset {offset} is outside the range {minimum}..={maximum}")]
    OffsetOutOfRange {
        offset: u64,
        minimum: u64,
        maximum: u64,
    },
    #[error("the count of {name} exceeds the limit of {limit}")]
    LimitExceeded { name: &'static str, limit: usize },
}
