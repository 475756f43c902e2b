//! Which sessions a change of configuration would end (P7).
//!
//! Two files tell most of that. But a limit that is tightened ends only the sessions that are past
//! it, and only their owners know which those are.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use cluster::{NodeId, SLOTS, SlotId, slot_of};
use config::{Config, Diff, Reset};
use ipnet::IpNet;
use node::observe::{PeerInfo, Stats};
use tokio::time::Instant;

use super::questions::{DEAD_NODE_TIMEOUT, Holdings, Question};
use super::reading::aside;
use super::{Api, Failure, forecast};

impl Api {
    /// The difference, with the running sessions that `new` does not allow.
    pub(super) async fn diff(&self, old: &Arc<Config>, new: &Arc<Config>) -> Result<Diff, Failure> {
        let both = (old.clone(), new.clone());
        let mut diff = aside(move || Config::diff(&both.0, &both.1)).await?;
        if !tightened(old, new).is_empty() {
            let peers = self.all_peers(DEAD_NODE_TIMEOUT).await?;
            (diff.resets).extend(peers.iter().filter_map(|peer| unfit(old, new, peer)));
            diff.resets.sort_by_key(|reset| reset.peers);
        }
        let imports_anew = old.import_fingerprint() != new.import_fingerprint();
        if imports_anew || !diff.resets.is_empty() {
            let risk = why_short(new, &diff, imports_anew, self.holdings().await?);
            risk.into_iter().for_each(|it| diff.add_risk(old, it));
        }
        Ok(diff)
    }

    /// Whose sessions may end for memory when that of `peer` does. A slow node does not hold this up for long.
    pub(super) async fn at_risk_without(&self, config: &Config, peer: IpAddr) -> Vec<Reset> {
        let holdings = tokio::time::timeout(DEAD_NODE_TIMEOUT, self.holdings()).await;
        at_risk_without(config, peer, holdings.ok().and_then(Result::ok).flatten())
    }

    /// Those of each node, so with each route once, however many copies it has. None if the routes of
    /// some slot are not known, even after a takeover's time.
    pub(super) async fn holdings(&self) -> Result<Option<Vec<Holdings>>, Failure> {
        let deadline = Instant::now() + DEAD_NODE_TIMEOUT;
        loop {
            let map = self.view().await?.map;
            let poll = self.ask_all(&map, Question::Holdings).await;
            if poll.known_slots(&map).len() == SLOTS {
                return Ok(Some(
                    poll.answers.into_iter().map(|(_, (it, _))| it).collect(),
                ));
            }
            if Instant::now() >= deadline {
                return Ok(None);
            }
            tokio::time::sleep(node::TICK).await;
        }
    }

    /// Of the nodes that answer, which is near enough for a forecast.
    pub(super) async fn all_stats(&self) -> Result<Vec<(NodeId, Stats)>, Failure> {
        let map = self.view().await?.map;
        let poll = self.ask_all::<(_, Vec<cluster::SlotId>)>(&map, Question::Stats);
        let answers = poll.await.answers.into_iter();
        Ok(answers.map(|(node, (stats, _))| (node, stats)).collect())
    }

    /// Fails rather than leave a session out.
    pub(super) async fn all_peers(&self, patience: Duration) -> Result<Vec<PeerInfo>, Failure> {
        // A slot that is on the move is asked for again, for as long as the caller can wait.
        let (deadline, mut tally) = (Instant::now() + patience, Tally::default());
        loop {
            let map = self.view().await?.map;
            let poll = self.ask_all(&map, Question::PeersOfSlots).await;
            (poll.answers.into_iter()).for_each(|(_, (peers, slots))| tally.add(peers, slots));
            if tally.slots.len() == SLOTS {
                return Ok(tally.peers);
            }
            if Instant::now() >= deadline {
                return Err(Failure::unavailable(
                    "some sessions are moving, or their node does not answer, and this must take \
                     account of them all; try again",
                ));
            }
            tokio::time::sleep(node::TICK).await;
        }
    }
}

fn at_risk_without(config: &Config, peer: IpAddr, holdings: Option<Vec<Holdings>>) -> Vec<Reset> {
    let mut diff = Diff::default();
    diff.resets.push(Reset {
        peers: peer.into(),
        reason: String::new(),
    });
    if let Some(risk) = why_short(config, &diff, false, holdings) {
        diff.add_risk(config, risk);
    }
    diff.at_risk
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
struct Tally {
    slots: BTreeSet<SlotId>,
    peers: Vec<PeerInfo>,
}

impl Tally {
    fn add(&mut self, mut peers: Vec<PeerInfo>, mut slots: Vec<SlotId>) {
        slots.retain(|&slot| self.slots.insert(slot));
        peers.retain(|peer| slots.contains(&slot_of(peer.address)));
        self.peers.extend(peers);
    }
}

/// The difference for a change that cannot wait for the owners of the sessions.
pub(super) fn diff_without_asking(old: &Config, new: &Config) -> Diff {
    let mut diff = Config::diff(old, new);
    let at_risk = tightened(old, new).into_iter().map(|peers| Reset {
        peers,
        reason: "it may be past a tighter limit".to_owned(),
    });
    diff.at_risk.extend(at_risk);
    diff
}

/// The entries that come under a tighter limit, be it by moving to another group.
pub(super) fn tightened(old: &Config, new: &Config) -> BTreeSet<IpNet> {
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

fn unfit(old: &Config, new: &Config, peer: &PeerInfo) -> Option<Reset> {
    let (address, session) = (peer.address, peer.session.as_ref()?);
    let is_listed = old.session_fingerprint(address) != new.session_fingerprint(address);
    let unfit = new.why_unfit(address, &session.conduct)?;
    (!is_listed && session.state != "closing").then(|| Reset {
        peers: address.into(),
        reason: unfit.to_string(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_a_source_lets_other_paths_win_and_that_of_a_client_does_not() {
        let config = Config::parse(&super::super::bench::file(1)).unwrap();
        let [source, client] = [1, 2].map(|it| std::net::IpAddr::from([192, 0, 2, it]));
        let received = node::observe::Received {
            routes: 1,
            bytes: 100,
            unshared_bytes: 100,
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

    #[test]
    fn a_session_counts_once_and_only_from_an_owner_that_knows_its_whole_slot() {
        let address = [192, 0, 2, 1].into();
        let (mut tally, peers) = (Tally::default(), || vec![PeerInfo::idle(address)]);
        tally.add(peers(), Vec::new());
        assert!(tally.peers.is_empty() && tally.slots.is_empty());
        (0..2).for_each(|_| tally.add(peers(), vec![slot_of(address)]));
        assert_eq!(tally.peers.len(), 1);
    }
}
