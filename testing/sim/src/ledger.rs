//! Every announcement that a peer has written, numbered in order.
//!
//! The number travels with the route as a large community, so whatever a client or the log holds
//! says who announced it and when.

use bgp::{AsPath, Attributes, Family, Origin, Prefix};

use crate::{
    plan::{Profile, Role},
    reflector::{self, REFLECTOR},
    time::{Dice, Time},
};

const MARK: u32 = 4_200_000_000;

/// Names one announcement. A source's later announcements have higher versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Version(pub(crate) u32);

impl Version {
    pub(crate) fn of(attributes: &Attributes) -> Option<Version> {
        match attributes.large_communities[..] {
            [[MARK, version, 0]] => Some(Version(version)),
            _ => None,
        }
    }
}

pub(crate) struct Announcement {
    pub(crate) source: usize,
    pub(crate) path_id: u32,
    pub(crate) written: Time,
    pub(crate) attributes: Attributes,
    /// The same attributes, for the reference speaker.
    pub(crate) route: reference::Attributes,
}

impl Announcement {
    /// Whether import refuses it as a path from `source` to `prefix`.
    pub(crate) fn is_rejected(&self, source: &Profile, prefix: Prefix) -> bool {
        REFLECTOR.rejects(&self.route, &reflector::neighbour(source, prefix))
    }
}

#[derive(Default)]
pub(crate) struct Ledger(Vec<Announcement>);

impl Ledger {
    pub(crate) fn add(
        &mut self,
        (source, profile): (usize, &Profile),
        path_id: u32,
        written: Time,
        mut attributes: Attributes,
    ) -> Version {
        let version = self.0.len() as u32;
        attributes.large_communities = vec![[MARK, version, 0]];
        self.0.push(Announcement {
            source,
            path_id,
            written,
            route: reflector::taken_in(profile, attributes.clone()),
            attributes,
        });
        Version(version)
    }

    pub(crate) fn contains(&self, version: Version) -> bool {
        (version.0 as usize) < self.0.len()
    }
}

impl std::ops::Index<Version> for Ledger {
    type Output = Announcement;

    fn index(&self, version: Version) -> &Announcement {
        &self.0[version.0 as usize]
    }
}

/// Attributes from so few choices that every step of the decision process gets its ties.
pub(crate) fn draw_attributes(peer: &Profile, family: Family, dice: &mut Dice) -> Attributes {
    let mut attributes = Attributes::new(peer.next_hop(family));
    let neighbour = match peer.role {
        Role::External => peer.asn,
        _ => dice.pick(&[64_500, 64_501]),
    };
    let further = 64_600..64_600 + dice.pick(&[1, 1, 1, 2]);
    attributes.as_path = AsPath::sequence([neighbour].into_iter().chain(further));
    attributes.origin = dice.pick(&[Origin::Igp, Origin::Igp, Origin::Igp, Origin::Incomplete]);
    attributes.med = dice.pick(&[None, Some(5), Some(10)]);
    if peer.role != Role::External {
        attributes.local_pref = Some(dice.pick(&[90, 100, 100, 100, 110]));
    }
    attributes.communities = (1..dice.pick(&[1, 3, 30])).collect();
    if peer.extras.has_targets {
        crate::memberships::draw_targets(&mut attributes, dice);
    }
    if peer.extras.varies {
        crate::backbone::vary(&mut attributes, peer, dice);
    }
    attributes
}
