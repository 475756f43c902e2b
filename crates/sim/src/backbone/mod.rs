//! What a backbone switches on: signatures, GTSM, graceful restart, enhanced route refresh,
//! extended messages and roles. Each peer of [`BACKBONE_SEEDS`] draws its own mixture.

mod habits;
pub(crate) mod reference;

use std::ops::Range;

use bgp::{Attributes, Capabilities, Families, Family, GracefulRestart, Relation};

use crate::{
    network::frame::{KEY, TTL},
    plan::{Profile, Role},
    time::Dice,
};

/// The seeds whose peers use the options of a backbone.
pub const BACKBONE_SEEDS: Range<u64> = 600_000_000..700_000_000;

pub(crate) const RESTART_TIME_S: u16 = 25;
/// So many communities need an extended message.
const MANY_COMMUNITIES: u32 = 1100;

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
        }
    }

    pub(crate) fn group_keys(&self) -> String {
        let keys = [
            self.signs.then(|| format!("\npassword = '{KEY}'")),
            (self.ttl_security).then(|| format!("\nttl_security = {}", u8::MAX - TTL + 1)),
            self.graceful.then(|| "\ngraceful_restart = true".into()),
            (self.cluster_is).map(|role| format!("\nlocal_role = '{role}'")),
        ];
        keys.into_iter().flatten().collect()
    }

    pub(crate) fn capabilities(&self, restarting: bool) -> Capabilities {
        Capabilities {
            enhanced_refresh: self.enhanced_refresh,
            extended_message: self.extended_messages,
            graceful_restart: self.graceful.then_some(GracefulRestart {
                restarting,
                restart_time: RESTART_TIME_S,
                families: Families::ALL,
                forwarding: Families::ALL,
            }),
            ..Capabilities::usual(Families::ALL)
        }
    }
}

pub(crate) fn vary(attributes: &mut Attributes, peer: &Profile, dice: &mut Dice) {
    if dice.percent(10) {
        attributes.next_hop = peer.next_hop(Family::Ipv6);
    }
    if dice.percent(15) {
        reference::set_mark(attributes, Some(dice.pick(&[64_500, 64_501])));
    }
    if peer.extras.extended_messages && dice.percent(1) {
        attributes.communities = (1..=MANY_COMMUNITIES).map(|n| n << 16).collect();
    }
}
