//! `stratus doctor`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;
use config::Config;

use super::args::Connection;
use crate::api::Diagnosis;
use crate::doctor::{Host, Outcome};

const MORE_LATER: &str =
    "Run this again without options once the nodes run, to try what takes two of them.\n";

#[derive(Args)]
pub(super) struct Doctor {
    /// Examine this machine before its node runs, by this configuration. No node is asked
    #[arg(long, value_name = "FILE", requires = "node")]
    config: Option<PathBuf>,
    /// Which of the configuration's nodes this machine is
    #[arg(long, value_name = "NAME", requires = "config")]
    node: Option<String>,
}

pub(super) async fn doctor(api: &Connection, asked: Doctor) -> anyhow::Result<()> {
    let (diagnosis, advice) = match asked.config.zip(asked.node) {
        Some((file, name)) => {
            let config = Config::load_for_change(&file)?;
            let node = config
                .node(&name)
                .with_context(|| format!("{} has no [[node]] named {name:?}", file.display()))?;
            let checks = Host::examine(&config, &file, node, None).checks;
            (Diagnosis { checks }, MORE_LATER)
        }
        None => (api.post("/v1/doctor").fetch().await?, ""),
    };
    api.print(&diagnosis, |it| text(it) + advice)?;
    let failed = diagnosis
        .checks
        .iter()
        .filter(|it| it.result == Outcome::Failed);
    let failed = failed.count();
    ensure!(failed == 0, "{failed} of the checks failed");
    Ok(())
}

fn text(diagnosis: &Diagnosis) -> String {
    let line = |check: &crate::doctor::Check| {
        let result = match check.result {
            Outcome::Ok => "ok",
            Outcome::Unproven => "unproven",
            Outcome::Failed => "FAILED",
        };
        format!(
            "{result:9}{}: {}\n",
            check.node.as_deref().unwrap_or("cluster"),
            check.text
        )
    };
    diagnosis.checks.iter().map(line).collect()
}
