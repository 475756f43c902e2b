//! `routed` steering: the node draws traffic by announcing the service addresses to its rack's routers.
//!
//! It announces an address only while it can do something with a packet for it: in service, under a
//! lease, not draining, and with a way to that family's peers that is as good as any node's. It never
//! changes its route for another rack's sake. A node that dies silently cannot withdraw, so the routers
//! watch it by BFD.
//!
//! Where the routers speak no BGP, a `hook` takes the uplinks' place.
//! With `link` steering there are no uplinks, and nothing here does anything.

mod hook;
mod liveness;
#[cfg(test)]
mod tests;
mod uplink;

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr};
use std::time::{Duration, Instant};

pub(super) use cluster::CONVERGENCE;
use cluster::{Fault, Map, NodeId, PeerPath, PeerPaths};
use config::Config;
use tracing::warn;

use hook::Hook;
pub use hook::{HookNews, HookOrder};
pub(super) use hook::{LONGEST_RUN as LONGEST_HOOK_RUN, target as hook_target};
pub use liveness::{BfdOrder, BfdOutput, Liveness};
use uplink::{HOLD_TIME, Route, Terms, Uplink};
pub use uplink::{UplinkNews, UplinkOrder};

/// How long the fabric takes to drop the route of a node that has died, if its router has no BFD.
pub(super) const LONGEST_CONVERGENCE: Duration = HOLD_TIME.saturating_add(CONVERGENCE);
/// How long a router may hold an announcement back (RFC 4271 sections 9.2.1.1 and 10).
const ADVERTISEMENT_INTERVAL: Duration = Duration::from_secs(30);

/// How far this node's route is known to have spread.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Spread {
    #[default]
    Withdrawn,
    /// The rack's router has had it since then.
    Announced(Instant),
    /// A peer's packet has followed it, or it is older than all sessions.
    Confirmed,
}

/// What the map lets this node announce.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Allowed {
    #[default]
    Nothing,
    /// Its path to the peers is worse than another node's, but perhaps only in one IP version.
    Unaffected,
    Everything,
}

#[derive(Default)]
pub(crate) struct Announcer {
    /// One for each gateway.
    uplinks: Vec<Uplink>,
    /// A few for each step, after which it is emptied.
    orders: VecDeque<(IpAddr, UplinkOrder)>,
    hook: Option<Hook>,
    hook_orders: VecDeque<HookOrder>,
    /// Whether there has been a configuration before, so that new uplinks come from a change.
    is_configured: bool,
    allowed: Allowed,
    /// In which of IPv4 and IPv6 the path to the peers was broken, when it last was in either.
    affected: [bool; 2],
    /// By IP version: a peer has gone unheard while only the other was affected.
    suspected: [bool; 2],
    /// Whether the other racks can do without a suspected route.
    pub(crate) may_give_way: bool,
    /// The routers that lose our probes, while this node's other router does not.
    worse_routers: Vec<IpAddr>,
    departures: Option<u32>,
    /// By IP version.
    last_announced: [Option<Instant>; 2],
    /// By IP version.
    spread: [Spread; 2],
    /// By IP version: until when the fabric may lack the route of an uplink that has dropped.
    interrupted_until: [Option<Instant>; 2],
    has_sessions: bool,
    /// The next nudge and the last, while the fabric may still be changing its routes.
    nudges: Option<(Instant, Instant)>,
}

impl Announcer {
    pub(crate) fn follow(&mut self, name: &str, map: &Map, config: &Config, now: Instant) {
        // A shadow that has the address of a node that speaks would end that one's uplinks. An upgrade rules that out first.
        if !config.steering.has_uplinks() || map.cluster_mode == cluster::ClusterMode::Shadow {
            self.set_uplinks(Vec::new(), now);
        } else if let Some(node) = config.node(name) {
            // A node that was removed from the configuration keeps its uplinks while it drains.
            self.set_uplinks(terms(node, config), now);
        }
        self.is_configured = map.cluster_mode != cluster::ClusterMode::Shadow;
        for uplink in &mut self.uplinks {
            uplink.password.clone_from(&config.steering.password);
            uplink.further = config.followers_of(uplink.terms.service).collect();
        }
        self.has_sessions = map.has_sessions();
        let me = NodeId::of(name);
        self.allowed = match map.nodes.get(&me) {
            _ if map.attracts_traffic(me) => Allowed::Everything,
            Some(node) if node.tenure.is_some() && !node.draining => Allowed::Unaffected,
            _ => Allowed::Nothing,
        };
        if self.allowed != Allowed::Unaffected {
            self.suspected = [false; 2];
        } else if map.nodes[&me].fault == Some(Fault::Unheard) {
            // A fault that is proven in one IP version ends a failover, but must not bring the other back.
            self.suspected = [true; 2];
        }
        let before = self.departures.replace(map.departures);
        if before.is_some_and(|before| before < map.departures) && !self.uplinks.is_empty() {
            self.nudges = Some((now, now + LONGEST_CONVERGENCE));
        }
        if config.steering.has_hook {
            let hook = self.hook.get_or_insert_default();
            let before = hook.target;
            hook.follow(name, map, config);
            if hook.target != before {
                self.nudges = Some((now, now + hook::MOVE_TIME));
            }
        } else if self.hook.take().is_some() {
            self.hook_orders.push_back(HookOrder::Stop);
        }
    }

    pub(crate) fn handle_hook(&mut self, news: HookNews, now: Instant) {
        if let Some(hook) = &mut self.hook {
            hook.handle(news, now);
        }
    }

    pub(crate) fn poll_hook_order(&mut self) -> Option<HookOrder> {
        self.hook_orders.pop_front()
    }

    pub(crate) fn has_hook(&self) -> bool {
        self.hook.is_some()
    }

    /// Whether this node has lately failed to get the route by its hook.
    pub(crate) fn is_hook_broken(&self, now: Instant) -> bool {
        self.hook.as_ref().is_some_and(|hook| hook.is_broken(now))
    }

    /// Whether the hook, or an uplink that has just dropped, may still be bringing the route to this node.
    pub(crate) fn is_route_moving(&self, ip: usize, now: Instant) -> bool {
        (self.hook.as_ref()).is_some_and(|hook| hook.is_moving(ip, now))
            || self.interrupted_until[ip] > Some(now)
    }

    /// Whether a node that has a fault in the other IP version leaves this one to better nodes too.
    /// That ends when it has its role back.
    pub(crate) fn suspect(&mut self, ip: usize, is_suspected: bool) {
        self.suspected[ip] = is_suspected && self.allowed == Allowed::Unaffected;
    }

    pub(crate) fn is_suspected(&self, ip: usize) -> bool {
        self.suspected[ip]
    }

    /// Takes in what this node is about to report of its paths to the peers. A path that has recovered
    /// stays affected until the map says so, which damps one that keeps failing.
    pub(crate) fn tick(&mut self, paths: PeerPaths, worse_routers: Vec<IpAddr>) {
        for router in worse_routers
            .iter()
            .filter(|it| !self.worse_routers.contains(it))
        {
            warn!(%router, "probes do not get through this router, so only the other is used");
        }
        self.worse_routers = worse_routers;
        let mut broken = paths.map(|path| !matches!(path, PeerPath::Up | PeerPath::Unused));
        // A spine that ignores ports sends all our IPv4 probes down one of its links into the rack.
        // Only those over IPv6, with their flow labels, then meet a fault of the other.
        let over_ipv4 = self.uplinks.iter().filter(|it| it.terms.router.is_ipv4());
        broken[0] |= paths[1] == PeerPath::NoIngress && over_ipv4.count() > 1;
        if broken.contains(&true) {
            self.affected = broken;
        }
        for uplink in &self.uplinks {
            uplink.order_bfd(BfdOrder::Renew, &mut self.orders);
        }
    }

    fn set_uplinks(&mut self, wanted: Vec<Terms>, now: Instant) {
        let is_obsolete = |uplink: &mut Uplink| !wanted.contains(&uplink.terms);
        for uplink in self.uplinks.extract_if(.., is_obsolete) {
            uplink.retire(&mut self.orders);
        }
        // A change gives the router a hold time to answer. A start does not: the node would count as
        // present meanwhile, and the last node that the router does accept could be let go (P7).
        let heard = self.is_configured.then_some(now);
        for terms in wanted {
            if self.uplinks.iter().all(|uplink| uplink.terms != terms) {
                self.uplinks.push(Uplink::new(terms, heard, now));
            }
        }
    }

    /// The node is in no cluster any more. Its sessions stay up for the next.
    pub(crate) fn leave(&mut self) {
        self.allowed = Allowed::Nothing;
    }

    pub(crate) fn handle(&mut self, router: IpAddr, news: UplinkNews<'_>, now: Instant) {
        let mut uplinks = self.uplinks.iter_mut();
        if let Some(uplink) = uplinks.find(|uplink| uplink.terms.router == router) {
            uplink.handle(news, &mut self.orders, now);
        }
    }

    /// Its timers are coarse, and are served well enough by the worker's ticks of 50 ms.
    pub(crate) fn step(&mut self, leased: bool, now: Instant) {
        if let Some(hook) = &mut self.hook {
            let may_serve = leased && self.allowed == Allowed::Everything;
            hook.step(may_serve, &mut self.hook_orders, now);
            if hook.is_target() {
                self.last_announced = [Some(now); 2];
            }
        }
        let has_better = [true, false].map(|is_ipv4| {
            let mut routers = self.uplinks.iter().map(|it| it.terms.router);
            routers.any(|it| it.is_ipv4() == is_ipv4 && !self.avoids(it))
        });
        for uplink in &mut self.uplinks {
            let was_announcing = uplink.is_announcing();
            let (router, ip) = (
                uplink.terms.router,
                usize::from(uplink.terms.router.is_ipv6()),
            );
            if was_announcing {
                self.last_announced[ip] = Some(now);
            }
            let is_given_up = self.affected[ip] || self.suspected[ip] && self.may_give_way;
            let route = match self.allowed {
                _ if has_better[ip] && self.worse_routers.contains(&router) => Route::Withdrawn,
                Allowed::Everything if leased => Route::Announced,
                Allowed::Unaffected if leased && !is_given_up => Route::Announced,
                _ => Route::Withdrawn,
            };
            uplink.step(route, &mut self.orders, now);
            // This may be the first route after an outage, in which the peers have backed off.
            if uplink.is_announcing() && !was_announcing {
                let (next, last) = self.nudges.unwrap_or((now, now));
                self.nudges = Some((next, last.max(now + CONVERGENCE)));
            }
        }
        for (ip, spread) in self.spread.iter_mut().enumerate() {
            let mut announcing = self.uplinks.iter().filter(|it| it.is_announcing());
            let was_announced = *spread != Spread::Withdrawn;
            *spread = match *spread {
                _ if !announcing.any(|it| it.terms.router.is_ipv4() == (ip == 0)) => {
                    Spread::Withdrawn
                }
                Spread::Withdrawn if self.has_sessions => Spread::Announced(now),
                Spread::Withdrawn => Spread::Confirmed,
                same => same,
            };
            let until = &mut self.interrupted_until[ip];
            *until = match (was_announced, *spread != Spread::Withdrawn) {
                // The node has given its route up, and the others draw its packets.
                _ if self.allowed != Allowed::Everything => None,
                // An uplink that stays down for longer is found as a fault.
                (true, false) => Some(now + LONGEST_CONVERGENCE),
                (false, true) if *until > Some(now) => Some(now + CONVERGENCE),
                _ => *until,
            };
        }
    }

    /// Takes in the IP versions in which peers' packets have just come through the fabric.
    pub(crate) fn confirm(&mut self, has_arrivals: [bool; 2]) {
        if let Some(hook) = &mut self.hook {
            hook.confirm(has_arrivals);
        }
        for (spread, has_arrivals) in self.spread.iter_mut().zip(has_arrivals) {
            if has_arrivals && *spread != Spread::Withdrawn {
                *spread = Spread::Confirmed;
            }
        }
    }

    /// Whether the spine may still lack this node's route, so that no other node may leave on its account (P7).
    pub(crate) fn is_route_new(&self, ip: usize, now: Instant) -> bool {
        if let Some(hook) = &self.hook {
            return !hook.has_route(ip);
        }
        match self.spread[ip] {
            // Any peer can cause an ingress failover, so that must keep no other node from leaving.
            Spread::Withdrawn => !self.uplinks.is_empty() && self.allowed != Allowed::Unaffected,
            Spread::Announced(at) => now < at + ADVERTISEMENT_INTERVAL + CONVERGENCE,
            Spread::Confirmed => false,
        }
    }

    pub(crate) fn poll_order(&mut self) -> Option<(IpAddr, UplinkOrder)> {
        self.orders.pop_front()
    }

    /// Whether sessions should probe their peers now. We cannot see when the routers stop using a dead
    /// node's route or begin to use ours, so this comes as often as TCP would resend, until they must have.
    pub(crate) fn poll_nudge(&mut self, now: Instant) -> bool {
        let Some((_, last)) = self.nudges.take_if(|(next, _)| now >= *next) else {
            return false;
        };
        self.nudges = (now < last).then_some((now + tcp::MIN_RTO, last));
        true
    }

    /// Routers that have all gone quiet are unlikely to forward our replies.
    pub(crate) fn hears_router(&self, service: IpAddr, now: Instant) -> bool {
        let of_service = || self.uplinks.iter().filter(|it| it.terms.service == service);
        of_service().next().is_none() || of_service().any(|uplink| uplink.is_heard(now))
    }

    /// Whether `router` should be passed over, if the other can be used: it has no session with this
    /// node, or loses our probes.
    pub(crate) fn avoids(&self, router: IpAddr) -> bool {
        let mut uplinks = self.uplinks.iter();
        self.worse_routers.contains(&router)
            || uplinks.any(|it| it.terms.router == router && !it.is_established())
    }

    /// This node's address in its rack, in IPv4 and IPv6, once it is known.
    pub(crate) fn own_addresses(&self) -> [Option<IpAddr>; 2] {
        let found = || {
            self.hook
                .iter()
                .flat_map(|hook| &hook.own_addresses)
                .copied()
        };
        let all = || (self.uplinks.iter().filter_map(|it| it.own_address)).chain(found());
        [all().find(IpAddr::is_ipv4), all().find(IpAddr::is_ipv6)]
    }

    /// The subnet of that IPv4 address.
    pub(crate) fn subnet(&self) -> Option<ipnet::IpNet> {
        self.uplinks.iter().find_map(|it| it.subnet)
    }

    pub(crate) fn is_announcing(&self, ip: usize) -> bool {
        self.spread[ip] != Spread::Withdrawn
    }

    /// Whether this node has left an IP version to the others, and the fabric has had time to follow.
    pub(crate) fn has_given_way(&self, ip: usize, now: Instant) -> bool {
        self.allowed != Allowed::Everything
            && self.last_announced[ip].is_none_or(|at| now >= at + LONGEST_CONVERGENCE)
    }

    /// Until when packets may still come by a route that this node has given up.
    pub(crate) fn draws_until(&self, now: Instant) -> Option<Instant> {
        let announcing = self.uplinks.iter().any(Uplink::is_announcing);
        let last = announcing
            .then_some(now)
            .or(self.last_announced[0].max(self.last_announced[1]))?;
        (self.allowed == Allowed::Nothing).then_some(last + CONVERGENCE)
    }
}

fn terms(node: &config::Node, config: &Config) -> Vec<Terms> {
    // The nodes are different neighbours to the router, so they must not share an identifier.
    let id = match node.address.literal_ip() {
        Some(IpAddr::V4(address)) => address,
        _ => Ipv4Addr::from_bits(NodeId::of(&node.name).0 as u32 | 1),
    };
    let through = |&router| {
        Some(Terms {
            router,
            service: config.router.address_for(router)?,
            asn: config.steering.asn,
            id,
        })
    };
    node.gateways.iter().filter_map(through).collect()
}
