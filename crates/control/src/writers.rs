//! The order in which nodes change the configuration.
//!
//! The log takes only a change of the version in force, so of several edits at once all but one must be
//! made again, and the node nearest to the leader would always win. So the leader keeps a queue. It only
//! saves work: if two nodes both take it to be their turn, the log still refuses one of them.

use std::time::{Duration, Instant};

use cluster::NodeId;
use serde::{Deserialize, Serialize};

/// A node that has not asked for so long loses its place. One whose turn it is goes on asking.
pub const PLACE_LASTS: Duration = Duration::from_millis(500);

/// The kinds of change. A node works on one of each at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// Any other.
    Usual,
    /// A shutdown or an expiry. These alternate with usual changes, so that neither kind starves the other.
    Urgent,
    /// That of a token, which may be the one that floods the other lanes. It goes next.
    Revocation,
    /// A rollback or a forced change of the nodes, which are the ways out of trouble. It goes next too.
    Repair,
}

/// A node, and what it wants to change.
pub type Writer = (NodeId, Lane);

/// The writers that want a turn.
#[derive(Default)]
pub struct Writers {
    /// In order of arrival, each with the time at which it last asked.
    places: Vec<(Writer, Instant)>,
    turn: Option<Writer>,
    /// Of the two lanes that alternate, the usual one is next.
    is_usual_due: bool,
}

impl Writers {
    /// Gives `writer` a place, or renews it. Returns whether it is that writer's turn.
    pub fn ask(&mut self, writer: Writer, now: Instant) -> bool {
        match self.places.iter_mut().find(|it| it.0 == writer) {
            Some(place) => place.1 = now,
            None => self.places.push((writer, now)),
        }
        self.places.retain(|it| now - it.1 < PLACE_LASTS);
        let waiting = self.places.iter().map(|it| it.0);
        if waiting.clone().all(|it| Some(it) != self.turn) {
            let rank = |&(_, lane): &Writer| match lane {
                Lane::Revocation | Lane::Repair => 0,
                _ if (lane == Lane::Usual) == self.is_usual_due => 1,
                _ => 2,
            };
            self.turn = waiting.min_by_key(rank);
            if let Some((_, lane @ (Lane::Usual | Lane::Urgent))) = self.turn {
                self.is_usual_due = lane == Lane::Urgent;
            }
        }
        self.turn == Some(writer)
    }

    /// Returns whether `writer` had a place.
    pub fn leave(&mut self, writer: Writer) -> bool {
        self.turn.take_if(|it| *it == writer);
        let place = self.places.iter().position(|it| it.0 == writer);
        place.map(|it| self.places.remove(it)).is_some()
    }
}

#[test]
fn nodes_take_turns_and_a_silent_one_loses_its_place() {
    let [a, b, c] = ["a", "b", "c"].map(|it| (NodeId::of(it), Lane::Usual));
    let (mut writers, now) = (Writers::default(), Instant::now());
    assert_eq!(
        [a, b, c].map(|it| writers.ask(it, now)),
        [true, false, false]
    );
    assert!(writers.leave(a));
    assert_eq!(
        [a, c, b].map(|it| writers.ask(it, now)),
        [false, false, true]
    );
    assert!(!writers.ask(c, now + PLACE_LASTS / 2));
    assert!(writers.ask(c, now + PLACE_LASTS));
}

#[test]
fn a_revocation_waits_for_one_change_and_no_flood_starves_the_other_lane() {
    let nodes = ["a", "b", "c"].map(NodeId::of);
    let floods = [Lane::Usual, Lane::Urgent].map(|lane| nodes.map(|it| (it, lane)));
    let (mut writers, now, mut served) = (Writers::default(), Instant::now(), Vec::new());
    for round in 0..13 {
        let revocation = (round == 4).then_some((nodes[2], Lane::Revocation));
        let all = revocation.into_iter().chain(floods.concat());
        let turns = Vec::from_iter(all.filter(|&it| writers.ask(it, now)));
        assert!(turns.len() == 1 && writers.leave(turns[0]));
        served.push(turns[0]);
    }
    assert_eq!(served.remove(4).1, Lane::Revocation);
    assert!(served.windows(2).all(|it| it[0].1 != it[1].1));
    assert!(floods.concat().iter().all(|it| served.contains(it)));
}
