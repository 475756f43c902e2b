//! The reference speaker: what one correct route reflector would do with the same input.
//!
//! It follows RFC 4271, RFC 4456 and RFC 9234, as pure functions that are written to be read. It
//! shares no code with Stratus. The simulator and the lab both hold every peer's table against it,
//! and the lab's `agree` scenarios hold it against BIRD.
//!
//! A route goes through [`Reflector::rejects`], [`Rank::of`] and [`best`], [`Barred::of`], and
//! [`Reflector::export`]. Routing policy is the caller's, who passes in what it has decided.

pub mod attributes;
mod decision;
mod export;
pub mod only_to_customer;

use std::net::IpAddr;

pub use attributes::Attributes;
pub use decision::{AfterMed, BeforeMed, Rank, best, ranking};
pub use export::{Audience, Barred, Form};

/// The route reflector itself.
#[derive(Clone, Copy, Debug)]
pub struct Reflector {
    /// Its AS.
    pub asn: u32,
    /// Its router id, which is also its cluster id.
    pub router_id: u32,
}

/// A peer of the reflector.
#[derive(Clone, Copy, Debug)]
pub struct Neighbour {
    /// What it is to the reflector.
    pub role: Role,
    /// Its AS.
    pub asn: u32,
    /// Its router id.
    pub router_id: u32,
    /// Its end of the session.
    pub address: IpAddr,
    /// What the reflector is to it (RFC 9234).
    pub reflector_is: Option<Relation>,
}

/// What a peer is to the reflector.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// An iBGP client.
    Client,
    /// An iBGP peer that is no client.
    NonClient,
    /// A peer in another AS.
    Ebgp,
}

/// What one AS is to a neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// It pays for transit.
    Customer,
    /// The two exchange their customers' routes.
    Peer,
    /// It gives transit.
    Provider,
}

impl Neighbour {
    /// The same peer, as far as VPN routes go. Roles are only for unicast (RFC 9234 section 5).
    pub fn for_vpn_routes(self) -> Self {
        Self {
            reflector_is: None,
            ..self
        }
    }
}

impl Relation {
    /// Its name in RFC 9234, and in the configurations of Stratus, BIRD and FRR.
    pub fn word(self) -> &'static str {
        match self {
            Self::Customer => "customer",
            Self::Peer => "peer",
            Self::Provider => "provider",
        }
    }
}

impl Reflector {
    /// Whether a route is a loop or a leak, and so counts as withdrawn.
    pub fn rejects(&self, sent: &Attributes, from: &Neighbour) -> bool {
        let id = self.router_id;
        let was_reflected = sent.originator == Some(id) || sent.cluster_list.contains(&id);
        (sent.as_path.iter()).any(|segment| segment.members.contains(&self.asn))
            || was_reflected && from.role != Role::Ebgp
            || only_to_customer::is_leak(sent, from)
    }
}

/// A route's LOCAL_PREF inside the AS. `by_policy` is what import policy gives an eBGP route.
pub fn local_pref(sent: &Attributes, from: &Neighbour, by_policy: Option<u32>) -> u32 {
    match from.role {
        Role::Ebgp => by_policy,
        Role::Client | Role::NonClient => sent.local_pref,
    }
    .unwrap_or(100)
}
