//! Which cache's ROAs count, and for how long.
//!
//! The first cache that works is used alone. While none works, the last ROAs stay until they expire
//! (RFC 8210 section 6).

use std::time::Duration;

use config::Rpki;
use rib::roas_and_costs::{CacheState, RoaState, RoaSummary, RoaTable};
use tracing::{info, warn};

const MOST_ROAS: usize = 4_000_000;
/// A ROA takes up to 27 bytes, and a node may hold several versions. That comes out of the budget's slack.
const BUDGET_BYTES_PER_ROA: usize = 1024;

/// How many ROAs a cache may have, with this memory budget.
pub fn most_roas(budget_bytes: usize) -> usize {
    MOST_ROAS.min(budget_bytes / BUDGET_BYTES_PER_ROA)
}

pub(crate) fn too_many(most_roas: usize) -> String {
    let remedy =
        (most_roas < MOST_ROAS).then_some("; raise `memory.budget_mib` to 1024 for each million");
    format!(
        "it has more than {most_roas} ROAs{}",
        remedy.unwrap_or_default()
    )
}

/// What is known of one cache.
#[derive(Clone)]
pub enum Finding {
    /// It is not needed, or has yet to answer.
    Idle,
    /// Why it cannot be used.
    Failed(String),
    /// It works.
    Data {
        /// Its ROAs.
        table: RoaTable,
        /// Their serial number.
        serial: u32,
        /// When they came, in seconds since 1970.
        at: u64,
        /// For how long they count.
        lasts: Duration,
        /// The node that holds the connection.
        node: String,
    },
}

/// The ROAs on a node's disk.
pub struct Saved {
    /// All of them.
    pub table: RoaTable,
    /// When a cache last confirmed them, in seconds since 1970.
    pub refreshed_at: u64,
    /// For how long they count after that.
    pub expire_interval_s: u64,
}

/// When the ROAs expire, or the wait for them ends.
pub fn deadline(summary: &RoaSummary, rpki: &Rpki) -> Option<u64> {
    let lasts_s = (rpki.expire).map_or(summary.expire_interval_s, |it| it.as_secs());
    match summary.state {
        RoaState::Awaited => Some(summary.awaited_since + rpki.startup_wait.as_secs()),
        RoaState::Loaded => Some(summary.refreshed_at + lasts_s),
        RoaState::Absent | RoaState::Expired => None,
    }
}

/// Goes on from saved ROAs, unless they have expired.
pub fn restore(summary: &mut RoaSummary, rpki: &Rpki, saved: Saved, now: u64) -> Option<RoaTable> {
    let restored = RoaSummary {
        state: RoaState::Loaded,
        refreshed_at: saved.refreshed_at,
        expire_interval_s: saved.expire_interval_s,
        ..summary.clone()
    };
    *summary = Some(restored).filter(|it| Some(now) < deadline(it, rpki))?;
    warn!(
        "no RPKI cache has worked in time, so {} saved ROAs count",
        saved.table.count()
    );
    Some(saved.table)
}

/// Brings `summary` up to date. Returns the ROAs that count, unless those in the log stay.
pub fn conclude(
    summary: &mut RoaSummary,
    rpki: &Rpki,
    findings: Vec<Finding>,
    now: u64,
) -> Option<RoaTable> {
    let (before, mut chosen) = (std::mem::take(&mut summary.caches), None);
    summary.fetched_by = None;
    for (name, finding) in rpki.caches.iter().cloned().zip(findings) {
        let was = before.iter().find(|it| it.0 == name).map(|it| &it.1);
        let state = match finding {
            Finding::Data {
                table,
                serial,
                at,
                lasts,
                node,
            } if chosen.is_none() => {
                if !matches!(was, Some(CacheState::InUse(_))) {
                    info!(
                        "{} ROAs have come from the RPKI cache {name}",
                        table.count()
                    );
                }
                (summary.state, chosen) = (RoaState::Loaded, Some(table));
                (summary.refreshed_at, summary.expire_interval_s) = (at, lasts.as_secs());
                summary.fetched_by = Some(node);
                CacheState::InUse(serial)
            }
            Finding::Failed(reason) => {
                if !matches!(was, Some(CacheState::Failed(it)) if *it == reason) {
                    warn!("cannot use the RPKI cache {name}: {reason}");
                }
                CacheState::Failed(reason)
            }
            Finding::Idle | Finding::Data { .. } => CacheState::Idle,
        };
        summary.caches.push((name, state));
    }
    summary.expires_at = deadline(summary, rpki)?;
    // To find that a cache hangs can take longer than a short `expire`, and a new writer's clock may differ.
    let is_trying = summary.state == RoaState::Loaded
        && summary.caches.iter().any(|it| it.1 == CacheState::Idle);
    if chosen.is_some() || is_trying || now < summary.expires_at {
        return chosen;
    }
    summary.state = match summary.state {
        RoaState::Awaited => RoaState::Absent,
        _ => RoaState::Expired,
    };
    warn!("no RPKI cache has worked in time, so every route counts as not-found");
    Some(RoaTable::default())
}

#[test]
fn the_configuration_in_force_says_when_roas_expire() {
    let rpki = |expire_s: Option<u64>| Rpki {
        caches: vec!["192.0.2.53:3323".to_owned()],
        refresh: Duration::from_secs(1),
        expire: expire_s.map(Duration::from_secs),
        startup_wait: Duration::ZERO,
    };
    for (later, lasts_s) in [(Some(86_400), 86_400), (Some(10), 10), (None, 7200)] {
        let data = Finding::Data {
            table: RoaTable::default(),
            serial: 1,
            at: 1000,
            lasts: Duration::from_secs(7200),
            node: "a".to_owned(),
        };
        let mut summary = RoaSummary::default();
        conclude(&mut summary, &rpki(Some(15)), vec![data], 1000);
        conclude(&mut summary, &rpki(Some(15)), vec![Finding::Idle], 2000);
        for (now, state) in [(999, RoaState::Loaded), (1000, RoaState::Expired)] {
            conclude(
                &mut summary,
                &rpki(later),
                vec![Finding::Failed(String::new())],
                now + lasts_s,
            );
            assert_eq!(summary.state, state);
        }
    }
}
