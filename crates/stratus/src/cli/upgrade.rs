//! The commands that move the sessions to another cluster. They use a node's key, and the API only of release 0.2.0.

use std::{collections::BTreeSet, net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::Context;
use clap::{Args, Subcommand};
use futures_util::future::select_ok;
use serde_json::Value;

use super::args::Connection;
use crate::upgrade::command::{self, AskRpki, MOST_DIFFERENCES, Order, Outcome};

const API_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Subcommand)]
pub(super) enum Upgrade {
    /// Show what the new cluster would send differently. No peer notices
    Check(Clusters),
    /// Move all sessions to the new cluster. To go back, swap the two files
    Run {
        #[command(flatten)]
        clusters: Clusters,
        /// Go ahead if no more than so many routes would be sent differently
        #[arg(long, value_name = "ROUTES", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=MOST_DIFFERENCES as i64))]
        allow_differences: u32,
        /// Call a pause off after this time, or after a third of the shortest hold time
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "2s")]
        max_pause: Duration,
        /// Do not test whether the new nodes' ports pass packets from the service addresses
        #[arg(long)]
        no_probes: bool,
        /// Go ahead although new nodes have ports that have never carried a session
        #[arg(long)]
        force: bool,
    },
    /// Let a silent cluster speak, with no sessions, when the other is gone for good
    Force {
        /// The configuration file of the silent cluster
        #[arg(long, value_name = "FILE")]
        to: PathBuf,
        /// The node whose key is used
        #[arg(long, value_name = "NAME")]
        node: String,
        /// Without this, it only says what it risks
        #[arg(long)]
        force: bool,
    },
}

#[derive(Args)]
pub(super) struct Clusters {
    /// The configuration file of the cluster that speaks
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    /// That of the silent one
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
    /// The node whose key is used
    #[arg(long, value_name = "NAME")]
    node: String,
    /// The same for the cluster that speaks, if that has no node of that name
    #[arg(long, value_name = "NAME")]
    from_node: Option<String>,
    /// Give up after this time, such as 90s or 5m
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "10m")]
    timeout: Duration,
    /// Do not ask the API of a silent cluster of release 0.2.0 whether its RPKI caches work
    #[arg(long)]
    no_rpki_check: bool,
}

pub(super) async fn upgrade(api: &Connection, what: Upgrade) -> anyhow::Result<()> {
    const DAY: Duration = Duration::from_secs(86_400);
    let is_forced = matches!(what, Upgrade::Run { force: true, .. });
    let (it, is_check, allowed, longest_pause, probes) = match what {
        Upgrade::Check(clusters) => (clusters, true, 0, Duration::ZERO, false),
        Upgrade::Run {
            clusters,
            allow_differences,
            max_pause,
            no_probes,
            ..
        } => (clusters, false, allow_differences, max_pause, !no_probes),
        Upgrade::Force { to, node, force } => {
            anyhow::ensure!(
                force,
                "this lets the cluster speak, and every peer must connect anew. If the other cluster speaks, or \
                 starts again from its disks, two answer for one address, which breaks every guarantee. Make \
                 sure that it is switched off for good, and then add --force"
            );
            command::force(&to, &node).await?;
            return api.print(&serde_json::json!({}), |_| {
                "The cluster now speaks.\n".to_owned()
            });
        }
    };
    let file = it.to.clone();
    let ask: Box<AskRpki> = Box::new(move |id| Box::pin(rpki_state(file.clone(), id)));
    let order = Order {
        rpki_state: (!it.no_rpki_check).then_some(ask),
        old: (it.from, it.from_node.unwrap_or(it.node.clone())),
        new: (it.to, it.node),
        is_check,
        is_forced,
        probes,
        allowed_differences: allowed as usize,
        longest_pause: longest_pause.min(DAY),
        timeout: it.timeout.min(DAY),
    };
    let outcome = command::run(&order).await?;
    api.print(&outcome, text)?;
    anyhow::ensure!(
        is_check || outcome.pause_ms.is_some(),
        "nothing has moved, as routes differ; ask `stratus why` of both clusters, and if the new one is right, \
         add --allow-differences, with {MOST_DIFFERENCES} at most"
    );
    Ok(())
}

/// Asks any node in the `file` that can be reached. What answers on loopback may be of another cluster than `id`.
async fn rpki_state(file: PathBuf, id: String) -> anyhow::Result<String> {
    let config = config::Config::load_old(&file, usize::MAX)?;
    let ask = async |api: SocketAddr| {
        let node = Connection {
            api,
            credentials: (!api.ip().is_loopback()).then(|| config.certificates.clone()),
            socket: None,
            json: true,
            names_both: false,
        };
        let cluster: Value = node.get("/v1/cluster").fetch().await?;
        anyhow::ensure!(cluster["id"] == *id, "another cluster answers");
        let rpki: Value = node.get("/v1/rpki").fetch().await?;
        Ok(rpki["state"]
            .as_str()
            .context("it has no state")?
            .to_owned())
    };
    let apis = config
        .nodes
        .iter()
        .flat_map(|it| match it.api.ip().is_unspecified() {
            true => (crate::links::resolve(&it.address).into_iter().flatten())
                .map(|address| SocketAddr::new(address.ip(), it.api.port()))
                .collect(),
            false => vec![it.api],
        });
    let apis = BTreeSet::from_iter(apis);
    anyhow::ensure!(!apis.is_empty(), "no node's name resolves");
    let each = apis.into_iter().map(|api| {
        let answer = tokio::time::timeout(API_TIMEOUT, ask(api));
        Box::pin(async move {
            // The client's own advice is about --api and --credentials, which this command ignores.
            (answer.await.unwrap_or_else(|error| Err(error.into())))
                .map_err(|error| anyhow::anyhow!("asking {api} fails: {}", error.root_cause()))
        })
    });
    select_ok(each).await.map(|it| it.0)
}

fn text(it: &Outcome) -> String {
    let mut text = format!(
        "From  {}, protocol {}\nTo    {}, protocol {}\nSessions: {}. Routes: {}. Sent differently: {}.\n",
        it.old_release,
        it.old_protocol,
        it.new_release,
        it.new_protocol,
        it.sessions,
        it.routes,
        it.differing_routes
    );
    for example in &it.examples {
        text += &format!(
            "  {}: {}, for peers such as {}\n",
            example.route, example.change, example.peer
        );
    }
    if let Some(pause_ms) = it.pause_ms {
        text += &format!(
            "The new cluster speaks, after a pause of {pause_ms} ms. The old one is silent, and can be stopped.\n"
        );
    }
    text
}
