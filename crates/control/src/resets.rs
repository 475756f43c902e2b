//! Which sessions a change of configuration would end, given what their owners report (P7).

use std::collections::BTreeSet;
use std::net::IpAddr;

use cluster::{SLOTS, SlotId, SlotTable};
use config::{Config, Diff, Reset};
use ipnet::IpNet;
use node::observe::{PeerInfo, Received, Stats};

use crate::forecast;

/// A node's figures, and the routes of the sessions that it owns.
pub type Holdings = (Stats, Vec<(IpAddr, Received)>);

/// Whose sessions may end for memory when that of `peer` does.
pub fn at_risk_without(
    config: &Config,
    peer: IpAddr,
    holdings: Option<Vec<Holdings>>,
) -> Vec<Reset> {
    let mut diff = Diff::default();
    diff.resets.push(Reset {
        peers: peer.into(),
        reason: String::new(),
    });
    add_risks(&mut diff, [config; 2], false, holdings);
    diff.at_risk
}

/// Lists the peers that a change may have closed for what their routes cost.
pub fn add_risks(
    diff: &mut Diff,
    [old, new]: [&Config; 2],
    imports_anew: bool,
    holdings: Option<Vec<Holdings>>,
) {
    let of_nodes = holdings.iter().flatten().filter(|_| imports_anew);
    let mut sources = Vec::from_iter(of_nodes.flat_map(|it| &it.1).copied());
    if let Some(risk) = why_short(new, diff, imports_anew, holdings) {
        diff.add_risk(old, risk);
    }
    sources.sort_by_key(|it| it.0);
    for (peer, reason) in node::at_risk_of_shared_limits(&sources) {
        let peers = peer.into();
        diff.at_risk.push(Reset { peers, reason });
    }
}

/// Why a change may have peers closed for memory. Other paths win if import changes, or a source's session ends.
fn why_short(
    new: &Config,
    diff: &Diff,
    imports_anew: bool,
    holdings: Option<Vec<Holdings>>,
) -> Option<&'static str> {
    let Some(holdings) = holdings else {
        return Some("some routes could not be counted just now, and may outgrow a node's memory");
    };
    let (nodes, sources): (Vec<_>, Vec<_>) = holdings.into_iter().unzip();
    let sources = sources.concat();
    let ends = |peer| diff.resets.iter().any(|it| it.peers.contains(peer));
    let received = sources.iter().map(|it| it.1).sum();
    (forecast::may_outgrow(new, received, &nodes)
        && (imports_anew || sources.iter().any(|it| ends(&it.0))))
    .then_some("routes may outgrow half of their share of a node's memory")
}

/// The first full account of each slot.
#[derive(Default)]
pub struct Tally {
    slots: BTreeSet<SlotId>,
    peers: Vec<PeerInfo>,
}

impl Tally {
    /// All peers, once every slot is accounted for.
    pub fn take_if_complete(&mut self) -> Option<Vec<PeerInfo>> {
        (self.slots.len() == SLOTS).then(|| std::mem::take(&mut self.peers))
    }

    /// Takes one node's peers, and the slots of which those are all.
    pub fn add(&mut self, mut peers: Vec<PeerInfo>, mut slots: Vec<SlotId>, table: &SlotTable) {
        slots.retain(|&slot| self.slots.insert(slot));
        peers.retain(|peer| slots.contains(&table.slot_of(peer.address)));
        self.peers.extend(peers);
    }
}

/// Notes which of the peers that `diff` resets have none of the `sessions`. A range counts with its narrower entries.
pub fn note_idle(diff: &mut Diff, sessions: &BTreeSet<IpAddr>) {
    let is_idle = |it: &IpNet| {
        sessions
            .range(it.network()..=it.broadcast())
            .next()
            .is_none()
    };
    let listed = diff.resets.iter().map(|it| it.peers);
    diff.without_session = listed.filter(is_idle).collect();
}

/// The sessions among these `peers` that a change of peers' entries ends, in order of address.
pub fn ended_sessions([old, new]: [&Config; 2], peers: &[PeerInfo]) -> Vec<IpAddr> {
    let ends = |peer: &&PeerInfo| {
        let is_open = (peer.session.as_ref()).is_some_and(|it| it.state != "closing");
        is_open && Config::changes_terms(old, new, peer.address) || unfit(old, new, peer).is_some()
    };
    let ended = BTreeSet::from_iter(peers.iter().filter(ends).map(|it| it.address));
    Vec::from_iter(ended)
}

/// The difference for a change that cannot wait for the owners of the sessions.
pub fn diff_without_asking(old: &Config, new: &Config) -> Diff {
    let mut diff = Config::diff(old, new);
    let at_risk = tightened(old, new).into_iter().map(|peers| Reset {
        peers,
        reason: "it may be past a tighter limit".to_owned(),
    });
    diff.at_risk.extend(at_risk);
    diff
}

/// The entries that come under a tighter limit, be it by moving to another group.
pub fn tightened(old: &Config, new: &Config) -> BTreeSet<IpNet> {
    let is_tighter = |&range: &IpNet| {
        let both = old.entry_for(range).zip(new.entry_for(range));
        both.is_some_and(|(was, is)| {
            is.group.has_a_tighter_limit_than(&was.group)
                || !new.restart.heeds_stale_in(old.restart.long_lived)
        })
    };
    let ranges = old.peers().chain(new.peers()).map(|(range, _)| range);
    ranges.filter(is_tighter).collect()
}

/// The reset of a running session that `new` does not allow, unless the two files show it already.
pub fn unfit(old: &Config, new: &Config, peer: &PeerInfo) -> Option<Reset> {
    let (address, session) = (peer.address, peer.session.as_ref()?);
    let is_listed = Config::changes_terms(old, new, address);
    let reason = match new.why_unfit(address, &session.conduct) {
        Some(unfit) => unfit.to_string(),
        None => format!(
            "it signs with key {}, which is removed",
            dropped_key(old, new, peer)?
        ),
    };
    (!is_listed && session.state != "closing").then(|| Reset {
        peers: address.into(),
        reason,
    })
}

/// The id of the key that a session still signs with, if `new` lacks it.
pub fn dropped_key(old: &Config, new: &Config, peer: &PeerInfo) -> Option<u8> {
    let session = peer.session.as_ref().filter(|it| it.state != "closing")?;
    let mut ids = [session.conduct.key_id, session.conduct.peer_key_id]
        .into_iter()
        .flatten();
    ids.find(|&it| Config::drops_key(old, new, peer.address, it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_a_source_lets_other_paths_win_and_that_of_a_client_does_not() {
        let config = Config::parse(&crate::file(1)).unwrap();
        let [source, client] = [1, 2].map(|it| std::net::IpAddr::from([192, 0, 2, it]));
        let received = node::observe::Received {
            routes: 1,
            bytes: 100,
            unshared_bytes: 100,
            ..Received::default()
        };
        for (ended, is_risky) in [(source, true), (client, false)] {
            let mut diff = Diff::default();
            diff.resets.push(Reset {
                peers: ended.into(),
                reason: String::new(),
            });
            let holdings = vec![(Stats::default(), vec![(source, received)])];
            assert_eq!(
                why_short(&config, &diff, false, Some(holdings)).is_some(),
                is_risky
            );
        }
    }

    /// Bug 1021.
    #[test]
    fn a_change_of_import_names_the_peers_that_a_shared_limit_may_close() {
        let config = Config::parse(&crate::file(1)).unwrap();
        let named = |imports_anew, each: &[(usize, u64, u64)]| {
            let received = each
                .iter()
                .flat_map(|&(peers, most_paths, most_in_a_shard)| {
                    let one = Received {
                        most_paths,
                        most_in_a_shard,
                        ..Received::default()
                    };
                    std::iter::repeat_n(one, peers)
                });
            let peers = (1u32..).map(|it| IpAddr::from(it.to_be_bytes()));
            let holdings = vec![(Stats::default(), peers.zip(received).collect())];
            let mut diff = Diff::default();
            add_risks(&mut diff, [&config; 2], imports_anew, Some(holdings));
            diff.at_risk.retain(|it| it.reason.contains("may exceed"));
            diff.at_risk.len()
        };
        assert_eq!(named(true, &[(80, 64, 64), (10, 8, 8)]), 80);
        assert_eq!(named(false, &[(80, 64, 64)]), 0);
        assert_eq!(named(true, &[(64, 64, 64)]), 0);
        assert_eq!(named(true, &[(1200, 8, 8), (60, 1, 4500)]), 0);
        assert_eq!(named(true, &[(3, 1, 400_000)]), 3);
    }

    #[test]
    fn a_session_counts_once_and_only_from_an_owner_that_knows_its_whole_slot() {
        let address = [192, 0, 2, 1].into();
        let (mut tally, peers) = (Tally::default(), || vec![PeerInfo::idle(address)]);
        let table = SlotTable::default();
        tally.add(peers(), Vec::new(), &table);
        assert!(tally.peers.is_empty() && tally.slots.is_empty());
        (0..2).for_each(|_| tally.add(peers(), vec![table.slot_of(address)], &table));
        assert_eq!(tally.peers.len(), 1);
    }
}
