//! Sending a shard's new holder all the routes that a slot has for it (I7).
//!
//! Peers decide how much that is, so it goes a few routes at a time, as the link has room. Each is
//! sent as it is at that moment, and whatever changes meanwhile is fed as usual.

use std::net::IpAddr;
use std::time::Duration;

use guard::Deadline;
use rib::{RouteList, RouteWriter, SessionId};

use super::feeding::Turn;
use super::owner::Owner;
use crate::mesh::FRAME_BYTES;
use crate::messages::feed::{Feed, Read, Wanted};
use crate::sessions::session::Session;

/// What it counts as to look for a session's routes in a shard. Most hosts have none there.
const VISIT_BYTES: usize = 16;
/// For one slot in one step.
const TIME_PER_STEP: Duration = Duration::from_millis(5);

/// How far the first of a slot's reads has got.
pub(super) struct Answer {
    /// The sessions that are still to be sent, and what is left of the last once it is begun.
    sessions: Vec<(IpAddr, SessionId)>,
    rest: RouteList,
}

impl Owner {
    pub(super) fn answer_reads(&mut self, turn: &mut Turn<'_>) {
        // A shard that is read under new rules must first hear of the sessions that those have ended.
        if self.reads.is_empty()
            || self.sessions.iter().any(Session::outlasts_its_config)
            || self.lacks_routes()
        {
            return;
        }
        let deadline = Deadline::within_turn(TIME_PER_STEP);
        while let Some(&read) = self.reads.front()
            && self.answer_read(read, turn, deadline)
        {
            self.reads.pop_front();
            self.answer = None;
        }
    }

    /// Returns whether that read needs nothing more.
    fn answer_read(&mut self, read: Read, turn: &mut Turn<'_>, deadline: Deadline) -> bool {
        let (
            slot,
            Read {
                shard,
                reader,
                wanted,
            },
        ) = (self.id(), read);
        if turn.view.shard(shard).holder(reader.node) != Some(reader) {
            return true;
        }
        if wanted == Wanted::Report {
            (turn.feeder).send(reader.node, Feed::ReadDone { slot, shard });
            return true;
        }
        while turn.read_budget > 0 && turn.feeder.has_room_for(reader.node) {
            let answer = self.answer.get_or_insert_with(|| {
                let with_routes = (self.sessions.iter())
                    .filter(|it| !it.replica.routes.is_empty() && it.source().is_some());
                Answer {
                    sessions: Vec::from_iter(
                        with_routes.map(|it| (it.address(), it.replica.source())),
                    ),
                    rest: RouteList::default(),
                }
            });
            let Some(&(peer, session)) = answer.sessions.last() else {
                (turn.feeder).send(reader.node, Feed::ReadDone { slot, shard });
                turn.count(0);
                return true;
            };
            let mut writer = RouteWriter::default();
            let is_it = |it: &Session| it.replica.source() == session && it.source().is_some();
            match self.sessions.find(peer, is_it).map(|at| &self.sessions[at]) {
                Some(found) => {
                    if answer.rest.is_empty() {
                        answer.rest = found.replica.routes.list_shard(shard);
                    }
                    found.write_routes(&mut answer.rest, FRAME_BYTES, &mut writer);
                }
                None => answer.rest = RouteList::default(),
            }
            answer.sessions.pop_if(|_| answer.rest.is_empty());
            if !writer.is_empty() {
                let routes = writer.take();
                turn.read_budget = turn.read_budget.saturating_sub(routes.len());
                let message = Feed::Routes {
                    slot,
                    session,
                    routes,
                };
                turn.feeder.send(reader.node, message);
                turn.count(0);
            }
            turn.read_budget = match deadline.has_passed() {
                true => 0,
                false => turn.read_budget.saturating_sub(VISIT_BYTES),
            };
        }
        false
    }
}

/// Bug 3303.
#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::net::Ipv4Addr;
    use std::time::Instant;

    use bgp::{Attributes, Prefix};
    use cluster::{Epoch, Holder, LogIndex, NodeId, SlotId};
    use config::Config;
    use rib::ShardId;

    use super::super::tests::{lone_node, sessions};
    use super::*;
    use crate::sessions::session::tests::{CONFIG, dialect, taken_over};

    const HOSTS: u32 = 1000;
    const READS: u16 = 100;

    /// Each host of one slot has one route, in the last of the shards that are read. Returns the
    /// most reads that one step has answered.
    fn read_a_crowded_slot() -> usize {
        let address = |number| IpAddr::from(Ipv4Addr::from_bits(0x0A00_0000 + number));
        let config = CONFIG.replace("address = '10.0.0.1'", "address = '10.0.0.0/16'");
        let (config, now) = (Config::parse(&config).unwrap(), Instant::now());
        let (mut worker, mut input) = (lone_node(now), Vec::new());
        let prefix = Prefix::from(address(0));
        let attrs = Attributes::new(address(0)).to_bytes();
        bgp::write_announcements(&mut input, &attrs, &[prefix.into()], &dialect()).unwrap();
        for number in 1..=HOSTS {
            let mut replica = taken_over(input.clone(), now).replica;
            replica.id.0 = number.into();
            replica.origin.tcp.remote.set_ip(address(number));
            replica.origin.terms = config.session_fingerprint(address(number)).unwrap();
            sessions(&mut worker, 0).push(Session::resume(replica, &config, 1500, now));
        }
        let slots = worker.slots();
        slots.view.config = config.into();
        let said = |slots: &super::super::Slots| {
            let (routes, done) = (Cell::new(0), Cell::new(0));
            slots.feeder.has_said(|it| {
                routes.update(|sum| sum + u32::from(matches!(it, Feed::Routes { .. })));
                done.update(|sum| sum + usize::from(matches!(it, Feed::ReadDone { .. })));
                false
            });
            (routes.get(), done.get())
        };
        slots.feeder.begin_step(0);
        while slots.feed(now) {}
        let routes_before = said(slots).0;
        let (node, since) = (NodeId::of("a"), LogIndex(1));
        for back in (0..READS).rev() {
            let read = Read {
                shard: ShardId((rib::shard_of(prefix).0 + back) % rib::SHARDS as u16),
                reader: Holder { node, since },
                wanted: Wanted::Routes,
            };
            slots.handle_read((SlotId(0), Epoch(1)), read);
        }
        let (mut most, mut done, mut has_more) = (0, 0, true);
        while has_more {
            has_more = slots.feed(now);
            let before = std::mem::replace(&mut done, said(slots).1);
            most = most.max(done - before);
        }
        assert_eq!(said(slots), (routes_before + HOSTS, READS.into()));
        most
    }

    #[test]
    fn sessions_without_a_route_in_the_shard_use_up_a_step_too() {
        assert!(read_a_crowded_slot() <= 20);
    }

    #[test]
    fn reads_go_on_in_the_next_step_once_their_time_is_over() {
        guard::count_readings_as(Duration::from_micros(5));
        assert_eq!(read_a_crowded_slot(), 1);
    }
}
