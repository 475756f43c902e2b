//! ROAs and learned IGP costs, laid out for a terminal.

use std::time::Duration;

use super::text::{heading, or_dash, row, table};
use crate::api::routes::rpki_igp::{Igp, Roa, Rpki};

pub(super) fn rpki(rpki: &Rpki) -> String {
    let time = |it: Option<u64>| humantime::format_duration(Duration::from_secs(it.unwrap_or(0)));
    let (age, left) = (time(rpki.age_s), time(rpki.left_s));
    let count = format!("{} IPv4 and {} IPv6 ROAs", rpki.ipv4_roas, rpki.ipv6_roas);
    let state = match &*rpki.state {
        "off" => return "No RPKI cache is configured; add `caches` under [rpki].\n".to_owned(),
        "awaited" => {
            format!("No ROAs yet. Routes whose import policy needs them wait for {left} at most")
        }
        "absent" => "No cache has given ROAs yet, so every route is not-found".to_owned(),
        "expired" => format!(
            "The ROAs have expired, so every route is not-found. A cache last worked {age} ago"
        ),
        "stale" => format!("{count}, from {age} ago. No cache works, and they expire in {left}"),
        _ => format!("{count}, confirmed {age} ago"),
    };
    let caches = (rpki.caches.iter()).map(|it| {
        row![
            it.name,
            it.state,
            or_dash(it.serial),
            or_dash(it.error.as_ref())
        ]
    });
    format!("{state}. {} asks the caches.\n", rpki.fetched_by)
        + &table(
            [heading("CACHE, STATE, SERIAL, ERROR")]
                .into_iter()
                .chain(caches),
        )
        + &(rpki.roas.as_deref()).map_or(String::new(), |it| format!("\n{}", roas(it)))
}

pub(super) fn roas(roas: &[Roa]) -> String {
    if roas.is_empty() {
        return "No ROA covers it.\n".to_owned();
    }
    let rows = roas.iter().map(|it| row![it.prefix, it.max_length, it.asn]);
    table([heading("ROA, MAX LENGTH, ORIGIN")].into_iter().chain(rows))
}

pub(super) fn igp(igp: &Igp) -> String {
    let count = format!("{} routers and {} prefixes", igp.routers, igp.prefixes);
    let reason = (igp.reason.as_ref()).map_or(String::new(), |it| format!(", as {it}"));
    let mut text = match &*igp.state {
        "off" => {
            "IGP costs are those of the configuration; to learn them, add `routers` under [igp], or `kernel_table`.\n"
                .to_owned()
        }
        "absent" => format!("Nothing has been learned yet{reason}. The configured costs count.\n"),
        "stale" => format!("The last costs are kept{reason}. They are of {count}.\n"),
        _ => format!(
            "The IGP reaches {count}. {} computes the costs.\n",
            igp.computed_by
        ),
    };
    text += &match (&igp.route, igp.usable) {
        (_, None) => String::new(),
        (Some(route), Some(true)) => format!("The next hop is reached by {route}.\n"),
        (None, Some(true)) => {
            "No route to the next hop is known, but it counts as reachable.\n".to_owned()
        }
        (_, Some(false)) => {
            "The next hop is unreachable, and its paths lose to all others (`igp.track`).\n"
                .to_owned()
        }
    };
    let rows = igp.locations.iter().map(|it| {
        let name = Some(&*it.name).filter(|it| !it.is_empty());
        row![
            name.unwrap_or("(own)"),
            or_dash(it.router),
            or_dash(it.cost)
        ]
    });
    text + &table([heading("LOCATION, ROUTER, COST")].into_iter().chain(rows))
}
