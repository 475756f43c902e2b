//! A BGP route reflector spread across a cluster.

fn main() {}
