//! A route that makes encoding panic costs only itself, and an update group that does, only its sessions.

use std::{mem::take, net::IpAddr, sync::Arc, time::Duration};

use bgp::{AsPath, Attributes, Decoder, Dialect, Families, Family, Message, Prefix};
use config::{Config, Role};
use guard::planted::{self, Kind, Site};
use guard::{Cost, Incident, Quarantine};

use crate::{
    BatchWriter, Cursor, DecisionWriter, Exporter, LocRib, LogIndex, Notes, Pace, Path, Pulled,
    ShardId, UpdateGroups,
};

const CLIENT: [u8; 4] = [192, 0, 2, 1];
const HONEST: [u8; 4] = [192, 0, 2, 2];
const OFFENDER: [u8; 4] = [192, 0, 2, 3];

const CONFIG: &str = r#"
    router = { asn = 65000, router_id = "198.18.0.1", addresses = ["198.18.0.1"] }
    peer = [{ address = "192.0.2.0/24", group = "clients" }]
    group.clients = { role = "client", export = "out" }
    policy.out.default = "accept"
"#;

struct Node {
    table: LocRib,
    exporter: Exporter,
    groups: Arc<UpdateGroups>,
    cursor: Cursor,
    notes: Notes,
    quarantine: Quarantine,
    /// None while no route may be withdrawn.
    withdrawn: Option<Vec<Prefix>>,
}

fn dialect() -> Dialect {
    Dialect {
        families: Families::only(Family::Ipv4),
        four_byte_as: true,
        ..Dialect::default()
    }
}

fn prefix(n: u8) -> Prefix {
    Prefix::new([10, n, 0, 0].into(), 16).unwrap()
}

fn groups(more_config: &str) -> Arc<UpdateGroups> {
    let config = Config::parse(&format!("{CONFIG}{more_config}")).unwrap();
    let group = &config.peer(CLIENT.into()).unwrap().group;
    UpdateGroups::new(&config, group, &dialect())
}

impl Node {
    fn new(more_config: &str) -> Node {
        guard::watchdog::catch_panics_on_this_thread();
        Node {
            table: LocRib::default(),
            exporter: Exporter::default(),
            groups: groups(more_config),
            cursor: Cursor::default(),
            notes: Notes::default(),
            quarantine: Quarantine::default(),
            withdrawn: None,
        }
    }

    /// Each is a prefix's number, its best path's source, and that path's MED.
    fn decide(&mut self, decisions: &[(u8, [u8; 4], u32)]) {
        let mut batch = BatchWriter::default();
        for &(n, source, med) in decisions {
            let attrs = Attributes {
                med: Some(med),
                as_path: AsPath::sequence([64500]),
                ..Attributes::new(source.into())
            };
            let path = Path {
                source: source.into(),
                role: Role::Client,
                attrs: &attrs.to_bytes(),
            };
            batch.announce(prefix(n), DecisionWriter::new(1).single(path));
        }
        self.apply(batch);
    }

    fn apply(&mut self, mut batch: BatchWriter) {
        let index = LogIndex(self.table.applied().0 + 1);
        self.table.apply(index, &batch.take(), |_| true).unwrap();
    }

    fn withdraw(&mut self, n: u8) {
        let mut batch = BatchWriter::default();
        batch.withdraw(prefix(n));
        self.apply(batch);
    }

    fn pass_barrier(&mut self) {
        let mut batch = BatchWriter::default();
        batch.state_barrier(self.table.applied(), &Vec::from_iter(ShardId::all()));
        self.apply(batch);
    }

    fn sweep(&mut self) {
        let spans = Vec::from_iter(self.cursor.held());
        self.table.begin_sweep(&spans, self.table.applied());
        while self.table.tidy() {}
    }

    /// Returns the prefixes that are announced.
    fn pull(&mut self) -> (Pulled, Vec<Prefix>) {
        let (mut slices, mut announced) = (Vec::new(), Vec::new());
        let (table, cursor) = (&self.table, &mut self.cursor);
        let pulled = (self.exporter).pull(
            table,
            &self.groups,
            CLIENT.into(),
            (cursor, &mut self.notes),
            Pace::AT_ONCE,
            &mut slices,
        );
        self.exporter.work(table);
        let bytes: Vec<u8> = slices.iter().flat_map(|slice| slice.bytes()).collect();
        let mut rest = &bytes[..];
        while let Some(len) = bgp::message_len(rest, 4096).unwrap() {
            let (mut decoder, message) = (Decoder::default(), rest.split_off(..len).unwrap());
            if let Message::Update(update) = decoder.decode(message, &dialect()).unwrap() {
                for nlri in update.withdrawn().flat_map(|all| all.unicast()) {
                    (self.withdrawn.as_mut().expect("a withdrawal")).push(nlri.prefix);
                }
                announced.extend(
                    update
                        .announced()
                        .flat_map(|(_, all)| all.unicast())
                        .map(|it| it.prefix),
                );
            }
        }
        (pulled, announced)
    }

    /// Does what the cluster log does with findings.
    fn log_findings(&mut self) -> Vec<Incident> {
        let suspects = self.exporter.suspects();
        let (_, incidents) = suspects.take_findings(&mut self.quarantine);
        suspects.follow(&Arc::new(self.quarantine.clone()), false);
        incidents
    }

    fn follow_quarantine(&mut self, change: impl FnOnce(&mut Quarantine)) {
        change(&mut self.quarantine);
        self.log_findings();
    }

    fn quarantine_offender(&mut self) {
        self.follow_quarantine(|it| {
            it.add(&Incident {
                peer: OFFENDER.into(),
                prefix: None,
                stage: guard::Stage::Parse,
                bug: guard::Bug::Panic(String::new()),
                cost: Cost::QuarantinedPeer,
            })
        });
    }

    /// Pulls until it is up to date.
    fn drain(&mut self) -> Vec<Prefix> {
        let mut all = Vec::new();
        for _ in 0..100 {
            match self.pull() {
                (Pulled::UpToDate, _) => return all,
                (_, some) => all.extend(some),
            }
            self.log_findings();
        }
        panic!("it never catches up");
    }
}

#[test]
fn the_peer_keeps_its_old_route_until_the_shard_has_chosen_again() {
    for site in [Site::Export, Site::Writer] {
        let mut node = Node::new("");
        node.decide(&[(1, HONEST, 5)]);
        assert_eq!(node.pull(), (Pulled::Slices, vec![prefix(1)]));

        node.decide(&[
            (1, OFFENDER, planted::med(site, Kind::Panic)),
            (2, OFFENDER, 5),
        ]);
        for _ in 0..2 {
            assert_eq!(node.pull(), (Pulled::Later, vec![]), "it waits for the log");
        }
        let [incident] = &node.log_findings()[..] else {
            panic!("there is one culprit");
        };
        assert_eq!(incident.peer, IpAddr::from(OFFENDER));
        assert_eq!(incident.prefix, Some(prefix(1).to_string()));
        assert_eq!(node.pull(), (Pulled::Slices, vec![prefix(2)]));

        node.decide(&[(1, HONEST, 6)]);
        assert_eq!(node.pull(), (Pulled::Slices, vec![prefix(1)]));
        assert_eq!(node.log_findings(), []);
    }
}

#[test]
fn a_route_that_is_released_before_its_shard_has_chosen_again_is_tried_again() {
    let mut node = Node::new("");
    node.decide(&[(1, HONEST, 5)]);
    node.drain();
    node.decide(&[(1, OFFENDER, planted::med(Site::Export, Kind::Panic))]);
    for _ in 0..3 {
        assert_eq!(node.drain(), []);
        assert!(
            !node.quarantine.is_empty(),
            "nothing makes the shard choose"
        );
        node.follow_quarantine(|it| it.release(OFFENDER.into()));
    }
}

#[test]
fn a_sound_route_that_was_withheld_is_sent_after_the_release_by_any_node() {
    for (is_taken_over, is_replaced) in [(false, false), (true, false), (false, true)] {
        let mut node = Node::new("");
        node.decide(&[(1, HONEST, 5), (2, HONEST, 5)]);
        node.drain();
        node.quarantine_offender();
        node.decide(&[(1, OFFENDER, 6)]);
        assert_eq!(node.drain(), []);
        if is_replaced {
            // The history then says that the peer has this very route.
            node.decide(&[(1, HONEST, 5)]);
            node.decide(&[(1, OFFENDER, 6)]);
        }
        if is_taken_over {
            (node.exporter, node.notes) = Default::default();
        }
        node.follow_quarantine(|it| it.release(OFFENDER.into()));
        assert_eq!(node.drain(), [prefix(1)]);
    }
}

#[test]
fn a_filter_that_is_applied_while_a_route_is_in_quarantine_takes_that_route_away() {
    for is_replaced in [false, true] {
        let mut node = Node::new("");
        node.decide(&[(1, OFFENDER, 5), (2, HONEST, 5)]);
        node.pass_barrier();
        node.drain();
        node.quarantine_offender();
        node.withdrawn = Some(Vec::new());
        node.groups = groups(HIDES_PREFIX);
        node.drain();
        match is_replaced {
            true => node.decide(&[(1, HONEST, 6)]),
            false => node.withdraw(1),
        }
        node.pass_barrier();
        assert_eq!(node.drain(), []);
        assert_eq!(node.withdrawn, Some(vec![prefix(1)]));
    }
}

#[test]
fn such_a_filter_does_not_have_the_quarantined_path_read_again() {
    for site in [Site::Export, Site::Writer] {
        let mut node = Node::new("");
        node.decide(&[(1, HONEST, 5)]);
        node.drain();
        node.decide(&[(1, OFFENDER, planted::med(site, Kind::Panic))]);
        node.drain();
        node.withdrawn = Some(Vec::new());
        node.groups = groups(HIDES_PREFIX);
        node.pass_barrier();
        assert!((0..100).any(|_| node.pull().0 == Pulled::UpToDate));
        assert!(!node.exporter.suspects().has_findings());
        assert_eq!(node.withdrawn, Some(vec![prefix(1)]));
    }
}

const HIDES_PREFIX: &str =
    "policy.out.term = [{ match.prefix = ['10.1.0.0/16'], then.action = 'reject' }]";
const HIDES_OFFENDER: &str =
    "policy.out.term = [{ match.peer = ['192.0.2.3/32'], then.action = 'reject' }]";

#[test]
fn a_deferred_withdrawal_that_waits_for_a_quarantined_path_goes_out_after_its_release() {
    let mut node = Node::new(HIDES_OFFENDER);
    node.decide(&[(1, HONEST, 5)]);
    node.drain();
    node.decide(&[(1, OFFENDER, 5)]);
    node.drain();
    node.quarantine_offender();
    node.pass_barrier();
    node.drain();
    node.withdrawn = Some(Vec::new());
    node.follow_quarantine(|it| it.release(OFFENDER.into()));
    assert_eq!(node.drain(), []);
    assert_eq!(node.withdrawn, Some(vec![prefix(1)]));
}

#[test]
fn a_release_in_the_middle_of_a_pass_keeps_the_tombstones_of_what_was_withheld() {
    let mut node = Node::new(HIDES_OFFENDER);
    node.decide(&[(1, HONEST, 5)]);
    node.drain();
    node.quarantine_offender();
    node.decide(&[(1, OFFENDER, 5)]);
    node.drain();
    node.withdraw(1);
    node.decide(&Vec::from_iter((2..60).map(|n| (n, HONEST, 5))));
    node.pass_barrier();
    while !node.cursor.is_inside_a_pass() {
        assert_ne!(node.pull().0, Pulled::UpToDate);
    }
    node.withdrawn = Some(Vec::new());
    node.follow_quarantine(|it| it.release(OFFENDER.into()));
    while node.cursor.is_inside_a_pass() {
        node.pull();
    }
    node.sweep();
    node.drain();
    assert_eq!(node.withdrawn, Some(vec![prefix(1)]));
}

#[test]
fn a_route_that_is_displaced_by_a_quarantined_path_before_its_turn_is_sent_when_it_is_back() {
    let mut node = Node::new("");
    let all = Vec::from_iter((1..200).map(|n| (n, HONEST, 5)));
    node.decide(&all);
    let mut sent = Vec::new();
    while !node.cursor.is_inside_a_pass() {
        sent.extend(node.pull().1);
    }
    let late = (1..200).find(|&n| !sent.contains(&prefix(n))).unwrap();
    node.decide(&[(late, OFFENDER, 6)]);
    node.quarantine_offender();
    while node.cursor.is_inside_a_pass() {
        sent.extend(node.pull().1);
    }
    node.decide(&[(late, HONEST, 5)]);
    sent.extend(node.drain());
    assert!(sent.contains(&prefix(late)));
}

#[test]
fn a_quarantined_path_that_keeps_flapping_holds_end_of_rib_off_only_until_it_is_hastened() {
    let mut node = Node::new("");
    node.quarantine_offender();
    node.decide(&Vec::from_iter((1..200).map(|n| (n, HONEST, 5))));
    let mut sent = Vec::new();
    for flap in 0..100 {
        if flap == 50 {
            assert!(!node.cursor.has_first_table());
            node.cursor.hasten();
        }
        // Every other prefix flaps, so that each pass has one ahead of it.
        let flapping = (2..200).step_by(2).map(|n| (n, OFFENDER, flap));
        node.decide(&Vec::from_iter(flapping));
        sent.extend(node.pull().1);
    }
    assert!(node.cursor.has_first_table());
    sent.extend(node.drain());
    sent.sort();
    assert_eq!(sent, Vec::from_iter((1..200).step_by(2).map(prefix)));
}

#[test]
fn a_release_is_followed_before_a_cached_pass_while_another_finding_waits_for_the_log() {
    let mut node = Node::new(HIDES_OFFENDER);
    node.decide(&[(1, HONEST, 5)]);
    node.drain();
    node.quarantine_offender();
    node.decide(&[(1, OFFENDER, 5)]);
    node.drain();
    node.follow_quarantine(|it| it.release(OFFENDER.into()));
    // A client that has come since the release has the next pass encoded.
    let older = (take(&mut node.cursor), take(&mut node.notes));
    node.drain();
    node.withdraw(1);
    node.drain();
    (node.cursor, node.notes) = older;
    node.withdrawn = Some(Vec::new());
    let known = Arc::new(node.quarantine.clone());
    node.exporter.suspects().follow(&known, true);
    node.pull();
    node.sweep();
    node.log_findings();
    node.drain();
    assert_eq!(node.withdrawn, Some(vec![prefix(1)]));
}

#[test]
fn a_group_for_which_every_route_fails_loses_its_sessions_and_no_route_is_blamed() {
    let med = planted::med(Site::Writer, Kind::Panic);
    let mut node = Node::new(&format!(
        "policy.out.term = [{{ then = {{ med = {med} }} }}]"
    ));
    node.decide(&[(1, HONEST, 5)]);
    assert_eq!(node.pull().0, Pulled::Later);
    assert_eq!(node.pull().0, Pulled::Unencodable);
    let incidents = node.log_findings();
    assert_eq!(
        (incidents[0].peer, incidents[0].cost),
        (CLIENT.into(), Cost::Session)
    );
    assert!(node.quarantine.is_empty());
}

#[test]
fn a_group_is_blamed_if_all_that_its_filters_let_through_fails_and_only_then() {
    let fail = format!("then.med = {}", planted::med(Site::Writer, Kind::Panic));
    let bogons = "{ match.prefix = ['192.0.2.0/24'], then.action = 'reject' }";
    let ours = format!("{{ match.as_path = '^64500$', {fail}, then.action = 'accept' }}");
    for (terms, is_the_groups) in [
        (format!("{bogons}, {{ {fail} }}"), true),
        (format!("{ours}, {{ then.action = 'reject' }}"), true),
        (format!("{bogons}, {ours}"), false),
    ] {
        let mut node = Node::new(&format!("policy.out.term = [{terms}]"));
        node.decide(&[(1, HONEST, 5)]);
        assert_eq!(node.pull().0, Pulled::Later);
        assert_eq!(
            node.pull().0 == Pulled::Unencodable,
            is_the_groups,
            "{terms}"
        );
        node.log_findings();
        assert_eq!(node.quarantine.is_empty(), is_the_groups, "{terms}");
    }
}

#[test]
fn no_route_is_blamed_if_the_machine_stalled() {
    let mut node = Node::new("");
    guard::watchdog::watch_this_thread("test", Duration::from_millis(10)).unwrap();
    let med = planted::med(Site::Export, Kind::FalseAlarm);
    node.decide(&[(1, HONEST, med)]);
    assert_eq!(node.pull(), (Pulled::Slices, vec![prefix(1)]));
    assert!(guard::has_hung());
    assert_eq!(node.log_findings(), []);
}

#[test]
fn end_of_rib_waits_for_the_path_that_replaces_a_quarantined_one() {
    for is_released in [false, true] {
        let mut node = Node::new("");
        node.decide(&[(1, OFFENDER, 5), (2, HONEST, 5)]);
        node.pass_barrier();
        node.quarantine_offender();
        assert_eq!(node.drain(), [prefix(2)]);
        assert!(!node.cursor.has_first_table());
        match is_released {
            true => node.follow_quarantine(|it| it.release(OFFENDER.into())),
            false => node.decide(&[(1, HONEST, 5)]),
        }
        node.pass_barrier();
        assert!(node.drain().contains(&prefix(1)) && node.cursor.has_first_table());
    }
}
