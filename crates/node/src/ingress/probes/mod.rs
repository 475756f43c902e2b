//! Full-size probes along the paths that peers' packets take (I14).
//!
//! From each node to each other there are four *paths*: in each IP version one straight across the
//! segment, as a forwarded packet goes, and one through the router to a VIP that the other holds.
//! A node visits the others in turn. A visit is a probe along each way, and a [`Notice`] of them over
//! the nodes' own link. So the receiver knows for certain what was lost, and only then does it answer,
//! with a [`Report`]. While a path is unsettled, both its ends probe with all nodes at every tick,
//! which shows whose fault it is. Across a routed `fabric` the paths are others, and the rest is the same.
//! There a last probe tells a node that its tenure has ended, as its own links may bring it nothing.

mod data_path;
mod echo;
mod fabric;
#[cfg(test)]
mod fabric_tests;
mod stamp;
#[cfg(test)]
mod tests;
mod verdicts;

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Instant;

use cluster::{NodeId, Tenure};
use config::Mode;
use serde::{Deserialize, Serialize};
use wire::Mac;

use crate::clock::TICK;
use crate::view::View;
use data_path::{DataPath, State};
pub(crate) use echo::Echo;
use echo::Echoes;
use fabric::Fabric;
pub(crate) use fabric::{Router, racks};
use stamp::{Keeper, Key, Stamp};

/// While all is well a node makes one visit in so many ticks, however large the cluster.
const TICKS_PER_VISIT: usize = 4;
/// Notices beyond these are dropped, as when a link delivers a backlog.
const MOST_UNJUDGED: usize = 8;

const DATA_PATHS: usize = 4;
/// In place of a path: the probe's number is a tenure of its receiver that has ended.
const DISMISSAL: usize = DATA_PATHS;
/// In place of a path: the probe is an `echo` for its receiver to answer, or the answer.
const ECHO_REQUEST: usize = DATA_PATHS + 1;
const ECHO_REPLY: usize = DATA_PATHS + 2;

/// The paths' numbers, for IPv4 (0) and IPv6 (1).
const fn direct(ip: usize) -> usize {
    ip
}
const fn routed(ip: usize) -> usize {
    2 + ip
}

/// In each IP version, the one VIP of a node that is probed.
type Vips = [Option<IpAddr>; 2];

/// "I have just sent you these probes."
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Notice {
    /// The sender's and the receiver's.
    tenures: (Tenure, Tenure),
    /// For the probes that go the other way.
    key: Key,
    mtu: u16,
    number: u64,
    /// For each way that was probed, whether it should work. A router need not send probes back.
    sent: [Option<bool>; DATA_PATHS],
    /// Which of the receiver's VIPs they were for.
    vips: Vips,
    /// The sender's, since under `routed` the map does not have them.
    own_vips: Vips,
    /// The last that the sender has had, so that a lost one is repeated.
    report: Findings,
}

/// "This is how your probes fare."
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Report {
    findings: Findings,
    wants_more: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Findings {
    states: [State; DATA_PATHS],
    /// In each IP version: the router brings others' probes, and not yours.
    is_alone: [bool; 2],
    /// In each IP version: no node's probes come across the segment.
    is_deaf: [bool; 2],
}

/// A probe to be sent: to a node's or a router's MAC, or else through the gateway.
pub(crate) struct Probe {
    pub(crate) to: Option<Mac>,
    pub(crate) dst: IpAddr,
    pub(crate) mtu: u16,
    pub(crate) body: Vec<u8>,
}

/// What a tick has to send.
#[derive(Default)]
pub(crate) struct Sending {
    pub(crate) probes: Vec<Probe>,
    pub(crate) notices: Vec<(NodeId, Notice)>,
    pub(crate) reports: Vec<(NodeId, Report)>,
    /// A way to this node has broken or been mended, so peers may have backed off.
    pub(crate) ends_outage: bool,
}

/// What this node's port is known to do in one IP version, without probes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reach {
    /// It is unused, or the fault is known already.
    Nothing,
    Segment,
    Router,
}

/// Another node in service.
struct Other {
    tenure: Tenure,
    /// Its key and MTU, once it has said them.
    known: Option<(Key, u16)>,
    vips: Vips,
    /// Of our paths to it.
    findings: Findings,
    is_due: bool,
    /// In each IP version, whether its last notice showed that it has a carrier, and its gateway if any.
    is_probing: [bool; 2],
    /// Its paths to us.
    data_paths: [DataPath; DATA_PATHS],
    unjudged: VecDeque<(Instant, Notice)>,
    /// The number of its last echo, so that a copy of one draws no answer.
    last_echo: u64,
}

pub(crate) struct Prober {
    keeper: Keeper,
    pub(super) mtu: u16,
    tenure: Option<Tenure>,
    others: BTreeMap<NodeId, Other>,
    ticks: usize,
    pub(super) vips: Vips,
    /// In each IP version, whether the router was last seen to bring a probe to some VIP. If not, a
    /// VIP's next holder is not blamed, so trouble at the router moves a VIP only once.
    pub(super) router_works: [bool; 2],
    /// Under `routed` steering.
    fabric: Option<Fabric>,
    echoes: Echoes,
}

impl Prober {
    pub(crate) fn new(seed: u64, mtu: u16) -> Prober {
        Prober {
            keeper: Keeper::new(seed),
            mtu,
            tenure: None,
            others: BTreeMap::new(),
            ticks: 0,
            vips: [None; 2],
            router_works: [false; 2],
            fabric: None,
            echoes: Echoes::default(),
        }
    }

    /// The first four bytes of every probe for this node.
    pub(crate) fn mark(&self) -> u32 {
        self.keeper.key.mark()
    }

    pub(crate) fn leave(&mut self) {
        self.tenure = None;
        self.others.clear();
    }

    /// For the nodes in other racks that are no longer in service in this new `view`. One that does not
    /// know it would draw peers' packets until its lease ended.
    pub(crate) fn dismissals(&self, view: &View) -> Vec<Probe> {
        let gone = (self.others.iter()).filter(|(id, _)| view.map.tenure(**id).is_none());
        let dismissal = |(&id, other): (&NodeId, &Other)| {
            let fabric = self.fabric.as_ref()?;
            let mut data_paths =
                (0..DATA_PATHS).filter(|&data_path| !other.findings.states[data_path].is_broken());
            let (to, dst) = data_paths.find_map(|data_path| {
                fabric
                    .first_hop(id, data_path)
                    .zip(other.vips[data_path % 2])
            })?;
            let stamp = Stamp {
                from: view.me,
                data_path: DISMISSAL,
                number: other.tenure.0,
            };
            let body = other.known?.0.sign(stamp, self.tenure?);
            Some(Probe {
                to: Some(to),
                dst,
                mtu: 0,
                body,
            })
        };
        gone.filter_map(dismissal).collect()
    }

    pub(crate) fn follow(&mut self, view: &View) {
        if std::mem::replace(&mut self.tenure, view.tenure()) != view.tenure() {
            self.others.clear();
        }
        (self.others).retain(|&id, other| view.map.tenure(id) == Some(other.tenure));
        for (&id, node) in &view.map.nodes {
            if let Some(tenure) = node
                .tenure
                .filter(|_| id != view.me && self.tenure.is_some())
            {
                self.others.entry(id).or_insert_with(|| Other::new(tenure));
            }
        }
        match view.config.steering.mode {
            Mode::Link => self.follow_vips(view),
            Mode::Routed => self.fabric.get_or_insert_default().follow(view),
        }
    }

    fn follow_vips(&mut self, view: &View) {
        self.fabric = None;
        for (&id, other) in &mut self.others {
            for ip in update_vips(&mut other.vips, id, view) {
                other.findings.states[routed(ip)] = State::Unknown;
            }
        }
        for ip in update_vips(&mut self.vips, view.me, view) {
            (self.others.values_mut()).for_each(|it| it.data_paths[routed(ip)].forget());
        }
    }

    /// Takes this node's own addresses in its rack, and its routers. They matter under `routed` alone.
    pub(crate) fn follow_uplinks(&mut self, own: Vips, routers: &[Router]) {
        if let Some(fabric) = &mut self.fabric {
            fabric.set_routers(routers);
            self.vips = own;
        }
    }

    /// The routers not to be used, because the other one works better.
    pub(crate) fn worse_routers(&self) -> Vec<IpAddr> {
        self.fabric.iter().flat_map(Fabric::worse_routers).collect()
    }

    /// Returns whether it says that this node's tenure has ended.
    pub(crate) fn handle_probe(&mut self, body: &[u8]) -> bool {
        let tenure_of = |id| Some(self.others.get(&id)?.tenure);
        if let Some(Stamp {
            from,
            data_path,
            number,
        }) = self.keeper.key.verify(body, tenure_of)
        {
            if data_path == DISMISSAL && self.tenure.is_some_and(|it| it.0 == number) {
                return true;
            }
            let data_path =
                (self.others.get_mut(&from)).and_then(|it| it.data_paths.get_mut(data_path));
            if data_path.is_some_and(|it| it.handle_probe(number)) {
                return false;
            }
        }
        self.keeper.note_useless(body);
        false
    }

    pub(crate) fn handle_notice(&mut self, from: NodeId, notice: Notice, now: Instant) {
        if let Some(other) = self.others.get_mut(&from)
            && Some(notice.tenures) == self.tenure.map(|own| (other.tenure, own))
            && other.unjudged.len() < MOST_UNJUDGED
        {
            other.is_due |= other.known.replace((notice.key, notice.mtu)).is_none();
            if self.fabric.is_some() {
                other.vips = notice.own_vips;
            }
            other.is_probing = [0, 1].map(|ip| notice.sent[direct(ip)].is_some());
            other.unjudged.push_back((now, notice));
        }
    }

    pub(crate) fn handle_report(&mut self, from: NodeId, report: Report) {
        let Some(other) = self.others.get_mut(&from) else {
            return;
        };
        other.findings = report.findings;
        other.is_due |= report.wants_more;
        if report.findings.states.iter().any(|it| it.is_unsettled()) {
            self.others.values_mut().for_each(|it| it.is_due = true);
        }
    }

    /// Judges the probes that have had a tick to arrive, and makes the visits that are due.
    pub(crate) fn tick(&mut self, view: &View, reach: [Reach; 2], now: Instant) -> Sending {
        let mut sending = Sending::default();
        let has_new_key = self.keeper.tick(now);
        for other in self.others.values_mut() {
            other.is_due |= has_new_key;
            if self.keeper.is_flooded(now) {
                other.unjudged.clear();
            }
        }
        self.judge(reach, &mut sending, now);
        self.review_router();
        if let Some(fabric) = &mut self.fabric {
            fabric.weigh(&self.others);
        }
        self.ticks += 1;
        self.expire_echoes();
        if self.ticks.is_multiple_of(TICKS_PER_VISIT) {
            // Each node begins after itself, so that they do not all visit the same one.
            let turn = self.others.range(..view.me).count() + self.ticks / TICKS_PER_VISIT;
            let turn = turn % self.others.len().max(1);
            (self.others.values_mut().nth(turn))
                .into_iter()
                .for_each(|it| it.is_due = true);
        }
        let due = self.others.iter_mut();
        let due = due.filter_map(|(&id, it)| std::mem::take(&mut it.is_due).then_some(id));
        for id in Vec::from_iter(due) {
            self.visit(id, view, reach, &mut sending);
        }
        sending
    }

    fn review_router(&mut self) {
        for (ip, works) in self.router_works.iter_mut().enumerate() {
            let first = if self.fabric.is_some() {
                direct(ip)
            } else {
                routed(ip)
            };
            let both = |it: &Other| {
                [first, routed(ip)].map(|data_path| {
                    [
                        it.findings.states[data_path],
                        it.data_paths[data_path].state,
                    ]
                })
            };
            let is_any = |state| {
                self.others
                    .values()
                    .flat_map(both)
                    .flatten()
                    .any(|it| it == state)
            };
            *works = is_any(State::Working) || *works && !is_any(State::Broken);
        }
    }

    fn visit(&self, id: NodeId, view: &View, reach: [Reach; 2], sending: &mut Sending) {
        let (Some(tenure), other) = (self.tenure, &self.others[&id]) else {
            return;
        };
        let (from, number, mut sent) = (view.me, self.ticks as u64, [None; DATA_PATHS]);
        for (data_path, sent) in sent.iter_mut().enumerate() {
            if let Some((key, mtu)) = other.known
                && let Some((to, dst)) = self.destination(id, data_path, reach, view)
            {
                let (mtu, body) = (
                    mtu.min(self.mtu),
                    key.sign(
                        Stamp {
                            from,
                            data_path,
                            number,
                        },
                        tenure,
                    ),
                );
                sending.probes.push(Probe { to, dst, mtu, body });
                let is_direct = to.is_some() && self.fabric.is_none();
                *sent = Some(is_direct || self.router_works[data_path % 2]);
            }
        }
        let notice = Notice {
            tenures: (tenure, other.tenure),
            key: self.keeper.key,
            mtu: self.mtu,
            number,
            sent,
            vips: other.vips,
            own_vips: self.vips,
            report: other.findings,
        };
        sending.notices.push((id, notice));
    }

    /// The MAC, unless it is the gateway's, and the IP destination of a probe for `node` along `data_path`.
    fn destination(
        &self,
        node: NodeId,
        data_path: usize,
        reach: [Reach; 2],
        view: &View,
    ) -> Option<(Option<Mac>, IpAddr)> {
        let ip = data_path % 2;
        let vip = self.others[&node].vips[ip];
        match (&self.fabric, reach[ip]) {
            (_, Reach::Nothing) => None,
            (Some(fabric), _) => Some((Some(fabric.first_hop(node, data_path)?), vip?)),
            _ if data_path == direct(ip) => {
                let mut services = view.config.router.addresses.iter();
                let service = services.find(|it| it.is_ipv4() == (ip == 0))?;
                Some((Some(Mac(view.map.nodes.get(&node)?.mac)), *service))
            }
            (_, Reach::Segment) => None,
            (_, Reach::Router) => Some((None, vip?)),
        }
    }

    fn judge(&mut self, reach: [Reach; 2], sending: &mut Sending, now: Instant) {
        // Across a fabric, a node that has started behind a broken link has seen no probe arrive.
        let expects_all = self
            .router_works
            .map(|works| works && self.fabric.is_some());
        let mut judged = BTreeMap::new();
        for (&id, other) in &mut self.others {
            let broken = |other: &Other| other.data_paths.each_ref().map(|it| it.state.is_broken());
            let before = broken(other);
            judged.extend(
                other
                    .judge(reach, self.vips, expects_all, now)
                    .map(|believed| (id, believed)),
            );
            sending.ends_outage |= broken(other) != before;
        }
        let is_unsettled = |id| {
            self.others[id]
                .data_paths
                .iter()
                .any(|it| it.state.is_unsettled())
        };
        let asks_all = judged.keys().any(is_unsettled);
        for (&id, other) in &self.others {
            let believed = judged.get(&id);
            if believed.is_none() && !asks_all {
                continue;
            }
            let findings = self.findings_for(other);
            let wants_more = asks_all || other.data_paths.iter().any(DataPath::wants_more);
            if wants_more || believed != Some(&findings) {
                sending.reports.push((
                    id,
                    Report {
                        findings,
                        wants_more,
                    },
                ));
            }
        }
    }

    fn findings_for(&self, other: &Other) -> Findings {
        let states = other.data_paths.each_ref().map(|it| it.state);
        let is_alone = [0, 1].map(routed).map(|data_path| {
            states[data_path].is_broken()
                && (self.others.values()).any(|it| it.data_paths[data_path].state == State::Working)
        });
        let is_deaf = [0, 1].map(|ip| {
            states[direct(ip)].is_broken()
                && (self.others.values())
                    .all(|it| it.data_paths[direct(ip)].state != State::Working)
        });
        Findings {
            states,
            is_alone,
            is_deaf,
        }
    }
}

impl Other {
    fn new(tenure: Tenure) -> Other {
        Other {
            tenure,
            known: None,
            vips: [None; 2],
            findings: Findings::default(),
            is_due: true,
            is_probing: [false; 2],
            data_paths: Default::default(),
            unjudged: VecDeque::new(),
            last_echo: 0,
        }
    }

    /// Returns what its sender believes, if a notice was due.
    fn judge(
        &mut self,
        reach: [Reach; 2],
        own: Vips,
        expects_all: [bool; 2],
        now: Instant,
    ) -> Option<Findings> {
        let mut believed = None;
        while let Some((_, notice)) = self.unjudged.pop_front_if(|(at, _)| now >= *at + TICK) {
            for (number, data_path) in self.data_paths.iter_mut().enumerate() {
                let ip = number % 2;
                let is_ours = number == direct(ip) || notice.vips[ip] == own[ip];
                match notice.sent[number].filter(|_| is_ours) {
                    Some(is_expected) => {
                        data_path.judge(notice.number, is_expected || expects_all[ip], now)
                    }
                    None => data_path.forget(),
                }
            }
            believed = Some(notice.report);
        }
        let data_paths = self.data_paths.iter_mut().enumerate();
        let unwatched = data_paths.filter(|(number, _)| reach[number % 2] == Reach::Nothing);
        unwatched.for_each(|(_, data_path)| data_path.forget());
        believed
    }
}

/// How many paths are broken, and how many are known.
fn tally(states: impl Iterator<Item = State>) -> (usize, usize) {
    let known = states.filter(|&it| it != State::Unknown);
    known.fold((0, 0), |(broken, all), it| {
        (broken + usize::from(it.is_broken()), all + 1)
    })
}

/// Finds the VIPs of `node` that are to be probed. Returns the IP versions in which that has changed.
fn update_vips(vips: &mut Vips, node: NodeId, view: &View) -> Vec<usize> {
    let first = |ip| {
        let is_of_version = |vip: &IpAddr| vip.is_ipv4() == (ip == 0);
        // Beside ECMP next hops, the router does not use a service address as a VIP.
        let next_hops = &view.config.steering.vips;
        let is_used =
            |vip: &IpAddr| next_hops.contains(vip) || !next_hops.iter().any(is_of_version);
        let all = view.config.vips().into_iter().zip(&view.map.vips);
        let mut held = all.filter_map(|(vip, &holder)| (holder == node).then_some(vip));
        held.find(|vip| is_of_version(vip) && is_used(vip))
    };
    let old = std::mem::replace(vips, [0, 1].map(first));
    (0..2).filter(|&ip| old[ip] != vips[ip]).collect()
}
