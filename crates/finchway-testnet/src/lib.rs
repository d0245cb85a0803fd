//! Test networks, load, faults and reports.
