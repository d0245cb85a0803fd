//! Runs the pool on Tokio: a task for each guard link, circuit and stream turns the data path's
//! results into events, and one task executes the pool's effects.

mod circuit;
mod executor;
mod guard_link;
mod hop_shares;
mod message;
mod outage;
mod request_window;
mod stream;
mod stream_records;

pub use self::{
    executor::Driver,
    message::{Message, MessageSender, StreamCommand},
    stream::StreamTask,
    stream_records::CircuitLabel,
};
