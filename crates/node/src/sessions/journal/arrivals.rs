//! When the UPDATEs came that a copy has yet to parse, or may parse again. Their routes take that time, so
//! an owner, a standby that lags and a replay all give a route the same age.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Arrivals {
    /// What the last [`super::Record::Time`] said.
    pub(crate) time_s: u32,
    /// For each second that completed some UPDATEs: the offset up to which the peer's messages were then whole.
    seconds: VecDeque<(u64, u32)>,
}

impl Arrivals {
    /// UPDATEs have come, and the whole messages now end at `offset`.
    pub(crate) fn note(&mut self, offset: u64) {
        self.seconds.pop_back_if(|last| last.1 == self.time_s);
        self.seconds.push_back((offset, self.time_s));
    }

    /// When the last byte came of the UPDATE that ends at `offset`.
    #[inline]
    pub(crate) fn time_at(&self, offset: u64) -> u32 {
        let at = self.seconds.partition_point(|it| it.0 < offset);
        self.seconds.get(at).map_or(self.time_s, |it| it.1)
    }

    pub(crate) fn forget_before(&mut self, offset: u64) {
        let gone = self.seconds.partition_point(|it| it.0 <= offset);
        self.seconds.drain(..gone);
    }
}

#[test]
fn an_update_keeps_its_second_until_it_is_forgotten() {
    let mut arrivals = Arrivals::default();
    for (offset, time_s) in [(50, 7), (100, 7), (200, 9)] {
        arrivals.time_s = time_s;
        arrivals.note(offset);
    }
    arrivals.time_s = 12;
    arrivals.forget_before(50);
    assert_eq!([100, 101, 200].map(|it| arrivals.time_at(it)), [7, 9, 9]);
    arrivals.forget_before(100);
    assert_eq!(arrivals.seconds, [(200, 9)]);
}
