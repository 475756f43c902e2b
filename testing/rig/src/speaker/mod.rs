//! One description of a route reflector, from which each target's configuration is written.
//!
//! It holds only what Stratus, BIRD and FRR can all do, so that they can be compared on the same
//! input. Every session carries IPv4 and IPv6, and every next hop counts as reachable.

mod bird;
mod frr;
mod stratus;

use std::net::IpAddr;

pub use reference::{Relation, Role};

/// A route reflector at [`crate::SERVICE_V4`] and [`crate::SERVICE_V6`].
#[derive(Clone, Debug)]
pub struct Speaker {
    /// Its AS.
    pub asn: u32,
    /// The kinds of peer.
    pub groups: Vec<Group>,
    /// Every peer.
    pub peers: Vec<Peer>,
    /// The cost of next hops. Others cost 0. FRR runs without an IGP and ignores them.
    pub igp_costs: Vec<(IpAddr, u32)>,
}

/// Peers that are treated alike.
#[derive(Clone, Debug)]
pub struct Group {
    /// Letters, digits and dashes.
    pub name: String,
    /// What its peers are to the reflector.
    pub role: Role,
    /// In seconds.
    pub hold_time: u16,
    /// Whether the reflector leaves it to the peer to connect.
    pub passive: bool,
    /// A prefix that covers all its peers. Stratus is given that in place of their addresses.
    pub range: Option<&'static str>,
    /// Without one, iBGP accepts everything and eBGP nothing.
    pub import: Option<Policy>,
    /// Likewise.
    pub export: Option<Policy>,
    /// Whether next hops go out unchanged, or become the service address.
    pub keep_next_hop: bool,
    /// Whether Stratus offers extended messages (RFC 8654). The others keep their defaults.
    pub extended_messages: bool,
    /// The cost of next hops from its location, which groups with equal costs share. Only Stratus can do this.
    pub igp_costs: Option<Vec<(IpAddr, u32)>>,
    /// ADD-PATH both ways, with this many paths sent. It is written only for Stratus.
    pub add_path: Option<usize>,
    /// The families that it is offered, if not IPv4 and IPv6 unicast. It is written only for Stratus.
    pub families: Option<&'static [&'static str]>,
    /// Under RT-constrain it is sent memberships, and not the default target. It is written only for Stratus.
    pub sends_memberships: bool,
    /// The TCP-MD5 key.
    pub password: Option<String>,
    /// Stratus's `tcp_sack_prompt`.
    pub tcp_sack_prompt: bool,
    /// What the reflector is to its eBGP peers (RFC 9234).
    pub local_role: Option<Relation>,
    /// Further lines of its section. They are written only for Stratus.
    pub keys: String,
}

/// One peer.
#[derive(Clone, Debug)]
pub struct Peer {
    /// Its end of the session.
    pub address: IpAddr,
    /// Its AS.
    pub asn: u32,
    /// The name of its group.
    pub group: String,
}

/// Terms that are tried in order.
#[derive(Clone, Debug)]
pub struct Policy {
    /// The terms.
    pub terms: Vec<Term>,
    /// What happens when no term decides.
    pub default: Action,
}

/// A condition and its consequences. An empty list is no condition.
#[derive(Clone, Debug, Default)]
pub struct Term {
    /// The route has one of these.
    pub communities: Vec<(u16, u16)>,
    /// The LOCAL_PREF to set.
    pub local_pref: Option<u32>,
    /// A community to add.
    pub add_community: Option<(u16, u16)>,
    /// The verdict. Without one, the next term is tried.
    pub action: Option<Action>,
}

/// A policy's verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The route passes.
    Accept,
    /// The route is dropped.
    Reject,
}

impl Speaker {
    fn members<'a>(&'a self, group: &'a Group) -> impl Iterator<Item = &'a Peer> {
        self.peers.iter().filter(|peer| peer.group == group.name)
    }
}

impl Group {
    /// A passive group with a hold time of 9 s, no policy, and next hops kept.
    pub fn new(name: impl Into<String>, role: Role) -> Self {
        Self {
            name: name.into(),
            role,
            hold_time: 9,
            range: None,
            passive: true,
            import: None,
            export: None,
            keep_next_hop: true,
            extended_messages: true,
            igp_costs: None,
            add_path: None,
            families: None,
            sends_memberships: false,
            password: None,
            tcp_sack_prompt: false,
            local_role: None,
            keys: String::new(),
        }
    }

    /// The import and export policies by those names, with the defaults spelled out.
    fn policies(&self) -> [(&'static str, Policy); 2] {
        let fallback = Policy {
            terms: Vec::new(),
            default: match self.role {
                Role::Ebgp => Action::Reject,
                Role::Client | Role::NonClient => Action::Accept,
            },
        };
        [("import", &self.import), ("export", &self.export)]
            .map(|(direction, policy)| (direction, policy.as_ref().unwrap_or(&fallback).clone()))
    }
}

impl Policy {
    /// Lets every route pass unchanged.
    pub fn accept_all() -> Self {
        Self {
            terms: Vec::new(),
            default: Action::Accept,
        }
    }
}

impl Action {
    fn word(self) -> &'static str {
        match self {
            Self::Accept => "accept",
            Self::Reject => "reject",
        }
    }
}
