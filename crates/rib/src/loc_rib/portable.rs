//! Routes and their values in a form that names nothing of one node's, for a `copy` and a `transfer`.
//!
//! ```text
//! routes: | count | (length, decision) or (zero, name) ... | route ... |
//! route:  | NLRI | bucket | flags | index, if DATED | level ..., unless ABSENT or SHED |
//! level:  | number of its decision, with MORE if a fallback follows | payload | its index, if MORE |
//! ```

use bgp::{Payload, Reader};
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use ids::LogIndex;

use super::{
    page::Row,
    store::DecisionId,
    table::Table,
    told::{Name, ToldDecisions},
    values::Value,
};
use crate::{Decision, family::TableFormat, position::Bucket, routes::read_counted};

const DATED: u8 = 1;
const ABSENT: u8 = 2;
const SHED: u8 = 4;
const MORE: u32 = 1 << 31;

#[derive(Default)]
pub(super) struct Writer<'a> {
    told: Option<&'a mut ToldDecisions>,
    numbers: HashMap<DecisionId, u32, FixedState>,
    decisions: Vec<u8>,
    routes: Vec<u8>,
}

impl<'a> Writer<'a> {
    /// One that only names the decisions that its reader has been `told` before.
    pub(super) fn after(told: &'a mut ToldDecisions) -> Writer<'a> {
        Writer {
            told: Some(told),
            ..Writer::default()
        }
    }

    /// Adds a row with one of its values. What its `date` means is the caller's matter. Zero takes no room.
    pub(super) fn push<F: TableFormat>(
        &mut self,
        table: &Table<F>,
        row: &Row<F>,
        value: &Value<F::Payload>,
        date: LogIndex,
    ) {
        let (out, is_dated) = (&mut self.routes, date > LogIndex(0));
        F::write(&row.key, F::Payload::WITHDRAWN, out);
        out.extend(row.bucket.0.to_be_bytes());
        let flags = [
            (is_dated, DATED),
            (value.is_absent(), ABSENT),
            (value.is_shed(), SHED),
        ];
        out.push(flags.iter().filter(|it| it.0).map(|it| it.1).sum());
        out.extend(is_dated.then(|| date.0.to_be_bytes()).iter().flatten());
        let mut links = table.values.links_of(value);
        for (id, payload) in table.levels(value) {
            let next = self.numbers.len() as u32;
            let number = *self.numbers.entry(id).or_insert_with(|| {
                let decision = table.decision(id);
                let name = self.told.as_mut().and_then(|it| it.name(decision));
                let bytes = name.map_or(decision.bytes(), |_| &[]);
                self.decisions.extend((bytes.len() as u32).to_be_bytes());
                self.decisions.extend_from_slice(bytes);
                (self.decisions).extend(name.iter().flatten().flat_map(|it| it.to_be_bytes()));
                next
            });
            let decided_at = links.next().map(|it| it.decided_at.0.to_be_bytes());
            out.extend((number | decided_at.map_or(0, |_| MORE)).to_be_bytes());
            payload.write(out);
            out.extend(decided_at.iter().flatten());
        }
    }

    pub(super) fn len(&self) -> usize {
        self.decisions.len() + self.routes.len()
    }

    /// Appends all routes. Nothing may follow them.
    pub(super) fn finish(self, out: &mut Vec<u8>) {
        out.reserve_exact(4 + self.len());
        out.extend((self.numbers.len() as u32).to_be_bytes());
        out.extend(self.decisions);
        out.extend(self.routes);
    }
}

/// What a [`Writer`] wrote.
pub(super) struct Routes<'a, F: TableFormat> {
    decisions: Vec<Listed<'a>>,
    /// Each with the number of its decision, and when that replaced the next.
    levels: Vec<(usize, F::Payload, LogIndex)>,
    pub(super) all: Vec<Route<F>>,
}

enum Listed<'a> {
    Whole(Decision<'a>),
    Stored(DecisionId),
}

pub(super) struct Route<F: TableFormat> {
    pub(super) key: F::Key,
    pub(super) bucket: Bucket,
    pub(super) date: LogIndex,
    is_shed: bool,
    levels: std::ops::Range<usize>,
}

impl<F: TableFormat> Route<F> {
    pub(super) fn is_absent(&self) -> bool {
        !self.is_shed && self.levels.is_empty()
    }

    pub(super) fn is_live(&self) -> bool {
        !self.levels.is_empty()
    }
}

impl<'a, F: TableFormat> Routes<'a, F> {
    /// It must `find` each decision that is only named, and that must stay stored until [`Table::store_all`].
    pub(super) fn read(
        bytes: &'a [u8],
        mut find: impl FnMut(Name) -> Option<DecisionId>,
    ) -> Option<Self> {
        let (mut reader, mut levels, mut all) = (Reader::new(bytes), Vec::new(), Vec::new());
        let decisions = (0..reader.u32()?).map(|_| match read_counted(&mut reader).ok()? {
            [] => {
                find([reader.array()?, reader.array()?].map(u64::from_be_bytes)).map(Listed::Stored)
            }
            bytes => Decision::from_bytes(bytes).ok().map(Listed::Whole),
        });
        let decisions: Vec<_> = decisions.collect::<Option<_>>()?;
        let index_if = |is_there: bool, reader: &mut Reader<'_>| match is_there {
            true => reader.array().map(u64::from_be_bytes).map(LogIndex),
            false => Some(LogIndex(0)),
        };
        while !reader.is_empty() {
            let (key, _) = F::read(&mut reader)?;
            let bucket = Bucket::read(&mut reader)?;
            let flags = reader.u8()?;
            let date = index_if(flags & DATED != 0, &mut reader)?;
            let (first, mut has_more) = (levels.len(), flags & (ABSENT | SHED) == 0);
            while has_more {
                let head = reader.u32()?;
                let number = Some((head & !MORE) as usize).filter(|&it| it < decisions.len())?;
                has_more = head & MORE != 0;
                let payload = F::Payload::read(&mut reader)?;
                levels.push((number, payload, index_if(has_more, &mut reader)?));
            }
            all.push(Route {
                key,
                bucket,
                date,
                is_shed: flags & SHED != 0,
                levels: first..levels.len(),
            });
        }
        Some(Routes {
            decisions,
            levels,
            all,
        })
    }
}

impl<F: TableFormat> Table<F> {
    /// Stores the value of each route, in order. The caller holds them.
    pub(super) fn store_all(&mut self, routes: &Routes<'_, F>) -> Vec<Value<F::Payload>> {
        let store = &self.values.decisions;
        for run in routes.decisions.chunks(super::store::WARM_RUN) {
            store.prefetch_for(run.iter().filter_map(|it| match *it {
                Listed::Whole(decision) => Some(decision),
                Listed::Stored(id) => {
                    store.prefetch_counts(id);
                    None
                }
            }));
        }
        let ids = Vec::from_iter(routes.decisions.iter().map(|it| match *it {
            Listed::Whole(decision) => self.intern(decision),
            Listed::Stored(id) => {
                self.values.decisions.hold(id);
                id
            }
        }));
        let values = &mut self.values;
        let stored = Vec::from_iter(routes.all.iter().map(|route| {
            let Some((&(number, payload, _), newer)) =
                routes.levels[route.levels.clone()].split_last()
            else {
                return [Value::default(), Value::shed()][usize::from(route.is_shed)];
            };
            let oldest = values.hold(Value::alone(ids[number], payload));
            (newer.iter().rev()).fold(oldest, |fallback, &(number, payload, decided_at)| {
                let linked = values.link((ids[number], payload), fallback, decided_at);
                values.release(fallback);
                linked
            })
        }));
        for id in ids {
            values.release(Value::alone(id, Default::default()));
        }
        values.free_released();
        stored
    }
}
