//! The memory of all lanes, and whose routes it is spent on. Lanes share no attribute set, so each is charged for its own.

use std::{collections::BTreeSet, net::IpAddr};

use super::{Lanes, Shards, forward};
use crate::{SessionId, ShardId, Weight};

impl Lanes {
    forward! { sum:
        fn charged_bytes() -> usize;
        fn path_count() -> usize;
        fn deciding_path_count() -> usize;
    }

    forward! { any:
        fn is_crowded();
    }

    /// About how many unicast routes the shards of all nodes have, decided or not. None if no shard decides here.
    pub fn cluster_unicast_routes(&self) -> Option<usize> {
        let counts = self.all.iter().flat_map(Shards::unicast_routes_by_shard);
        let (shards, routes) =
            counts.fold((0, 0), |(shards, sum), routes| (shards + 1, sum + routes));
        (routes * ShardId::all().count()).checked_div(shards)
    }

    /// [`Shards::trim`] in each lane.
    pub fn trim(&mut self) -> Weight {
        let mut all = Weight::default();
        self.all.iter_mut().for_each(|lane| all += lane.trim());
        all
    }

    /// [`Shards::charges`] of all lanes.
    pub fn charges(&self) -> impl Iterator<Item = (IpAddr, Weight)> {
        self.all.iter().flat_map(Shards::charges)
    }

    /// [`Shards::overcharges`] of all lanes.
    pub fn overcharges(&self, best: impl Fn(IpAddr) -> usize) -> Vec<(IpAddr, usize, usize)> {
        Vec::from_iter(self.all.iter().flat_map(|lane| lane.overcharges(&best)))
    }

    /// [`Shards::take_announced`] of all lanes. A peer may be named several times.
    pub fn take_announced(&mut self) -> Vec<(IpAddr, usize)> {
        Vec::from_iter(self.all.iter_mut().flat_map(Shards::take_announced))
    }

    /// [`Shards::take_crowding_peers`] of all lanes.
    pub fn take_crowding_peers(&mut self) -> impl Iterator<Item = IpAddr> + use<> {
        BTreeSet::from_iter(self.all.iter_mut().flat_map(Shards::take_crowding_peers)).into_iter()
    }

    /// [`Shards::remove_peer`] in each lane.
    pub fn remove_peer(&mut self, peer: IpAddr) -> Vec<SessionId> {
        let sessions = self.all.iter_mut().flat_map(|lane| lane.remove_peer(peer));
        Vec::from_iter(BTreeSet::from_iter(sessions))
    }
}
