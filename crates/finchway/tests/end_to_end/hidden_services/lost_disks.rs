//! Stores that return with an empty or old disk. The stores of these networks are their guards.

use std::fs;

use finchway_directory::hidden::DESCRIPTOR_SIZE;
use finchway_testnet::up::ManifestEntry;
use futures_util::FutureExt;
use rustix::process::Signal;

use super::*;

const DESCRIPTOR_FILE: &str = "data/service-descriptors.bin";

fn list_stores(testnet: &Testnet) -> Vec<&ManifestEntry> {
    let relays = testnet.manifest.relays.iter();
    Vec::from_iter(relays.filter(|relay| relay.name.contains("guard")))
}

/// The old disks lack the first service, and hold the previous instance of the second and the previous
/// key list of the third. The gateways keep running, so no service has another reason to upload.
#[test]
fn services_are_reached_without_a_wrong_error_after_all_stores_return_with_old_disks() {
    let ((testnet, host, visitor), address) = (start_network(), start_echo_server());
    let [new_key, restarted_key, private_key] = [(); 3].map(|()| ServiceKey::generate());
    let [first_client, second_client] = [(); 2].map(|()| OnionKey::generate());
    let mut clients = vec![first_client.get_public_key()];
    let previous_instance = host.publish(&restarted_key, address, None);
    let private_service = host.publish(&private_key, address, Some(clients.clone()));
    let stores = list_stores(&testnet);
    let paths = Vec::from_iter(
        stores
            .iter()
            .map(|store| store.config.with_file_name(DESCRIPTOR_FILE)),
    );
    let wait_for_descriptors = |count: usize| {
        wait_until("every store has saved the descriptors", || {
            (paths.iter())
                .all(|path| fs::read(path).is_ok_and(|bytes| bytes.len() > count * DESCRIPTOR_SIZE))
        });
    };
    wait_for_descriptors(2);
    let old_disks = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));

    drop(previous_instance);
    clients.push(second_client.get_public_key());
    private_service
        .set_authorized_clients(Some(clients))
        .unwrap();
    (visitor.client).set_service_key(private_key.get_name(), second_client, false);
    let _services = [&restarted_key, &new_key].map(|key| host.publish(key, address, None));
    wait_for_descriptors(3);

    stores.iter().for_each(|store| kill_node(store));
    for (path, bytes) in paths.iter().zip(old_disks) {
        fs::write(path, bytes).unwrap();
    }
    let _stores = Vec::from_iter(stores.iter().map(|store| start_under(&[], "relay", store)));
    let wrong_errors = [
        StreamError::ServiceNotFound,
        StreamError::ServiceStopped,
        StreamError::ServiceNotAuthorized,
    ];
    std::thread::scope(|scope| {
        for name in [&new_key, &restarted_key, &private_key].map(ServiceKey::get_name) {
            let visitor = &visitor;
            scope.spawn(move || {
                wait_until("the visitor reaches the service", || {
                    match visitor.connect(name) {
                        Ok(mut stream) => {
                            visitor.assert_echoes(&mut stream, b"message");
                            true
                        }
                        Err(error) => {
                            assert!(!wrong_errors.contains(&error), "{error:?}");
                            false
                        }
                    }
                });
            });
        }
    });
}

#[test]
fn service_that_turns_public_is_published_only_after_its_upload() {
    let (testnet, host, _visitor) = start_network();
    let clients = vec![OnionKey::generate().get_public_key()];
    let service = host.publish(&ServiceKey::generate(), start_echo_server(), Some(clients));
    let stores = list_stores(&testnet);
    stores
        .iter()
        .for_each(|store| send_signal(store.pid, Signal::STOP));
    service.set_authorized_clients(None).unwrap();
    let is_published = service.wait_until_published().now_or_never().is_some();
    stores
        .iter()
        .for_each(|store| send_signal(store.pid, Signal::CONT));
    assert!(!is_published);
    host.run(service.wait_until_published());
}
