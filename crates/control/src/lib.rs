//! The logic behind the operator's commands, without sockets, threads, a clock or randomness.
//!
//! The HTTP API gathers the inputs, calls this crate, and submits the result to the cluster log.
//! Whether a node may be drained or stopped is decided in `cluster`, as the log is applied.

pub mod addresses;
pub mod authorship;
pub mod events;
pub mod forecast;
pub mod history;
pub mod nodes;
pub mod orders;
pub mod recovery;
pub mod resets;
pub mod revisions;
mod rollback;
mod splice;
pub mod tokens;
pub mod writers;

pub use revisions::Running;
pub use rollback::RollbackTimer;

/// A configuration with so many nodes.
#[cfg(test)]
fn file(nodes: usize) -> String {
    let node = |n| format!("[[node]]\nname = 'n{n}'\naddress = '10.0.0.{n}:7179'\n");
    "router = { asn = 65000, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }\n\
     steering.interface = 'eth0'\n"
        .to_owned()
        + if nodes == 1 {
            "cluster.standalone = true\n"
        } else {
            ""
        }
        + &String::from_iter((0..nodes).map(node))
}
