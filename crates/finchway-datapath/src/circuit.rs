//! A *channel* is one circuit on one link. A relay forwards between two channels, which may belong
//! to different engines. Where a circuit ends, a multiplexer connects its channel to streams.

pub(crate) mod answer_surge;
pub(crate) mod bulk_window;
pub(crate) mod cell_queue;
pub(crate) mod channel;
pub(crate) mod deadline_sender;
pub(crate) mod input_filter;
pub(crate) mod monitor;
pub(crate) mod multiplexer;
pub(crate) mod path_speed;
pub(crate) mod send_queue;
mod stall_limit;
pub(crate) mod standby_table;
