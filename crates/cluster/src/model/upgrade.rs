//! The commit of an upgrade: two clusters, and two runs of the command in either direction, which may overlap.
//!
//! The real [`ClusterMode`] takes every step. A step that was sent may be applied at any later time and more than
//! once, a command may stop anywhere, a slot may move, and a cluster may restart from any record that its
//! majority could have. One byte of a session stands for all that moves.

use std::collections::HashSet;

use crate::{Attempt, ClusterMode, ClusterModeStep};

#[derive(Clone, Copy, PartialEq, Debug)]
enum Flaw {
    ActivatesBeforeTheReleaseIsSaved,
    PausesBeforeFollowingIsSaved,
    PauseOutlastsAMove,
    FollowsWhateverCameBetween,
    AbandonsWithoutWithdrawing,
    OffersAgainAfterAnother,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Cluster {
    cluster_mode: ClusterMode,
    last_offer: Attempt,
    /// What it could restart with.
    disks: Vec<ClusterMode>,
    /// How many bytes its copy of the session has acknowledged.
    session: Option<u8>,
    is_sealed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    Idle,
    Offering,
    Following,
    Pausing,
    Sealing,
    Adopting(Option<u8>),
    Releasing,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Command {
    from: usize,
    last: Attempt,
    last_offer: Attempt,
    stage: Stage,
    /// Somebody has heard that the release is saved, or the withdrawal.
    may_activate: bool,
    may_abandon: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    clusters: [Cluster; 2],
    commands: [Command; 2],
    acknowledged: u8,
    restarts: u8,
}

impl World {
    fn check(&self) -> Result<(), &'static str> {
        let awaits = |one: &Cluster, other: &Cluster| matches!(one.cluster_mode, ClusterMode::Following(it, _) if other.cluster_mode == ClusterMode::Released(it));
        let [a, b] = &self.clusters;
        match [a, b].map(|it| it.cluster_mode.speaks().then_some(it)) {
            [Some(_), Some(_)] => Err("both speak"),
            [None, None] if !awaits(a, b) && !awaits(b, a) => Err("neither will ever speak"),
            [Some(it), _] | [_, Some(it)]
                if it.session.is_some_and(|it| it != self.acknowledged) =>
            {
                Err("an acknowledged byte is lost")
            }
            _ => Ok(()),
        }
    }

    /// The steps that a command, or a node on its behalf, has sent, each with its cluster.
    fn sent(&self, number: usize, flaw: Option<Flaw>) -> Vec<(usize, ClusterModeStep)> {
        let it = &self.commands[number];
        let (old, new) = (it.from, 1 - it.from);
        let last = match flaw {
            Some(Flaw::FollowsWhateverCameBetween) => self.clusters[new].cluster_mode.attempt(),
            _ => it.last,
        };
        let last_offer = match flaw {
            Some(Flaw::OffersAgainAfterAnother) => self.clusters[old].last_offer,
            _ => it.last_offer,
        };
        let follow = ClusterModeStep::Follow {
            last,
            nodes: Vec::new(),
            bfd_key: 0,
            settings_version: 0,
        };
        let pause = ClusterModeStep::Pause {
            round: 0,
            longest_ms: 0,
            settings_version: 0,
        };
        let all = [
            (
                it.stage >= Stage::Offering,
                old,
                ClusterModeStep::Offer(last_offer),
            ),
            (it.stage >= Stage::Offering, old, ClusterModeStep::Withdraw),
            (it.stage >= Stage::Following, new, follow),
            (it.stage >= Stage::Pausing, old, pause),
            (it.stage >= Stage::Pausing, old, ClusterModeStep::Resume(0)),
            (
                it.stage >= Stage::Releasing,
                old,
                ClusterModeStep::Release(0),
            ),
            (it.stage >= Stage::Releasing, old, ClusterModeStep::Confirm),
            (it.may_activate, new, ClusterModeStep::Activate),
            (
                it.may_abandon || flaw == Some(Flaw::AbandonsWithoutWithdrawing),
                new,
                ClusterModeStep::Abandon,
            ),
        ];
        Vec::from_iter(all.into_iter().filter(|it| it.0).map(|it| (it.1, it.2)))
    }

    fn apply(
        &self,
        number: usize,
        (at, step): &(usize, ClusterModeStep),
        is_saved: bool,
        flaw: Option<Flaw>,
    ) -> Option<World> {
        let mut last_offer = self.clusters[*at].last_offer;
        let cluster_mode = (self.clusters[*at].cluster_mode).after(
            number as Attempt + 1,
            step,
            &mut last_offer,
        )?;
        let mut next = self.clone();
        let (cluster, command) = (&mut next.clusters[*at], &mut next.commands[number]);
        cluster.is_sealed &= cluster_mode == cluster.cluster_mode;
        (cluster.cluster_mode, cluster.last_offer) = (cluster_mode, last_offer);
        (cluster.session).take_if(|_| {
            matches!(
                step,
                ClusterModeStep::Follow { .. } | ClusterModeStep::Abandon
            )
        });
        if step.is_saved() {
            let record = cluster.cluster_mode.on_disk();
            cluster.disks.retain(|it| !is_saved && *it != record);
            cluster.disks.push(record);
        }
        let is_done = is_saved
            || matches!(
                (step, flaw),
                (
                    ClusterModeStep::Release(_),
                    Some(Flaw::ActivatesBeforeTheReleaseIsSaved)
                ) | (
                    ClusterModeStep::Follow { .. },
                    Some(Flaw::PausesBeforeFollowingIsSaved)
                )
            );
        match (step, command.stage) {
            _ if !is_done => {}
            // A command that withdraws has given up.
            (ClusterModeStep::Offer(_), Stage::Offering) if !command.may_abandon => {
                command.stage = Stage::Following
            }
            (ClusterModeStep::Follow { .. }, Stage::Following) => command.stage = Stage::Pausing,
            (ClusterModeStep::Pause { .. }, Stage::Pausing) => command.stage = Stage::Sealing,
            (ClusterModeStep::Release(_) | ClusterModeStep::Confirm, _) => {
                command.may_activate = true
            }
            (ClusterModeStep::Withdraw, _) => command.may_abandon = true,
            _ => {}
        }
        Some(next)
    }

    fn successors(&self, flaw: Option<Flaw>) -> Vec<World> {
        let mut all = Vec::new();
        for number in 0..2 {
            for step in self.sent(number, flaw) {
                all.extend(
                    [false, true]
                        .iter()
                        .flat_map(|&it| self.apply(number, &step, it, flaw)),
                );
            }
            let mut add = |is_possible: bool, change: &dyn Fn(&mut World)| {
                all.extend(
                    is_possible
                        .then(|| self.clone())
                        .map(|mut it| (change(&mut it), it).1),
                );
            };
            let (Command { from, stage, .. }, attempt) =
                (self.commands[number].clone(), number as Attempt + 1);
            let [old, new] = [from, 1 - from].map(|it| &self.clusters[it]);
            add(stage == Stage::Idle, &|it| {
                it.commands[number].last_offer = old.last_offer;
                (it.commands[number].last, it.commands[number].stage) =
                    (new.cluster_mode.attempt(), Stage::Offering)
            });
            add(
                stage == Stage::Sealing && old.cluster_mode.pause() == Some((attempt, 0)),
                &|it| {
                    (it.clusters[from].is_sealed, it.commands[number].stage) =
                        (true, Stage::Adopting(old.session))
                },
            );
            if let Stage::Adopting(session) = stage {
                add(
                    new.cluster_mode == ClusterMode::Following(attempt, Vec::new()),
                    &|it| {
                        (it.clusters[1 - from].session, it.commands[number].stage) =
                            (session, Stage::Releasing)
                    },
                );
            }
            let cluster = &self.clusters[number];
            let may_commit =
                cluster.cluster_mode.speaks() && !cluster.is_sealed && cluster.session.is_some();
            add(may_commit && self.acknowledged == 0, &|it| {
                (it.acknowledged, it.clusters[number].session) = (1, Some(1))
            });
            add(cluster.cluster_mode.pause().is_some(), &|it| {
                it.clusters[number].is_sealed = false;
                if flaw != Some(Flaw::PauseOutlastsAMove) {
                    it.clusters[number].cluster_mode.interrupt();
                }
            });
            for cluster_mode in &cluster.disks {
                add(self.restarts < 2, &|it| {
                    it.restarts += 1;
                    it.clusters[number] = Cluster {
                        cluster_mode: cluster_mode.clone(),
                        session: None,
                        last_offer: 10 + Attempt::from(it.restarts),
                        is_sealed: false,
                        ..cluster.clone()
                    };
                });
            }
        }
        all
    }
}

/// Returns how many states there are, and whether the second command's attempt ever carries the session over.
fn search(second_from: usize, flaw: Option<Flaw>) -> Result<(usize, bool), &'static str> {
    let cluster = |cluster_mode: ClusterMode, session| Cluster {
        disks: vec![cluster_mode.clone()],
        last_offer: 10,
        cluster_mode,
        session,
        is_sealed: false,
    };
    let command = |from| Command {
        from,
        last: 0,
        last_offer: 0,
        stage: Stage::Idle,
        may_activate: false,
        may_abandon: false,
    };
    let first = World {
        clusters: [
            cluster(ClusterMode::Speaking, Some(0)),
            cluster(ClusterMode::Shadow, None),
        ],
        commands: [command(0), command(second_from)],
        acknowledged: 0,
        restarts: 0,
    };
    let (mut seen, mut open, mut has_arrived) =
        (HashSet::from([first.clone()]), vec![first], false);
    while let Some(world) = open.pop() {
        world.check()?;
        let new = &world.clusters[1 - second_from];
        has_arrived |=
            world.commands[1].may_activate && new.cluster_mode.speaks() && new.session.is_some();
        open.extend(
            world
                .successors(flaw)
                .into_iter()
                .filter(|it| !seen.contains(it) && seen.insert(it.clone())),
        );
    }
    Ok((seen.len(), has_arrived))
}

#[test]
fn just_one_cluster_speaks_and_it_has_every_acknowledged_byte() {
    for second_from in 0..2 {
        let (states, has_arrived) = search(second_from, None).unwrap();
        println!("{states} states");
        assert!(has_arrived);
    }
}

#[test]
fn each_rule_is_needed() {
    for flaw in [
        Flaw::ActivatesBeforeTheReleaseIsSaved,
        Flaw::PausesBeforeFollowingIsSaved,
        Flaw::PauseOutlastsAMove,
        Flaw::FollowsWhateverCameBetween,
        Flaw::AbandonsWithoutWithdrawing,
        Flaw::OffersAgainAfterAnother,
    ] {
        assert!(search(0, Some(flaw)).is_err(), "{flaw:?}");
    }
}
