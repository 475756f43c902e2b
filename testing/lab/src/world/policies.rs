//! Export policies that really differ: each passes the routes of some regions, and every second one edits them.

use rand::prelude::*;
use rand::seq::index;
use rig::{Action, Policy, Term};

use crate::bgp::Attributes;
use crate::reflector::{ASN, CUSTOMER, community};

/// Regions are numbered from 1. A route without one has 0.
pub(super) const REGIONS: u8 = 255;
/// `ASN:REGION + n` marks the routes of region `n`.
const REGION: u16 = 10_000;
/// Policy `n` adds `ASN:EDITOR + n`, if it edits.
const EDITOR: u16 = 20_000;
/// What it sets on customers' routes.
const CUSTOMER_PREFERENCE: u32 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ExportPolicy {
    /// One bit for each region that passes.
    regions: [u64; 4],
    /// Its number, if it edits.
    pub(crate) editor: Option<u16>,
}

impl ExportPolicy {
    pub(crate) const NONE: Self = Self {
        regions: [u64::MAX; 4],
        editor: None,
    };

    /// It lists the regions to accept or those to reject, whichever are fewer.
    pub(crate) fn new(number: u16, passed_share: f64) -> Self {
        let listed = (passed_share.min(1.0 - passed_share) * f64::from(REGIONS)).ceil();
        let mut regions = [if passed_share > 0.5 { u64::MAX } else { 0 }; 4];
        let mut rng = StdRng::seed_from_u64(number.into());
        for at in index::sample(&mut rng, REGIONS.into(), listed as usize) {
            regions[(at + 1) / 64] ^= 1 << ((at + 1) % 64);
        }
        let editor = Some(number).filter(|it| it % 2 == 1);
        Self { regions, editor }
    }

    #[inline]
    pub(crate) fn passes(&self, region: u8) -> bool {
        self.regions[usize::from(region / 64)] >> (region % 64) & 1 == 1
    }

    /// The same, for the program under test.
    pub(crate) fn written(&self) -> Policy {
        let action = |accepts| {
            if accepts {
                Action::Accept
            } else {
                Action::Reject
            }
        };
        let listed = (1..=REGIONS).filter(|&it| self.passes(it) != self.passes(0));
        let filter = Term {
            communities: Vec::from_iter(listed.map(|it| (ASN as u16, REGION + u16::from(it)))),
            action: Some(action(!self.passes(0))),
            ..Term::default()
        };
        let edits = self.editor.map(|number| {
            let prefer = Term {
                communities: vec![(ASN as u16, CUSTOMER)],
                local_pref: Some(CUSTOMER_PREFERENCE),
                ..Term::default()
            };
            let sign = Term {
                add_community: Some((ASN as u16, EDITOR + number)),
                ..Term::default()
            };
            [prefer, sign]
        });
        Policy {
            terms: edits.into_iter().flatten().chain([filter]).collect(),
            default: action(self.passes(0)),
        }
    }

    /// The policy by which some received attributes claim to have been edited.
    pub(crate) fn editor_of(received: &Attributes) -> Option<u16> {
        number_in(received, EDITOR, u16::MAX - EDITOR)
    }

    pub(crate) fn edit(editor: u16, route: &mut Attributes) {
        if route.communities.contains(&community(CUSTOMER)) {
            route.local_pref = Some(CUSTOMER_PREFERENCE);
        }
        route.communities.push(community(EDITOR + editor));
        route.sort_communities();
    }
}

pub(super) fn community_of(region: u8) -> u32 {
    community(REGION + u16::from(region))
}

pub(super) fn region_of(sent: &Attributes) -> u8 {
    number_in(sent, REGION, REGIONS.into()).map_or(0, |it| it as u8)
}

/// The `n` of a community `ASN:base + n`.
fn number_in(route: &Attributes, base: u16, most: u16) -> Option<u16> {
    let mut numbers = (route.communities.iter()).map(|it| it.wrapping_sub(community(base)));
    numbers.find(|&it| it <= most.into()).map(|it| it as u16)
}
