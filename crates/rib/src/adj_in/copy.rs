//! Sending a shard's routes to another node, in pieces.
//!
//! A peer decides how much one shard holds. So its routes are listed first, and then written a few
//! at a time, each as it is by then.

use bgp::{Format, Reader, with_format};
use bytes::Bytes;
use ids::ShardId;

use super::{AdjIn, RefreshEpoch, Routes, StaleBelow, Stamp, totals::Totals};
use crate::{
    Malformed, RouteList, RouteWriter, RunLabel,
    family::TableFormat,
    routes::{Run, read_counted},
    tables::each_table,
};

impl AdjIn {
    /// A shard's routes, stale or not, with those that share their attributes next to each other.
    pub fn list_shard(&self, shard: ShardId) -> RouteList {
        self.list_if(shard, |_, _| true)
    }

    /// The same for a copy that is to have their ages, which names each second once.
    pub fn list_by_age(&self, shard: ShardId) -> RouteList {
        self.list(shard, true, |_, _| true)
    }

    pub(super) fn list_if(
        &self,
        shard: ShardId,
        is_wanted: impl Fn(bgp::Family, RefreshEpoch) -> bool,
    ) -> RouteList {
        self.list(shard, false, is_wanted)
    }

    fn list(
        &self,
        shard: ShardId,
        is_by_age: bool,
        is_wanted: impl Fn(bgp::Family, RefreshEpoch) -> bool,
    ) -> RouteList {
        let (mut list, mut buffer) = (RouteList::default(), Vec::new());
        if let Some(Routes { parts, totals, .. }) = self.routes.as_deref() {
            each_table!(parts, parts => {
                let mut all = Vec::from_iter(parts.held(shard).map(|(held, route)| {
                    let time_s = if is_by_age { held.time_s } else { 0 };
                    ((*totals.sets.extra(held.set), time_s, held.set), route)
                }));
                all.sort_unstable_by_key(|&(order, _)| order);
                for ((epoch, ..), route) in &all {
                    let route = route.to_wire(&mut buffer);
                    if is_wanted(route.family, *epoch) {
                        list.push(route);
                    }
                }
            });
        }
        list
    }

    /// Takes routes off `list` and writes the live ones whose epoch is not `below` these, until `out` has about `most_bytes`.
    pub fn write_routes(
        &self,
        list: &mut RouteList,
        below: StaleBelow,
        most_bytes: usize,
        out: &mut RouteWriter,
    ) {
        let mut buffer = Vec::new();
        while let Some(name) = list.pop() {
            if let Some((_, route, Some((attrs, epoch)))) = self.look_up(name, below, &mut buffer) {
                out.set_label(RunLabel {
                    epoch,
                    ..RunLabel::default()
                });
                out.announce(&attrs, route);
                if out.len() >= most_bytes.saturating_add(attrs.len()) {
                    return;
                }
            }
        }
    }

    /// The same for a new copy, which gets all routes whose epoch is not `below` these, with their epochs and times.
    pub fn copy_routes(&self, list: &mut RouteList, below: StaleBelow, most_bytes: usize) -> Bytes {
        let (mut out, mut writer, mut last) = (Vec::new(), RouteWriter::default(), (0, 0));
        let mut buffer = Vec::new();
        while let Some(name) = list.pop() {
            let Some(Routes { parts, totals, .. }) = self.routes.as_deref() else {
                continue;
            };
            let found = with_format!(name.family, F => {
                let found = name.parse::<F>().and_then(|name| Totals::find(parts.of::<F>(F::family(&name.key)), name));
                found.map(|(set, route)| (set, route.to_wire(&mut buffer)))
            });
            let Some((set, route)) = found.filter(|it| !totals.is_stale(it.0, name.family, &below))
            else {
                continue;
            };
            let (epoch, attrs) = (*totals.sets.extra(set), totals.sets.bytes(set));
            let dates = (epoch, self.time_of_route(name).expect("it has been found"));
            if dates != last {
                end_section(std::mem::replace(&mut last, dates), &mut writer, &mut out);
            }
            writer.announce(attrs, route);
            if out.len() + writer.len() >= most_bytes.saturating_add(attrs.len()) {
                break;
            }
        }
        end_section(last, &mut writer, &mut out);
        out.into()
    }

    /// Adds routes of one shard that [`AdjIn::copy_routes`] wrote on another node.
    pub fn add_copy(&mut self, shard: ShardId, copy: &[u8]) -> Result<(), Malformed> {
        let mut reader = Reader::new(copy);
        while !reader.is_empty() {
            let epoch = reader
                .array()
                .map(RefreshEpoch::from_be_bytes)
                .ok_or(Malformed)?;
            let stamp = Stamp::Copied(reader.u32().ok_or(Malformed)?);
            let mut runs = Reader::new(read_counted(&mut reader)?);
            while !runs.is_empty() {
                self.add_run(shard, Run::read(&mut runs)?, (epoch, stamp))?;
            }
        }
        Ok(())
    }

    fn add_run(
        &mut self,
        shard: ShardId,
        run: Run<'_>,
        (epoch, stamp): (RefreshEpoch, Stamp),
    ) -> Result<(), Malformed> {
        let Routes { parts, totals, .. } = &mut **self.routes.get_or_insert_with(Routes::new);
        let (mut counted, mut is_in_shard) =
            (totals.begin_run(run.attrs.ok_or(Malformed)?, epoch), true);
        let read = with_format!(run.family, F => run.for_each::<F>(|route, _| {
            is_in_shard &= F::shard(&route.key) == shard;
            if is_in_shard {
                totals.insert(parts.of_mut::<F>(run.family), &route, (&mut counted, stamp));
            }
        }));
        totals.end_run(counted, run.family);
        read.and(is_in_shard.then_some(()).ok_or(Malformed))
    }
}

fn end_section((epoch, time_s): (RefreshEpoch, u32), routes: &mut RouteWriter, out: &mut Vec<u8>) {
    if !routes.is_empty() {
        out.extend(epoch.to_be_bytes());
        out.extend(time_s.to_be_bytes());
        out.extend((routes.len() as u32).to_be_bytes());
        out.extend_from_slice(&routes.take());
    }
}
