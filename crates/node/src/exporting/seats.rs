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

/// Light groups of any kind fill an encoder up to this, as each encoder reads all rows. More would make passes long.
const LIGHT_TOGETHER: usize = 8;

/// The place of one update group, for as long as a session holds it.
pub(super) struct Seat {
    pub(super) encoder: usize,
    sharing_class: u64,
    is_light: bool,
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
            is_light,
        }: Sharing,
        encoders: usize,
    ) -> Arc<Seat> {
        if let Some(seat) = self.0.get(&group).and_then(Weak::upgrade) {
            return seat;
        }
        self.trim();
        let (mut loads, mut alike) = (vec![0; encoders], vec![0; encoders]);
        let mut light = vec![0; encoders];
        let seats = self.0.values().filter_map(Weak::upgrade);
        for seat in seats.filter(|it| it.encoder < encoders) {
            loads[seat.encoder] += 1;
            light[seat.encoder] += usize::from(seat.is_light);
            alike[seat.encoder] += usize::from(seat.sharing_class == class);
        }
        let choice = if self.0.len() < FEW_GROUPS {
            1
        } else {
            encoders
        };
        let best = (0..choice).min_by_key(|&at| {
            let is_mixed_and_full =
                is_light && alike[at] < loads[at] && loads[at] >= LIGHT_TOGETHER;
            let joins_kin = alike[at] % together > 0 && !is_mixed_and_full;
            let joins_others = is_light && light[at] > 0 && loads[at] < LIGHT_TOGETHER;
            (!joins_kin, !joins_others, loads[at])
        });
        let seat = Arc::new(Seat {
            encoder: best.expect("there is an encoder"),
            sharing_class: class,
            is_light,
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
            is_light: false,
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
    fn light_groups_fill_one_encoder_after_another() {
        let mut seats = Seats::default();
        let light = |it| Sharing {
            is_light: true,
            ..of(it, it)
        };
        let taken = Vec::from_iter((0..12).map(|it| seats.take(light(it), 3)));
        let loads = [0, 1, 2].map(|at| taken.iter().filter(|it| it.encoder == at).count());
        assert_eq!(loads, [8, 4, 0]);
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
