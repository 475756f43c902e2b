//! Spans of time in which a busy session did not flow.
//!
//! Towards peers these are the gaps between UPDATEs to clients that only listen, as they hear of
//! every change. From peers they are the times in which bytes were outstanding and none was
//! acknowledged. Either says something only while input is due.

use std::ops::Range;

use super::Evidence;

/// A shorter gap is the ordinary spacing of UPDATEs.
const SHORTEST_US: u64 = 20_000;
/// Bytes that were on their way can keep a session flowing for this long after a fault.
const IN_FLIGHT_US: u64 = 250_000;
/// A shorter pause that begins within that time was hardly caused by the fault.
const TAKEOVER_US: u64 = 100_000;

pub(crate) struct Pauses(Vec<(u64, u64)>);

impl Evidence<'_> {
    pub(crate) fn pauses(&self) -> Pauses {
        let mut spans = Vec::new();
        for (peer, traces) in &self.peers {
            let traces = traces.iter().map(|part| part.trace);
            spans.extend(traces.clone().flat_map(|trace| &trace.stalls));
            let was_away = peer.is_host && traces.clone().any(|trace| trace.began);
            if peer.timed && !peer.slow && !was_away {
                let times = traces.flat_map(|trace| &trace.runs).map(|run| run.at_us);
                let gaps = times.clone().zip(times.skip(1));
                spans.extend(gaps.filter(|(from, to)| to - from > SHORTEST_US));
            }
        }
        Pauses(spans)
    }
}

impl Pauses {
    /// From a fault until every busy session flowed again.
    pub(crate) fn takeover_us(&self, fault_us: u64) -> u64 {
        let hit = self
            .0
            .iter()
            .filter(|&&(from, to)| from < fault_us + IN_FLIGHT_US && to > fault_us);
        let length = |&(from, to): &(u64, u64)| match to - from {
            TAKEOVER_US.. => to - fault_us,
            short => short,
        };
        hit.map(length).max().unwrap_or(0)
    }

    /// The longest pause that began within a span of time.
    pub(crate) fn longest_us(&self, within_us: &Range<u64>) -> u64 {
        let within = self.0.iter().filter(|(from, _)| within_us.contains(from));
        within.map(|(from, to)| to - from).max().unwrap_or(0)
    }
}
