//! What peers and servers may send, and when.

pub(crate) mod grant_queue;
pub(crate) mod receive_buffer;
pub(crate) mod request_queue;
