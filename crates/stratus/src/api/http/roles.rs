//! The least role that each of the API's routes needs.

use axum::http::Method;
use control::tokens::Role;

const READ: &[&str] = &[
    "get /",
    "get /page.css",
    "get /page.js",
    "get /icon.svg",
    "get /live",
    "get /ready",
    "get /metrics",
    "get /v1/audit",
    "get /v1/bmp",
    "get /v1/churn",
    "get /v1/cluster",
    "get /v1/config",
    "get /v1/config/history",
    "get /v1/events",
    "get /v1/explain",
    "get /v1/history",
    "get /v1/igp",
    "get /v1/mrt",
    "get /v1/openapi.json",
    "get /v1/own-routes",
    "get /v1/peers",
    "get /v1/peers/{address}",
    "get /v1/peers/{address}/counts",
    "get /v1/policies",
    "get /v1/quarantine",
    "get /v1/receipts/{index}",
    "get /v1/routes",
    "get /v1/rpki",
    "get /v1/socket",
    "get /v1/summary",
    "get /v1/tokens",
    "get /v1/why",
];

const PEERS: &[&str] = &[
    "put /v1/peers",
    "delete /v1/peers",
    "put /v1/peers/{address}",
    "delete /v1/peers/{address}",
    "put /v1/peers/{address}/{length}",
    "delete /v1/peers/{address}/{length}",
    "post /v1/peers/{address}/clear",
    "post /v1/peers/{address}/disable",
    "post /v1/peers/{address}/enable",
    "post /v1/peers/{address}/drain",
    "post /v1/peers/{address}/undrain",
    "post /v1/quarantine/{address}/release",
];

const ADMIN: &[&str] = &[
    "post /v1/cluster/stop",
    "post /v1/config",
    "post /v1/config/confirm",
    "post /v1/doctor",
    "post /v1/nodes",
    "delete /v1/nodes/{name}",
    "post /v1/nodes/{name}/drain",
    "post /v1/nodes/{name}/undrain",
    "put /v1/own-routes",
    "delete /v1/own-routes",
    "post /v1/tokens",
    "delete /v1/tokens/{name}",
];

/// `route` is a path as the router has it. One that is not listed is for administrators, and fails a test.
pub(crate) fn needed_for(method: &Method, route: &str) -> Option<Role> {
    let method = match *method {
        Method::HEAD => "get".to_owned(),
        _ => method.as_str().to_ascii_lowercase(),
    };
    let request = format!("{method} {route}");
    let all = [
        (Role::Read, READ),
        (Role::Peers, PEERS),
        (Role::Admin, ADMIN),
    ];
    let found = all.into_iter().find(|it| it.1.contains(&&*request));
    found.map(|it| it.0)
}
