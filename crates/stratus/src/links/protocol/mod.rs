//! Which releases can share a cluster.
//!
//! Nothing is negotiated. A release names its version of the protocol, and the oldest version that
//! can read all that it sends. `docs/protocol.md` says how to change a message in steps, so that a
//! cluster can be upgraded one node at a time.

use anyhow::ensure;

/// What a release speaks.
#[derive(Clone, Copy)]
pub(super) struct Protocol {
    pub(super) version: u32,
    pub(super) oldest: u32,
}

pub(super) const PROTOCOL: Protocol = Protocol {
    version: 20,
    oldest: 20,
};

impl Protocol {
    /// Says why not, if this node cannot work with a `caller`.
    pub(super) fn admit(self, caller: Protocol) -> anyhow::Result<()> {
        let sides = [("caller", caller), ("called node", self)];
        for [(older, old), (_, new)] in [sides, [sides[1], sides[0]]] {
            ensure!(
                old.version >= new.oldest,
                "the {older} is too old: it speaks version {} of the protocol between nodes, and \
                 the other needs at least {}; upgrade one release at a time, or run the same on both",
                old.version,
                new.oldest
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
