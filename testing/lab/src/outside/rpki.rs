//! The `rpki` scenarios. The first PE's routes are preferred, and invalid unless a ROA allows them or none covers them.

use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use serde::Deserialize;

use super::caches::{Cache, Conduct, PLAYED_PORT, Played, STAYRTR_PORT, StayRtr};
use super::{BYSTANDER, CALM, COMMON, Clients, Exit, Run, SERVERS};
use crate::RunArgs;
use crate::report::Report;
use crate::wait::TIME_LIMIT;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    nodes: usize,
    clients: usize,
    /// Each has a ROA.
    prefixes: usize,
    /// How many changes of one ROA are timed.
    single_changes: usize,
    /// The first cache is a real one, and caches and nodes fail. Otherwise only the played cache is used.
    #[serde(default)]
    stayrtr: bool,
}

fn config(ports: &[u16], keys: &str) -> String {
    let caches = Vec::from_iter(ports.iter().map(|port| format!("{SERVERS}:{port}")));
    COMMON.replace("role = ", "import = \"validated\"\nrole = ")
        + "[group.plain]\nrole = 'client'\n"
        + &format!("[[peer]]\naddress = '{BYSTANDER}'\ngroup = 'plain'\n")
        + "[policy.validated]\ndefault = 'accept'\n"
        + "term = [{ match.rpki = ['invalid'], then.action = 'reject' }]\n"
        + &format!("[rpki]\ncaches = {caches:?}\n{keys}\n")
}

pub(crate) fn run(args: &RunArgs, scenario: &Scenario) -> Result<Report> {
    let ports = &[STAYRTR_PORT, PLAYED_PORT][usize::from(!scenario.stayrtr)..];
    super::play(
        args.nodes.unwrap_or(scenario.nodes),
        &config(ports, ""),
        |run| {
            let (all, roas) = (scenario.prefixes, vec![Exit::Second; scenario.prefixes]);
            let mut played = Played::start(run.rig, roas.clone())?;
            run.announce(all, [200, 100])?;
            run.clients = Clients::join(run.rig, scenario.clients, all, [Exit::None; 2])?;
            run.await_shown(
                "explain?prefix=16.0.0.0/24",
                "/paths/0/lost_at",
                "held back",
            )?;
            sleep(CALM);
            run.clients.expect(0..all, [Exit::Second; 2]);
            if !scenario.stayrtr {
                played.behave(Conduct::Proper);
                return changes(run, scenario, &mut played);
            }
            let mut real = StayRtr::new(run.rig, roas)?;
            real.start(run.rig)?;
            changes(run, scenario, &mut real)?;
            failures(run, all, real, played)
        },
    )
}

fn change(
    run: &Run<'_>,
    cache: &mut dyn Cache,
    prefixes: Range<usize>,
    allowed: Exit,
) -> Result<()> {
    let exit = if allowed == Exit::Second {
        allowed
    } else {
        Exit::First
    };
    run.clients.expect(prefixes.clone(), [exit; 2]);
    cache.change(prefixes, allowed)
}

fn changes(run: &mut Run<'_>, scenario: &Scenario, cache: &mut dyn Cache) -> Result<()> {
    let half = scenario.prefixes / 2;
    run.phase("first-roas", |_| Ok(()))?;
    run.phase("one-roa", |run| {
        for (round, allowed) in
            (0..scenario.single_changes).zip([Exit::First, Exit::Second].into_iter().cycle())
        {
            sleep(Duration::from_millis(150));
            let number = round / 2 * 7919 % scenario.prefixes;
            run.clients
                .time(|| change(run, cache, number..number + 1, allowed))?;
        }
        Ok(())
    })?;
    run.phase("swing", |run| {
        [Exit::None, Exit::Second]
            .into_iter()
            .try_for_each(|it| run.clients.time(|| change(run, cache, 0..half, it)))
    })?;
    for (name, allowed, [fault, remedy]) in [
        ("writer-dies", Exit::First, ["kill", "restart"]),
        ("writer-pauses", Exit::Second, ["pause", "resume"]),
    ] {
        let writer = run.writer()?;
        run.phase(name, |run| {
            change(run, cache, 0..half, allowed)?;
            run.clients.await_news()?;
            run.fault(fault, writer)?;
            change(run, cache, half..half + 100, allowed)
        })?;
        run.fault(remedy, writer)?;
        run.rig.wait_settled(TIME_LIMIT)?;
    }
    Ok(())
}

fn failures(run: &mut Run<'_>, all: usize, mut real: StayRtr, mut played: Played) -> Result<()> {
    played.behave(Conduct::Proper);
    run.phase("failover", |run| {
        real.process = None;
        change(run, &mut played, 0..10, Exit::First)
    })?;
    run.phase("failback", |run| {
        run.clients.expect(0..10, [Exit::Second; 2]);
        real.start(run.rig)?;
        run.await_shown("rpki", "/caches/1/state", "idle")
    })?;
    played.change(0..10, Exit::Second)?;
    real.process = None;
    run.phase("bad-cache", |run| {
        run.await_shown("rpki", "/caches/1/state", "in-use")?;
        played.behave(Conduct::Stalls);
        sleep(CALM);
        for (conduct, error) in [
            (Conduct::SendsGarbage, "not RTR"),
            (Conduct::Floods, "more than"),
        ] {
            played.behave(conduct);
            played.hang_up();
            run.await_shown("rpki", "/caches/1/error", error)?;
        }
        played.behave(Conduct::HangsUp);
        run.await_shown("rpki", "/state", "stale")
    })?;
    run.phase("no-cache", |run| {
        run.replace_every_node()?;
        run.await_shown("rpki", "/ipv4_roas", &all.to_string())
    })?;
    // Each configuration gives the same routes, but the first without its ROAs gives none.
    run.phase("turned-off", |run| {
        let strict = config(&[PLAYED_PORT], "").replace("['invalid']", "['invalid', 'not-found']");
        run.rig.configure_text(&strict)?;
        let by_origin = config(&[], "").replace("rpki = ['invalid']", "origin_as = [64501]");
        (run.rig).configure_text(&by_origin.replace("[rpki]\ncaches = []", ""))?;
        run.await_shown("rpki", "/age_s", "null")?;
        played.behave(Conduct::Proper);
        let caches = format!("caches = ['{SERVERS}:{PLAYED_PORT}']");
        (run.rig).configure_text(&by_origin.replace("caches = []", &caches))?;
        run.await_shown("rpki", "/state", "current")
    })?;
    run.phase("expiry", |run| {
        (run.rig).configure_text(&config(&[PLAYED_PORT], "refresh = 1\nexpire = 2"))?;
        sleep(CALM);
        run.await_shown("rpki", "/state", "current")?;
        played.behave(Conduct::HangsUp);
        run.clients.expect(0..all, [Exit::First; 2]);
        run.fault("kill", run.writer()?)?;
        run.await_shown("rpki", "/state", "expired")
    })
}
