//! What a backbone switches on: signatures, GTSM, graceful restart, enhanced route refresh,
//! extended messages and roles. Each peer draws its own mixture. It may also connect over IPv6,
//! refuse IPv6 next hops, and have a short send hold time.

mod habits;

use std::time::Duration;

use bgp::{Attributes, Capabilities, Families, Family, GracefulRestart, Prefix, Relation};

use crate::{
    network::frame::{KEY, TTL},
    plan::{Profile, Role},
    time::{Dice, seconds},
    vpn,
};

/// Longer than the workload stalls a peer, with an outage on top.
pub(crate) const SEND_HOLD_TIME: Duration = seconds(20);
pub(crate) const RESTART_TIME_S: u16 = 25;
/// So many communities need an extended message.
const MANY_COMMUNITIES: u32 = 1100;
/// The flags, type and length of ONLY_TO_CUSTOMER.
const ONLY_TO_CUSTOMER: [u8; 3] = [0xc0, 35, 4];

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Extras {
    pub(crate) signs: bool,
    /// The cluster takes nothing of its from further away.
    pub(crate) ttl_security: bool,
    pub(crate) graceful: bool,
    pub(crate) enhanced_refresh: bool,
    pub(crate) extended_messages: bool,
    /// What the cluster is to it.
    pub(crate) cluster_is: Option<Relation>,
    /// Some of its routes are long, are marked for customers only, or have IPv6 next hops.
    pub(crate) varies: bool,
    pub(crate) over_ipv6: bool,
    /// It knows nothing of IPv6 next hops for IPv4 routes.
    pub(crate) plain_next_hops: bool,
    /// The cluster waits only [`SEND_HOLD_TIME`] for it to read.
    pub(crate) must_read: bool,
    /// It speaks VPNv4 and EVPN.
    pub(crate) vpn: bool,
    /// Its routes have route targets.
    pub(crate) has_targets: bool,
    /// None unless it has RT-constrain.
    pub(crate) memberships: Option<u8>,
}

impl Extras {
    pub(crate) fn draw(peer: &Profile, dice: &mut Dice) -> Self {
        let roles = [Relation::Provider, Relation::Customer, Relation::Peer];
        let has_role = peer.role == Role::External && dice.percent(75);
        Self {
            signs: dice.percent(40),
            ttl_security: dice.percent(40),
            graceful: dice.percent(80),
            enhanced_refresh: dice.percent(80),
            extended_messages: dice.percent(60),
            cluster_is: has_role.then(|| dice.pick(&roles)),
            varies: true,
            ..Self::default()
        }
    }

    pub(crate) fn draw_dual_stack(&mut self, dice: &mut Dice) {
        self.over_ipv6 = dice.percent(60);
        self.plain_next_hops = dice.percent(20);
    }

    pub(crate) fn group_keys(&self) -> String {
        let keys = [
            self.signs.then(|| format!("\npassword = '{KEY}'")),
            (self.ttl_security).then(|| format!("\nttl_security = {}", u8::MAX - TTL + 1)),
            (self.vpn)
                .then(|| "\nfamilies = ['ipv4', 'ipv6', 'vpnv4', 'evpn', 'rt-constrain']".into()),
            self.graceful.then(|| "\ngraceful_restart = true".into()),
            (self.must_read).then(|| format!("\nsend_hold_time = {}", SEND_HOLD_TIME.as_secs())),
            (self.cluster_is).map(|role| format!("\nlocal_role = '{role}'")),
        ];
        keys.into_iter().flatten().collect()
    }

    pub(crate) fn families(&self) -> Families {
        match self.vpn {
            true => (vpn::FAMILIES
                .into_iter()
                .chain(self.memberships.map(|_| Family::RtConstrain)))
            .collect(),
            false => Families::UNICAST,
        }
    }

    /// The families in which it takes IPv6 next hops for IPv4 prefixes.
    pub(crate) fn extended_next_hop(&self) -> Families {
        match self.plain_next_hops {
            true => Families::NONE,
            false => Capabilities::usual(self.families()).extended_next_hop,
        }
    }

    pub(crate) fn capabilities(&self, restarting: bool) -> Capabilities {
        Capabilities {
            enhanced_refresh: self.enhanced_refresh,
            extended_message: self.extended_messages,
            extended_next_hop: self.extended_next_hop(),
            graceful_restart: self.graceful.then_some(GracefulRestart {
                restarting,
                restart_time: RESTART_TIME_S,
                families: self.families(),
                forwarding: self.families(),
                ..Default::default()
            }),
            ..Capabilities::usual(self.families())
        }
    }
}

pub(crate) fn vary(attributes: &mut Attributes, peer: &Profile, dice: &mut Dice) {
    if dice.percent(if peer.extras.over_ipv6 { 60 } else { 10 }) && !peer.extras.plain_next_hops {
        attributes.next_hop = peer.next_hop(Family::Ipv6);
    }
    if dice.percent(15) {
        let asn: u32 = dice.pick(&[64_500, 64_501]);
        attributes.others = [&ONLY_TO_CUSTOMER[..], &asn.to_be_bytes()].concat();
    }
    if peer.extras.extended_messages && dice.percent(1) {
        attributes.communities = (1..=MANY_COMMUNITIES).map(|n| n << 16).collect();
    }
}

/// Whether a route needs more than a peer has offered: its family, extended messages (RFC 8654),
/// or IPv6 next hops for IPv4 prefixes (RFC 8950).
pub(crate) fn is_beyond(peer: &Profile, prefix: Prefix, route: &reference::Attributes) -> bool {
    let long = route.communities.len() >= MANY_COMMUNITIES as usize;
    let foreign_next_hop =
        Family::of(route.next_hop) != prefix.family() && vpn::family_of(prefix) != Family::Evpn;
    !peer.extras.families().contains(vpn::family_of(prefix))
        || (foreign_next_hop && peer.extras.plain_next_hops)
        || (long && !peer.extras.extended_messages)
}
