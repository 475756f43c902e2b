//! The quarantine, on its way from one generation to the next in a process that outlives the first.
//!
//! To bring back what has been released would be worse than to lose it, which only lets a contained
//! bug strike again. So releases are in the record, and the log leaves out those that a member has missed.

use guard::Quarantine;

use crate::change::Change;
use crate::raft::state::State;
use crate::releases::Releases;
use crate::timing::RETRY_AFTER;
use crate::timing::clock::Moment;

pub(super) struct Legacy {
    generation: u64,
    seen: Releases,
    quarantine: Quarantine,
    next_try: Moment,
}

impl Legacy {
    /// What a member takes with it as it leaves a generation.
    pub(super) fn of(state: &State) -> Option<Legacy> {
        (!state.map.quarantine.is_empty()).then(|| Legacy {
            generation: state.map.generation,
            seen: state.releases.clone(),
            quarantine: Quarantine::clone(&state.map.quarantine),
            next_try: Moment::default(),
        })
    }

    /// What to add to the quarantine of the generation that the member is in now.
    pub(super) fn poll(
        legacy: &mut Option<Legacy>,
        state: Option<&State>,
        now: Moment,
    ) -> Option<Change> {
        let (state, due) = (state?, legacy.as_mut().filter(|it| now >= it.next_try)?);
        due.next_try = now + RETRY_AFTER;
        let (map, left) = (
            &state.map,
            state.releases.left_of(due.quarantine.clone(), &due.seen),
        );
        legacy.take_if(|it| {
            it.generation == map.generation
                || map.quarantine.is_full()
                || map.quarantine.covers(&left)
        });
        Some(Change::Inherit(left, legacy.as_ref()?.seen.clone()))
    }
}
