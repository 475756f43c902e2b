//! Routes of floods that wait, and merge.

use super::*;
use crate::{Floods, RunLabel};

impl Owner {
    fn flood(&mut self, from: &Source, prefix: Prefix, path: Option<&[u32]>) {
        let (mut routes, attrs) = (
            RouteWriter::default(),
            path.map(|it| through(it).to_bytes()),
        );
        routes.set_label(RunLabel {
            is_flood: true,
            ..RunLabel::default()
        });
        names::write(&mut routes, attrs.as_deref(), prefix, 0);
        self.shards.add_source(from.clone());
        self.shards
            .apply(from.session, &routes.take(), |_| true)
            .unwrap();
    }

    fn decisions(&mut self) -> usize {
        self.settle();
        self.table.changes().iter().sum()
    }
}

fn prefixes() -> impl Iterator<Item = Prefix> {
    (0..10).map(|n| prefix(&format!("20.{n}.0.0/16")))
}

#[test]
fn flaps_that_are_gathered_are_decided_once_at_the_pace_of_a_sweep_and_proven() {
    let (mut owner, [steady, flapper]) = (Owner::new(), [1, 2].map(|it| source(Role::Client, it)));
    prefixes().for_each(|it| owner.send(&steady, it, Some(&through(&[1, 2, 3]))));
    assert_eq!(owner.decisions(), 10);
    owner.shards.begin_barrier_report(&owner.table);
    owner.shards.begin_barrier();
    owner.shards.finish_barrier();
    owner.settle();

    owner.shards.treat_floods(Floods::Gathered);
    for path in [Some(&[4][..]), None, Some(&[5])] {
        prefixes().for_each(|it| owner.flood(&flapper, it, path));
        assert_eq!(owner.decisions(), 10);
    }
    assert_eq!(owner.shards.take_floods(), [(flapper.session, 30)].into());

    owner.shards.treat_floods(Floods::Decided);
    assert!(owner.shards.wants_barrier());
    owner.shards.begin_barrier();
    owner.shards.finish_barrier();
    owner.shards.limit_sweeps(Some(owner.shards.swept() + 4));
    assert_eq!(owner.decisions(), 14);
    owner.shards.limit_sweeps(None);
    assert_eq!(owner.decisions(), 20);
    assert!(prefixes().all(|it| owner.best(it).unwrap().1.as_path == through(&[5]).as_path));
    assert_eq!(owner.table.barrier(), owner.table.changed());
}

#[test]
fn a_peer_that_is_not_flooding_has_a_postponed_route_decided_even_if_its_path_loses() {
    let (mut owner, [other, flooder]) = (Owner::new(), [1, 2].map(|it| source(Role::Client, it)));
    owner.shards.treat_floods(Floods::Gathered);
    for path in [4, 5] {
        prefixes().for_each(|it| owner.flood(&flooder, it, Some(&[path])));
        assert_eq!(owner.decisions(), 10, "only new routes are decided");
    }
    let wanted = prefix("20.5.0.0/16");
    owner.send(&other, wanted, Some(&through(&[1, 2, 3])));
    assert_eq!(owner.decisions(), 11);
    assert_eq!(owner.best(wanted).unwrap().1.as_path, through(&[5]).as_path);
}

#[test]
fn a_flood_waits_for_one_barrier_but_not_for_one_that_stands_still() {
    let (mut owner, flooder) = (Owner::new(), source(Role::Client, 1));
    owner.shards.treat_floods(Floods::Proven);
    for path in [1, 2] {
        prefixes().for_each(|it| owner.flood(&flooder, it, Some(&[path])));
        assert_eq!(owner.decisions(), 10);
    }
    owner.shards.begin_barrier();
    owner.shards.finish_barrier();
    assert_eq!(owner.decisions(), 20);

    prefixes().for_each(|it| owner.flood(&flooder, it, Some(&[3])));
    assert!(owner.shards.wants_barrier());
    for decisions in [20, 30] {
        owner.shards.cool();
        assert_eq!(owner.decisions(), decisions);
    }
}
