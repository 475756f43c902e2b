//! Several nodes' probers, with a rule that says which probes are lost.

use std::sync::Arc;

use cluster::PeerPath::{Down, NoIngress, Up};
use config::Config;

use super::*;
use cluster::{Fault, PeerPath};

const CONFIG: &str = "router = { asn = 1, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }";

/// From which node to which, and whether through the router.
type Loses = fn(u64, u64, bool) -> bool;
const NOTHING: Loses = |_, _, _| false;

struct Bench {
    nodes: Vec<(Prober, View)>,
    reach: Vec<[Reach; 2]>,
    now: Instant,
    messages: usize,
}

impl Bench {
    /// Node 0 holds the only VIP.
    fn new(count: u64) -> Bench {
        let lone = View::lone(Config::parse(CONFIG).unwrap());
        let (mut map, node) = ((*lone.map).clone(), lone.map.nodes[&lone.me].clone());
        let numbered = |n| cluster::Node {
            mac: [n as u8; 6],
            ..node.clone()
        };
        map.nodes = (0..count).map(|n| (NodeId(n), numbered(n))).collect();
        let view = |n| View {
            me: NodeId(n),
            map: Arc::new(map.clone()),
            ..lone.clone()
        };
        let mut bench = Bench {
            nodes: (0..count)
                .map(|n| (Prober::new(n, 1500), view(n)))
                .collect(),
            reach: vec![[Reach::Router, Reach::Nothing]; count as usize],
            now: Instant::now(),
            messages: 0,
        };
        bench.give_vip_to(0);
        bench
    }

    fn give_vip_to(&mut self, holder: u64) {
        for (prober, view) in &mut self.nodes {
            Arc::make_mut(&mut view.map).vips = vec![NodeId(holder)];
            prober.follow(view);
        }
    }

    /// Returns what each node then says of itself.
    fn run(&mut self, ticks: usize, loses: Loses) -> Vec<PeerPath> {
        for turn in 0..ticks * self.nodes.len() {
            let from = turn % self.nodes.len();
            self.now += TICK * u32::from(from == 0);
            let (prober, view) = &mut self.nodes[from];
            let (me, holder) = (view.me, view.map.vips[0].0);
            let sending = prober.tick(view, self.reach[from], self.now);
            self.messages += sending.notices.len() + sending.reports.len();
            for probe in sending.probes {
                let to = probe.to.map_or(holder, |mac| mac.0[0].into());
                if !loses(me.0, to, probe.to.is_none()) {
                    self.nodes[to as usize].0.handle_probe(&probe.body);
                }
            }
            for (to, notice) in sending.notices {
                (self.nodes[to.0 as usize].0).handle_notice(me, notice, self.now);
            }
            for (to, report) in sending.reports {
                self.nodes[to.0 as usize].0.handle_report(me, report);
            }
        }
        self.nodes.iter().map(|(it, _)| it.path(0, false)).collect()
    }
}

#[test]
#[rustfmt::skip]
fn each_fault_is_laid_at_the_right_node_within_a_second_and_forgotten_after_its_repair() {
    let rows: [(&str, Loses, &[PeerPath]); 11] = [
        ("the door is deaf", |_, to, _| to == 0, &[NoIngress, Up, Up]),
        ("another node is", |_, to, _| to == 1, &[Up, NoIngress, Up]),
        ("a node is mute", |from, _, _| from == 1, &[Up, Down, Up]),
        ("both", |from, to, _| from == 0 || to == 0, &[Down, Up, Up, Up, Up]),
        ("from the door to one node", |from, to, _| (from, to) == (0, 1), &[Up, Up, Up]),
        ("from the router to the door", |_, _, is_routed| is_routed, &[NoIngress, Up, Up]),
        ("from one node to the router", |from, _, is_routed| from == 2 && is_routed, &[Up, Up, Down]),
        ("one of two is mute, or the other deaf", |from, _, _| from == 1, &[NoIngress, Up]),
        ("two of three are deaf", |_, to, _| to != 0, &[Up, NoIngress, NoIngress]),
        ("and one of them has the door", |_, to, _| to != 1, &[NoIngress, Up, NoIngress]),
        ("all are alike, so none is better", |_, _, _| true, &[Down, Down, Down]),
    ];
    for (row, loses, expected) in rows {
        let mut bench = Bench::new(expected.len() as u64);
        assert!(bench.run(60, NOTHING).iter().all(|&it| it == Up));
        assert_eq!(bench.run(20, loses), expected, "{row}");
        assert_eq!(bench.run(200, loses), expected, "{row}, later");
        assert!(bench.run(60, NOTHING).iter().all(|&it| it == Up), "{row}");
    }
}

/// Bug 284. Node 2 is on the router's side of a cut, and only IPv4 has a gateway.
#[test]
fn a_version_without_a_gateway_follows_the_other_across_a_cut() {
    let config = CONFIG.replace("['192.0.2.1']", "['192.0.2.1', '2001:db8::1']");
    let config = Arc::new(Config::parse(&config).unwrap());
    for (is_cut, has_router, expected) in [(true, true, Down), (false, true, Up), (true, false, Up)]
    {
        let mut bench = Bench::new(3);
        (bench.nodes.iter_mut()).for_each(|(_, view)| view.config = config.clone());
        bench.reach = vec![[Reach::Router, Reach::Segment]; 3];
        bench.run(60, NOTHING);
        (bench.reach.iter_mut().take(3 - usize::from(has_router)))
            .for_each(|it| it[0] = Reach::Nothing);
        bench.run(
            20,
            [NOTHING, |from, to, _| (from == 2) != (to == 2)][usize::from(is_cut)],
        );
        assert_eq!(bench.nodes[0].0.path(1, true), expected);
    }
}

#[test]
fn a_vip_goes_round_a_node_that_it_alone_cannot_reach() {
    let mut bench = Bench::new(7);
    bench.run(60, NOTHING);
    bench.run(35, |from, to, _| (from, to) == (0, 3));
    let (prober, view) = &bench.nodes[0];
    assert_eq!(prober.unreachable(view, bench.reach[0]), [NodeId(3)]);
    let (prober, view) = &bench.nodes[3];
    assert_eq!(prober.broken_data_paths(view, bench.now).len(), 1);
}

#[test]
fn a_vip_goes_round_a_node_that_has_lost_its_gateway_and_kept_its_sessions() {
    let mut bench = Bench::new(3);
    bench.reach[1] = [Reach::Nothing; 2];
    bench.run(60, NOTHING);
    let (prober, view) = &mut bench.nodes[0];
    let nodes = &mut Arc::make_mut(&mut view.map).nodes;
    (nodes.values_mut().skip(1)).for_each(|it| it.fault = Some(Fault::NoIngress));
    assert_eq!(prober.unreachable(view, bench.reach[0]), [NodeId(1)]);
}

#[test]
fn a_router_that_sends_no_probe_back_moves_the_vip_once_at_most() {
    let by_router: Loses = |_, _, is_routed| is_routed;
    assert_eq!(Bench::new(3).run(200, by_router), [Up; 3]);
    let mut bench = Bench::new(3);
    bench.run(60, NOTHING);
    assert_eq!(bench.run(20, by_router), [NoIngress, Up, Up]);
    bench.give_vip_to(1);
    assert_eq!(bench.run(200, by_router), [Up; 3]);
}

#[test]
fn a_healthy_node_sends_five_messages_a_second_however_large_the_cluster() {
    for count in [3, 16] {
        let mut bench = Bench::new(count);
        bench.run(200, NOTHING);
        bench.messages = 0;
        bench.run(20, NOTHING);
        assert_eq!(bench.messages, 5 * count as usize);
    }
}

#[test]
fn only_a_probe_that_is_signed_with_our_key_in_this_tenure_counts() {
    let (key, from) = (Key([1; 16]), NodeId(7));
    let stamp = Stamp {
        from,
        data_path: 1,
        number: 9,
    };
    let body = key.sign(stamp, Tenure(3));
    assert!(key.verify(&body, |_| Some(Tenure(3))).is_some());
    assert!(key.verify(&body, |_| Some(Tenure(4))).is_none());
    assert!(Key([2; 16]).verify(&body, |_| Some(Tenure(3))).is_none());
    for at in 0..body.len() {
        let mut forged = body.clone();
        forged[at] ^= 1;
        assert!(key.verify(&forged, |_| Some(Tenure(3))).is_none());
    }
}

/// The copies fill the queue, and keep the real probes out for as long as the kernel's filter lets them in.
#[test]
fn a_flood_of_one_recorded_probe_moves_nothing_and_hides_no_fault() {
    let mut bench = Bench::new(3);
    bench.run(60, NOTHING);
    let (from, tenure) = (NodeId(1), bench.nodes[1].1.tenure().unwrap());
    let stamp = Stamp {
        from,
        data_path: 0,
        number: 1,
    };
    let (key, mut marks) = (bench.nodes[0].0.keeper.key, VecDeque::new());
    for _ in 0..100 {
        marks.push_front(bench.nodes[0].0.mark());
        marks.truncate(5);
        let mut loses = NOTHING;
        if marks.contains(&key.mark()) {
            (0..64).for_each(|_| _ = bench.nodes[0].0.handle_probe(&key.sign(stamp, tenure)));
            loses = |_, to, _| to == 0;
        }
        assert_eq!(bench.run(1, loses), [Up; 3]);
    }
    assert_eq!(bench.run(20, |_, to, _| to == 0), [NoIngress, Up, Up]);
}

#[test]
fn a_recorded_dismissal_means_nothing_in_a_later_tenure() {
    let mut bench = Bench::new(3);
    let tenure = bench.nodes[1].1.tenure().unwrap();
    let (prober, view) = &mut bench.nodes[0];
    let stamp = Stamp {
        from: NodeId(1),
        data_path: DISMISSAL,
        number: view.tenure().unwrap().0,
    };
    let body = prober.keeper.key.sign(stamp, tenure);
    assert!(prober.handle_probe(&body));
    for own in [None, Some(Tenure(stamp.number + 1))] {
        let nodes = &mut Arc::make_mut(&mut view.map).nodes;
        nodes.get_mut(&view.me).unwrap().tenure = own;
        prober.follow(view);
        assert!(!prober.handle_probe(&body));
    }
}
