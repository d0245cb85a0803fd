//! Entry points for the fuzz targets, which cannot name the private wire types.

use finchway_protocol::{
    handshake::OnionKey,
    identity::{Identity, IdentityKey},
};

use crate::{
    NetworkView,
    codec::decode_value,
    hidden::{
        BlindedKey, ClientPublicKey, Day, ServiceDescriptor, ServiceKey, ServiceName,
        seeds::{DailyValues, Shares},
    },
    list::{Body, SignedList},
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

/// Handles `bytes` as a hostname, as a descriptor, as the contents of a validly signed descriptor,
/// and as the shares of a validly signed list.
pub fn parse_service_documents(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    if let Some(Ok(name)) = ServiceName::parse_host(&text) {
        assert_eq!(name.to_string().parse(), Ok(name));
    }
    let _ = (
        BlindedKey::parse_host(&text),
        text.parse::<ClientPublicKey>(),
    );
    if let Some(key) = bytes.get(1..).and_then(<[u8]>::first_chunk) {
        let _ = ServiceName::from_bytes(*key).map(|name| name.blind(Day(0)));
        let _ = ServiceDescriptor::verify(bytes, &BlindedKey(*key));
    }

    let (key, client) = (
        ServiceKey::from_expanded_bytes(&[1; 64]),
        OnionKey::from_bytes(&[2; 32]),
    );
    let clients = [client.get_public_key()];
    let descriptor = ServiceDescriptor::seal_bytes(&key, Day(0), 1, bytes.into(), Some(&clients));
    let _ = descriptor
        .expect("the client's key is valid")
        .open(&key.get_name(), Some(&client));

    if let Ok(shares) = decode_value::<Shares>(bytes) {
        let keys = [3, 4].map(|byte| IdentityKey::from_seed(&[byte; 32]));
        let list = SignedList::with_shares(Vec::new(), shares, 0, &keys[0]);
        DailyValues::from_lists(&[&list], 1).get_values(Day(0));
        Shares::create(&keys[1], &[list], 1, 0, crate::time::DAY_SECONDS);
    }
}
