//! Which paths depend on a router that is to be switched off, and which others can carry its traffic.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr},
};

use bgp::{Attributes, Dialect};
use config::{Config, Role};

use crate::{Path, TargetFilter};

/// RFC 8326 and RFC 7999.
const GRACEFUL_SHUTDOWN: u32 = 0xffff_0000;
const BLACKHOLE: u32 = 0xffff_029a;

/// A peer whose routes count.
#[derive(Clone)]
pub struct Neighbour {
    /// Its address.
    pub address: IpAddr,
    /// Its AS and BGP identifier, which all sessions of one router share.
    pub identity: (u32, Ipv4Addr),
    /// None while it restarts.
    pub dialect: Option<Dialect>,
    /// The route targets that it has asked for, unless it takes all.
    pub filter: Option<TargetFilter>,
    /// Some of its routes may be from before a restart or a refresh.
    pub has_stale_routes: bool,
}

/// What a path is worth once the router is off.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    /// It is from the router, perhaps by way of another reflector, and will be withdrawn.
    Withdrawn,
    /// It stays, with a next hop of the router's.
    Stranded,
    /// It ranks like any other, but its source may be dead (RFC 4724).
    Stale,
    /// It is drained, long-lived stale or unreachable.
    LastResort,
    Usable,
}

impl Standing {
    pub(super) fn leads_to_router(self) -> bool {
        matches!(self, Standing::Withdrawn | Standing::Stranded)
    }
}

/// Some routers, by all the names that paths have for them.
#[derive(Default)]
struct Names {
    sessions: BTreeSet<IpAddr>,
    /// Only within our AS is a BGP identifier unique (RFC 6286).
    originators: BTreeSet<Ipv4Addr>,
    next_hops: BTreeSet<IpAddr>,
}

impl Names {
    fn of(addresses: BTreeSet<IpAddr>, all: &[Neighbour], config: &Config) -> Names {
        let named = all.iter().filter(|it| addresses.contains(&it.address));
        let identities = BTreeSet::from_iter(named.map(|it| it.identity));
        let mut names = Names {
            sessions: addresses,
            ..Names::default()
        };
        for it in all.iter().filter(|it| identities.contains(&it.identity)) {
            let is_internal =
                (config.peer(it.address)).is_some_and(|it| it.group.role != Role::Ebgp);
            names.sessions.insert(it.address);
            names
                .originators
                .extend(is_internal.then_some(it.identity.1));
        }
        let loopbacks = names.originators.iter().map(|&it| IpAddr::from(it));
        names.next_hops = names.sessions.iter().copied().chain(loopbacks).collect();
        names
    }

    fn have_announced(&self, source: IpAddr, attrs: &Attributes) -> bool {
        self.sessions.contains(&source)
            || (attrs.originator_id).is_some_and(|it| self.originators.contains(&it))
    }

    fn have_next_hop(&self, next_hop: IpAddr) -> bool {
        self.next_hops.contains(&next_hop.to_canonical())
    }
}

pub(super) struct Routers {
    leaving: Names,
    drained: Names,
    stale: Names,
    all: Names,
}

impl Routers {
    pub(super) fn new(leaving: IpAddr, all: &[Neighbour], config: &Config) -> Routers {
        let those = |is_one: fn(&&Neighbour) -> bool| {
            let addresses = all.iter().filter(is_one).map(|it| it.address);
            Names::of(addresses.collect(), all, config)
        };
        let mut stale = those(|it| it.has_stale_routes);
        // A router's other sessions show that it lives.
        for it in all.iter().filter(|it| !it.has_stale_routes) {
            stale.sessions.remove(&it.address);
            stale.originators.remove(&it.identity.1);
        }
        Routers {
            leaving: Names::of([leaving].into(), all, config),
            drained: Names::of(config.router.drained_peers.clone(), all, config),
            stale,
            all: those(|_| true),
        }
    }

    /// Takes the next hop of a route that a drained peer has sent for that peer's, unless it is known to be another's.
    /// Two routers may share one, but nothing in BGP shows that.
    pub(super) fn learn_next_hop(&mut self, source: &crate::Source, attrs: &[u8]) {
        let Ok(attrs) = Attributes::parse(attrs) else {
            return;
        };
        let next_hop = attrs.next_hop.to_canonical();
        let is_reflected = attrs.originator_id.is_some_and(|it| it != source.router_id);
        if is_reflected
            || next_hop.is_unspecified()
            || attrs.communities.contains(&BLACKHOLE)
            || self.all.have_next_hop(next_hop)
        {
            return;
        }
        match self.is_leaving(source.address) {
            true => self.leaving.next_hops.insert(next_hop),
            false => self.drained.next_hops.insert(next_hop),
        };
    }

    pub(super) fn is_leaving(&self, peer: IpAddr) -> bool {
        self.leaving.sessions.contains(&peer)
    }

    pub(super) fn is_leaving_next_hop(&self, next_hop: IpAddr) -> bool {
        self.leaving.have_next_hop(next_hop)
    }

    /// `path` has passed import.
    pub(super) fn standing(&self, path: &Path<'_>, is_unreachable: bool) -> Standing {
        let Ok(attrs) = Attributes::parse(path.attrs) else {
            return Standing::LastResort;
        };
        if self.leaving.have_announced(path.source, &attrs) {
            Standing::Withdrawn
        } else if self.leaving.have_next_hop(attrs.next_hop) {
            Standing::Stranded
        } else if is_unreachable
            || attrs.is_stale()
            || attrs.communities.contains(&GRACEFUL_SHUTDOWN)
            || self.drained.have_announced(path.source, &attrs)
            || self.drained.have_next_hop(attrs.next_hop)
        {
            Standing::LastResort
        } else if self.stale.have_announced(path.source, &attrs) {
            Standing::Stale
        } else {
            Standing::Usable
        }
    }
}
