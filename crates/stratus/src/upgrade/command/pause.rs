//! The pause: from the last acknowledged byte to the first that the new cluster sends.

use std::{collections::BTreeMap, time::Duration};

use handover::{
    Adopt, Duty, Empty, Peer, Peers, Reply, Result, Seal, Step, failed, request::Question,
    step::Kind,
};
use tokio::time::Instant;

use super::{
    Upgrade,
    comparison::{self, Difference, MOST_DIFFERENCES},
    side::Side,
};

/// Waits until a cluster has decided on all that it was fed. Returns the index of its table.
pub(super) async fn settle(side: &mut Side, fed_under: Option<u64>) -> Result<u64> {
    let replies = side.ask_all(Question::Settle(Empty {})).await?;
    let placement = side.placement(&replies)?;
    match fed_under.is_none_or(|it| it == placement) {
        true => Ok(replies.iter().map(|it| it.index).max().unwrap_or(0)),
        false => Err(side.blame(failed("work has moved between nodes"))),
    }
}

impl Upgrade<'_> {
    /// Leaves the new cluster with all sessions, and the old one sealed. Returns how many there are, and the differences.
    pub(super) async fn prepare(&mut self, longest: Duration) -> Result<(usize, Vec<Difference>)> {
        let deadline = Some(Instant::now() + longest);
        (self.old.deadline, self.new.deadline) = (deadline, deadline);
        let pause = Step {
            longest_pause_ms: longest.as_millis() as u32,
            configuration_version: self.old.version,
            ..self.old.step_of(Kind::Pause)
        };
        self.old.ask_one(Question::Step(pause)).await?;
        self.stopwatch.lap("paused");
        let (indexes, sealed) = self.come_to_rest().await?;
        self.stopwatch.lap("sealed");
        let (index, differences) = self.last_differences(indexes).await?;
        self.stopwatch.lap("compared");
        let count = self.adopt(sealed, index, &differences).await?;
        self.stopwatch.lap("adopted");
        Ok((count, differences))
    }

    /// Gives the new cluster the last input. Returns the indexes at which both tables rest, and the sealed sessions.
    async fn come_to_rest(&mut self) -> Result<([u64; 2], Vec<Reply>)> {
        let Upgrade {
            old,
            new,
            copy,
            comparison,
            ..
        } = self;
        let (round, mut pieces, mut has_more) = (old.status.round, Vec::new(), true);
        while has_more {
            let more;
            (more, has_more) = copy.tap(old, Some(round)).await?;
            pieces.extend(more);
        }
        copy.locate(old, new).await?;
        self.stopwatch.lap("drained");
        if !(old.is_watched && new.is_watched) {
            copy.mirror(new, pieces).await?;
            return Err(failed("a new kind of peer has connected"));
        }
        let (classes, comparison) = (copy.classes.clone(), std::cell::RefCell::new(comparison));
        let rest = async |side: &mut Side, number, fed_under| {
            let index = settle(side, fed_under).await?;
            let mut replies = comparison::digests(side, &classes, Some(index)).await?;
            comparison.borrow_mut().note(number, &mut replies);
            comparison::require_index(side, &replies, Some(index)).map(|()| index)
        };
        let theirs = async {
            let index = rest(old, 0, None).await?;
            let sealed = old
                .ask_all(Question::Seal(Seal {
                    round,
                    index,
                    is_rehearsal: false,
                }))
                .await?;
            old.placement(&sealed).map(|_| (index, sealed))
        };
        let ours = async {
            copy.mirror(new, pieces).await?;
            rest(new, 1, copy.placement).await
        };
        let (theirs, ours) = tokio::join!(theirs, ours);
        let (index, sealed) = theirs?;
        Ok(([index, ours?], sealed))
    }

    async fn last_differences(&mut self, mut indexes: [u64; 2]) -> Result<(u64, Vec<Difference>)> {
        let Upgrade {
            old,
            new,
            copy,
            comparison,
            ..
        } = self;
        let classes = &copy.classes;
        let mut all = comparison
            .describe([old, new], classes, Duration::ZERO, Some(indexes))
            .await?;
        if comparison::renumber(new, classes, &all).await? > 0 {
            indexes[1] = settle(new, copy.placement).await?;
            let mut replies = comparison::digests(new, classes, Some(indexes[1])).await?;
            comparison.note(1, &mut replies);
            comparison::require_index(new, &replies, Some(indexes[1]))?;
            all = comparison
                .describe([old, new], classes, Duration::ZERO, Some(indexes))
                .await?;
        }
        let changed = all
            .iter()
            .filter(|it| it.changed_classes().next().is_some())
            .count();
        match changed <= self.order.allowed_differences
            && comparison.differing(Duration::ZERO).count() <= MOST_DIFFERENCES
        {
            true => Ok((indexes[1], all)),
            false => Err(failed(format!("{changed} routes differ in the pause"))),
        }
    }

    async fn adopt(
        &mut self,
        sealed: Vec<Reply>,
        index: u64,
        differences: &[Difference],
    ) -> Result<usize> {
        // A node that has just entered service may have yet to hear of some.
        let outages = (sealed.iter().map(|it| &it.outages))
            .max_by_key(|all| all.iter().map(|it| it.peers.len()).sum::<usize>());
        let outages = outages.cloned().unwrap_or_default();
        let (sessions, hold_downs): (Vec<_>, Vec<_>) = sealed
            .into_iter()
            .map(|it| (it.sessions, it.hold_downs))
            .unzip();
        let (sessions, hold_downs) = (sessions.concat(), hold_downs.concat());
        let streams = sessions
            .iter()
            .filter_map(|it| it.routes)
            .map(|it| (it.stream, it.pieces));
        if BTreeMap::from_iter(streams) != self.copy.streams {
            return Err(failed("a session has ended in the pause"));
        }
        let backlogs = sessions.iter().map(|it| handover::Backlog {
            peer: it.peer.clone(),
            bytes: it.session.len() as u64,
        });
        let room = Peers {
            backlogs: backlogs.collect(),
            ..Peers::default()
        };
        self.new.ask_all(Question::Reach(room)).await?;
        let others = sessions
            .iter()
            .filter(|it| it.routes.is_none())
            .map(|it| &it.peer);
        let owners = self
            .owners(
                others
                    .chain(hold_downs.iter().map(|it| &it.peer))
                    .cloned()
                    .collect(),
            )
            .await?;
        let (count, mut parts) = (sessions.len(), BTreeMap::<&str, Adopt>::new());
        for mut parcel in sessions {
            let place = parcel.routes.and_then(|it| self.copy.place(it.stream));
            parcel.class = place.map(|it| it.1);
            let node = place.map(|it| &it.0).or(owners.get(&parcel.peer));
            parts
                .entry(node.map_or("", String::as_str))
                .or_default()
                .sessions
                .push(parcel);
        }
        for hold in hold_downs {
            parts
                .entry(&owners[&hold.peer])
                .or_default()
                .hold_downs
                .push(hold);
        }
        let corrections = comparison::corrections(self.copy.classes.len(), differences);
        let configuration_version = self.new.version;
        let question = |_, node: &str| {
            let part = parts.remove(node).unwrap_or_default();
            Some(Question::Adopt(Adopt {
                index,
                corrections: corrections.clone(),
                configuration_version,
                outages: outages.clone(),
                ..part
            }))
        };
        let replies = self.new.ask(question).await?;
        match parts.is_empty() && Some(self.new.placement(&replies)?) == self.copy.placement {
            true => Ok(count),
            false => Err(self.new.blame(failed("work has moved between nodes"))),
        }
    }

    /// The node of the new cluster that owns each of these peers.
    async fn owners(&mut self, addresses: Vec<String>) -> Result<BTreeMap<String, String>> {
        if addresses.is_empty() {
            return Ok(BTreeMap::new());
        }
        let peers = Vec::from_iter(addresses.iter().map(|it| Peer {
            address: it.clone(),
            agreement: None,
        }));
        let reply = self
            .new
            .ask_one(Question::Locate(Peers {
                peers,
                ..Peers::default()
            }))
            .await?;
        Ok(addresses
            .into_iter()
            .zip(reply.locations.into_iter().map(|it| it.node))
            .collect())
    }

    /// Ends a pause whose outcome is not known. Returns whether the old cluster has released its sessions, for good.
    pub(super) async fn conclude(&mut self) -> Result<bool> {
        let resumed = self.old.step_anywhere(Kind::Resume).await;
        let status = &self.old.status;
        match (
            resumed,
            status.attempt == self.old.attempt && status.duty() == Duty::Released,
        ) {
            (_, true) => self.old.step_anywhere(Kind::Confirm).await.map(|()| true),
            (Ok(()), _) => Ok(false),
            (Err(error), _) => Err(error),
        }
    }
}
