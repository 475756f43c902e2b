//! Whether a peer has sent its whole table, for which a restart of ours waits (RFC 4724 section 4.1).

use std::time::{Duration, Instant};

use super::Session;

/// A peer that owes no End-of-RIB counts as done when its table has not grown for this long.
const QUIET_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct TableWatch {
    /// The restart that it is about, and the length of our stream when that was first seen.
    asked: Option<(u32, u64)>,
    /// The most routes that the peer has had, and since when.
    peak: Option<(usize, Instant)>,
    is_whole: bool,
}

impl Session {
    /// Call it at each tick of the restart with this `number`. All that it vouches for has been fed.
    pub(crate) fn has_sent_table(&mut self, number: u32, now: Instant) -> bool {
        let Some(agreed) = self
            .fsm
            .established()
            .filter(|_| !self.fsm.has_put_off_end())
        else {
            return false;
        };
        let has_ended_all =
            (agreed.dialect.families.iter()).all(|it| self.replica.staleness.whole.contains(it));
        // One that is restarting too may be waiting for us.
        let owes_end = agreed.graceful_restart.is_some_and(|it| !it.restarting);
        let can_time_out = agreed.hold_time > 0;
        // The peer may have given this connection up during the outage. If not, it acknowledges new bytes.
        let written = match self.table.asked {
            Some((asked, written)) if asked == number => written,
            _ => {
                let written = self.fsm.proposed().written();
                self.table = TableWatch {
                    asked: Some((number, written)),
                    ..TableWatch::default()
                };
                self.timers.wake();
                self.timers.expire_keepalive(&self.fsm);
                written
            }
        };
        let routes = self.replica.routes.len();
        self.table.peak.take_if(|(most, _)| routes > *most);
        let (_, since) = *self.table.peak.get_or_insert((routes, now));
        let is_quiet = now >= since + QUIET_TIME && !self.fsm.has_unparsed_input(&self.replica);
        let is_alive = !can_time_out || self.transport.tcp.acked() > written;
        self.table.is_whole |= is_alive && (has_ended_all || is_quiet && !owes_end);
        self.table.is_whole
    }

    /// Whether our End-of-RIB may take stale routes from its peer, so that its first table waits for the end of a restart.
    pub(crate) fn is_deferrable(&self) -> bool {
        let ours = self.replica.origin.open.capabilities.graceful_restart;
        ours.is_some_and(|it| !it.families.is_empty())
            && (self.fsm.established()).is_some_and(|it| it.graceful_restart.is_some())
            && !self.holds().has_first_table()
    }
}
