//! How current the lists on disk are.

use super::{
    fixture::Host,
    synthetic::{create_entries, create_signers, deliver_lists},
};
use crate::{
    store::ListStore,
    time::{HOUR_SECONDS, get_unix_time},
};

#[tokio::test]
async fn newer_signatures_replace_expired_ones_at_once_and_any_others_at_the_exit() {
    let ((mut signers, settings), host, now) = (create_signers(1), Host::new(), get_unix_time());
    let open_store =
        || ListStore::open(settings.clone(), None, Some(host.data_directory.clone())).unwrap();
    let store = open_store();
    let mut sign_list = |signed_at| {
        deliver_lists(
            &store,
            &[signers[0].sign_entries(create_entries(0..3), signed_at)],
            now,
        )
    };
    sign_list(now - 30 * HOUR_SECONDS);
    store.run_maintenance().await;
    sign_list(now - 1);
    // The limit on the write rate is 20 ms for this file.
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    store.run_maintenance().await;
    assert_eq!(open_store().get_view().get_relay_count(), 3);

    sign_list(now);
    drop(store);
    assert_eq!(open_store().get_view().get_time(), now);
}
