//! Many clients whose export policies differ a little, so that their update groups share chunks.

use bgp::{Attributes, Family, Origin, Prefix};

/// What a peer's export policy keeps from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sieve {
    Nothing,
    Incomplete,
    Community,
    Ipv6,
    /// All that peer 0 of a plain plan sends. No seed draws this.
    #[cfg(test)]
    FirstPeer,
}

impl Sieve {
    pub(crate) const ALL: [Sieve; 4] =
        [Self::Nothing, Self::Incomplete, Self::Community, Self::Ipv6];

    /// The term of a policy that does so.
    pub(crate) fn term(self) -> Option<String> {
        let condition = match self {
            Self::Nothing => return None,
            Self::Incomplete => "origin = 'incomplete'",
            Self::Community => "community = ['0:20']",
            Self::Ipv6 => "prefix = ['::/0 le 128']",
            #[cfg(test)]
            Self::FirstPeer => "peer = ['198.19.0.1']",
        };
        Some(format!("{{ match.{condition}, then.action = 'reject' }}"))
    }

    pub(crate) fn catches(self, prefix: Prefix, attributes: &Attributes) -> bool {
        match self {
            Self::Nothing => false,
            Self::Incomplete => attributes.origin == Origin::Incomplete,
            Self::Community => attributes.communities.contains(&20),
            Self::Ipv6 => prefix.family() == Family::Ipv6,
            #[cfg(test)]
            Self::FirstPeer => {
                attributes.next_hop
                    == crate::plan::in_family([198, 19, 0, 1].into(), prefix.family())
            }
        }
    }
}
