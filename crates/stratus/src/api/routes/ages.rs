//! When paths were announced.
//!
//! Only the Adj-RIBs-In keep that, so the shards and the log cannot decide by it (I6), and every node
//! shows the word of the session's owner.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::Duration;

use bgp::AttrView;
use cluster::{Map, NodeId};
use futures_util::future::{join_all, try_join_all};
use node::observe::{PathName, RawRoute};
use rib::WhichPath;
use tokio::time::Instant;

use crate::api::questions::Question;
use crate::api::{Api, lock, peers};
use crate::handle::{Handle, NoAnswer};

const LEFT_OUT_FOR: Duration = Duration::from_secs(5);

/// The Loc-RIB does not keep the id that a path had at its source, so that is then told by its next hop.
pub(super) fn name(route: &RawRoute, path_id: Option<u32>) -> PathName {
    let next_hop = || AttrView::new(&route.attrs).ok().map(|it| it.next_hop());
    PathName {
        from: route.from,
        key: route.key.clone(),
        which: path_id.map_or_else(|| WhichPath::NextHop(next_hop()), WhichPath::Id),
    }
}

/// Each path's place in the list, and its name.
type Part = (Vec<usize>, Vec<PathName>);

fn split<K: Ord>(paths: Vec<PathName>, part_of: impl Fn(IpAddr) -> K) -> BTreeMap<K, Part> {
    let mut parts = BTreeMap::<K, Part>::new();
    for (place, path) in paths.into_iter().enumerate() {
        parts
            .entry(part_of(path.from))
            .or_default()
            .extend([(place, path)]);
    }
    parts
}

fn join(count: usize, parts: Vec<(Vec<usize>, Vec<Option<u32>>)>) -> Vec<Option<u32>> {
    let mut all = vec![None; count];
    for (places, times) in parts {
        (places.into_iter().zip(times)).for_each(|(place, time_s)| all[place] = time_s);
    }
    all
}

/// Asks the sessions' owners on behalf of one listing.
#[derive(Default)]
pub(super) struct Ages {
    /// Until when each node that gave no answer is left out. Every page would wait for it otherwise.
    silent: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Ages {
    /// In seconds since 1970. A path has none if it has just gone, or its session is moving.
    pub(super) async fn of(&self, api: &Api, map: &Map, paths: Vec<PathName>) -> Vec<Option<u32>> {
        let ask = async |(owner, (places, paths)): (Option<NodeId>, Part)| {
            let owner = owner.filter(|it| lock(&self.silent).get(it) < Some(&Instant::now()))?;
            let times = api.try_to_ask(owner, Question::Ages(paths)).await;
            if times.is_none() {
                lock(&self.silent).insert(owner, Instant::now() + LEFT_OUT_FOR);
            }
            Some((places, times?))
        };
        let (count, parts) = (
            paths.len(),
            split(paths, |peer| peers::owner(map, peer).ok()),
        );
        let answers = join_all(parts.into_iter().map(ask)).await;
        join(count, answers.into_iter().flatten().collect())
    }
}

/// The same for this node's own sessions.
pub(crate) async fn answer(
    handle: &Handle,
    paths: Vec<PathName>,
) -> Result<Vec<Option<u32>>, NoAnswer> {
    let group_of = handle.groups().await?;
    let ask = |(thread, (places, paths)): (usize, Part)| {
        handle.on_worker(thread, move |worker, _| {
            (places, worker.announcement_times(&paths))
        })
    };
    let (count, parts) = (
        paths.len(),
        split(paths, |peer| handle.threads.of_group(group_of(peer))),
    );
    Ok(join(count, try_join_all(parts.into_iter().map(ask)).await?))
}
