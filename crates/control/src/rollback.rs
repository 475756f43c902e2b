//! Which node rolls back a change that was not confirmed in time.

use std::time::{Duration, Instant};

use cluster::NodeId;

/// For so long, a rollback that is due is left to the leader, and then to each other node in turn. Every try
/// has all nodes parse the text.
const LEADERS_TURN: Duration = Duration::from_secs(5);
const FOLLOWERS_TURN: Duration = Duration::from_secs(15);

/// One node's wait for its turn. If several try, the log takes only the first.
pub struct RollbackTimer {
    me: NodeId,
    /// The version that is overdue, and since when.
    overdue: Option<(u64, Instant)>,
}

impl RollbackTimer {
    /// For the node `me`.
    pub fn new(me: NodeId) -> RollbackTimer {
        RollbackTimer { me, overdue: None }
    }

    /// Whether this node should roll `version` back now. Call it while that version is overdue.
    pub fn is_my_turn(
        &mut self,
        version: u64,
        leader: Option<NodeId>,
        in_service: impl Iterator<Item = NodeId>,
        now: Instant,
    ) -> bool {
        let known = self.overdue.filter(|&(known, _)| known == version);
        let (_, since) = *self.overdue.insert(known.unwrap_or((version, now)));
        let followers = in_service.filter(|&it| Some(it) != leader);
        let ahead = followers.take_while(|&it| it != self.me).count();
        leader == Some(self.me) || now - since >= LEADERS_TURN + FOLLOWERS_TURN * ahead as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_leader_tries_at_once_and_each_follower_later_for_every_version() {
        let nodes = ["a", "b", "c"].map(NodeId::of);
        let mut timers = nodes.map(RollbackTimer::new);
        let start = Instant::now();
        for version in [2, 4] {
            let at = |second| start + Duration::from_secs(100 * version + second);
            let first_try = |timer: &mut RollbackTimer| {
                (0..60).find(|&it| {
                    timer.is_my_turn(version, Some(nodes[1]), nodes.into_iter(), at(it))
                })
            };
            assert_eq!(timers.each_mut().map(first_try), [5, 0, 20].map(Some));
        }
    }
}
