//! Timing a sample of the input on its whole way: from a peer's packet until a client is sent the
//! result.
//!
//! The node that took the packet does all the timing, so no clocks need agree. It sends a *probe*
//! down the feed, right behind the routes. The shard's owner answers once it has decided all that
//! came before the probe and has had it back from the log, and names the log index. The time ends
//! when TCP has sent everything up to that index to one of the same group's peers, each in its turn.

use std::net::IpAddr;
use std::time::Instant;

use cluster::SlotId;
use rib::{LogIndex, SessionId, ShardId};

use super::feeder::Feeder;
use super::session::Session;
use crate::messages::feed::Feed;
use crate::observe::{BUCKETS_S, Histogram};
use crate::view::View;

/// It lasts for one tenure, as the feed's channels do.
#[derive(Default)]
pub(crate) struct Samples {
    samples: Vec<Sample>,
    /// One has begun since the last tick.
    pub(crate) has_begun: bool,
    count: u64,
    turn: usize,
}

struct Sample {
    number: u64,
    began: Instant,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    /// The packet's first byte is at this offset in the session's input.
    Unparsed(Peer, u64),
    /// The probe went to the owner of this epoch.
    Probing(SlotId, ShardId, Option<cluster::Epoch>),
    Decided(LogIndex),
    Exporting(Peer, LogIndex),
    /// The result ends at this offset in the session's output.
    Sending(Peer, u64),
}

type Peer = (IpAddr, SessionId);

/// The sessions of one group.
pub(crate) trait Served {
    fn sessions(&self) -> impl Iterator<Item = &Session>;
    fn session(&self, peer: IpAddr, id: SessionId) -> Option<&Session>;
}

fn name(session: &Session) -> Peer {
    (session.address(), session.replica.id)
}

impl Samples {
    /// A packet has brought `session` its input from `offset` on.
    pub(crate) fn note_input(&mut self, session: &Session, offset: u64, now: Instant) {
        if !std::mem::replace(&mut self.has_begun, true) {
            self.count += 1;
            self.samples.push(Sample {
                number: self.count,
                began: now,
                stage: Stage::Unparsed(name(session), offset),
            });
        }
    }

    /// `session` has parsed some input, and if that changed any route, the last was in `fed`.
    pub(crate) fn note_parsed(&mut self, slot: SlotId, session: &Session, fed: Option<ShardId>) {
        self.samples.retain_mut(|sample| match sample.stage {
            Stage::Unparsed(peer, at) if peer == name(session) && at < session.replica.parsed => {
                let probing = fed.map(|shard| sample.stage = Stage::Probing(slot, shard, None));
                probing.is_some()
            }
            _ => true,
        });
    }

    /// Input that led to no decision has no index, and is not timed.
    pub(crate) fn handle_probed(&mut self, number: u64, index: Option<LogIndex>) {
        if let Some(at) = self.samples.iter().position(|s| s.number == number) {
            match index {
                Some(index) => self.samples[at].stage = Stage::Decided(index),
                None => drop(self.samples.remove(at)),
            }
        }
    }

    /// Sends the probes that are due. One whose shard has moved is sent again.
    pub(crate) fn probe(&mut self, feeder: &mut Feeder, view: &View) {
        for Sample { number, stage, .. } in &mut self.samples {
            if let Stage::Probing(slot, shard, asked) = stage {
                let cluster::Shard { owner, epoch, .. } = *view.shard(*shard);
                if asked.replace(epoch) != Some(epoch) {
                    let (slot, number, shard) = (*slot, *number, *shard);
                    feeder.send(
                        owner,
                        Feed::Probe {
                            slot,
                            number,
                            shard,
                        },
                    );
                }
            }
        }
    }

    /// Follows the samples through export, and counts those that have arrived into `times`.
    pub(crate) fn watch(&mut self, slots: &impl Served, times: &mut Histogram, now: Instant) {
        self.samples.retain_mut(|sample| {
            let took = now.saturating_duration_since(sample.began);
            // One that takes longer is in the last bucket anyway. This bounds how many are under way.
            let is_late = took.as_secs_f64() > BUCKETS_S[BUCKETS_S.len() - 1];
            match sample.advance(slots, &mut self.turn) {
                Some(false) if !is_late => return true,
                Some(_) => times.add(took),
                None => {}
            }
            false
        });
    }
}

impl Sample {
    /// Returns whether it has arrived, or nothing if the session that it depends on is gone.
    fn advance(&mut self, slots: &impl Served, turn: &mut usize) -> Option<bool> {
        let find = |(address, id): Peer| {
            let session = slots.session(address, id);
            session.filter(|session| session.fsm.established().is_some())
        };
        loop {
            self.stage = match self.stage {
                Stage::Unparsed(peer, _) => return find(peer).map(|_| false),
                Stage::Probing(..) => return Some(false),
                Stage::Decided(index) => Stage::Exporting(next_reader(slots, turn)?, index),
                Stage::Exporting(peer, index) => match find(peer)? {
                    session if session.adj_rib_out().reached() < index => return Some(false),
                    session => Stage::Sending(peer, session.fsm.proposed().written()),
                },
                Stage::Sending(peer, end) => {
                    return find(peer)
                        .map(|s| s.fsm.proposed().written() - s.backlog_bytes() >= end);
                }
            }
        }
    }
}

/// The next of the sessions that hold a table.
fn next_reader(slots: &impl Served, turn: &mut usize) -> Option<Peer> {
    let holds_table =
        |s: &&Session| s.adj_rib_out().has_first_table() && s.adj_rib_out().reached() > LogIndex(0);
    let readers = || slots.sessions().filter(holds_table);
    *turn = (*turn + 1).checked_rem(readers().count())?;
    readers().nth(*turn).map(name)
}
