//! The pins of all of a node's slots, as counts. A report then costs the tree only what has changed since the last.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use rib::Pin;

use crate::messages::Reading;

/// In how many slots each pin has a promptest peer that reads so.
#[derive(Default)]
pub(super) struct PinCounts(BTreeMap<(Pin, Reading), u32>);

impl PinCounts {
    /// Follows one slot from its `old` pins to its `new` ones. Both are in order.
    pub(super) fn replace(&mut self, mut old: &[(Pin, Reading)], mut new: &[(Pin, Reading)]) {
        if std::ptr::eq(old, new) {
            return;
        }
        loop {
            let order = match (old.first(), new.first()) {
                (None, None) => return,
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (Some(old), Some(new)) => old.cmp(new),
            };
            match order {
                Ordering::Less => self.remove(old[0]),
                Ordering::Equal => {}
                Ordering::Greater => *self.0.entry(new[0]).or_default() += 1,
            }
            old = &old[usize::from(order.is_le())..];
            new = &new[usize::from(order.is_ge())..];
        }
    }

    fn remove(&mut self, pin: (Pin, Reading)) {
        let Entry::Occupied(mut count) = self.0.entry(pin) else {
            unreachable!("the pins of a partition's last report have been counted");
        };
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
    }

    /// Each pin once and in order, with how the promptest of its peers reads.
    pub(super) fn iter(&self) -> impl Iterator<Item = (Pin, Reading)> {
        let mut last = None;
        (self.0.keys().copied()).filter(move |&(pin, _)| last.replace(pin) != Some(pin))
    }
}

#[test]
fn a_pin_stays_until_its_last_slot_drops_it_and_counts_with_its_promptest_reader() {
    use Reading::{Prompt, Slow};
    let [a, b, c] = [1, 2, 3].map(|index| Pin {
        family: bgp::Family::Ipv4,
        index: rib::LogIndex(index),
        span: rib::Span::ALL,
    });
    let (first, second) = ([(a, Slow), (b, Slow)], [(a, Slow), (b, Prompt)]);
    let mut counts = PinCounts::default();
    counts.replace(&[], &first);
    counts.replace(&[], &second);
    assert!(counts.iter().eq(second));
    counts.replace(&second, &[(c, Prompt)]);
    assert!(counts.iter().eq([(a, Slow), (b, Slow), (c, Prompt)]));
    counts.replace(&first, &[(b, Slow)]);
    assert!(counts.iter().eq([(b, Slow), (c, Prompt)]));
}
