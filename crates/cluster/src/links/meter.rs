//! The loss and the round trip of each link, measured on the datagrams that cross it anyway.
//!
//! Each datagram begins with a [`Header`]. A gap in its numbers is a loss, and its echo gives a round
//! trip. Times are uptimes, and a node compares only its own, so the clocks need not agree.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ids::NodeId;
use serde::{Deserialize, Serialize};

use crate::faults::{LinkQuality, LinkStats, Tally};
use crate::timing::{MAX_TOLERANCE, STUCK_AFTER};

/// So many losses among the last datagrams are seldom chance, and not yet proof of a lossy link.
const DOUBTFUL_LOSSES: u32 = 2;
/// With so many, a node may soon be judged, and the links that it is compared with need datagrams too.
const SUSPECT_LOSSES: u32 = 5;
/// [`LinkQuality::lately`] covers this second and those before it, so many in all.
const SECONDS: usize = 6;

#[derive(Default, Serialize, Deserialize)]
struct Header {
    /// 0 in a datagram that is left out of all measurements.
    number: u64,
    sent: Duration,
    /// The last `sent` that came the other way, plus the time since it came.
    echo: Option<Duration>,
    /// That time alone.
    silence: Duration,
    /// What comes the other way has had losses, or is compared with what has. More datagrams would
    /// show sooner how many.
    wants_more: bool,
}

#[derive(Default)]
struct Meter {
    last_sent: u64,
    last_sent_at: Duration,
    /// The last header that came over this connection, and when.
    last_heard: Option<(Header, Duration)>,
    /// A bit for each of the last `samples` datagrams, which is set if it was lost.
    losses: u128,
    samples: u8,
    /// The same for the last `all_samples`, with each loss of a run.
    all_losses: u128,
    all_samples: u32,
    /// The datagrams of `last_second` of the uptime, and of each one before it.
    seconds: [Tally; SECONDS],
    last_second: u64,
    /// All that was sent since then has come.
    lossless_since: Duration,
    /// The one that is being measured, and the one before.
    periods: [Option<Period>; 2],
}

/// The round trips of about a second.
#[derive(Clone, Copy)]
struct Period {
    began: Duration,
    shortest: Duration,
    sum: Duration,
    count: u32,
}

#[derive(Default)]
pub(crate) struct Meters(BTreeMap<NodeId, Meter>);

impl Meters {
    /// The datagram that carries `message` to a node.
    pub(crate) fn wrap(&mut self, to: NodeId, message: &[u8], uptime: Duration) -> Bytes {
        // A link that has fallen silent keeps its losses, but is not judged by them.
        let suspects_any = self.0.values().any(|it| {
            it.losses.count_ones() >= SUSPECT_LOSSES && uptime.as_secs() <= it.last_second + 1
        });
        let meter = self.0.entry(to).or_default();
        (meter.last_sent, meter.last_sent_at) = (meter.last_sent + 1, uptime);
        let header = Header {
            number: meter.last_sent,
            sent: uptime,
            echo: (meter.last_heard.as_ref()).map(|(it, at)| it.sent.saturating_add(uptime - *at)),
            silence: (meter.last_heard.as_ref()).map_or(Duration::ZERO, |(_, at)| uptime - *at),
            wants_more: suspects_any || meter.losses.count_ones() >= DOUBTFUL_LOSSES,
        };
        let datagram = postcard::to_extend(&header, Vec::with_capacity(32 + message.len()));
        let mut datagram = datagram.expect("a header is plain data");
        datagram.extend_from_slice(message);
        datagram.into()
    }

    pub(crate) fn wrap_unmetered(message: &[u8]) -> Bytes {
        let header = postcard::to_stdvec(&Header::default()).expect("a header is plain data");
        [&header, message].concat().into()
    }

    /// The message in a datagram.
    pub(crate) fn open(&mut self, from: NodeId, bytes: &Bytes, uptime: Duration) -> Option<Bytes> {
        let (header, message): (Header, _) = postcard::take_from_bytes(bytes).ok()?;
        if header.number == 0 {
            return Some(bytes.slice_ref(message));
        }
        let meter = self.0.entry(from).or_default();
        // A run of losses counts once. It costs TCP one timeout, and an outage is not a lossy link.
        let is_after_gap = |(last, _): &(Header, _)| header.number.saturating_sub(last.number) > 1;
        if meter.last_heard.as_ref().is_some_and(is_after_gap) {
            meter.count(true, uptime);
        }
        if meter.last_heard.as_ref().is_none_or(is_after_gap) {
            meter.lossless_since = uptime;
        }
        meter.count(false, uptime);
        let last = meter.last_heard.as_ref().map(|(it, _)| it.number);
        meter.count_all(last.map_or(0, |it| header.number.saturating_sub(it).saturating_sub(1)));
        if let Some(round_trip) = header.echo.and_then(|echo| uptime.checked_sub(echo)) {
            meter.time(round_trip, uptime);
        }
        meter.last_heard = Some((header, uptime));
        Some(bytes.slice_ref(message))
    }

    /// A connection was made or lost, so another process may be at its far end.
    pub(crate) fn handle_link(&mut self, to: NodeId) {
        self.0.entry(to).and_modify(|it| it.last_heard = None);
    }

    /// How long an answer from a node takes at best, as far as that is known and can be waited for.
    pub(crate) fn round_trip(&self, to: NodeId) -> Duration {
        let periods = self.0.get(&to).into_iter().flat_map(|it| it.periods);
        let shortest = periods.flatten().map(|it| it.shortest).min();
        shortest.unwrap_or_default().min(MAX_TOLERANCE / 2)
    }

    /// How long answers from most other nodes take.
    pub(crate) fn distance(&self) -> Duration {
        let mut all = Vec::from_iter(self.0.keys().map(|&to| self.round_trip(to)));
        all.sort_unstable();
        all.get(all.len() / 2).copied().unwrap_or_default()
    }

    /// The nodes that have lately asked for more datagrams, and have had none for `gap`.
    pub(crate) fn doubters(&self, gap: Duration, uptime: Duration) -> Vec<NodeId> {
        let asks = |(header, at): &(Header, _)| header.wants_more && uptime < *at + STUCK_AFTER;
        let due = (self.0.iter()).filter(|(_, it)| {
            uptime >= it.last_sent_at + gap && it.last_heard.as_ref().is_some_and(asks)
        });
        due.map(|(&node, _)| node).collect()
    }

    /// For how long a node had heard nothing from this one, by its last datagram.
    pub(crate) fn unheard_for(&self, by: NodeId) -> Duration {
        let last = self.0.get(&by).and_then(|it| it.last_heard.as_ref());
        last.map_or(Duration::ZERO, |(header, _)| header.silence)
    }

    /// When a node was last heard or, if it says that it has long been deaf, when it last heard.
    pub(crate) fn last_contact(&self, with: NodeId) -> Option<Duration> {
        let (header, at) = self.0.get(&with)?.last_heard.as_ref()?;
        Some(match header.silence >= MAX_TOLERANCE {
            true => at.saturating_sub(header.silence),
            false => *at,
        })
    }

    /// For how long `since` then every datagram of so many `nodes` has come. That ends at their
    /// echoes, since what was sent later may still wait to be read.
    pub(crate) fn witnessed(&self, since: Duration, nodes: usize) -> Option<Duration> {
        let mut spans = Vec::from_iter(self.0.values().filter_map(|it| {
            let (header, at) = it.last_heard.as_ref()?;
            (header.echo?.min(*at)).checked_sub(since.max(it.lossless_since))
        }));
        spans.sort_unstable();
        spans.into_iter().nth_back(nodes.checked_sub(1)?)
    }

    pub(crate) fn stats(&self, of: NodeId) -> Option<LinkStats> {
        let meter = self.0.get(&of)?;
        Some(LinkStats {
            round_trip: self.quality(of)?.round_trip(),
            loss: f64::from(meter.all_losses.count_ones()) / f64::from(meter.all_samples),
        })
    }

    /// Nothing until a whole period has been measured.
    pub(crate) fn quality(&self, of: NodeId) -> Option<LinkQuality> {
        let meter = self.0.get(&of)?;
        let (this, last) = (meter.periods[0]?, meter.periods[1]?);
        let shortest = this.shortest.min(last.shortest);
        let mean = (this.sum + last.sum) / (this.count + last.count);
        let micros = |span: Duration| u32::try_from(span.as_micros()).unwrap_or(u32::MAX);
        Some(LinkQuality {
            samples: meter.samples,
            lost: meter.losses.count_ones() as u8,
            lately: (meter.seconds.into_iter()).fold(Tally::default(), Tally::plus),
            round_trip_us: micros(shortest),
            jitter_us: micros(mean.saturating_sub(shortest)),
        })
    }
}

impl Meter {
    /// A datagram has come, after so many that were `lost`.
    fn count_all(&mut self, lost: u64) {
        let lost = lost.min(u128::BITS.into()) as u32;
        self.all_losses = !(!self.all_losses).unbounded_shl(lost) << 1;
        self.all_samples = (self.all_samples + lost + 1).min(u128::BITS);
    }

    fn count(&mut self, is_lost: bool, uptime: Duration) {
        for _ in (self.last_second..uptime.as_secs()).take(SECONDS) {
            self.seconds.rotate_right(1);
            self.seconds[0] = Tally::default();
        }
        self.last_second = uptime.as_secs();
        self.seconds[0] = self.seconds[0].plus(Tally {
            samples: 1,
            lost: is_lost.into(),
        });
        self.losses = self.losses << 1 | u128::from(is_lost);
        self.samples = (self.samples + 1).min(u128::BITS as u8);
    }

    fn time(&mut self, round_trip: Duration, uptime: Duration) {
        if let Some(over) = self.periods[0].take_if(|it| uptime >= it.began + STUCK_AFTER) {
            self.periods[1] = Some(over);
        }
        let period = self.periods[0].get_or_insert(Period {
            began: uptime,
            shortest: round_trip,
            sum: Duration::ZERO,
            count: 0,
        });
        period.shortest = period.shortest.min(round_trip);
        period.sum += round_trip;
        period.count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_is_witnessed_only_up_to_an_echo_and_since_the_last_loss() {
        let (mut a, mut b, node) = (Meters::default(), Meters::default(), NodeId(1));
        let ms = Duration::from_millis;
        let mut exchange = |sent, read: Option<u64>| {
            b.open(node, &a.wrap(node, b"", ms(sent)), ms(sent));
            let back = b.wrap(node, b"", ms(sent));
            read.and_then(|read| a.open(node, &back, ms(read)));
            [1, 2].map(|nodes| a.witnessed(ms(100), nodes))
        };
        assert_eq!(exchange(0, Some(0)), [None, None]);
        assert_eq!(exchange(300, Some(900)), [Some(ms(200)), None]);
        exchange(1000, None);
        exchange(1100, Some(1100));
        assert_eq!(exchange(1150, Some(1150)), [Some(ms(50)), None]);
    }

    #[test]
    fn a_run_of_losses_is_shown_in_full_and_judged_as_one() {
        let (mut a, mut b, node) = (Meters::default(), Meters::default(), NodeId(1));
        for turn in 0..400 {
            let now = Duration::from_millis(20 * turn);
            b.open(node, &a.wrap(node, b"", now), now);
            let back = b.wrap(node, b"", now);
            if turn % 16 >= 4 {
                a.open(node, &back, now);
            }
        }
        assert_eq!(a.stats(node).unwrap().loss, 0.25);
        assert!(a.quality(node).unwrap().loss() < 0.1);
    }

    #[test]
    fn loss_and_round_trip_are_measured_between_clocks_that_disagree() {
        let (mut a, mut b, node) = (Meters::default(), Meters::default(), NodeId(1));
        let (ms, ahead) = (Duration::from_millis, Duration::from_secs(1000));
        for turn in 0..400 {
            let now = ms(80 * turn);
            let there = a.wrap(node, b"there", now);
            assert_eq!(b.open(node, &there, ahead + now + ms(3)).unwrap(), "there");
            let back = b.wrap(node, b"", ahead + now + ms(40));
            if turn % 16 != 0 {
                a.open(node, &back, now + ms(44 + turn % 3 * 10));
            }
        }
        let quality = |meters: &Meters| meters.quality(node).map(|it| (it.lost, it.round_trip_us));
        assert_eq!(
            (quality(&a), quality(&b)),
            (Some((8, 7000)), Some((0, 7000)))
        );
    }
}
