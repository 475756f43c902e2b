//! The model under a quarantine: sources are held and released, nodes run ahead of the log, and shards
//! choose again. Runs are short, as later changes would mend what an earlier pass got wrong.

use std::{collections::BTreeMap, sync::Arc};

use guard::{Bug, Cost, Incident, Quarantine, Stage};
use rand::{Rng, seq::IndexedRandom};

use super::{Model, PEERS, seeds};
use crate::{
    Pulled,
    export::tests::{
        PREFIXES, joined, load, pull_one_chunk,
        world::{Flavour, Log, Node, Route, Rule, State, address},
    },
};

const MOST_HELD: usize = 3;

fn incident(source: u8) -> Incident {
    Incident {
        peer: address(source),
        prefix: None,
        stage: Stage::Parse,
        bug: Bug::Panic(String::new()),
        cost: Cost::QuarantinedPeer,
    }
}

struct Run {
    model: Model,
    quarantine: Quarantine,
    /// The sources that it holds, the oldest first.
    held: Vec<u8>,
    /// A release has peers sent much again, which hides what they lacked.
    has_releases: bool,
    /// For each node, whether some finding of its own waits for the log.
    is_ahead: [bool; 2],
    /// So many peers are not served, and will then find the passes that the others have had encoded.
    stalled: usize,
    /// The prefixes that were given a quarantined path.
    displaced: Vec<usize>,
}

impl Run {
    fn new(seed: u64) -> Run {
        let mut model = Model::new(seed, seed.is_multiple_of(5));
        model.log.has_quarantine = true;
        model.log.marks = model.rng.random_bool(0.3).then(Vec::new);
        let all = (0..model.prefixes).map(|n| (n, Some(Route::plain(n as u8 % PEERS, 0))));
        model.log.append(all);
        Run {
            model,
            quarantine: Quarantine::default(),
            held: Vec::new(),
            has_releases: seed.is_multiple_of(2),
            is_ahead: [false; 2],
            stalled: 0,
            displaced: Vec::new(),
        }
    }

    fn step(&mut self) {
        let model = &mut self.model;
        let n = model.rng.random_range(0..2);
        match model.rng.random_range(0..100) {
            0..8 if self.held.len() < MOST_HELD => self.hold(),
            8..14 if self.has_releases => self.release(),
            14..20 if self.has_releases && n == 0 => {
                let withdrawn = self.displaced.drain(..).map(|n| (n, None));
                model.log.append(BTreeMap::from_iter(withdrawn));
            }
            14..20 => self.choose_again(),
            20..32 => self.displace(),
            32..38 => {
                self.is_ahead[n] = !self.is_ahead[n] && model.rng.random_bool(0.7);
                self.stalled = 0;
            }
            38..54 => (model.nodes.iter_mut()).for_each(|it| it.follow(&model.log, usize::MAX)),
            54..74 => self.serve_all(),
            74..82 if model.has_seen_all(n) => {
                model.sweep(n, model.peers.len());
                while model.nodes[n].table.tidy() {}
            }
            _ => {
                for _ in 0..8 {
                    self.model.step();
                    // The step may have replaced a node.
                    self.tell_nodes();
                }
            }
        }
        self.tell_nodes();
    }

    fn tell_nodes(&mut self) {
        let known = Arc::new(self.quarantine.clone());
        for (node, is_ahead) in self.model.nodes.iter_mut().zip(self.is_ahead) {
            node.exporter.suspects().follow(&known, is_ahead);
        }
    }

    fn serve_all(&mut self) {
        let model = &mut self.model;
        (self.stalled..model.peers.len()).for_each(|peer| model.pull(peer as u8));
        (model.nodes.iter_mut()).for_each(|it| _ = it.exporter.work(&it.table));
    }

    fn hold(&mut self) {
        let source = self.model.rng.random_range(0..PEERS);
        self.quarantine.add(&incident(source));
        self.held.retain(|&it| it != source);
        self.held.push(source);
    }

    fn release(&mut self) {
        if !self.held.is_empty() {
            self.quarantine.release(address(self.held.remove(0)));
            self.stalled = *[0, 3, 3, 6].choose(&mut self.model.rng).unwrap();
        }
    }

    /// Has a shard that knows nothing of the quarantine yet choose paths of a source that it holds.
    fn displace(&mut self) {
        let model = &mut self.model;
        let Some(&source) = self.held.choose(&mut model.rng) else {
            return;
        };
        let version = model.log.last().0 as u32 * 8;
        let change = |_| {
            let flavours = [Flavour::Plain, Flavour::NoAdvertise];
            let route = Route {
                flavour: *flavours.choose(&mut model.rng).unwrap(),
                ..Route::plain(source, version)
            };
            (model.rng.random_range(0..model.prefixes), Some(route))
        };
        let changes: BTreeMap<_, _> = (0..3).map(change).collect();
        self.displaced.extend(changes.keys());
        model.log.append(changes);
    }

    /// Takes each decision with a quarantined path back to the last without one, or withdraws it.
    fn choose_again(&mut self) {
        let model = &mut self.model;
        let (log, rng) = (&mut model.log, &mut model.rng);
        let is_held = |state: &State| {
            (state.iter().flatten()).any(|(_, route)| self.held.contains(&route.source))
        };
        let mut changes = BTreeMap::new();
        for n in 0..model.prefixes {
            if log.earlier_state(n, 0).is_some_and(is_held) {
                let mut earlier = (1..).map_while(|back| log.earlier_state(n, back));
                let sound = earlier.find(|state| !is_held(state));
                let state = sound.filter(|_| rng.random_bool(0.8));
                changes.insert(n, state.cloned().unwrap_or_default());
            }
        }
        if !changes.is_empty() {
            log.append_ranked(changes);
        }
    }

    /// No peer is kept busy or waiting by a quarantine that lasts.
    fn assert_comes_to_rest(&mut self) {
        let Model {
            log, nodes, peers, ..
        } = &mut self.model;
        for (peer, owner) in peers {
            let node = &mut nodes[*owner];
            node.follow(log, usize::MAX);
            let rests = (0..10_000).any(|_| {
                let pulled = peer.pull(node, log, true);
                if pulled == Pulled::Later && !node.exporter.work(&node.table) {
                    node.exporter.trim([&peer.cursor].into_iter());
                }
                matches!(pulled, Pulled::UpToDate | Pulled::BehindHorizon)
            });
            assert!(rests, "{:?} never rests", peer.cursor);
        }
    }

    fn settle(mut self) {
        while self.model.copy.is_some() {
            self.model.copy_some();
        }
        self.is_ahead = [false; 2];
        self.tell_nodes();
        if self.model.rng.random_bool(0.25) {
            self.model.log.mark(self.model.log.last());
            self.assert_comes_to_rest();
        }
        match self.has_releases {
            true => (0..MOST_HELD).for_each(|_| self.release()),
            false => self.choose_again(),
        }
        self.tell_nodes();
        self.model.settle_among_gaps();
    }
}

/// The added seeds have a cached pass meet a release, or a plan dropped before it could cut. Both are rare.
#[test]
fn peers_come_to_rest_and_end_right_whatever_is_quarantined() {
    for seed in (0..25 * seeds()).chain([1252, 1360, 2390, 2930]) {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        let steps = run.model.rng.random_range(20..150);
        (0..steps).for_each(|_| run.step());
        run.settle();
    }
}

#[test]
fn so_they_do_if_their_rules_keep_changing_inside_passes() {
    for seed in (0..10 * seeds()).chain([4008]) {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        run.model.has_reports = true;
        for _ in 0..20 + seed % 10 * 15 {
            run.step();
            run.model.change_rules_inside_passes();
        }
        run.settle();
    }
}

/// The peer checks that it keeps a path. The rest of the pass would take it to have the one that was withheld.
#[test]
fn a_release_in_the_middle_of_a_pass_takes_no_last_path_from_a_peer_with_path_ids() {
    let (mut log, mut node) = load(Log::of_one_table(), 20);
    let mut peer = joined(12, Rule::All, &mut node, &log);
    log.has_quarantine = true;
    let decide = |node: &mut Node, log: &mut Log, paths: &[(u8, u8)]| {
        let path = |n, &(id, source): &_| (id, Route::plain(source, n as u32 % 20));
        let ranking = |n| Vec::from_iter(paths.iter().map(|it| path(n, it)));
        log.append_ranked((0..PREFIXES).map(|n| (n, [(); 3].map(|()| ranking(n)))));
        node.follow(log, 1);
    };
    decide(&mut node, &mut log, &[(1, 2)]);
    peer.drain(&mut node, &log);
    let mut quarantine = Quarantine::default();
    quarantine.add(&incident(7));
    (node.exporter.suspects()).follow(&Arc::new(quarantine.clone()), false);
    decide(&mut node, &mut log, &[(2, 3), (1, 7)]);
    while peer.cursor.reached() < log.last() {
        pull_one_chunk(&mut peer, &mut node, &log);
    }
    decide(&mut node, &mut log, &[(2, 3)]);
    pull_one_chunk(&mut peer, &mut node, &log);
    assert!(peer.cursor.is_inside_a_pass());
    quarantine.release(address(7));
    (node.exporter.suspects()).follow(&Arc::new(quarantine), false);
    peer.drain(&mut node, &log);
}
