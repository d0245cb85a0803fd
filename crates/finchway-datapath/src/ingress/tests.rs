mod downlink_model;
mod links;
mod servers;
