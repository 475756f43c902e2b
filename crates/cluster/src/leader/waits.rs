//! The waits after which sessions, or a whole generation, are given up.
//!
//! They go through the log second by second, so each leader carries on where the last one stopped.
//! Time without a leader does not count, as nobody can say who was heard then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ids::{LogIndex, NodeId};

use super::view::View;
use crate::faults::Fault;
use crate::health::Verdict;
use crate::map::Slot;
use crate::raft::state::{Command, State, Wait};
use crate::timing::clock::Moment;
use crate::timing::{GIVE_UP_AFTER, RETRY_AFTER};

/// How long each wait had lasted at some moment. None until this leader has the whole log.
#[derive(Default)]
pub(super) struct Waits(Option<BTreeMap<Wait, (Duration, Moment)>>);

impl Waits {
    /// Ends the waits that are over, and begins new ones.
    pub(super) fn follow(&mut self, view: &View, verdict: &Verdict) {
        let (state, now) = (view.state, view.local.now());
        let inherit = |(&wait, &seconds): (_, &u64)| (wait, (Duration::from_secs(seconds), now));
        let before = (self.0.take()).unwrap_or_else(|| state.waits.iter().map(inherit).collect());
        let (mut going_on, mut heard) = (BTreeSet::new(), BTreeSet::new());
        for (node, down_at) in absent_owners(state) {
            let owned = state.map.slots.iter().filter(|slot| slot.owner == node);
            going_on.insert(Wait::Copy(down_at));
            if owned
                .flat_map(Slot::copies)
                .any(|it| verdict.audible.contains(&it))
            {
                heard.insert(Wait::Copy(down_at));
            }
        }
        let has_table = view.followers.iter().any(|(_, it)| {
            it.ack.as_ref().is_some_and(|ack| ack.table_complete)
                && now.since(it.heard) < view.local.clock.timing().dead_after()
        });
        going_on.extend((!has_table).then_some(Wait::Table));
        let timed = |&wait: &Wait| {
            (
                wait,
                before.get(&wait).copied().unwrap_or((Duration::ZERO, now)),
            )
        };
        self.0 = Some(going_on.difference(&heard).map(timed).collect());
    }

    fn lengths(&self, now: Moment) -> impl Iterator<Item = (Wait, Duration)> {
        (self.0.iter().flatten()).map(move |(&wait, &(lasted, at))| (wait, lasted + now.since(at)))
    }

    pub(super) fn is_over(&self, wait: Wait, view: &View) -> bool {
        let mut lengths = self.lengths(view.local.now());
        lengths.any(|(it, lasted)| it == wait && lasted >= limit(wait, view.state))
    }

    /// The entry that tells later leaders, if the log is a second behind.
    pub(super) fn news(&self, view: &View) -> Option<Command> {
        let lengths = self.lengths(view.local.now());
        // A new leader has yet to hear anybody, so it always has some of the time left.
        let most = |wait| limit(wait, view.state) - RETRY_AFTER;
        let seconds = lengths.map(|(wait, it)| (wait, it.min(most(wait)).as_secs()));
        let all = BTreeMap::from_iter(seconds.filter(|&(_, it)| it > 0));
        (all != view.state.waits).then_some(Command::Waited(all))
    }
}

/// A last copy that still ran was taken out only for the others' sake, so it is given twice as long.
fn limit(wait: Wait, state: &State) -> Duration {
    let ran = absent_owners(state).any(|(node, down_at)| {
        let fault = state.map.nodes.get(&node).and_then(|it| it.fault);
        wait == Wait::Copy(down_at) && matches!(fault, Some(Fault::BadLinks | Fault::WorkerStuck))
    });
    GIVE_UP_AFTER * (1 + u32::from(ran))
}

/// The owners of slots that are out of service, with the entries that took them out. None if all are.
pub(super) fn absent_owners(state: &State) -> impl Iterator<Item = (NodeId, LogIndex)> {
    let map = &state.map;
    let is_absent = |node| {
        map.tenure(node).is_none()
            && map.in_service().next().is_some()
            && map.slots.iter().any(|slot| slot.owner == node)
    };
    let details = state
        .details
        .iter()
        .filter(move |(node, _)| is_absent(**node));
    details.map(|(&node, it)| (node, it.down_at))
}
