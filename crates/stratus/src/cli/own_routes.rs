//! `route add`, `route remove` and `route list`.

use std::net::IpAddr;

use clap::{Args, Subcommand};
use config::RouteKeys;
use hyper::Method;

use super::args::{Connection, Waiting, seconds};
use super::{change, text};
use crate::api::own_routes::{OwnRoute, RouteChange};

const PATH: &str = "/v1/own-routes";

#[derive(Subcommand)]
pub(super) enum Route {
    /// Originate a route or a flowspec rule, or replace it. This is a change of configuration
    Add {
        #[command(flatten)]
        options: Options,
        /// A prefix needs one. For a blackhole, name an address that routers discard
        #[arg(long, value_name = "ADDRESS")]
        next_hop: Option<IpAddr>,
        /// Such as blackhole, no-export, 65000:666, 65000:1:2 or rt:65000:2. It may be repeated
        #[arg(long, value_name = "COMMUNITY")]
        community: Vec<String>,
        /// Its LOCAL_PREF [default: 100]
        #[arg(long, value_name = "NUMBER")]
        local_pref: Option<u32>,
        /// Have routers drop the traffic that matches a flowspec rule
        #[arg(long, conflicts_with = "rate_limit")]
        discard: bool,
        /// Have them pass only so many bytes of it a second
        #[arg(long, value_name = "BYTES")]
        rate_limit: Option<u32>,
        /// Remove it after this time, such as 90s, 5m or 1h
        #[arg(long = "for", value_name = "TIME", value_parser = seconds)]
        lifetime: Option<u64>,
    },
    /// Stop originating a route. It is safe to repeat
    Remove(Options),
    /// List the routes that the reflector originates, and when they expire
    List,
}

#[derive(Args)]
pub(super) struct Options {
    /// A prefix, or a flowspec rule such as ipv4-flowspec:dst=192.0.2.7/32,proto=17,sport=123
    #[arg(value_name = "ROUTE")]
    prefix: String,
    /// Only say what would change, and for which peers
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    waiting: Waiting,
    /// A note for the history
    #[arg(short = 'm', long, value_name = "TEXT")]
    comment: Option<String>,
}

pub(super) async fn route(api: &Connection, what: Route) -> anyhow::Result<()> {
    let (call, options, for_s) = match what {
        Route::List => return api.get(PATH).show(|all: &Vec<_>| list(all)).await,
        Route::Remove(options) => (api.call(Method::DELETE, PATH), options, None),
        Route::Add {
            options,
            next_hop,
            community,
            local_pref,
            discard,
            rate_limit,
            lifetime,
        } => {
            let keys = RouteKeys {
                next_hop,
                communities: community,
                local_pref,
                rate_limit: rate_limit.or(discard.then_some(0)),
                expires: None,
            };
            let for_s = lifetime.map(u32::try_from).transpose();
            let for_s =
                for_s.map_err(|_| anyhow::anyhow!("that time is too long; leave --for out"))?;
            (api.call(Method::PUT, PATH).body(keys)?, options, for_s)
        }
    };
    let asked = RouteChange {
        prefix: options.prefix,
        for_s,
        dry_run: options.dry_run,
        no_wait: options.waiting.no_wait,
        comment: options.comment,
    };
    let outcome = call.query(&asked)?.change().await?;
    change::show(api, &outcome, "", !(asked.no_wait || asked.dry_run))
}

fn list(all: &[OwnRoute]) -> String {
    use text::{heading, or_dash, row, table};
    if all.is_empty() {
        return "The reflector originates no route.\n".to_owned();
    }
    let rows = all.iter().map(|OwnRoute { prefix, keys }| {
        let communities = Some(keys.communities.join(" ")).filter(|it| !it.is_empty());
        row![
            prefix,
            or_dash(keys.next_hop),
            or_dash(keys.local_pref),
            or_dash(keys.rate_limit),
            or_dash(keys.expires.as_ref()),
            or_dash(communities),
        ]
    });
    let headings = heading("ROUTE, NEXT HOP, LOCAL PREF, RATE LIMIT, EXPIRES, COMMUNITIES");
    table(std::iter::once(headings).chain(rows))
}
