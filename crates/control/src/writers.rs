//! The order in which nodes edit the configuration.
//!
//! The log takes only a change of the version in force, so of several edits at once all but one must be
//! made again, and the node nearest to the leader would always win. So the leader keeps a queue. It only
//! saves work: if two nodes both take it to be their turn, the log still refuses one of them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use cluster::NodeId;

/// A node that has not asked for so long loses its place. One whose turn it is goes on asking.
pub const PLACE_LASTS: Duration = Duration::from_millis(500);

/// The nodes that want to edit, in order of arrival, each with the time at which it last asked.
#[derive(Default)]
pub struct Writers(VecDeque<(NodeId, Instant)>);

impl Writers {
    /// Gives `node` a place, or renews it. Returns whether it is that node's turn.
    pub fn ask(&mut self, node: NodeId, now: Instant) -> bool {
        match self.0.iter_mut().find(|it| it.0 == node) {
            Some(place) => place.1 = now,
            None => self.0.push_back((node, now)),
        }
        self.0.retain(|it| now - it.1 < PLACE_LASTS);
        self.0[0].0 == node
    }

    /// Returns whether `node` had a place.
    pub fn leave(&mut self, node: NodeId) -> bool {
        let place = self.0.iter().position(|it| it.0 == node);
        place.and_then(|it| self.0.remove(it)).is_some()
    }
}

#[test]
fn nodes_take_turns_and_a_silent_one_loses_its_place() {
    let ([a, b, c], now) = (["a", "b", "c"].map(NodeId::of), Instant::now());
    let mut writers = Writers::default();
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
