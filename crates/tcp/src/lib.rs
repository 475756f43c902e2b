//! A TCP whose connections can move between machines.
