//! Connections between nodes, as the program's links behave.
//!
//! Each direction is a queue, which begins at its sender's NIC. A cut holds it up; if the cut heals soon, the queue moves again after
//! a backoff, and otherwise each end gives the connection up in its own time. The news that a
//! connection has begun or ended travels in the same queue as its messages.
//!
//! The heartbeat lane's messages are datagrams. One that is lost, or meets a cut, is gone.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use cluster::Lane;

use super::nic::Nic;
use crate::time::{Dice, Time, micros, millis, seconds};

pub(crate) const LANES: [Lane; 5] = [
    Lane::Heartbeat,
    Lane::Log,
    Lane::Journal,
    Lane::Feed,
    Lane::Packets,
];
const SILENCE: Duration = seconds(2);
const FRAME_BYTES: usize = 1400;
const MISSED_AFTER: Duration = millis(60);

/// How often [`Links::tend`] is to be called.
pub(crate) const TEND_INTERVAL: Duration = millis(50);

#[derive(Debug)]
pub(crate) enum News {
    Up,
    Message(Bytes),
    Down,
}

/// What one node's packets to the others suffer.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Loss {
    /// All that fill a frame are lost, so a connection stops at its first long message.
    Large,
    /// The same, for those that it receives.
    LargeInward,
    /// All of its connection to this node on this lane, until another with other ports is made.
    Flow(usize, Lane),
    /// TCP resends each after 200 ms, and then waits twice as long each time.
    Percent(usize),
}

/// One direction of one lane between two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DataPath {
    pub(crate) from: usize,
    pub(crate) to: usize,
    pub(crate) lane: Lane,
}

impl DataPath {
    fn back(self) -> DataPath {
        let (from, to) = (self.to, self.from);
        DataPath { from, to, ..self }
    }
}

#[derive(Default)]
struct Pipe {
    queue: VecDeque<(Time, News)>,
    /// The sender has heard of this connection, and not yet of its end.
    open: bool,
    /// The connection is over, whether or not the ends know.
    broken: bool,
    /// Since when a cut has kept the queue from moving.
    held_since: Option<Time>,
    /// When the first datagram was lost to a cut, unless one has arrived since.
    dropped_since: Option<Time>,
}

pub(crate) struct Links {
    pipes: BTreeMap<DataPath, Pipe>,
    cuts: BTreeSet<(usize, usize)>,
    pub(crate) loss: Option<(usize, Loss)>,
    /// From one node to another, all packets that fill a frame are lost, as between two zones.
    pub(crate) small_mtu: BTreeSet<(usize, usize)>,
    /// No connection can be made for this way.
    pub(crate) refused: Option<DataPath>,
    /// A connection stands still until its lost packet has been resent, also if the loss has ended.
    resent_at: Time,
    latency: Duration,
    /// Added to every message's path, with no jitter.
    pub(crate) distance: Duration,
    pub(crate) nics: Vec<Nic>,
    /// When to call [`Links::arrive`], for the caller to take.
    pub(crate) due: Vec<(Time, DataPath)>,
}

impl Links {
    pub(crate) fn new(nodes: usize, latency: Duration) -> Self {
        let pairs = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
        let pairs = pairs.filter(|(from, to)| from != to);
        let data_paths = pairs.flat_map(|(from, to)| LANES.map(|lane| DataPath { from, to, lane }));
        let unconnected = || Pipe {
            broken: true,
            ..Pipe::default()
        };
        Self {
            pipes: data_paths
                .map(|data_path| (data_path, unconnected()))
                .collect(),
            cuts: BTreeSet::new(),
            loss: None,
            refused: None,
            small_mtu: BTreeSet::new(),
            resent_at: Time::ZERO,
            latency,
            distance: Duration::ZERO,
            nics: vec![Nic::default(); nodes],
            due: Vec::new(),
        }
    }

    fn pipe(&mut self, data_path: DataPath) -> &mut Pipe {
        self.pipes.get_mut(&data_path).expect("two different nodes")
    }

    fn push(&mut self, data_path: DataPath, news: News, now: Time, dice: &mut Dice) {
        // Now and then one connection lags far behind the others.
        let slowest = match dice.within(0..400) {
            0 => millis(40),
            _ => self.latency * 4,
        };
        let mut at = now + dice.duration(self.latency..slowest);
        if let Some((_, Loss::Percent(share))) =
            self.loss.filter(|&(node, _)| node == data_path.from)
        {
            let losses = (0..4).take_while(|_| dice.percent(share));
            let resent = losses.fold(at, |at, nth| at + millis(200 << nth));
            if resent > at && data_path.lane == Lane::Heartbeat && matches!(news, News::Message(_))
            {
                return;
            }
            at = resent;
            self.resent_at = self.resent_at.max(at);
        }
        let pipe = self.pipe(data_path);
        let at = pipe.queue.back().map_or(at, |&(last, _)| at.max(last));
        pipe.queue.push_back((at, news));
        self.due.push((at, data_path));
    }

    pub(crate) fn send(&mut self, data_path: DataPath, message: Bytes, now: Time, dice: &mut Dice) {
        if (self.pipes.get(&data_path)).is_some_and(|pipe| pipe.open && !pipe.broken) {
            let sent = self.nics[data_path.from].send(message.len(), now);
            self.push(
                data_path,
                News::Message(message),
                sent + self.distance,
                dice,
            );
        }
    }

    /// Whether the next message cannot get through.
    fn is_choked(&self, data_path: DataPath) -> bool {
        let is_long =
            |(_, news): &(_, News)| matches!(news, News::Message(it) if it.len() >= FRAME_BYTES);
        let has_long = || self.pipes[&data_path].queue.front().is_some_and(is_long);
        match self.loss {
            _ if self.small_mtu.contains(&(data_path.from, data_path.to)) => has_long(),
            Some((node, Loss::Large)) => node == data_path.from && has_long(),
            Some((node, Loss::LargeInward)) => node == data_path.to && has_long(),
            Some((from, Loss::Flow(to, lane))) => data_path == DataPath { from, to, lane },
            Some((_, Loss::Percent(_))) | None => false,
        }
    }

    /// The next thing that has reached the far end of `data_path`.
    pub(crate) fn arrive(&mut self, data_path: DataPath, now: Time) -> Option<News> {
        let cut = self.cuts.contains(&(data_path.from, data_path.to)) || self.is_choked(data_path);
        let pipe = self.pipe(data_path);
        if data_path.lane == Lane::Heartbeat {
            let is_due =
                |(at, news): &mut (Time, News)| *at <= now && matches!(news, News::Message(_));
            while let Some((at, datagram)) = pipe.queue.pop_front_if(is_due) {
                if !cut {
                    pipe.dropped_since = None;
                    return Some(datagram);
                }
                pipe.dropped_since.get_or_insert(at);
            }
        }
        let (at, news) = pipe.queue.front()?;
        // An end that gives up does so by its own timer, which no cut can hold up.
        if *at > now || !matches!(news, News::Down) && (cut || pipe.held_since.is_some()) {
            if cut {
                pipe.held_since.get_or_insert(now);
            }
            return None;
        }
        let (_, news) = pipe.queue.pop_front()?;
        match news {
            News::Up => self.pipe(data_path.back()).open = true,
            News::Down => self.pipe(data_path.back()).open = false,
            News::Message(_) => {}
        }
        Some(news)
    }

    pub(crate) fn cut(&mut self, from: usize, to: usize) {
        self.cuts.insert((from, to));
    }

    pub(crate) fn heal(&mut self) {
        self.cuts.clear();
        self.small_mtu.clear();
    }

    /// The nodes between which heartbeats are still held up, with none yet late enough to be missed.
    pub(crate) fn ends_of_hidden_faults(&self, now: Time) -> impl Iterator<Item = usize> {
        let hidden = self.pipes.iter().filter(move |(data_path, pipe)| {
            let oldest = (pipe.dropped_since).or(pipe.queue.front().map(|&(at, _)| at));
            let is_missed = oldest.is_some_and(|at| at + MISSED_AFTER < now);
            data_path.lane == Lane::Heartbeat && pipe.held_since.is_some() && !is_missed
        });
        hidden.flat_map(|(data_path, _)| [data_path.from, data_path.to])
    }

    /// Ends a connection. Some of what is on its way still arrives, and then the far end is told.
    fn break_off(&mut self, data_path: DataPath, told_at: Time, dice: &mut Dice) {
        let cut = self.cuts.contains(&(data_path.from, data_path.to));
        let pipe = self.pipe(data_path);
        if std::mem::replace(&mut pipe.broken, true) {
            return;
        }
        let stuck = pipe.held_since.take().is_some() || cut;
        let arriving = dice.within(0..pipe.queue.len() + 1);
        pipe.queue.truncate(if stuck { 0 } else { arriving });
        let at = (pipe.queue.back()).map_or(told_at, |&(last, _)| told_at.max(last));
        pipe.queue.push_back((at, News::Down));
        self.due.push((at, data_path));
    }

    /// Resets one connection, and makes no other in its place.
    #[cfg(test)]
    pub(crate) fn refuse(&mut self, data_path: DataPath, now: Time, dice: &mut Dice) {
        self.refused = Some(data_path);
        for data_path in [data_path, data_path.back()] {
            self.break_off(data_path, now, dice);
        }
    }

    /// Resets some of a node's connections.
    pub(crate) fn reset(&mut self, node: usize, now: Time, dice: &mut Dice) {
        let data_paths = self.pipes.keys().filter(|data_path| data_path.from == node);
        let chosen: Vec<DataPath> = data_paths.filter(|_| dice.percent(40)).copied().collect();
        for data_path in chosen
            .into_iter()
            .flat_map(|data_path| [data_path, data_path.back()])
        {
            self.break_off(data_path, now + dice.duration(micros(50)..millis(20)), dice);
        }
    }

    /// A node's process has ended. If it ended silently, the others find out by timing out.
    pub(crate) fn disconnect(&mut self, node: usize, silent: bool, now: Time, dice: &mut Dice) {
        let data_paths = self.pipes.keys().filter(|data_path| data_path.from == node);
        for data_path in data_paths.copied().collect::<Vec<_>>() {
            let delay = match silent || self.cuts.contains(&(data_path.from, data_path.to)) {
                true => SILENCE..SILENCE + seconds(1),
                false => self.latency..millis(5),
            };
            self.break_off(data_path, now + dice.duration(delay), dice);
            self.pipe(data_path).open = false;
            let inward = self.pipe(data_path.back());
            inward.queue.clear();
            (inward.broken, inward.held_since) = (true, None);
        }
    }

    /// Times connections out, lets held ones move again, and makes new ones between running nodes.
    /// Returns whether there was nothing to do.
    pub(crate) fn tend(&mut self, running: &[bool], now: Time, dice: &mut Dice) -> bool {
        let troubled = self.pipes.iter().filter(|(data_path, pipe)| {
            pipe.broken
                || pipe.held_since.is_some()
                || self.cuts.contains(&(data_path.from, data_path.to))
        });
        let troubled: Vec<DataPath> = troubled.map(|(&data_path, _)| data_path).collect();
        for &data_path in &troubled {
            let both = [data_path, data_path.back()];
            let cut = both.iter().any(|w| self.cuts.contains(&(w.from, w.to)));
            let is_choked = self.is_choked(data_path);
            let pipe = self.pipe(data_path);
            if pipe.broken {
                let is_refused = self.refused.is_some_and(|it| both.contains(&it));
                let possible =
                    !cut && !is_refused && running[data_path.from] && running[data_path.to];
                if possible && data_path.from < data_path.to && dice.percent(60) {
                    self.connect(data_path, now, dice);
                }
            } else if *pipe.held_since.get_or_insert(now) + SILENCE < now {
                for data_path in both {
                    self.break_off(data_path, now + dice.duration(millis(1)..seconds(1)), dice);
                }
            } else if !cut && !is_choked && dice.percent(25) {
                pipe.held_since = None;
                self.due.push((now, data_path));
            }
        }
        troubled.is_empty()
            && self.loss.is_none()
            && self.small_mtu.is_empty()
            && now >= self.resent_at
    }

    fn connect(&mut self, data_path: DataPath, now: Time, dice: &mut Dice) {
        for data_path in [data_path, data_path.back()] {
            self.loss.take_if(|&mut (from, loss)| matches!(loss, Loss::Flow(to, lane) if data_path == DataPath { from, to, lane }));
            *self.pipe(data_path) = Pipe::default();
            self.push(data_path, News::Up, now, dice);
        }
    }
}
