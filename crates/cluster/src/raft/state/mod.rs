//! The replicated state, and what each entry does to it.
//!
//! It is a pure function of the log: no clock, no knowledge of who is reachable. It is small, a few
//! kilobytes and the configuration, and a snapshot is simply all of it. The decisions themselves
//! pass through to the worker and are not kept.

mod cluster_mode;
mod command;
mod departures;
mod draft;
mod forecast;
mod layout;
mod peer_check;
mod placement;
mod preferred_nodes;
mod reports;
mod roster;
mod runs;
mod shards;
mod submissions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ids::{Birth, Epoch, Incarnation, LogIndex, MapVersion, NodeId, SlotId, SlotTable, Tenure};
use serde::{Deserialize, Serialize};

use crate::change::{Refusal, Ticket};
use crate::faults::{Fault, Role};
use crate::map::{Content, Map, PreferredNodes, Shard, Slot};
use crate::releases::Releases;
use crate::settings::Stamp;
use crate::storage::record::{Identity, Record};
use crate::storage::secrets::{Secret, Secrets};
use crate::storage::voters::{List, Voters};
pub use command::Declaration;
pub(crate) use command::{
    CaughtUp, Command, Demotion, Findings, Move, Newcomer, Piece, Proposal, Step, Submission,
    Synced, Wait,
};
pub use departures::{LazyRedundancy, Redundancy};
use draft::Draft;
pub(crate) use layout::{Balance, COPIES, Layout, Work};
pub(crate) use peer_check::PeerCheck;
use reports::Reports;
pub(crate) use reports::{Doubt, Grade, Grades, Report};
pub(crate) use roster::Roster;

/// The index of a generation's first state.
pub(crate) const FIRST_ENTRY: LogIndex = LogIndex(1);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct State {
    pub(crate) map: Arc<Map>,
    pub(crate) roster: Roster,
    /// Has the same keys as the map's nodes.
    pub(crate) details: BTreeMap<NodeId, NodeDetails>,
    /// Slots with no copy left, which start again empty as soon as any node is in service.
    lost: BTreeSet<SlotId>,
    pub(crate) stamp: Stamp,
    identity: Identity,
    pub(crate) voters: Voters,
    /// The first stamp that this generation has had with its configured nodes.
    pub(crate) listed_at: Stamp,
    /// A node has been removed in this generation.
    has_removed: bool,
    pub(crate) releases: Releases,
    pub(crate) secrets: Secrets,
    /// The stamp of the last record to which a secret was added.
    before_secret: Stamp,
    /// The entry that brought the configuration in force.
    pub(crate) configured_at: LogIndex,
    /// The version of the map, but for what owners have declared. Sessions that come and go unsettle nothing.
    pub(crate) placed: MapVersion,
    /// The last entry whose decisions counted, or 0.
    pub(crate) last_decision: LogIndex,
    pub(crate) reports: Arc<Reports>,
    /// The whole seconds that leaders have so far spent on each wait.
    pub(crate) waits: BTreeMap<Wait, u64>,
}

/// What the log knows about a node that workers need not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct NodeDetails {
    pub(crate) next_proposal: u64,
    /// The entry that ended its last tenure.
    pub(crate) down_at: LogIndex,
    /// How often it has lately been demoted. Here that outlasts a change of leader, and a crash.
    failures: u8,
    last_submission: Option<Ticket>,
    draft: Option<Draft>,
    drained_by_operator: bool,
    /// The operator has accepted the loss of sessions, so it is no last resort for them.
    drain_is_forced: bool,
    /// The entry in which its process asked to leave.
    asked_to_leave: Option<LogIndex>,
    /// The operator waits for the drain's first check.
    drain_is_new: bool,
    peer_check: PeerCheck,
    /// In this check.
    was_recalled: bool,
    /// That process may exit.
    released: bool,
}

/// What an entry means beyond the change to the state.
pub(crate) enum Outcome {
    Nothing,
    Decided(Proposal),
    Changed {
        incarnation: Incarnation,
        ticket: Ticket,
        result: Result<(), Refusal>,
    },
    Dissolved,
}

impl State {
    /// A generation's first state, in which nobody is in service and all slots are still to be born.
    pub(crate) fn genesis(
        generation: u64,
        (record, stamp): (&Record, Stamp),
        bootstrap_nodes: &[Newcomer],
        slots: usize,
        shards: usize,
    ) -> State {
        let (nobody, first) = (NodeId(0), FIRST_ENTRY);
        let owner = bootstrap_nodes
            .first()
            .map_or(nobody, |bootstrap_node| bootstrap_node.node);
        let slot = Slot {
            born: Birth::at(first),
            owner,
            epoch: Epoch::at(first),
            standbys: Vec::new(),
            joiners: Vec::new(),
            lagging: None,
            reserves: Vec::new(),
            content: Content::Nothing,
            content_since: first,
        };
        let mut map = Map {
            generation,
            version: MapVersion::at(first),
            nodes: BTreeMap::new(),
            slots: vec![slot; slots],
            slot_table: Arc::default(),
            shards: vec![Shard::new(owner, first); shards],
            vips: Vec::new(),
            preferred_nodes: Arc::new(PreferredNodes::first(&record.settings, slots, shards)),
            departures: 0,
            suspensions: 0,
            peer_probes: 0,
            vips_stay: false,
            hook_target: None,
            quarantine: Arc::default(),
            settings: record.settings.clone(),
            settings_version: record.version,
            policy_version: 0,
            policy_indexes: Vec::new(),
            restart: crate::Restart::begin(0),
            cluster_mode: record.cluster_mode.clone(),
            last_offer: generation,
            bfd_key: generation,
        };
        let vacant = |list: &List| list.keys().map(|&it| (it, roster::vacancy(it))).collect();
        let mut state = State {
            map: Arc::new(map.clone()),
            roster: Roster {
                voters: vacant(&record.voters.current),
                outgoing: vacant(&record.voters.outgoing),
            },
            details: BTreeMap::new(),
            lost: (0..).map(SlotId).take(slots).collect(),
            stamp,
            identity: record.identity,
            voters: record.voters.clone(),
            listed_at: stamp,
            has_removed: record
                .voters
                .all()
                .any(|it| !record.settings.has_node(it.0)),
            releases: record.releases.clone(),
            secrets: record.secrets.clone(),
            before_secret: Stamp::default(),
            configured_at: first,
            placed: MapVersion::at(first),
            last_decision: LogIndex(0),
            reports: Arc::default(),
            waits: BTreeMap::new(),
        };
        state.add_nodes(&mut map);
        map.vips.fill(owner);
        for bootstrap_node in bootstrap_nodes {
            let Roster { voters, outgoing } = &mut state.roster;
            for list in [voters, outgoing] {
                (list.entry(bootstrap_node.node)).and_modify(|it| *it = bootstrap_node.incarnation);
            }
            state.seat(&mut map, *bootstrap_node);
        }
        for (node, details) in &mut state.details {
            details.drained_by_operator = record.drained.contains(node);
            details.drain_is_forced = record.forced_drains.contains(node);
        }
        state.mark_draining(&mut map);
        map.renew_hook_target();
        state.map = Arc::new(map);
        state
    }

    /// Gives a generation's first state the slots of its configured peers.
    pub(crate) fn with_slot_table(mut self, table: SlotTable) -> State {
        Arc::make_mut(&mut self.map).slot_table = Arc::new(table);
        self
    }

    /// True unless it has come from a garbled snapshot.
    pub(crate) fn has_details_of_each_node(&self) -> bool {
        (self.map.nodes.keys()).all(|node| self.details.contains_key(node))
    }

    /// Whether some voter is no longer configured, or has yet to leave a joint record.
    pub(crate) fn is_relisting(&self) -> bool {
        self.voters.is_joint()
            || self
                .voters
                .all()
                .any(|it| !self.map.settings.has_node(it.0))
    }

    /// What the record in force calls for, when these nodes have saved it.
    pub(crate) fn next_record(
        &self,
        has_saved: impl Fn(NodeId) -> bool,
        is_standalone: impl Fn(NodeId) -> bool,
    ) -> Option<Command> {
        if !self.voters.have_saved(self.stamp, &has_saved) {
            None
        } else if !self.stamp.is_established() {
            Some(Command::Establish)
        } else if self.voters.is_joint() {
            Some(Command::Relisted(self.stamp))
        } else if self.voters.is_lone() && self.voters.all().any(|it| is_standalone(it.0)) {
            // With that line in its file, an old disk of the first node would be a whole cluster.
            None
        } else {
            let next = self.voters.next(&self.map.settings, has_saved)?;
            Some(Command::Relist(self.stamp, next))
        }
    }

    /// The next step towards a secret that no removed node knows, once the voters have saved the record in force.
    pub(crate) fn next_secret(&self, entropy: [u8; 16]) -> Option<Command> {
        let have_all_left = self.map.nodes.len() == self.map.settings.nodes.len();
        if !self.stamp.is_established() || self.voters.is_joint() {
            None
        } else if self.secrets.pending.is_some() {
            Some(Command::SecretSaved)
        } else {
            let draw = || Command::AddSecret(Secret::draw(entropy, self.stamp));
            (self.secrets.is_due && have_all_left).then(draw)
        }
    }

    /// The stamp of the last edit but for a secret, which holds no change up if the disks are full.
    pub(crate) fn last_change(&self) -> Stamp {
        match self.before_secret.edited() == self.stamp {
            true => self.before_secret,
            false => self.stamp,
        }
    }

    pub(crate) fn record(&self) -> Record {
        let is_drained = |it: &NodeId| {
            self.details
                .get(it)
                .is_some_and(|it| it.drained_by_operator)
        };
        let drained = || self.map.settings.node_ids().filter(is_drained);
        Record {
            identity: self.identity,
            stamp: self.stamp,
            voters: self.voters.clone(),
            version: self.map.settings_version,
            settings: self.map.settings.clone(),
            drained: drained().collect(),
            has_removed: self.has_removed,
            releases: self.releases.clone(),
            cluster_mode: self.map.cluster_mode.on_disk(),
            secrets: self.secrets.clone(),
            forced_drains: drained()
                .filter(|it| self.details[it].drain_is_forced)
                .collect(),
        }
    }

    /// Whether this is the newest incarnation admitted for that node.
    pub(crate) fn is_current(&self, node: NodeId, incarnation: Incarnation) -> bool {
        self.map
            .nodes
            .get(&node)
            .is_some_and(|it| it.incarnation == Some(incarnation))
    }

    /// The newest incarnation of each node that has one.
    pub(crate) fn incarnations(&self) -> impl Iterator<Item = (NodeId, Incarnation)> + '_ {
        self.map
            .nodes
            .iter()
            .filter_map(|(&node, it)| Some((node, it.incarnation?)))
    }

    pub(crate) fn failures(&self, node: NodeId) -> u8 {
        self.details.get(&node).map_or(0, |it| it.failures)
    }

    pub(crate) fn learners(&self) -> impl Iterator<Item = Incarnation> + '_ {
        self.incarnations()
            .map(|(_, incarnation)| incarnation)
            .filter(|&incarnation| !self.roster.votes(incarnation))
    }

    /// Whether a process of `node` may be given a vote in the log. Nodes whose disks do not count could
    /// otherwise stop the log, or carry it on while the voters bootstrap another generation.
    pub(crate) fn may_vote(&self, node: NodeId) -> bool {
        !self.is_released(node)
            && (self.voters.has_admitted(node) || self.roster.voters.contains_key(&node))
    }

    /// Nodes that are neither configured nor voters, and hold nothing any more.
    pub(crate) fn retirees(&self) -> Vec<NodeId> {
        let configured: BTreeSet<NodeId> = self.map.settings.node_ids().collect();
        let removed = self
            .map
            .nodes
            .keys()
            .filter(|node| !configured.contains(node) && !self.voters.contains(**node));
        removed
            .copied()
            .filter(|&node| !self.map.holds_anything(node) && !self.forwards_after_removal(node))
            .collect()
    }

    /// The number that the next proposal of this tenure must have, if the tenure still lasts.
    pub(crate) fn next_proposal(&self, node: NodeId, tenure: Tenure) -> Option<u64> {
        let details = self.details.get(&node)?;
        (self.map.tenure(node) == Some(tenure)).then_some(details.next_proposal)
    }

    pub(crate) fn apply(&mut self, index: LogIndex, command: Command) -> Outcome {
        match command {
            Command::Decide(proposal) => return self.decide(proposal, index),
            Command::Piece(piece) => self.add_piece(piece),
            Command::Dissolve => return Outcome::Dissolved,
            Command::Establish if self.stamp.is_established() => {}
            Command::Establish => self.stamp = self.stamp.edited(),
            Command::Relist(of, next) if of == self.stamp => {
                self.voters.outgoing = std::mem::replace(&mut self.voters.current, next);
                self.stamp = self.stamp.edited();
            }
            Command::Relisted(of) if of == self.stamp => {
                self.voters.outgoing.clear();
                self.stamp = self.stamp.relisted();
            }
            Command::Relist(..) | Command::Relisted(_) => {}
            Command::AddSecret(secret) => {
                (self.secrets.pending, self.secrets.is_due) = (Some(secret), false);
                (self.before_secret, self.stamp) = (self.stamp, self.stamp.edited());
            }
            Command::SecretSaved => self.secrets.note_saved(),
            Command::Submission(submission, findings) if self.is_due(&submission) => {
                let (incarnation, ticket) = (submission.incarnation, submission.ticket);
                let result = self.edit(index, |state, map| {
                    state.carry_out(map, submission, &findings, index)
                });
                return Outcome::Changed {
                    incarnation,
                    ticket,
                    result,
                };
            }
            Command::Submission(..) => {}
            Command::Waited(waits) => self.waits = waits,
            Command::Report(report) => self.edit(index, |state, map| {
                Arc::make_mut(&mut state.reports).take(report, map)
            }),
            Command::LetGo {
                node,
                leaver,
                present,
            } => self.edit(index, |state, _| {
                if state.may_release(node, leaver, &present) {
                    state.details.entry(node).or_default().released = true;
                }
            }),
            Command::PeerCheck(node, next) => self.edit(index, |state, map| {
                state.advance_peer_check(map, node, next)
            }),
            Command::Demote(all) => self.edit(index, |state, map| state.demote(map, all, index)),
            Command::Forgive(node) => {
                let details = self.details.entry(node);
                details.and_modify(|it| it.failures = it.failures.saturating_sub(1));
            }
            Command::Restore(all) => self.edit(index, |_, map| placement::restore(map, &all)),
            Command::Up(voters) => self.edit(index, |state, map| state.up(map, &voters, index)),
            Command::GiveUp { node, down_at } => self.edit(index, |state, map| {
                let same_absence = state
                    .details
                    .get(&node)
                    .is_some_and(|it| it.down_at == down_at);
                if same_absence && map.tenure(node).is_none() {
                    state.give_up(map, node, index);
                }
            }),
            Command::Admit(newcomer) => {
                self.edit(index, |state, map| state.admit(map, newcomer, index))
            }
            Command::Readdress(to) => self.edit(index, |_, map| {
                let node = map.nodes.get_mut(&to.node);
                if let Some(node) = node.filter(|it| it.incarnation == Some(to.incarnation)) {
                    node.mac = to.mac;
                }
            }),
            Command::Presence {
                node,
                incarnation,
                is_heard,
            } => self.edit(index, |_, map| {
                let node = map.nodes.get_mut(&node).filter(|it| it.joining);
                if let Some(node) = node.filter(|it| it.incarnation == Some(incarnation)) {
                    node.fault = (!is_heard).then_some(Fault::Silent);
                }
            }),
            Command::EnterJoint { enter, retire } => self.enter_joint(&enter, &retire),
            Command::LeaveJoint => self.edit(index, State::leave_joint),
            Command::Synced(all) => self.edit(index, |_, map| {
                all.iter().for_each(|caught_up| match *caught_up {
                    CaughtUp::Slot(ref synced) => placement::promote_joiner(map, synced),
                    CaughtUp::Shard(shard, joiner) => shards::promote_joiner(map, shard, joiner),
                    CaughtUp::NoLonger(slot, holder) if caught_up.applies_to(map) => {
                        placement::drop_copy(&mut map.slots[usize::from(slot.0)], holder.node)
                    }
                    CaughtUp::NoLonger(..) => {}
                });
            }),
            Command::Declare(all) => {
                let placed = self.placed;
                self.edit(index, |_, map| {
                    (all.iter())
                        .for_each(|declaration| placement::declare(map, declaration, index));
                });
                self.placed = placed;
            }
            Command::Move(moves) => self.edit(index, |_, map| {
                moves
                    .into_iter()
                    .for_each(|planned| placement::make_move(map, planned, index));
            }),
        }
        Outcome::Nothing
    }

    /// Lets `change` work on a copy of the map, which gets a new version only if it then differs.
    fn edit<T>(&mut self, index: LogIndex, change: impl FnOnce(&mut State, &mut Map) -> T) -> T {
        let mut map = Map::clone(&self.map);
        let result = change(self, &mut map);
        cluster_mode::end_pause_if_moved(&self.map, &mut map);
        self.review_peer_checks(&map);
        self.mark_draining(&mut map);
        map.renew_hook_target();
        if map != *self.map {
            map.version = MapVersion::at(index);
            self.placed = map.version;
            self.map = Arc::new(map);
        }
        result
    }

    fn decide(&mut self, proposal: Proposal, index: LogIndex) -> Outcome {
        if self.next_proposal(proposal.node, proposal.tenure) != Some(proposal.number) {
            return Outcome::Nothing;
        }
        self.details.entry(proposal.node).or_default().next_proposal += 1;
        self.last_decision = index;
        Outcome::Decided(proposal)
    }

    fn demote(&mut self, map: &mut Map, mut all: Vec<Demotion>, index: LogIndex) {
        all.retain(|it| map.tenure(it.node) == Some(it.tenure));
        for it in &all {
            self.details.entry(it.node).or_default().failures = it.failures;
            placement::note_fault(map, it.node, it.fault);
        }
        let having = |role| all.iter().filter(move |it| it.fault.role() == role);
        having(Role::Suspended).for_each(|it| placement::suspend(map, it.node, index));
        let doomed = Vec::from_iter(having(Role::OutOfService).map(|it| it.node));
        self.take_out(map, &doomed, index);
        placement::hand_over_sessions(map, index);
    }

    fn take_out(&mut self, map: &mut Map, doomed: &[NodeId], index: LogIndex) {
        for &node in doomed {
            self.details.entry(node).or_default().down_at = index;
        }
        placement::take_out(map, doomed, index);
        placement::rehome(map, |map, node| map.tenure(node).is_none(), index);
        let is_vacant =
            |slot: &Slot| slot.content == Content::Nothing && map.tenure(slot.owner).is_none();
        let vacant = map
            .slots
            .iter()
            .zip(0..)
            .filter(|(slot, _)| is_vacant(slot));
        self.lost.extend(vacant.map(|(_, number)| SlotId(number)));
        self.replace_lost(map, index);
    }

    fn up(&mut self, map: &mut Map, voters: &[(NodeId, Incarnation)], index: LogIndex) {
        let nobody_served = map.in_service().next().is_none();
        for &(node, voter) in voters {
            if self.is_current(node, voter)
                && self.roster.votes(voter)
                && map.tenure(node).is_none()
            {
                self.details.entry(node).or_default().next_proposal = 0;
                placement::bring_in(map, node, index);
                if map.vips.is_empty() && map.has_sessions() {
                    Arc::make_mut(&mut self.reports).note_new_routes(node);
                }
            }
        }
        if nobody_served {
            placement::rehome(map, |_, _| true, index);
            shards::name_standbys(map, index);
            self.replace_lost(map, index);
        }
    }

    /// Gives up the slots of an owner that is out of service, as their other copies then are too.
    fn give_up(&mut self, map: &mut Map, node: NodeId, index: LogIndex) {
        let owned = map
            .slots
            .iter()
            .zip(0..)
            .filter(|(slot, _)| slot.owner == node);
        self.lost.extend(owned.map(|(_, number)| SlotId(number)));
        self.replace_lost(map, index);
    }

    fn replace_lost(&mut self, map: &mut Map, index: LogIndex) {
        if placement::rebirth(map, |slot| self.lost.contains(&slot), index) {
            self.lost.clear();
        }
    }

    fn admit(&mut self, map: &mut Map, newcomer: Newcomer, index: LogIndex) {
        let (node, incarnation) = (newcomer.node, newcomer.incarnation);
        if self.roster.is_joint() || self.is_current(node, incarnation) {
            return;
        }
        if map.tenure(node).is_some() {
            self.take_out(map, &[node], index);
        }
        placement::forget_copies(map, node, index);
        self.give_up(map, node, index);
        self.seat(map, newcomer);
    }

    fn seat(&mut self, map: &mut Map, newcomer: Newcomer) {
        let Newcomer {
            node,
            incarnation,
            mac,
        } = newcomer;
        if let Some((it, details)) = map.nodes.get_mut(&node).zip(self.details.get_mut(&node)) {
            (it.incarnation, it.mac, it.joining) = (Some(incarnation), mac, true);
            it.fault = None;
            *details = NodeDetails {
                drained_by_operator: details.drained_by_operator,
                drain_is_forced: details.drain_is_forced,
                // A process that asked to leave has not failed, and a drained node gets no work.
                failures: details.failures
                    * u8::from(details.asked_to_leave.is_none() && !details.drained_by_operator),
                ..NodeDetails::default()
            };
        }
    }

    fn enter_joint(&mut self, enter: &[(NodeId, Incarnation)], retire: &[NodeId]) {
        let retirees = self.retirees();
        let mut voters = self.roster.voters.clone();
        voters.extend(
            enter
                .iter()
                .copied()
                .filter(|&(node, learner)| self.is_current(node, learner) && self.may_vote(node)),
        );
        voters.retain(|node, _| !(retire.contains(node) && retirees.contains(node)));
        if !self.roster.is_joint() && !voters.is_empty() && voters != self.roster.voters {
            self.roster.outgoing = std::mem::replace(&mut self.roster.voters, voters);
        }
    }

    fn leave_joint(&mut self, map: &mut Map) {
        self.roster.outgoing.clear();
        for node in self.retirees() {
            if !self.roster.voters.contains_key(&node) {
                map.nodes.remove(&node);
                self.details.remove(&node);
            }
        }
    }
}

/// Bug 3164.
#[test]
fn a_hooks_target_stays_while_it_is_fit_and_does_not_return_before_the_others_were_tried() {
    let node = |name: &str| crate::NodeSettings {
        name: name.into(),
        zone: None,
    };
    let record = Record::from_file(crate::Settings {
        text: String::new(),
        nodes: ["a", "b", "c"].map(node).into(),
        vips: 1,
        timing: Default::default(),
        import_fingerprint: 0,
        history: String::new(),
    });
    let map = &mut Map::clone(&State::genesis(7, (&record, record.stamp), &[], 1, 1).map);
    (map.nodes.values_mut()).for_each(|it| it.tenure = Some(crate::Tenure(1)));
    let mut targets = Vec::new();
    for _ in 0..4 {
        map.renew_hook_target();
        let accused = map.hook_target.unwrap();
        targets.push(accused);
        let [during, afterwards] = [Some(crate::Fault::Unheard), None].map(|fault| {
            map.nodes.get_mut(&accused).unwrap().fault = fault;
            map.renew_hook_target();
            map.hook_target.unwrap()
        });
        assert!(during != accused && afterwards == during);
    }
    assert!(targets[0] != targets[2] && targets[0] == targets[3]);
}
