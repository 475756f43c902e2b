use std::net::IpAddr;

use config::Config;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::cost::LONE_FALL_S;
use super::*;

const PE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 1));
/// In place of a metric.
const LOST: u32 = 0;
const EMPTY: u32 = 1;
const DEAD: u32 = 2;
const NO_RTT: u32 = 3;

pub(super) struct Writer {
    pub(super) learner: KernelLearner,
    pub(super) log: RoasAndCosts,
    cluster: Cluster,
    pub(super) now: Duration,
}

pub(super) fn loopback(number: usize) -> IpAddr {
    std::net::Ipv4Addr::from_bits(10 << 24 | number as u32).into()
}

impl Writer {
    fn new() -> Writer {
        Writer::of(3)
    }

    pub(super) fn of(nodes: usize) -> Writer {
        let nodes = (0..nodes).map(|n| format!("{{ name = 'n{n}', address = '10.1.0.{n}:1' }},"));
        let config = Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
            steering.interface = 'eth0'
            igp = {{ kernel_table = 254, track = ['10.0.0.0/16'] }}
            node = [{}]",
            String::from_iter(nodes)
        ));
        Writer {
            learner: KernelLearner::default(),
            log: RoasAndCosts::default(),
            now: Duration::from_secs(1_800_000_000),
            cluster: Cluster {
                config: config.unwrap().into(),
                version: rib::PolicyVersion(1),
                has_reached_config: true,
                link_state_changes: 0,
                producers: Vec::new(),
            },
        }
    }

    /// One round of reads.
    pub(super) fn reads(&mut self, tables: &[Option<KernelRoutes>]) {
        let answer = |(node, routes): (_, &Option<_>)| (format!("n{node}"), routes.clone().map(Ok));
        self.hears(tables.iter().enumerate().map(answer).collect());
    }

    fn hears(&mut self, answers: KernelAnswers) {
        let update = (self.learner).update(answers, &self.cluster, &self.log, self.now);
        update.inspect(|update| update.apply(&mut self.log));
    }

    /// None if it is unreachable.
    pub(super) fn cost(&self, next_hop: IpAddr) -> Option<u32> {
        let config = &self.cluster.config;
        let cost = self.log.cost(&config.locations[0], next_hop);
        self.log.resolve(config, next_hop).1.then_some(cost)
    }

    /// The PE's cost, once several reads have found these metrics for it.
    fn sees<const NODES: usize>(&mut self, metrics: [u32; NODES]) -> Option<u32> {
        let tables = metrics.map(|metric| {
            let other = (loopback(2).into(), KernelMetric::Rtt(5));
            Some(match metric {
                DEAD => return None,
                EMPTY => [].into(),
                LOST => [other].into(),
                NO_RTT => [other, (PE.into(), KernelMetric::Priority(4))].into(),
                _ => [other, (PE.into(), KernelMetric::Rtt(metric))].into(),
            })
        });
        (0..=CALM_READS).for_each(|_| self.reads(&tables));
        self.cost(PE)
    }

    /// The same, for a new writer after so many seconds.
    fn sees_after(&mut self, seconds: u64, metrics: [u32; 3]) -> Option<u32> {
        self.sees(metrics);
        self.learner = KernelLearner::default();
        self.now += Duration::from_secs(seconds);
        self.sees(metrics)
    }

    fn frozen(&self) -> Option<&str> {
        self.log.cost_summary()?.frozen.as_deref()
    }
}

#[test]
fn no_fault_of_one_node_changes_a_cost_and_a_change_of_the_igp_does() {
    let (rng, mut writer) = (&mut StdRng::seed_from_u64(1), Writer::new());
    let mut metrics = [10, 20, 30];
    for _ in 0..500 {
        let nearest = metrics.into_iter().min();
        assert_eq!(writer.sees(metrics), nearest);
        let (mut faulty, node) = (metrics, rng.random_range(0..3));
        for _ in 0..3 {
            faulty[node] = [LOST, EMPTY, DEAD, metrics[node] + 50][rng.random_range(0..4)];
            assert_eq!(writer.sees(faulty), nearest, "{metrics:?} {faulty:?}");
        }
        assert_eq!(writer.sees(metrics), nearest);
        let added = rng.random_range(0..40);
        metrics = [10, 20, 30].map(|metric| metric + added);
    }
}

#[test]
fn a_dead_pe_is_lost_although_one_table_is_stale_and_no_tables_change_nothing() {
    let mut writer = Writer::new();
    assert_eq!(writer.sees([10, 20, 30]), Some(10));
    assert_eq!(writer.sees([EMPTY; 3]), Some(10));
    assert!(writer.log.cost_summary().unwrap().frozen.is_some());
    assert_eq!(writer.sees([10, LOST, LOST]), None);
    assert_eq!(writer.sees([DEAD, 20, LOST]), Some(20));
}

#[test]
fn bug_2403_an_old_rise_far_away_is_no_witness_for_a_fault_of_the_nearest_node() {
    let mut writer = Writer::new();
    writer.sees([10, 20, 30]);
    writer.sees([10, 20, 31]);
    writer.now += Duration::from_secs(CONVERGENCE_S);
    for fault in [LOST, 60] {
        assert_eq!(writer.sees([fault, 20, 31]), Some(10));
    }
    writer.now += Duration::from_secs(CONVERGENCE_S);
    assert_eq!(writer.sees([60, 25, 31]), Some(25), "a held rise stays one");
    writer.sees([60, 25, 40]);
    assert_eq!(writer.sees([60, 34, 40]), Some(34), "the far node is first");
}

#[test]
fn bug_2402_saved_costs_stay_until_half_of_the_nodes_have_routes() {
    let mut writer = Writer::new();
    writer.sees([10, 20, 30]);
    let mut saved = writer.log.cost_table().unwrap();
    saved.extent = Extent::Restored;
    let mut writer = Writer::new();
    writer.log.set_costs(saved);
    assert_eq!(writer.sees([EMPTY; 3]), Some(10));
    assert_eq!(writer.sees([LOST, EMPTY, EMPTY]), Some(10));
    assert_eq!(writer.sees([LOST, LOST, EMPTY]), None);
}

#[test]
fn bug_3161_a_rise_counts_under_a_new_writer_whose_forerunner_is_dead() {
    let mut writer = Writer::new();
    writer.sees([115, 120, 130]);
    writer.learner = KernelLearner::default();
    assert_eq!(writer.sees([DEAD, 120, 130]), Some(115));
    assert_eq!(writer.sees([DEAD, 225, 235]), Some(225));
    assert_eq!(writer.sees([215, 225, 235]), Some(215));
}

#[test]
fn bug_3161_one_nodes_low_metric_counts_only_if_it_lasts() {
    let mut writer = Writer::new();
    assert_eq!(writer.sees_after(99, [NO_RTT, 50, 60]), Some(50));
    assert_eq!(writer.sees([40, 50, 60]), Some(40));
    assert_eq!(writer.sees_after(99, [NO_RTT, 50, 60]), Some(40));
    assert_eq!(writer.sees_after(LONE_FALL_S - 1, [40, 50, 7]), Some(40));
    assert_eq!(writer.sees_after(99, [40, 50, 60]), Some(40));
    assert_eq!(writer.sees_after(LONE_FALL_S, [40, 50, 7]), Some(7));
}

#[test]
fn bug_3400_a_dead_pe_is_lost_while_the_table_grows_or_shrinks() {
    for (step, is_new_writer) in [(1, false), (1, true), (-1, false), (-1, true), (200, false)] {
        let mut writer = Writer::new();
        let table = |read: isize, first| {
            let others = first..(100 + step * read) as usize;
            vec![
                Some(
                    others
                        .map(|n| (loopback(n).into(), KernelMetric::Rtt(5)))
                        .collect()
                );
                3
            ]
        };
        (0..12).for_each(|read| writer.reads(&table(read, 1)));
        assert_eq!(writer.cost(PE), Some(5));
        if is_new_writer {
            writer.learner = KernelLearner::default();
        }
        (0..=CALM_READS as isize).for_each(|read| writer.reads(&table(12 + read, 2)));
        assert_eq!(writer.cost(PE), None, "{step} {is_new_writer}");
    }
}

#[test]
fn bug_3401_a_removed_nodes_metric_counts_no_more() {
    let mut writer = Writer::new();
    assert_eq!(writer.sees([40, 40, 10]), Some(10));
    writer.cluster.config = Writer::of(2).cluster.config;
    assert_eq!(writer.sees([40, 40]), Some(40));
}

#[test]
fn bug_3402_a_rise_that_spares_the_nearest_node_changes_no_cost() {
    let mut writer = Writer::new();
    writer.sees([10, 20, 20]);
    for nearest in [10, 500, 10] {
        assert_eq!(writer.sees_after(99, [nearest, 500, 500]), Some(10));
    }
}

#[test]
fn bug_3403_the_failure_of_a_link_that_came_up_late_changes_no_cost() {
    let mut writer = Writer::new();
    writer.sees_after(99, [40, 40, 40]);
    assert_eq!(writer.sees_after(LONE_FALL_S, [10, 40, 40]), Some(10));
    assert_eq!(writer.sees_after(99, [40, 40, 40]), Some(10));
}

#[test]
fn bug_3162_a_new_writer_holds_the_rise_that_the_last_one_held() {
    for first in [10, 40] {
        let mut writer = Writer::new();
        writer.sees([first, 40, 40]);
        assert_eq!(writer.sees_after(LONE_FALL_S, [10, 40, 40]), Some(10));
        assert_eq!(writer.sees_after(99, [40, 40, 40]), Some(10));
    }
}

#[test]
fn a_silent_majority_or_a_refused_table_keeps_the_costs_and_says_why() {
    let mut writer = Writer::new();
    writer.sees([10, 20, 30]);
    assert_eq!(writer.sees([LOST, DEAD, DEAD]), Some(10));
    assert!(writer.frozen().unwrap().contains("in time"));
    // Bug 3171.
    writer.hears([("n0".into(), Some(Err("too many".into())))].into());
    assert!(writer.frozen().unwrap().ends_with("too many"));
}

#[test]
fn bug_3160_the_first_routes_after_an_outage_are_not_the_igp_for_a_while() {
    let table = |size| (0..size).map(|n| (loopback(n).into(), KernelMetric::Rtt(5)));
    let mut writer = Writer::new();
    writer.reads(&vec![Some(table(9).collect()); 3]);
    writer.reads(&vec![Some(KernelRoutes::new()); 3]);
    for second in 0..=RETURN_TIME_S {
        writer.learner = KernelLearner::default();
        (0..=CALM_READS).for_each(|_| writer.reads(&vec![Some(table(1).collect()); 3]));
        writer.now += Duration::from_secs(1);
        assert!(second == RETURN_TIME_S || writer.cost(PE).is_some());
    }
    assert_eq!((writer.cost(PE), writer.frozen()), (None, None));
}
