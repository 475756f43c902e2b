//! Draws histories. Most that are drawn blindly never come near a gap, so these aim for one.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

/// Each source's ranks and whether they are hidden, by prefix and path id.
type Sketch = [[[Option<(usize, bool)>; 2]; 2]; SOURCES];

/// Whether the eBGP peer would have a path to the first prefix.
fn shows(kind: Kind, sketch: &Sketch) -> bool {
    let each = (0..SOURCES).flat_map(|at| [0, 1].map(|id| (at, id)));
    let ranked = each.filter_map(|(at, id)| sketch[at][0][id].map(|it| (it.0, id, at, it.1)));
    let mut ranked = Vec::from_iter(ranked);
    ranked.sort_unstable();
    let mut sent = ranked.iter().take(1 + usize::from(kind.sends_path_ids));
    sent.any(|(.., is_hidden)| !is_hidden)
}

struct Author {
    kind: Kind,
    /// The eBGP peer always has a path to the first prefix, so that any withdrawal is a gap.
    is_unbroken: bool,
    hidden_share: f64,
    other_share: f64,
    sent: Sketch,
    /// Those of them that the source has not sent again since it restarted.
    stale: Sketch,
}

impl Author {
    fn new(kind: Kind, is_unbroken: bool, rng: &mut StdRng) -> Author {
        let mut sent = Sketch::default();
        sent[SOURCES - 1][0][0] = kind.has_floor.then_some((9, false));
        Author {
            kind,
            is_unbroken,
            hidden_share: rng.random_range(0.3..0.8),
            other_share: rng.random_range(-0.3..0.3_f64).max(0.0),
            sent,
            stale: Sketch::default(),
        }
    }

    fn send(&mut self, rng: &mut StdRng) -> Step {
        let kind = self.kind;
        let sources = usize::from(kind.is_endless)..SOURCES - usize::from(kind.has_floor);
        loop {
            let at = rng.random_range(sources.clone());
            let at = [at, sources.start][usize::from(kind.has_path_ids && rng.random_bool(0.3))];
            let prefix = usize::from(rng.random_bool(self.other_share));
            let id = usize::from(kind.has_path_ids && at == sources.start && rng.random());
            let (rank, is_hidden) = (rng.random_range(0..4), rng.random_bool(self.hidden_share));
            let mut after = self.sent;
            let had = after[at][prefix][id].replace((rank, is_hidden)).is_some();
            let change = if had && kind.has_faults && rng.random_bool(0.2) {
                after[at] = Default::default();
                End
            } else if had && kind.has_faults && rng.random_bool(0.3) {
                after[at] = self.sent[at];
                let stale = self.stale[at].as_flattened();
                let both = after[at].as_flattened_mut().iter_mut().zip(stale);
                both.filter(|it| it.1.is_some()).for_each(|it| *it.0 = None);
                [Marker, Restart][usize::from(after == self.sent)]
            } else if had && rng.random_bool(0.7) {
                after[at][prefix][id] = None;
                Withdraw(prefix, id)
            } else {
                [Plain, Hidden][usize::from(is_hidden)](prefix, id, rank)
            };
            if !self.is_unbroken || shows(kind, &after) {
                self.sent = after;
                match change {
                    End | Marker => self.stale[at] = Default::default(),
                    Restart => self.stale[at] = after[at],
                    _ => self.stale[at][prefix][id] = None,
                }
                return Send(at, change);
            }
        }
    }
}

pub(super) fn draw(kind: Kind, seed: u64) -> Vec<Step> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let drawn = match seed.is_multiple_of(2) || kind.is_endless {
        true => Some(draw_rounds(kind, rng)),
        false => std::iter::repeat_with(|| draw_barrier(kind, rng)).find_map(|it| it),
    };
    let mut steps = Vec::new();
    for step in drawn.unwrap() {
        if let Pull(client) = step {
            steps.extend((kind.is_slow && client == 0).then_some(Churn));
            while kind.has_markers && rng.random_bool(0.25) {
                steps.push([Refresh(client), Reconnect(client), Move][rng.random_range(0..3)]);
            }
        }
        steps.push(step);
    }
    steps
}

/// One barrier, at whose start and after whose end the shard wrongly sees no path for the eBGP peer.
/// Any mechanism can make a gap only then, and few runs of the other sort come to that.
fn draw_barrier(kind: Kind, rng: &mut StdRng) -> Option<Vec<Step>> {
    let mut author = Author::new(kind, true, rng);
    let mut steps = Vec::from_iter((0..rng.random_range(1..5)).map(|_| author.send(rng)));
    steps.push(Settle);
    let (mut seen, eagerness) = (author.sent, rng.random_range(-0.5..1.0_f64).max(0.0));
    let mut flush = |at: usize, author: &Author, steps: &mut Vec<Step>, rng: &mut StdRng| {
        seen[at] = author.sent[at];
        steps.push(Flush(at));
        steps.extend(rng.random_bool(eagerness).then_some(Decide(100)));
        steps.extend(rng.random_bool(eagerness).then_some(Commit));
        seen
    };
    (0..rng.random_range(2..5)).for_each(|_| steps.push(author.send(rng)));
    let early = (0..rng.random_range(1..4)).map(|_| {
        let at = rng.random_range(0..SOURCES);
        flush(at, &author, &mut steps, rng)
    });
    let mut last = early
        .fold(None, |_, it| Some(it))
        .filter(|it| !shows(kind, it))?;
    steps.extend([Commit, Commit, Decide(100), Commit, Pull(0), Report, Ask]);
    let mut nodes = Vec::from_iter(0..SOURCES);
    while !nodes.is_empty() {
        while rng.random_bool(0.4) {
            steps.push(author.send(rng));
        }
        let at = nodes.swap_remove(rng.random_range(0..nodes.len()));
        steps.push(Hear(at));
        last = flush(at, &author, &mut steps, rng);
    }
    for _ in 0..3 {
        while rng.random_bool(0.3) {
            steps.push(author.send(rng));
        }
        if rng.random_bool(0.4) {
            last = flush(rng.random_range(0..SOURCES), &author, &mut steps, rng);
        }
        let routes = [100, 0][usize::from(rng.random_bool(0.2))];
        steps.extend([Decide(routes), Commit]);
        steps.extend(rng.random_bool(0.5).then_some(Pull(0)));
    }
    steps.push(Pull(0));
    (!shows(kind, &last)).then_some(steps)
}

fn draw_rounds(kind: Kind, rng: &mut StdRng) -> Vec<Step> {
    let mut author = Author::new(kind, !kind.is_endless && rng.random(), rng);
    let mut send = |rng: &mut StdRng| author.send(rng);
    let mut steps = Vec::from_iter((0..rng.random_range(0..8)).map(|_| send(rng)));
    steps.push(Settle);
    // Some fair rounds, in which each channel is as late as it likes, with anything else in between.
    let noise = rng.random_range(0.0..0.5);
    let mut busy = Vec::new();
    for _ in 0..[rng.random_range(2..9), 1][usize::from(kind.is_endless)] {
        let mut nodes = Vec::from_iter(0..SOURCES);
        let early = (0..SOURCES).filter(|_| rng.random_bool(0.6));
        busy.extend(Vec::from_iter(early.map(Flush)));
        busy.extend([Decide(100), Commit, Report, Ask]);
        while !nodes.is_empty() {
            let at = nodes.swap_remove(rng.random_range(0..nodes.len()));
            busy.extend([Hear(at), Flush(at)]);
        }
        let turns = [rng.random_range(0..5), 3][usize::from(kind.is_endless)];
        (0..turns).for_each(|_| busy.extend([Decide(100), Commit]));
        busy.extend([Pull(0), Pull(1)]);
    }
    let mut bursts = Vec::from_iter(
        (0..rng.random_range(2..[20, 8][usize::from(kind.is_endless)])).map(|_| {
            let at = rng.random_range(0..busy.len());
            [at, 0][usize::from(rng.random_bool(0.25))]
        }),
    );
    for (at, step) in busy.into_iter().enumerate() {
        for _ in bursts.extract_if(.., |it| *it == at) {
            (0..rng.random_range(1..4)).for_each(|_| steps.push(send(rng)));
        }
        while rng.random_bool(noise) {
            let node = rng.random_range(0..SOURCES);
            steps.push(match rng.random_range(0..16) {
                0..4 => Deliver(node),
                4 => Hear(node),
                5..8 => Decide(node % 2 + 1),
                8 | 9 => Commit,
                10 => Pull(node % 2),
                11 => Report,
                12 => Ask,
                13 | 14 if kind.has_faults => [Read, Expire, Expire, Cool][node],
                _ => Commit,
            });
        }
        steps.push(step);
    }
    steps
}
