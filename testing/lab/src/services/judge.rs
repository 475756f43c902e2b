//! One PE's whole table, against which every route is checked as it comes.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use hdrhistogram::Histogram;

use super::script::Script;
use super::wire::{Nlri, Update};
use super::workload::{ASKER, Block, Change, Workload};
use crate::report::Violation;

/// In an entry of the table. The other bits are the earliest version that explains what the PE has read.
const IS_HELD: u8 = 0x80;
/// A thread reports no more in one phase.
const MOST_VIOLATIONS: usize = 3;

/// What some PEs have seen in one phase.
pub(super) struct Findings {
    pub(super) violations: Vec<Violation>,
    pub(super) advertisements: u64,
    pub(super) repeats: u64,
    pub(super) needless_withdrawals: u64,
    pub(super) sessions_lost: usize,
    pub(super) longest_silence: Duration,
    /// For each PE, when its last route came. It ends with the last PE that got one.
    pub(super) last_routes: Vec<Duration>,
    /// Of all timed changes, and of those that were due in `around_fault`.
    pub(super) delays_us: [Histogram<u64>; 2],
    around_fault: Range<Duration>,
    /// Equal samples that are yet to be recorded: when they were due, when they came, and how many they are.
    run: (Duration, Duration, u64),
}

impl Findings {
    pub(super) fn new(around_fault: Range<Duration>) -> Findings {
        Findings {
            violations: Vec::new(),
            advertisements: 0,
            repeats: 0,
            needless_withdrawals: 0,
            sessions_lost: 0,
            longest_silence: Duration::ZERO,
            last_routes: Vec::new(),
            delays_us: [(); 2].map(|()| Histogram::new(3).expect("three digits are allowed")),
            around_fault,
            run: Default::default(),
        }
    }

    pub(super) fn has_fault(&self) -> bool {
        !self.around_fault.is_empty()
    }

    #[cold]
    pub(super) fn violate(&mut self, promise: &str, detail: impl FnOnce() -> String) {
        if self.violations.len() < MOST_VIOLATIONS {
            self.violations.push(Violation::new(promise, detail()));
        }
    }

    #[inline]
    fn sample(&mut self, due: Duration, now: Duration) {
        if (due, now) != (self.run.0, self.run.1) {
            self.record_run();
            self.run = (due, now, 0);
        }
        self.run.2 += 1;
    }

    #[inline]
    fn note_route(&mut self, pe: usize, at: Duration) {
        if self.last_routes.len() <= pe {
            self.last_routes.resize(pe + 1, Duration::ZERO);
        }
        self.last_routes[pe] = self.last_routes[pe].max(at);
    }

    fn record_run(&mut self) {
        let (due, came, count) = std::mem::take(&mut self.run);
        let kinds = if count == 0 {
            0
        } else {
            1 + usize::from(self.around_fault.contains(&due))
        };
        for delays in &mut self.delays_us[..kinds] {
            _ = delays.record_n(came.saturating_sub(due).as_micros() as u64, count);
        }
    }

    pub(super) fn merge(&mut self, mut other: Findings) {
        other.record_run();
        self.violations.extend(other.violations);
        self.advertisements += other.advertisements;
        self.repeats += other.repeats;
        self.needless_withdrawals += other.needless_withdrawals;
        self.sessions_lost += other.sessions_lost;
        self.longest_silence = self.longest_silence.max(other.longest_silence);
        for (pe, at) in other.last_routes.into_iter().enumerate() {
            self.note_route(pe, at);
        }
        (self.delays_us.iter_mut().zip(other.delays_us)).for_each(|(all, more)| *all += more);
    }
}

/// A path as it is sent: the digest of its attributes, its MED and its label.
type Shown = (u64, u32, u32);

/// A block as one PE sees it in one phase.
#[derive(Clone, Copy)]
struct Sight<'a> {
    block: &'a Block,
    pe: usize,
    is_wanted: bool,
    /// That of the phase's last change.
    last_version: usize,
    /// Its routes differ only in their labels, and none is timed.
    is_uniform: bool,
}

/// A route of a uniform block that was right. The next of the same list fares alike if it has the same entry, and its label the same version.
#[derive(Clone, Copy)]
struct Precedent {
    /// The old one and the new.
    entries: [u8; 2],
    /// What the version adds to a label, unless they are withdrawn.
    label: Option<u32>,
}

impl Precedent {
    /// Takes all such routes off the start of a list, and returns their number. This is most of the lab's work.
    fn follow(self, block: &Block, list: &mut &[u8], table: &mut [u8]) -> usize {
        let ([old, new], first) = (self.entries, block.label(0, 0));
        let step = block.label(1, 0) - first;
        Nlri::take_while(block.name, list, self.label.is_none(), |route, label| {
            let is_right = |&it: &u32| label == it.wrapping_add(first + step * u32::from(route));
            let entry = table
                .get_mut(usize::from(route))
                .filter(|it| **it == old && self.label.as_ref().is_none_or(is_right));
            entry.map(|it| *it = new).is_some()
        })
    }
}

impl Sight<'_> {
    /// The best path after so many changes, unless it is the PE's own.
    #[inline]
    fn path(&self, route: u8, version: usize) -> Option<Shown> {
        let block = self.block;
        let (pe, attributes, [med, label]) = match block.state(route, version) {
            Some(state) => (block.pe, &block.attributes, state),
            None => block.backup.as_ref().map(|it| (it.0, &it.1, [0; 2]))?,
        };
        (pe != self.pe).then(|| (attributes.digest, med, block.label(route, label)))
    }

    #[inline]
    fn due(&self, route: u8, version: usize) -> Option<Shown> {
        self.path(route, version).filter(|_| self.is_wanted)
    }

    #[inline]
    fn held(&self, route: u8, entry: u8) -> Option<Shown> {
        (entry & IS_HELD != 0).then(|| self.path(route, (entry & !IS_HELD).into()))?
    }
}

pub(super) struct Judge<'a> {
    workload: &'a Workload,
    script: &'a Script,
    pe: usize,
    table: Vec<u8>,
    /// So many routes are not as the phase must leave them.
    pub(super) wrong: usize,
    last: Option<Sight<'a>>,
}

impl<'a> Judge<'a> {
    pub(super) fn new(workload: &'a Workload, script: &'a Script, pe: usize) -> Judge<'a> {
        let table = vec![0; workload.routes()];
        let mut judge = Judge {
            workload,
            script,
            pe,
            table,
            wrong: 0,
            last: None,
        };
        judge.begin(script, workload.blocks.iter());
        judge
    }

    /// Begins a phase in which only these blocks can differ.
    pub(super) fn begin(&mut self, script: &'a Script, blocks: impl Iterator<Item = &'a Block>) {
        (self.script, self.last) = (script, None);
        self.wrong = blocks.map(|it| self.wrong_routes(it).count()).sum();
    }

    fn wrong_routes(&self, block: &'a Block) -> impl Iterator<Item = u8> {
        let may_hold = self.workload.pes[self.pe].wants(block, Some(self.workload.added_vpn));
        may_hold
            .then(|| self.sight(block))
            .into_iter()
            .flat_map(|sight| {
                let routes = (0..=u8::MAX).zip(&self.table[sight.block.routes.clone()]);
                routes.filter_map(move |(it, &entry)| {
                    (sight.held(it, entry) != sight.due(it, sight.last_version)).then_some(it)
                })
            })
    }

    /// Names one of the routes that are wrong.
    pub(super) fn example(&self) -> Option<String> {
        self.workload.blocks.iter().find_map(|block| {
            let route = self.wrong_routes(block).next()?;
            let entry = self.table[block.routes.start + usize::from(route)];
            Some(format!(
                "route {route} of {:x?}, whose entry is {entry:#x}",
                block.name
            ))
        })
    }

    fn sight(&self, block: &'a Block) -> Sight<'a> {
        let more =
            (self.pe == ASKER && self.script.has_added_target).then_some(self.workload.added_vpn);
        let is_plain = |it: &Change| {
            it.routes.start == 0
                && usize::from(it.routes.end) >= block.routes.len()
                && it.due.is_none()
        };
        Sight {
            block,
            is_uniform: block.moves_to.is_none()
                && !self.script.changes_target
                && block
                    .log
                    .iter()
                    .take_while(|it| it.phase <= self.script.number)
                    .all(is_plain),
            pe: self.pe,
            is_wanted: self.workload.pes[self.pe].wants(block, more),
            last_version: block
                .log
                .partition_point(|it| it.phase <= self.script.number),
        }
    }

    /// Takes an UPDATE that has come so long after the phase began. Fails if it has a route that nobody announced.
    pub(super) fn read(
        &mut self,
        update: &Update<'_>,
        now: Duration,
        findings: &mut Findings,
    ) -> Result<()> {
        for (lists, is_withdrawn) in [(update.withdrawn, true), (update.announced, false)] {
            for (family, mut list) in lists {
                while !list.is_empty() {
                    let Nlri { name, route, label } = Nlri::take(family, &mut list, is_withdrawn)?;
                    if self.last.is_none_or(|it| it.block.name != name) {
                        let block = self.workload.by_name.get(&name);
                        self.last = block.map(|&it| self.sight(&self.workload.blocks[it]));
                    }
                    let Some(sight) = self
                        .last
                        .filter(|it| usize::from(route) < it.block.routes.len())
                    else {
                        bail!("nobody has route {route} of {name:x?}");
                    };
                    let (block, wrong) = (sight.block, self.wrong);
                    let at = block.routes.start + usize::from(route);
                    let (entry, read) = (
                        self.table[at],
                        (!is_withdrawn).then_some((update.digest, update.med, label)),
                    );
                    self.take(sight, route, read, now, findings);
                    if sight.is_uniform && self.table[at] != entry {
                        let precedent = Precedent {
                            entries: [entry, self.table[at]],
                            label: read.map(|_| label.wrapping_sub(block.label(route, 0))),
                        };
                        let count = precedent.follow(
                            block,
                            &mut list,
                            &mut self.table[block.routes.clone()],
                        );
                        findings.advertisements += count as u64;
                        self.wrong = self.wrong * (count + 1) - wrong * count;
                    }
                }
            }
        }
        Ok(())
    }

    fn take(
        &mut self,
        sight: Sight<'a>,
        route: u8,
        read: Option<Shown>,
        now: Duration,
        findings: &mut Findings,
    ) {
        let (block, at) = (sight.block, sight.block.routes.start + usize::from(route));
        let (held, due) = (
            sight.held(route, self.table[at]),
            sight.due(route, sight.last_version),
        );
        let address = self.workload.pes[self.pe].address;
        let tell = |what: &str| {
            format!(
                "{address} got {what}: route {route} of {:x?}, {read:x?} after {held:x?}",
                block.name
            )
        };
        findings.advertisements += 1;
        findings.note_route(self.pe, now);
        if read == held {
            *read.map_or(&mut findings.needless_withdrawals, |_| {
                &mut findings.repeats
            }) += 1;
            return findings.violate("P1", || tell("what it held already"));
        }
        let was = usize::from(self.table[at] & !IS_HELD);
        let Some(version) = (was..=sight.last_version).find(|&it| sight.due(route, it) == read)
        else {
            return match read {
                None => findings.violate("P2", || tell("a withdrawal of a route that it is due")),
                Some(_) if !sight.is_wanted => {
                    findings.violate("P3", || tell("a route outside its targets"))
                }
                Some(_) => findings.violate("P4", || tell("a path that is older, or never was")),
            };
        };
        for change in block.log[was..version]
            .iter()
            .filter(|it| it.phase == self.script.number)
        {
            if let Some(due) = change.due.filter(|_| change.routes.contains(&route.into())) {
                findings.sample(due, now);
            }
        }
        if self.script.changes_target {
            findings.sample(Duration::ZERO, now);
        }
        self.table[at] = version as u8 | if read.is_some() { IS_HELD } else { 0 };
        self.wrong = self.wrong + usize::from(read != due) - usize::from(held != due);
        if let (None, Some(new)) = (read, block.moves_to) {
            let new = self.sight(&self.workload.blocks[new]);
            let entry = self.table[new.block.routes.start + usize::from(route)];
            if new.due(route, new.last_version).is_some() && entry & IS_HELD == 0 {
                findings.violate("I8", || {
                    tell("a moved MAC's withdrawal before its new route")
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::{script::Action, wire::VPNV4, workload::HUB};
    use super::*;

    #[test]
    fn each_check_can_fail() {
        let mut workload = Workload::new(Default::default(), 0.02, 1);
        let first = Script::draw(&mut workload, None, Action::Connect, 0.0);
        let second = Script::draw(&mut workload, Some(&first), Action::Relabel, 0.0);
        let [wanted, other] = [true, false].map(|is_wanted| {
            let mut plain = workload
                .blocks
                .iter()
                .filter(|it| it.pe == HUB && it.backup.is_none());
            plain
                .find(|it| workload.pes[5].wants(it, None) == is_wanted)
                .unwrap()
        });
        // Each message is the version of a label, or a withdrawal.
        let promises = |block: &Block, messages: &[Option<u32>]| {
            let (mut judge, mut findings) = (
                Judge::new(&workload, &second, 5),
                Findings::new(Range::default()),
            );
            for message in messages {
                let (nlri, digest) = (block.nlri(0, message.unwrap_or(0)), block.attributes.digest);
                let mut update = Update {
                    med: 1,
                    digest,
                    ..Update::default()
                };
                message.map_or(&mut update.withdrawn, |_| &mut update.announced)[1] =
                    (VPNV4, &nlri);
                judge.read(&update, Duration::ZERO, &mut findings).unwrap();
            }
            Vec::from_iter(findings.violations.into_iter().map(|it| it.promise)).join(" ")
        };
        assert_eq!(promises(wanted, &[Some(0), Some(2)]), "");
        assert_eq!(promises(wanted, &[None, Some(2), Some(2)]), "P1 P1");
        assert_eq!(promises(wanted, &[Some(2), None]), "P2");
        assert_eq!(promises(other, &[Some(0)]), "P3");
        assert_eq!(promises(wanted, &[Some(2), Some(0), Some(3)]), "P4 P4");

        // A right route vouches neither for another's label, nor for its own repeat.
        let list = [(0, 0), (1, 0), (2, 1), (1, 0)]
            .map(|it| wanted.nlri(it.0, it.1))
            .concat();
        let mut update = Update {
            med: 1,
            digest: wanted.attributes.digest,
            ..Update::default()
        };
        update.announced[1] = (VPNV4, &list);
        let (mut judge, mut findings) = (
            Judge::new(&workload, &first, 5),
            Findings::new(Range::default()),
        );
        judge.read(&update, Duration::ZERO, &mut findings).unwrap();
        assert!(
            findings
                .violations
                .iter()
                .map(|it| &it.promise)
                .eq(["P4", "P1"])
        );
    }
}
