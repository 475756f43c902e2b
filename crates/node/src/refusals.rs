//! Packets that never reach TCP: from strangers, from too far away, wrongly signed, or damaged.
//!
//! None is answered, so a peer with the wrong password sees only silence. The log and `show peer` are where
//! its operator finds out why; a flood of forgeries gets one line a second.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use crate::clock::{LOG_PERIOD, LOG_SPACING};
use crate::observe::Stats;
use crate::segments::Refusal;

/// The last reason is kept for so many peers, and for longer than a router waits between two tries.
const PEERS: usize = 1024;
const REASON_LASTS: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct Refusals {
    all: u64,
    bad_signatures: u64,
    low_ttls: u64,
    reasons: BTreeMap<IpAddr, (Instant, Refusal)>,
    next_line: Option<Instant>,
    next_stranger_line: Option<Instant>,
}

impl Refusals {
    pub(crate) fn stats(&self) -> Stats {
        let mut stats = Stats::default();
        stats.counters.refused_packets = self.all;
        stats.counters.bad_signatures = self.bad_signatures;
        stats.counters.low_ttls = self.low_ttls;
        stats
    }

    /// Why a SYN from `peer` has lately been dropped, and what to do about it.
    pub(crate) fn reason(&self, peer: IpAddr, now: Instant) -> Option<Cow<'static, str>> {
        let &(at, refusal) = self.reasons.get(&peer)?;
        (now < at + REASON_LASTS).then(|| remedy(refusal))
    }

    /// The peers that have such a reason.
    pub(crate) fn peers(&self, now: Instant) -> impl Iterator<Item = IpAddr> {
        (self.reasons.keys().copied()).filter(move |&peer| self.reason(peer, now).is_some())
    }

    fn log_stranger(&mut self, from: IpAddr, now: Instant) {
        if self.next_stranger_line <= Some(now) {
            self.next_stranger_line = Some(now + LOG_PERIOD);
            tracing::info!(%from, "dropped a segment from an address that is no peer, or is disabled");
        }
    }

    pub(crate) fn count(&mut self, refusal: Refusal, peer: IpAddr, now: Instant) {
        self.count_segment(refusal, peer, false, now)
    }

    /// Only the reason for dropping a SYN is kept. A router that has restarted sends unsigned resets, whatever its password.
    pub(crate) fn count_segment(
        &mut self,
        refusal: Refusal,
        peer: IpAddr,
        is_syn: bool,
        now: Instant,
    ) {
        self.all += 1;
        match refusal {
            Refusal::Stranger => return self.log_stranger(peer, now),
            Refusal::PeerIsFull | Refusal::Damaged | Refusal::UnknownConnection => return,
            Refusal::RangeIsFull | Refusal::RangeTakesTooMuchMemory => {}
            Refusal::TooFar { .. } => self.low_ttls += 1,
            Refusal::Unsigned
            | Refusal::WronglySigned
            | Refusal::NeedlesslySigned
            | Refusal::NeedlessAo
            | Refusal::LacksAo
            | Refusal::UnknownKeyId(_)
            | Refusal::WrongMac { .. } => self.bad_signatures += 1,
        }
        if is_syn {
            if self.reasons.len() == PEERS && !self.reasons.contains_key(&peer) {
                self.reasons.pop_first();
            }
            self.reasons.insert(peer, (now, refusal));
        }
        if self.next_line.is_none_or(|at| at <= now) {
            self.next_line = Some(now + LOG_SPACING);
            let ttl = match refusal {
                Refusal::TooFar { ttl } => Some(ttl),
                _ => None,
            };
            tracing::warn!(%peer, ttl, "dropped a segment: {}", remedy(refusal));
        }
    }
}

fn remedy(refusal: Refusal) -> Cow<'static, str> {
    Cow::Borrowed(match refusal {
        Refusal::Stranger | Refusal::PeerIsFull | Refusal::Damaged | Refusal::UnknownConnection => {
            unreachable!("these are only counted")
        }
        Refusal::RangeIsFull => {
            "its range has all the sessions that it may; raise `max_sessions` in its [[peer]]"
        }
        Refusal::RangeTakesTooMuchMemory => {
            "there is no memory for more peers of its range; raise `memory.budget_mib`"
        }
        Refusal::TooFar { .. } => {
            "its TTL is too low; have the peer send with 255, or raise `ttl_security`"
        }
        Refusal::Unsigned => "it is not signed; give the peer its group's `password`",
        Refusal::WronglySigned => {
            "its signature is wrong; give the peer and its group the same `password`"
        }
        Refusal::NeedlesslySigned => "it is signed; give the peer's group the same `password`",
        Refusal::NeedlessAo => {
            "it has TCP-AO; give the peer's group a `key_chain` whose key has an `algorithm`"
        }
        Refusal::LacksAo => {
            "it has TCP-MD5; give the peer TCP-AO, or its `key_chain` a key without an `algorithm`"
        }
        Refusal::UnknownKeyId(id) => {
            return format!(
                "its TCP-AO KeyID is {id}; give the peer's `key_chain` a key with that `receive_id`"
            )
            .into();
        }
        Refusal::WrongMac { key_id } => {
            return format!(
                "its TCP-AO MAC is wrong for KeyID {key_id}; give both ends the same `password`, \
                 `algorithm` and `include_options`"
            )
            .into();
        }
    })
}
