//! The data directory: keys and versioned state files.
