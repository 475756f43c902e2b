//! Clients that know to which PE each prefix should lead. A withdrawal breaks I8, and a step away from that PE breaks P4.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use hdrhistogram::Histogram;
use reference::attributes::{number, take};
use rig::Rig;

use super::{ASN, BYSTANDER_NETWORK, FIRST_NETWORK, network, next_hop, open};
use crate::bgp;
use crate::raw_peer::{Call, Peer};
use crate::report::Propagation;
use crate::wait::eventually;

const NEXT_HOP_HEADER: [u8; 3] = [0x40, 3, 4];
const MED_HEADER: [u8; 3] = [0x80, 4, 4];

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Exit {
    None,
    First,
    Second,
}

struct Table {
    held: Vec<Exit>,
    due: Vec<Exit>,
    wrong: usize,
    right_since: Instant,
    checked: u64,
    bystander_us: Vec<u64>,
    timed_us: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Clients(Vec<(Peer, Arc<Mutex<Table>>)>);

impl Clients {
    /// Every second one is in 198.19.128.0/17. The first routes that it gets are due by `exits[1]`.
    pub(super) fn join(
        rig: &Rig,
        count: usize,
        prefixes: usize,
        exits: [Exit; 2],
    ) -> Result<Clients> {
        let client = |number: usize| {
            let host = (number as u32 % 2) << 15 | (256 + number as u32);
            let address = Ipv4Addr::from_bits(Ipv4Addr::new(198, 19, 0, 0).to_bits() + host);
            let exit = exits[number % 2];
            let table = Arc::new(Mutex::new(Table {
                held: vec![Exit::None; prefixes],
                due: vec![exit; prefixes],
                wrong: prefixes * usize::from(exit != Exit::None),
                right_since: *START,
                checked: 0,
                bystander_us: Vec::new(),
                timed_us: Vec::new(),
            }));
            let own = Arc::clone(&table);
            let skimmer = Box::new(move |update: &[u8]| lock(&own).read(update));
            let peer =
                Peer::open_with(rig, Call::new(address, ASN), &open(address), Some(skimmer))?;
            Ok((peer, table))
        };
        Ok(Clients((0..count).map(client).collect::<Result<_>>()?))
    }

    fn tables(&self) -> impl Iterator<Item = MutexGuard<'_, Table>> {
        self.0.iter().map(|it| lock(&it.1))
    }

    pub(super) fn stamp(&self, due: Instant) -> u32 {
        (due - *START).as_micros() as u32
    }

    /// Says where these prefixes lead from now on, for each half of the clients.
    pub(super) fn expect(&self, prefixes: Range<usize>, exits: [Exit; 2]) {
        for (mut table, exit) in self.tables().zip(exits.into_iter().cycle()) {
            let Table {
                held, due, wrong, ..
            } = &mut *table;
            let (held, due) = (&held[prefixes.clone()], &mut due[prefixes.clone()]);
            *wrong -= held.iter().zip(&*due).filter(|it| it.0 != it.1).count();
            *wrong += held.iter().filter(|&&it| it != exit).count();
            due.fill(exit);
        }
    }

    pub(super) fn converge(&self) -> Result<()> {
        let check_sessions = || self.0.iter().try_for_each(|it| it.0.check_alive());
        eventually(|| {
            let wrong: usize = self.tables().map(|it| it.wrong).sum();
            ensure!(
                wrong == 0 || check_sessions().is_err(),
                "{wrong} of the clients' routes are wrong"
            );
            Ok(())
        })?;
        check_sessions()
    }

    /// Makes a change, and notes how long it takes to reach each client that it concerns.
    pub(super) fn time(&self, change: impl FnOnce() -> Result<()>) -> Result<()> {
        let began = Instant::now();
        change().and_then(|()| self.converge())?;
        for mut table in self.tables().filter(|it| it.right_since > began) {
            let took = table.right_since - began;
            table.timed_us.push(took.as_micros() as u64);
        }
        Ok(())
    }

    /// Waits until some client has been sent one more route.
    pub(super) fn await_news(&self) -> Result<()> {
        let before = self.checked();
        eventually(|| {
            let is_over = self.tables().all(|it| it.wrong == 0);
            ensure!(self.checked() > before || is_over, "no route has changed");
            Ok(())
        })
    }

    pub(super) fn checked(&self) -> u64 {
        self.tables().map(|it| it.checked).sum()
    }

    /// Those of the changes that were [timed](Self::time), or else those of the third PE's.
    pub(super) fn take_delays(&self) -> Option<Propagation> {
        let ms =
            |all: &Histogram<u64>, percentile| all.value_at_percentile(percentile) as f64 / 1e3;
        let sum = |samples: fn(&mut Table) -> &mut Vec<u64>| {
            let (mut all, mut worst_client_p99_ms) = (Histogram::<u64>::new(3).ok()?, 0.0);
            for mut table in self.tables() {
                let mut own = Histogram::new(3).ok()?;
                samples(&mut table).drain(..).for_each(|it| own += it);
                worst_client_p99_ms = ms(&own, 99.0).max(worst_client_p99_ms);
                all += own;
            }
            (!all.is_empty()).then(|| Propagation {
                samples: all.len(),
                p50_ms: ms(&all, 50.0),
                p99_ms: ms(&all, 99.0),
                p999_ms: ms(&all, 99.9),
                max_ms: ms(&all, 100.0),
                worst_client_p99_ms,
                ..Propagation::default()
            })
        };
        let beside = sum(|it| &mut it.bystander_us);
        Some(Propagation {
            bystander_p99_ms: beside.as_ref().map(|it| it.p99_ms),
            ..sum(|it| &mut it.timed_us).or(beside)?
        })
    }
}

impl Table {
    fn read(&mut self, update: &[u8]) -> Result<()> {
        let announced = &mut &update[bgp::HEADER..];
        let mut field = || number(announced, 2).and_then(|len| take(announced, len as usize));
        let (withdrawn, attributes) = (field()?, field()?);
        ensure!(withdrawn.is_empty(), "{withdrawn:?} were withdrawn");
        let value = |header| {
            attributes
                .windows(7)
                .rev()
                .find_map(|it| it.strip_prefix(header))
        };
        let is_exit = |&it: &Exit| value(&NEXT_HOP_HEADER) == Some(&next_hop(it).octets());
        let exit = [Exit::First, Exit::Second].into_iter().find(is_exit);
        for prefix in announced.chunks(4) {
            let &[24, a, b, c] = prefix else {
                bail!("nobody has announced {prefix:?}");
            };
            if a == BYSTANDER_NETWORK {
                let due_us = u32::from_be_bytes(value(&MED_HEADER).context("no MED")?.try_into()?);
                (self.bystander_us).push(
                    (START.elapsed().as_micros() as u32)
                        .wrapping_sub(due_us)
                        .into(),
                );
                continue;
            }
            let number =
                (u32::from_be_bytes([a, b, c, 0]).wrapping_sub(FIRST_NETWORK) >> 8) as usize;
            let due = *self.due.get(number).context("an unknown prefix")?;
            let held = std::mem::replace(&mut self.held[number], due);
            ensure!(
                exit == Some(due) && held != due,
                "{}/24 was sent by {exit:?}, while it was held by {held:?} and due by {due:?}",
                network(number)
            );
            (self.wrong, self.checked) = (self.wrong - 1, self.checked + 1);
            if self.wrong == 0 {
                self.right_since = Instant::now();
            }
        }
        Ok(())
    }
}

fn lock(table: &Mutex<Table>) -> MutexGuard<'_, Table> {
    table
        .lock()
        .unwrap_or_else(std::sync::PoisonError::into_inner)
}
