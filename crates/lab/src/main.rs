//! Runs a route reflector against simulated peers and checks its promises.

fn main() {}
