//! A MAC that moves to another route distinguisher is never without a route (bug 570).

use bgp::{Key, Opaque, OpaqueKey, Route};

use super::*;

const MACS: u16 = 2000;

fn key(pe: u8, mac: u16) -> OpaqueKey {
    let [high, low] = mac.to_be_bytes();
    let text = format!("evpn:mac-ip,rd=65000:{pe},tag=0,mac=02:00:00:00:{high:02x}:{low:02x}");
    text.parse::<Key>().unwrap().of::<Opaque>().unwrap()
}

/// Has a PE announce or withdraw every MAC.
fn send(owner: &mut Owner, pe: u8, is_there: bool) {
    let (from, mut routes) = (source(Role::Client, pe), RouteWriter::default());
    for mac in 0..MACS {
        let (route, buffer) = (Route::<Opaque>::named(key(pe, mac), 0), &mut Vec::new());
        match is_there {
            true => routes.announce(&through(&[1]).to_bytes(), route.to_wire(buffer)),
            false => routes.withdraw(route.to_wire(buffer)),
        }
    }
    owner.shards.add_source(from.clone());
    (owner.shards.apply(from.session, &routes.take(), |_| true)).unwrap();
}

/// Decides all, with barriers that take no time, until only `pe` has the MACs. Judges every batch.
fn follow_move_to(owner: &mut Owner, pe: u8) {
    let pairs = Vec::from_iter((0..MACS).map(|mac| [key(pe, mac), key(3 - pe, mac)]));
    let has = |owner: &Owner, key: &OpaqueKey| owner.table.get(key.clone()).is_some();
    while owner.shards.has_work() || owner.shards.wants_barrier() {
        owner.shards.begin_barrier();
        owner.shards.finish_barrier();
        if owner.decide(400) {
            let gaps = (pairs.iter()).filter(|both| !both.iter().any(|it| has(owner, it)));
            assert_eq!(gaps.count(), 0);
        }
    }
    assert!((pairs.iter()).all(|[new, old]| has(owner, new) && !has(owner, old)));
}

fn with_macs_at_first_pe() -> Owner {
    let mut owner = Owner::new();
    send(&mut owner, 1, true);
    owner.settle();
    owner
}

#[test]
fn a_new_owner_withdraws_no_mac_before_its_review_has_found_the_new_route() {
    let mut owner = with_macs_at_first_pe();
    ShardId::all().for_each(|it| owner.shards.acquire(it));
    send(&mut owner, 2, true);
    ShardId::all().for_each(|it| owner.shards.activate(it, &owner.table));
    follow_move_to(&mut owner, 2);
}

#[test]
fn a_withdrawal_waits_for_the_announcements_that_its_barrier_has_brought() {
    let mut owner = with_macs_at_first_pe();
    // The withdrawals came by a faster way, and a third PE's routes are ahead of the new ones.
    send(&mut owner, 1, false);
    send(&mut owner, 3, true);
    send(&mut owner, 2, true);
    follow_move_to(&mut owner, 2);
}

#[test]
fn a_mac_that_keeps_moving_has_no_gap() {
    let mut owner = with_macs_at_first_pe();
    for pe in [2, 1].repeat(4) {
        send(&mut owner, 3 - pe, false);
        owner.shards.begin_barrier();
        send(&mut owner, pe, true);
        owner.settle();
        owner.shards.finish_barrier();
        owner.decide(400);
        follow_move_to(&mut owner, pe);
    }
}
