//! What classes of peers are sent of a route, in a form that another release can compare with its own.
//!
//! Only a route's newest decision is read. So this is exact once all decisions have passed the withdraw barrier.

use std::{net::IpAddr, sync::Arc};

use bgp::{Dialect, Families, Key, Route, with_format};
use config::{Config, Group, LocationId};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    AdjRibOut, Chunk, Slice, UpdateGroups,
    adj_rib_out::{Owed, RulesId},
    rules::Rules,
    update_group::UpdateGroup,
};
use crate::{
    LocRib, LogIndex, PolicyVersion, Span, TargetFilter,
    family::{TableFormat, typed},
    selection::Choice,
    target_filter::targets_of,
};

/// The update groups of some classes of peers.
pub struct Classes(pub Vec<Arc<UpdateGroups>>);

/// A path as one update group is sent it.
struct Sent<'a, F: TableFormat> {
    route: Route<F>,
    attrs: &'a [u8],
    stored_attrs: &'a [u8],
    content: u64,
    hidden_from: Option<IpAddr>,
}

fn write_address(address: Option<IpAddr>, out: &mut Vec<u8>) {
    match address {
        Some(IpAddr::V4(it)) => out.extend(it.octets()),
        Some(IpAddr::V6(it)) => out.extend(it.octets()),
        None => {}
    }
}

fn hash(numbers: [u64; 2], address: Option<IpAddr>, buffer: &mut Vec<u8>) -> u64 {
    buffer.clear();
    buffer.extend_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
    write_address(address, buffer);
    xxh3_64(buffer)
}

impl UpdateGroup {
    fn each_sent<F: TableFormat>(
        &self,
        (key, choice): (&F::Key, Choice<'_, F::Payload>),
        buffer: &mut Vec<u8>,
        mut each: impl FnMut(Sent<'_, F>, &mut Vec<u8>),
    ) {
        if F::is_default_route(key) && self.own_default().is_some() {
            return;
        }
        for (path_id, path, payload) in self.select(choice) {
            let route = |path_id| Route::<F> {
                key: key.clone(),
                payload,
                path_id,
            };
            buffer.clear();
            if let Some(attrs) = self.sent_attributes(&route(path_id), &path)
                && Route::announce(buffer, &attrs, &[route(0)], self.dialect()).is_ok()
            {
                let sent = Sent {
                    route: route(path_id),
                    attrs: &attrs,
                    stored_attrs: path.attrs,
                    content: xxh3_64(buffer),
                    hidden_from: (!self.returns_to_source::<F>(key, &path)).then_some(path.source),
                };
                each(sent, buffer);
            }
        }
    }
}

impl Classes {
    /// See [`handover::Digest`].
    pub fn digest(&self, table: &LocRib, key: &Key, buffer: &mut Vec<u8>) -> u64 {
        let (family, mut digest) = (key.family(), 0_u64);
        with_format!(family, F => {
            let key = typed::<F>(key);
            let choice = table.tables.of::<F>(family).get(&key);
            for (place, groups) in (0..).zip(&self.0) {
                let mut sum = None;
                if let Some((group, choice)) = groups.of(family).zip(choice) {
                    group.each_sent::<F>((&key, choice), buffer, |it, buffer| {
                        let own = hash([it.route.path_id.into(), it.content], it.hidden_from, buffer);
                        sum = Some(own.wrapping_add(sum.unwrap_or(0)));
                    });
                }
                digest = digest.wrapping_add(sum.map_or(0, |sum| hash([place, sum], None, buffer)));
            }
        });
        digest
    }

    /// All that goes into a route's digest, and unless it `is_brief` the messages.
    pub fn describe(&self, table: &LocRib, key: &Key, is_brief: bool) -> handover::Route {
        let (family, mut buffer) = (key.family(), Vec::new());
        let mut classes = vec![handover::Paths::default(); self.0.len()];
        with_format!(family, F => {
            let key = typed::<F>(key);
            let choice = table.tables.of::<F>(family).get(&key);
            for (class, groups) in classes.iter_mut().zip(&self.0) {
                if let Some((group, choice)) = groups.of(family).zip(choice) {
                    group.each_sent::<F>((&key, choice), &mut buffer, |it, _| {
                        class.paths.push(it.describe((!is_brief).then(|| group.dialect())));
                    });
                }
            }
        });
        handover::Route { classes }
    }

    /// The location whose ranking gives a class its path ids.
    pub fn location(&self, class: usize, key: &Key) -> Option<LocationId> {
        Some(self.0.get(class)?.of(key.family())?.location())
    }
}

impl<F: TableFormat> Sent<'_, F> {
    fn describe(self, dialect: Option<&Dialect>) -> handover::Path {
        let [mut hidden_from, mut announcement, mut withdrawal] = Default::default();
        write_address(self.hidden_from, &mut hidden_from);
        if let Some(dialect) = dialect {
            let routes = std::slice::from_ref(&self.route);
            Route::announce(&mut announcement, self.attrs, routes, dialect)
                .expect("it was encoded for its digest");
            Route::withdraw(&mut withdrawal, routes, dialect);
        }
        handover::Path {
            id: self.route.path_id,
            content: self.content,
            hidden_from: hidden_from.into(),
            targets: targets_of(self.stored_attrs).collect(),
            announcement: announcement.into(),
            withdrawal: withdrawal.into(),
        }
    }
}

/// What takes the peers of one class from another cluster's table to ours.
pub struct Corrections {
    routes: Vec<Corrected>,
    chunk: Chunk,
}

/// A route, with the place in the chunk of the withdrawal of each held path, and the announcement of each due one.
struct Corrected {
    is_constrained: bool,
    held: Vec<(handover::Path, u32)>,
    due: Vec<(handover::Path, u32)>,
}

impl Corrections {
    /// Lays the messages out once for all peers.
    pub fn new(all: handover::Corrections) -> handover::Result<Corrections> {
        let (mut routes, mut bytes) = (Vec::new(), Vec::new());
        for route in all.routes {
            let unplaced = |paths: Vec<_>| paths.into_iter().map(|it| (it, 0)).collect();
            routes.push(Corrected {
                is_constrained: handover::parse::<Key>(&route.name)?
                    .family()
                    .is_constrained(),
                held: unplaced(route.held),
                due: unplaced(route.due),
            });
        }
        for (path, at) in routes.iter_mut().flat_map(|it| &mut it.due) {
            *at = bytes.len() as u32;
            bytes.extend_from_slice(&path.announcement);
        }
        for (path, at) in routes.iter_mut().flat_map(|it| &mut it.held) {
            *at = bytes.len() as u32;
            bytes.extend_from_slice(&path.withdrawal);
        }
        let chunk = Chunk::new(bytes.into());
        Ok(Corrections { routes, chunk })
    }

    /// One peer's part. Announcements come first, so that no withdrawal leaves a gap (I8).
    pub fn cut_for(&self, peer: IpAddr, filter: Option<&TargetFilter>) -> Vec<Slice> {
        let (mut address, mut spans) = (Vec::new(), Vec::new());
        write_address(Some(peer), &mut address);
        for route in &self.routes {
            let filter = filter.filter(|it| route.is_constrained && !it.is_everything());
            let sees = |(path, _): &&(handover::Path, u32)| {
                path.hidden_from != address
                    && filter.is_none_or(|filter| path.targets.iter().any(|&it| filter.has(it)))
            };
            let [held, due] = [&route.held, &route.due].map(|it| it.iter().filter(sees));
            for (new, at) in due.clone() {
                if !(held.clone()).any(|(old, _)| (old.id, old.content) == (new.id, new.content)) {
                    spans.push((*at, at + new.announcement.len() as u32));
                }
            }
            for (old, at) in held.filter(|(old, _)| due.clone().all(|(new, _)| new.id != old.id)) {
                spans.push((*at, at + old.withdrawal.len() as u32));
            }
        }
        spans.sort_unstable();
        spans.dedup_by(|next, last| (last.1 == next.0).then(|| last.1 = next.1).is_some());
        let slice = |(start, end)| Slice {
            chunk: self.chunk.clone(),
            start,
            end,
        };
        spans.into_iter().map(slice).collect()
    }
}

impl AdjRibOut {
    /// The families in which End-of-RIB is owed, and those in which a refresh waits.
    pub fn owed(&self) -> [Families; 2] {
        let tables = || self.tables.iter();
        [
            (tables()
                .filter(|it| it.owed == Owed::EndOfRib)
                .map(|it| it.family))
            .collect(),
            (tables().filter(|it| it.wants_refresh).map(|it| it.family)).collect(),
        ]
    }

    /// Says that a new session's peer holds the whole table as of `index`, under its present filter.
    /// All decisions must have had the policy `version` by then.
    pub fn assume_table(
        &mut self,
        (config, group, dialect): (&Config, &Group, &Dialect),
        (index, version): (LogIndex, PolicyVersion),
        [end_of_rib, refresh]: [Families; 2],
    ) {
        let filters = self.filters().clone();
        for rules in UpdateGroups::new(config, group, dialect).iter() {
            let mut rules = Rules::clone(rules);
            rules.id = RulesId {
                oldest: version.0,
                newest: version.0,
                ..rules.id
            };
            let table = self.of_mut(rules.group.family());
            let view = super::present(table, (&rules, &filters), index);
            table.ranges.set(Span::ALL, view);
            table.wants_refresh = refresh.contains(table.family);
            if !end_of_rib.contains(table.family) {
                table.owed = Owed::Nothing;
            }
        }
    }
}

#[test]
fn each_peer_is_corrected_only_in_what_it_may_see() {
    let path = |id: u8, content: u8, source: u8, target| handover::Path {
        id: id.into(),
        content: content.into(),
        hidden_from: vec![10, 0, 0, source].into(),
        targets: vec![target],
        announcement: vec![b'+', b'0' + id, content].into(),
        withdrawal: vec![b'-', b'0' + id].into(),
    };
    let routes = vec![handover::Correction {
        name: "65000:1:10.0.0.0/24".into(),
        held: vec![
            path(1, b'a', 1, 7),
            path(2, b'b', 2, 7),
            path(3, b'c', 3, 8),
        ],
        due: vec![path(1, b'a', 1, 7), path(2, b'd', 4, 8)],
    }];
    let all = Corrections::new(handover::Corrections { routes }).unwrap();
    let sent = |peer, target: Option<u64>| {
        let filter = target.map(|it| TargetFilter::from_iter([it..=it]));
        let slices = all.cut_for([10, 0, 0, peer].into(), filter.as_ref());
        String::from_utf8(slices.iter().flat_map(Slice::bytes).collect()).unwrap()
    };
    assert_eq!([9, 3, 4].map(|it| sent(it, None)), ["+2d-3", "+2d", "-2-3"]);
    assert_eq!([7, 8, 9].map(|it| sent(9, Some(it))), ["-2", "+2d-3", ""]);
}
