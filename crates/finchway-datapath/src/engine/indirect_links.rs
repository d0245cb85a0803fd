//! The frames with which both ends of a link through a proxy or bridge measure the whole path.

use finchway_protocol::{ProtocolError, extension::Extension, frame::Frame};

use super::Engine;
use crate::table::LinkKey;

impl Engine {
    /// A client calls this for its own end. Its first request tells the guard.
    pub fn mark_link_indirect(&mut self, key: LinkKey) {
        if let Some(link) = self.links.get(key) {
            self.context.egress.mark_indirect(link.socket_index);
        }
    }

    pub(super) fn answer_delivery_request(&mut self, key: LinkKey) {
        let index = self.links[key].socket_index;
        // A bridge on this host.
        if self.context.egress.mark_indirect(index)
            && self.context.sockets.get_socket(index).has_loopback_peer()
        {
            self.context.egress.stop_timing(index);
        }
        let elapsed_micros = (self.context.egress).confirm_request(index, self.context.now);
        (self.links).send_control_frame(
            key,
            &Frame::Delivered { elapsed_micros },
            &mut self.context,
        );
    }

    pub(super) fn handle_delivery(
        &mut self,
        key: LinkKey,
        elapsed_micros: u32,
    ) -> Result<(), ProtocolError> {
        let index = self.links[key].socket_index;
        self.context.unblock_socket(index);
        self.context
            .egress
            .handle_delivery(index, elapsed_micros, self.context.now)
    }

    /// Returns the frame, if any, that must follow the `length` bytes of the link's next write.
    pub(super) fn take_delivery_request(
        &mut self,
        key: LinkKey,
        length: usize,
    ) -> Option<Frame<'static>> {
        let (link, now) = (&self.links[key], self.context.now);
        (link.get_extensions().contains(Extension::Delivery)
            && (self.context.egress).request_delivery(link.socket_index, length, now))
        .then_some(Frame::DeliveryRequest)
    }
}
