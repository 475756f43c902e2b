//! The command line. `run` starts a node, and most other commands are thin clients of its HTTP API.

mod answers;
mod args;
mod change;
mod client;
mod create;
mod doctor;
mod dump;
mod history;
mod migrate;
mod nodes;
mod outside;
mod peer_edits;
mod seen;
mod text;
mod tokens;
mod upgrade;

use std::io::{ErrorKind, Write};
use std::net::IpAddr;

use clap::CommandFactory;
use config::Config;
use serde_json::{Value, json};

use crate::api::model::{self, EventQuery, ExplainQuery, PeerQuery, Peers, RouteQuery, Summary};
use crate::{init, run};
use args::{Arguments, Cluster, Command, Configure, Connection, Dump, Peer, Show, Waiting};

/// Does what the process's arguments say.
pub(crate) fn main() -> anyhow::Result<()> {
    let Arguments {
        command,
        connection,
    } = Arguments::read(&Arguments::command().get_matches());
    let api = &connection;
    let outcome = match command {
        Command::Run {
            config,
            node,
            data_dir,
            threads,
        } => {
            return run::run(
                &config,
                &node,
                &data_dir,
                api.socket.as_deref(),
                threads.map(usize::from),
            );
        }
        Command::Init { config } => init::init(&config),
        Command::Show(what) => wait(show(api, what)),
        Command::Explain { prefix, to } => {
            let call = api.get("/v1/explain").query(ExplainQuery { prefix, to })?;
            wait(call.show(answers::explanation))
        }
        Command::Why { prefix, peer: to } => {
            let call = api.get("/v1/why").query(model::WhyQuery { prefix, to })?;
            wait(call.show(answers::explanation))
        }
        Command::History(asked) => wait(history::history(api, asked)),
        Command::Events { follow, peer } => {
            let call = api.get("/v1/events").query(EventQuery { follow, peer })?;
            wait(call.show_each(text::event))
        }
        Command::Config(what) => wait(configure(api, what)),
        Command::Peer(what) => wait(peer(api, what)),
        Command::Node(what) => wait(nodes::node(api, what)),
        Command::Cluster(Cluster::Stop { force }) => wait(nodes::stop(api, force)),
        Command::Cluster(Cluster::Create {
            place,
            from,
            without,
            moved_back,
            shadow,
        }) => create::create(api, place, from, [Vec::new(), without, moved_back], shadow),
        Command::Upgrade(what) => wait(upgrade::upgrade(api, what)),
        Command::Cluster(Cluster::Recover {
            place,
            without,
            with,
            force,
        }) => create::recover(api, place, [with, without], force),
        Command::Wait { redundant, timeout } => {
            wait(nodes::wait_until_ready(api, redundant, timeout))
        }
        Command::Audit => wait(api.get("/v1/audit").show(|all: &Vec<_>| text::audit(all))),
        Command::Token(what) => wait(tokens::token(api, what)),
        Command::Doctor(asked) => wait(doctor::doctor(api, asked)),
        Command::Import(asked) => migrate::import(asked),
        Command::Compare(asked) => wait(migrate::compare(api, asked)),
        Command::Dump(Dump::Mrt { file }) => wait(dump::mrt(api, &file)),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "stratus", &mut script);
            std::io::stdout().write_all(&script).map_err(Into::into)
        }
        Command::Manual { folder } => Ok(clap_mangen::generate_to(Arguments::command(), folder)?),
    };
    outcome.or_else(forgive_reader)
}

/// A reader such as `head` may stop when it has had enough. Only output fails with a bare error:
/// one with a context comes from the way to the node, and then the command has not been carried out.
fn forgive_reader(error: anyhow::Error) -> anyhow::Result<()> {
    match error.chain().next().and_then(|it| it.downcast_ref()) {
        Some(cause) if std::io::Error::kind(cause) == ErrorKind::BrokenPipe => Ok(()),
        _ => Err(error),
    }
}

fn wait(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    crate::runtime::runtime()?.block_on(work)
}

async fn show(api: &Connection, what: Show) -> anyhow::Result<()> {
    match what {
        Show::Summary { search, sort } => {
            let query = PeerQuery {
                search: Some(search.join(" ")),
                sort,
                limit: None,
            };
            let summary: Summary = api.get("/v1/summary").fetch().await?;
            let peers: Peers = api.get("/v1/peers").query(query)?.fetch().await?;
            api.print(&summary_with_peers(json!(summary), &peers), |_| {
                text::summary(&summary) + "\n" + &text::peers(&peers)
            })
        }
        Show::Peer { address, count } => show_peer(api, address, count).await,
        Show::Policy { name: policy, peer } => {
            let call = api.get("/v1/policies");
            (call.query(model::HitsQuery { policy, peer })?)
                .show(answers::hits)
                .await
        }
        Show::Route {
            prefix,
            matching,
            from,
            to,
            all,
            refused,
            search,
        } => {
            let query = RouteQuery {
                prefix,
                matching,
                from,
                to,
                all,
                refused,
                community: Some(search.community.join(","))
                    .filter(|_| !search.community.is_empty()),
                as_path: search.as_path,
                next_hop: search.next_hop,
                peer: search.peer,
                family: search.family,
                rd: search.rd,
                route_target: search.route_target,
                route_type: search.route_type,
                rpki: search.rpki,
            };
            let mut heading = Some(text::route_heading());
            let line = |route: &_| heading.take().unwrap_or_default() + &text::route(route);
            api.get("/v1/routes").query(query)?.show_each(line).await?;
            if heading.is_some() && !api.json {
                eprintln!("No route.");
            }
            Ok(())
        }
        Show::Churn(asked) => history::churn(api, asked).await,
        Show::Rpki { prefix } => {
            let call = api
                .get("/v1/rpki")
                .query(crate::api::routes::rpki_igp::RpkiQuery { prefix })?;
            call.show(outside::rpki).await
        }
        Show::Igp { next_hop } => {
            let call = api
                .get("/v1/igp")
                .query(crate::api::routes::rpki_igp::IgpQuery { next_hop })?;
            call.show(outside::igp).await
        }
        Show::Quarantine => {
            let call = api.get("/v1/quarantine");
            call.show(|all: &Vec<_>| text::quarantine(all)).await
        }
        Show::Bmp => {
            api.get("/v1/bmp")
                .show(|all: &Vec<_>| text::collectors(all))
                .await
        }
        Show::Cluster => api.get("/v1/summary").show(text::cluster).await,
    }
}

/// Scripts poll the JSON, so that waits for the count only if it is told to.
async fn show_peer(api: &Connection, address: IpAddr, must_count: bool) -> anyhow::Result<()> {
    let peer: model::Peer = api.get(format!("/v1/peers/{address}")).fetch().await?;
    let has_routes = ["established", "restarting"].contains(&&*peer.state);
    let count = api.get(format!("/v1/peers/{address}/counts")).fetch();
    if api.json {
        let mut both = json!(peer);
        if must_count && has_routes {
            both["counts"] = json!(count.await? as model::RouteCounts);
        }
        return api.print(&both, Value::to_string);
    }
    api.print(&peer, text::peer)?;
    if has_routes {
        let text = match count.await {
            Ok(counts) => answers::counts(&counts),
            Err(error) => format!("Its routes could not be counted: {error:#}\n"),
        };
        write!(std::io::stdout(), "\n{text}")?;
    }
    Ok(())
}

/// Thousands of peers take longer to turn into a [`Value`] than to fetch.
#[derive(serde::Serialize)]
struct SummaryWithPeers<'a> {
    peers: &'a [model::Peer],
    summary: Value,
}

/// These are two answers, and the whole is incomplete if either is.
fn summary_with_peers(mut summary: Value, peers: &Peers) -> SummaryWithPeers<'_> {
    if let Some(silent) = summary["silent_nodes"].as_array_mut() {
        let more = peers.silent_nodes.iter().map(|it| json!(it));
        silent.extend(Vec::from_iter(more.filter(|it| !silent.contains(it))));
    }
    let peers = &peers.peers;
    SummaryWithPeers { peers, summary }
}

async fn configure(api: &Connection, what: Configure) -> anyhow::Result<()> {
    match what {
        Configure::Check { file } => {
            let config = Config::load_for_change(&file)?;
            let idle = |budget_bytes| (node::room_for_a_change(budget_bytes, 0), budget_bytes);
            let room = config.memory_budget_bytes.map(idle);
            if let Some(why) =
                room.and_then(|it| control::forecast::why_too_large(config.footprint, it))
            {
                anyhow::bail!("{}: {why}", file.display());
            }
            let (nodes, peers) = (config.nodes.len(), config.peers().count());
            let file = file.display();
            let mut text = format!("{file} is valid. Nodes: {nodes}. Peers and ranges: {peers}.\n");
            let warnings = config.warnings();
            text.extend(warnings.iter().map(|it| format!("Warning: {it}.\n")));
            let json = json!({ "nodes": nodes, "peers": peers, "warnings": warnings });
            api.print(&json, |_| text)
        }
        Configure::Diff { file } => change::propose_file(api, &file, None).await,
        Configure::Apply { file, options } => change::propose_file(api, &file, Some(options)).await,
        Configure::Rollback {
            version,
            dry_run,
            options,
        } => change::roll_back(api, version, (!dry_run).then_some(options)).await,
        Configure::Confirm {
            if_version,
            if_revision,
        } => change::confirm(api, if_version, if_revision).await,
        Configure::History => change::show_history(api).await,
        Configure::Show { version } => change::show_text(api, version).await,
        Configure::Schema => Ok(std::io::stdout().write_all(config::schema().as_bytes())?),
    }
}

async fn peer(api: &Connection, what: Peer) -> anyhow::Result<()> {
    let call = |address, verb| api.post(format!("/v1/peers/{address}/{verb}"));
    match what {
        Peer::Add(asked) => peer_edits::add(api, asked).await,
        Peer::Remove(asked) => peer_edits::remove(api, asked).await,
        Peer::Clear { address, message } => {
            let text = |done: &model::Cleared| {
                let risks = done.at_risk.iter().map(|it| format!("May end {it}.\n"));
                format!("Cleared {address}. It may connect again.\n") + &String::from_iter(risks)
            };
            let clear = call(address, "clear").query(model::ShutdownMessage { message })?;
            clear.show(text).await
        }
        Peer::Disable {
            address,
            message,
            waiting: Waiting { no_wait },
        } => {
            let disable = call(address, "disable").query(model::Disabling { message, no_wait })?;
            change::show(api, &disable.change().await?, "", !no_wait)
        }
        Peer::Release { address } => {
            let text = |_: &model::Quarantined| format!("Released {address} and its routes.\n");
            api.post(format!("/v1/quarantine/{address}/release"))
                .show(text)
                .await
        }
        Peer::Enable {
            address,
            waiting: Waiting { no_wait },
        } => {
            let enable = call(address, "enable").query(model::NoWait { no_wait })?;
            change::show(api, &enable.change().await?, "", !no_wait)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broken_pipe_to_the_node_is_no_success() {
        let broken = || anyhow::Error::from(std::io::Error::from(ErrorKind::BrokenPipe));
        assert!(forgive_reader(broken()).is_ok());
        assert!(forgive_reader(broken().context("cannot set up TLS")).is_err());
    }

    #[test]
    fn a_summary_is_incomplete_if_its_list_of_peers_is() {
        let peers = json!({"total": 0, "silent_nodes": ["n1", "n2"], "peers": []});
        let peers = serde_json::from_value(peers).unwrap();
        let both = summary_with_peers(json!({"silent_nodes": ["n1"]}), &peers);
        assert_eq!(both.summary["silent_nodes"], json!(["n1", "n2"]));
    }

    #[test]
    fn the_grammar_is_consistent() {
        Arguments::command().debug_assert();
    }
}
