//! `stratus import` and `stratus compare`, for moving in from another reflector.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, ValueEnum};
use migrate::compare::{
    self, Candidate, Compared, Comparison, Finding, MrtReader, Route, Session, Table,
};
use migrate::import::{self, Identity};
use serde::{Deserialize, Serialize};

use super::args::{Connection, seconds};
use crate::api::model::Summary;
use crate::{init, sys, uplinks};

#[derive(Args)]
pub(super) struct Import {
    /// The other reflector's configuration
    file: PathBuf,
    /// What kind of router it is from [default: what it looks like]
    #[arg(long, value_name = "KIND")]
    from: Option<Vendor>,
    /// Stratus's service address, once for each family [default: the other reflector's]
    #[arg(long = "address", value_name = "ADDRESS")]
    addresses: Vec<IpAddr>,
    /// Stratus's router id [default: the IPv4 --address, or else the other reflector's]
    #[arg(long, value_name = "ID")]
    router_id: Option<Ipv4Addr>,
    /// Write a new file that only you can read, as it may have passwords [default: print it]
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Vendor {
    Frr,
    Bird,
    Junos,
}

pub(super) fn import(asked: Import) -> anyhow::Result<()> {
    let name = asked.file.display();
    let text = config::read_text(&asked.file).with_context(|| format!("cannot read {name}"))?;
    ensure!(
        text.contains('\n') || !text.contains('\r'),
        "the lines of {name} end in a carriage return alone; save it with Unix or Windows line ends"
    );
    let vendor = match asked.from {
        Some(Vendor::Frr) => import::Vendor::Frr,
        Some(Vendor::Bird) => import::Vendor::Bird,
        Some(Vendor::Junos) => import::Vendor::Junos,
        None => import::Vendor::of(&text).with_context(|| {
            format!("{name} has no BGP section of FRR, BIRD or Junos, and no others are understood")
        })?,
    };
    let identity = Identity {
        addresses: asked.addresses,
        router_id: asked.router_id,
    };
    let imported = import::import(&text, vendor, &identity)
        .with_context(|| format!("cannot import {name}"))?;
    match &asked.output {
        Some(path) => init::create(path, &imported.text, init::SECRET)?,
        None => std::io::stdout().write_all(imported.text.as_bytes())?,
    }
    let (peers, notes) = (imported.peers, imported.notes.len());
    eprintln!("Peers and ranges: {peers}. Statements that were not imported: {notes}.");
    imported.notes.iter().for_each(|note| eprintln!("  {note}"));
    if !imported.unrelated.is_empty() {
        eprintln!(
            "Also left out, as they are not about BGP: lines {}.",
            imported.unrelated
        );
    }
    imported
        .refusal
        .map_or(Ok(()), |why| Err(why).context("the result needs editing"))
}

#[derive(Args)]
#[command(group = clap::ArgGroup::new("other").required(true))]
pub(super) struct Compare {
    /// Peer with the other reflector, as a client that announces nothing, and compare best paths
    #[arg(long, value_name = "ADDRESS", group = "other")]
    with: Option<IpAddr>,
    /// Read the other reflector's table dump, and compare all paths that passed import
    #[arg(long, value_name = "FILE", group = "other")]
    mrt: Option<PathBuf>,
    /// Compare with what Stratus sends this client, after export policy [default: the best paths]
    #[arg(long, value_name = "PEER", requires = "with")]
    to: Option<IpAddr>,
    /// The address of this machine to call from
    #[arg(long, value_name = "ADDRESS", requires = "with")]
    source: Option<IpAddr>,
    /// A file with the session's TCP-MD5 key
    #[arg(long, value_name = "FILE", requires = "with")]
    password_file: Option<PathBuf>,
    /// Take several paths to a prefix, as the client named with --to does
    #[arg(long, requires = "to")]
    add_path: bool,
    /// Without an End-of-RIB, take the table as complete after this much silence
    #[arg(long, value_name = "TIME", value_parser = seconds, default_value = "10s")]
    patience: u64,
    /// Explain at most so many prefixes
    #[arg(long, value_name = "N", default_value_t = 1000)]
    limit: usize,
}

#[derive(Serialize)]
struct Report {
    prefixes: usize,
    differing: usize,
    /// Those that differed at first, and no longer a moment later.
    in_flux: usize,
    explained: usize,
    findings: Vec<Finding>,
    not_compared: BTreeSet<String>,
}

#[derive(Deserialize)]
struct Explanation {
    paths: Vec<Candidate>,
}

pub(super) async fn compare(api: &Connection, asked: Compare) -> anyhow::Result<()> {
    let (compared, in_flux) = match (asked.with, &asked.mrt) {
        (Some(reflector), _) => by_peering(api, &asked, reflector).await?,
        (None, file) => (
            with_dump(api, file.as_deref().context("give --with or --mrt")?).await?,
            0,
        ),
    };
    let Compared {
        prefixes,
        differences,
        mut not_compared,
        dump_lacks_a_family,
        has_unread_routes,
        refused,
    } = compared;
    let (mut findings, mut explained, mut unasked) = (Vec::new(), 0, 0);
    for difference in differences.values() {
        if explained == asked.limit {
            break;
        }
        let mut query = vec![("prefix", difference.key.to_string())];
        query.extend(asked.to.map(|peer| ("to", peer.to_string())));
        let explanation: Explanation = api.get("/v1/explain").query(query)?.fetch().await?;
        if difference.is_unasked(&explanation.paths) {
            not_compared.insert("the VPN routes that the client has not asked for".to_owned());
            unasked += 1;
        } else {
            findings.extend(difference.explain(&explanation.paths));
            explained += 1;
        }
    }
    let (prefixes, differing) = (prefixes - unasked, differences.len() - unasked);
    api.print(
        &Report {
            prefixes,
            differing,
            in_flux,
            explained,
            findings,
            not_compared,
        },
        text,
    )?;
    ensure!(differing == 0, "the two reflectors differ");
    ensure!(
        refused == 0,
        "the other reflector sends routes that Stratus refuses: {refused}"
    );
    ensure!(
        !has_unread_routes,
        "the dump has routes of other families than unicast; compare those with --with"
    );
    ensure!(
        !dump_lacks_a_family,
        "Stratus has routes of a family that the dump lacks; dump that table too, or see why it is empty; for \
         other families than unicast, use --with"
    );
    Ok(())
}

async fn with_dump(api: &Connection, file: &Path) -> anyhow::Result<Compared> {
    let read = || compare::read_dump(std::fs::File::open(file)?);
    let theirs = read().with_context(|| format!("cannot read {}", file.display()))?;
    let (mut comparison, mut reader) = (Comparison::new(theirs), MrtReader::default());
    let take = |bytes: &[u8]| reader.routes(bytes, |route| comparison.add(route));
    api.get("/v1/mrt").stream(take).await?;
    // Dumps have only unicast, and the report must name whatever else there is.
    let others = (bgp::Family::ALL.into_iter()).filter(|&it| !bgp::Families::UNICAST.contains(it));
    let others = Vec::from_iter(others.map(|it| it.to_string())).join(",");
    let listing = api.get("/v1/routes").query([("family", others)])?;
    listing.each(|route| comparison.add(route)).await?;
    Ok(comparison.finish())
}

/// Routes change while they are compared, so a prefix counts only if it differs twice. Also returns
/// how many differed only once.
async fn by_peering(
    api: &Connection,
    asked: &Compare,
    reflector: IpAddr,
) -> anyhow::Result<(Compared, usize)> {
    let summary: Summary = api.get("/v1/summary").fetch().await?;
    let trouble = || format!("cannot peer with {reflector}");
    let mut session = peer(asked, reflector, summary.asn).with_context(trouble)?;
    let first = hold_against(api, asked.to, session.table()).await?;
    if first.differences.is_empty() {
        return Ok((first, 0));
    }
    session.catch_up().with_context(trouble)?;
    let mut second = hold_against(api, asked.to, session.table()).await?;
    let (first, lasting) = (first.differences, &mut second.differences);
    let either = lasting.len() + first.keys().filter(|it| !lasting.contains_key(it)).count();
    lasting.retain(|key, _| first.contains_key(key));
    let in_flux = either - lasting.len();
    Ok((second, in_flux))
}

fn peer(asked: &Compare, reflector: IpAddr, asn: u32) -> anyhow::Result<Session> {
    let patience = Duration::from_secs(asked.patience);
    let socket = uplinks::socket_towards(reflector, socket2::Type::STREAM)?;
    if let Some(source) = asked.source {
        socket.bind(&SocketAddr::new(source, 0).into())?;
    }
    if let Some(file) = &asked.password_file {
        let text =
            config::read_text(file).with_context(|| format!("cannot read {}", file.display()))?;
        sys::sign_with_md5(
            &socket,
            reflector,
            text.lines().next().unwrap_or_default().as_bytes(),
        )?;
    }
    socket.connect_timeout(&SocketAddr::new(reflector, 179).into(), patience)?;
    let stream = TcpStream::from(socket);
    let client = compare::Client {
        asn,
        router_id: match stream.local_addr()?.ip() {
            IpAddr::V4(address) => address,
            IpAddr::V6(address) => Ipv4Addr::from_bits(address.to_bits() as u32 | 1 << 31),
        },
        add_path: asked.add_path,
        patience,
    };
    Session::open(stream, &client)
}

async fn hold_against(
    api: &Connection,
    to: Option<IpAddr>,
    mut theirs: Table,
) -> anyhow::Result<Compared> {
    // A client is not sent its own paths, and our session is.
    if let Some(client) = to {
        let own = [("from", client.to_string()), ("all", true.to_string())];
        let mark = |route: Route| theirs.mark_clients(&route);
        api.get("/v1/routes").query(own)?.each(mark).await?;
    }
    let mut comparison = Comparison::new(theirs);
    let add = |route: Route| {
        if route.from != to {
            comparison.add(route);
        }
    };
    let query = Vec::from_iter(to.map(|peer| ("to", peer)));
    api.get("/v1/routes").query(query)?.each(add).await?;
    Ok(comparison.finish())
}

fn text(report: &Report) -> String {
    let Report {
        prefixes,
        differing,
        in_flux,
        explained,
        ..
    } = *report;
    let mut causes = BTreeMap::<&str, Vec<&Finding>>::new();
    for finding in &report.findings {
        causes.entry(&finding.cause).or_default().push(finding);
    }
    let mut text = String::new();
    for (cause, findings) in causes {
        text += &format!("{cause}. Paths: {}.\n", findings.len());
        text.extend(
            findings
                .iter()
                .map(|it| format!("  {}: {}.\n", it.prefix, it.detail)),
        );
        text += "\n";
    }
    text += &format!(
        "The two agree on {} of {prefixes} prefixes.\n",
        prefixes - differing
    );
    text.extend(
        report
            .not_compared
            .iter()
            .map(|it| format!("Not compared: {it}.\n")),
    );
    if explained < differing {
        text +=
            &format!("Only {explained} of the other {differing} are explained; raise --limit.\n");
    }
    if in_flux > 0 {
        text +=
            &format!("Prefixes that were changing, and differed only for a moment: {in_flux}.\n");
    }
    text
}
