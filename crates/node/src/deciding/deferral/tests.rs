//! When one node ends a restart.

use std::sync::Arc;

use cluster::hashed_slot;

use super::*;
use crate::clock::TICK;
use crate::restart::senders::Unfinished;

const PEER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 7));

struct Node {
    deferral: Deferral,
    view: View,
    decider: Decider,
    table: LocRib,
    now: Instant,
}

impl Node {
    /// It has no shard, and remembers one peer of a range.
    fn new() -> Node {
        Node::with("", "")
    }

    fn with(group: &str, rest: &str) -> Node {
        let text = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }
                group.all = { role = 'client', graceful_restart = true }
                peer = [{ address = '10.0.0.0/24', group = 'all' }]";
        let text = text.replace("= true", &format!("= true{group}")) + "\n" + rest;
        let (view, now) = (
            View::lone(config::Config::parse(&text).unwrap()),
            Instant::now(),
        );
        let (mut deferral, mut decider) = (
            Deferral::default(),
            Decider::new(&view, 2, rib::run_in_turn()),
        );
        let mesh = &mut crate::mesh::Mesh::new(view.me, TICK);
        decider.step(
            &crate::Threads::new(1).loc_rib(),
            mesh,
            &view,
            &mut Default::default(),
            now,
        );
        deferral.known.load(vec![PEER, [192, 0, 2, 1].into()]);
        assert_eq!(deferral.known.poll_changed().map(|it| it.len()), Some(2));
        Node {
            deferral,
            view,
            decider,
            table: LocRib::default(),
            now,
        }
    }

    fn restart(&mut self) {
        let map = Arc::make_mut(&mut self.view.map);
        RestartReport::new(map, RestartFinding::Outage).apply(map);
    }

    fn is_restarting_after(&mut self, seconds: u64) -> bool {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.now += TICK;
            if let Some(Request::Restart(it)) =
                self.deferral
                    .tick(&self.view, (&self.decider, &self.table), self.now)
            {
                it.apply(Arc::make_mut(&mut self.view.map));
            }
        }
        self.view.is_restarting()
    }
}

#[test]
fn only_a_table_of_this_restart_ends_it_and_no_unconfigured_peer_is_awaited() {
    let mut node = Node::new();
    node.restart();
    for (restart, goes_on) in [(0, true), (1, false)] {
        let (with_routes, done) = ([PEER].into(), [(PEER, Table::Whole)].into());
        (node.deferral).handle_senders(
            hashed_slot(PEER),
            Senders {
                with_routes,
                restart,
                done,
                is_reached: true,
                ..Senders::default()
            },
        );
        assert_eq!(node.is_restarting_after(1), goes_on);
    }
}

/// Bug 610.
#[test]
fn routes_that_the_last_peers_memberships_draw_are_awaited() {
    let mut node = Node::new();
    node.restart();
    for (is_done, routes, seconds) in [(false, 0, 20), (true, 0, 4), (true, 9, 4)] {
        let senders = Senders {
            restart: 1,
            done: is_done
                .then_some((PEER, Table::Whole))
                .into_iter()
                .collect(),
            on_demand: Some(routes),
            ..Senders::default()
        };
        node.deferral.handle_senders(hashed_slot(PEER), senders);
        assert!(node.is_restarting_after(seconds));
    }
    assert!(!node.is_restarting_after(2));
}

#[test]
fn a_peer_that_never_returns_is_awaited_for_the_deferral_time_and_then_forgotten() {
    let mut node = Node::new();
    node.restart();
    assert!(node.is_restarting_after(600));
    let first = Senders {
        restart: 1,
        is_reached: true,
        ..Senders::default()
    };
    node.deferral.handle_senders(SlotId(0), first);
    assert!(node.is_restarting_after(179) && !node.is_restarting_after(2));
    assert_eq!(node.deferral.known.poll_changed(), None);
    assert!(!node.is_restarting_after(10));
    assert_eq!(node.deferral.known.poll_changed(), Some(Vec::new()));
}

const CLIENT: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 8));
const SECOND: Duration = Duration::from_secs(1);

impl Node {
    fn connect(&mut self, peer: IpAddr, table: Option<Table>) {
        let senders = Senders {
            restart: self.view.map.restart.number,
            connected: [(peer, rib::SessionId(1))].into(),
            done: table.map(|it| (peer, it)).into_iter().collect(),
            is_reached: true,
            ..Senders::default()
        };
        self.deferral.handle_senders(hashed_slot(peer), senders);
    }

    fn restarted(mut self) -> Node {
        self.restart();
        self.connect(CLIENT, None);
        self
    }

    fn stage_after(&mut self, seconds: u64) -> Option<RestartStage> {
        (self.is_restarting_after(seconds)).then_some(self.view.map.restart.stage)
    }
}

/// Bug 937.
#[test]
fn an_absent_peer_defers_routes_only_briefly() {
    let mut node = Node::new().restarted();
    assert_eq!(node.stage_after(14), Some(RestartStage::DeferringRoutes));
    assert_eq!(node.stage_after(2), Some(RestartStage::AwaitingTables));
}

/// Bug 936.
#[test]
fn a_restarting_peer_gets_end_of_rib_first_and_the_others_wait_for_its_own() {
    let mut node = Node::new().restarted();
    node.connect(PEER, Some(Table::Paused));
    for seconds in [1, 60] {
        assert_eq!(
            node.stage_after(seconds),
            Some(RestartStage::AwaitingRestartingPeers)
        );
    }
    node.connect(PEER, Some(Table::Whole));
    assert_eq!(node.stage_after(1), None);
}

/// Bug 930.
#[test]
fn the_deferral_time_does_not_end_the_wait_for_roas() {
    let rest = "rpki.caches = ['127.0.0.1:323']
        policy.in = { default = 'accept', term = [{ match.rpki = ['invalid'], then.action = 'reject' }] }";
    let mut node = Node::with(", import = 'in'", rest).restarted();
    node.connect(PEER, Some(Table::Whole));
    assert!(node.is_restarting_after(600));
    // Bug 1470.
    assert_eq!(node.view.map.restart.stage, RestartStage::DeferringUnicast);
}

/// Bugs 928 and 929.
#[test]
fn a_returning_client_waits_for_a_source_only_if_both_were_silent_together() {
    for (apart_s, waits) in [(8, true), (11, false)] {
        let mut node = Node::new();
        node.deferral.handle_loss(PEER, 9 * SECOND, &node.view);
        assert!(!node.is_restarting_after(apart_s));
        node.deferral.handle_loss(CLIENT, 9 * SECOND, &node.view);
        assert_eq!(
            node.deferral
                .outages
                .poll_cut_off()
                .unwrap()
                .contains(&CLIENT),
            waits
        );
        assert!(!node.is_restarting_after(50));
        node.connect(CLIENT, None);
        assert_eq!(node.is_restarting_after(20), waits);
        node.connect(PEER, Some(Table::Whole));
        assert!(!node.is_restarting_after(1));
        node.deferral.outages.poll_cut_off();
        assert!(node.deferral.outages.cut_off.is_empty());
    }
}

/// Bug 932.
#[test]
fn a_silent_cluster_forgets_no_peer() {
    let mut node = Node::new();
    Arc::make_mut(&mut node.view.map).cluster_mode = cluster::ClusterMode::Released(1);
    assert!(!node.is_restarting_after(60));
    assert!(node.deferral.known.all.contains(&PEER));
}

/// Bug 940.
#[test]
fn a_node_that_enters_service_is_told_how_long_the_restart_has_waited() {
    let (mut old, mut new) = (Node::new().restarted(), Node::new().restarted());
    assert!(old.is_restarting_after(100));
    let missing = old.deferral.missing(&old.view, old.now).unwrap();
    (new.deferral).handle_missing(NodeId::of("b"), missing, &new.view, new.now);
    assert!(new.is_restarting_after(79) && !new.is_restarting_after(2));
}

/// Bug 938.
#[test]
fn a_peer_that_most_lists_lack_is_not_awaited_but_a_lost_list_says_nothing() {
    for (own_list, is_awaited) in [(Some(BTreeSet::new()), false), (None, true)] {
        let mut node = Node::new().restarted();
        let missing = Missing {
            own_list,
            ..Missing::default()
        };
        (node.deferral).handle_missing(NodeId::of("b"), missing, &node.view, node.now);
        assert_eq!(node.is_restarting_after(1), is_awaited);
    }
}

/// Bug 1154.
#[test]
fn each_client_waits_for_the_whole_time_from_its_own_return() {
    for away_s in [14, 170, 200] {
        let (mut node, bystander) = (Node::new(), [10, 0, 0, 9].into());
        for peer in [PEER, CLIENT, bystander] {
            node.deferral.handle_loss(peer, 9 * SECOND, &node.view);
        }
        node.connect(bystander, None);
        node.is_restarting_after(away_s);
        node.connect(CLIENT, None);
        for (seconds, waits) in [(23, true), (2, false)] {
            assert_eq!(node.is_restarting_after(seconds), waits);
            let cut_off = node.deferral.outages.poll_cut_off().unwrap();
            assert!(cut_off.contains(&CLIENT) == waits && !cut_off.contains(&bystander));
        }
    }
}

#[test]
fn the_first_start_of_a_cluster_waits_for_nobody() {
    let mut node = Node::new().restarted();
    node.deferral.known = KnownPeers::default();
    node.deferral.known.follow(&BTreeSet::new(), &[PEER].into());
    assert!(!node.is_restarting_after(1));
}

/// Bug 1153.
#[test]
fn after_an_outage_in_part_only_a_source_that_is_back_is_awaited_beyond_p3() {
    for is_back in [false, true] {
        let mut node = Node::new();
        for peer in [PEER, CLIENT] {
            node.deferral.handle_loss(peer, 9 * SECOND, &node.view);
        }
        node.connect(CLIENT, None);
        assert!(node.is_restarting_after(23));
        if is_back {
            node.connect(PEER, None);
            assert!(node.is_restarting_after(156));
        }
        assert!(!node.is_restarting_after(2));
        assert!(node.deferral.outages.poll_cut_off().unwrap().is_empty());
    }
}

/// Bug 1155.
#[test]
fn an_outage_passes_to_another_cluster() {
    let (mut old, mut new) = (Node::new(), Node::new());
    for peer in [PEER, CLIENT] {
        old.deferral.handle_loss(peer, 9 * SECOND, &old.view);
    }
    new.deferral.known = KnownPeers::default();
    (new.deferral.adopt_outages(&old.deferral.portable_outages())).unwrap();
    assert!(
        new.deferral
            .outages
            .poll_cut_off()
            .unwrap()
            .contains(&CLIENT)
    );
    assert!(!new.is_restarting_after(50) && new.deferral.known.all.contains(&PEER));
    new.connect(CLIENT, None);
    assert!(new.is_restarting_after(10));
}

/// Bug 1232.
#[test]
fn a_lost_source_is_remembered_until_any_hold_timer_can_have_expired() {
    let mut node = Node::with(", hold_time = 600", "");
    node.deferral.handle_loss(PEER, SECOND, &node.view);
    assert!(!node.is_restarting_after(590));
    node.deferral.handle_loss(CLIENT, 600 * SECOND, &node.view);
    assert!(
        node.deferral
            .outages
            .poll_cut_off()
            .unwrap()
            .contains(&CLIENT)
    );
}

/// Bug 1233.
#[test]
fn the_source_of_another_outage_holds_no_client_beyond_p3() {
    for is_back in [false, true] {
        let mut node = Node::new();
        let [source, other] = [9, 10].map(|it| IpAddr::from([10, 0, 0, it]));
        (node.deferral.known).follow(&BTreeSet::new(), &[source, PEER].into());
        for pair in [[source, other], [PEER, CLIENT]] {
            pair.into_iter()
                .for_each(|it| node.deferral.handle_loss(it, SECOND, &node.view));
            assert!(!node.is_restarting_after(5));
        }
        for peer in [other, CLIENT].into_iter().chain(is_back.then_some(source)) {
            node.connect(peer, None);
        }
        assert!(node.is_restarting_after(1));
        node.connect(PEER, Some(Table::Whole));
        node.is_restarting_after(25);
        let cut_off = node.deferral.outages.poll_cut_off().unwrap();
        assert_eq!(
            [CLIENT, other].map(|it| cut_off.contains(&it)),
            [false, is_back]
        );
    }
}

impl Node {
    fn after_outage_of(peers: &[IpAddr]) -> Node {
        let mut node = Node::new();
        (peers.iter()).for_each(|&it| node.deferral.handle_loss(it, 9 * SECOND, &node.view));
        node
    }

    /// Whether its End-of-RIB is withheld after so long, in which the slots repeat what they have said.
    fn withholds_after(&mut self, seconds: u64, peer: IpAddr) -> bool {
        for _ in 0..seconds {
            let number = self.view.map.restart.number;
            (self.deferral.slots.values_mut()).for_each(|it| it.restart = number);
            self.is_restarting_after(1);
        }
        self.deferral.outages.merge(vec![Outage::default()], false);
        self.deferral
            .outages
            .poll_cut_off()
            .unwrap()
            .contains(&peer)
    }

    fn connect_unfinished(&mut self, peer: IpAddr, table: Option<Table>, why: Unfinished) {
        self.connect(peer, table);
        let senders = self.deferral.slots.get_mut(&hashed_slot(peer)).unwrap();
        senders.unfinished.insert(peer, why);
    }
}

/// Bug 1801.
#[test]
fn a_client_that_stays_away_waits_for_a_source_that_was_back_and_is_lost_again() {
    for is_handed_over in [false, true] {
        let mut node = Node::after_outage_of(&[PEER, CLIENT]);
        node.deferral.known.follow(&BTreeSet::new(), &[PEER].into());
        node.connect(PEER, Some(Table::Whole));
        assert!(!node.withholds_after(20, CLIENT));
        if is_handed_over {
            let outages = node.deferral.portable_outages();
            node = Node::new();
            node.deferral.adopt_outages(&outages).unwrap();
        }
        node.deferral.handle_loss(PEER, 9 * SECOND, &node.view);
        (node.deferral).handle_senders(hashed_slot(PEER), Senders::default());
        node.connect(CLIENT, None);
        assert!(node.withholds_after(20, CLIENT));
        node.connect(PEER, Some(Table::Whole));
        assert!(!node.withholds_after(1, CLIENT));
    }
}

/// Bug 1580.
#[test]
fn a_restarting_peer_waits_for_the_end_of_a_table_to_be_decided_beside_another_source() {
    let (mut node, other) = (Node::new(), [10, 0, 0, 9].into());
    node.deferral
        .known
        .follow(&BTreeSet::new(), &[other].into());
    for peer in [PEER, CLIENT, other] {
        node.deferral.handle_loss(peer, 9 * SECOND, &node.view);
    }
    node.connect_unfinished(CLIENT, Some(Table::Paused), Unfinished::Restarting);
    node.connect_unfinished(PEER, None, Unfinished::Sending);
    node.connect(other, None);
    assert!(node.withholds_after(30, CLIENT));
    node.connect(PEER, Some(Table::Whole));
    (node.deferral).tick(&node.view, (&node.decider, &node.table), node.now);
    assert!(node.withholds_after(0, CLIENT) && !node.withholds_after(2, CLIENT));
}

/// Bug 1120.
#[test]
fn a_new_source_is_confirmed_only_once_it_is_on_disk() {
    let (mut known, asker) = (KnownPeers::default(), NodeId::of("b"));
    known.handle_saved(Vec::new());
    known.handle_new_source(PEER, asker);
    assert_eq!(known.take_answers(), []);
    let list = known.poll_changed().unwrap();
    known.handle_saved(list);
    assert_eq!(known.take_answers(), [(PEER, asker)]);
    known.handle_new_source(PEER, asker);
    assert_eq!(known.take_answers(), [(PEER, asker)]);
}

/// Bug 1921.
#[test]
fn lists_from_before_a_restart_outvote_no_source_that_has_come_since() {
    let mut node = Node::new().restarted();
    (node.deferral.known).handle_new_source(CLIENT, node.view.me);
    let list = (NodeId::of("b"), BTreeSet::new());
    (node.deferral.known).merge(Vec::new(), Some(list), &node.view);
    assert!(node.deferral.known.all.contains(&CLIENT));
}

/// Bug 1970.
#[test]
fn an_outage_is_kept_out_of_service_until_a_node_that_has_missed_none_tells_its_own() {
    for has_all_outages in [false, true] {
        let mut node = Node::after_outage_of(&[PEER, CLIENT]);
        node.deferral.outages.handle_new_tenure();
        let missing = Missing {
            has_all_outages,
            ..Missing::default()
        };
        (node.deferral).handle_missing(NodeId::of("b"), missing, &node.view, node.now);
        assert_eq!(node.withholds_after(0, CLIENT), !has_all_outages);
    }
}

/// Bug 1970.
#[test]
fn an_unconfirmed_waiting_time_ends_no_wait_at_a_node_that_has_missed_nothing() {
    let [mut away, mut node] = [(); 2].map(|()| Node::after_outage_of(&[PEER, CLIENT]));
    away.connect(CLIENT, None);
    assert!(away.withholds_after(23, CLIENT) && node.withholds_after(23, CLIENT));
    away.deferral.outages.handle_new_tenure();
    let missing = away.deferral.missing(&away.view, away.now).unwrap();
    (node.deferral).handle_missing(NodeId::of("b"), missing, &node.view, node.now);
    node.connect(CLIENT, None);
    assert!(node.withholds_after(20, CLIENT));
}

/// Bug 1346.
#[test]
fn a_source_that_pauses_late_in_its_table_is_awaited_as_long_as_one_that_pauses_early() {
    let mut node = Node::after_outage_of(&[PEER, CLIENT]);
    node.connect(CLIENT, None);
    node.connect(PEER, None);
    assert!(node.withholds_after(40, CLIENT));
    node.connect(PEER, Some(Table::Paused));
    assert!(node.withholds_after(18, CLIENT) && !node.withholds_after(2, CLIENT));
}

/// Bug 1348.
#[test]
fn each_restarting_peer_waits_from_its_own_return() {
    let first = [10, 0, 0, 9].into();
    let mut node = Node::after_outage_of(&[PEER, CLIENT, first]);
    node.connect(first, None);
    assert_eq!(
        node.stage_after(21),
        Some(RestartStage::AwaitingRestartingPeers)
    );
    node.connect_unfinished(CLIENT, Some(Table::Paused), Unfinished::Restarting);
    assert!(node.withholds_after(19, CLIENT) && !node.withholds_after(2, CLIENT));
}

/// Bug 1510.
#[test]
fn a_table_that_ends_after_the_first_vote_lets_no_peer_go_before_the_second() {
    let first = [10, 0, 0, 9].into();
    let mut node = Node::after_outage_of(&[PEER, CLIENT, first]);
    node.connect(first, None);
    assert!(node.is_restarting_after(21));
    node.connect_unfinished(CLIENT, Some(Table::Paused), Unfinished::Restarting);
    node.connect(PEER, Some(Table::Whole));
    // Its answer does not reach the log.
    (node.deferral).tick(&node.view, (&node.decider, &node.table), node.now);
    assert!(node.withholds_after(0, CLIENT) && !node.withholds_after(2, CLIENT));
}

/// Bugs 1347 and 1401.
#[test]
fn a_restarting_peer_waits_long_only_for_a_table_that_ends_with_end_of_rib() {
    for will_end in [false, true] {
        let mut node = Node::after_outage_of(&[PEER, CLIENT]);
        node.connect_unfinished(CLIENT, Some(Table::Paused), Unfinished::Restarting);
        match will_end {
            true => node.connect_unfinished(PEER, None, Unfinished::Sending),
            false => node.connect(PEER, None),
        }
        assert!(node.withholds_after(19, CLIENT));
        assert_eq!(node.withholds_after(2, CLIENT), will_end);
        assert_eq!(node.withholds_after(60, CLIENT), will_end);
        node.connect(PEER, Some(Table::Whole));
        assert!(!node.withholds_after(1, CLIENT));
    }
}

/// Bug 1252.
#[test]
fn routes_wait_for_the_costs_of_a_producer_that_owes_no_end_of_rib() {
    for (table, stage) in [
        (Table::Whole, RestartStage::DeferringRoutes),
        (Table::Paused, RestartStage::AwaitingRestartingPeers),
    ] {
        let mut node = Node::with(
            ", families = ['ipv4', 'bgp-ls']",
            "igp.routers = ['10.255.0.1']",
        )
        .restarted();
        node.connect(PEER, Some(table));
        let senders = node.deferral.slots.get_mut(&hashed_slot(PEER)).unwrap();
        senders.producers.push(Producer {
            address: PEER,
            session: rib::SessionId(1),
            is_whole: false,
        });
        assert_eq!(node.stage_after(10), Some(stage));
    }
}

/// Bug 1585.
#[test]
fn one_node_with_roas_lets_no_unicast_route_go_and_an_absent_peer_holds_none_back() {
    let rest = "rpki.caches = ['127.0.0.1:323']
        policy.in = { default = 'accept', term = [{ match.rpki = ['invalid'], then.action = 'reject' }] }";
    let mut node = Node::with(", import = 'in'", rest).restarted();
    assert_eq!(node.stage_after(17), Some(RestartStage::DeferringUnicast));
    // This one awaits no ROAs.
    node.decider = Node::new().decider;
    let first = (1..100).find_map(|it| {
        (node.deferral).tick(
            &node.view,
            (&node.decider, &node.table),
            node.now + it * TICK,
        )
    });
    let vote = RestartReport::new(&node.view.map, RestartFinding::Ready(node.view.me));
    assert!(matches!(first, Some(Request::Restart(it)) if it == vote));
    assert_eq!(node.stage_after(6), Some(RestartStage::AwaitingTables));
}
