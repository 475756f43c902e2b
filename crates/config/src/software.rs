//! The key `software`: the program that a group's peers run, and the capabilities on which that fails.
//!
//! No OPEN says which program a peer runs, so the operator names it. `policy/defects.rs` has the routes.

use bgp::{Families, Family};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The program that a group's peers run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub enum Software {
    /// One that takes all that the RFCs allow.
    #[default]
    #[serde(rename = "conforming")]
    Conforming,
    /// FRR 8.4.
    #[serde(rename = "frr-8.4")]
    Frr,
    /// GoBGP 3.10.
    #[serde(rename = "gobgp-3.10")]
    Gobgp,
    /// ExaBGP 4.2.
    #[serde(rename = "exabgp-4.2")]
    Exabgp,
}

impl std::fmt::Display for Software {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Software::Conforming => "a conforming router",
            Software::Frr => "FRR 8.4",
            Software::Gobgp => "GoBGP 3.10",
            Software::Exabgp => "ExaBGP 4.2",
        })
    }
}

impl Software {
    /// Those of `listed` that its sessions may carry.
    pub(crate) fn families(self, mut listed: Families) -> Families {
        // GoBGP crashes on the default membership (bug 1073). To withhold only that would cost its sender routes.
        if self == Software::Gobgp {
            listed.remove(Family::RtConstrain);
        }
        listed
    }

    /// Whether it reads the path ids that it offers to receive in this family (bugs 1071 and 1498).
    pub(crate) fn reads_path_ids(self, family: Family) -> bool {
        use Family::{Ipv4SrPolicy, Ipv6SrPolicy, LinkState, Vpls};
        match self {
            Software::Frr => !family.is_flowspec(),
            Software::Gobgp => !matches!(family, Vpls | Ipv4SrPolicy | Ipv6SrPolicy | LinkState),
            Software::Conforming | Software::Exabgp => true,
        }
    }

    /// The default of `vpls_block_in_key` (bug 524).
    pub(crate) fn has_block_in_key(self) -> bool {
        self == Software::Gobgp
    }
}
