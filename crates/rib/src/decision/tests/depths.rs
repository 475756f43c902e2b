//! When the table says that its decisions are ranked for a location.

use config::LocationId;

use super::*;

/// From the east, the far next hop is the nearer one.
const EAST: &str = "[igp.location.east]\ndefault_cost = 5\ncosts = { '10.9.9.9' = 1 }";

fn prefixes() -> impl Iterator<Item = Prefix> {
    (0..20).map(|net| prefix(&format!("20.{}.{net}.0/24", net % 4)))
}

fn announce(owner: &mut Owner, prefixes: impl Iterator<Item = Prefix>) {
    let far = Attributes {
        next_hop: FAR_NEXT_HOP.into(),
        ..through(&[1])
    };
    for to in prefixes {
        owner.send(&source(Role::Client, 1), to, Some(&through(&[1])));
        owner.send(&source(Role::Client, 2), to, Some(&far));
    }
}

fn is_ranked_for_east(table: &LocRib) -> bool {
    table
        .tables
        .ipv4
        .depths()
        .reach(LocationId::named("east"), 1)
}

/// Decides in the smallest steps. Whenever the table says that it has the east, it must.
fn settle_and_check(owner: &mut Owner) {
    while owner.shards.has_work() {
        owner.decide(1);
        let decisions = prefixes().filter_map(|to| owner.table.get(to));
        for decision in decisions.filter(|_| is_ranked_for_east(&owner.table)) {
            let best = decision
                .ranking(LocationId::named("east"))
                .next()
                .map(|(_, path)| path)
                .unwrap();
            assert_eq!(best.source, source(Role::Client, 2).address);
        }
    }
}

fn renew(owner: &mut Owner, more: &str, prefixes: impl Iterator<Item = Prefix>) {
    owner.renew(more);
    read_again(owner, prefixes);
}

fn read_again(owner: &mut Owner, prefixes: impl Iterator<Item = Prefix>) {
    ShardId::all().for_each(|shard| owner.shards.acquire(shard));
    announce(owner, prefixes);
    ShardId::all().for_each(|shard| owner.shards.activate(shard, &owner.table));
}

#[test]
fn a_location_is_stated_with_its_last_decision_and_taken_back_with_the_first_that_lacks_it() {
    let mut owner = Owner::new();
    announce(&mut owner, prefixes());
    owner.settle();
    for more in [EAST, "", EAST] {
        renew(&mut owner, more, prefixes());
        settle_and_check(&mut owner);
        assert_eq!(is_ranked_for_east(&owner.table), more == EAST);
    }
    assert!(
        !owner
            .table
            .tables
            .ipv4
            .depths()
            .reach(LocationId::named("east"), 2)
    );
}

#[test]
fn a_decision_that_waits_to_be_withdrawn_counts() {
    let mut owner = Owner::new();
    announce(&mut owner, prefixes());
    owner.settle();
    renew(&mut owner, EAST, prefixes().skip(1));
    settle_and_check(&mut owner);
    assert!(!is_ranked_for_east(&owner.table));
    owner.shards.begin_barrier();
    owner.shards.finish_barrier();
    settle_and_check(&mut owner);
    assert!(is_ranked_for_east(&owner.table));
}

#[test]
fn a_new_owner_goes_on_from_what_the_log_says() {
    let mut owner = Owner::new();
    announce(&mut owner, prefixes());
    owner.settle();
    renew(&mut owner, EAST, prefixes());
    while !owner.decide(1) {}
    owner.shards = Shards::new(config(EAST), 1);
    renew(&mut owner, EAST, prefixes());
    settle_and_check(&mut owner);
    assert!(is_ranked_for_east(&owner.table));

    let applied = owner.table.applied();
    read_again(&mut owner, prefixes());
    owner.settle();
    assert_eq!(owner.table.applied(), applied, "nothing needs saying");
}

#[test]
fn a_copy_takes_the_newer_of_its_donors_depths_and_the_logs() {
    let (donor, mut owner) = (Owner::with(EAST), Owner::with(EAST));
    let copy_into = |table: &mut LocRib| {
        for shard in ShardId::all() {
            (table.merge_shard(shard, &donor.table.write_shard(shard))).unwrap();
        }
    };
    let mut copy = LocRib::skipping_to(donor.table.applied());
    copy_into(&mut copy);
    assert!(is_ranked_for_east(&copy));

    renew(&mut owner, "", prefixes());
    owner.table = LocRib::skipping_to(owner.table.applied());
    owner.settle();
    copy_into(&mut owner.table);
    assert!(!is_ranked_for_east(&owner.table));
}
