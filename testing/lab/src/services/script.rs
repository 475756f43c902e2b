//! What the PEs do in each phase. All of it is drawn before the first connects.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Deserialize;

use super::wire::{self, Attributes, Kind};
use super::workload::{ASKER, Change, HUB, What, Workload};

/// A version has seven bits in a PE's table, and some are kept for the phases after a burst.
const MOST_CHANGES: usize = 100;
/// Beside a flap, an urgent route changes so often and so many times.
const URGENT: (Duration, u32) = (Duration::from_millis(10), 200);

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Action {
    /// All PEs call, and send their memberships and routes.
    Connect,
    /// 80,000 changes a second at scale 1, four to an UPDATE: a new MED, a new label alone, or a withdrawal.
    Burst,
    /// The hub changes every label.
    Relabel,
    AddTarget,
    DropTarget,
    PeDies,
    PeReturns,
    /// MACs come under another RD. Once TCP has acknowledged that, their old PE withdraws them.
    MacMoves,
    /// The PEs with EVPN get a unicast table.
    Unicast,
    /// That flaps, and a segment with many MACs fails. Routes of types 1 and 4 and flowspec rules are timed.
    MassWithdraw,
}

pub(super) struct Order {
    pub(super) at: Duration,
    pub(super) pe: usize,
    pub(super) bytes: Vec<u8>,
    /// It follows once those bytes have been acknowledged.
    pub(super) then: Option<Box<Order>>,
}

/// One phase.
#[derive(Default)]
pub(super) struct Script {
    pub(super) number: usize,
    /// By time.
    pub(super) orders: Vec<Order>,
    /// A membership changes, and every route that follows is timed.
    pub(super) changes_target: bool,
    pub(super) has_added_target: bool,
    pub(super) is_hub_down: bool,
}

struct Author<'a> {
    workload: &'a mut Workload,
    script: Script,
    is_timed: bool,
}

impl Script {
    /// Draws the phase after `last`, and enters its changes in the workload.
    pub(super) fn draw(
        workload: &mut Workload,
        last: Option<&Script>,
        action: Action,
        seconds: f64,
    ) -> Script {
        let script = last.map_or_else(Script::default, |last| Script {
            number: last.number + 1,
            orders: Vec::new(),
            changes_target: false,
            ..*last
        });
        let is_timed = !matches!(
            action,
            Action::Connect | Action::Unicast | Action::MassWithdraw
        );
        let mut author = Author {
            workload,
            script,
            is_timed,
        };
        let of_hub = author.blocks(|_, pe| pe == HUB);
        match action {
            Action::Connect => author.connect(),
            Action::Burst => author.burst(seconds),
            Action::Relabel => author.change_all(&of_hub, What::Label),
            Action::AddTarget | Action::DropTarget => author.ask(action == Action::AddTarget),
            Action::PeDies => {
                author.change_all(&of_hub, What::Withdrawal);
                (author.script.orders, author.script.is_hub_down) = (Vec::new(), true);
            }
            Action::PeReturns => {
                author.change_all(&of_hub, What::Med);
                author.script.is_hub_down = false;
            }
            Action::MacMoves => author.move_macs(),
            Action::Unicast => {
                author.change_all(&author.blocks(|it, _| it == Kind::Unicast), What::Med)
            }
            Action::MassWithdraw => author.mass_withdraw(),
        }
        author.script
    }
}

impl Author<'_> {
    fn blocks(&self, is_meant: impl Fn(Kind, usize) -> bool) -> Vec<usize> {
        let all = self.workload.blocks.iter().enumerate();
        Vec::from_iter(all.filter_map(|(n, it)| is_meant(it.name.0, it.pe).then_some(n)))
    }

    fn send(&mut self, pe: usize, bytes: Vec<u8>) {
        let (at, then) = (Duration::ZERO, None);
        self.script.orders.push(Order {
            at,
            pe,
            bytes,
            then,
        });
    }

    /// Changes those of `routes` that the block has.
    fn change(&mut self, block: usize, what: What, routes: Range<u16>, at: Duration) -> Order {
        let (block, mut bytes) = (&mut self.workload.blocks[block], Vec::new());
        let routes = routes.start..routes.end.min(block.routes.len() as u16);
        block.log.push(Change {
            what,
            routes: routes.clone(),
            phase: self.script.number,
            due: self.is_timed.then_some(at),
        });
        let states =
            Vec::from_iter(routes.map(|it| (it as u8, block.state(it as u8, block.log.len()))));
        for alike in states.chunk_by(|a, b| a.1.map(|it| it[0]) == b.1.map(|it| it[0])) {
            let routes = Vec::from_iter(
                alike
                    .iter()
                    .map(|it| block.nlri(it.0, it.1.unwrap_or_default()[1])),
            );
            match alike[0].1 {
                Some([med, _]) => block.attributes.announce(med, &routes, &mut bytes),
                None => wire::withdraw(block.name.0.family(), &routes, &mut bytes),
            }
        }
        let (pe, then) = (block.pe, None);
        Order {
            at,
            pe,
            bytes,
            then,
        }
    }

    fn change_all(&mut self, blocks: &[usize], what: What) {
        for &block in blocks {
            let order = self.change(block, what, 0..256, Duration::ZERO);
            self.script.orders.push(order);
        }
    }

    /// The blocks that are announced from the start.
    fn services(&self) -> Vec<usize> {
        let mut blocks = self.blocks(|kind, _| kind != Kind::Unicast);
        blocks.retain(|&it| it == 0 || self.workload.blocks[it - 1].moves_to != Some(it));
        blocks
    }

    fn connect(&mut self) {
        for number in self.services() {
            self.change_all(&[number], What::Med);
            let (block, mut bytes) = (&self.workload.blocks[number], Vec::new());
            if let Some((pe, attributes)) = &block.backup {
                let routes =
                    Vec::from_iter((0..block.routes.len()).map(|it| block.nlri(it as u8, 0)));
                attributes.announce(0, &routes, &mut bytes);
                self.send(*pe, bytes);
            }
        }
    }

    /// Routes are picked evenly. One pick in ten repeats the last.
    fn burst(&mut self, seconds: f64) {
        let (mut blocks, rate) = (self.services(), 80_000.0 * self.workload.scale);
        blocks.retain(|&it| {
            let block = &self.workload.blocks[it];
            block.moves_to.is_none()
                && block.name.0 != Kind::Flowspec
                && !self.workload.dense.contains(&it)
        });
        let fours = |&it: &usize| {
            (0..self.workload.blocks[it].routes.len() as u16)
                .step_by(4)
                .map(move |at| (it, at))
        };
        let fours = Vec::from_iter(blocks.iter().flat_map(fours));
        let (mut done, mut pick) = (0, fours[0]);
        while (done as f64) < rate * seconds {
            let rng = &mut self.workload.rng;
            if rng.random_ratio(9, 10) {
                pick = *fours.choose(rng).expect("there are routes");
            }
            let what = match rng.random_range(0..10) {
                0..3 if self.workload.blocks[pick.0].name.0.has_label() => What::Label,
                8.. => What::Withdrawal,
                _ => What::Med,
            };
            let (block, first) = (&self.workload.blocks[pick.0], pick.1);
            let at = Duration::from_millis((done as f64 / rate * 1e3) as u64);
            done += (block.routes.len() - usize::from(first)).min(4);
            // A route goes only once in all bursts, so that a withdrawal names its version.
            let has_gone = |it: &Change| it.what == What::Withdrawal && it.routes.contains(&first);
            let what = if what == What::Withdrawal && block.log.iter().any(has_gone) {
                What::Med
            } else {
                what
            };
            if block.log.len() < MOST_CHANGES {
                let order = self.change(pick.0, what, first..first + 4, at);
                self.script.orders.push(order);
            }
        }
    }

    fn ask(&mut self, is_added: bool) {
        let routes = [wire::membership(
            self.workload.targets[self.workload.added_vpn],
        )];
        let (address, mut bytes) = (self.workload.pes[ASKER].address, Vec::new());
        match is_added {
            true => Attributes::new(wire::MEMBERSHIPS, address, 100, &[])
                .announce(0, &routes, &mut bytes),
            false => wire::withdraw(wire::MEMBERSHIPS, &routes, &mut bytes),
        }
        (self.script.changes_target, self.script.has_added_target) = (true, is_added);
        self.send(ASKER, bytes);
    }

    fn move_macs(&mut self) {
        for old in 0..self.workload.blocks.len() {
            if let Some(new) = self.workload.blocks[old].moves_to {
                let first = self.change(new, What::Med, 0..256, Duration::ZERO);
                let then = Some(Box::new(self.change(
                    old,
                    What::Withdrawal,
                    0..256,
                    Duration::ZERO,
                )));
                self.script.orders.push(Order { then, ..first });
            }
        }
    }

    fn mass_withdraw(&mut self) {
        let (unicast, mut macs) = (
            self.blocks(|it, _| it == Kind::Unicast),
            Vec::from_iter(self.workload.dense.clone()),
        );
        let segment = macs.pop();
        self.change_all(&unicast, What::Withdrawal);
        self.change_all(&unicast, What::Med);
        self.change_all(&macs, What::Withdrawal);
        self.is_timed = true;
        self.change_all(segment.as_slice(), What::Withdrawal);
        let kinds = [Kind::PerSegment, Kind::Segment, Kind::Flowspec];
        let mut each = kinds.map(|kind| self.blocks(|it, _| it == kind));
        each[0].retain(|&it| Some(it) != segment);
        for (n, blocks) in (1..=URGENT.1).zip(each.iter().cycle()) {
            let block = *blocks
                .choose(&mut self.workload.rng)
                .expect("there are some of each kind");
            let order = self.change(block, What::Med, 0..1, URGENT.0 * n);
            self.script.orders.push(order);
        }
    }
}
