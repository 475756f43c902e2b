//! What an operator is told of the collectors.

use axum::Json;
use axum::extract::State;

use super::Ask;
use crate::api::metrics::Text;
use crate::api::model::{Collector, CollectorState};
use crate::api::questions::Question;
use crate::api::{Api, Failure, Reply, lock, name_of};

pub(in crate::api) async fn list(State(api): State<Api>) -> Reply<Vec<Collector>> {
    let map = api.view().await?.map;
    let config = &api.running(&map)?.config;
    let speaker =
        super::speaker(&map).ok_or_else(|| Failure::unavailable("no node is in service"))?;
    let told = api
        .try_to_ask::<Vec<Collector>>(speaker, Question::Bmp(Ask::Collectors))
        .await;
    let state = |collector: &config::Collector| {
        let known = told
            .iter()
            .flatten()
            .find(|it| it.address == collector.address)
            .cloned();
        known.unwrap_or_else(|| {
            Collector::new(
                collector.address,
                &name_of(&map, speaker),
                CollectorState::Unknown,
            )
        })
    };
    Ok(Json(config.collectors.iter().map(state).collect()))
}

/// Only their speaker has these.
#[rustfmt::skip]
pub(in crate::api) fn metrics(api: &Api, text: &mut Text) {
    let speaking = lock(&api.speaking);
    let mut series = |name: &str, kind, help, value: fn(&Collector) -> f64| {
        text.family(name, kind, help);
        for (address, (collector, _)) in speaking.iter() {
            text.sample(&format!("{name}{{collector=\"{address}\"}}"), value(collector));
        }
    };
    series("bmp_up", "gauge", "Whether a BMP collector is connected", |it| (it.state != CollectorState::Connecting).into());
    series("bmp_lag_seconds", "gauge", "How long ago it last had all that the tables had", |it| it.lag_s);
    series("bmp_routes", "gauge", "The routes that it has been sent, and that still stand", |it| it.routes as f64);
    series("bmp_memory_bytes", "gauge", "What the record of those takes", |it| it.memory_bytes as f64);
    series("bmp_sent_bytes_total", "counter", "Bytes that it has acknowledged", |it| it.sent_bytes as f64);
    series("bmp_connections_total", "counter", "Connections to it, each of which began with a dump", |it| it.connections as f64);
}
