//! How often each peer has flapped: the sum of what each author has seen.
//!
//! An author that takes a peer over repeats the earlier authors' counts once, so that their records
//! can go. A peer therefore takes two records, however often the nodes restart.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use super::{EventLog, Kept, Newest, PEERS, Record, Stamp};

/// The third is for authors that wrote before they had heard of each other.
pub(super) const FLAP_RECORDS: usize = 3 * PEERS;

/// Authors in ascending order, each with the flaps of one peer that it has seen.
pub(super) type Counts = Vec<(u64, u64)>;

/// The records whose counts no other record includes.
pub(super) struct Flaps(pub(super) Newest<(IpAddr, Stamp)>);

fn includes(outer: &Record, inner: &Record) -> bool {
    inner.flaps.iter().all(|&(author, count)| {
        let place = outer.flaps.binary_search_by_key(&author, |it| it.0);
        place.is_ok_and(|at| outer.flaps[at].1 >= count)
    })
}

impl Flaps {
    fn of(&self, peer: IpAddr) -> impl Iterator<Item = &Arc<Record>> {
        let later = self.0.0.range((peer, Stamp::default())..);
        later.map_while(move |(key, record)| (key.0 == peer).then_some(record))
    }

    fn by_author(&self, peer: IpAddr) -> BTreeMap<u64, u64> {
        let mut all = BTreeMap::new();
        for &(author, count) in self.of(peer).flat_map(|it| &it.flaps) {
            let most = all.entry(author).or_default();
            *most = count.max(*most);
        }
        all
    }

    /// The counts for an author's record of another flap.
    pub(super) fn with_one_more(&self, peer: IpAddr, author: u64) -> Counts {
        let mut all = self.by_author(peer);
        *all.entry(author).or_default() += 1;
        let takes_over = self.of(peer).any(|it| it.stamp.author != author);
        all.into_iter()
            .filter(|it| takes_over || it.0 == author)
            .collect()
    }

    pub(super) fn offer(&mut self, peer: IpAddr, record: &Arc<Record>, kept: &mut Kept) {
        if record.flaps.is_empty() || self.of(peer).any(|it| includes(it, record)) {
            return;
        }
        let included = self.of(peer).filter(|it| includes(record, it));
        for stamp in Vec::from_iter(included.map(|it| it.stamp)) {
            self.0.remove((peer, stamp), kept);
        }
        self.0.offer((peer, record.stamp), record, kept);
    }
}

impl EventLog {
    /// How often a peer's established sessions have ended.
    pub fn flaps(&self, peer: IpAddr) -> u64 {
        self.last_flaps.by_author(peer).into_values().sum()
    }
}

#[test]
fn bug_1030_all_peers_keep_their_counts_through_any_number_of_restarts() {
    use super::tests::{advance, copy, new_log, peer, write};
    let (mut log, peers) = (new_log(), (0..PEERS as u32).map(peer));
    for _ in 0..5 {
        let mut restarted = new_log();
        copy(&mut restarted, &log);
        log = restarted;
        advance(std::time::Duration::from_secs(1));
        write(
            &mut log,
            peers.clone().chain(peers.clone()).map(Some),
            "flap",
        );
    }
    assert_eq!(peers.filter(|&it| log.flaps(it) != 10).count(), 0);
}
