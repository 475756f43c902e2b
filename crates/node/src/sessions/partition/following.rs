//! Parsing input as a standby, and telling owners which peers it cannot keep up with.
//!
//! What is left to parse costs memory, and time at a takeover. A standby never stops taking orders
//! for that, as all sessions would wait. It names the sessions that have most left, and their owners
//! keep those peers' windows shut (I11).

use super::copy::ReplicaRole;
use super::{LEAST_SHARE, PARSE_WORK, Slots};
use crate::sessions::journal::Order;
use crate::sessions::session::Replica;

/// While a group has more than this left to parse, or more than its part of the node's budget for
/// that, a session with more than its least is slowed.
const UNPARSED_BYTES: usize = 8 << 20;
const LEAST_UNPARSED_BYTES: u64 = 64 << 10;
/// Each checkpoint releases a tick's input at once. Nothing waits for that, while passes and commits would
/// wait behind it. So a step does only a little of it, until this much is left.
const UNHURRIED_BYTES: u64 = 512 << 10;
const UNHURRIED_WORK: usize = 400;

impl Slots {
    /// Names the sessions whose routes a copy has lost, until their end has committed. The owner that
    /// was told may be gone, or may have been this node. Likewise it asks the log to replace each damaged copy.
    pub(super) fn repeat_unparsed(&mut self) {
        self.copies.visit(|id, copy| {
            let placement = self.view.slot(id);
            let mut holders = placement.standbys.iter().chain(&placement.joiners);
            if copy.is_damaged
                && let Some(&holder) = holders.find(|it| it.node == self.view.me)
            {
                self.output.requests.push(cluster::Request::Damaged {
                    generation: self.view.map.generation,
                    slot: id,
                    holder,
                });
            }
            let is_lost = |it: &&Replica| it.is_unparsed() && it.phase.routing().is_some();
            if let ReplicaRole::Following(_) = copy.role {
                for replica in copy.replicas.awake().filter(is_lost) {
                    let order = Order::Unparsed(replica.id);
                    self.links.tell_owner(id, self.view.slot(id), order);
                }
            }
            false
        });
    }

    /// Gives each copied session that is ready a share of a step's parsing. Returns whether more is left.
    pub(super) fn follow_input(&mut self) -> bool {
        let share = LEAST_SHARE.max(PARSE_WORK / self.unparsed_sessions.max(1));
        let part_bytes = self.view.budget.unparsed_bytes * self.share.len() / cluster::SLOTS;
        let most_bytes = UNPARSED_BYTES.min(part_bytes) as u64;
        let fair_bytes = match self.unparsed_bytes > most_bytes {
            true => LEAST_UNPARSED_BYTES.max(most_bytes / self.unparsed_sessions as u64),
            false => u64::MAX,
        };
        let mut purging = PARSE_WORK;
        let mut work_left = match self.unparsed_bytes > UNHURRIED_BYTES {
            true => usize::MAX,
            false => UNHURRIED_WORK,
        };
        (self.unparsed_bytes, self.unparsed_sessions) = (0, 0);
        self.copies.visit(|id, copy| {
            let mut behind = Vec::new();
            let is_at_rest = copy.replicas.visit(
                |replica| {
                    replica.report_inherited(&mut self.parser);
                    if replica.unparsed_bytes() > 0 {
                        let share = if guard::has_hung() { 0 } else { share };
                        let had_routes = !replica.is_unparsed();
                        if replica.phase.is_restarting() {
                            // The peer's next session waits for this.
                            replica.follow_guarded(&mut self.parser, share);
                        } else if work_left > 0 {
                            let work =
                                replica.follow_guarded(&mut self.parser, share.min(work_left));
                            work_left = work_left.saturating_sub(work);
                        }
                        if had_routes && replica.is_unparsed() {
                            let order = Order::Unparsed(replica.id);
                            self.links.tell_owner(id, self.view.slot(id), order);
                        }
                        let left = replica.unparsed_bytes();
                        self.unparsed_bytes += left;
                        self.unparsed_sessions += usize::from(left > 0);
                        // What is left when its peer's next session inherits from it is parsed in one go.
                        let most_bytes = match replica.phase.is_restarting() {
                            true => LEAST_UNPARSED_BYTES,
                            false => fair_bytes,
                        };
                        behind.extend((left > most_bytes).then_some(replica.id));
                    }
                    purging = purging.saturating_sub(replica.purge(purging));
                    replica.unparsed_bytes() == 0 && !replica.is_purging()
                },
                |replica| replica.fall_asleep(copy.last_tick).then_some(None),
            );
            if let ReplicaRole::Following(_) = copy.role
                && copy.behind.as_ref() != Some(&behind)
            {
                copy.behind = Some(behind.clone());
                self.links
                    .tell_owner(id, self.view.slot(id), Order::Behind(behind));
            }
            is_at_rest && !copy.role.is_new_owner()
        });
        purging == 0 || self.unparsed_bytes > 0
    }
}
