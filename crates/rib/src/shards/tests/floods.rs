//! Peers that aim ever new prefixes at one shard.

use bgp::Family;

use crate::limits::{FULL_SHARD, MOST_ENTRIES};

use super::*;

fn aimed(number: usize) -> Prefix {
    Prefix::from_bits(Family::Ipv6, 0x2001_0db8 << 96 | (number as u128) << 80, 48).unwrap()
}

fn send(owner: &mut Owner, numbers: std::ops::Range<usize>, attrs: Option<&Attributes>) {
    for number in numbers {
        owner.send(&source(Role::Client, 1), aimed(number), attrs);
        owner.shards.begin_round();
        owner.shards.finish_round();
        owner.settle();
        owner.shards.watch_room(&owner.table);
    }
}

#[test]
fn a_full_shard_keeps_new_prefixes_waiting_and_goes_on_deciding_the_others() {
    let (mut owner, last) = (Owner::new(), aimed(FULL_SHARD + 9));
    send(&mut owner, 0..FULL_SHARD + 10, Some(&through(&[1])));
    assert_eq!((owner.table.len(), owner.best(last)), (FULL_SHARD, None));
    send(&mut owner, 0..1, Some(&through(&[2])));
    assert_eq!(
        owner.best(aimed(0)).unwrap().1.as_path,
        AsPath::sequence([2])
    );

    send(&mut owner, 0..FULL_SHARD / 2, None);
    assert_eq!(owner.shards.watch_room(&owner.table), 1, "tombstones count");
    owner.table.set_horizon(owner.table.applied());
    while owner.table.tidy() {}
    assert_eq!(owner.shards.watch_room(&owner.table), 0);
    owner.settle();
    assert_eq!(owner.table.len(), FULL_SHARD / 2 + 10);
    assert!(owner.best(last).is_some());
}

#[test]
fn a_table_that_runs_out_of_room_says_so_and_serves_nobody() {
    let mut owner = Owner::new();
    for number in 0..=MOST_ENTRIES {
        assert!(owner.table.is_ready());
        owner.send(
            &source(Role::Client, 1),
            aimed(number),
            Some(&through(&[1])),
        );
        owner.settle();
    }
    assert!(owner.table.has_overflowed() && !owner.table.is_ready());
}

#[test]
fn prefixes_that_come_and_go_undecided_leave_nothing_behind() {
    let (mut owner, from) = (Owner::new(), source(Role::Client, 1));
    for number in 0..400 {
        owner.send(&from, aimed(number), Some(&through(&[1])));
        owner.send(&from, aimed(number), None);
    }
    assert!(!owner.decide(10));
    assert!(!owner.shards.has_work() && !owner.shards.wants_round());
}

#[test]
fn a_full_shard_stays_full_while_the_table_is_copied_again() {
    let mut owner = Owner::new();
    send(&mut owner, 0..FULL_SHARD, Some(&through(&[1])));
    let copy = Table::skipping_to(owner.table.applied());
    assert_eq!(owner.shards.watch_room(&copy), 1);
}
