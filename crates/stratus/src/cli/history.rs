//! `history` and `show churn`.

use super::args::{Connection, seconds};
use super::text::{self, date, heading, or_dash, row, table};
use crate::api::model::{
    self, Beginning, BestChange, ChangeCause, ChurnQuery, Churner, Coverage, HistoryQuery,
};

/// So many periods of forgotten changes are listed, and so many peers of each.
const LISTED: usize = 3;

#[derive(clap::Args)]
pub(super) struct History {
    /// A route of any family, an address for all prefixes that cover it, or a MAC address for its EVPN routes
    prefix: String,
    /// Only the changes of this time, such as 90s or 12h
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    last: Option<u64>,
    /// Only the last so many changes [default: 100]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
}

#[derive(clap::Args)]
pub(super) struct Churn {
    /// The changes of this time, such as 90s or 12h [default: 15m]
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    last: Option<u64>,
    /// So many prefixes, and so many peers [default: 10]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
}

pub(super) async fn history(api: &Connection, asked: History) -> anyhow::Result<()> {
    let query = HistoryQuery {
        prefix: asked.prefix,
        last_s: asked.last,
        limit: asked.limit,
    };
    api.get("/v1/history").query(query)?.show(changes).await
}

pub(super) async fn churn(api: &Connection, asked: Churn) -> anyhow::Result<()> {
    let query = ChurnQuery {
        last_s: asked.last,
        limit: asked.limit,
    };
    api.get("/v1/churn").query(query)?.show(churners).await
}

fn changes(history: &model::History) -> String {
    let head = heading("TIME, PREFIX, CAUSE, WAS FROM, NOW FROM, NEXT HOP, LOCPREF, MED, PATH");
    let mut out = match history.changes.is_empty() {
        true => "No change of its best path is known.\n".to_owned(),
        false => table([head].into_iter().chain(history.changes.iter().map(change))),
    };
    if history.earlier > 0 {
        out += &format!(
            "{} earlier changes are kept; see --limit.\n",
            history.earlier
        );
    }
    out + &coverage(&history.coverage, "This route may have had some")
}

fn change(change: &BestChange) -> Vec<String> {
    let causes = change.causes.iter().map(|cause| match cause {
        ChangeCause::Announcement => "announcement",
        ChangeCause::Withdrawal => "withdrawal",
        ChangeCause::SessionEnd => "session end",
        ChangeCause::Configuration => "configuration",
        ChangeCause::RoaOrCost => "ROA or IGP cost",
        ChangeCause::Takeover => "found in a takeover",
    });
    let best = change.best.as_ref();
    let mut path = best.map_or("withdrawn".to_owned(), text::path);
    if change.merged > 0 {
        path += &format!("  # the last of {} merged changes", change.merged + 1);
    }
    row![
        date(change.time_ms),
        change.prefix,
        Vec::from_iter(causes).join(", "),
        or_dash(change.was_from),
        or_dash(best.map(|it| it.from)),
        or_dash(best.map(|it| it.next_hop)),
        or_dash(best.and_then(|it| it.local_pref)),
        or_dash(best.and_then(|it| it.med)),
        path
    ]
}

fn churners(churn: &model::Churn) -> String {
    let per_minute = |changes: u64, steps: usize| {
        let minutes = (churn.step_ms * steps as u64) as f64 / 60_000.0;
        format!("{:.1}", changes as f64 / minutes)
    };
    let line = |it: &Churner| {
        let peak = it.series.iter().copied().max().unwrap_or(0);
        let rates = row![per_minute(it.changes, it.series.len()), per_minute(peak, 1)];
        [
            Vec::from_iter(it.prefix.clone()),
            row![it.peer, it.changes],
            rates,
        ]
        .concat()
    };
    let (changes, since) = (churn.changes, date(churn.from_ms));
    let mut out = format!("Changes of best path since {since}: {changes}.\n");
    for (names, all) in [
        ("PREFIX, LAST PEER", &churn.prefixes),
        ("PEER", &churn.peers),
    ] {
        if !all.is_empty() {
            let head = heading(&format!("{names}, CHANGES, PER MINUTE, AT ITS PEAK"));
            out += &format!(
                "\n{}",
                table([head].into_iter().chain(all.iter().map(line)))
            );
        }
    }
    out + &coverage(&churn.coverage, "No prefix's count has them")
}

fn coverage(coverage: &Coverage, consequence: &str) -> String {
    let since = coverage.since_ms.map(date);
    let at = since.map(|it| format!(", at {it}")).unwrap_or_default();
    let mut out = match coverage.begins {
        Beginning::Cluster => format!("\nThe history begins with this cluster{at}.\n"),
        Beginning::Node => {
            format!("\nThis node's history begins when it joined{at}. Another may have more.\n")
        }
        Beginning::Budget => format!("\nThe history begins where its budget ends{at}.\n"),
    };
    let unlisted = coverage.forgotten.len().saturating_sub(LISTED);
    let (earlier, latest) = coverage.forgotten.split_at(unlisted);
    if !latest.is_empty() {
        out += &format!("There was no room for the following changes. {consequence}.\n");
    }
    if let Some((first, last)) = earlier.first().zip(earlier.last()) {
        let changes: u64 = earlier.iter().map(|it| it.changes).sum();
        let (from, until) = (date(first.from_ms), date(last.until_ms));
        out +=
            &format!("  {from} to {until}: {changes} in {unlisted} periods, which --json lists\n");
    }
    for it in latest {
        let peers = Vec::from_iter(it.peers.iter().take(LISTED).map(ToString::to_string));
        let (from, until, peers) = (date(it.from_ms), date(it.until_ms), peers.join(", "));
        out += &format!("  {from} to {until}: {}, led by {peers}\n", it.changes);
    }
    out
}
