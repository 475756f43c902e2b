//! Draws the runs of the search. Most of a run is about one prefix and one client, or its deeds would seldom meet.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::rules::{CLIENTS, Edit, Import, PREFIXES, Rules, SOURCES};
use super::{ALL, Step, Step::*, round};

struct Author {
    rng: StdRng,
    has_faults: bool,
    prefix: usize,
    /// Those of the last change that has been drawn.
    rules: Rules,
}

impl Author {
    fn below(&mut self, limit: usize) -> usize {
        self.rng.random_range(0..limit)
    }

    fn client(&mut self) -> usize {
        self.below(2 * CLIENTS).saturating_sub(CLIENTS)
    }

    fn edit(&mut self) -> Vec<Edit> {
        let (source, client) = (self.below(SOURCES), self.client());
        let import = match self.rules.import[source] {
            Import::Accept => [Import::Reject, Import::Reject, Import::Prefer][self.below(3)],
            Import::Reject | Import::Prefer => Import::Accept,
        };
        let import = Edit::Import(source, import);
        let is_hidden = self.rules.hidden[client][source];
        let export = [Edit::Hide, Edit::Show][usize::from(is_hidden)](client, source);
        match self.below(16) {
            0..4 => vec![import],
            4..7 => vec![export],
            // Among these, a filter moves from export to import or back.
            7..9 => vec![import, export],
            9..13 => vec![[Edit::Disable, Edit::Enable]
                [usize::from(self.rules.disabled[source])](
                source
            )],
            13 => vec![[Edit::Close, Edit::Open]
                [usize::from(self.rules.closed[client])](
                client
            )],
            14 => vec![Edit::ToggleNextHop],
            _ => vec![Edit::LowerLimits],
        }
    }

    fn edits(&mut self) -> Vec<Edit> {
        let all = Vec::from_iter((0..1 + self.below(3)).flat_map(|_| self.edit()));
        all.iter().for_each(|&it| self.rules.edit(it));
        all
    }

    fn route(&mut self) -> Step {
        let prefix = [self.prefix, self.below(PREFIXES)][usize::from(self.below(5) == 0)];
        Announce(self.below(SOURCES), prefix, 1 + self.below(4))
    }

    /// Something that a peer or the operator does.
    fn deed(&mut self) -> Step {
        let kinds = 16 + 4 * usize::from(self.has_faults);
        match (self.below(kinds), self.route()) {
            (0..3, Announce(source, prefix, _)) => Withdraw(source, prefix),
            (3 | 4, _) => End(self.below(SOURCES)),
            (11, _) => Refresh(self.below(SOURCES)),
            (5..9, _) => Apply(self.edits()),
            (9, _) => Connect(self.below(CLIENTS)),
            (10, _) => Stall(self.client(), self.below(3) > 0),
            (16 | 17, _) => ApplyAndCutOff(self.edits()),
            (18, _) => MoveShard(self.below(PREFIXES)),
            (19, _) => TakeOver(self.below(SOURCES)),
            (_, route) => route,
        }
    }

    /// A few rounds, in which each part is as slow as it likes.
    fn rounds(&mut self) -> Vec<Step> {
        let mut pace = || [1.0, 1.0, 1.0, 0.5, 0.0][self.below(5)];
        let (sources, reads, log) = ([(); SOURCES].map(|()| pace()), pace() * pace(), pace());
        let (evenness, mut steps) = ([1.0, 0.9, 0.7][self.below(3)], Vec::new());
        for _ in 0..[1, 2, 4, 8][self.below(4)] {
            steps.extend(round().into_iter().filter_map(|step| {
                let (pace, step) = match step {
                    Parse(it, _) if self.below(4) == 0 => (sources[it], Parse(it, self.below(2))),
                    Parse(it, _) => (sources[it], step),
                    Deliver(it, _) => (1.0, Deliver(it, [1, ALL, ALL, ALL][self.below(4)])),
                    AnswerReads(_) => (reads, step),
                    Commit => (log, step),
                    _ => (1.0, step),
                };
                self.rng.random_bool(pace * evenness).then_some(step)
            }));
            steps.extend((self.below(3) == 0).then_some(ConfirmElsewhere));
        }
        steps.truncate(steps.len().saturating_sub(self.below(round().len())));
        steps
    }

    fn draw(&mut self) -> (Vec<Edit>, Vec<Step>) {
        let mut first = self.edits();
        first.retain(|it| !matches!(it, Edit::Disable(_)) || self.below(3) == 0);
        self.rules = Rules::default();
        first.iter().for_each(|&it| self.rules.edit(it));
        let mut steps = Vec::from_iter((0..2 + self.below(5)).map(|_| self.route()));
        steps.push(Settle);
        steps.extend((0..CLIENTS).filter(|_| self.below(4) > 0).map(Connect));
        steps.push(Settle);
        for _ in 0..1 + self.below(4) {
            (0..1 + self.below(4)).for_each(|_| steps.push(self.deed()));
            (0..1 + self.below(2)).for_each(|_| steps.extend(self.rounds()));
            steps.extend((self.below(8) == 0).then_some(Settle));
        }
        (first, steps)
    }
}

/// The same with ranked decisions, and with a node that loses its tenure for some moves of a shard.
pub(super) fn draw_ranked(seed: u64) -> (Vec<Edit>, Vec<Step>) {
    let (mut first, mut steps) = draw(seed.is_multiple_of(2), seed);
    first.push(Edit::SendAll(seed as usize / 2 % 2));
    for step in steps.iter_mut().filter(|it| matches!(it, MoveShard(1..))) {
        *step = Rejoin;
    }
    (first, steps)
}

/// The same with a node that hands its shards over, and gets them back as their standby.
pub(super) fn draw_handovers(seed: u64) -> (Vec<Edit>, Vec<Step>) {
    let (first, mut steps) = draw(true, seed);
    let mut rng = StdRng::seed_from_u64(seed);
    for _ in 0..rng.random_range(1..8) {
        steps.insert(
            rng.random_range(0..steps.len()),
            HandOver(seed as usize % PREFIXES),
        );
    }
    (first, steps)
}

/// Any of these with floods, which begin well before the deeds so that shards have come to postpone.
pub(super) fn draw_floods(seed: u64) -> (Vec<Edit>, Vec<Step>) {
    let (first, steps) =
        [draw_ranked, draw_handovers, |it| draw(false, it)][seed as usize % 3](seed);
    let mut rng = StdRng::seed_from_u64(seed);
    let steps = steps.into_iter().flat_map(|step| {
        let flood = Flood(rng.random_range(0..SOURCES), rng.random_bool(0.8));
        let mut all = vec![step];
        if all[0] == Settle {
            let floods = || (0..SOURCES).map(|it| Flood(it, true));
            all.extend((0..3).flat_map(|_| floods().chain(round())));
        }
        all.extend(rng.random_bool(0.1).then_some(flood));
        all
    });
    (first, steps.collect())
}

/// The first configuration, and the steps.
pub(super) fn draw(has_faults: bool, seed: u64) -> (Vec<Edit>, Vec<Step>) {
    let mut author = Author {
        rng: StdRng::seed_from_u64(seed),
        has_faults,
        prefix: seed as usize % PREFIXES,
        rules: Rules::default(),
    };
    author.draw()
}
