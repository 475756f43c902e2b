//! Whether a step of a backlog is encoded for many peers, or only for the one that asks.
//!
//! The first costs several times the second. So the first peer is served alone, and a lone one never
//! pays for other VPNs. No answer rests on the choice.

use std::net::IpAddr;

use bgp::ByFamily;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use ids::LogIndex;

use super::{
    cache::{Name, Takers, Verdict},
    pull::{Lane, Past, Pull},
    source::Scope,
    steps::Work,
};
use crate::{
    Position, Span,
    limits::{IDLE_TRIMS, LOADED_ROUTES},
};

/// So many peers ask for a step before it is encoded for all.
const LONE_ASKERS: u32 = 1;
/// So many peers with a backlog wait while their table is loaded.
const CROWD: usize = 8;
/// They wait for so many trims at most, which is 10 s, and from then on in every other.
const MOST_WAITED_TRIMS: u32 = 40;

#[derive(Default)]
pub(super) struct Demand {
    steps: HashMap<Name, Asked, FixedState>,
    loads: ByFamily<Load>,
}

#[derive(Default)]
struct Load {
    /// The size of the table at the first and the last backlog since a trim, and some of their peers.
    routes: Option<[usize; 2]>,
    peers: Vec<IpAddr>,
    was_waited_for: bool,
    waited_trims: u32,
}

impl Load {
    fn is_under_way(&self) -> bool {
        self.peers.len() == CROWD
            && self
                .routes
                .is_some_and(|[first, last]| last >= first + LOADED_ROUTES)
    }
}

struct Asked {
    changed: LogIndex,
    last_peer: IpAddr,
    peers: u32,
    idle_trims: u64,
}

impl Demand {
    /// Notes that a peer needs a step whose routes last changed at `changed`.
    pub(super) fn is_high(&mut self, name: &Name, changed: LogIndex, peer: IpAddr) -> bool {
        let first = || Asked {
            changed,
            last_peer: peer,
            peers: 1,
            idle_trims: 0,
        };
        let asked = self.steps.entry(name.ending_at(0)).or_insert_with(first);
        // Only changes from one view are of use when they are out of date, as peers follow each other through those.
        if asked.changed != changed && name.scope != Scope::Changed {
            *asked = first();
        }
        asked.peers += u32::from(std::mem::replace(&mut asked.last_peer, peer) != peer);
        asked.idle_trims = 0;
        asked.peers > LONE_ASKERS
    }

    /// Whether a peer's backlog waits, as it is one of a crowd's, and its table of so many `routes` is growing fast. Each page
    /// would be out of date before a second peer had it. Afterwards all set out together, and share every step.
    pub(super) fn must_wait(&mut self, family: bgp::Family, routes: usize, peer: IpAddr) -> bool {
        let load = &mut self.loads[family];
        load.routes.get_or_insert([routes; 2])[1] = routes;
        if load.peers.len() < CROWD && !load.peers.contains(&peer) {
            load.peers.push(peer);
        }
        (load.was_waited_for || load.is_under_way()) && load.waited_trims < MOST_WAITED_TRIMS
    }

    pub(super) fn trim(&mut self) {
        for load in self.loads.iter_mut() {
            let has_waited = (load.was_waited_for || load.is_under_way())
                && load.waited_trims < MOST_WAITED_TRIMS;
            *load = Load {
                was_waited_for: load.is_under_way(),
                waited_trims: (load.waited_trims).saturating_add_signed(if has_waited {
                    1
                } else {
                    -1
                }),
                ..Load::default()
            };
        }
        self.steps.retain(|_, asked| {
            asked.idle_trims += 1;
            asked.idle_trims <= IDLE_TRIMS / 2
        });
        self.steps.shrink_to(2 * self.steps.len());
    }
}

impl Pull<'_> {
    /// Brings the first page of these spans of one view to the present, by a step that serves *every* view. A flood leaves
    /// each peer behind at an index of its own, and they would otherwise share nothing. Returns where the page ends.
    pub(super) fn take_common_page(
        &mut self,
        lane: &mut Lane<'_>,
        past: &Past,
        spans: &[Span],
        work: Work,
    ) -> Option<Position> {
        let (page, changed) = lane.source.busy_page(spans[0].start, past.view.index)?;
        let mut step = lane.step(
            past,
            (Scope::Past, Takers::Filtered),
            std::slice::from_ref(&page),
            changed,
        );
        (step.name.skips == 0).then_some(())?;
        // What the table has learned from another node since may split a period.
        (step.name.from, step.name.skips) = (LogIndex(u64::MAX), lane.source.merges());
        let verdict = self.steps.cached(&step).or_else(|| {
            let is_due = self.steps.may_spend(work)
                && self
                    .steps
                    .demand
                    .is_high(&step.name, changed, self.peer.address);
            is_due.then(|| self.steps.encode(&step, work))?
        });
        let Verdict::Choose(all) = verdict? else {
            return None;
        };
        let spans = Vec::from_iter(spans.iter().map_while(|it| it.within(page)));
        let filter = lane.filters.get(lane.now.filter);
        (self.send_chosen(&all, filter, (&spans, past.view.index))).then_some(())?;
        (spans.into_iter()).for_each(|span| lane.holds.ranges.set(span, lane.now));
        lane.holds.moved_up_to = LogIndex(0);
        Some(page.end)
    }
}
