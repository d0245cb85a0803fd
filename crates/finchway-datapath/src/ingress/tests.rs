mod congestion;
mod downlink_model;
mod links;
mod requests;
mod server_model;
mod servers;
