//! The `backbone` scenario: BIRD and FRR with signed sessions, IPv6, roles and graceful restart.
//!
//! After each phase every member must hold what [`members`] says. One of them, the witness, also
//! counts the changes that it is sent, since a route that was withdrawn and announced again leaves
//! no other trace.

mod members;
mod played;
mod refusals;
mod routers;

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddrV4};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};
use std::{env, fs, process};

use anyhow::{Context, Result, bail, ensure};
use rig::{NodeRef, Plan, Rig};
use serde::Deserialize;

use crate::capture::Capture;
use crate::raw_peer::Peer;
use crate::report::Report;
use crate::stepwise::{Stepwise, connections};
use crate::wait::{TIME_LIMIT, eventually};
use crate::{RunArgs, Target};
use members::{BIRD_CLIENT, BIRD_PROVIDER, FRR_CLIENT, FRR_CUSTOMER, LAB_CLIENT, Member, WITNESS};
use routers::Router;

/// Long enough for what should not happen to have happened.
const CALM: Duration = Duration::from_millis(700);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    nodes: usize,
    doors: usize,
}

enum Player<'a> {
    Real(Router<'a>),
    Played(Peer),
    Away,
}

struct Run<'a> {
    rig: &'a Rig,
    capture: &'a Capture,
    /// Each member, and the round whose routes the reflector must have from it.
    rounds: Vec<(Member, Option<u8>)>,
    players: Vec<Player<'a>>,
    report: Report,
}

pub(crate) fn run(args: &RunArgs, scenario: &Scenario) -> Result<Report> {
    ensure!(
        args.target == Target::Stratus,
        "it needs `--target stratus`"
    );
    let members = members::members();
    let file = env::temp_dir().join(format!("stratus-backbone-{}.toml", process::id()));
    fs::write(&file, members::configuration(&members))?;
    let rig = Rig::start(Plan {
        target: rig::Target::StratusFile(file.clone()),
        nodes: args.nodes.unwrap_or(scenario.nodes),
        doors: scenario.doors,
        racks: 0,
        layout: rig::Layout::default(),
    });
    fs::remove_file(file)?;
    let rig = rig?;
    let capture = Capture::start(&rig)?;
    let mut run = Run {
        rig: &rig,
        capture: &capture,
        players: members.iter().map(|_| Player::Away).collect(),
        rounds: members.into_iter().map(|member| (member, None)).collect(),
        report: Report::default(),
    };
    let mut report = run.play();
    drop(run);
    report.violations.extend(capture.finish()?);
    report.note_end_of(&rig)?;
    Ok(report)
}

impl<'a> Stepwise<'a> for Run<'a> {
    fn rig(&self) -> &'a Rig {
        self.rig
    }

    fn report(&mut self) -> &mut Report {
        &mut self.report
    }

    fn check_routes(&mut self) -> Result<()> {
        let mut checked = 0;
        for ((member, _), player) in self.rounds.iter().zip(&self.players) {
            let held = match player {
                Player::Real(router) => router.routes()?,
                Player::Played(peer) => played::routes(peer)?,
                Player::Away => continue,
            };
            let expected = member.expected(&self.rounds);
            ensure!(
                held == expected,
                "{member:?} lacks {:?} and has {:?}",
                Vec::from_iter(expected.difference(&held).take(3)),
                Vec::from_iter(held.difference(&expected).take(3)),
            );
            checked += held.len() as u64;
        }
        self.report.advertisements_checked += checked;
        Ok(())
    }

    fn phases(&mut self) -> Result<()> {
        self.phase("join", |run| {
            (0..run.players.len()).try_for_each(|at| run.start(at, 0))
        })?;
        let before = connections(self.rig)?;
        self.phase("refusals", Self::refusals)?;
        for node in 0..self.rig.nodes() {
            self.phase(&format!("kill-{node}"), |run| {
                run.kill(NodeRef::Number(node))?;
                run.change_routes()
            })?;
            self.restore(node)?;
        }
        self.unnoticed("refresh", Self::refresh)?;
        let lost = Vec::from_iter(before.difference(&connections(self.rig)?).cloned());
        self.report.sessions_lost = lost.len();
        ensure!(lost.is_empty(), "the connections {lost:?} are gone");
        self.capture.blame_closes();
        self.unnoticed("restart", Self::restart)?;
        self.unnoticed("new-connection", Self::new_connection)?;
        self.phase("expiry", Self::expiry)?;
        self.phase("notifications", Self::notifications)?;
        self.phase("stalled-clients", Self::stalled_clients)
    }
}

impl<'a> Run<'a> {
    /// A phase in which the witness must hear once of each route that comes or goes, and of no
    /// other. It hears nothing of a route that it cannot be sent.
    fn unnoticed(&mut self, name: &str, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let before = self.due_to_witness();
        self.played(WITNESS)?.heard().changes.clear();
        self.phase(name, work)?;
        sleep(CALM);
        let due = Vec::from_iter(before.symmetric_difference(&self.due_to_witness()).cloned());
        let heard = self.played(WITNESS)?.heard();
        let mut sent = Vec::from_iter(heard.changes.iter().map(ToString::to_string));
        sent.sort();
        ensure!(
            sent == due,
            "in `{name}` the witness heard of {sent:?}, not {due:?}"
        );
        Ok(())
    }

    fn due_to_witness(&self) -> BTreeSet<String> {
        let routes = self.member(WITNESS).expected(&self.rounds);
        routes.into_iter().map(|route| route.prefix).collect()
    }

    fn member(&self, at: usize) -> Member {
        self.rounds[at].0
    }

    fn address(&self, at: usize) -> IpAddr {
        self.member(at).ends().0
    }

    fn real(&self, at: usize) -> Result<&Router<'a>> {
        match &self.players[at] {
            Player::Real(router) => Ok(router),
            _ => bail!("member {at} is no running router"),
        }
    }

    fn played(&self, at: usize) -> Result<&Peer> {
        match &self.players[at] {
            Player::Played(peer) => Ok(peer),
            _ => bail!("member {at} is not played by the lab"),
        }
    }

    fn next_round(&self, at: usize) -> u8 {
        self.rounds[at].1.map_or(0, |round| round + 1)
    }

    /// Starts a member. An earlier connection of the lab's is closed only afterwards.
    fn start(&mut self, at: usize, round: u8) -> Result<()> {
        let (member, restarted) = (self.member(at), self.rounds[at].1.replace(round).is_some());
        self.players[at] = match member.is_real() {
            true => Player::Real(Router::start(self.rig, &member, round, restarted)?),
            false => Player::Played(played::connect(self.rig, &member, round)?),
        };
        Ok(())
    }

    fn change_routes(&mut self) -> Result<()> {
        for ((member, round), player) in self.rounds.iter_mut().zip(&self.players) {
            let old = round.context("a member announces nothing")?;
            *round = Some(old + 1);
            match player {
                Player::Real(router) => router.change(member, old, old + 1)?,
                Player::Played(peer) => played::change(peer, member, old, old + 1)?,
                Player::Away => {}
            }
        }
        Ok(())
    }

    fn kill_owner(&self, at: usize) -> Result<usize> {
        self.kill(NodeRef::OwnerOf(self.address(at)))
    }

    fn refusals(&mut self) -> Result<()> {
        let (rig, victim) = (self.rig, self.member(FRR_CUSTOMER).id());
        let ends = connections(rig)?;
        let mut own = ends
            .iter()
            .filter_map(|row| row.split(' ').next()?.parse::<SocketAddrV4>().ok());
        let victim = own
            .find(|end| *end.ip() == victim)
            .context("FRR is not connected")?;
        thread::scope(|scope| {
            let deaf = scope.spawn(|| refusals::deaf_client(rig));
            refusals::impostors(rig)?;
            refusals::forged_resets(rig, self.capture, victim)?;
            refusals::mismatches(rig)?;
            deaf.join().ok().context("a panic")?
        })?;
        let outsiders = [
            members::IMPOSTOR,
            members::WITHOUT_ROLE,
            members::NOT_READING,
        ]
        .map(IpAddr::V4);
        self.capture.excuse_closes(|peer| outsiders.contains(&peer));
        Ok(())
    }

    /// The routers refresh both ways. One of the lab's leaves routes out, and loses its owner meanwhile.
    fn refresh(&mut self) -> Result<()> {
        let markers = |run: &Self| -> Result<u64> {
            let status = run.real(FRR_CLIENT)?.status(&run.member(FRR_CLIENT))?;
            let status: serde_json::Value = serde_json::from_str(&status)?;
            status["messageStats"]["routeRefreshRecv"]
                .as_u64()
                .context("no count")
        };
        let before = markers(self)?;
        for at in [BIRD_CLIENT, FRR_CLIENT, BIRD_PROVIDER, FRR_CUSTOMER] {
            self.real(at)?.refresh(&self.member(at))?;
        }
        eventually(|| {
            let seen = markers(self)? - before;
            ensure!(
                seen == 4,
                "FRR was sent {seen} markers, not two for each family"
            );
            Ok(())
        })?;
        let (peer, round) = (self.played(LAB_CLIENT)?, self.next_round(LAB_CLIENT));
        peer.send(&played::refresh(played::BEGIN_REFRESH))?;
        played::announce(peer, &self.member(LAB_CLIENT), round)?;
        self.restore(self.kill_owner(LAB_CLIENT)?)?;
        peer.send(&played::refresh(played::END_REFRESH))?;
        self.rounds[LAB_CLIENT].1 = Some(round);
        Ok(())
    }

    /// Both real clients crash, and stay away while every node in turn is replaced by an empty
    /// one. They come back with half their routes changed.
    fn restart(&mut self) -> Result<()> {
        for at in [BIRD_CLIENT, FRR_CLIENT] {
            self.players[at] = Player::Away;
            refusals::logged(self.rig, self.address(at), "its routes stay")?;
        }
        for node in 0..self.rig.nodes() {
            self.restore(self.kill(NodeRef::Number(node))?)?;
        }
        self.check_routes()?;
        [BIRD_CLIENT, FRR_CLIENT]
            .into_iter()
            .try_for_each(|at| self.start(at, self.next_round(at)))
    }

    /// A peer calls again while its old connection still seems alive.
    fn new_connection(&mut self) -> Result<()> {
        let old = std::mem::replace(&mut self.players[LAB_CLIENT], Player::Away);
        self.start(LAB_CLIENT, self.next_round(LAB_CLIENT))?;
        if let Player::Played(old) = old {
            eventually(|| {
                old.check_alive()
                    .err()
                    .context("the old connection is still open")
            })?;
            ensure!(
                old.heard().notification.is_none(),
                "the old connection got a NOTIFICATION"
            );
        }
        self.capture
            .excuse_closes(|peer| peer == self.address(LAB_CLIENT));
        Ok(())
    }

    /// Both external routers crash for good. A takeover neither shortens nor renews their time.
    fn expiry(&mut self) -> Result<()> {
        let (gone, start) = ([BIRD_PROVIDER, FRR_CUSTOMER], Instant::now());
        let time = Duration::from_secs(self.member(BIRD_PROVIDER).restart_time_s().into());
        gone.into_iter()
            .for_each(|at| self.players[at] = Player::Away);
        let held = played::routes(self.played(WITNESS)?)?;
        sleep(time - CALM);
        ensure!(
            played::routes(self.played(WITNESS)?)? == held,
            "routes went before their time"
        );
        let node = self.kill_owner(BIRD_PROVIDER)?;
        gone.into_iter().for_each(|at| self.rounds[at].1 = None);
        eventually(|| self.check_routes())?;
        let took = start.elapsed();
        ensure!(
            took < 2 * time - CALM,
            "routes stayed for {took:?}, not {time:?}"
        );
        self.restore(node)?;
        gone.into_iter().try_for_each(|at| self.start(at, 0))
    }

    /// BIRD and FRR stop reading, and one loses its owner. The send hold timer must take their
    /// routes away, and once they wake they must find their way back.
    fn stalled_clients(&mut self) -> Result<()> {
        let both = [0, 1].map(|n| self.players.len() + n);
        for (member, at) in members::stalled_clients().into_iter().zip(both) {
            self.rounds.push((member, None));
            self.players.push(Player::Away);
            self.start(at, 0)?;
        }
        eventually(|| self.check_routes())?;
        both.iter()
            .try_for_each(|&at| self.real(at)?.set_frozen(true))?;
        let (start, node) = (Instant::now(), self.kill_owner(both[0])?);
        let theirs = both.map(|at| self.address(at));
        let is_theirs = |route: &members::Route| theirs.contains(&route.next_hop);
        while played::routes(self.played(WITNESS)?)?.iter().any(is_theirs) {
            ensure!(
                start.elapsed() < TIME_LIMIT,
                "a frozen router's routes stay"
            );
            let version = start.elapsed().as_millis() as u32;
            played::chatter(self.played(LAB_CLIENT)?, &self.member(LAB_CLIENT), version)?;
        }
        for at in both {
            refusals::logged(self.rig, self.address(at), "send hold timer expired")?;
            self.real(at)?.set_frozen(false)?;
        }
        self.restore(node)?;
        eventually(|| self.check_routes())?;
        self.capture.excuse_closes(|peer| theirs.contains(&peer));
        Ok(())
    }

    /// A NOTIFICATION from either side takes the routes at once, and its text arrives.
    fn notifications(&mut self) -> Result<()> {
        let told = [
            (BIRD_CLIENT, "disable"),
            (FRR_CLIENT, "disable"),
            (BIRD_PROVIDER, "clear"),
        ];
        for (at, verb) in told {
            let (address, text) = (self.address(at), format!("ticket-{at}"));
            self.rig.request(
                "POST",
                &format!("/v1/peers/{address}/{verb}?message={text}"),
            )?;
            eventually(|| {
                let status = self.real(at)?.status(&self.member(at))?;
                ensure!(
                    status.contains(&text),
                    "member {at} was not told {text}: {status}"
                );
                Ok(())
            })?;
        }
        self.capture
            .excuse_closes(|peer| told.iter().any(|&(at, _)| peer == self.address(at)));
        let up = |run: &Self| {
            run.real(BIRD_PROVIDER)?
                .routes()
                .map(|routes| !routes.is_empty())
        };
        eventually(|| up(self)?.then_some(()).context("BIRD is not called again"))?;
        for at in [BIRD_PROVIDER, FRR_CUSTOMER] {
            self.real(at)?.shut_down(&self.member(at), "back at six")?;
            refusals::logged(self.rig, self.address(at), "shutdown \"back at six\"")?;
        }
        for at in [BIRD_CLIENT, FRR_CLIENT, BIRD_PROVIDER, FRR_CUSTOMER] {
            (self.players[at], self.rounds[at].1) = (Player::Away, None);
        }
        self.capture
            .excuse_closes(|peer| (0..WITNESS).any(|at| peer == self.address(at)));
        Ok(())
    }
}
