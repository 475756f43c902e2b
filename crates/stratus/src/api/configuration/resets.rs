//! Which sessions a change of configuration would end (P7).
//!
//! Two files tell most of that. But a limit that is tightened ends only the sessions that are past
//! it, and only their owners know which those are.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use cluster::{NodeId, SLOTS};
use config::{Config, Diff, Group, Reset};
use control::resets::{
    Holdings, Tally, add_risks, at_risk_without, dropped_key, note_idle, tightened, unfit,
};
use futures_util::future::{OptionFuture, join};
use node::observe::{PeerInfo, Stats};
use tokio::time::{Instant, timeout};

use super::parsing::aside;
use crate::api::questions::{DEAD_NODE_TIMEOUT, Question};
use crate::api::{Api, Failure};

/// So many sessions are named in a refusal.
pub(super) const NAMED_SESSIONS: usize = 20;

/// The first few of `all`, and how many are left out.
pub(crate) fn listed(all: impl ExactSizeIterator<Item = String>, most: usize) -> String {
    let more = all.len().saturating_sub(most);
    let first = Vec::from_iter(all.take(most)).join(", ");
    match more {
        0 => first,
        _ => format!("{first} and {more} more"),
    }
}

impl Api {
    /// A key that leaves a chain is meant to be out of use. Its peers would be reset, and could not return.
    pub(super) async fn require_dropped_keys_unused(
        &self,
        old: &Config,
        new: &Config,
    ) -> Result<(), Failure> {
        let users = self.users_of_dropped_keys(old, new).await?.into_iter();
        match listed(
            users.map(|(peer, (id, _))| format!("{peer} (key {id})")),
            NAMED_SESSIONS,
        ) {
            none if none.is_empty() => Ok(()),
            users => Err(Failure::conflict(format!(
                "nothing was changed, as this removes a key with which peers still sign: {users}; \
                 change their keys first, or add --force to reset them"
            ))),
        }
    }

    /// Each with the key's id, and whether the peer takes what it is sent.
    async fn users_of_dropped_keys(
        &self,
        old: &Config,
        new: &Config,
    ) -> Result<BTreeMap<IpAddr, (u8, bool)>, Failure> {
        let drops_some = |(was, is): (&Group, &Group)| {
            let is_chain = was.keys.as_ref().is_some_and(|it| it.name.is_some());
            is_chain && was.keys().any(|it| !is.accepts_key(Some(it)))
        };
        if !Config::groups_across(old, new).any(drops_some) {
            return Ok(BTreeMap::new());
        }
        let usage = |peer: PeerInfo| {
            let (conduct, id) = (
                &peer.session.as_ref()?.conduct,
                dropped_key(old, new, &peer)?,
            );
            // An idle session does not stall under a wrong key. With TCP-AO, only the peer's signature proves one.
            let is_working =
                conduct.stalled_s == 0 && conduct.peer_key_id.is_none_or(|it| it == id);
            Some((peer.address, (id, is_working)))
        };
        let peers = self.all_peers(DEAD_NODE_TIMEOUT).await?.into_iter();
        Ok(peers.filter_map(usage).collect())
    }

    /// What the end of a trial puts in force. Sessions move to a new key by themselves, and the timer cannot be
    /// refused, so the `earlier` version keeps the keys with which they work. A mistyped one goes.
    pub(super) async fn keep_keys_in_use(
        &self,
        in_force: &Arc<Config>,
        earlier: Arc<Config>,
    ) -> Result<Arc<Config>, Failure> {
        // It must not depend on a node that does not answer.
        let users = (self.users_of_dropped_keys(in_force, &earlier).await).unwrap_or_default();
        let working = users.into_iter().filter(|it| it.1.1);
        let used = BTreeMap::from_iter(working.map(|(peer, (id, _))| (peer, id)));
        if used.is_empty() {
            return Ok(earlier);
        }
        let in_force = in_force.clone();
        aside(move || (earlier.with_keys_of(&in_force, &used)).map_or(earlier, Config::share)).await
    }

    /// The difference, with the running sessions that `new` does not allow.
    pub(crate) async fn diff(&self, old: &Arc<Config>, new: &Arc<Config>) -> Result<Diff, Failure> {
        let both = (old.clone(), new.clone());
        let mut diff = aside(move || Config::diff(&both.0, &both.1)).await?;
        let mut peers = None;
        if !tightened(old, new).is_empty() {
            let peers = peers.insert(self.all_peers(DEAD_NODE_TIMEOUT).await?);
            (diff.resets).extend(peers.iter().filter_map(|peer| unfit(old, new, peer)));
            diff.resets.sort_by_key(|reset| reset.peers);
        }
        let imports_anew = old.import_fingerprint() != new.import_fingerprint();
        if !imports_anew && diff.resets.is_empty() {
            return Ok(diff);
        }
        // No change waits longer for this. Without an answer, any peer may have a session.
        let ask = (peers.is_none() && !diff.resets.is_empty())
            .then(|| timeout(DEAD_NODE_TIMEOUT, self.all_peers(Duration::ZERO)));
        let (holdings, asked) = join(self.holdings(), OptionFuture::from(ask)).await;
        add_risks(&mut diff, [old, new], imports_anew, holdings?);
        if let Some(peers) = peers.or_else(|| asked?.ok()?.ok()) {
            let with_session = peers.iter().filter(|it| it.session.is_some());
            note_idle(&mut diff, &with_session.map(|it| it.address).collect());
        }
        Ok(diff)
    }

    /// Whose sessions may end for memory when that of `peer` does. A slow node does not hold this up for long.
    pub(crate) async fn at_risk_without(&self, config: &Config, peer: IpAddr) -> Vec<Reset> {
        let holdings = timeout(DEAD_NODE_TIMEOUT, self.holdings()).await;
        at_risk_without(config, peer, holdings.ok().and_then(Result::ok).flatten())
    }

    /// Those of each node, so with each route once, however many copies it has. None if the routes of
    /// some slot are not known, even after a takeover's time.
    pub(crate) async fn holdings(&self) -> Result<Option<Vec<Holdings>>, Failure> {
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
    pub(crate) async fn all_stats(&self) -> Result<Vec<(NodeId, Stats)>, Failure> {
        let map = self.view().await?.map;
        let poll = self.ask_all::<(_, Vec<cluster::SlotId>)>(&map, Question::Stats);
        let answers = poll.await.answers.into_iter();
        Ok(answers.map(|(node, (stats, _))| (node, stats)).collect())
    }

    /// Fails rather than leave a session out.
    pub(crate) async fn all_peers(&self, patience: Duration) -> Result<Vec<PeerInfo>, Failure> {
        // A slot that is on the move is asked for again, for as long as the caller can wait.
        let (deadline, mut tally) = (Instant::now() + patience, Tally::default());
        loop {
            let map = self.view().await?.map;
            let poll = self.ask_all(&map, Question::PeersOfSlots).await;
            (poll.answers.into_iter())
                .for_each(|(_, (peers, slots))| tally.add(peers, slots, &map.slot_table));
            if let Some(peers) = tally.take_if_complete() {
                return Ok(peers);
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
