//! Path ids, and what a location costs those who do not differ.

use config::LocationId;

use super::*;

const TWO_PATHS: &str = "[group.two]\nrole = 'client'\nadd_path.send = 2";

/// The id and the source's last byte of each chosen path, the best first.
fn ids(owner: &mut Owner, to: Prefix) -> Vec<(u8, u8)> {
    owner.settle();
    let ranking = owner.table.get(to).unwrap().ranking(LocationId::OWN);
    let host = |address| (1..9).find(|&n| source(Role::Client, n).address == address);
    (ranking.map(|(id, path)| (id, host(path.source).unwrap()))).collect()
}

#[test]
fn an_id_stays_with_its_source_and_a_newcomer_takes_a_vacant_one() {
    let (mut owner, to) = (Owner::with(TWO_PATHS), prefix("20.0.0.0/24"));
    let [a, b, c] = [1, 2, 3].map(|host| source(Role::Client, host));
    owner.send(&b, to, Some(&through(&[1, 2])));
    assert_eq!(ids(&mut owner, to), [(1, 2)]);
    owner.send(&a, to, Some(&through(&[1])));
    owner.send(&c, to, Some(&through(&[1, 2, 3])));
    assert_eq!(ids(&mut owner, to), [(2, 1), (1, 2)]);
    owner.send(&a, to, Some(&through(&[7])));
    owner.send(&b, to, Some(&through(&[7, 8])));
    assert_eq!(ids(&mut owner, to), [(2, 1), (1, 2)]);
    owner.send(&a, to, None);
    assert_eq!(ids(&mut owner, to), [(1, 2), (2, 3)]);
    owner.send(&b, to, None);
    assert_eq!(ids(&mut owner, to), [(2, 3)]);
}

#[test]
fn a_new_owner_goes_on_with_the_same_ids() {
    let (mut old, to) = (Owner::with(TWO_PATHS), prefix("20.0.0.0/24"));
    let [a, b] = [1, 2].map(|host| source(Role::Client, host));
    for from in [&b, &a] {
        old.send(from, to, Some(&through(&[1])));
        old.settle();
    }
    let mut new = Owner {
        table: old.table,
        ..Owner::with(TWO_PATHS)
    };
    new.shards.acquire(crate::shard_of(to));
    for from in [&a, &b] {
        new.send(from, to, Some(&through(&[1])));
    }
    new.shards.activate(crate::shard_of(to), &new.table);
    assert_eq!(new.settle(), 0);
    assert_eq!(ids(&mut new, to), [(2, 1), (1, 2)]);
}

/// Both paths get another MED at once, which turns their order.
#[test]
fn two_paths_of_one_peer_keep_their_ids_when_both_change() {
    for (has_moved, has_one_next_hop) in [(false, true), (false, false), (true, false)] {
        let (mut owner, to) = (Owner::with(TWO_PATHS), prefix("20.0.0.0/24"));
        let mut ids_of = |meds: [u32; 2], moves: bool| {
            if moves {
                owner.shards.acquire(crate::shard_of(to));
            }
            for (path_id, med) in (1..).zip(meds) {
                let attrs = Attributes {
                    med: Some(med),
                    next_hop: [10, 1, 1, if has_one_next_hop { 1 } else { path_id as u8 }].into(),
                    ..through(&[1])
                };
                owner.send(
                    &source(Role::Client, 1),
                    Nlri {
                        prefix: to,
                        path_id,
                    },
                    Some(&attrs),
                );
            }
            if moves {
                owner.shards.activate(crate::shard_of(to), &owner.table);
            }
            Vec::from_iter(ids(&mut owner, to).into_iter().map(|(id, _)| id))
        };
        assert_eq!(ids_of([10, 20], false), [1, 2]);
        assert_eq!(ids_of([40, 30], has_moved), [2, 1]);
    }
}

#[test]
fn locations_that_agree_cost_no_byte() {
    let decide = |more| {
        let (mut owner, to) = (Owner::with(more), prefix("20.0.0.0/24"));
        for host in [1, 2] {
            owner.send(&source(Role::Client, host), to, Some(&through(&[1])));
        }
        owner.settle();
        owner.table.get(to).unwrap().bytes().to_vec()
    };
    assert_eq!(
        decide("[igp.location]\na = {}\nb.default_cost = 3"),
        decide("")
    );
}

#[test]
fn the_depth_does_not_multiply_the_work_of_ranking_many_equal_paths() {
    let mut owner = Owner::with("[group.all]\nrole = 'client'\nadd_path.send = 64");
    owner.settle();
    let both = ["20.0.0.0/24", "20.0.1.0/24"].map(prefix);
    for (prefix, path_id) in (0..80).map(|n| (both[n % 2], n as u32)) {
        let nlri = Nlri { prefix, path_id };
        owner.send(&source(Role::Client, 1), nlri, Some(&through(&[1])));
    }
    owner.decide(100);
    assert!(both.iter().all(|&it| owner.best(it).is_some()));
}

#[test]
fn a_copy_of_the_best_path_gives_way_to_a_backup_by_another_next_hop() {
    // So many take the ranker's other way.
    for copies in [2, crate::limits::MANY_CONTENDERS as u32 + 2] {
        let (mut owner, to) = (Owner::with(TWO_PATHS), prefix("20.0.0.0/24"));
        let [a, b, c] = [1, 2, 3].map(|host| source(Role::Client, host));
        owner.send(&a, to, Some(&through(&[1])));
        for path_id in 1..copies {
            owner.send(
                &b,
                Nlri {
                    prefix: to,
                    path_id,
                },
                Some(&through(&[1])),
            );
        }
        assert_eq!(ids(&mut owner, to), [(1, 1), (2, 2)]);
        // It comes last, and loses to both before MED is compared.
        let backup = Attributes {
            next_hop: [10, 1, 1, 2].into(),
            ..through(&[1, 2])
        };
        owner.send(&c, to, Some(&backup));
        assert_eq!(ids(&mut owner, to), [(1, 1), (2, 3)]);
        owner.send(&c, to, None);
        assert_eq!(ids(&mut owner, to), [(1, 1), (2, 2)]);
    }
}

#[test]
fn each_of_many_locations_gets_its_own_order_under_the_ids_that_it_had() {
    let location = |n| {
        let nearest = if n % 3 == 0 { 1 } else { 2 };
        format!(
            "[igp.location.l{n}]\ndefault_cost = 9\ncosts = {{ '10.1.1.{nearest}' = 1 }}\n\
             [group.g{n}]\nrole = 'client'\nadd_path.send = 2\nlocation = 'l{n}'\n"
        )
    };
    let (mut owner, to) = (
        Owner::with(&String::from_iter((0..600).map(location))),
        prefix("20.0.0.0/24"),
    );
    for host in [1, 2] {
        let attrs = Attributes {
            next_hop: [10, 1, 1, host].into(),
            ..through(&[1])
        };
        owner.send(&source(Role::Client, host), to, Some(&attrs));
        owner.settle();
    }
    let [first, second] = [1, 2].map(|id| (id, source(Role::Client, id).address));
    for n in 0..600 {
        let ranking = owner
            .table
            .get(to)
            .unwrap()
            .ranking(LocationId::named(&format!("l{n}")));
        let expected = if n % 3 == 0 {
            [first, second]
        } else {
            [second, first]
        };
        assert_eq!(
            Vec::from_iter(ranking.map(|(id, it)| (id, it.source))),
            expected
        );
    }
}
