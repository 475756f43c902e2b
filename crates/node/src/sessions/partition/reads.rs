//! Sending a shard's new holder all the routes that a slot has for it (I7).
//!
//! Peers decide how much that is, so it goes a few routes at a time, as the link has room. Each is
//! sent as it is at that moment, and whatever changes meanwhile is fed as usual.

use rib::{RouteList, RouteWriter, SessionId};

use super::feeding::Turn;
use super::owner::Owner;
use crate::mesh::FRAME_BYTES;
use crate::messages::feed::{Feed, Read, Wanted};
use crate::sessions::session::Session;

/// How far the first of a slot's reads has got.
pub(super) struct Answer {
    /// The sessions that are still to be sent, and what is left of the last once it is begun.
    sessions: Vec<SessionId>,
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
        while let Some(&read) = self.reads.front()
            && self.answer_read(read, turn)
        {
            self.reads.pop_front();
            self.answer = None;
        }
    }

    /// Returns whether that read needs nothing more.
    fn answer_read(&mut self, read: Read, turn: &mut Turn<'_>) -> bool {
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
        let counted = self.sessions.iter().filter(|s| s.source().is_some());
        let replicas = counted.clone().map(|session| &session.replica);
        while turn.read_budget > 0 && turn.feeder.has_room_for(reader.node) {
            let with_routes = replicas.clone().filter(|it| !it.routes.is_empty());
            let answer = self.answer.get_or_insert_with(|| Answer {
                sessions: with_routes.map(|replica| replica.source()).collect(),
                rest: RouteList::default(),
            });
            let Some(&session) = answer.sessions.last() else {
                (turn.feeder).send(reader.node, Feed::ReadDone { slot, shard });
                turn.count(0);
                return true;
            };
            let mut writer = RouteWriter::default();
            match counted.clone().find(|it| it.replica.source() == session) {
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
        }
        false
    }
}
