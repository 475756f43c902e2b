//! Probers in three racks, dealt in turn, with a rule that says which probes the fabric loses.

use std::sync::Arc;

use cluster::PeerPath::{Down, NoIngress, Up};
use config::Config;

use super::*;
use cluster::PeerPath;

/// From which rack to which, and through which of the sender's routers.
type Loses = fn(u8, u8, u8) -> bool;
const NOTHING: Loses = |_, _, _| false;

struct Racks {
    nodes: Vec<(Prober, View)>,
    now: Instant,
}

fn id(node: u8) -> NodeId {
    NodeId::of(&format!("n{node}"))
}

impl Racks {
    fn new(count: u8) -> Racks {
        Racks::with_gateways(count, &[0, 1])
    }

    /// A rack's first node names both its routers, and the others name `those`.
    fn with_gateways(count: u8, those: &[u8]) -> Racks {
        let mut text = String::from(
            "router = { asn = 1, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }
             steering = { mode = 'routed', interface = 'eth0' }\n",
        );
        for (n, rack) in (0..count).map(|n| (n, n % 3)) {
            text += &format!("[[node]]\nname = 'n{n}'\naddress = '10.9.0.{n}:1'\n");
            let named = if n == rack { &[0, 1] } else { those };
            let named = Vec::from_iter(named.iter().map(|it| format!("10.{rack}.1.{it}")));
            text += &format!("gateways = {named:?}\n");
        }
        let lone = View::lone(Config::parse(&text).unwrap());
        let (mut map, node) = ((*lone.map).clone(), lone.map.nodes[&lone.me].clone());
        map.nodes = (0..count).map(|n| (id(n), node.clone())).collect();
        let start = |n: u8| {
            let (me, map) = (id(n), Arc::new(map.clone()));
            let view = View {
                me,
                map,
                ..lone.clone()
            };
            let mut prober = Prober::new(n.into(), 1500);
            prober.follow(&view);
            let routers = [0, 1].map(|router| Router {
                address: [10, n % 3, 1, router].into(),
                mac: Some(Mac([router; 6])),
            });
            prober.follow_uplinks([Some([10, n % 3, 0, n].into()), None], &routers);
            (prober, view)
        };
        let (nodes, now) = ((0..count).map(start).collect(), Instant::now());
        Racks { nodes, now }
    }

    fn prober(&mut self, node: NodeId) -> Option<&mut Prober> {
        Some(&mut self.nodes.iter_mut().find(|(_, view)| view.me == node)?.0)
    }

    /// Returns what the nodes of each rack then agree on.
    fn run(&mut self, ticks: usize, loses: Loses) -> Vec<PeerPath> {
        for turn in 0..ticks * self.nodes.len() {
            let from = turn % self.nodes.len();
            self.now += TICK * u32::from(from == 0);
            let ((prober, view), now) = (&mut self.nodes[from], self.now);
            let (me, sending) = (
                view.me,
                prober.tick(view, [Reach::Router, Reach::Nothing], now),
            );
            for probe in sending.probes {
                let (IpAddr::V4(dst), Some(router)) = (probe.dst, probe.to) else {
                    panic!("it names no router");
                };
                let [_, rack, _, to] = dst.octets();
                if !loses(from as u8 % 3, rack, router.0[0]) {
                    self.prober(id(to)).unwrap().handle_probe(&probe.body);
                }
            }
            for (to, notice) in sending.notices {
                self.prober(to).unwrap().handle_notice(me, notice, now);
            }
            for (to, report) in sending.reports {
                self.prober(to).unwrap().handle_report(me, report);
            }
        }
        let paths = Vec::from_iter(self.nodes.iter().map(|(it, _)| it.path(0, false)));
        assert!(
            (0..paths.len()).all(|n| paths[n] == paths[n % 3]),
            "{paths:?}"
        );
        paths.into_iter().take(3).collect()
    }

    fn lose_node_2(&mut self) {
        self.nodes.truncate(2);
        for (prober, view) in &mut self.nodes {
            Arc::make_mut(&mut view.map).nodes.remove(&id(2));
            prober.follow(view);
        }
    }
}

#[test]
#[rustfmt::skip]
fn each_fault_is_laid_at_its_rack_within_a_second_however_many_nodes_that_has() {
    let rows: [(&str, Loses, [PeerPath; 3]); 6] = [
        ("the largest rack is cut off", |from, to, _| from == 0 || to == 0, [Down, Up, Up]),
        ("it is deaf", |_, to, _| to == 0, [NoIngress, Up, Up]),
        ("another is mute", |from, _, _| from == 1, [Up, Down, Up]),
        ("two racks miss each other", |from, to, _| from + to == 1, [Up, Up, Up]),
        ("one of a rack's routers is mute", |from, _, router| (from, router) == (0, 0), [Up, Up, Up]),
        ("the spine is gone, so none is better", |_, _, _| true, [Down, Down, Down]),
    ];
    for count in [3, 7] {
        for (row, loses, expected) in rows {
            let mut racks = Racks::new(count);
            assert_eq!(racks.run(60, NOTHING), [Up; 3]);
            assert_eq!(racks.run(20, loses), expected, "{row}");
            assert_eq!(racks.run(200, loses), expected, "{row}, later");
            assert_eq!(racks.run(60, NOTHING), [Up; 3], "{row}");
        }
    }
}

#[test]
fn a_rack_is_one_witness_whichever_of_its_routers_each_node_names_first() {
    for those in [&[1, 0][..], &[1]] {
        let mut racks = Racks::with_gateways(4, those);
        racks.run(60, NOTHING);
        let deaf: Loses = |from, to, _| from != 0 && to == 0;
        assert_eq!(racks.run(60, deaf), [NoIngress, Up, Up]);
    }
}

#[test]
fn of_two_routers_the_one_that_loses_probes_is_named_unless_both_do() {
    let mut racks = Racks::new(3);
    racks.run(60, NOTHING);
    racks.run(20, |from, _, router| (from, router) == (0, 1));
    let worse = |racks: &Racks| racks.nodes[0].0.worse_routers();
    assert_eq!(worse(&racks), [IpAddr::from([10, 0, 1, 1])]);
    racks.run(20, |from, _, _| from == 0);
    assert!(worse(&racks).is_empty());
}

#[test]
fn a_fabric_that_carries_no_probes_blames_nobody_and_a_rack_that_starts_cut_off_is_found() {
    assert_eq!(Racks::new(3).run(200, |_, _, _| true), [Up; 3]);
    let cut: Loses = |from, to, _| from == 0 || to == 0;
    assert_eq!(Racks::new(3).run(60, cut), [Down, Up, Up]);
}

#[test]
fn one_witness_upholds_a_finding_and_makes_none() {
    let deaf: Loses = |_, to, _| to == 0;
    let mut racks = Racks::new(3);
    racks.run(60, NOTHING);
    racks.run(20, deaf);
    racks.lose_node_2();
    assert_eq!(racks.run(60, deaf), [NoIngress, Up]);
    assert_eq!(racks.run(60, NOTHING), [Up, Up]);
    assert_eq!(racks.run(60, deaf), [Up, Up]);
}

#[test]
fn a_node_that_names_both_routers_joins_those_that_name_one_each() {
    let (one, other, both) = ("'10.0.1.0'", "'10.0.1.1'", "'10.0.1.0', '10.0.1.1'");
    for rack in [[both, one, other], [one, both, other], [one, other, both]] {
        let mut text = String::from(
            "router = { asn = 1, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }
             steering = { mode = 'routed', interface = 'eth0' }\n",
        );
        for (n, gateways) in rack.iter().chain(&["'10.1.1.0'"]).enumerate() {
            text += &format!("[[node]]\nname = 'n{n}'\naddress = '10.9.0.{n}:1'\n");
            text += &format!("gateways = [{gateways}]\n");
        }
        let racks = super::racks(&View::lone(Config::parse(&text).unwrap()));
        let firsts = [0, 1, 2, 3].map(|it| racks[&id(it)]);
        assert_eq!(firsts, [0, 0, 0, 3].map(id), "{rack:?}");
    }
}

#[test]
fn neither_the_order_of_the_nodes_nor_that_of_their_routers_changes_the_racks() {
    let lists: [&[u8]; 6] = [&[0], &[1], &[2], &[0, 1], &[2, 1], &[3]];
    let pairs = |choice: [usize; 4], order: [usize; 4], is_reversed: bool| {
        let mut text = String::from(
            "router = { asn = 1, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }
             steering = { mode = 'routed', interface = 'eth0' }\n",
        );
        for n in order {
            let mut all = Vec::from_iter(lists[choice[n]].iter().map(|it| format!("10.0.1.{it}")));
            if is_reversed && n % 2 == 0 {
                all.reverse();
            }
            text += &format!("[[node]]\nname = 'n{n}'\naddress = '10.9.0.{n}:1'\n");
            text += &format!("gateways = {all:?}\n");
        }
        let racks = super::racks(&View::lone(Config::parse(&text).unwrap()));
        [0, 1, 2, 3].map(|a| [0, 1, 2, 3].map(|b| racks[&id(a)] == racks[&id(b)]))
    };
    for number in 0..6 * 6 * 6 * 6 {
        let choice = [1, 6, 36, 216].map(|it| number / it % 6);
        let expected = pairs(choice, [0, 1, 2, 3], false);
        for order in [[3, 2, 1, 0], [2, 0, 3, 1]] {
            assert_eq!(pairs(choice, order, true), expected, "{choice:?}");
        }
    }
}
