//! Policies, and the sets that they name, as they are written.

use std::net::IpAddr;

use bgp::{Family, Origin};
use schemars::JsonSchema;
use serde::Deserialize;

use crate::Verdict;
use crate::file::{At, Names, Texts, Word};

/// A named list of prefixes. It has either `prefixes` or `file`.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct PrefixSet {
    /// Such as "203.0.113.0/24", "16.0.0.0/8 le 24" or "2001:db8::/32 ge 40 le 48".
    pub(crate) prefixes: Option<Texts>,
    /// The output of `bgpq4 -j`, relative to this file.
    pub(crate) file: Option<At<String>>,
}

/// A named list of AS numbers. It has either `asns` or `file`.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct AsSet {
    /// Numbers and ranges, such as 23456 or "64496-64511".
    pub(crate) asns: Option<Vec<At<Word>>>,
    /// The output of `bgpq4 -j -t`, relative to this file.
    pub(crate) file: Option<At<String>>,
}

/// A named list of communities.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct CommunitySet {
    /// Of any of the three kinds. A part may be `*` or a range, as in "65000:100-199".
    pub(crate) communities: Texts,
}

/// Terms that are tried in order, until one accepts or rejects.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Policy {
    /// What becomes of a route that no term accepts or rejects. Default: it goes on to the next
    /// policy of the chain, and is rejected after the last.
    pub(crate) default: Option<Verdict>,
    #[serde(default)]
    pub(crate) term: Vec<Term>,
}

/// Conditions, and what is done to a route that meets them all.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Term {
    /// A name for people.
    pub(crate) name: Option<At<String>>,
    #[serde(default, rename = "match")]
    pub(crate) conditions: Option<Box<Match>>,
    pub(crate) then: At<Then>,
}

/// Every condition that is given must hold. A list holds if any of its items does.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Match {
    /// The route's address family.
    #[schemars(with = "Option<Vec<String>>", extend("items" = {"enum": Family::ALL}))]
    pub(crate) family: Option<At<Vec<Family>>>,
    /// The name of a prefix set, or several. A VPN route is matched by the prefix after its route distinguisher.
    pub(crate) prefix_set: Option<At<Names>>,
    /// Written like the entries of a prefix set.
    pub(crate) prefix: Option<At<Texts>>,
    /// A number, or a range such as "ge 25", "le 7" or "ge 8 le 24".
    pub(crate) prefix_length: Option<At<Word>>,
    /// States of origin validation. Only import policies can ask, and only IPv4 and IPv6 unicast routes have one.
    pub(crate) rpki: Option<At<Vec<crate::Validity>>>,
    /// Route distinguishers, such as "65000:1", "192.0.2.1:*" or "65000:100-199".
    pub(crate) rd: Option<At<Texts>>,
    /// Types of EVPN, MVPN or BGP-LS routes, by name or number: "mac-ip", 5.
    pub(crate) route_type: Option<At<Vec<At<Word>>>>,
    /// Such as "65000:2", "192.0.2.1:*" or "65000:100-199", and names of community sets.
    pub(crate) route_target: Option<At<Texts>>,
    /// Such as "65000:80", "65000:*", "65000:100-199" or "no-export", and names of community sets.
    pub(crate) community: Option<At<Texts>>,
    /// Such as "65000:1:2" or "65000:*:*".
    pub(crate) large_community: Option<At<Texts>>,
    /// Such as "rt:65000:2", "ro:192.0.2.1:7", "rt:65000:*", or any as `show route` writes it.
    pub(crate) extended_community: Option<At<Texts>>,
    /// How many standard communities the route has: a number, or a range such as "ge 101".
    pub(crate) community_count: Option<At<Word>>,
    /// How many large communities it has.
    pub(crate) large_community_count: Option<At<Word>>,
    /// How many extended communities it has.
    pub(crate) extended_community_count: Option<At<Word>>,
    /// A regular expression over the path, "64500 64501", in which `_` is the edge of a number. A range
    /// may stand for a number: "_64512-65534_".
    pub(crate) as_path: Option<At<String>>,
    /// AS numbers, ranges such as "64496-64511", and names of AS sets, of which the path has one.
    pub(crate) as_path_contains: Option<At<Vec<At<Word>>>>,
    /// The same, for the AS with which the path begins.
    pub(crate) first_as: Option<At<Vec<At<Word>>>>,
    /// The same, for the AS with which the path ends.
    pub(crate) origin_as: Option<At<Vec<At<Word>>>>,
    /// A number, or a range such as "ge 101". An AS_SET counts as one.
    pub(crate) as_path_length: Option<At<Word>>,
    /// A number or a range. A route without MED has 0.
    pub(crate) med: Option<At<Word>>,
    /// A number or a range. A route without LOCAL_PREF has 100.
    pub(crate) local_pref: Option<At<Word>>,
    /// Addresses or prefixes that hold the next hop.
    pub(crate) next_hop: Option<At<Texts>>,
    #[schemars(with = "Option<String>", extend("enum" = ["igp", "egp", "incomplete"]))]
    pub(crate) origin: Option<Origin>,
    /// Addresses or prefixes that hold the peer from which the route came.
    pub(crate) peer: Option<At<Texts>>,
    /// Type codes of path attributes, such as 40 for Prefix-SID.
    pub(crate) attribute: Option<At<Vec<At<u8>>>>,
    /// The value of one of those attributes, or else of any, has more bytes than this.
    pub(crate) attribute_longer_than: Option<u16>,
    /// Conditions that must not all hold.
    pub(crate) not: Option<At<Box<Match>>>,
    /// Several tables of conditions, of which one must hold.
    pub(crate) any: Option<At<Vec<Match>>>,
    /// Several tables of conditions, which must all hold.
    pub(crate) all: Option<At<Vec<Match>>>,
}

/// Changes to the route, and perhaps a verdict.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Then {
    /// A number sets LOCAL_PREF. "+10" and "-10", in quotes, add and subtract.
    pub(crate) local_pref: Option<At<Word>>,
    /// A number sets MED. "+10" and "-10", in quotes, add and subtract.
    pub(crate) med: Option<At<Word>>,
    /// Sets ORIGIN.
    #[schemars(with = "Option<String>", extend("enum" = ["igp", "egp", "incomplete"]))]
    pub(crate) origin: Option<Origin>,
    /// Sets the next hop of unicast routes of this address's family.
    pub(crate) next_hop: Option<IpAddr>,
    /// Puts our AS in front of the path this many times.
    #[serde(default)]
    pub(crate) prepend: u8,
    /// Communities of any of the three kinds. They are added after any are removed.
    #[serde(default)]
    pub(crate) add_community: Texts,
    /// Communities of any of the three kinds, in which a part may be `*` or a range, and names of community sets.
    #[serde(default)]
    pub(crate) remove_community: Texts,
    /// Type codes of path attributes. They are removed before any other change is made.
    #[serde(default)]
    pub(crate) remove_attribute: Vec<At<u8>>,
    /// Without an action, the route goes on to the next term.
    pub(crate) action: Option<Verdict>,
}
