//! The speed of the node's link, which all its threads share: `link_mbit`, or else what the NIC states.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Each is in Mbit/s, or zero if there is none.
#[derive(Clone, Default)]
pub(crate) struct LinkRate(Arc<[AtomicU32; 2]>);

impl LinkRate {
    pub(crate) fn declare(&self, mbit_s: Option<NonZeroU32>) {
        self.0[0].store(mbit_s.map_or(0, u32::from), Relaxed);
    }

    pub(crate) fn set_nic_speed(&self, mbit_s: Option<NonZeroU32>) {
        self.0[1].store(mbit_s.map_or(0, u32::from), Relaxed);
    }

    pub(crate) fn bytes_per_s(&self) -> Option<u64> {
        let mbit_s = self.0.iter().map(|it| it.load(Relaxed)).find(|&it| it > 0);
        mbit_s.map(|it| u64::from(it) * 125_000)
    }
}

#[test]
fn a_declared_speed_overrides_that_of_the_nic() {
    let rate = LinkRate::default();
    assert_eq!(rate.bytes_per_s(), None);
    rate.set_nic_speed(NonZeroU32::new(1000));
    rate.declare(NonZeroU32::new(200));
    assert_eq!(rate.bytes_per_s(), Some(25_000_000));
    rate.declare(None);
    assert_eq!(rate.bytes_per_s(), Some(125_000_000));
}
