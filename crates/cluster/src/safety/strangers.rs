//! No one disk decides which cluster this is.
//!
//! Stamps rank the records of one history. A disk from before a fresh start or a restore, or from a bench, has
//! another history, and its stamp says nothing. So each node without a leader tells where the [lineage](super::lineage)
//! of its own disk ends, and which point of its history half of the disks have reached: its *anchor*. Within one
//! history, founders would have seen one of those disks, so no later record lacks an anchor. One that does is a stranger's.
//!
//! A node that finds its own record outnumbered in this way gives up its rank, and then counts as an empty disk does.
//! Its record is [kept](super::disk) like any other that is displaced. Until that is decided, nobody learns the
//! record or founds on it. A node that links with too few to find out is [passed over](super::refusals) by the others.

use serde::{Deserialize, Serialize};

use crate::safety::disk::Record;
use crate::safety::formation::{Survey, founders_needed};
use crate::safety::lineage::Point;
use crate::safety::refusals;
use crate::settings::Stamp;

/// The last point of a lineage that half of the listed disks have, and two at least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Anchor {
    point: Point,
    is_on_majority: bool,
    /// The sum of the listed nodes' ids.
    list: u64,
}

fn list_of(record: &Record) -> u64 {
    let ids = record.settings.node_ids();
    ids.fold(0, |sum, it| sum.wrapping_add(it.0))
}

impl Anchor {
    /// A lineage with a gap may have had the point. But a majority of that record's own nodes cannot all be that old.
    pub(crate) fn is_lacked_by(self, record: &Record) -> bool {
        let is_on_its_majority = self.is_on_majority && self.list == list_of(record);
        !record.lineage.has(self.point) && (is_on_its_majority || record.lineage.is_whole())
    }
}

/// What a node's own disk has to say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Own {
    /// Where the lineage ends that it has had as a member.
    pub(crate) end: Option<Point>,
    /// The last record that it has refused for the lack of its secret.
    pub(crate) refused: Option<Stamp>,
    /// The last anchor that a [guest](super::admission) has named. A guest is answered, but not believed.
    pub(crate) asked: Option<Anchor>,
    /// Since its last save it has been given a file with other nodes than the record's, as a spare is.
    pub(crate) has_other_file: bool,
}

/// What a node without a leader tells the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Backing {
    end: Option<Point>,
    refused: Option<Stamp>,
    pub(crate) anchor: Option<Anchor>,
    /// A guest's anchor, which its record lacks.
    pub(crate) lacks: Option<Anchor>,
    /// It hears as many of its list as a founding takes, or an operator has said that no more will come.
    /// Nodes that have a leader do not say what their disks hold, so it is never enough while one is heard.
    /// Nor do those that refuse it, so it is not while they hold it.
    has_heard_enough: bool,
    has_several_links: bool,
}

impl Backing {
    pub(crate) fn of(survey: &Survey) -> Backing {
        let (listed, now) = (&survey.known.settings, survey.now);
        let is_heard = |&node: &_| {
            node == survey.node
                || survey.neighbours.present(node, now).is_some()
                || survey.refusals.is_fresh(node, now)
        };
        let heard = listed.node_ids().filter(is_heard).count();
        let is_enough = survey.is_recovering
            || heard >= founders_needed(listed.nodes.len()) && !refusals::is_held_now(survey);
        Backing {
            end: survey.own.end,
            refused: survey.own.refused,
            anchor: anchor(survey),
            lacks: (survey.own.asked).filter(|it| it.is_lacked_by(survey.known)),
            has_heard_enough: is_enough && in_force(survey).next().is_none(),
            has_several_links: survey.neighbours.all_present(now).count() > 1,
        }
    }

    /// A cluster of two cannot do without the node that refuses, and is believed.
    fn has_refused(&self, record: &Record) -> bool {
        let rank = |it: Stamp| (it.generations, it.edits);
        self.refused.map(rank) == Some(rank(record.stamp)) && record.settings.nodes.len() > 2
    }
}

pub(crate) fn anchor(survey: &Survey) -> Option<Anchor> {
    let Record {
        settings, lineage, ..
    } = survey.known;
    let end_of = |node| match node == survey.node {
        true => survey.own.end,
        false => survey.neighbours.present(node, survey.now)?.1.backing?.end,
    };
    let ends = settings.node_ids().filter_map(end_of);
    let mut ends = Vec::from_iter(ends.filter_map(|it| Some((lineage.depth(it)?, it))));
    ends.sort_by_key(|&(depth, _)| std::cmp::Reverse(depth));
    let listed = settings.nodes.len();
    // No founding misses both of two disks of five. But an anchor on a majority refutes more, so that is waited for.
    let half = match survey.is_recovering {
        true => listed / 2,
        false => listed.div_ceil(2),
    };
    let &(depth, point) = ends.get(half.max(2) - 1)?;
    Some(Anchor {
        point,
        list: list_of(survey.known),
        is_on_majority: ends.get(listed / 2).is_some_and(|it| it.0 == depth),
    })
}

/// Whether a record may be ranked by its stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Stands,
    /// It rests on one disk, and the disks that differ have yet to be counted.
    Doubted,
    Outnumbered,
}

/// Judges the record that this node would found on. A cluster of two has no third disk to wait for, so it
/// does not wait for a node that has a longer list but hears nobody else. A spare, which has been given that list as its file, does.
pub(crate) fn judge_known(survey: &Survey) -> Verdict {
    let is_pair = survey.known.settings.nodes.len() == 2 && !survey.own.has_other_file;
    judge(survey, survey.known, is_pair)
}

fn judge(survey: &Survey, record: &Record, is_pair: bool) -> Verdict {
    let others = survey.neighbours.all_present(survey.now);
    let others = others.filter_map(|(_, hello)| Some((hello.known, hello.backing?)));
    let (mut backers, mut others_disks, mut is_refuted, mut is_early) = (0, 0, false, false);
    // Disks that are empty may be of the record's history for all that is known.
    let (mut blanks, mut ends) = (0, Vec::new());
    for (known, it) in others.chain([(survey.known.stamp, Backing::of(survey))]) {
        let refutes = |anchor: Anchor| {
            anchor.is_lacked_by(record) || anchor.is_on_majority && it.has_refused(record)
        };
        let (refutes, has_end) = (
            it.anchor.is_some_and(refutes),
            it.end.map(|end| record.lineage.has(end)),
        );
        if !refutes && has_end == Some(true) {
            backers += 1;
            ends.extend(it.end);
        } else if known <= record.stamp && (refutes || has_end == Some(false)) {
            others_disks += 1;
            ends.extend(it.end);
            is_refuted |= refutes;
            is_early |= !it.has_heard_enough && (it.has_several_links || !is_pair);
        } else if has_end.is_none() {
            blanks += 1;
        }
    }
    let listed = record.settings.nodes.len();
    let is_tied =
        others_disks >= backers && backers + others_disks + blanks >= founders_needed(listed);
    if is_refuted && others_disks > backers.max(1) || is_tied && loses_a_tie(record, &ends) {
        Verdict::Outnumbered
    } else if is_refuted && backers < 2 || is_early && backers + blanks < 2 {
        Verdict::Doubted
    } else {
        Verdict::Stands
    }
}

/// A disk that is older than both histories backs either, so in a tie only disks that end alike count. No founding
/// misses half of them, rounded down. One with a longer list can, so this holds only if no node was ever removed.
fn loses_a_tie(record: &Record, ends: &[Point]) -> bool {
    let half = (record.settings.nodes.len() / 2).max(2);
    let is_shared = |end: &&Point| ends.iter().filter(|it| it == end).count() >= half;
    let mut shared = ends.iter().filter(is_shared).peekable();
    record.lineage.is_whole()
        && record.secrets.are_needless()
        && shared.peek().is_some()
        && shared.all(|&it| !record.lineage.has(it))
}

/// The records of the neighbours that have a leader.
fn in_force<'a>(survey: &'a Survey) -> impl Iterator<Item = Stamp> + 'a {
    let others = survey.neighbours.all_present(survey.now);
    others.filter_map(|(_, hello)| hello.led.then_some(hello.known))
}

/// Whether a fresh node may take a `record` that it is sent. While it hears a cluster, it takes only that one's.
pub(crate) fn may_learn(survey: &Survey, record: &Record) -> bool {
    match in_force(survey).next() {
        _ if (record.stamp.generations, record.stamp.edits) == (0, 0) => false,
        Some(_) => in_force(survey).any(|it| it == record.stamp),
        None => judge(survey, record, false) == Verdict::Stands && !leads_astray(survey, record),
    }
}

/// Whether an empty disk would forget nodes of its file on the word of one disk, although those may be the cluster.
/// It would then neither call nor heed them.
fn leads_astray(survey: &Survey, record: &Record) -> bool {
    let is_dropped = |node| record.settings.node_ids().all(|it| it != node);
    let ends = (survey.neighbours.all_present(survey.now)).filter_map(|(_, it)| it.backing?.end);
    survey.own.end.is_none()
        && survey.known.settings.node_ids().any(is_dropped)
        && ends.filter(|&it| record.lineage.has(it)).count() < 2
        && (!survey.has_listened || refusals::is_held_by_two(survey))
}

/// Whether a fresh node must set its record aside.
pub(crate) fn must_give_way(survey: &Survey) -> bool {
    survey.known.stamp.generations > 0 && judge_known(survey) == Verdict::Outnumbered
}
