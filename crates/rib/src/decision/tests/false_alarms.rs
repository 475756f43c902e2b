//! An interruption may come anywhere in import and in the decision process.

use config::LocationId;
use guard::false_alarms;

use super::*;

#[global_allocator]
static ALLOCATOR: false_alarms::Allocator = false_alarms::Allocator;

#[test]
fn a_false_alarm_anywhere_leaves_no_freed_block_in_use_and_changes_no_decision() {
    let two_paths = "[group.two]\nrole = 'client'\nadd_path.send = 2\n[igp.location]\nfar = {}";
    for (more, chosen) in [("", &[6][..]), (two_paths, &[6, 5])] {
        let alarms = false_alarms::at_each_block(|| {
            let (mut owner, to) = (Owner::with(more), prefix("20.0.0.0/24"));
            let from = |host| source(Role::Ebgp, host);
            for host in 1..=7 {
                let path = vec![64500; 10 - usize::from(host)];
                owner.send(&from(host), to, Some(&through(&path)));
                owner.settle();
            }
            owner.send(&from(7), to, None);
            owner.settle();
            let ranking = owner.table.get(to).unwrap().ranking(LocationId::OWN);
            let expected = chosen.iter().map(|&host| from(host).address);
            assert!(ranking.map(|(_, path)| path.source).eq(expected));
            assert!(owner.shards.suspects().is_empty());
        });
        assert!(alarms > 0);
    }
}
