//! The ROAs and the learned IGP costs, as the log has them.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use bgp::Prefix;
use config::Config;
use node::Threads;
use rib::RoasAndCosts;
use rib::roas_and_costs::{CacheState, RoaState, WRITER_SHARD};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::tables::COPYING;
use crate::api::metrics::Text;
use crate::api::{Api, Failure, Reply, name_of, unix_time};

/// Which ROAs to list.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct RpkiQuery {
    /// Those that cover this prefix or address. Default: none.
    pub(crate) prefix: Option<String>,
}

/// The ROAs that routes are held against.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Rpki {
    /// `off`, `awaited`, `absent`, `current`, `stale` or `expired`.
    pub(crate) state: String,
    /// The node that asks the caches.
    pub(crate) fetched_by: String,
    pub(crate) ipv4_roas: usize,
    pub(crate) ipv6_roas: usize,
    /// Seconds since a cache last said that they are current.
    pub(crate) age_s: Option<u64>,
    /// Seconds until they expire, or until routes wait no longer for the first.
    pub(crate) left_s: Option<u64>,
    pub(crate) caches: Vec<Cache>,
    /// Those that were asked for.
    pub(crate) roas: Option<Vec<Roa>>,
}

/// An RTR cache.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Cache {
    pub(crate) name: String,
    /// `in-use`, `idle` or `failed`.
    pub(crate) state: String,
    pub(crate) serial: Option<u32>,
    pub(crate) error: Option<String>,
}

/// A validated ROA payload.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Roa {
    pub(crate) prefix: String,
    pub(crate) max_length: u8,
    pub(crate) asn: u32,
}

/// Which next hop to resolve.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct IgpQuery {
    /// Default: none.
    pub(crate) next_hop: Option<IpAddr>,
}

/// What has been learned from BGP-LS.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Igp {
    /// `off`, `absent`, `current` or `stale`.
    pub(crate) state: String,
    /// Why the costs do not follow BGP-LS.
    pub(crate) reason: Option<String>,
    /// The node that finds the shortest paths.
    pub(crate) computed_by: String,
    /// How many routers are reached.
    pub(crate) routers: u32,
    pub(crate) prefixes: usize,
    /// The reflector's own has an empty name.
    pub(crate) locations: Vec<Location>,
    /// The IGP's route to the next hop that was asked for.
    pub(crate) route: Option<String>,
    /// False if that next hop is tracked and unreachable, so that its paths lose to all others.
    pub(crate) usable: Option<bool>,
}

/// A point from which IGP costs are counted.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Location {
    pub(crate) name: String,
    /// The router that stands for it, if its costs are learned.
    pub(crate) router: Option<IpAddr>,
    /// That of the next hop that was asked for.
    pub(crate) cost: Option<u32>,
}

impl Api {
    pub(crate) async fn outside_roas_and_costs(&self) -> Result<Arc<RoasAndCosts>, Failure> {
        let roas_and_costs = self
            .handle
            .on_worker(Threads::LOG, |it, _| it.roas_and_costs());
        roas_and_costs
            .await?
            .ok_or_else(|| Failure::unavailable(COPYING))
    }

    /// With the name of their writer.
    async fn current_roas_and_costs(
        &self,
    ) -> Result<(Arc<RoasAndCosts>, Arc<Config>, String), Failure> {
        let view = self.view().await?;
        self.await_table(&view).await?;
        let writer = name_of(&view.map, view.map.shards[WRITER_SHARD.index()].owner);
        let config = self.running(&view.map)?.config.clone();
        Ok((self.outside_roas_and_costs().await?, config, writer))
    }

    /// A node that is still copying them has none.
    pub(crate) async fn outside_metrics(
        &self,
        text: &mut Text,
        map: &cluster::Map,
    ) -> Result<(), Failure> {
        let config = self.running(map)?.config.clone();
        let Ok(roas_and_costs) = self.outside_roas_and_costs().await else {
            return Ok(());
        };
        let (rpki, igp) = (
            rpki_of(&roas_and_costs, &config, String::new()),
            igp_of(&roas_and_costs, &config, String::new(), None),
        );
        let (validates, learns) = (config.rpki.is_some(), config.learns_igp());
        #[rustfmt::skip]
        let gauges = [
            (validates, "rpki_roas", (rpki.ipv4_roas + rpki.ipv6_roas) as u64, "ROAs that routes are held against"),
            (validates, "rpki_current", (rpki.state == "current").into(), "Whether some RPKI cache works"),
            (validates, "rpki_expiry_seconds", rpki.left_s.unwrap_or(0), "How long the ROAs last if no cache works"),
            (learns, "igp_routers", igp.routers.into(), "Routers that the IGP reaches, by BGP-LS"),
            (learns, "igp_prefixes", igp.prefixes as u64, "Prefixes that it reaches"),
            (learns, "igp_current", (igp.state == "current").into(), "Whether IGP costs follow BGP-LS"),
            (true, "memory_facts_bytes", roas_and_costs.bytes() as u64, "What ROAs and learned IGP costs take"),
        ];
        for (is_configured, name, value, help) in gauges {
            text.family(name, "gauge", help);
            if is_configured {
                text.sample(name, value);
            }
        }
        let help = "Whether an RPKI cache was tried and cannot be used";
        text.family("rpki_cache_failed", "gauge", help);
        for Cache { name, error, .. } in &rpki.caches {
            let series = format!("rpki_cache_failed{{cache={name:?}}}");
            text.sample(&series, u8::from(error.is_some()));
        }
        Ok(())
    }
}

pub(in crate::api) async fn rpki(
    State(api): State<Api>,
    Query(query): Query<RpkiQuery>,
) -> Reply<Rpki> {
    let prefix = |text: &str| {
        let prefix = rib::inspect::destination(&super::parse(text)?.0).unicast_prefix();
        prefix.ok_or_else(|| Failure::invalid("ROAs cover only IPv4 and IPv6 unicast prefixes"))
    };
    let prefix = query.prefix.as_deref().map(prefix).transpose()?;
    let (roas_and_costs, config, writer) = api.current_roas_and_costs().await?;
    Ok(Json(Rpki {
        roas: prefix.map(|it| covering(&roas_and_costs, it)),
        ..rpki_of(&roas_and_costs, &config, writer)
    }))
}

pub(in crate::api) async fn igp(
    State(api): State<Api>,
    Query(query): Query<IgpQuery>,
) -> Reply<Igp> {
    let (roas_and_costs, config, writer) = api.current_roas_and_costs().await?;
    Ok(Json(igp_of(
        &roas_and_costs,
        &config,
        writer,
        query.next_hop,
    )))
}

pub(crate) fn covering(roas_and_costs: &RoasAndCosts, prefix: Prefix) -> Vec<Roa> {
    Vec::from_iter(
        roas_and_costs
            .covering_roas(prefix)
            .into_iter()
            .map(|it| Roa {
                prefix: it.prefix.to_string(),
                max_length: it.max_length,
                asn: it.asn,
            }),
    )
}

fn rpki_of(roas_and_costs: &RoasAndCosts, config: &Config, writer: String) -> Rpki {
    let (summary, now) = (
        roas_and_costs.roa_summary().cloned().unwrap_or_default(),
        unix_time().as_secs(),
    );
    let mut found = BTreeMap::from_iter(summary.caches);
    let caches = Vec::from_iter(config.rpki.iter().flat_map(|it| &it.caches).map(|name| {
        let (state, serial, error) = match found.remove(name) {
            Some(CacheState::InUse(serial)) => ("in-use", Some(serial), None),
            Some(CacheState::Failed(error)) => ("failed", None, Some(error)),
            Some(CacheState::Idle) | None => ("idle", None, None),
        };
        Cache {
            name: name.clone(),
            state: state.to_owned(),
            serial,
            error,
        }
    }));
    let state = match summary.state {
        _ if config.rpki.is_none() => "off",
        RoaState::Awaited => "awaited",
        RoaState::Absent => "absent",
        RoaState::Loaded if roas_and_costs.has_current_roas() => "current",
        RoaState::Loaded => "stale",
        RoaState::Expired => "expired",
    };
    let [ipv4_roas, ipv6_roas] = roas_and_costs.roa_counts();
    Rpki {
        state: state.to_owned(),
        fetched_by: summary.fetched_by.unwrap_or(writer),
        ipv4_roas,
        ipv6_roas,
        age_s: (summary.refreshed_at > 0).then(|| now.saturating_sub(summary.refreshed_at)),
        left_s: summary.expires_at.checked_sub(now),
        caches,
        roas: None,
    }
}

fn igp_of(
    roas_and_costs: &RoasAndCosts,
    config: &Config,
    computed_by: String,
    next_hop: Option<IpAddr>,
) -> Igp {
    let (summary, prefixes) = (
        roas_and_costs.cost_summary().cloned().unwrap_or_default(),
        roas_and_costs.igp_prefixes(),
    );
    let partial = "a BGP-LS peer has yet to return from the restart, so it is not known which next hops the IGP reaches";
    let reason = summary.frozen.or(roas_and_costs
        .cost_extent()
        .filter(|&it| it != rib::roas_and_costs::Extent::Whole)
        .map(|_| partial.to_owned()));
    let state = match (prefixes, &reason) {
        _ if !config.learns_igp() => "off",
        (None, _) => "absent",
        (Some(_), None) => "current",
        (Some(_), Some(_)) => "stale",
    };
    let roots = BTreeMap::from_iter(summary.roots);
    let locations = config.locations.iter().map(|location| Location {
        name: location.name.clone(),
        router: roots.get(&location.id).copied(),
        cost: next_hop
            .map(|it| roas_and_costs.cost(location, it))
            .filter(|&it| it < u32::MAX),
    });
    let (route, usable) = next_hop
        .map(|it| roas_and_costs.resolve(config, it))
        .unzip();
    Igp {
        state: state.to_owned(),
        reason,
        computed_by,
        routers: summary.routers,
        prefixes: prefixes.unwrap_or(0),
        locations: locations.collect(),
        route: route.flatten().map(|it| it.to_string()),
        usable,
    }
}
