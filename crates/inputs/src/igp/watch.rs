//! When the BGP-LS routes are to be read again, and whose tables are whole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use config::Config;
use rib::PolicyVersion;
use rib::roas_and_costs::Producer;

use super::Cluster;

/// How often the learner is polled.
pub const POLL: Duration = Duration::from_millis(20);
/// The routes are read when they have not changed between two looks, or after this long.
pub const LONGEST_DELAY: Duration = Duration::from_secs(1);
/// A new producer's table counts as whole when nothing has changed for this long after its End-of-RIB.
const QUIET_AFTER_END: Duration = Duration::from_secs(1);
/// The same for one that sends none. With End-of-RIB, this long after it is enough even without quiet.
const QUIET_WITHOUT_END: Duration = Duration::from_secs(10);

/// Says when the costs must be computed again.
pub(super) struct Watch {
    changes: Option<usize>,
    changed_at: Instant,
    /// Since when there has been something new.
    due_since: Option<Instant>,
    /// The same for the last read.
    was_due_since: Instant,
    /// When each was first seen as it is now.
    seen: BTreeMap<Producer, Instant>,
    /// Those whose whole tables are in the Loc-RIB.
    pub(super) trusted: BTreeSet<Producer>,
    /// Those that the last writer trusted, until this one has seen them.
    pub(super) inherited: BTreeSet<Producer>,
}

impl Watch {
    pub(super) fn new(now: Instant) -> Watch {
        Watch {
            changes: None,
            changed_at: now,
            due_since: None,
            was_due_since: now,
            seen: BTreeMap::new(),
            trusted: BTreeSet::new(),
            inherited: BTreeSet::new(),
        }
    }

    pub(super) fn is_due(&mut self, changes: usize, producers: &[Producer], now: Instant) -> bool {
        if self.changes.replace(changes) != Some(changes) {
            self.changed_at = now;
        }
        let first_seen = |it: &Producer| (*it, *self.seen.get(it).unwrap_or(&now));
        self.seen = producers.iter().map(first_seen).collect();
        if self.seen.values().any(|&since| since == now) {
            self.due_since.get_or_insert(now);
        }
        let is_trusted = |(producer, since): &(&Producer, &Instant)| {
            let quiet = now - self.changed_at.max(**since);
            self.trusted.contains(producer)
                || self.inherited.contains(producer)
                || quiet >= QUIET_WITHOUT_END
                || producer.is_whole
                    && (quiet >= QUIET_AFTER_END || now - **since >= QUIET_WITHOUT_END)
        };
        let trusted = BTreeSet::from_iter(self.seen.iter().filter(is_trusted).map(|it| *it.0));
        self.inherited.retain(|it| !trusted.contains(it));
        if std::mem::replace(&mut self.trusted, trusted) != self.trusted || self.changed_at == now {
            self.due_since.get_or_insert(now);
        }
        let is_ripe = |since: &mut Instant| self.changed_at < now || now - *since >= LONGEST_DELAY;
        let due = self.due_since.take_if(is_ripe);
        due.inspect(|&it| self.was_due_since = it).is_some()
    }

    /// The cluster can take no input, so its quiet is not the producers'.
    pub(super) fn note_outage(&mut self, now: Instant) {
        self.seen.values_mut().for_each(|since| *since = now);
    }

    /// Has the routes read again, whether or not they change. Returns whether they are overdue.
    pub(super) fn put_off(&mut self, now: Instant) -> bool {
        let is_overdue = now - self.was_due_since >= LONGEST_DELAY;
        self.due_since = Some(if is_overdue { now } else { self.was_due_since });
        is_overdue
    }
}

/// A reflector whose producer has returned replaces its long-lived stale routes one by one, and sends no End-of-RIB.
#[derive(Default)]
pub(super) struct RefreshWatch {
    /// The routes of the costs in force.
    adopted_routes: usize,
    /// The most stale routes since then, and the fewest since those. So a flapping route is no progress.
    most_stale: usize,
    fewest_stale: usize,
    progressed_at: Option<Instant>,
}

impl RefreshWatch {
    pub(super) fn after_adopting(routes: usize, stale: usize) -> RefreshWatch {
        RefreshWatch {
            adopted_routes: routes,
            most_stale: stale,
            fewest_stale: stale,
            progressed_at: None,
        }
    }

    /// Whether a read lacks routes that are about to be refreshed.
    pub(super) fn is_unfinished(&mut self, routes: usize, stale: usize, now: Instant) -> bool {
        if stale > self.most_stale {
            *self = RefreshWatch::after_adopting(self.adopted_routes, stale);
        } else if stale < self.fewest_stale {
            (self.fewest_stale, self.progressed_at) = (stale, Some(now));
        }
        let goes_on = (self.progressed_at).is_some_and(|it| now - it < QUIET_WITHOUT_END);
        goes_on && stale > 0 && routes < self.adopted_routes
    }
}

/// New import rules reach one shard after another, and may admit or refuse a whole feed.
#[derive(Default)]
pub(super) struct ImportWatch {
    /// The last version, if all shards import BGP-LS routes as it does.
    uniform: Option<(PolicyVersion, Arc<Config>)>,
}

impl ImportWatch {
    /// Whether all shards go by the same rules, and have since the last call.
    pub(super) fn is_uniform(&mut self, cluster: &Cluster) -> bool {
        let goes_on = self.uniform.take().is_some_and(|(version, config)| {
            version == cluster.version
                || version.0 + 1 == cluster.version.0 && rules(&config) == rules(&cluster.config)
        });
        self.uniform = (goes_on || cluster.has_reached_config)
            .then(|| (cluster.version, cluster.config.clone()));
        goes_on
    }
}

fn rules(config: &Config) -> impl PartialEq {
    let producers = (config.peers())
        .filter(|(_, it)| it.group.families.contains(bgp::Family::LinkState))
        .map(|(range, it)| (range, it.group.import.fingerprint()));
    let router = &config.router;
    (
        Vec::from_iter(producers),
        (router.asn, router.router_id, &router.addresses),
        &config.reflector_ids,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bug_1920_a_refresh_is_awaited_but_no_death_or_flap_beside_stale_copies() {
        let waits = |stale_at: &[(usize, u64)]| {
            let (mut watch, start) = (RefreshWatch::after_adopting(80, 0), Instant::now());
            Vec::from_iter(stale_at.iter().map(|&(stale, at_s)| {
                watch.is_unfinished(80 - stale, stale, start + Duration::from_secs(at_s))
            }))
        };
        let refresh = [(80, 0), (50, 60), (9, 69), (9, 78), (0, 78)];
        assert_eq!(waits(&refresh), [false, true, true, true, false]);
        let flaps = [(3, 0), (5, 1), (3, 2), (5, 7), (3, 12)];
        assert_eq!(waits(&flaps), [false, false, true, true, false]);
    }

    /// After how many looks a producer is trusted, if its routes change during so many.
    fn trusted_after(is_whole: bool, changing: u32) -> u32 {
        let (address, session, start) = ([10, 0, 0, 1].into(), rib::SessionId(1), Instant::now());
        let (mut watch, producers) = (
            Watch::new(start),
            [Producer {
                address,
                session,
                is_whole,
            }],
        );
        let is_used = |&look: &u32| {
            watch.is_due(look.min(changing) as usize, &producers, start + POLL * look)
                && !watch.trusted.is_empty()
        };
        (0..).find(is_used).unwrap()
    }

    #[test]
    fn a_new_writer_trusts_the_sessions_that_the_last_one_did() {
        let producer = |session| Producer {
            address: [10, 0, 0, 1].into(),
            session: rib::SessionId(session),
            is_whole: false,
        };
        let mut watch = Watch::new(Instant::now());
        watch.inherited.insert(producer(1));
        watch.is_due(0, &[], Instant::now());
        watch.is_due(1, &[producer(1), producer(2)], Instant::now());
        assert_eq!(watch.trusted, [producer(1)].into());
    }

    #[test]
    fn a_table_counts_once_it_is_whole_and_flapping_cannot_put_that_off_for_ever() {
        assert_eq!(trusted_after(true, 100), 150);
        assert_eq!(trusted_after(false, 1000), 1500);
        assert!(trusted_after(true, 100_000) <= 550);
    }
}
