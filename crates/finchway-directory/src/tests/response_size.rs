//! How large a response a node without lists accepts.

use finchway_transport::tls::Connector;

use super::{fixture::Network, synthetic::create_store};
use crate::{
    list::MAX_RELAYS,
    message::{Connection, Response, encode_message, read_request, write_bytes},
};

#[tokio::test]
async fn largest_responses_need_a_second_authority() {
    // A decoder ignores what follows the value.
    let response = Response::Starting {
        run_id: 0,
        relay_count: 0,
        server_time: 0,
    };
    let bytes = encode_message(&(response, vec![0_u8; 12 << 20]));
    for (authority_count, downloads) in [
        (
            3,
            &[(0, false), (0, false), (1, false), (2, true), (0, true)][..],
        ),
        (1, &[(0, false), (0, true)]),
    ] {
        let network = Network::new(authority_count, 0);
        let mut listeners = Vec::new();
        for host in &network.authority_hosts {
            let bytes = bytes.clone();
            let listener = host.listen(async move |mut accepted| {
                let _ = read_request(&mut accepted.stream).await;
                let _ = write_bytes(&mut accepted.stream, &bytes).await;
            });
            listeners.push(listener.await);
        }
        let store = create_store(&network.settings);
        for &(index, is_accepted) in downloads {
            let server = network.authority_hosts[index].get_server_address();
            let mut connection = Connection::open(&Connector::new(None), server)
                .await
                .unwrap();
            let result = store
                .download_lists(&mut connection, false, MAX_RELAYS)
                .await;
            assert_eq!(
                result.is_ok(),
                is_accepted,
                "authority {index} of {authority_count}"
            );
        }
    }
}
