//! `gap` for the peers from which some paths are hidden: I8 is about what each peer sees.
//!
//! What a source has written about a path may be in effect from then until something later about that
//! path is acknowledged. A peer may lose a prefix only if, at some time since its route was announced,
//! no path was sure to be there for it that was also sure to beat all that are hidden from it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use bgp::{Nlri, Prefix};

use super::{Verdict, require};
use crate::{
    ledger::{Ledger, Version},
    time::Time,
};

/// The least and the most that import gives a path without LOCAL_PREF.
const PREFERENCES: [u32; 2] = [90, 110];

#[derive(Clone, Copy, Debug)]
struct State {
    /// None if the path is withdrawn, refused or perhaps lost.
    version: Option<Version>,
    from: Time,
    until: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Hidden {
    /// The sources that may be drained, so that their paths lose to any.
    pub(crate) drained: BTreeSet<usize>,
    /// For each source and path id, in the order in which they were written.
    states: BTreeMap<Prefix, BTreeMap<(usize, u32), Vec<State>>>,
    /// For each source, where a state ends in its stream, and the state's path and number.
    unsaved: BTreeMap<usize, Vec<(usize, Nlri, usize)>>,
}

impl Hidden {
    /// Without an `end` in the stream, the source cannot know when the change is saved.
    pub(crate) fn wrote(
        &mut self,
        source: usize,
        paths: &[Nlri],
        version: Option<Version>,
        end: Option<usize>,
        now: Time,
    ) {
        let state = |version, from| State {
            version,
            from,
            until: None,
        };
        for &nlri in paths {
            let of_prefix = self.states.entry(nlri.prefix).or_default();
            let states = of_prefix.entry((source, nlri.path_id));
            let states = states.or_insert_with(|| vec![state(None, Time::ZERO)]);
            let unsaved = self.unsaved.entry(source).or_default();
            unsaved.extend(end.map(|end| (end, nlri, states.len())));
            states.push(state(version, now));
        }
    }

    pub(super) fn acked(&mut self, source: usize, acked: usize, now: Time) {
        let unsaved = self.unsaved.entry(source).or_default();
        for (_, nlri, number) in unsaved.extract_if(.., |(end, ..)| *end <= acked) {
            let states = self.states.get_mut(&nlri.prefix);
            let states = states.and_then(|all| all.get_mut(&(source, nlri.path_id)));
            let earlier = states.expect("it was written")[..number].iter_mut().rev();
            (earlier.take_while(|state| state.until.is_none())).for_each(|s| s.until = Some(now));
        }
    }

    pub(super) fn disconnected(&mut self, source: usize) {
        self.unsaved.remove(&source);
    }

    pub(super) fn forget(&mut self, source: usize, now: Time) {
        let of_source = self.states.iter().flat_map(|(&prefix, all)| {
            let ids = all.range((source, 0)..=(source, u32::MAX));
            ids.map(move |(&(_, path_id), _)| Nlri { prefix, path_id })
        });
        self.wrote(source, &Vec::from_iter(of_source), None, None, now);
    }

    pub(super) fn withdrawal_read(
        &self,
        peer: usize,
        prefix: Prefix,
        written: Time,
        ledger: &Ledger,
        is_sent: impl Fn(Version) -> bool,
    ) -> Verdict {
        let recent = |states: &Vec<State>| {
            let is_recent = |state: &&State| state.until.is_none_or(|until| until >= written);
            Vec::from_iter(states.iter().rev().take_while(is_recent).copied())
        };
        let paths: Vec<Vec<State>> = self.states[&prefix].values().map(recent).collect();
        let merit = |version: Version, preference: u32| {
            let attributes = &ledger[version].attributes;
            let preference = Reverse(attributes.local_pref.unwrap_or(preference));
            let length: usize = (ledger[version].route.as_path.iter())
                .map(|it| it.members.len())
                .sum();
            (preference, length, attributes.origin as u8)
        };
        let worst = |version: Version| match self.drained.contains(&ledger[version].source) {
            true => (Reverse(0), usize::MAX, 0),
            false => merit(version, PREFERENCES[0]),
        };
        let may_be_bare = |at: Time| {
            let holds = move |s: &&State| s.from <= at && s.until.is_none_or(|until| until >= at);
            let worst_if_sure = |states: &Vec<State>| {
                let sent = |state: &State| state.version.filter(|&version| is_sent(version));
                let possible: Option<Vec<_>> = states.iter().filter(holds).map(sent).collect();
                possible?.into_iter().map(worst).max()
            };
            let Some(sure) = paths.iter().filter_map(worst_if_sure).min() else {
                return true;
            };
            let mut possible = paths
                .iter()
                .flatten()
                .filter(holds)
                .filter_map(|s| s.version);
            possible.any(|version| !is_sent(version) && merit(version, PREFERENCES[1]) <= sure)
        };
        let changes = paths.iter().flatten().map(|state| state.from);
        require!(
            changes.map(|at| at.max(written)).any(may_be_bare),
            "I8",
            "p{peer} lost {prefix}, though a saved path that it is sent has been best since {written:?}: {paths:?}"
        );
        Ok(())
    }
}
