//! The cluster log, membership and placement.
