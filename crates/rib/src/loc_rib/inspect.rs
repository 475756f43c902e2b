//! What an operator can see of the Loc-RIB.

use bgp::with_format;
use config::LocationId;

use super::{Decided, LocRib};
use crate::{
    Path,
    change_log::{ChangeCursor, ChangeLog, Changes},
    excerpt::{Excerpt, Keys, Nlri, Picker, Row, Window},
    family::typed,
    tables::each_table,
};

impl LocRib {
    /// Copies the decisions that are in `window`.
    pub fn excerpt(&self, window: Window) -> Excerpt {
        self.pick(Picker::new(window))
    }

    /// Where it has changed since a cursor. `name` is a random number.
    pub fn changed_buckets(&mut self, since: ChangeCursor, name: u64) -> Changes {
        let routes = self.len();
        ChangeLog::read(
            &mut self.change_log,
            (since, name),
            routes,
            0..ids::SHARDS as u16,
        )
    }

    /// Notes the keys of one part of a batch. To read that twice keeps this out of the loop that every node runs.
    #[cold]
    pub(super) fn log_changes(&mut self, family: bgp::Family, part: &[u8]) {
        with_format!(family, F => {
            let part = crate::batch::read::<F>(bgp::Reader::new(part), &|_| true);
            for change in part.into_iter().flat_map(|it| it.changes) {
                ChangeLog::note(&mut self.change_log, change.key.into());
            }
        });
    }

    /// Copies the decisions that `picker` takes.
    pub fn pick<'a>(&'a self, mut picker: Picker<'a>) -> Excerpt {
        let keys = picker.keys();
        each_table!(&self.tables, (F, _, table) => for shard in keys.shards() {
            match &keys {
                Keys::One(key) => if let Some(key) = key.of::<F>() && let Some(choice) = table.get(&key) {
                    picker.offer::<F>((key, 0, choice.payload), || Some(choice.decision.bytes()));
                },
                Keys::After(..) => for (key, choice) in table.shard(shard) {
                    picker.offer::<F>((Clone::clone(key), 0, choice.payload), || Some(choice.decision.bytes()));
                },
            }
        });
        picker.finish()
    }
}

impl Decided {
    pub(crate) fn copied(row: &Row, decision: &[u8]) -> Decided {
        Decided {
            key: row.key.clone(),
            decision: decision.to_vec(),
            payload: row.nlri.payload.clone(),
        }
    }

    /// The paths that were chosen for a location, the best first, and so many at most.
    pub fn ranking(&self, (location, depth): (LocationId, usize)) -> Vec<(Path<'_>, Nlri)> {
        with_format!(self.key.family(), F => {
            let (key, ranking) = (typed::<F>(&self.key), self.choice().ranking(location));
            Vec::from_iter(ranking.take(depth).map(|(_, path, payload)| (path, Nlri::new::<F>(&key, payload))))
        })
    }
}
