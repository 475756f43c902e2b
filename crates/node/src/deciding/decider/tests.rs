//! A lone node's decider. The test plays the slots and the log, and so can hold either back.

mod changes;

use std::net::IpAddr;
use std::sync::Arc;

use bgp::{Attributes, Prefix};
use config::{Config, Role};
use rib::{RouteWriter, ShardId, shard_of};

use super::*;
use crate::mesh::messages;
use crate::view;

fn config(local_pref: u32) -> Config {
    let text = format!(
        "router = {{ asn = 65000, router_id = '198.18.0.1', addresses = ['198.18.0.1'] }}
         group.all = {{ role = 'client', import = 'in' }}
         peer = [{{ address = '10.0.0.0/24', group = 'all' }}]
         policy.in.default = 'accept'
         policy.in.term = [{{ name = 'all', then = {{ local_pref = {local_pref} }} }}]"
    );
    Config::parse(&text).unwrap()
}

fn source(number: u64) -> Source {
    Source {
        session: SessionId(number),
        address: [10, 0, 0, 1].into(),
        router_id: [10, 0, 0, 1].into(),
        asn: 65000,
        role: Role::Client,
    }
}

/// They lie in many shards.
fn prefixes() -> impl Iterator<Item = Prefix> {
    (1..100).map(|net| Prefix::from(IpAddr::from([20, net, 0, 0])))
}

struct Lone {
    decider: Decider,
    view: View,
    mesh: Mesh,
    table: SharedLocRib,
    now: Instant,
    step_time: Duration,
    /// The MED of each route of session 1, which is in slot 0.
    routes: BTreeMap<Prefix, u32>,
    proposals: VecDeque<Request>,
    questions: Vec<Feed>,
    version: rib::PolicyVersion,
}

impl Lone {
    /// It has decided a route to each of the prefixes, with LOCAL_PREF 100 and MED 1.
    fn new() -> Lone {
        let view = View::lone(config(100));
        let mut lone = Lone {
            decider: Decider::new(&view, 1, rib::run_in_turn()),
            mesh: Mesh::new(view.me, Duration::ZERO),
            table: SharedLocRib::default(),
            view,
            now: Instant::now(),
            step_time: Duration::from_millis(4),
            routes: prefixes().map(|prefix| (prefix, 1)).collect(),
            proposals: VecDeque::new(),
            questions: Vec::new(),
            version: rib::PolicyVersion(0),
        };
        lone.table.write().advance(lone.view.map.version.index());
        lone.mesh.set_map(&lone.view.map);
        lone.decider.follow(&lone.view, &[], &mut lone.mesh);
        lone.decider.handle_sources(SlotId(0), vec![source(1)]);
        lone.settle();
        lone
    }

    fn renew(&mut self, local_pref: u32) {
        self.version.0 += 1;
        (self.decider.shards).renew_config(Arc::new(config(local_pref)), self.version);
    }

    fn send(&mut self, prefix: Prefix, med: Option<u32>) {
        let (mut writer, mut attrs) = (RouteWriter::default(), Attributes::new(source(1).address));
        attrs.med = med;
        let mut buffer = Vec::new();
        let route = bgp::Nlri::from(prefix).to_wire(&mut buffer);
        match med {
            Some(med) => {
                self.routes.insert(prefix, med);
                writer.announce(&attrs.to_bytes(), route);
            }
            None => {
                self.routes.remove(&prefix);
                writer.withdraw(route);
            }
        }
        let routes = Routes {
            frame: 0,
            seen: self.view.map.version,
            slot: SlotId(0),
            session: SessionId(1),
            routes: writer.take(),
        };
        (self.decider).handle_routes(vec![routes], &self.view, &mut { usize::MAX });
    }

    fn step(&mut self) {
        self.now += self.step_time;
        let (mesh, now) = (&mut self.mesh, self.now);
        (self.decider).step(&self.table, mesh, &self.view, &mut self.proposals, now);
        mesh.flush(now);
        while let Some(delivery) = mesh.receive(now) {
            self.questions.extend(messages::<Feed>(&delivery.body));
        }
    }

    fn answer(&mut self) {
        for question in std::mem::take(&mut self.questions) {
            match question {
                Feed::Read { slot, shard, .. } => {
                    let wanted = |prefix: Prefix| slot == SlotId(0) && shard_of(prefix) == shard;
                    for prefix in prefixes().filter(|&prefix| wanted(prefix)) {
                        self.send(prefix, self.routes.get(&prefix).copied());
                    }
                    let (view, mesh) = (&self.view, &mut self.mesh);
                    (self.decider.shard_set).handle_read_done(
                        (slot, shard),
                        view.map.version,
                        view,
                        mesh,
                    );
                }
                Feed::Ask(question) => self.decider.handle_answer(self.view.me, question),
                Feed::AckPause(pause) => {
                    self.decider.handle_ack_pause(self.view.me, pause, self.now)
                }
                _ => unreachable!("a decider says nothing else"),
            }
        }
    }

    fn commit(&mut self) {
        while let Some(Request::Propose { batch, .. }) = self.proposals.pop_front() {
            let index = rib::LogIndex(self.table.read().applied().0 + 1);
            self.table.write().apply(index, &batch, |_| true).unwrap();
            self.decider.handle_applied(1);
        }
    }

    fn turn(&mut self) {
        self.step();
        self.answer();
        self.commit();
    }

    fn settle(&mut self) {
        (0..2 * rib::SHARDS).for_each(|_| self.turn());
    }

    /// The LOCAL_PREF and the MED in the table.
    fn decided(&self, prefix: Prefix) -> Option<(u32, u32)> {
        let attrs = Attributes::parse(self.table.read().get(prefix)?.best()?.attrs).unwrap();
        attrs.local_pref.zip(attrs.med)
    }

    fn read(&mut self, shard: ShardId) {
        let Decider {
            shard_set, shards, ..
        } = &mut self.decider;
        shard_set.read(shard, view::all_slots(), shards, &self.view, &mut self.mesh);
    }

    fn is_deciding(&self, prefix: Prefix) -> bool {
        self.decider.shards.is_deciding(shard_of(prefix))
    }
}

#[test]
fn while_one_shard_is_read_again_the_others_decide_by_their_own_rules() {
    let mut lone = Lone::new();
    lone.renew(200);
    (0..rib::SHARDS / 2).for_each(|_| lone.turn());
    lone.renew(300);
    prefixes().for_each(|prefix| lone.send(prefix, Some(2)));
    for _ in 0..50 {
        lone.step();
        lone.commit();
    }
    let stopped = ShardId::all().filter(|&shard| !lone.decider.shards.is_deciding(shard));
    assert_eq!(stopped.count(), 1);
    let deciding = prefixes().filter(|&prefix| lone.is_deciding(prefix));
    let decided = BTreeSet::from_iter(deciding.map(|prefix| lone.decided(prefix).unwrap()));
    assert_eq!(decided, [(100, 2), (200, 2)].into());

    lone.settle();
    assert!(prefixes().all(|prefix| lone.decided(prefix) == Some((300, 2))));
    assert_eq!(lone.decider.shards.most_outdated(), None);
}

#[test]
fn a_shard_that_is_read_again_waits_for_its_own_proposals() {
    let mut lone = Lone::new();
    let prefix = prefixes().min_by_key(|&prefix| shard_of(prefix)).unwrap();
    lone.renew(100);
    while lone.decider.shards.most_outdated() != Some(shard_of(prefix)) {
        lone.turn();
    }
    lone.send(prefix, Some(2));
    lone.step();
    assert!(!lone.is_deciding(prefix) && lone.proposals.len() == 1);
    // This is what the table still has, so a comparison with it would find nothing to propose.
    lone.send(prefix, Some(1));
    lone.answer();
    lone.step();
    lone.settle();
    assert_eq!(lone.decided(prefix), Some((100, 1)));
}

#[test]
fn sessions_that_end_in_every_round_hold_no_withdrawal_up() {
    let (mut lone, prefix) = (Lone::new(), prefixes().next().unwrap());
    lone.decider.handle_sources(SlotId(1), vec![source(2)]);
    lone.send(prefix, None);
    let rounds = (0..100).position(|flap| {
        lone.step();
        (lone.decider).handle_sources(SlotId(1), vec![source(3 + flap)]);
        lone.answer();
        lone.commit();
        lone.decided(prefix).is_none()
    });
    assert_eq!(rounds, Some(1));
}

#[test]
fn a_withdrawal_waits_for_a_round_in_which_no_path_can_have_been_missed() {
    let (mut lone, prefix) = (Lone::new(), prefixes().next().unwrap());
    lone.send(prefix, None);
    let rounds = (0..100).position(|round| {
        lone.step();
        if round < 20 {
            lone.decider.void_barrier();
        }
        lone.answer();
        lone.commit();
        lone.decided(prefix).is_none()
    });
    assert_eq!(rounds, Some(21));
}

/// How many questions a withdrawal waits for, if a session is cut off during each of the first so many.
fn questions_despite_cut_offs(cause: Cause, cut_offs: usize) -> Option<usize> {
    questions_despite(|question| (question < cut_offs).then_some(cause))
}

fn questions_despite(cut_off_in: impl Fn(usize) -> Option<Cause>) -> Option<usize> {
    let (mut lone, prefix) = (Lone::new(), prefixes().next().unwrap());
    lone.send(prefix, None);
    (0..1000).position(|question| {
        lone.step();
        if let Some(cause) = cut_off_in(question) {
            lone.decider.handle_cut_off(cause);
        }
        lone.answer();
        lone.commit();
        lone.decided(prefix).is_none()
    })
}

#[test]
fn sessions_that_are_cut_off_hold_a_withdrawal_up_for_one_more_question() {
    assert_eq!(
        [0, 1, 100].map(|it| questions_despite_cut_offs(Cause::Refusal, it)),
        [1, 2, 2].map(Some)
    );
}

/// The second session took the path with it that had followed the first one's.
#[test]
fn a_withdrawal_waits_for_a_question_during_which_no_session_is_cut_off() {
    assert_eq!(questions_despite_cut_offs(Cause::Cost, 2), Some(3));
    assert_eq!(questions_despite_cut_offs(Cause::Order, 2), Some(3));
    assert_eq!(questions_despite_cut_offs(Cause::Order, 900), Some(901));
}

/// A session can take along only input that has been acknowledged, and no more of that comes in an ACK pause.
#[test]
fn sessions_that_are_cut_off_for_ever_hold_a_withdrawal_up_only_until_all_input_is_held() {
    let all = [Cause::Refusal, Cause::Cost, Cause::Order];
    for case in 0..4 * 81 {
        let causes = [1, 3, 9, 27].map(|digit| all[case / digit % 3]);
        // So many sessions are cut off in the ACK pause, with input from before it.
        let (late, mut cut_in_hold) = (case / 81, 0);
        let (mut lone, prefix) = (Lone::new(), prefixes().next().unwrap());
        let (mut held, peer) = (Held::default(), IpAddr::from([10, 0, 0, 9]));
        lone.send(prefix, None);
        let questions = (0..1000).position(|question| {
            lone.step();
            cut_in_hold += usize::from(held.includes(peer, lone.now));
            if !held.includes(peer, lone.now) || cut_in_hold <= late {
                lone.decider.handle_cut_off(causes[question % 4]);
            }
            lone.answer();
            lone.commit();
            held = lone.decider.take_held().unwrap_or(held.clone());
            lone.decided(prefix).is_none()
        });
        assert!(
            questions.is_some_and(|it| it <= 4 + late),
            "{causes:?}, {late}"
        );
        assert!(!held.includes(peer, lone.now));
    }
}

/// How many questions a withdrawal waits for, if `moving` says which slot moves during each.
fn questions_until_withdrawn(moving: impl Fn(u16) -> u16) -> Option<usize> {
    let (mut lone, prefix) = (Lone::new(), prefixes().next().unwrap());
    lone.send(prefix, None);
    (0..100).position(|question| {
        lone.step();
        (lone.decider).follow(&lone.view, &[SlotId(moving(question))], &mut lone.mesh);
        lone.answer();
        lone.commit();
        lone.decided(prefix).is_none()
    })
}

#[test]
fn slots_that_move_one_after_another_hold_a_withdrawal_up_for_one_more_question() {
    assert_eq!(questions_until_withdrawn(|question| question), Some(2));
}

#[test]
fn a_withdrawal_waits_until_a_slot_that_moves_has_been_answered_for() {
    assert_eq!(questions_until_withdrawn(|_| 7), None);
    assert_eq!(questions_until_withdrawn(|n| n / 10), Some(11));
}

#[test]
fn a_round_does_not_wait_for_a_node_that_has_left_service() {
    let mut lone = Lone::new();
    let (mut barrier, view) = (Barrier::new(&lone.view), &mut lone.view);
    barrier.begin();
    barrier.ask(&mut lone.mesh, view);
    barrier.follow(view, &[]);
    assert!(barrier.is_running());
    let node = Arc::make_mut(&mut view.map).nodes.get_mut(&view.me);
    node.unwrap().tenure = None;
    barrier.follow(view, &[]);
    assert!(!barrier.is_running());
}

/// Nodes `b` and `c` have no slot at the first question. During it, one goes to `b` and on to `c`.
/// Returns the barrier, which has asked a second time, and that question.
fn after_two_moves(lone: &mut Lone) -> (Barrier, u64) {
    let (me, map) = (lone.view.me, Arc::make_mut(&mut lone.view.map));
    for name in ["b", "c"] {
        map.nodes.insert(NodeId::of(name), map.nodes[&me].clone());
    }
    lone.mesh.set_map(map);
    let mut barrier = Barrier::new(&lone.view);
    let first = (lone.view.tenure().unwrap().0 << 32) + 1;
    barrier.begin();
    barrier.ask(&mut lone.mesh, &lone.view);
    Arc::make_mut(&mut lone.view.map).slots[7].owner = NodeId::of("c");
    barrier.follow(&lone.view, &[SlotId(7)]);
    assert!(!barrier.handle_answer(me, first));
    barrier.ask(&mut lone.mesh, &lone.view);
    (barrier, first + 1)
}

/// `b` may have ended a session, of which `c` then knows nothing. What it has said of that is ahead of its answer.
#[test]
fn a_barrier_hears_from_a_node_that_had_a_slot_between_two_questions() {
    let (mut barrier, question) = after_two_moves(&mut Lone::new());
    let finished = ["c", "a", "b"].map(|name| barrier.handle_answer(NodeId::of(name), question));
    assert_eq!(finished, [false, false, true]);
}

#[test]
fn a_barrier_is_void_if_such_a_node_may_have_left_service_unheard() {
    let mut lone = Lone::new();
    let (mut barrier, _) = after_two_moves(&mut lone);
    Arc::make_mut(&mut lone.view.map).departures += 1;
    barrier.follow(&lone.view, &[]);
    assert!(!barrier.is_running());
}

#[test]
fn or_has_been_suspended() {
    let mut lone = Lone::new();
    let (mut barrier, _) = after_two_moves(&mut lone);
    Arc::make_mut(&mut lone.view.map).suspensions += 1;
    barrier.follow(&lone.view, &[]);
    assert!(!barrier.is_running());
}

/// The longest that a change takes to pass the barrier, if one comes every millisecond and each message takes as long.
fn longest_wait_for_a_report(is_sweeping: bool) -> Duration {
    let (mut lone, prefix) = (Lone::new(), prefixes().next().unwrap());
    lone.step_time = Duration::from_millis(1);
    if is_sweeping {
        (lone.decider.shards).limit_sweeps(u64::MAX);
        (lone.decider.shards).limit_sweeps(lone.decider.shards.swept());
        lone.decider.shards.sweep_quarantined();
    }
    let (mut waiting, mut longest) = (VecDeque::new(), Duration::ZERO);
    for med in 2..300 {
        let sent = lone.now;
        lone.send(prefix, Some(med));
        lone.turn();
        waiting.push_back((lone.table.read().changed(), sent));
        waiting.retain(|&(index, _)| index > lone.table.read().barrier());
        longest = longest.max(waiting.front().map_or(longest, |it| lone.now - it.1));
    }
    assert_eq!(lone.decider.shards.is_sweeping(), is_sweeping);
    longest
}

#[test]
fn a_hidden_route_waits_no_more_than_30_ms_for_its_report_also_in_a_sweep() {
    for is_sweeping in [false, true] {
        let longest = longest_wait_for_a_report(is_sweeping);
        assert!(longest <= Duration::from_millis(30), "{longest:?}");
    }
}

#[test]
fn new_shards_excuse_the_peers_growth_and_new_import_rules_do_not() {
    let mut lone = Lone::new();
    assert!(lone.decider.shard_set.take_has_read());
    lone.decider.shards.take_announced();
    lone.renew(200);
    lone.settle();
    assert!(!lone.decider.shard_set.take_has_read());
    assert_eq!(lone.decider.shards.take_announced(), []);
}

/// It is reading a shard that it has been given, and has had an early end of session 1. Returns a
/// prefix of another shard.
fn after_an_early_end(lone: &mut Lone) -> Prefix {
    let (prefix, session) = (prefixes().next().unwrap(), SessionId(1));
    let given = ShardId::all().find(|&it| it != shard_of(prefix)).unwrap();
    let end = EarlyEnd {
        slot: SlotId(0),
        session,
    };
    lone.decider.handle_early_end(end);
    assert!(
        lone.decider.shards.path_count() > 0,
        "no shard is being read"
    );
    Arc::make_mut(&mut lone.view.map).shards[given.index()]
        .epoch
        .0 += 1000;
    lone.decider.follow(&lone.view, &[], &mut lone.mesh);
    let end = EarlyEnd::decode(&end.encode()).unwrap();
    lone.decider.handle_early_end(end);
    prefix
}

#[test]
fn an_end_that_overtakes_a_read_counts_at_once_and_for_good() {
    let mut lone = Lone::new();
    let prefix = after_an_early_end(&mut lone);
    assert_eq!(lone.decider.shards.path_count(), 0);
    lone.decider.handle_sources(SlotId(0), vec![source(1)]);
    lone.send(prefix, Some(2));
    assert_eq!(lone.decider.shards.path_count(), 0);
}

#[test]
fn bug_243_an_end_that_overtakes_a_background_read_counts_too() {
    let mut lone = Lone::new();
    let me = lone.view.me;
    let shard = &mut Arc::make_mut(&mut lone.view.map).shards[0];
    let mut joiner = shard.holder(me).unwrap();
    joiner.since.0 += 1;
    (shard.owner, shard.joiner) = (NodeId::of("other"), Some(joiner));
    lone.decider.follow(&lone.view, &[], &mut lone.mesh);
    let Decider {
        shard_set, shards, ..
    } = &mut lone.decider;
    shard_set.read(
        ShardId(0),
        view::all_slots(),
        shards,
        &lone.view,
        &mut lone.mesh,
    );
    assert!(lone.decider.shards.path_count() > 0);
    let (slot, session) = (SlotId(0), SessionId(1));
    lone.decider.handle_early_end(EarlyEnd { slot, session });
    assert_eq!(lone.decider.shards.path_count(), 0);
}

#[test]
fn no_barrier_counts_that_has_lost_routes_to_such_an_end() {
    let mut lone = Lone::new();
    let prefix = after_an_early_end(&mut lone);
    for _ in 0..2 * rib::SHARDS {
        lone.step();
        lone.send(prefix, Some(2));
        lone.answer();
        lone.commit();
    }
    assert!(lone.decided(prefix).is_some());
    lone.settle();
    assert_eq!(lone.decided(prefix), None);
}

/// The longest that any change takes to pass the barrier, if a question takes 4 ms. A peer announces a new
/// prefix in each, and if it `flaps` it sends all its others again, but not while it is held.
fn longest_wait_beside(flaps: bool) -> Duration {
    let (mut lone, mut held) = (Lone::new(), Held::default());

    let (mut waiting, mut longest) = (VecDeque::new(), Duration::ZERO);
    let prefix = |net: u8| Prefix::from(IpAddr::from([21, net, 0, 0]));
    for last in 0..200 {
        let sent = lone.now;
        lone.step();
        if !held.includes(source(1).address, lone.now) {
            // It rests now and then, so that ACK pauses do not keep in step with reports.
            let first = if flaps && last % 23 < 12 { 0 } else { last };
            (first..=last).for_each(|net| lone.send(prefix(net), Some(1)));
        }
        lone.answer();
        lone.commit();
        held = lone.decider.take_held().unwrap_or(held);
        waiting.push_back((lone.table.read().changed(), sent));
        waiting.retain(|&(index, _)| index > lone.table.read().barrier());
        longest = longest.max(waiting.front().map_or(longest, |it| lone.now - it.1));
    }
    longest
}

#[test]
fn a_flapper_puts_no_report_off_for_long() {
    assert!(longest_wait_beside(false) <= Duration::from_millis(30));
    assert!(longest_wait_beside(true) <= Duration::from_millis(60));
}

/// A known issue: see journal/bugs/export/bug-333-flappers-delay-hidden-withdrawals.md.
#[test]
#[should_panic = "bug 333"]
fn a_flapper_puts_no_report_off_at_all() {
    let [alone, beside] = [false, true].map(longest_wait_beside);
    assert!(beside <= alone.max(Duration::from_millis(30)), "bug 333");
}
