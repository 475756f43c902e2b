//! Bugs that routes trigger: the quarantine as an operator sees it, and the guard on showing a route.

use std::net::IpAddr;
use std::sync::{LazyLock, Mutex};

use axum::Json;
use axum::extract::{Path, State};
use bgp::Key;
use cluster::Change;
use guard::planted::{self, Site};
use guard::{Case, Cost, Incident, Quarantine, Stage};

use crate::api::model::Quarantined;
use crate::api::{Api, Failure, Reply, lock};

/// The routes whose showing had to be interrupted. A listing would otherwise hang at each prefix.
static UNSHOWABLE: LazyLock<Mutex<Quarantine>> = LazyLock::new(Mutex::default);

pub(crate) async fn list(State(api): State<Api>) -> Reply<Vec<Quarantined>> {
    let map = api.view().await?.map;
    Ok(Json(map.quarantine.cases().map(describe).collect()))
}

pub(crate) async fn release(
    State(api): State<Api>,
    Path(peer): Path<IpAddr>,
) -> Reply<Quarantined> {
    let map = api.view().await?.map;
    let none = || Failure::not_found(format!("nothing from {peer} is quarantined"));
    let released = describe(map.quarantine.case(peer).ok_or_else(none)?);
    api.handle.submit(Change::Release(peer)).await??;
    Ok(Json(released))
}

fn describe(case: &Case) -> Quarantined {
    Quarantined {
        peer: case.first.peer,
        whole_peer: case.is_whole_peer,
        attribute_sets: case.set_count(),
        prefix: case.first.prefix.clone(),
        stage: case.first.stage.to_string(),
        cause: case.first.bug.to_string(),
    }
}

/// Runs `show`, which reads a route and changes nothing. The error says what bug it has met.
pub(crate) fn show_guarded<T>(
    (key, peer, attrs): (&Key, IpAddr, &[u8]),
    show: impl FnOnce() -> T,
) -> Result<T, String> {
    let failure = |bug: &guard::Bug| format!("showing {key} from {peer} caused {bug}");
    {
        let known = lock(&UNSHOWABLE);
        if let Some(case) = known.case(peer).filter(|_| known.holds_route(peer, attrs)) {
            return Err(failure(&case.first.bug));
        }
    }
    let shown = guard::run(|| {
        planted::spring(Site::Show, attrs);
        show()
    });
    shown.map_err(|bug| {
        let failure = failure(&bug);
        tracing::error!("contained a bug: {failure}");
        if bug.is_interruption() {
            lock(&UNSHOWABLE).add(&Incident {
                peer,
                prefix: None,
                stage: Stage::Encode,
                bug,
                cost: Cost::quarantine_of(attrs),
            });
        }
        failure
    })
}
