//! Descriptors, signed relay lists, authority and cache.
