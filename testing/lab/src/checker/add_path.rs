//! Replaying a client that takes two paths (RFC 7911).
//!
//! It must end with the best two, less those that it may not see. On the way no source's path may go back,
//! none may come early or twice, and the prefix may have no gap. Which two it holds meanwhile is not judged.

use std::sync::Arc;

use foldhash::HashSet;

use super::decoded::{DecodedTrace, DecodedUpdate};
use super::order::{CutId, Cuts};
use super::{Evidence, Replay};
use crate::reflector::View;
use crate::report::Violation;
use crate::world::{NOTHING, Peer, PrefixId, Version};

/// The lab takes no larger ones.
pub(super) type PathId = u16;

const PAGE: usize = 256;

/// The ids under which a client holds each prefix's best path and second, from one phase to the next.
/// Clients share the pages that are equal.
pub(crate) struct PathIds(Vec<Arc<[[PathId; 2]]>>);

/// What a client holds of one prefix. New paths come before the old ones go, so there may be more than two.
#[derive(Clone, Copy)]
pub(super) struct Paths {
    ids: [PathId; 4],
    pub(super) versions: [Version; 4],
}

pub(super) struct TwoPaths<'a> {
    cuts: Cuts<'a>,
    table: Vec<(Paths, CutId)>,
    pages: HashSet<Arc<[[PathId; 2]]>>,
}

impl Paths {
    const NONE: Self = Self {
        ids: [0; 4],
        versions: [NOTHING; 4],
    };

    /// Returns what was held under that id, or None if there is no room.
    #[inline]
    pub(super) fn set(&mut self, id: PathId, version: Version) -> Option<Version> {
        let held = (0..4).find(|&at| self.ids[at] == id && self.versions[at] != NOTHING);
        let at = held.or_else(|| self.versions.iter().position(|&it| it == NOTHING))?;
        self.ids[at] = id;
        Some(std::mem::replace(&mut self.versions[at], version))
    }

    /// The ids of these two, if it holds them and no others.
    #[inline]
    fn ids_of(&self, two: [Version; 2]) -> Option<[PathId; 2]> {
        let count = |all: &[Version]| all.iter().filter(|&&it| it != NOTHING).count();
        let id = |version| match version {
            NOTHING => Some(0),
            _ => Some(self.ids[self.versions.iter().position(|&it| it == version)?]),
        };
        (count(&self.versions) == count(&two)).then_some([id(two[0])?, id(two[1])?])
    }
}

impl Evidence<'_> {
    /// What a client held of each prefix before the phase.
    pub(super) fn paths_before(&self, peer: &Peer) -> impl Fn(PrefixId) -> Paths {
        let (view, ids) = (View::of(peer), self.world.path_ids.get(&peer.id));
        move |prefix| {
            let mut paths = Paths::NONE;
            let page = ids.and_then(|it| it.0.get(prefix as usize / PAGE));
            if let Some(ids) = page.and_then(|it| it.get(prefix as usize % PAGE)) {
                let versions = self.ledger.two_before(prefix).map(|it| it.seen_by(view));
                paths.ids[..2].copy_from_slice(ids);
                paths.versions[..2].copy_from_slice(&versions);
            }
            paths
        }
    }
}

impl Replay<'_> {
    pub(super) fn run_with_two_paths(&mut self, peer: &Peer, traces: &[DecodedTrace]) {
        let (evidence, view) = (self.evidence, View::of(peer));
        let mut state = self.two_paths.take().unwrap_or_else(|| TwoPaths {
            cuts: Cuts::new(evidence.world, evidence.ledger, true),
            table: Vec::new(),
            pages: HashSet::default(),
        });
        let (before, mut violation) = (evidence.paths_before(peer), None);
        for (n, part) in traces.iter().enumerate() {
            if n == 0 || part.trace.began {
                let first = |it| {
                    (
                        if part.trace.began {
                            Paths::NONE
                        } else {
                            before(it)
                        },
                        it,
                    )
                };
                state.table.clear();
                (state.table).extend((0..evidence.ledger.before.len() as PrefixId).map(first));
            }
            part.in_batches(|batch| {
                (state.cuts).fetch(batch, |prefix| state.table[prefix as usize].1);
                for &(at_us, update) in batch {
                    self.verdict.advertisements += update.size() as u64;
                    self.take_paths(&mut state, (peer, view), (at_us, update), &mut violation);
                }
            });
        }
        self.verdict.violations.extend(violation);
        match evidence.compare_two_paths(&mut state, peer) {
            Ok(ids) => self.verdict.path_ids.push((peer.id, ids)),
            Err(wrong) => self.verdict.unconverged.push(wrong),
        }
        self.two_paths = Some(state);
    }

    #[inline]
    fn take_paths(
        &mut self,
        TwoPaths { cuts, table, .. }: &mut TwoPaths,
        (peer, view): (&Peer, View),
        (at_us, update): (u64, &DecodedUpdate),
        violation: &mut Option<Violation>,
    ) {
        if violation.is_none() {
            *violation = self.check_form(peer, view, update).err();
        }
        for (prefix, id, told) in update.paths() {
            let (paths, cut) = &mut table[prefix as usize];
            let Some(held) = paths.set(id, told) else {
                violation.get_or_insert_with(|| {
                    let story = self.evidence.story(prefix);
                    Violation::new("P3", format!("{} got five paths; {story}", peer.address))
                });
                continue;
            };
            if held == told {
                self.note_needless(prefix, told, at_us);
            } else if violation.is_none()
                && (told != NOTHING
                    || paths.versions == Paths::NONE.versions
                        && !cuts.may_be_hidden(prefix, *cut, view))
            {
                match cuts.explain(prefix, *cut, told, at_us) {
                    Ok(next) => *cut = next,
                    Err(wrong) => {
                        *violation = Some(self.blame(peer, prefix, [held, told], at_us, wrong));
                    }
                }
            }
        }
    }
}

impl Evidence<'_> {
    fn compare_two_paths(&self, state: &mut TwoPaths, peer: &Peer) -> Result<PathIds, Violation> {
        let view = View::of(peer);
        let (mut all, mut page) = (Vec::new(), Vec::new());
        for (first, some) in (0..).step_by(PAGE).zip(state.table.chunks(PAGE)) {
            page.clear();
            for (prefix, (paths, _)) in (first..).zip(some) {
                let right = self.ledger.two_after(prefix).map(|it| it.seen_by(view));
                page.push(paths.ids_of(right).ok_or_else(|| {
                    let held = paths.versions.map(|it| self.world.describe(it));
                    let right = right.map(|it| self.world.describe(it));
                    let (address, story) = (peer.address, self.story(prefix));
                    Violation::new(
                        "P3",
                        format!("{address} holds {held:?}, not {right:?}; {story}"),
                    )
                })?);
            }
            all.push(state.pages.get(&page[..]).cloned().unwrap_or_else(|| {
                let page = Arc::from(&page[..]);
                state.pages.insert(Arc::clone(&page));
                page
            }));
        }
        Ok(PathIds(all))
    }
}
