//! The frames of the feed that one step takes in.
//!
//! The shards' lanes gain only from many routes at a time, so the routes of all senders are imported together.
//! Each sender's messages keep their order: one that follows routes waits until those have been imported.

use std::collections::{BTreeSet, VecDeque};
use std::time::Instant;

use bytes::Bytes;
use cluster::{MapVersion, SlotId};
use rib::SessionId;

use crate::mesh::{self, Delivery, Mesh};
use crate::messages::feed::Feed;

/// The frames in the order in which they came, each with the messages that are left of it.
pub(super) struct Inbox(Vec<(Delivery, VecDeque<Feed>)>);

/// A [`Feed::Routes`] that has been taken out of a frame.
pub(super) struct Routes {
    pub(super) frame: usize,
    /// The version of its sender's map.
    pub(super) seen: MapVersion,
    pub(super) slot: SlotId,
    pub(super) session: SessionId,
    pub(super) routes: Bytes,
}

impl Inbox {
    /// Takes about so many bytes of the frames that are due.
    pub(super) fn fill(mesh: &mut Mesh, most_bytes: usize, now: Instant) -> Inbox {
        let (mut frames, mut bytes) = (Vec::new(), 0);
        while bytes < most_bytes
            && let Some(delivery) = mesh.receive(now)
        {
            bytes += delivery.body.len();
            let messages = mesh::messages(&delivery.body).collect();
            frames.push((delivery, messages));
        }
        Inbox(frames)
    }

    /// Takes each sender's next routes that `is_wanted`, and gives `handle` the messages before them.
    pub(super) fn next_routes(
        &mut self,
        is_wanted: impl Fn(&Delivery, SlotId) -> bool,
        mut handle: impl FnMut(&Delivery, Feed),
    ) -> Vec<Routes> {
        let (mut taken, mut with_routes, mut waiting) =
            (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (frame, (delivery, messages)) in self.0.iter_mut().enumerate() {
            while !waiting.contains(&delivery.from)
                && let Some(message) = messages.pop_front()
            {
                match message {
                    Feed::Routes {
                        slot,
                        session,
                        routes,
                    } if is_wanted(delivery, slot) => {
                        with_routes.insert(delivery.from);
                        let seen = delivery.seen;
                        taken.push(Routes {
                            frame,
                            seen,
                            slot,
                            session,
                            routes,
                        });
                    }
                    _ if with_routes.contains(&delivery.from) => {
                        messages.push_front(message);
                        waiting.insert(delivery.from);
                    }
                    _ => handle(delivery, message),
                }
            }
        }
        taken
    }

    /// Takes back what import has left of the last routes.
    pub(super) fn keep(&mut self, left: Vec<Routes>) {
        for Routes {
            frame,
            slot,
            session,
            routes,
            ..
        } in left.into_iter().rev()
        {
            (self.0[frame].1).push_front(Feed::Routes {
                slot,
                session,
                routes,
            });
        }
    }

    /// Makes the unfinished frames due again, and those that follow them from the same sender.
    pub(super) fn put_back(mut self, mesh: &mut Mesh) {
        let mut senders = BTreeSet::new();
        self.0.retain(|(delivery, messages)| {
            senders.extend((!messages.is_empty()).then_some(delivery.from));
            senders.contains(&delivery.from)
        });
        for (delivery, messages) in self.0.into_iter().rev() {
            mesh.put_back(&delivery, messages.into_iter());
        }
    }
}
