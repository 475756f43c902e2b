//! Which encoder serves which session. No answer rests on this, and no other node knows it.
//!
//! An update group has one encoder, so that its peers share chunks. Groups that can share their encoding
//! stay together up to a point.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use rib::Sharing;

use crate::bus::Threads;

/// So many groups are not worth waking another thread.
pub(super) const FEW_GROUPS: usize = 4;

/// The place of one update group, for as long as a session holds it.
pub(super) struct Seat {
    pub(super) encoder: usize,
    sharing_class: u64,
}

/// By the fingerprint of the update group.
#[derive(Default)]
pub(super) struct Seats(BTreeMap<u64, Weak<Seat>>);

impl Seats {
    /// As of the last trim.
    pub(super) fn count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn most_of_an_encoder(&self) -> usize {
        let mut loads = [0; Threads::MOST];
        (self.0.values().filter_map(Weak::upgrade)).for_each(|it| loads[it.encoder] += 1);
        loads.into_iter().max().unwrap_or(0)
    }

    pub(super) fn trim(&mut self) {
        self.0.retain(|_, seat| seat.strong_count() > 0);
    }

    pub(super) fn take(
        &mut self,
        Sharing {
            group,
            class,
            together,
        }: Sharing,
        encoders: usize,
    ) -> Arc<Seat> {
        if let Some(seat) = self.0.get(&group).and_then(Weak::upgrade) {
            return seat;
        }
        self.trim();
        let (mut loads, mut alike) = (vec![0; encoders], vec![0; encoders]);
        let seats = self.0.values().filter_map(Weak::upgrade);
        for seat in seats.filter(|it| it.encoder < encoders) {
            loads[seat.encoder] += 1;
            alike[seat.encoder] += usize::from(seat.sharing_class == class);
        }
        let choice = if self.0.len() < FEW_GROUPS {
            1
        } else {
            encoders
        };
        let best = (0..choice).min_by_key(|&it| (alike[it] % together == 0, loads[it]));
        let seat = Arc::new(Seat {
            encoder: best.expect("there is an encoder"),
            sharing_class: class,
        });
        self.0.insert(group, Arc::downgrade(&seat));
        seat
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(group: u64, class: u64) -> Sharing {
        Sharing {
            group,
            class,
            together: 8,
        }
    }

    fn loads(classes: impl Iterator<Item = u64>) -> [usize; 3] {
        let mut seats = Seats::default();
        let take = |(group, class)| seats.take(of(group, class), 3);
        let taken = Vec::from_iter((0..).zip(classes).map(take));
        [0, 1, 2].map(|encoder| taken.iter().filter(|it| it.encoder == encoder).count())
    }

    #[test]
    fn few_groups_have_one_encoder_and_many_are_spread_unless_they_share() {
        assert_eq!(loads(0..4), [4, 0, 0]);
        assert_eq!(loads(0..30), [10, 10, 10]);
        assert_eq!(loads([7; 10].into_iter()), [8, 2, 0]);
    }

    #[test]
    fn a_group_keeps_its_seat_only_while_a_session_has_it() {
        let mut seats = Seats::default();
        let taken = Vec::from_iter((0..9).map(|it| seats.take(of(it, it), 3)));
        assert!(Arc::ptr_eq(&taken[8], &seats.take(of(8, 8), 3)));
        drop(taken);
        assert_eq!((seats.take(of(8, 8), 3).encoder, seats.0.len()), (0, 1));
    }
}
