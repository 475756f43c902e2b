//! When the BGP-LS routes in the Loc-RIB can be taken for the IGP.
//!
//! A part of them would say that most next hops have gone. So the last costs stay while a producer's
//! table is on its way in or out, and for a while if many routers vanish at once.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use bgp::Key;
use node::{Producer, Writer};
use rib::ShardId;
use rib::facts::{CostSummary, CostTable};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::Log;
use super::topology::{Roots, Topology};

const POLL: Duration = Duration::from_millis(20);
/// The routes are read when they have not changed between two looks, or after this long.
const LONGEST_DELAY: Duration = Duration::from_secs(1);
/// A new producer's table counts as whole when nothing has changed for this long after its End-of-RIB.
const QUIET_AFTER_END: Duration = Duration::from_secs(1);
/// The same for one that sends none. With End-of-RIB, this long after it is enough even without quiet.
const QUIET_WITHOUT_END: Duration = Duration::from_secs(10);
/// New costs can move most best paths. So the pause after them doubles while they keep coming (RFC 8405).
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// For so long, the loss of over a third of the routers is taken for a fault of the feed.
const DOUBT_TIME: Duration = Duration::from_secs(300);
/// The topology and the costs may each take this part of the node's memory budget.
const BUDGET_SHARE: usize = 64;

pub(super) const TOO_LARGE: &str = "the IGP is too large for `memory.budget_mib`";

pub(super) async fn run(log: Log<'_>, (roots, budget_bytes): (Roots, usize)) {
    if roots.is_empty() {
        log.forget(rib::Facts::clear_costs).await;
        return;
    }
    let mut summary = (log.writer().await.facts.cost_summary().cloned()).unwrap_or_default();
    let (mut watch, mut doubted_since) = (Watch::new(Instant::now()), None);
    let (mut pause, mut published) = (FIRST_PAUSE, Instant::now());
    loop {
        sleep(POLL).await;
        let Writer {
            link_state_changes,
            producers,
            ..
        } = log.writer().await;
        let is_doubt_over = doubted_since.is_some_and(|at: Instant| at.elapsed() >= DOUBT_TIME);
        if !watch.is_due(link_state_changes, &producers, Instant::now()) && !is_doubt_over {
            continue;
        }
        let found = compute(log, &roots, &watch.trusted, budget_bytes / BUDGET_SHARE).await;
        let doubt = doubted_since.take();
        let found =
            found.and_then(
                |(table, new)| match summary.routers.saturating_sub(new.routers) {
                    lost if lost > (summary.routers / 3).max(2) && !is_doubt_over => {
                        doubted_since = doubt.or(Some(Instant::now()));
                        Err(format!(
                            "over a third of the {} routers have vanished at once",
                            summary.routers
                        ))
                    }
                    _ => Ok((table, new)),
                },
            );
        let table = note(&mut summary, found);
        let before = log.writer().await.facts.version();
        let edit = |facts: &mut rib::Facts| {
            facts.set_cost_summary(summary.clone());
            table.iter().for_each(|it| facts.set_costs(it.clone()));
        };
        if log.commit(edit).await.version() != before && table.is_some() {
            pause = match published.elapsed() < 2 * pause + LONGEST_DELAY {
                true => LONGEST_PAUSE.min(2 * pause),
                false => FIRST_PAUSE,
            };
            published = Instant::now();
            sleep(pause).await;
        }
    }
}

/// Returns the new costs, if there are any.
fn note(
    summary: &mut CostSummary,
    found: Result<(CostTable, CostSummary), String>,
) -> Option<CostTable> {
    match found {
        Ok((table, new)) => {
            if summary.frozen.is_some() || summary.routers == 0 {
                info!("IGP costs follow BGP-LS, which has {} routers", new.routers);
            }
            *summary = new;
            Some(table)
        }
        Err(reason) => {
            if summary.frozen.as_ref() != Some(&reason) {
                warn!("IGP costs stay as they are, as {reason}");
            }
            summary.frozen = Some(reason);
            None
        }
    }
}

async fn compute(
    log: Log<'_>,
    roots: &Roots,
    trusted: &BTreeSet<Producer>,
    most_bytes: usize,
) -> Result<(CostTable, CostSummary), String> {
    let (mut topology, mut sources, mut bytes) =
        (Topology::default(), BTreeSet::<IpAddr>::new(), 0);
    let caused = |bug| format!("the BGP-LS routes have caused {bug}");
    for shards in Vec::from_iter(ShardId::all()).chunks(16) {
        let each = shards
            .iter()
            .map(|&shard| log.ask(move |it| it.link_state(shard)));
        for route in futures_util::future::join_all(each).await.iter().flatten() {
            if let (Key::Opaque(key), Some(path)) = (&route.key, route.decision().best()) {
                sources.insert(path.source);
                bytes += key.bytes().len();
                guard::run(|| topology.add(key.bytes(), path.attrs)).map_err(caused)?;
            }
        }
        if bytes > most_bytes {
            return Err(TOO_LARGE.to_owned());
        }
    }
    let check = |worker: &mut node::Worker| {
        worker.check_sessions();
        Some(())
    };
    log.ask(check).await;
    let left = log
        .writer_once(|it| it.has_checked_sessions)
        .await
        .producers;
    if left.is_empty() {
        return Err("no peer sends BGP-LS routes".to_owned());
    } else if sources.is_empty() {
        return Err("no BGP-LS route has passed import".to_owned());
    }
    for source in sources {
        match left.iter().find(|it| it.address == source) {
            Some(producer) if trusted.contains(producer) => {}
            Some(_) => return Err(format!("{source} is still sending its BGP-LS routes")),
            None => return Err(format!("the BGP-LS session with {source} has ended")),
        }
    }
    guard::run(|| topology.costs(roots, most_bytes)).map_err(caused)?
}

/// Says when the costs must be computed again.
struct Watch {
    changes: Option<usize>,
    changed_at: Instant,
    /// Since when there has been something new.
    due_since: Option<Instant>,
    /// When each was first seen as it is now.
    seen: BTreeMap<Producer, Instant>,
    /// Those whose whole tables are in the Loc-RIB.
    trusted: BTreeSet<Producer>,
}

impl Watch {
    fn new(now: Instant) -> Watch {
        Watch {
            changes: None,
            changed_at: now,
            due_since: None,
            seen: BTreeMap::new(),
            trusted: BTreeSet::new(),
        }
    }

    fn is_due(&mut self, changes: usize, producers: &[Producer], now: Instant) -> bool {
        if self.changes.replace(changes) != Some(changes) {
            self.changed_at = now;
        }
        let first_seen = |it: &Producer| (*it, *self.seen.get(it).unwrap_or(&now));
        self.seen = producers.iter().map(first_seen).collect();
        let is_trusted = |(producer, since): &(&Producer, &Instant)| {
            let quiet = now - self.changed_at.max(**since);
            self.trusted.contains(producer)
                || quiet >= QUIET_WITHOUT_END
                || producer.is_whole
                    && (quiet >= QUIET_AFTER_END || now - **since >= QUIET_WITHOUT_END)
        };
        let trusted = BTreeSet::from_iter(self.seen.iter().filter(is_trusted).map(|it| *it.0));
        if std::mem::replace(&mut self.trusted, trusted) != self.trusted || self.changed_at == now {
            self.due_since.get_or_insert(now);
        }
        let is_ripe = |since: &mut Instant| self.changed_at < now || now - *since >= LONGEST_DELAY;
        self.due_since.take_if(is_ripe).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
    fn a_table_counts_once_it_is_whole_and_flapping_cannot_put_that_off_for_ever() {
        assert_eq!(trusted_after(true, 100), 150);
        assert_eq!(trusted_after(false, 1000), 1500);
        assert!(trusted_after(true, 100_000) <= 550);
    }
}
