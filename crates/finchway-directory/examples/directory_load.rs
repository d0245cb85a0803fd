//! Runs the directory part of many relays and clients against the authorities of a testing network
//! on loopback, and prints how long they take to become ready. `measure-cold-start.sh` drives it.

use std::{
    net::Ipv4Addr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::Parser;
use finchway_directory::{
    AuthorityAddress, DescriptorSettings, DirectorySettings, ExitPolicy, NetworkView, Publisher,
    Roles, Subscriber, Uplink,
};
use finchway_protocol::identity::IdentityKey;
use finchway_transport::{
    listener::{accept_connection, bind_listener},
    tls::Acceptor,
};
use tokio::{net::TcpListener, task::JoinSet};

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    relays: usize,
    /// Clients that each download their own lists.
    #[arg(long)]
    clients: usize,
    #[arg(required = true, value_name = "IDENTITY@ADDRESS", value_parser = parse_authority)]
    authorities: Vec<AuthorityAddress>,
}

/// Reports no capacity, so that each relay serves lists as it would on a 5 Mbit/s uplink.
struct UnmeasuredUplink;

impl Uplink for UnmeasuredUplink {}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let settings = DirectorySettings::new(arguments.authorities, true);
    let start_time = Instant::now();
    let (mut relays, mut clients) = (JoinSet::new(), JoinSet::new());
    for index in 0..arguments.relays {
        let key = IdentityKey::generate();
        let subscriber = start_relay(&settings, &key, index % 5 == 0)?;
        let is_listed = move |view: &NetworkView| view.get_relay(&key.get_identity()).is_some();
        relays.spawn(wait_until_ready(subscriber, is_listed, start_time));
    }
    for _ in 0..arguments.clients {
        let subscriber = Subscriber::start(settings.clone(), None)?;
        clients.spawn(wait_until_ready(
            subscriber,
            NetworkView::is_usable,
            start_time,
        ));
    }
    print_summary("relays listed", relays.join_all().await);
    print_summary("clients usable", clients.join_all().await);
    println!("done");
    std::future::pending().await
}

fn parse_authority(text: &str) -> Result<AuthorityAddress> {
    let (identity, address) = text.split_once('@').context("expected IDENTITY@ADDRESS")?;
    Ok(AuthorityAddress {
        address: address.parse()?,
        identity: identity.parse()?,
    })
}

fn start_relay(settings: &DirectorySettings, key: &IdentityKey, exit: bool) -> Result<Subscriber> {
    let address = Ipv4Addr::new(
        127,
        rand::random_range(1..255),
        rand::random(),
        rand::random(),
    );
    let listener = bind_listener((address, 0).into())?;
    let descriptor = DescriptorSettings {
        addresses: vec![listener.local_addr()?],
        roles: Roles {
            exit,
            ..Roles::default()
        },
        exit_policy: ExitPolicy::REJECT_ALL,
        advertised_bandwidth: Some(rand::random_range(625_000..50_000_000)),
        family_secret: None,
        details: Default::default(),
    };
    let publisher = Publisher::start(
        settings.clone(),
        descriptor,
        key,
        None,
        Arc::new(UnmeasuredUplink),
    )?;
    tokio::spawn(serve_connections(
        listener,
        Acceptor::new(key),
        publisher.clone(),
    ));
    Ok(publisher.get_subscriber().clone())
}

async fn serve_connections(listener: TcpListener, acceptor: Acceptor, publisher: Publisher) {
    loop {
        let (socket, _) = accept_connection(&listener).await;
        let (acceptor, publisher) = (acceptor.clone(), publisher.clone());
        tokio::spawn(async move {
            if let Ok(accepted) = acceptor.accept(socket).await {
                publisher
                    .serve_connection(accepted.stream, accepted.peer_identity)
                    .await;
            }
        });
    }
}

/// Returns the time from `start_time` until the view `is_ready`, and the view's relay count then.
async fn wait_until_ready(
    subscriber: Subscriber,
    is_ready: impl Fn(&NetworkView) -> bool,
    start_time: Instant,
) -> (Duration, usize) {
    let mut views = subscriber.watch_view();
    let view = views
        .wait_for(|view| is_ready(view))
        .await
        .expect("the subscriber is alive");
    (start_time.elapsed(), view.get_relay_count())
}

fn print_summary(description: &str, mut results: Vec<(Duration, usize)>) {
    results.sort();
    if let Some(min_relay_count) = results.iter().map(|(_, count)| count).min() {
        let (median, max) = (results[results.len() / 2].0, results[results.len() - 1].0);
        println!(
            "{} {description}: median {median:.1?}, max {max:.1?}, smallest view {min_relay_count}",
            results.len()
        );
    }
}
