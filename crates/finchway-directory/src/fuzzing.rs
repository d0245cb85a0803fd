//! Entry points for the fuzz targets, which cannot name the private wire types.

use finchway_protocol::identity::Identity;

use crate::{
    NetworkView,
    codec::decode_value,
    list::Body,
    message::{Request, Response},
};

/// Handles `bytes` as an uncompressed request and as an uncompressed response. Signatures are not
/// checked before diffs are applied, since an authority can sign any diff.
pub fn parse_message(bytes: &[u8]) {
    if let Ok(Request::Publish(descriptor)) = decode_value(bytes) {
        let _ = descriptor.verify_sender(&Identity([0; 32]));
    }
    if let Ok(Response::Lists { update, .. }) = decode_value(bytes) {
        let records = update.resolve_records(&[], &NetworkView::from_records([], true));
        for record in &records.records {
            record.may_exit_to(Some([192, 0, 2, 1].into()), 443);
        }
        update
            .diffs
            .iter()
            .try_fold(Body::new(Vec::new()), |base, diff| {
                diff.patch_body(Some(&base), &records)
            });
    }
}
