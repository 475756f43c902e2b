//! The configuration file and routing policy.
