//! The two directions of a resumable stream. They outlive any circuit that carries them.
//!
//! The [`StreamSender`] keeps bytes until they are acknowledged. On a new circuit each
//! [`StreamReceiver`] states its resume point and the peer's sender rewinds to it, so no byte is
//! lost or repeated.

mod receiver;
mod resend_buffer;
mod sender;

use std::{collections::VecDeque, time::Duration};

pub use receiver::StreamReceiver;
pub use sender::StreamSender;

/// How long the far end keeps a detached stream, and the token of a closed one.
pub const RESUME_WINDOW: Duration = Duration::from_secs(60);

/// The initial window toward the far end, which also bounds optimistic data.
pub const UPLOAD_WINDOW: u32 = 64 * 1024;

/// The initial window toward the client. A typical web object needs no acknowledgement round trip.
pub const DOWNLOAD_WINDOW: u32 = 256 * 1024;

/// An acknowledgement only frees the peer's memory, and alone it costs every hop a read and a write.
/// A small one therefore waits this long for data to share a cell with.
pub const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_secs(10);

/// From this many unacknowledged bytes, an acknowledgement does not wait for data.
pub const ACKNOWLEDGEMENT_THRESHOLD: u64 = 48 * 1024;

/// Returns most of the capacity of a buffer that is less than a quarter full.
fn shrink_buffer<T>(buffer: &mut VecDeque<T>) {
    if buffer.len() <= buffer.capacity() / 4 {
        buffer.shrink_to(2 * buffer.len());
    }
}
