//! What all kinds of stream share: admission, the hand-over to the pool, and the report of a failure.

use std::io;

use finchway_protocol::{message::Target, reason::RefusalReason};
use finchway_transport::{DataPath, Stream};

use super::{ClientCore, RequestRules};
use crate::{
    destination::Destination,
    driver::{Driver, StreamTask},
    error::StreamError,
    failure::StreamFailure,
    options::StreamOptions,
    pool::IsolationKey,
};

impl ClientCore {
    /// Calls `create_stream` only if the request is admitted.
    pub(super) fn start_stream(
        &self,
        target: Target,
        options: &StreamOptions,
        create_stream: impl FnOnce(&DataPath, Target) -> io::Result<Stream>,
    ) -> Result<StreamTask, StreamFailure> {
        let rules = self.0.requests.lock();
        match self.admit_request(&rules, &target, options) {
            Ok((key, destination)) => {
                let stream = create_stream(&self.0.services.data_path, target.clone())?;
                Ok(self.0.driver.add_stream(stream, target, key, destination))
            }
            Err(cause) => {
                drop(rules);
                Err(self.record_failure(cause))
            }
        }
    }

    /// Logs `cause` and shows it in the status, unless a direct connection would have failed alike.
    pub(super) fn record_failure(&self, cause: StreamError) -> StreamFailure {
        // The data path reports its own shutdown as a reset, which needs no warning.
        if cause == StreamError::ConnectionReset && self.0.requests.lock().is_shutting_down {
            let cause = StreamError::ShuttingDown;
            let description = cause.to_string();
            return StreamFailure::Stream { cause, description };
        }
        let description = self.0.services.describe_error(cause);
        if !cause.is_from_destination() {
            tracing::warn!("a stream failed: {description}");
            *self.0.latest_error.lock() = Some((Driver::read_clock(), description.clone()));
        }
        StreamFailure::Stream { cause, description }
    }

    fn admit_request(
        &self,
        rules: &RequestRules,
        target: &Target,
        options: &StreamOptions,
    ) -> Result<(IsolationKey, Destination), StreamError> {
        if rules.is_shutting_down {
            return Err(StreamError::ShuttingDown);
        }
        let route = rules.routing.route_request(target, options);
        let route = route.ok_or(StreamError::UnknownEndpoint)?;
        let data_path = &self.0.services.data_path;
        if data_path.get_load().lacks_stream_memory {
            data_path.count_refusal(RefusalReason::Memory);
            return Err(StreamError::ClientMemoryLimit);
        }
        Ok(route)
    }
}
