//! Serves `/metrics` and `/ready`.

use std::{io, sync::Arc};

use axum::{
    Router,
    http::{StatusCode, header::CONTENT_TYPE},
    routing::get,
};
use prometheus_client::{encoding::prometheus_text, registry::Registry};
use tokio::net::TcpListener;

use crate::Readiness;

const TEXT_FORMAT: &str = "text/plain; version=0.0.4; charset=utf-8";

pub async fn serve_metrics(
    listener: TcpListener,
    registry: Arc<Registry>,
    readiness: Readiness,
) -> io::Result<()> {
    let handle_metrics =
        move || async move { ([(CONTENT_TYPE, TEXT_FORMAT)], encode_registry(&registry)) };
    let handle_ready = move || async move {
        if readiness.is_ready() {
            (StatusCode::OK, "ready\n")
        } else {
            (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
        }
    };
    let router = Router::new()
        .route("/metrics", get(handle_metrics))
        .route("/ready", get(handle_ready));
    axum::serve(listener, router).await
}

pub(crate) fn encode_registry(registry: &Registry) -> String {
    let mut text = String::new();
    prometheus_text::encode(&mut text, registry).expect("writing to a String cannot fail");
    text
}
