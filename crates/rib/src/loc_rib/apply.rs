//! Applying one entry of the log. A batch has a part for each of some tables, and those share nothing.
//!
//! So large parts are applied side by side. All are done before the call returns, and no reader sees half an index.

use std::cmp::Reverse;

use bgp::{Family, Reader, with_format};
use ids::{LogIndex, ShardId};

use super::LocRib;
use crate::{
    Malformed, RunJobs, batch,
    limits::THREAD_PART_BYTES,
    roas_and_costs::{Ledger, WRITER_SHARD},
    route_history, run_in_turn,
    tables::{each_table, format_of},
};

/// A table's part of a batch. None stands for the blank.
type Part<'a> = (Option<Family>, &'a [u8]);

impl LocRib {
    /// Applies the batch at `index`, but for the shards that `accept` refuses. Indexes must rise.
    pub fn apply(
        &mut self,
        index: LogIndex,
        batch: &[u8],
        accept: impl Fn(ShardId) -> bool + Sync,
    ) -> Result<(), Malformed> {
        self.apply_with(&run_in_turn(), index, batch, accept)
    }

    /// The same with threads to help.
    pub fn apply_with(
        &mut self,
        run: &RunJobs,
        index: LogIndex,
        batch: &[u8],
        accept: impl Fn(ShardId) -> bool + Sync,
    ) -> Result<(), Malformed> {
        let (time_ms, batch) = route_history::split_date(batch);
        let is_recorded = self.begin_best_changes(index, time_ms);
        if Ledger::is_entry(batch) {
            self.advance(index);
            return match accept(WRITER_SHARD) {
                true => self.ledger.apply(index, batch),
                false => Ok(()),
            };
        }
        let parts = self.parts_of(batch)?;
        self.apply_parts(run, (index, is_recorded), &parts, &accept)?;
        for (family, part) in parts {
            with_format!(format_of(family), F => {
                let writer = &mut self.tables.of_mut::<F>(family).best_changes.writer;
                self.route_history.append(format_of(family), writer);
            });
            if let Some(family) = family.filter(|_| self.change_log.is_some()) {
                self.log_changes(family, part);
            }
            if family == Some(Family::LinkState) {
                self.recording = self.recording.take().and_then(|it| self.record(it, part));
            }
        }
        self.note_withdrawn();
        self.advance(index);
        Ok(())
    }

    /// Opens the tables that a batch is for. None of them has two parts.
    fn parts_of<'a>(&mut self, batch: &'a [u8]) -> Result<Vec<Part<'a>>, Malformed> {
        let (mut reader, mut parts) = (Reader::new(batch), Vec::<Part<'_>>::new());
        while !reader.is_empty() {
            let (address, part) = batch::read_part(&mut reader)?;
            for family in self.open(address) {
                if parts.iter().any(|it| it.0 == family) {
                    return Err(Malformed);
                }
                with_format!(format_of(family), F => _ = self.tables.of_mut::<F>(family));
                parts.push((family, part));
            }
        }
        Ok(parts)
    }

    fn apply_parts(
        &mut self,
        run: &RunJobs,
        (index, is_recorded): (LogIndex, bool),
        parts: &[Part<'_>],
        accept: &(dyn Fn(ShardId) -> bool + Sync),
    ) -> Result<(), Malformed> {
        type Job<'a> = Box<dyn FnMut() -> Result<(), Malformed> + Send + 'a>;
        let jobs = each_table!(&mut self.tables, (F, family, table) => {
            parts.iter().find(|it| it.0 == family).map(|&(_, part)| {
                table.best_changes.begin(is_recorded);
                let job: Job<'_> = Box::new(move || table.apply(index, part, accept));
                (part.len(), job, Ok(()))
            })
        });
        let mut jobs = Vec::from_iter(jobs.into_iter().flatten());
        // The first job stays on this thread, and so a flood's table in its cache.
        jobs.sort_by_key(|it| Reverse(it.0));
        let large = jobs.partition_point(|it| it.0 >= THREAD_PART_BYTES);
        let mut calls =
            Vec::from_iter((jobs.iter_mut()).map(|(_, job, outcome)| || *outcome = job()));
        let (large, small) = calls.split_at_mut(large);
        run(&mut Vec::from_iter(large.iter_mut().map(|call| call as _)));
        small.iter_mut().for_each(|call| call());
        drop(calls);
        jobs.into_iter().try_for_each(|it| it.2)
    }
}
