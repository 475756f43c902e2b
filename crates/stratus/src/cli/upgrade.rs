//! The commands that move the sessions to another cluster. They use a node's key, and not the API.

use std::{path::PathBuf, time::Duration};

use clap::{Args, Subcommand};

use super::args::Connection;
use crate::upgrade::command::{self, MOST_DIFFERENCES, Order, Outcome};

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
    let order = Order {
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
