//! Connects one stream's handle to the pool.

use finchway_transport::{Stream, StreamEvent};
use tokio::sync::mpsc::UnboundedReceiver;

use super::message::{MessageSender, StreamCommand};
use crate::{
    error::StreamError,
    pool::{Event, StreamId},
};

/// Returns once the stream has closed, or the pool has given up on it.
pub async fn relay_events(
    id: StreamId,
    stream: &mut Stream,
    mut commands: UnboundedReceiver<StreamCommand>,
    sender: &MessageSender,
) -> Result<(), StreamError> {
    let (mut attach_count, mut is_closed) = (0, false);
    loop {
        tokio::select! {
            biased;
            command = commands.recv() => match command {
                Some(StreamCommand::Attach(circuit)) => {
                    stream.attach_to(&circuit);
                    attach_count += 1;
                }
                Some(StreamCommand::Finish(result)) => return result,
                None => return Err(StreamError::ConnectionReset),
            },
            event = stream.receive_event(), if !is_closed => {
                is_closed = matches!(event, StreamEvent::Closed(_));
                sender.send_event(Event::Stream { id, attach_count, event });
            }
        }
    }
}
