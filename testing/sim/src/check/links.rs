//! I10: nothing that a node sends to another is long, and it never has much waiting for its NIC.

use cluster::Lane;

use super::{Verdict, require};
use crate::{
    network::nic::{LONGEST_QUEUE, Nic},
    time::Time,
};

/// The longest is a piece of the Loc-RIB.
const LONGEST_MESSAGE_BYTES: usize = 384 << 10;

pub(crate) fn sent(node: usize, lane: Lane, bytes: usize, nic: &Nic, now: Time) -> Verdict {
    require!(
        bytes <= LONGEST_MESSAGE_BYTES,
        "I10",
        "n{node} sends a message of {bytes} bytes on {lane:?}"
    );
    let queue = nic.queue(now);
    require!(
        queue < 2 * LONGEST_QUEUE,
        "I10",
        "n{node} has given its card enough for {queue:?}"
    );
    Ok(())
}
