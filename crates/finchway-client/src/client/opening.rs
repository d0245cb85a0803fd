//! What all kinds of stream share: admission, the hand-over to the pool, and the report of a failure.

use std::io;

use finchway_protocol::{message::Target, reason::RefusalReason};
use finchway_transport::{DataPath, Stream};

use super::{ClientCore, RequestRules};
use crate::{
    driver::{Driver, StreamTask},
    error::StreamError,
    failure::StreamFailure,
    options::StreamOptions,
    pool::IsolationKey,
    routing::Receiver,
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
            Ok((key, receiver)) => {
                let stream = create_stream(&self.0.services.data_path, target.clone())?;
                let _context = self.0.tasks.enter_runtime();
                Ok(match receiver {
                    Receiver::Pool(destination) => {
                        self.0.driver.add_stream(stream, target, key, destination)
                    }
                    Receiver::Service(name) => {
                        self.0
                            .hidden
                            .add_stream(stream, target, key, name, options.name_access)
                    }
                })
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
    ) -> Result<(IsolationKey, Receiver), StreamError> {
        if rules.is_shutting_down {
            return Err(StreamError::ShuttingDown);
        }
        let (mut key, receiver) = rules.routing.route_request(target, options)?;
        key.token = (key.token).derive_child(&rules.identity_generation.to_le_bytes());
        let data_path = &self.0.services.data_path;
        if data_path.get_load().lacks_stream_memory {
            data_path.count_refusal(RefusalReason::Memory);
            return Err(StreamError::ClientMemoryLimit);
        }
        Ok((key, receiver))
    }
}
