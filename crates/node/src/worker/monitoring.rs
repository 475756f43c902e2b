//! What BMP needs of a thread's stages. As in `inspect`, each call is short.

use std::collections::BTreeMap;

use bmp::{Ending, PeerUp, Read, SessionNews, Table};
use rib::SessionId;
use rib::inspect::{ChangeCursor, Changes, Excerpt, Keys, Picker, Window};

use super::Worker;
use crate::sessions::session::Session;

/// The work of one call, in routes copied: about half a millisecond.
const MOST_WORK: usize = 4096;
/// So many routes are passed over in the time that it takes to copy one.
const SKIPS_PER_COPY: usize = 8;

impl Worker {
    /// Sends frames from the service address to their next hops, if this thread has steering.
    pub fn send_frames(&mut self, frames: &[Vec<u8>], now: std::time::Instant) {
        if let Some(steering) = &mut self.steering {
            steering.touch().send_frames(frames, now);
        }
    }

    /// Every established session of this thread. `name` is a random number, for the logs that this begins.
    pub fn session_news(
        &self,
        known: &BTreeMap<Table, ChangeCursor>,
        name: u64,
    ) -> Vec<SessionNews> {
        let news = |session: &Session| {
            let (replica, peer) = (&session.replica, session.address());
            let (agreed, origin) = (replica.phase.established()?, &replica.origin);
            let cursor = known.get(&Table::Peer(peer, replica.id)).copied();
            Some(SessionNews {
                peer,
                session: replica.id,
                up: cursor.is_none().then(|| PeerUp {
                    local: origin.tcp.local,
                    remote: origin.tcp.remote,
                    asn: agreed.peer_asn,
                    router_id: agreed.peer_router_id,
                    opens: [&origin.open.encode(), &*agreed.peer_open].concat(),
                    families: agreed.dialect.families,
                    add_path: agreed.dialect.add_path_in,
                    since_s: replica.life.since_s,
                }),
                changes: replica.routes.changes(cursor.unwrap_or_default(), name),
                whole: replica.staleness.whole,
            })
        };
        self.sessions().filter_map(news).collect()
    }

    /// How those of these sessions ended that lately did so on this thread.
    pub fn endings(&self, sessions: &[SessionId]) -> Vec<(SessionId, Ending)> {
        let all = self
            .sessions
            .iter()
            .flat_map(|it| &it.stage.recorder.endings);
        Vec::from_iter(
            all.filter(|it| sessions.binary_search(&it.0).is_ok())
                .cloned(),
        )
    }

    /// Where the Loc-RIB has changed, unless this node is still copying it.
    pub fn loc_rib_changes(&self, since: ChangeCursor, name: u64) -> Option<Changes> {
        self.with_table(|_| ())?;
        Some(
            self.bus
                .threads
                .loc_rib()
                .write()
                .changed_buckets(since, name),
        )
    }

    /// Answers to the first of `reads`, of which only the last can be cut short. Together they are about
    /// as long as `limits` allows one to be. One is None if its table is not here.
    pub fn read_changed(&self, reads: &[Read], limits: &Window) -> Vec<Option<Excerpt>> {
        let (mut answers, mut work, mut bytes) = (Vec::new(), 0, 0);
        let known = self.known_slots();
        let established = self
            .sessions()
            .filter(|it| it.replica.phase.established().is_some());
        let sessions = BTreeMap::from_iter(
            established.map(|it| (Table::Peer(it.address(), it.replica.id), it)),
        );
        for read in reads {
            let window = Window {
                keys: Keys::After(read.shard..read.shard + 1, read.after.clone()),
                ..limits.clone()
            };
            let mut answer = match read.table {
                Table::LocRib => self
                    .with_table(|it| (it.pick(Picker::of_buckets(window, read.buckets)), it.len())),
                Table::Peer(peer, _)
                    if self.slot_of(peer).is_none_or(|slot| !known.contains(&slot)) =>
                {
                    None
                }
                Table::Peer(..) => sessions.get(&read.table).and_then(|session| {
                    let (routes, mut picker) = (
                        &session.replica.routes,
                        Picker::of_buckets(window, read.buckets),
                    );
                    routes.pick(session.source()?, &mut picker);
                    Some((picker.finish(), routes.len()))
                }),
            };
            let mut is_cut = false;
            if let Some((excerpt, routes)) = &mut answer {
                // A key that fits no excerpt is left out, and the rest follows.
                excerpt.cut_at = excerpt.too_long.take().or(excerpt.cut_at.take());
                work += excerpt.rows.len() + *routes / rib::SHARDS / SKIPS_PER_COPY;
                bytes += excerpt.set_bytes();
                is_cut = excerpt.cut_at.is_some();
            }
            answers.push(answer.map(|it| it.0));
            if is_cut || work >= MOST_WORK.min(limits.most_routes) || bytes >= limits.most_bytes {
                break;
            }
        }
        answers
    }
}
