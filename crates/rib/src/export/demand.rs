//! Whether a step of a backlog is encoded for many peers, or only for the one that asks.
//!
//! The first costs several times the second. So the first peer is served alone, and a lone one never
//! pays for other VPNs. No answer rests on the choice.

use std::net::IpAddr;

use bgp::ByFamily;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use ids::LogIndex;
use smallvec::SmallVec;

use super::{
    adj_rib_out::View,
    cache::{Name, Takers, Verdict},
    pull::{Lane, Past, Pull},
    source::Scope,
    steps::{Steps, Work},
};
use crate::{
    Position, Span,
    limits::{BUDGET_PER_ROUTE, IDLE_TRIMS, LOAD_WORK_BYTES, LOADED_ROUTES},
    loc_rib::Deferral,
};

/// So many peers ask for a step before it is encoded for all.
const LONE_ASKERS: u32 = 1;
/// So many peers with a backlog wait while their table is loaded.
const CROWD: usize = 8;
/// In a load, backlogs get so many times the work that the new routes have taken.
const LOAD_SHARES: usize = 4;
/// A crowd waits for so many trims at most, which is 30 s, and from then on in every other.
const MOST_WAITED_TRIMS: u32 = 120;

#[derive(Default)]
pub(super) struct Demand {
    steps: HashMap<Name, Asked, FixedState>,
    /// The sizes of the tables, if a peer has lately had a backlog.
    routes: ByFamily<Option<usize>>,
    /// Since the last trim, and between the two before.
    lately: [Spell; 2],
    waited_trims: u32,
    /// Up to this size, first tables are cheap, and the chain can bring what changes meanwhile.
    small_routes: usize,
    /// A load counts as over after so many more trims.
    loading_trims: u64,
}

#[derive(Default)]
struct Spell {
    gained_routes: isize,
    /// Those that had a backlog, up to a crowd.
    peers: Vec<IpAddr>,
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
        let suits_many =
            matches!(name.scope, Scope::Past(_)) || name.from == LogIndex(0) && !name.has_holes;
        if suits_many && self.has_crowd() {
            return true;
        }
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

    #[inline]
    pub(super) fn note_size(&mut self, family: bgp::Family, routes: usize) {
        let before = self.routes[family].replace(routes).unwrap_or(routes);
        self.lately[0].gained_routes += routes as isize - before as isize;
    }

    pub(super) fn note_backlog(&mut self, peer: IpAddr) {
        let peers = &mut self.lately[0].peers;
        if peers.len() < CROWD && !peers.contains(&peer) {
            peers.push(peer);
        }
    }

    #[inline]
    fn has_crowd(&self) -> bool {
        self.lately.iter().any(|it| it.peers.len() == CROWD)
    }

    #[inline]
    fn is_growing(&self) -> bool {
        (self.lately.iter()).any(|it| it.gained_routes >= LOADED_ROUTES as isize)
    }

    /// Whether the tables have lately grown fast. New routes do not merge, so a peer gains nothing by leaving the chain.
    #[inline]
    pub(super) fn is_loading(&self) -> bool {
        self.loading_trims > 0
    }

    /// Whether backlogs wait, as a crowd has them and large tables are growing fast. Each page would be out of date
    /// before a second peer had it. Afterwards all set out together, and share every step.
    #[inline]
    pub(super) fn must_wait(&self) -> bool {
        self.has_crowd()
            && self.is_growing()
            && self.routes.iter().flatten().sum::<usize>() > self.small_routes
            && self.waited_trims < MOST_WAITED_TRIMS
    }

    pub(super) fn trim(&mut self, budget_bytes: usize) {
        self.small_routes = budget_bytes / BUDGET_PER_ROUTE;
        self.loading_trims = match self.is_growing() {
            true => IDLE_TRIMS,
            false => self.loading_trims.saturating_sub(1),
        };
        self.waited_trims = match self.must_wait() {
            true => self.waited_trims + 1,
            false => self.waited_trims.saturating_sub(1),
        };
        self.lately[1] = std::mem::take(&mut self.lately[0]);
        if self.lately[1].peers.is_empty() {
            self.routes = ByFamily::default();
        }
        self.steps.retain(|_, asked| {
            asked.idle_trims += 1;
            asked.idle_trims <= IDLE_TRIMS / 2
        });
        self.steps.shrink_to(2 * self.steps.len());
    }
}

impl Steps {
    /// A first table that is sent more slowly than the tables grow does not end before the load. Its view then pins
    /// an old value for every route, and the whole table is encoded once more. So this follows the pace of the load.
    #[inline]
    pub(super) fn bulk_bytes_in_a_load(&self) -> usize {
        let bytes = LOAD_SHARES * self.spent_bytes[Work::Urgent as usize];
        usize::from(self.demand.is_growing()) * bytes.min(LOAD_WORK_BYTES)
    }
}

impl Pull<'_> {
    /// Drops those views of a backlog that [must wait](Demand::must_wait).
    #[inline]
    pub(super) fn wait_out_load(&mut self, lane: &Lane<'_>, views: &mut Vec<View>) {
        let demand = &mut self.steps.demand;
        demand.note_size(lane.adj_rib_out.family, lane.source.routes());
        if views.is_empty() {
            return;
        }
        demand.note_backlog(self.peer.address);
        if demand.must_wait() {
            // A change of filter is the peer's own, and little work.
            views.retain(|&it| {
                self.past(lane, it)
                    .filtering
                    .is_some_and(|it| it.before.is_some())
            });
        }
    }

    /// Brings the first page of these spans of one view to a target or the present, by a step that serves *every* view. A flood
    /// leaves each peer behind at an index of its own, and they would otherwise share nothing. Returns where the page ends.
    pub(super) fn take_common_page(
        &mut self,
        lane: &mut Lane<'_>,
        past: &Past,
        (spans, scope): (&[Span], Scope),
        work: Work,
    ) -> Option<Position> {
        let (source, view, target) = (lane.source, past.view, scope.target());
        (lane.adj_rib_out.family.is_constrained() && !self.steps.demand.must_wait())
            .then_some(())?;
        let (page, mut changed) = source.busy_page(spans[0].start, view.complete_at())?;
        let is_plain = |index| source.skips(page, index, lane.now.index) == 0;
        [view.complete_at(), view.index]
            .into_iter()
            .all(is_plain)
            .then_some(())?;
        // Indexes after the last change share one name.
        let named = |index: Option<LogIndex>| index.unwrap_or_default().min(changed);
        let deferral = Deferral {
            held: named(view.defers_withdrawals().then_some(view.index)),
            target: named(target),
        };
        // Later changes leave a step to a target as it is, but for a move: that withdraws its route by itself.
        if target.is_some() && !source.has_moves(page, deferral.target) {
            changed = deferral.target;
        }
        let mut step = lane.step(
            past,
            (Scope::Past(deferral), Takers::Filtered),
            std::slice::from_ref(&page),
            changed,
        );
        (step.name.from, step.name.deferred_from) = (LogIndex(u64::MAX), LogIndex(0));
        // What the table has learned from another node since may split a period.
        step.name.skips = source.merges();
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
        let spans = SmallVec::<[Span; 2]>::from_iter(spans.iter().map_while(|it| it.within(page)));
        let filter = lane.filters.get(lane.now.filter);
        (self.send_chosen(&all, filter, (&spans, view.complete_at()))).then_some(())?;
        #[cfg(test)]
        self.steps
            .ways_taken
            .push(match (view.defers_withdrawals(), target) {
                (false, None) => "common pages",
                (false, Some(_)) => "common pages to a target",
                (true, None) => "common pages from a target",
                (true, Some(_)) => "common pages between targets",
            });
        self.arrive(lane, spans, view, scope);
        Some(page.end)
    }
}
