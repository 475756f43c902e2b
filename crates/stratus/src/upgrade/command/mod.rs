//! `stratus upgrade`: copies, compares, pauses, and commits.
//!
//! Like the live migration of a virtual machine, it repeats one round until that is short, and then does
//! it once more with the input stopped. Any failure before the commit only costs another round.

mod comparison;
mod copy;
mod pause;
mod rehearsal;
mod side;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, bail, ensure};
use handover::{
    Duty, Empty, Error, Result, Step, facts, failed, refused, request::Question, step::Kind,
};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use self::{
    comparison::{Comparison, Difference},
    copy::Copy,
    side::Side,
};

pub(crate) const MOST_DIFFERENCES: usize = comparison::MOST_DIFFERENCES;
/// A route that differs for so long, with no change on either side, is not merely on its way.
const LASTING: Duration = Duration::from_secs(1);
/// Differences are reported once their number has not fallen for so long.
const STEADY: Duration = Duration::from_secs(3);
/// A cluster that has just been started has formed by then.
const FORMING: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Peers pay for each pause, so a failed one is followed by a rest, and there are only so many.
const REST_AFTER_PAUSE: Duration = Duration::from_secs(1);
const MOST_PAUSES: u32 = 10;
const SHOWN_DIFFERENCES: usize = 20;

/// What the operator has asked for. Each cluster is named by a file, and by the node whose key is used.
pub(crate) struct Order {
    pub(crate) old: (PathBuf, String),
    pub(crate) new: (PathBuf, String),
    pub(crate) is_check: bool,
    /// The operator vouches for ports that have never carried a session.
    pub(crate) is_forced: bool,
    pub(crate) probes: bool,
    pub(crate) allowed_differences: usize,
    pub(crate) longest_pause: Duration,
    pub(crate) timeout: Duration,
}

#[derive(Default, Serialize)]
pub(crate) struct Outcome {
    pub(crate) old_release: String,
    pub(crate) new_release: String,
    pub(crate) old_protocol: u32,
    pub(crate) new_protocol: u32,
    pub(crate) sessions: usize,
    pub(crate) routes: usize,
    pub(crate) differing_routes: usize,
    pub(crate) examples: Vec<Example>,
    /// Set once the new cluster speaks.
    pub(crate) pause_ms: Option<u64>,
}

#[derive(Serialize)]
pub(crate) struct Example {
    pub(crate) route: String,
    /// One of the peers to which it happens.
    pub(crate) peer: String,
    pub(crate) change: &'static str,
}

struct Upgrade<'a> {
    order: &'a Order,
    old: Side,
    new: Side,

    copy: Copy,
    comparison: Comparison,
    stopwatch: Stopwatch,
    deadline: Instant,
    /// How long the old cluster took over its last save.
    save_time: Duration,
    has_probed: bool,
    /// The new cluster had released sessions when the command began, so this is the way back.
    has_spoken: bool,
    /// The last failure that was printed.
    complaint: String,
}

struct Stopwatch(Instant);

impl Stopwatch {
    fn lap(&self, step: &str) {
        progress(format_args!(
            "{:>6} ms  {step}",
            self.0.elapsed().as_millis()
        ));
    }
}

/// A terminal that has gone must not end the command in the middle of a pause.
fn progress(text: std::fmt::Arguments<'_>) {
    _ = std::io::Write::write_all(&mut std::io::stderr(), format!("{text}\n").as_bytes());
}

pub(crate) async fn run(order: &Order) -> anyhow::Result<Outcome> {
    let attempt = rand::random_range(1..=u64::MAX);
    let mut upgrade = Upgrade {
        order,
        old: Side::new("old", &order.old.0, &order.old.1, attempt)?,
        new: Side::new("new", &order.new.0, &order.new.1, attempt)?,

        copy: Copy::default(),
        comparison: Comparison::default(),
        stopwatch: Stopwatch(Instant::now()),
        deadline: Instant::now() + order.timeout,
        save_time: Duration::ZERO,
        has_probed: false,
        has_spoken: false,
        complaint: String::new(),
    };
    upgrade
        .retry(Instant::now() + FORMING, Upgrade::refresh)
        .await?;
    upgrade.check_clusters()?;
    upgrade.has_spoken = upgrade.new.status.duty() == Duty::Released;
    upgrade.check_ports()?;
    let outcome = upgrade.carry_out().await;
    if !outcome.as_ref().is_ok_and(|it| it.pause_ms.is_some())
        && upgrade.old.step_anywhere(Kind::Withdraw).await.is_ok()
    {
        _ = upgrade.new.step_anywhere(Kind::Abandon).await;
        // Another run of the command may have taken its place.
        if upgrade.old.refresh().await.is_ok() && upgrade.old.status.duty() == Duty::Speaking {
            return outcome.context("nothing has moved, and the old cluster still speaks");
        }
    }
    let outcome = outcome.and_then(|it| {
        ensure!(it.pause_ms.is_some() || order.is_check, "routes differ");
        Ok(it)
    });
    outcome.context("see `stratus show cluster` on both clusters for which of them speaks")
}

/// Lets a silent cluster speak, with no sessions.
pub(crate) async fn force(file: &std::path::Path, node: &str) -> anyhow::Result<()> {
    let mut side = Side::new("named", file, node, 0)?;
    side.refresh().await?;
    ensure!(!speaks(&side), "this cluster speaks already");
    Ok(side.step(Kind::Force).await?)
}

fn speaks(side: &Side) -> bool {
    matches!(
        side.status.duty(),
        Duty::Speaking | Duty::Offered | Duty::Paused
    )
}

impl Upgrade<'_> {
    fn check_clusters(&self) -> anyhow::Result<()> {
        let (old, new) = (&self.old.status, &self.new.status);
        ensure!(
            old.cluster != new.cluster,
            "both files lead to cluster {}; the new one needs its own ports",
            old.cluster
        );
        match (speaks(&self.old), speaks(&self.new)) {
            (true, false) => {}
            (false, true) => {
                bail!("the new cluster speaks already; to go back, swap --from and --to")
            }
            (false, false) => {
                bail!("neither cluster speaks; if that lasts, see `stratus upgrade force`")
            }
            (true, true) => {
                bail!("both clusters speak; stop the new one at once, and create it with --shadow")
            }
        }
        if let Some(name) = self.new_nodes(true).next().filter(|_| old.is_routed) {
            bail!("under `routed` steering {name} needs an interface and an address of its own");
        }
        Ok(())
    }

    /// The names of the new nodes in service that share their port with an old node, or that do not.
    fn new_nodes(&self, share_port: bool) -> impl Iterator<Item = &str> {
        let is_shared = |mac: &[u8]| self.old.status.nodes.iter().any(|old| old.mac == mac);
        let serving = self.new.status.nodes.iter().filter(|it| it.is_in_service);
        (serving.filter(move |it| is_shared(&it.mac) == share_port)).map(|it| it.name.as_str())
    }

    /// A filter on the router shows only after the commit, as until then every answer goes to the old cluster.
    fn check_ports(&self) -> Result<()> {
        let untried = Vec::from_iter(self.new_nodes(false)).join(", ");
        if untried.is_empty() || self.has_spoken || self.order.is_forced || self.order.is_check {
            return Ok(());
        }
        Err(refused(format!(
            "the ports of {untried} have never carried a session, and if a router or switch drops their \
             packets, every session ends. Add those machines to the old cluster instead, and upgrade on \
             them; or make sure that no filter applies, and add --force"
        )))
    }

    async fn refresh(&mut self) -> Result<()> {
        let old = async {
            self.old.refresh().await?;
            // A node that is asked nothing takes the command for dead, and withdraws the offer.
            self.old.ask_all(Question::Status(Empty {})).await
        };
        let (old, new) = tokio::join!(old, self.new.refresh());
        old.and(new)
    }

    /// Repeats `action` until it succeeds or is refused.
    async fn retry<T>(
        &mut self,
        deadline: Instant,
        action: impl AsyncFn(&mut Self) -> Result<T>,
    ) -> Result<T> {
        loop {
            match action(self).await {
                Err(Error::Failed(why)) if Instant::now() < deadline => self.complain(why),
                outcome => return outcome,
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    fn complain(&mut self, why: String) {
        if self.complaint != why {
            progress(format_args!("Trying again: {why}."));
            self.complaint = why;
        }
    }

    async fn carry_out(&mut self) -> anyhow::Result<Outcome> {
        let last_attempt = self.new.status.attempt;
        self.old.last_offer = self.old.status.last_offer;
        self.retry(self.deadline, async |it| it.begin(last_attempt).await)
            .await?;
        progress(format_args!("Copying the routes."));
        let began = Instant::now();
        for _ in 0..MOST_PAUSES {
            let outcome = self.retry(self.deadline, Upgrade::catch_up).await?;
            if self.order.is_check || outcome.differing_routes > self.order.allowed_differences {
                return Ok(outcome);
            }
            progress(format_args!(
                "Pausing, with {} MB of routes copied and compared in {:.1?}.",
                self.copy.bytes / 1_000_000,
                began.elapsed()
            ));
            if let Some(outcome) = self.hand_over().await? {
                return Ok(outcome);
            }
            sleep(REST_AFTER_PAUSE).await;
        }
        bail!(
            "{MOST_PAUSES} pauses were called off, the last because {}",
            self.complaint
        )
    }

    async fn begin(&mut self, last_attempt: u64) -> Result<()> {
        self.refresh().await?;
        let Upgrade { old, new, .. } = &*self;
        if ![old.last_offer, old.attempt].contains(&old.status.last_offer)
            || ![last_attempt, new.attempt].contains(&new.status.attempt)
        {
            return Err(refused(
                "a cluster has restarted, or another upgrade has begun",
            ));
        }
        self.old.step(Kind::Offer).await?;
        if self.new.status.attempt != self.new.attempt {
            let follow = Step {
                source: Some(self.old.status.clone()),
                last_attempt,
                ..self.new.step_of(Kind::Follow)
            };
            self.new.ask_one(Question::Step(follow)).await?;
        }
        let theirs = self
            .old
            .ask_one(Question::GetConfiguration(Empty {}))
            .await?;
        let theirs = theirs.configuration.unwrap_or_default();
        self.old.version = theirs.version;
        let ours = self.new.ask_one(Question::SetConfiguration(theirs)).await?;
        self.new.version = ours.configuration.unwrap_or_default().version;
        Ok(())
    }

    async fn require_fit(&mut self) -> Result<()> {
        self.refresh().await?;
        // A node may have entered service since the command began.
        self.check_ports()?;
        for side in [&self.old, &self.new] {
            // A shadow that restarts still follows, but has lost all that it was given.
            if side.status.attempt != side.attempt || side.status.bfd_key != self.old.status.bfd_key
            {
                return Err(side.blame(refused("it has restarted, or another upgrade has begun")));
            }
            if let Some(obstacle) = side.status.obstacles.first() {
                return Err(side.blame(failed(obstacle)));
            }
            if side.status.configuration_version != side.version {
                return Err(side.blame(refused("its configuration has changed meanwhile")));
            }
        }
        Ok(())
    }

    async fn require_facts(&mut self) -> Result<()> {
        self.refresh().await?;
        match facts::awaited(&self.old.status, &self.new.status) {
            Some(kind) => Err(self.new.blame(failed(format!("it has yet to get {kind}")))),
            None => Ok(()),
        }
    }

    /// Returns once the new cluster keeps up, and what differs is known.
    async fn catch_up(&mut self) -> Result<Outcome> {
        self.require_fit().await?;
        let (mut level_since, mut fewest) = (None, (usize::MAX, Instant::now()));
        loop {
            let began = Instant::now();
            if !self.round().await? {
                level_since = None;
            } else if level_since.is_none() {
                self.require_facts().await?;
                // Counted from the round's end, so that all which it has found has lasted as long.
                level_since = self.round().await?.then(Instant::now);
            } else {
                let is_known = level_since.is_some_and(|it| it.elapsed() >= LASTING)
                    || self.comparison.differing(Duration::ZERO).next().is_none();
                let count = self.comparison.differing(LASTING).count();
                if !is_known || count < fewest.0 {
                    fewest = (if is_known { count } else { usize::MAX }, Instant::now());
                }
                if is_known && (count == 0 || fewest.1.elapsed() >= STEADY) {
                    break;
                }
                tokio::time::sleep_until(began + RETRY_INTERVAL).await;
            }
            if Instant::now() >= self.deadline {
                return Err(failed(match &*self.complaint {
                    "" => "the new cluster has not caught up in time".to_owned(),
                    last => format!("the time is up, and the last obstacle was this: {last}"),
                }));
            }
        }

        let sides = [&mut self.old, &mut self.new];
        let lasting = self
            .comparison
            .describe(sides, &self.copy.classes, LASTING, None)
            .await?;
        let mut outcome = self.outcome(self.copy.streams.len(), &lasting);
        outcome.differing_routes += self
            .comparison
            .differing(LASTING)
            .count()
            .saturating_sub(MOST_DIFFERENCES);
        self.rehearse(outcome.differing_routes).await?;
        self.round().await?;
        self.round().await.map(|_| outcome)
    }

    /// Returns whether it has dealt with all that had changed when it began.
    async fn round(&mut self) -> Result<bool> {
        let Upgrade {
            old,
            new,
            copy,
            comparison,
            ..
        } = self;
        let (pieces, has_more) = copy.tap(old, None).await?;
        copy.locate(old, new).await?;
        copy.mirror(new, pieces).await?;
        if has_more {
            return Ok(false);
        }
        if !(old.is_watched && new.is_watched) {
            (old.is_watched, new.is_watched, *comparison) = Default::default();
        }
        let ours = async {
            let index = pause::settle(new, None).await?;
            comparison::digests(new, &copy.classes, Some(index)).await
        };
        let both: [_; 2] = tokio::join!(comparison::digests(old, &copy.classes, None), ours).into();
        let mut outcome = Ok(true);
        for (side, replies) in both.into_iter().enumerate() {
            outcome = replies.and_then(|mut replies| {
                comparison.note(side, &mut replies);
                Ok(outcome? && replies.iter().all(|it| !it.has_more))
            });
        }
        let has_ids = |it: &handover::Peer| {
            it.agreement
                .as_ref()
                .is_some_and(|it| !it.add_path_out.is_empty())
        };
        if outcome != Ok(true) || !copy.classes.iter().any(has_ids) {
            return outcome;
        }
        let all = comparison
            .describe([old, new], &copy.classes, Duration::ZERO, None)
            .await?;
        Ok(comparison::renumber(new, &copy.classes, &all).await? < MOST_DIFFERENCES / 4)
    }

    /// None if the pause was called off.
    async fn hand_over(&mut self) -> Result<Option<Outcome>> {
        // Neither cluster speaks while the release is being saved, and that cannot be called off.
        let longest = self.longest_pause().saturating_sub(self.save_time);
        self.stopwatch = Stopwatch(Instant::now());
        let prepared = self.prepare(longest).await;
        let released = match &prepared {
            Ok(_) => {
                self.old.deadline = self.old.deadline.map(|it| it + self.save_time);
                self.old.step(Kind::Release).await
            }
            Err(error) => Err(error.clone()),
        };
        self.old.deadline = None;
        if let Err(error) = released {
            self.new.deadline = None;
            if !self
                .retry(
                    self.deadline.max(Instant::now() + 10 * STEADY),
                    Upgrade::conclude,
                )
                .await?
            {
                self.stopwatch.lap("called off");
                let Error::Failed(why) = error else {
                    return Err(error);
                };
                self.complain(why);
                return Ok(None);
            }
        }
        self.stopwatch.lap("released");
        self.new.deadline = Some(Instant::now() + cluster::RETRY_AFTER);
        if self.new.step(Kind::Activate).await.is_err() {
            let deadline = Instant::now() + 10 * STEADY;
            self.retry(deadline, async |it| {
                it.new.step_anywhere(Kind::Activate).await
            })
            .await?;
        }
        self.stopwatch.lap("speaking");
        let (sessions, differences) = prepared?;
        let pause_ms = Some(self.stopwatch.0.elapsed().as_millis() as u64);
        Ok(Some(Outcome {
            pause_ms,
            ..self.outcome(sessions, &differences)
        }))
    }

    fn outcome(&self, sessions: usize, differences: &[Difference]) -> Outcome {
        let mut examples = Vec::from_iter(differences.iter().filter_map(|route| {
            let (class, held, due) = route.changed_classes().next()?;
            let change = match (held, due) {
                ([], _) => "announced",
                (_, []) => "withdrawn",
                ([held], [due]) if held.hidden_from == due.hidden_from => "other attributes",
                _ => "another path",
            };
            let peer = self.copy.classes[class as usize].address.clone();
            Some(Example {
                route: route.name.clone(),
                peer,
                change,
            })
        }));
        let (differing_routes, [old, new]) = (examples.len(), [&self.old.status, &self.new.status]);
        examples.truncate(SHOWN_DIFFERENCES);
        Outcome {
            old_release: old.release.clone(),
            new_release: new.release.clone(),
            old_protocol: old.protocol,
            new_protocol: new.protocol,
            sessions,
            routes: self.comparison.routes(),
            differing_routes,
            examples,
            pause_ms: None,
        }
    }
}
