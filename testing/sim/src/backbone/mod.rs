//! What a backbone switches on: signatures, GTSM, graceful restart, enhanced route refresh,
//! extended messages and roles. Each peer draws its own mixture. It may also connect over IPv6,
//! refuse IPv6 next hops, and have a short send hold time.

mod habits;

use std::time::Duration;

use bgp::{
    Attributes, ByFamily, Capabilities, Families, Family, GracefulRestart, LongLived, Prefix,
    Relation,
};

use crate::{
    network::frame::{KEYS, TTL},
    peer::BfdFate,
    plan::{Profile, Role},
    time::{Dice, seconds},
    vpn,
};

/// Longer than the workload stalls a peer, with an outage on top.
pub(crate) const SEND_HOLD_TIME: Duration = seconds(20);
pub(crate) const RESTART_TIME_S: u16 = 25;
pub(crate) const STALE_TIME_S: u32 = 12;
/// So many communities need an extended message.
const MANY_COMMUNITIES: u32 = 1100;
/// The flags, type and length of ONLY_TO_CUSTOMER.
const ONLY_TO_CUSTOMER: [u8; 3] = [0xc0, 35, 4];

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Extras {
    pub(crate) signs: bool,
    /// It then does so with TCP-AO, and not with TCP-MD5.
    pub(crate) prefers_ao: bool,
    /// Which of the [`KEYS`] it then has.
    pub(crate) key: usize,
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
    /// It keeps the cluster's routes when it loses its session.
    pub(crate) keeps_routes: bool,
    /// It sets the N bit (RFC 8538).
    pub(crate) notification: bool,
    /// It has long-lived graceful restart (RFC 9494).
    pub(crate) long_lived: bool,
    /// It pauses for so long in the middle of its table.
    pub(crate) table_pause: Duration,
    pub(crate) bfd: Option<BfdFate>,
    /// Its export policy rejects the tables that fill a memory budget, which saves time.
    pub(crate) refuses_bulk: bool,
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

    pub(crate) fn draw_outages(&mut self, is_source: bool, dice: &mut Dice) {
        self.graceful = dice.percent(if is_source { 60 } else { 90 });
        self.keeps_routes = self.graceful;
        // The cluster need not keep the routes of one that it closes for not reading.
        let may_outlast = self.graceful && !self.must_read;
        self.notification = may_outlast && dice.percent(25);
        self.long_lived = may_outlast && dice.percent(30);
        // Without graceful restart, a table counts as whole once it has not grown for 5 s.
        let pause = seconds(if self.graceful { 4 } else { 1 });
        self.table_pause = pause * u32::from(is_source && dice.percent(30));
    }

    /// Whether the cluster keeps its routes while it restarts.
    pub(crate) fn restarts(&self) -> bool {
        self.graceful && self.bfd != Some(BfdFate::Independent)
    }

    /// For how long the cluster keeps the routes of such a peer that falls silent: as they are, and with LLGR_STALE.
    pub(crate) fn times_kept(&self) -> [Duration; 2] {
        let restart_time = seconds(RESTART_TIME_S.into());
        match self.restarts() {
            true if self.long_lived => [restart_time, restart_time + seconds(STALE_TIME_S.into())],
            true if self.notification => [restart_time; 2],
            _ => [Duration::ZERO; 2],
        }
    }

    pub(crate) fn has_ao(&self) -> bool {
        self.signs && self.prefers_ao
    }

    pub(crate) fn key(&self) -> Option<usize> {
        self.signs.then_some(self.key)
    }

    /// The cluster accepts the keys of this `chain`, or else only the first of all, as a `password`.
    pub(crate) fn group_keys(&self, chain: &[usize]) -> String {
        let keys = [
            self.signs.then(|| match chain {
                _ if self.prefers_ao => "\nkey_chain = 'ao'".to_owned(),
                [] => format!("\npassword = '{}'", KEYS[0]),
                _ => "\nkey_chain = 'all'".to_owned(),
            }),
            (self.ttl_security).then(|| format!("\nttl_security = {}", u8::MAX - TTL + 1)),
            (self.vpn)
                .then(|| "\nfamilies = ['ipv4', 'ipv6', 'vpnv4', 'evpn', 'rt-constrain']".into()),
            self.graceful.then(|| "\ngraceful_restart = true".into()),
            self.keeps_routes.then(|| match self.long_lived {
                true => "\nrestart_time = 20\nlong_lived_stale_time = 580".into(),
                false => "\nrestart_time = 600".into(),
            }),
            self.bfd.map(|_| "\nbfd.enabled = true".into()),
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

    fn long_lived_capability(&self) -> LongLived {
        let mut stale_time = ByFamily::all(0);
        (self.families().iter()).for_each(|family| stale_time[family] = STALE_TIME_S);
        LongLived {
            stale_time,
            forwarding: self.families(),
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
                notification: self.notification,
                long_lived: self.long_lived.then(|| self.long_lived_capability()),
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
