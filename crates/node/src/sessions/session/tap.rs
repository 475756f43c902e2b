//! A session's routes on their way to another cluster, and their arrival there.

use bgp::{Attributes, Message, Update};
use handover::{Message as _, Piece, Position, Result, Runs, refused};
use rib::{RefreshEpoch, ShardId, StaleBelow, Stamp, Tap};

use super::{Replica, Session};
use crate::upgrade::Departure;

/// A stream that is further behind begins anew, which is the quicker way to catch up.
const MOST_CHANGES: usize = 1 << 20;

pub(super) struct Stream {
    tap: Tap,
    position: Position,
    /// Its routes are those that were not dead, with the marks that they had, by these two limits.
    limits: [StaleBelow; 2],
}

#[inline]
pub(super) fn note(stream: &mut Option<Box<Stream>>, update: &Update) {
    stream.take_if(|it| {
        it.tap.note(update);
        it.tap.backlog() > MOST_CHANGES
    });
}

impl Session {
    fn stale_limits(&self) -> [StaleBelow; 2] {
        [
            self.replica.staleness.dead_below,
            self.replica.staleness.long_lived_below,
        ]
    }

    fn stream(&self) -> Option<&Stream> {
        let is_valid = |it: &&Stream| it.limits == self.stale_limits() && self.is_tappable();
        self.reader.stream.as_deref().filter(is_valid)
    }

    pub(crate) fn is_tappable(&self) -> bool {
        self.replica.phase.routing().is_some() && !self.replica.is_unparsed
    }

    pub(crate) fn tap_position(&self) -> Option<Position> {
        Some(self.stream()?.position)
    }

    /// Whether the other cluster has been given all its routes, as they are.
    pub(crate) fn is_tapped(&self) -> bool {
        !self.is_tappable() || self.stream().is_some_and(|it| it.tap.is_empty())
    }

    pub(crate) fn tap_backlog_bytes(&self) -> usize {
        (self.reader.stream.as_ref()).map_or(0, |it| it.tap.backlog_bytes())
    }

    pub(crate) fn end_tap(&mut self) {
        self.reader.stream = None;
    }

    /// The next piece of its stream, or the first of one with a new `id`. What that costs comes off `budget_bytes`.
    pub(crate) fn tap(&mut self, id: u64, budget_bytes: &mut usize) -> Result<Piece> {
        let mut piece = Piece {
            peer: self.address().to_string(),
            ..Piece::default()
        };
        if self.stream().is_none() {
            self.end_tap();
            piece.session = self
                .replica
                .to_portable(self.replica.written)
                .encode_to_vec()
                .into();
        }
        let (position, limits) = (
            Position {
                stream: id,
                pieces: 0,
            },
            self.stale_limits(),
        );
        let begin = || {
            Box::new(Stream {
                tap: Tap::default(),
                position,
                limits,
            })
        };
        let mut stream = self.reader.stream.take().unwrap_or_else(begin);
        let (agreed, mut runs) = (
            self.replica.phase.routing().expect("it is tappable"),
            Vec::new(),
        );
        let cost = stream.tap.read(
            (&self.replica.routes, &agreed.dialect),
            *budget_bytes,
            &mut runs,
        )?;
        *budget_bytes = budget_bytes.saturating_sub(cost + piece.session.len());
        (piece.stream, piece.number) = (stream.position.stream, stream.position.pieces);
        piece.routes = Runs { runs }.encode_to_vec().into();
        stream.position.pieces += 1;
        self.reader.stream = Some(stream);
        Ok(piece)
    }

    /// Whether all its acknowledged input has been acted on, and all that came of that has been proposed to the journal.
    pub(crate) fn is_drained(&self) -> bool {
        let Session { replica, fsm, .. } = self;
        (replica.phase.is_closing() || !replica.has_message() && !replica.is_unparsed)
            && (!replica.phase.is_restarting() || replica.staleness.lost)
            && fsm.proposed().recorded() == replica.input.end()
            && fsm.is_committed(replica)
            && !fsm.has_put_off_end()
            && !self.awaits_config
            && *self.reader.stale.get() == replica.staleness
            && !self.reader.stale.is_sweeping(replica)
    }

    /// What has committed of it.
    pub(crate) fn depart(&self, config: std::sync::Arc<config::Config>) -> Departure {
        let replica = &self.replica;
        // The next owner needs one old byte: resending it always draws the peer's position.
        let acked =
            (self.transport.tcp.acked().saturating_sub(1)).clamp(replica.acked, replica.written);
        let (mut output, mut skipped) = (
            Vec::from_iter(replica.unacked().cloned()),
            acked - replica.acked,
        );
        output.retain_mut(|slice| {
            let gone = skipped.min((slice.end - slice.start).into());
            (slice.start, skipped) = (slice.start + gone as u32, skipped - gone);
            slice.start < slice.end
        });
        let served = replica.phase.established().map(|agreed| {
            let filter = (agreed.dialect.families.contains(bgp::Family::RtConstrain))
                .then(|| replica.routes.target_filter(replica.staleness.dead_below));
            (agreed.dialect, replica.adj_rib_out.clone(), filter)
        });
        let mut session = replica.to_portable(acked);
        if self.stream().is_some_and(|it| it.tap.has_earlier_updates()) {
            session.requires.push(handover::EARLIER_UPDATES.to_owned());
        }
        Departure {
            peer: self.address(),
            config,
            session,
            routes: self.tap_position(),
            output,
            served,
        }
    }
}

impl Replica {
    /// Takes in the routes of a piece, and reports each real change.
    pub(crate) fn mirror(
        &mut self,
        (routes, time_s): (bytes::Bytes, u32),
        mut changed: impl FnMut(RefreshEpoch, ShardId, bgp::WireRoute<'_>, Option<&[u8]>),
    ) -> Result<()> {
        let peer = self.peer();
        let malformed = |why: &dyn std::fmt::Display| {
            refused(format!("this release refuses a route of {peer}: {why}"))
        };
        let agreed = self
            .phase
            .routing()
            .ok_or_else(|| malformed(&"it has no session"))?;
        let mut decoder = bgp::Decoder::default();
        for run in Runs::decode(routes)?.runs {
            self.routes.set_epoch(run.epoch);
            (self.routes).set_stamp(Stamp::Copied(run.unix_s.unwrap_or(time_s)));
            let (mut rest, dialect) = match run.earlier_updates.is_empty() {
                true => (&run.updates[..], Tap::dialect(&agreed.dialect)),
                false => (
                    &run.earlier_updates[..],
                    Tap::earlier_dialect(&agreed.dialect),
                ),
            };
            while !rest.is_empty() {
                let len =
                    bgp::message_len(rest, dialect.max_received()).map_err(|it| malformed(&it))?;
                let message = len.and_then(|len| rest.split_off(..len));
                let message = message.ok_or_else(|| malformed(&"it is cut short"))?;
                let Message::Update(update) = decoder
                    .decode(message, &dialect)
                    .map_err(|it| malformed(&it))?
                else {
                    return Err(malformed(&"it is no UPDATE"));
                };
                // The comparison would not miss a path that is not the best (P2).
                let costs_routes = |it: &&bgp::Fault| {
                    it.verdict > bgp::Verdict::Discard
                        || matches!(
                            it.problem,
                            bgp::Problem::Route(_) | bgp::Problem::RouteType(_)
                        )
                };
                if let Some(fault) = update.faults.iter().find(costs_routes) {
                    return Err(malformed(fault));
                }
                // Peers would be sent the rule, and then the withdrawal of its old spelling. Most take both for one.
                if let Some((respelling, key)) = update.most_respelt() {
                    let why = match respelling {
                        bgp::Respelling::Prefixes => {
                            format!("{key} has bits set after the length of a prefix")
                        }
                        bgp::Respelling::Terms => {
                            format!("{key} came with reserved bits set, or too wide a value")
                        }
                    };
                    return Err(malformed(&why));
                }
                for withdrawn in update.withdrawn() {
                    (self.routes)
                        .withdraw(withdrawn, |shard, it| changed(run.epoch, shard, it, None));
                }
                for (attrs, announced) in update.announced() {
                    let attrs = &*Attributes::join_dropped(attrs, &run.discarded);
                    (self.routes).announce(attrs, announced, |shard, it| {
                        changed(run.epoch, shard, it, Some(attrs))
                    });
                }
            }
        }
        Ok(())
    }
}
