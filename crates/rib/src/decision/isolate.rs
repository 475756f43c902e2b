//! The decision process under guard, and the search for the path that makes it fail (I13).
//!
//! That path is quarantined, so the route goes to the best of the others.

use guard::{Bug, Cost, Incident, Pace, Stage};

use super::{path_ids::PathIds, paths::Candidate, ranker::Ranker, store::Store};
use crate::family::TableFormat;

/// A choice among more paths than this can take milliseconds.
const MANY_PATHS: usize = 1024;

/// Runs a choice among `paths`, which may change only the buffers of the store and the ranker.
#[inline]
pub(super) fn choose<P, T>(paths: &[Candidate<P>], choice: impl FnOnce() -> T) -> Result<T, Bug> {
    guard::run(|| {
        if paths.len() > MANY_PATHS {
            guard::expect(Pace::Slow);
        }
        choice()
    })
}

/// Quarantines one of `paths`, among which a choice has failed, unless that was a false alarm.
#[cold]
pub(super) fn blame<F: TableFormat>(
    bug: Bug,
    key: &F::Key,
    paths: &[Candidate<F::Payload>],
    store: &mut Store,
    mut ranker: Option<&mut Ranker>,
    ids: Option<&PathIds>,
) {
    renew(&bug, store, &mut ranker);
    let mut fails = |paths: &[Candidate<F::Payload>]| {
        let tried = choose(paths, || match &mut ranker {
            Some(ranker) => _ = ranker.choose(store, paths, ids),
            None => _ = store.choose(paths),
        });
        tried
            .map_err(|bug| renew(&bug, store, &mut ranker))
            .is_err()
    };
    if bug.is_interruption() && !fails(paths) {
        return;
    }
    // A path without a rival skips most steps, so each is tried against a copy of itself, which implicates no other.
    let alone = paths.iter().position(|&path| {
        let mut twin = path;
        twin.path_id ^= 1;
        fails(&[path, twin])
    });
    let culprit = alone.unwrap_or_else(|| guard::first_to_fail(paths, fails));
    let Some(culprit) = paths.get(culprit).map(|path| store.path(path)) else {
        panic!("the decision process fails without any path: {bug}");
    };
    let (peer, cost) = (culprit.source, Cost::quarantine_of(culprit.attrs));
    store.suspects.note(Incident {
        peer,
        prefix: Some(key.to_string()),
        stage: Stage::Choose,
        bug,
        cost,
    });
}

fn renew(bug: &Bug, store: &mut Store, ranker: &mut Option<&mut Ranker>) {
    bug.renew(&mut store.contenders);
    if let Some(ranker) = ranker {
        ranker.renew(bug);
    }
}
