//! The quarantine, on its way from one generation to the next in a process that outlives the first.
//!
//! To bring back what has been released would be worse than to lose it, which only lets a contained
//! bug strike again. So a release edits the record, and a member that has missed any edit brings nothing.

use guard::Quarantine;

use crate::safety::state::State;
use crate::settings::Stamp;
use crate::timing::RETRY_AFTER;
use crate::timing::clock::Moment;

pub(super) struct Legacy {
    generation: u64,
    stamp: Stamp,
    quarantine: Quarantine,
    next_try: Moment,
}

impl Legacy {
    /// What a member takes with it as it leaves a generation.
    pub(super) fn of(state: &State) -> Option<Legacy> {
        (!state.map.quarantine.is_empty()).then(|| Legacy {
            generation: state.map.generation,
            stamp: state.stamp,
            quarantine: Quarantine::clone(&state.map.quarantine),
            next_try: Moment::default(),
        })
    }

    /// What to add to the quarantine of the generation that the member is in now.
    pub(super) fn poll(
        legacy: &mut Option<Legacy>,
        state: Option<&State>,
        now: Moment,
    ) -> Option<Quarantine> {
        let state = state?;
        let (map, rank) = (&state.map, |it: Stamp| (it.generations, it.edits));
        legacy.take_if(|it| {
            it.generation == map.generation
                || rank(it.stamp) < rank(state.founded_on)
                || map.quarantine.releases() > 0
                || map.quarantine.covers(&it.quarantine)
        });
        let due = legacy.as_mut().filter(|it| now >= it.next_try)?;
        due.next_try = now + RETRY_AFTER;
        Some(due.quarantine.clone())
    }
}
