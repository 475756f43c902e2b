//! How a generation begins and ends.
//!
//! A process starts *fresh*, in no generation. It joins the first generation that addresses it by its incarnation,
//! and never another. To bootstrap a generation, one fresh node writes a first state in which other
//! fresh nodes vote, and campaigns. No agreement is needed before that: of rival generations at
//! most one can collect a majority of the nodes, and the others find that they can never have a quorum.
//!
//! [Which nodes are enough](crate::membership::bootstrap) follows from the newest record that they have heard of.
//!
//! A member leaves by *starting afresh* under a new incarnation. To the others that is a crash and
//! a restart, so it is always safe. It costs sessions, so it is done only on evidence.

use std::time::Duration;

use ids::{Incarnation, LogIndex, NodeId, SHARDS, SLOTS};
use serde::{Deserialize, Serialize};

use crate::bootstrapping::{Answer, Hold};
use crate::links::neighbours::{Hello, Neighbour, Neighbours};
use crate::membership::bootstrap;
use crate::raft::lease::SILENT_AFTER;
use crate::raft::state::{Newcomer, State};
use crate::settings::Stamp;
use crate::storage::record::Record;
use crate::timing::clock::Moment;
use crate::timing::{LONGEST_ELECTION, RETRY_AFTER};

/// Nodes that keep arriving are waited for, so that the cluster starts balanced, but not for ever.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(6);
/// How long a leaderless majority waits for an absent voter at least. It waits out any hold time, too.
const ABSENT_VOTER_WAIT: Duration = Duration::from_secs(30);
/// Stands in for the hold time of a peer that has no hold timer, which must not keep all others waiting for ever.
const LONGEST_WITHOUT_TIMER: Duration = Duration::from_secs(240);
/// A cluster that has stopped giving notice may only be rebooting.
pub(crate) const NOTICE_LASTS: Duration = Duration::from_secs(600);
const FORMED_ANEW: &str = "the other nodes have formed the cluster anew";

/// What members tell a machine that has been removed: how new their record is, and no more. Should its disk
/// be restored from an image, it then forms no second cluster with its old fellows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Notice(pub(crate) Stamp);

/// What a process knows of itself and of the others.
pub(crate) struct Survey<'a> {
    pub(crate) node: NodeId,
    pub(crate) mac: [u8; 6],
    pub(crate) incarnation: Incarnation,
    pub(crate) generation: Option<u64>,
    /// The newest configuration that it has.
    pub(crate) known: &'a Record,
    pub(crate) own: Answer,
    pub(crate) hold: Option<Hold>,
    pub(crate) neighbours: &'a Neighbours,
    pub(crate) now: Moment,
}

impl Survey<'_> {
    /// What a node says of itself, if it is heard.
    pub(crate) fn answer(&self, node: NodeId) -> Option<Answer> {
        match node == self.node {
            true => Some(self.own),
            false => Some(self.neighbours.present(node, self.now)?.1.answer),
        }
    }

    fn are_enough(&self, takes_part: impl Fn(NodeId) -> bool) -> bool {
        let answer = |node| self.answer(node).filter(|_| takes_part(node));
        bootstrap::check(self.known.stamp, &self.known.voters, answer).is_ok()
    }
}

/// The first state of a new generation, if this fresh node should bootstrap one now.
pub(crate) fn found(survey: &Survey, fresh_since: Moment) -> Option<State> {
    let (now, known) = (survey.now, survey.known);
    let hellos = || survey.neighbours.all_present(now).map(|(_, hello)| hello);
    if hellos().any(|hello| hello.led || hello.known > known.stamp)
        || !known.voters.contains(survey.node)
        || survey.hold.is_some()
    {
        return None;
    }
    let fresh = |(node, _): (NodeId, &str)| {
        if node == survey.node {
            let me = Newcomer {
                node,
                incarnation: survey.incarnation,
                mac: survey.mac,
            };
            return Some((me, now.since(fresh_since)));
        }
        let (other, hello) = survey.neighbours.present(node, now)?;
        let bootstrap_node = Newcomer {
            node,
            incarnation: other.incarnation,
            mac: hello.mac,
        };
        other
            .generation
            .is_none()
            .then_some((bootstrap_node, now.since(other.met)))
    };
    let mut bootstrap_nodes: Vec<(Newcomer, Duration)> =
        known.voters.all().filter_map(fresh).collect();
    // The lowest id bootstraps. The others try in turn, in case it cannot hear enough of them.
    let turn = RETRY_AFTER
        * bootstrap_nodes
            .iter()
            .filter(|(other, _)| other.node < survey.node)
            .count() as u32;
    let arrived = bootstrap_nodes.len();
    let hold = |node| survey.neighbours.present(node, now)?.1.hold;
    bootstrap_nodes.retain(|(it, _)| hold(it.node).is_none());
    let is_absent = |node| bootstrap_nodes.iter().all(|(it, _)| it.node != node);
    // A lone node may have an old file and disk, and only the other nodes can say so.
    // A removed node may hold a lease although all that are listed are fresh.
    let may_have_others = known.voters.is_lone() || known.has_removed;
    if may_have_others || known.node_ids().any(is_absent) || !turn.is_zero() {
        // By then every lease has ended that their predecessors helped an earlier generation to grant.
        bootstrap_nodes.retain(|&(_, age)| age >= SILENT_AFTER + turn);
        if bootstrap_nodes.len() < arrived && now.since(fresh_since) < LONGEST_WAIT + turn {
            return None;
        }
    }
    let bootstrap_nodes: Vec<Newcomer> = bootstrap_nodes
        .into_iter()
        .map(|(bootstrap_node, _)| bootstrap_node)
        .collect();
    let takes_part = |node| bootstrap_nodes.iter().any(|it| it.node == node);
    (takes_part(survey.node) && survey.are_enough(takes_part)).then(|| {
        let highest = hellos().map(|it| it.known.bootstrapped).fold(0, u64::max);
        let first = (known, known.stamp.inherited(highest));
        State::genesis(survey.incarnation.0, first, &bootstrap_nodes, SLOTS, SHARDS)
    })
}

/// Why a cluster of one must end, if it must.
pub(crate) fn why_outgrown(survey: &Survey, state: &State) -> Option<&'static str> {
    let has_grown = |(other, hello): (&Neighbour, Hello)| {
        other.generation != survey.generation && hello.known.lists > state.stamp.lists
    };
    let mut others = survey.neighbours.all_present(survey.now);
    (state.voters.is_lone() && (survey.hold == Some(Hold::Superseded) || others.any(has_grown)))
        .then_some("the cluster has grown since its disk was written; replace its file")
}

/// Why a generation must end although it may have a leader, as it can while the roster lags behind the voters.
pub(crate) fn why_succeeded(survey: &Survey, state: &State) -> Option<&'static str> {
    let is_in_a_successor = |(other, hello): (&Neighbour, Hello)| {
        other.generation != survey.generation
            && hello.led
            && hello.known.generations > state.stamp.bootstrapped
            && hello.known.outranks(state.stamp)
    };
    let mut others = survey.neighbours.all_present(survey.now);
    others.any(is_in_a_successor).then_some(FORMED_ANEW)
}

/// Why a member that has been without a leader for a while should start afresh, if it should.
///
/// `stranded` is how long [`is_stranded`] has held. When an outage ends, nodes are not all heard at once.
pub(crate) fn why_start_afresh(
    survey: &Survey,
    state: Option<&State>,
    applied: LogIndex,
    (leaderless, stranded): (Duration, Duration),
    longest_hold_time: u16,
) -> Option<&'static str> {
    if leaderless < LONGEST_ELECTION {
        return None;
    }
    let Some(state) = state else {
        return Some("no leader sent the state");
    };
    let others = || survey.neighbours.all_present(survey.now);
    // Its roster may be newer than ours, so it is the one to judge.
    if others()
        .any(|(other, hello)| other.generation == survey.generation && hello.applied > applied)
    {
        return None;
    }
    // A learner may have been given its predecessor's vote, and not know. A voter that is heard would.
    let is_heard = |it| it == survey.node || survey.neighbours.present(it, survey.now).is_some();
    let hears_all = state.roster.all().all(|(node, _)| is_heard(node));
    let may_vote = |node, voter| is_still_there(survey, node, voter).unwrap_or(!hears_all);
    if !state.roster.has_quorum(may_vote) {
        return Some("too many nodes have restarted for a quorum to be possible");
    }
    let sessions_last = match longest_hold_time {
        u16::MAX => LONGEST_WITHOUT_TIMER,
        seconds => Duration::from_secs(seconds.into()),
    };
    let has_waited = leaderless >= ABSENT_VOTER_WAIT.max(sessions_last);
    // A generation whose number no majority has saved may have a higher one than its successor.
    let is_in_a_successor = |(other, hello): (&Neighbour, Hello)| {
        let is_apart = other.generation.is_some() && other.generation != survey.generation;
        let ours = match hello.led {
            true => state.stamp.generations,
            false => state.stamp.bootstrapped,
        };
        is_apart && hello.known.generations > ours
    };
    // There was no successor while we had a leader, so one that has waited since then has an old record.
    let has_saved_a_successor = |(other, hello): &(&Neighbour, Hello)| {
        survey.now.since(other.met) <= leaderless
            && hello.known.generations > state.stamp.bootstrapped
    };
    // So may any one disk, which is therefore believed only when no session is left to lose.
    let needed = if has_waited { 1 } else { 2 };
    if others().any(is_in_a_successor) || others().filter(has_saved_a_successor).count() >= needed {
        return Some(FORMED_ANEW);
    }
    (has_waited && stranded >= LONGEST_WAIT).then_some("the voters needed for a quorum stay away")
}

/// Whether the nodes that are heard cannot carry this generation on, but could bootstrap the next.
pub(crate) fn is_stranded(survey: &Survey, state: &State) -> bool {
    let roster = &state.roster;
    let is_idle = |node| {
        let other = survey.neighbours.present(node, survey.now);
        node == survey.node || other.is_some_and(|(_, hello)| !hello.led)
    };
    (roster.all()).any(|(node, voter)| is_still_there(survey, node, voter) == Some(false))
        && !roster.has_quorum(|node, voter| is_still_there(survey, node, voter) == Some(true))
        && survey.are_enough(is_idle)
}

/// None if its node is out of reach, which is no evidence of anything.
fn is_still_there(survey: &Survey, node: NodeId, voter: Incarnation) -> Option<bool> {
    if node == survey.node {
        return (voter == survey.incarnation).then_some(true);
    }
    let (other, _) = survey.neighbours.present(node, survey.now)?;
    let is_ours = other.generation.is_none() || other.generation == survey.generation;
    Some(other.incarnation == voter && is_ours)
}
