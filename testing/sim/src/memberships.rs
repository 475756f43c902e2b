//! RT-constrain (RFC 4684): the route targets of routes, and the memberships with which peers ask for them.
//!
//! A peer's memberships are bits. It keeps those of its plan for good, and adds and drops the others at any time.

use bgp::{Attributes, Family, Membership, Opaque, Prefix, Route};
use tracing::debug;

use crate::{
    ledger::draw_attributes,
    peer::{Peer, Surroundings},
    plan::Profile,
    time::Dice,
    vpn,
};

const TARGETS: [u64; 4] = [
    0x0002_fde8 << 32 | 1,
    0x0002_fde8 << 32 | 2,
    0x0002_fde8 << 32 | 3,
    0x0602 << 48 | 7,
];

/// The origin AS, the target and its length in bits. None is the default target.
type Named = Option<(u32, usize, u8)>;

/// Each with a bit for each target that it matches.
const MEMBERSHIPS: [(Named, u8); 7] = [
    (Some((1, 0, 64)), 0b0001),
    (Some((2, 0, 64)), 0b0001),
    (Some((1, 1, 64)), 0b0010),
    (Some((1, 2, 64)), 0b0100),
    (Some((1, 1, 63)), 0b0110),
    (Some((1, 3, 64)), 0b1000),
    (None, 0),
];

pub(crate) fn draw_targets(attributes: &mut Attributes, dice: &mut Dice) {
    let bits = dice.pick(&[1, 1, 1, 2, 2, 4, 8, 3, 6, 9, 0]);
    attributes.extended_communities = chosen(bits, &TARGETS).collect();
}

/// One of the memberships, and seldom the default.
pub(crate) fn draw(dice: &mut Dice) -> u8 {
    let count = MEMBERSHIPS.len() - usize::from(dice.percent(70));
    1 << dice.within(0..count)
}

fn chosen<T: Copy>(bits: u8, all: &[T]) -> impl Iterator<Item = T> {
    (0..all.len()).filter_map(move |n| (bits >> n & 1 == 1).then_some(all[n]))
}

/// Whether a peer's memberships, if it needs any, let it be sent a path.
pub(crate) fn is_asked_for(peer: &Profile, prefix: Prefix, attributes: &Attributes) -> bool {
    let has = |target| attributes.extended_communities.contains(&target);
    let matches =
        |(it, targets): (Option<_>, u8)| it.is_none() || chosen(targets, &TARGETS).any(has);
    !vpn::is_vpn(prefix)
        || (peer.extras.memberships).is_none_or(|bits| chosen(bits, &MEMBERSHIPS).any(matches))
}

impl Peer {
    /// Adds a membership or drops it, unless it is among those that are `kept`.
    pub(crate) fn toggle_membership(&mut self, kept: u8, at: &mut Surroundings) {
        let bit = draw(at.dice) & !kept;
        self.profile.extras.memberships = self.profile.extras.memberships.map(|it| it ^ bit);
        debug!(
            "p{} has the memberships {:?}",
            self.number, self.profile.extras.memberships
        );
        self.send_memberships(bit, at);
    }

    /// Announces those of these memberships that it has, and withdraws the others.
    pub(crate) fn send_memberships(&mut self, bits: u8, at: &mut Surroundings) {
        let Some(own) = self.profile.extras.memberships else {
            return;
        };
        let route = |(it, _): (Named, _)| {
            let named =
                it.and_then(|(asn, target, bits)| Membership::new(asn, TARGETS[target], bits));
            Route::<Opaque>::named(named.unwrap_or(Membership::DEFAULT).key(), 0)
        };
        let [kept, gone] =
            [own, !own].map(|it| Vec::from_iter(chosen(bits & it, &MEMBERSHIPS).map(route)));
        let (attributes, mut bytes) = (
            draw_attributes(&self.profile, Family::Ipv4, at.dice),
            Vec::new(),
        );
        Route::announce(&mut bytes, &attributes.to_bytes(), &kept, &self.dialect())
            .expect("sendable");
        Route::withdraw(&mut bytes, &gone, &self.dialect());
        self.write(&bytes);
    }
}
