//! Proxy, circuit pool and stream resume.
