//! The two directions of a resumable stream. They outlive any circuit that carries them.
//!
//! The [`StreamSender`] keeps bytes until they are acknowledged. On a new circuit each
//! sender rewinds to an offset that its peer is known to have reached, and the [`StreamReceiver`]
//! discards what it already has, so no byte is lost or repeated.

mod receiver;
mod resend_buffer;
mod sender;

use std::{collections::VecDeque, time::Duration};

pub use receiver::{SavedReceiver, StreamReceiver, WindowMemory};
pub use sender::{SavedSender, StreamSender};

/// How long the far end keeps a detached stream while it has room, unless it is configured otherwise.
pub const DEFAULT_RESUME_TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// The data that may follow an open of a later epoch than 0 before its confirmation.
pub const MAX_UNCONFIRMED_BYTES: usize = 4 * 1024;

/// How long the far end keeps any detached stream.
pub const RESUME_WINDOW: Duration = Duration::from_secs(60);

/// The window that a receiver grants even without spare memory: one low-rate burst. It also bounds
/// the data that a client sends before the far end has stated its credit.
pub const MIN_WINDOW: u32 = 16 * 1024;

/// The base window toward the far end. A receiver with enough memory grants that much in advance, and
/// an idle sender keeps it.
pub const UPLOAD_WINDOW: u32 = 64 * 1024;

/// The base window toward the client. A typical web object needs no acknowledgement round trip.
pub const DOWNLOAD_WINDOW: u32 = 256 * 1024;

/// An acknowledgement only frees the peer's memory, and alone it costs every hop a read and a write.
/// A small one therefore waits this long for data to share a cell with.
pub const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_secs(10);

/// From this many unacknowledged bytes, an acknowledgement does not wait for data.
pub const ACKNOWLEDGEMENT_THRESHOLD: u64 = 48 * 1024;

/// An acknowledgement is due at once when it would free this much of the peer's resend buffer.
const ACKNOWLEDGEMENT_BYTES: u64 = 256 * 1024;

/// The least that a sender reads at a time: four segments, since each read may cost a window update.
/// A sender without spare memory stops reading once it holds this much, so after its `Reclaim` this
/// replaces [`ACKNOWLEDGEMENT_THRESHOLD`].
pub const MIN_READ_BYTES: usize = 6 * 1024;

/// Returns most of the capacity of a buffer that is less than a quarter full.
fn shrink_buffer<T>(buffer: &mut VecDeque<T>) {
    if buffer.len() <= buffer.capacity() / 4 {
        buffer.shrink_to(2 * buffer.len());
    }
}
