//! The other machines, as the checker's host sees them.
//!
//! A machine with peers holds evidence, so the run fails without it. A machine with a node may
//! vanish and come back: that is a fault like any other, and only its counters are missed.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rig::{Counters, Rig, Site};

use super::{Answer, PORT, Question, Welcome};
use crate::peers::{Recording, Status, now_us, read_frame, write_frame};
use crate::report::{Links, Report, Violation};
use crate::traffic::faults::SETTLE_LIMIT;

const GATHER_LIMIT: Duration = Duration::from_secs(120);
const ANSWER_LIMIT: Duration = Duration::from_secs(10);
const CLOCK_PROBES: usize = 20;

pub(crate) struct Partners {
    all: Vec<Partner>,
    /// New lines, each with the index of its partner.
    calls: Receiver<(usize, TcpStream)>,
    /// From then on, a caller means the next run.
    over: Arc<AtomicBool>,
    links: Links,
    bytes_between_nodes: u64,
}

struct Partner {
    address: Ipv4Addr,
    node: Option<usize>,
    line: Option<TcpStream>,
    /// As at the start of the phase. One offset for a whole phase keeps its times in order.
    clock: Clock,
    counters: Counters,
    /// The counters of the machine's earlier lives, and its present one.
    totals: Counters,
    crashes: Vec<String>,
}

#[derive(Clone, Copy, Default)]
struct Clock {
    ahead_us: i64,
    /// The offset is right to within half of this.
    round_trip_us: u64,
}

impl Partners {
    /// Waits for every other machine, and times its link.
    pub(crate) fn gather(site: &Site, rig: &Rig, fingerprint: u64) -> Result<Self> {
        let nodes = site.node_hosts.iter().zip((0..).map(Some));
        let others = nodes.chain(site.peer_hosts[1..].iter().map(|host| (host, None)));
        let all: Vec<_> = others.map(|(&at, node)| Partner::new(at, node)).collect();
        let over = Arc::default();
        let mut partners = Self {
            calls: answer_calls(site.here, &all, rig, fingerprint, Arc::clone(&over))?,
            over,
            all,
            links: Links::default(),
            bytes_between_nodes: 0,
        };
        let deadline = Instant::now() + GATHER_LIMIT;
        while let Some(missing) = partners.all.iter().find(|one| one.line.is_none()) {
            let left = deadline.saturating_duration_since(Instant::now());
            let call = partners.calls.recv_timeout(left);
            let (index, line) = call.with_context(|| format!("no lab on {}", missing.address))?;
            partners.all[index].line = Some(line);
        }
        let speeds = partners.all.iter_mut().map(Partner::mbit_s);
        let mut speeds: Vec<_> = speeds.collect::<Result<_>>()?;
        speeds.sort_by(f64::total_cmp);
        partners.links = Links {
            machines: speeds.len() + 1,
            mtu: site.mtu,
            slowest_mbit_s: speeds[0],
            median_mbit_s: speeds[speeds.len() / 2],
            ..Links::default()
        };
        Ok(partners)
    }

    /// Talks to the chosen partners, all at once. Those with a node may fail to answer.
    fn each<T: Send>(
        &mut self,
        chosen: fn(&Partner) -> bool,
        talk: impl Fn(&mut Partner) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        for (index, line) in self.calls.try_iter() {
            self.all[index].line = Some(line);
        }
        let talk = |one: &mut Partner| match talk(one) {
            Err(_) if one.node.is_some() => None,
            outcome => Some(outcome.with_context(|| format!("talking to {}", one.address))),
        };
        thread::scope(|scope| {
            let chosen = self.all.iter_mut().filter(|one| chosen(one));
            let talks: Vec<_> = chosen.map(|one| scope.spawn(|| talk(one))).collect();
            let outcomes = talks.into_iter().map(|talk| talk.join());
            outcomes
                .filter_map(|outcome| outcome.unwrap_or(Some(Err(anyhow!("a panic")))))
                .collect()
        })
    }

    /// Sets the clocks, and returns the time at which all machines begin the phase.
    pub(crate) fn begin(&mut self, phase: usize) -> Result<u64> {
        let set_clock = |one: &mut Partner| {
            one.clock = one.read_clock()?;
            Ok(one.clock.round_trip_us)
        };
        let slowest_us = self.each(|_| true, set_clock)?.into_iter().max();
        let start_us = now_us() + 50_000 + 4 * slowest_us.unwrap_or(0);
        let tell = |one: &mut Partner| {
            let start_us = start_us.saturating_add_signed(one.clock.ahead_us);
            one.ask(&Question::Barrier { phase, start_us })
        };
        self.each(|_| true, tell).map(|_| start_us)
    }

    pub(crate) fn status(&mut self) -> Result<Vec<Status>> {
        self.each(has_peers, |one| match one.ask(&Question::Status)? {
            Answer::Status(status) => {
                let here = |at_us: u64| {
                    at_us
                        .saturating_add_signed(-one.clock.ahead_us)
                        .min(now_us())
                };
                Ok(Status {
                    last_update_us: here(status.last_update_us),
                    last_prompt_update_us: here(status.last_prompt_update_us),
                    ..status
                })
            }
            _ => bail!("no status"),
        })
    }

    /// Fetches the recordings, with their times on this machine's clock.
    pub(crate) fn collect(&mut self) -> Result<Vec<Recording>> {
        for (then, now) in self.each(has_peers, |one| Ok((one.clock, one.read_clock()?)))? {
            let round_trip_us = then.round_trip_us.max(now.round_trip_us);
            let error_us = round_trip_us / 2 + then.ahead_us.abs_diff(now.ahead_us);
            let links = &mut self.links;
            links.round_trip_ms = links.round_trip_ms.max(round_trip_us as f64 / 1e3);
            links.clock_error_ms = links.clock_error_ms.max(error_us as f64 / 1e3);
        }
        let fetch = |one: &mut Partner| match one.ask(&Question::Recordings)? {
            Answer::Recordings(mut all) => {
                all.iter_mut().for_each(|r| r.shift(-one.clock.ahead_us));
                Ok(all)
            }
            _ => bail!("no recordings"),
        };
        Ok(self.each(has_peers, fetch)?.into_iter().flatten().collect())
    }

    /// Adds all other machines' counters to those of this one.
    pub(crate) fn add_counters(&mut self, sum: &mut Counters) -> Result<()> {
        self.each(|_| true, Partner::read_counters)?;
        let mut bytes_from_nodes = 0;
        for Partner { totals, .. } in &self.all {
            sum.cpu_s += totals.cpu_s;
            sum.ingress_failovers += totals.ingress_failovers;
            for (sum, times) in sum.depositions.iter_mut().zip(&totals.depositions) {
                *sum += times;
            }
            sum.peak_rss_mib.extend(&totals.peak_rss_mib);
            sum.bytes_to_peers += totals.bytes_to_peers;
            // A node's machine has no peers, so it takes all that the node sends to be for nodes.
            bytes_from_nodes += totals.bytes_between_nodes;
        }
        let between = bytes_from_nodes.saturating_sub(sum.bytes_to_peers);
        self.bytes_between_nodes = self.bytes_between_nodes.max(between);
        sum.bytes_between_nodes = self.bytes_between_nodes;
        Ok(())
    }

    /// Waits until every node's machine answers, and finds the cluster settled.
    pub(crate) fn settle(&mut self) -> Result<()> {
        let start = Instant::now();
        loop {
            match self.check_settled() {
                Err(_) if start.elapsed() < SETTLE_LIMIT => {
                    thread::sleep(Duration::from_millis(50))
                }
                outcome => return outcome.context("the cluster does not settle"),
            }
        }
    }

    fn check_settled(&mut self) -> Result<()> {
        let ask = |one: &mut Partner| {
            Ok(match one.ask(&Question::Settled) {
                Ok(Answer::Settled(outcome)) => outcome,
                _ => Err(format!("{} does not answer", one.address)),
            })
        };
        let mut outcomes = self.each(|one| !has_peers(one), ask)?.into_iter();
        outcomes.try_for_each(|outcome| outcome.map_err(|why| anyhow!(why)))
    }

    /// Adds what the machines know to the report, and lets them go.
    pub(crate) fn dismiss(mut self, report: &mut Report) {
        let _ = self.each(|_| true, Partner::read_counters);
        let crashes = self.all.iter().flat_map(|one| &one.crashes);
        let crashes = crashes.map(|how| Violation::new("crash", how));
        report.violations.extend(crashes);
        let passed = report.violations.is_empty();
        self.over.store(true, Relaxed);
        // One that misses this gives up by itself.
        let _ = self.each(|_| true, |one| one.ask(&Question::End { passed }));
        report.links = Some(self.links);
    }
}

fn has_peers(partner: &Partner) -> bool {
    partner.node.is_none()
}

/// Greets callers from the partners' addresses until the run is over.
fn answer_calls(
    here: Ipv4Addr,
    partners: &[Partner],
    rig: &Rig,
    fingerprint: u64,
    over: Arc<AtomicBool>,
) -> Result<Receiver<(usize, TcpStream)>> {
    let listener = TcpListener::bind((here, PORT)).context("cannot wait for the other machines")?;
    let mut expected = Vec::new();
    for Partner { address, node, .. } in partners {
        expected.push((*address, node.map(|n| rig.credentials(n)).transpose()?));
    }
    let (sender, calls) = mpsc::sync_channel(partners.len());
    let greet = move |(mut line, from): (TcpStream, SocketAddr)| -> Result<()> {
        let index = expected.iter().position(|(known, _)| from.ip() == *known);
        let index = index.context("it is none of the machines")?;
        line.set_nodelay(true)?;
        line.set_read_timeout(Some(ANSWER_LIMIT))?;
        let welcome: Welcome = match read_frame::<u64>(&mut line)? == fingerprint {
            true => Ok(expected[index].1.clone()),
            false => Err(format!("{from} has another scenario or other options")),
        };
        write_frame(&mut line, &welcome)?;
        welcome.map_err(|why| anyhow!(why))?;
        ensure!(sender.send((index, line)).is_ok(), "the run is over");
        Ok(())
    };
    thread::spawn(move || {
        while let Ok(call) = listener.accept()
            && !over.load(Relaxed)
        {
            let from = call.1;
            greet(call).unwrap_or_else(|why| eprintln!("turned {from} away: {why:#}"));
        }
    });
    Ok(calls)
}

impl Partner {
    fn new(address: Ipv4Addr, node: Option<usize>) -> Self {
        Self {
            address,
            node,
            line: None,
            clock: Clock::default(),
            counters: Counters::default(),
            totals: Counters::default(),
            crashes: Vec::new(),
        }
    }

    /// Hangs up after a failure, as a late answer would be taken for that to the next question.
    fn ask(&mut self, question: &Question) -> Result<Answer> {
        let mut line = self.line.take().context("its lab is gone")?;
        write_frame(&mut line, question)?;
        let answer = read_frame(&mut line)?;
        self.line = Some(line);
        Ok(answer)
    }

    fn mbit_s(&mut self) -> Result<f64> {
        // A machine may be busy starting its node at first.
        self.read_clock()?;
        let start_us = now_us();
        let Answer::Ballast(bytes) = self.ask(&Question::Ballast)? else {
            bail!("no ballast from {}", self.address);
        };
        Ok(8.0 * bytes.len() as f64 / (now_us() - start_us) as f64)
    }

    /// The quickest probe leaves the least doubt about when the partner looked at its clock.
    fn read_clock(&mut self) -> Result<Clock> {
        let probe = |_| {
            let asked_us = now_us();
            let Answer::Clock(there_us) = self.ask(&Question::Clock)? else {
                bail!("no time");
            };
            let round_trip_us = now_us() - asked_us;
            Ok(Clock {
                ahead_us: there_us.wrapping_sub(asked_us + round_trip_us / 2) as i64,
                round_trip_us,
            })
        };
        let probes: Vec<_> = (0..CLOCK_PROBES).map(probe).collect::<Result<_>>()?;
        let quickest = probes.into_iter().min_by_key(|clock| clock.round_trip_us);
        quickest.context("no probes")
    }

    fn read_counters(&mut self) -> Result<()> {
        let Answer::Counters(now, crashes) = self.ask(&Question::Counters)? else {
            bail!("no counters");
        };
        let mut then = std::mem::replace(&mut self.counters, now.clone());
        if now.bytes_between_nodes < then.bytes_between_nodes {
            // The machine has started anew.
            then = Counters::default();
        }
        let totals = &mut self.totals;
        totals.cpu_s += (now.cpu_s - then.cpu_s).max(0.0);
        totals.ingress_failovers += now.ingress_failovers.saturating_sub(then.ingress_failovers);
        totals.depositions.resize(now.depositions.len(), 0);
        for (node, total) in totals.depositions.iter_mut().enumerate() {
            let before = then.depositions.get(node).unwrap_or(&0);
            *total += now.depositions[node].saturating_sub(*before);
        }
        totals.bytes_between_nodes += now.bytes_between_nodes - then.bytes_between_nodes;
        if self.node.is_none() {
            totals.bytes_to_peers = now.bytes_to_peers;
        }
        let peaks = totals.peak_rss_mib.iter().chain(&now.peak_rss_mib);
        totals.peak_rss_mib = vec![peaks.copied().fold(0.0, f64::max)];
        if !crashes.is_empty() {
            self.crashes = crashes;
        }
        Ok(())
    }
}
