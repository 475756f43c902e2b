//! Recordings, decoded.
//!
//! Each distinct UPDATE is parsed once and compared, attribute by attribute, with what the
//! reference makes of the route that it claims to be. What remains is a [`DecodedUpdate`] of plain numbers,
//! which is cheap to apply to any number of clients.

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use reference::Form;

use super::add_path::PathId;
use crate::bgp::{Prefix, Update};
use crate::peers::{Messages, Recording, Trace};
use crate::reflector::REFLECTOR;
use crate::world::{ExportPolicy, NOTHING, PRIMARY, Path, PrefixId, Prefixes, Version, World};

const BATCH: usize = 64;

pub(crate) struct Decoded {
    updates: Vec<DecodedUpdate>,
    pub(crate) traces: Vec<Trace>,
}

/// What one UPDATE says.
pub(super) struct DecodedUpdate {
    /// First the withdrawn ones, then the announced. Under ADD-PATH the path id of each follows.
    prefixes: Prefixes,
    withdrawals: u16,
    size: u16,
    /// The export policy that has edited it.
    pub(super) editor: Option<u16>,
    pub(super) path: Path,
    /// For which kind of peer the attributes are.
    pub(super) form: Form,
    /// Why no peer may ever get this message.
    pub(super) flaw: Option<Box<str>>,
}

impl DecodedUpdate {
    pub(super) fn withdrawn(&self) -> &[PrefixId] {
        &self.prefixes[..self.withdrawals as usize]
    }

    pub(super) fn announced(&self) -> &[PrefixId] {
        &self.prefixes[self.withdrawals as usize..self.size()]
    }

    #[inline]
    pub(super) fn prefixes(&self) -> &[PrefixId] {
        &self.prefixes[..self.size()]
    }

    /// Under ADD-PATH, each prefix with its path id and what is now held under that.
    pub(super) fn paths(&self) -> impl Iterator<Item = (PrefixId, PathId, Version)> {
        let (prefixes, ids) = self.prefixes.split_at(self.size());
        (0..)
            .zip(prefixes.iter().zip(ids))
            .map(|(n, (&prefix, &id))| {
                (
                    prefix,
                    id as PathId,
                    if n < self.withdrawals {
                        NOTHING
                    } else {
                        self.path.version
                    },
                )
            })
    }

    /// How many prefixes it speaks of. An End-of-RIB has none.
    pub(super) fn size(&self) -> usize {
        self.size.into()
    }

    fn new(world: &World, messages: &Messages, number: u32, add_path: bool) -> Self {
        let (prefixes, path) = (Prefixes::new(), Path::nothing(PRIMARY));
        let mut update = Self {
            prefixes,
            withdrawals: 0,
            size: 0,
            editor: None,
            path,
            form: Form::Internal,
            flaw: None,
        };
        if let Err(flaw) = update.read(world, messages.get(number).unwrap_or_default(), add_path) {
            update.flaw = Some(format!("{flaw:#}").into());
        }
        update
    }

    fn read(&mut self, world: &World, message: &[u8], add_path: bool) -> Result<()> {
        let Update {
            withdrawn,
            announced,
            mut attributes,
            path_ids,
        } = Update::decode_as(message, add_path)
            .with_context(|| format!("a malformed UPDATE {message:02x?}"))?;
        let id = |prefix: &Prefix| {
            world
                .id_of(prefix)
                .with_context(|| format!("unknown {prefix}"))
        };
        self.prefixes = withdrawn
            .iter()
            .chain(&announced)
            .map(id)
            .collect::<Result<_>>()?;
        (self.withdrawals, self.size) = (withdrawn.len() as u16, self.prefixes.len() as u16);
        for id in path_ids.into_iter().flatten().flatten() {
            ensure!(
                id <= PathId::MAX.into(),
                "path id {id}, which is too large for the lab"
            );
            self.prefixes.push(id);
        }
        let Some(prefix) = announced.first() else {
            return Ok(());
        };
        let claimed = world.claimed_by(&attributes);
        self.path = claimed.with_context(|| format!("{prefix} with no tag: {attributes:?}"))?;
        self.form = REFLECTOR.form_of(&attributes);
        let mut expected = world
            .exported(self.path.version, self.form)
            .unwrap_or_default();
        // Routes from a real table may have any community.
        let has_policies = world.peer(self.path.source).names_regions;
        self.editor = ExportPolicy::editor_of(&attributes).filter(|_| has_policies);
        if let Some(editor) = self.editor {
            ExportPolicy::edit(editor, &mut expected);
            attributes.sort_communities();
        }
        if world.allow_frr_habits && expected.med.is_none() {
            attributes.med.take_if(|med| *med == 0);
        }
        ensure!(
            attributes == expected,
            "{prefix} with {attributes:?}, not {expected:?}"
        );
        Ok(())
    }
}

impl Decoded {
    pub(crate) fn new(world: &World, Recording { messages, traces }: Recording) -> Self {
        let mut has_path_ids = vec![false; messages.len()];
        let with_ids = traces.iter().filter(|it| world.peer(it.peer).add_path);
        for run in with_ids.flat_map(|trace| &trace.runs) {
            has_path_ids[run.first as usize..run.end as usize].fill(true);
        }
        let numbers = (0..messages.len() as u32).into_par_iter().zip(has_path_ids);
        Self {
            updates: numbers
                .map(|(number, add_path)| DecodedUpdate::new(world, &messages, number, add_path))
                .collect(),
            traces,
        }
    }
}

/// A trace, with the recording that holds its messages.
#[derive(Clone, Copy)]
pub(super) struct DecodedTrace<'a> {
    pub(super) recording: &'a Decoded,
    pub(super) trace: &'a Trace,
}

impl<'a> DecodedTrace<'a> {
    /// Like [`Self::updates`], some dozens at a time.
    pub(super) fn in_batches(self, mut take: impl FnMut(&[(u64, &'a DecodedUpdate)])) {
        let mut batch = Vec::with_capacity(BATCH);
        self.updates().for_each(|update| {
            batch.push(update);
            if batch.len() == BATCH {
                take(&batch);
                batch.clear();
            }
        });
        take(&batch);
    }

    /// Every UPDATE in order, with the time of its arrival.
    pub(super) fn updates(self) -> impl DoubleEndedIterator<Item = (u64, &'a DecodedUpdate)> {
        self.trace.runs.iter().flat_map(move |run| {
            let updates = &self.recording.updates[run.first as usize..run.end as usize];
            updates.iter().map(|update| (run.at_us, update))
        })
    }
}
