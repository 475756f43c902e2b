//! What two speakers have agreed about the form of their messages.

use serde::{Deserialize, Serialize};

use crate::{ByFamily, Families, Family};

/// The longest message of RFC 4271.
pub const MAX_MESSAGE: usize = 4096;
/// The longest message of RFC 8654.
pub const MAX_EXTENDED_MESSAGE: usize = 65535;

/// Stands in for an AS number that does not fit two bytes (RFC 6793).
pub(crate) const AS_TRANS: u16 = 23456;

/// How to read a labelled NLRI whose first label lacks the bottom-of-stack bit, if it fits both one label
/// and a stack, and the Multiple Labels capability was not exchanged. The two readings name different prefixes.
/// In a VPN, this decides only if the route distinguisher is valid in both readings, or in neither.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum AmbiguousLabels {
    /// Both prefixes are treated as withdrawn.
    #[default]
    Refuse,
    /// As one label (RFC 8277 section 2.2).
    Single,
    /// As a stack (RFC 3107), which is what BIRD, GoBGP and ExaBGP mean.
    Stack,
}

/// All that the decoder and the encoder need to know about a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Dialect {
    /// The families that both sides carry.
    pub families: Families,
    /// AS numbers take four bytes (RFC 6793).
    pub four_byte_as: bool,
    /// The longest message that we may send.
    pub max_message: usize,
    /// We have offered to receive extended messages, whatever the peer has.
    pub accepts_extended: bool,
    /// The families in which the peer sends path ids (RFC 7911).
    pub add_path_in: Families,
    /// The families in which we send path ids.
    pub add_path_out: Families,
    /// The IPv4 families whose routes may have IPv6 next hops (RFC 8950).
    pub extended_next_hop: Families,
    /// How many labels the peer takes on one route, if both sides take several (RFC 8277), or zero.
    pub most_labels: ByFamily<u8>,
    /// A route refresh is marked at both ends (RFC 7313).
    pub enhanced_refresh: bool,
    /// The peer ranks routes with LLGR_STALE last, and so may be sent them (RFC 9494).
    pub takes_stale: bool,
    /// The peer is in another AS.
    pub external: bool,
    /// The connection is over IPv6.
    pub is_over_ipv6: bool,
    /// The peer's withdrawal of a VPLS label block is only of that block.
    pub has_block_in_key: bool,
    /// What the peer means by labels that can be read in two ways.
    pub ambiguous_labels: AmbiguousLabels,
}

impl Dialect {
    /// The longest message that the peer may send. Only our own offer counts (RFC 8654 section 4).
    #[inline]
    pub fn max_received(&self) -> usize {
        match self.accepts_extended {
            true => MAX_EXTENDED_MESSAGE,
            false => self.max_message,
        }
    }

    /// How far an UPDATE is filled that is `least` bytes long with its first route. Some routers offer
    /// extended messages and then reset over one, so those are kept for routes that need them.
    #[inline]
    pub fn fill_limit(&self, least: usize) -> usize {
        match least <= MAX_MESSAGE {
            true => MAX_MESSAGE.min(self.max_message),
            false => self.max_message,
        }
    }

    /// All that matters for sending one family, so that sessions which differ elsewhere compare equal.
    pub fn for_sending(&self, family: Family) -> Dialect {
        let only = Families::only(family);
        Dialect {
            families: self.families.intersection(only),
            accepts_extended: false,
            add_path_in: Families::NONE,
            add_path_out: self.add_path_out.intersection(only),
            extended_next_hop: self.extended_next_hop.intersection(only),
            most_labels: ByFamily::from_fn(|it| self.most_labels[it] * u8::from(it == family)),
            is_over_ipv6: self.is_over_ipv6 && family == Family::RtConstrain,
            has_block_in_key: false,
            ambiguous_labels: AmbiguousLabels::Refuse,
            ..*self
        }
    }
}

/// Plain RFC 4271, which is what holds until OPENs have been exchanged.
impl Default for Dialect {
    fn default() -> Dialect {
        Dialect {
            families: Families::only(Family::Ipv4),
            four_byte_as: false,
            max_message: MAX_MESSAGE,
            accepts_extended: false,
            add_path_in: Families::NONE,
            add_path_out: Families::NONE,
            extended_next_hop: Families::NONE,
            most_labels: ByFamily::all(0),
            enhanced_refresh: false,
            takes_stale: false,
            external: false,
            is_over_ipv6: false,
            has_block_in_key: false,
            ambiguous_labels: AmbiguousLabels::Refuse,
        }
    }
}
