//! Graceful restart through outages: a client does not lose a prefix that a source still has, for as long as
//! `docs/graceful-restart.md` says that the cluster keeps that source's routes or waits for them.
//!
//! It knows only when links and the power fail, and what peers write and read. Where the manual leaves
//! the cluster a choice, any choice passes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bgp::Prefix;

use super::{Verdict, require, tables::is_sent};
use crate::{
    ledger::Ledger,
    peer::Peer,
    plan::Profile,
    time::{Time, millis, seconds},
};

/// After an outage beyond the gateway, End-of-RIB waits at least so long for an idle source.
const IDLE_WAIT: Duration = seconds(20);
/// The cluster's timers start a little before a peer can see why.
const SLACK: Duration = millis(1500);
/// Peers whose links fail this far apart are both silent before either's hold timer can expire.
const TOGETHER: Duration = seconds(4);
/// An acknowledged table has been decided on by then, even through a failover.
const DECIDED: Duration = seconds(5);
/// An OPEN that is read this soon after a loss of power was sent before it.
const IN_FLIGHT: Duration = millis(5);

/// When the cluster must have a source's routes.
#[derive(Clone, Copy)]
struct Retention {
    from: Time,
    until: Time,
    /// For clients that take routes with LLGR_STALE.
    stale_until: Time,
}

impl Retention {
    fn starting(from: Time) -> Self {
        Self {
            from,
            until: Time::MAX,
            stale_until: Time::MAX,
        }
    }

    fn shorten(&mut self, until: Time, stale_until: Time) {
        self.until = self.until.min(until);
        self.stale_until = self.stale_until.min(stale_until);
    }
}

/// What a peer has acknowledged of its table, in a session that no outage has touched.
#[derive(Clone, Copy)]
enum Table {
    Unsent,
    Begun(Time),
    Whole { begun: Time, at: Time },
}

struct Record {
    profile: Profile,
    retention: Retention,
    /// None without a session, and once an outage has touched it.
    table: Option<Table>,
    /// Its present session has delivered a whole table.
    is_up: bool,
    /// Its link failed then while it was up, and it has read nothing since.
    silent_since: Option<Time>,
    /// The start of the silence that ended its last session.
    lost_in: Option<Time>,
    /// When it first read an OPEN after that.
    returned: Option<Time>,
    has_restarted: bool,
}

/// Why a client's End-of-RIB must wait for a source.
#[derive(Clone, Copy, Debug)]
enum Wait {
    /// They fell silent together. The wait counts from the client's return.
    Outage { client_returned: Option<Time> },
    /// The cluster lost power. The wait counts from the first session.
    Restart,
}

#[derive(Clone, Copy)]
struct Awaited {
    wait: Wait,
    has_source_returned: bool,
}

/// One series of outages, which begins with all tables right and at rest.
pub(crate) struct Kept {
    peers: Vec<Record>,
    deferral_time: Duration,
    /// The sources of each prefix whose paths have not changed since the beginning.
    sources: BTreeMap<Prefix, BTreeSet<usize>>,
    /// A client rightly loses a prefix while its best path is one that the client is not sent.
    has_hidden_path: BTreeSet<(usize, Prefix)>,
    /// By client and source.
    awaited: BTreeMap<(usize, usize), Awaited>,
    /// When the cluster last lost its power or all carriers, and its first session since.
    restart: Option<(Time, Option<Time>)>,
    /// When a peer last opened a session or delivered routes.
    pub(crate) last_input: Time,
}

impl Kept {
    pub(crate) fn new(peers: &[Peer], deferral_time: Duration, ledger: &Ledger) -> Self {
        let profiles = Vec::from_iter(peers.iter().map(|it| it.profile));
        let (mut sources, mut has_hidden_path) =
            (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        for (nlri, &version) in peers.iter().flat_map(|it| &it.routes) {
            let (path, prefix) = (&ledger[version], nlri.prefix);
            if !path.is_rejected(&profiles[path.source], prefix) {
                sources.entry(prefix).or_default().insert(path.source);
                let clients = (0..peers.len()).filter(|&it| !is_sent(&profiles, path, prefix, it));
                has_hidden_path.extend(clients.map(|client| (client, prefix)));
            }
        }
        let record = |profile| Record {
            profile,
            retention: Retention::starting(Time::ZERO),
            table: None,
            is_up: true,
            silent_since: None,
            lost_in: None,
            returned: None,
            has_restarted: false,
        };
        Self {
            peers: profiles.into_iter().map(record).collect(),
            deferral_time,
            sources,
            has_hidden_path,
            awaited: BTreeMap::new(),
            restart: None,
            last_input: Time::ZERO,
        }
    }

    pub(crate) fn changed(&mut self, prefixes: &[Prefix]) {
        self.sources.retain(|prefix, _| !prefixes.contains(prefix));
    }

    pub(crate) fn link_failed(&mut self, peer: usize, now: Time) {
        let record = &mut self.peers[peer];
        let [kept, stale] = record.profile.extras.times_kept();
        record.retention.shorten(now + kept, now + stale);
        record.table = None;
        if record.is_up {
            record.silent_since.get_or_insert(now);
        }
        record.lost_in.take_if(|_| record.returned.is_some());
        // The cluster may have sent the routes and End-of-RIB, and cannot know whether they arrived.
        self.awaited.retain(|&(client, source), awaited| {
            let is_served = match awaited.wait {
                Wait::Outage { client_returned } => {
                    client_returned.is_some() && [client, source].contains(&peer)
                }
                Wait::Restart => source == peer,
            };
            !(is_served && awaited.has_source_returned)
        });
    }

    pub(crate) fn power_lost(&mut self, now: Time) {
        let had_routes = |it: &Record| {
            let Retention { from, until, .. } = it.retention;
            from <= now.min(until) && now < until.saturating_add(DECIDED)
        };
        let all = 0..self.peers.len();
        let pairs =
            (all.clone()).flat_map(|client| all.clone().map(move |source| (client, source)));
        let pairs = pairs.filter(|&(client, source)| {
            let earlier = self.awaited.get(&(client, source));
            had_routes(&self.peers[source])
                || earlier.is_some_and(|it| now < self.limits(client, it.wait).0)
        });
        let awaited = Awaited {
            wait: Wait::Restart,
            has_source_returned: false,
        };
        self.awaited = pairs.map(|pair| (pair, awaited)).collect();
        self.restart = Some((now, None));
        for record in &mut self.peers {
            record.retention.shorten(Time::ZERO, Time::ZERO);
            (record.table, record.is_up) = (None, false);
            (record.silent_since, record.lost_in) = (None, None);
        }
    }

    /// The cluster may take a loss of all its links for a restart.
    pub(crate) fn carriers_lost(&mut self, now: Time) {
        self.restart = Some((now, None));
    }

    pub(crate) fn message_read(&mut self, peer: usize) {
        self.peers[peer].silent_since = None;
    }

    pub(crate) fn restarted(&mut self, peer: usize) {
        self.peers[peer].has_restarted = true;
    }

    pub(super) fn session_ended(&mut self, peer: usize) {
        let record = &mut self.peers[peer];
        (record.table, record.is_up) = (None, false);
        let Some(since) = record.silent_since.take() else {
            return;
        };
        (record.lost_in, record.returned) = (Some(since), None);
        for other in (0..self.peers.len()).filter(|&it| it != peer) {
            let has_bfd = |it: usize| self.peers[it].profile.extras.bfd.is_some();
            let together = match has_bfd(peer) || has_bfd(other) {
                true => Duration::ZERO,
                false => TOGETHER,
            };
            if (self.peers[other].lost_in).is_some_and(|it| it.abs_diff(since) <= together) {
                for (client, source) in [(peer, other), (other, peer)] {
                    let client_returned = self.peers[client].returned;
                    let awaited = Awaited {
                        wait: Wait::Outage { client_returned },
                        has_source_returned: self.peers[source].returned.is_some(),
                    };
                    self.awaited.insert((client, source), awaited);
                }
            }
        }
    }

    pub(crate) fn open_read(&mut self, peer: usize, now: Time) {
        if let Some((lost, first_session)) = &mut self.restart {
            if now < *lost + IN_FLIGHT {
                return;
            }
            first_session.get_or_insert(now);
        }
        self.last_input = now;
        let record = &mut self.peers[peer];
        record.table = Some(Table::Unsent);
        record.returned.get_or_insert(now);
        for (&(client, source), awaited) in &mut self.awaited {
            awaited.has_source_returned |= source == peer;
            if let Wait::Outage { client_returned } = &mut awaited.wait
                && client == peer
            {
                client_returned.get_or_insert(now);
            }
        }
    }

    /// The cluster has acknowledged the first part of a peer's table, or all of it with its End-of-RIB.
    pub(crate) fn table_delivered(&mut self, peer: usize, is_whole: bool, now: Time) {
        self.last_input = now;
        let record = &mut self.peers[peer];
        let begun = match record.table {
            Some(Table::Unsent) => now,
            Some(Table::Begun(begun)) => begun,
            Some(Table::Whole { .. }) | None => return,
        };
        record.table = Some(Table::Begun(begun));
        if is_whole {
            (record.table, record.is_up) = (Some(Table::Whole { begun, at: now }), true);
            let Retention { from, until, .. } = record.retention;
            let is_unbroken = now + DECIDED < until;
            record.retention = Retention::starting(if is_unbroken { from } else { now + DECIDED });
        }
    }

    /// Until when End-of-RIB waits for an idle source, and for one that is sending its table.
    fn limits(&self, client: usize, wait: Wait) -> (Time, Time) {
        let for_restarting_peers = self.deferral_time * 5 / 6;
        let for_client = match self.peers[client].has_restarted {
            true => for_restarting_peers,
            false => self.deferral_time,
        };
        let (start, idle, longest) = match wait {
            Wait::Outage { client_returned } => (client_returned, IDLE_WAIT, for_restarting_peers),
            Wait::Restart => (self.first_session(), for_client, for_client),
        };
        let end = |wait| start.map_or(Time::MAX, |start| start + wait - SLACK);
        // A restart of the whole cluster has one limit for all, also for an outage that falls into it.
        let restart_end = |wait| self.first_session().map(|first| first + wait);
        let is_in_restart = start < restart_end(self.deferral_time + SLACK);
        let last = restart_end(for_client - SLACK).filter(|_| start.is_some() && is_in_restart);
        let last = last.unwrap_or(Time::MAX);
        (end(idle.min(longest)).min(last), end(longest).min(last))
    }

    /// Since the last such loss.
    pub(crate) fn first_session(&self) -> Option<Time> {
        self.restart?.1
    }

    /// The sources from which `client` would be sent `prefix`, whichever others are absent.
    fn sources(&self, client: usize, prefix: Prefix) -> impl Iterator<Item = usize> {
        let sources = self.sources.get(&prefix);
        let sources = sources.filter(|_| !self.has_hidden_path.contains(&(client, prefix)));
        sources.into_iter().flatten().copied()
    }

    /// A client has read the withdrawal of its last path to a prefix, or dropped the last that it had kept.
    pub(crate) fn prefix_lost(&self, client: usize, prefix: Prefix, now: Time) -> Verdict {
        for source in self.sources(client, prefix) {
            let retention = self.peers[source].retention;
            let until = match self.peers[client].profile.extras.long_lived {
                true => retention.stale_until,
                false => retention.until,
            };
            require!(
                !(retention.from..until).contains(&now),
                "retention",
                "p{client} lost {prefix}, though the routes of p{source} must stay from {:?} until {until:?}",
                retention.from
            );
        }
        Ok(())
    }

    /// A client has dropped the last path to a prefix that it had kept from an earlier session.
    pub(crate) fn kept_prefix_dropped(&self, client: usize, prefix: Prefix, now: Time) -> Verdict {
        for source in self.sources(client, prefix) {
            let record = &self.peers[source];
            let Some(&Awaited { wait, .. }) = self.awaited.get(&(client, source)) else {
                continue;
            };
            // Each may hold its table back until End-of-RIB, so they wait only briefly for each other.
            if record.has_restarted && self.peers[client].has_restarted {
                continue;
            }
            let (idle_limit, limit) = self.limits(client, wait);
            // A restarting client waits longer only for a source with graceful restart.
            let may_prolong = record.profile.extras.graceful || !self.peers[client].has_restarted;
            let is_prolonged = match record.table {
                Some(Table::Whole { at, .. }) if at < idle_limit => true,
                Some(Table::Whole { begun, at }) => may_prolong && begun < idle_limit && at < limit,
                Some(Table::Begun(begun)) => may_prolong && begun < idle_limit && now < limit,
                Some(Table::Unsent) | None => false,
            };
            require!(
                now >= idle_limit && !is_prolonged,
                "End-of-RIB",
                "p{client} dropped {prefix}, though p{source} has it and is awaited until {idle_limit:?} after {wait:?}"
            );
        }
        self.prefix_lost(client, prefix, now)
    }
}
