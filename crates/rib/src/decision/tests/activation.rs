//! A new owner decides before it has loaded its shards' last decisions.

use super::*;

/// It has just taken over all shards, and gets to that of the prefix last. All decisions have passed.
fn taken_over() -> (Owner, Source, Prefix) {
    let (mut owner, from) = (Owner::new(), source(Role::Client, 1));
    let all = Vec::from_iter((20..120).map(|it| prefix(&format!("{it}.0.0.0/24"))));
    let send_all = |owner: &mut Owner| {
        (all.iter()).for_each(|&to| owner.send(&from, to, Some(&through(&[1]))))
    };
    send_all(&mut owner);
    owner.settle();
    owner.shards.begin_barrier_report(&owner.table);
    pass_barrier(&mut owner);
    owner.settle();
    ShardId::all().for_each(|it| owner.shards.stand_by(it));
    for shard in [shard_of(all[0])].into_iter().chain(ShardId::all()) {
        owner.shards.activate(shard, &owner.table);
    }
    (owner, from, all[0])
}

fn pass_barrier(owner: &mut Owner) {
    owner.decide(100);
    owner.shards.begin_barrier();
    owner.shards.finish_barrier();
}

fn is_loaded(owner: &Owner, to: Prefix) -> bool {
    let shard = owner.shards.tables.ipv4.shard(shard_of(to));
    shard.unwrap().has_loaded_all()
}

#[test]
fn a_change_goes_out_first_and_a_repeat_does_not() {
    let (mut owner, from, to) = taken_over();
    let applied = owner.table.applied();
    owner.send(&from, to, Some(&through(&[1])));
    owner.decide(100);
    assert_eq!(owner.table.applied(), applied);
    owner.send(&from, to, Some(&through(&[2])));
    assert!(owner.decide(100) && !is_loaded(&owner, to));
    assert_eq!(owner.settle(), 0);
}

#[test]
fn a_withdrawal_on_its_way_to_the_table_is_not_forgotten_by_loading_the_rest() {
    let (mut owner, from, to) = taken_over();
    owner.send(&from, to, None);
    pass_barrier(&mut owner);
    assert!(owner.best(to).is_some());
    let withdrawal = owner.shards.decide(100).unwrap();
    assert!(!is_loaded(&owner, to) && owner.shards.load_all(&owner.table));
    let index = LogIndex(owner.table.applied().0 + 1);
    owner.table.apply(index, &withdrawal, |_| true).unwrap();
    assert_eq!(owner.best(to), None);
    owner.send(&from, to, Some(&through(&[1])));
    assert!(owner.settle() == 1 && owner.best(to).is_some());
}

#[test]
fn a_change_does_not_wait_until_the_routes_that_were_taken_over_have_been_ranked() {
    let mut owner = Owner::with("[group.two]\nrole = 'client'\nadd_path.send = 2");
    let from = source(Role::Client, 1);
    let all = Vec::from_iter((0..40).map(|at| prefix(&format!("20.0.0.{at}/32"))));
    let shard = shard_of(all[0]);
    (all.iter()).for_each(|&to| owner.send(&from, to, Some(&through(&[1]))));
    owner.settle();
    owner.shards.begin_barrier_report(&owner.table);
    pass_barrier(&mut owner);
    owner.settle();
    owner.shards.stand_by(shard);
    owner.shards.activate(shard, &owner.table);
    let mut slices = 0;
    while owner.shards.has_work() {
        owner.decide(2);
        assert!(owner.shards.backlog() <= 2);
        slices += 1;
    }
    assert!(slices >= all.len() / 2, "the routes were not reviewed");
}
