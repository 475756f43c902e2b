//! `peer add` and `peer remove`.

use std::path::PathBuf;

use clap::Args;
use config::PeerEntry;
use hyper::Method;

use super::args::{Connection, Waiting, percent};
use super::change;
use crate::api::model::PeerChange;

#[derive(Args)]
pub(super) struct Add {
    /// Addresses or prefixes. Each gets an entry with just the keys that are given here
    #[arg(
        value_name = "ADDRESS",
        required_unless_present = "from",
        requires = "group"
    )]
    addresses: Vec<String>,
    /// Their group
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
    /// The AS that an eBGP peer must have
    #[arg(long, value_name = "NUMBER")]
    asn: Option<u32>,
    /// A note for people
    #[arg(long, value_name = "TEXT")]
    description: Option<String>,
    /// A file whose first line is their TCP-MD5 key
    #[arg(long, value_name = "FILE")]
    password_file: Option<String>,
    /// Any other key of a peer or group, as in hold_time=30, add_path.send=2 or 'families=["vpnv4"]'
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Take the peers from a file of [[peer]] entries instead
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = ["addresses", "group", "asn", "description", "password_file", "set"])]
    from: Option<PathBuf>,
    /// Change a running session's settings even if the table or a peer loses over 10% of its prefixes, and more than ten. Without a number any loss is allowed
    #[arg(long, value_name = "PERCENT", env = "STRATUS_ALLOW_LOSS", value_parser = percent)]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "100")]
    allow_loss: Option<u8>,
    #[command(flatten)]
    options: Options,
}

#[derive(Args)]
pub(super) struct Remove {
    /// The addresses or prefixes of their entries
    #[arg(value_name = "ADDRESS", required = true)]
    addresses: Vec<String>,
    #[command(flatten)]
    options: Options,
}

#[derive(Args)]
struct Options {
    /// Only say what would change, and which sessions would end
    #[arg(long)]
    dry_run: bool,
    /// Go ahead although that resets a session, or ends those of a range
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    waiting: Waiting,
    /// A note for the history
    #[arg(short = 'm', long, value_name = "TEXT")]
    comment: Option<String>,
}

impl Add {
    fn entries(&self) -> anyhow::Result<Vec<PeerEntry>> {
        if let Some(file) = &self.from {
            return Ok(PeerEntry::load_all(file)?);
        }
        let quoted = |text: &Option<String>| text.as_deref().map(PeerEntry::quoted);
        let named = [
            ("group", quoted(&self.group)),
            ("asn", self.asn.map(|it| it.to_string())),
            ("description", quoted(&self.description)),
            ("password_file", quoted(&self.password_file)),
        ];
        let named = named.into_iter().filter_map(|it| Some((it.0, it.1?)));
        let mut settings = Vec::from_iter(named);
        for setting in &self.set {
            let Some((key, value)) = setting.split_once('=') else {
                anyhow::bail!("--set takes KEY=VALUE, such as hold_time=30");
            };
            settings.push((key, value.to_owned()));
        }
        let entry = PeerEntry::from_settings(&settings)?;
        let each = self.addresses.iter().map(|it| entry.clone().at(it));
        Ok(each.collect::<Result<_, _>>()?)
    }
}

pub(super) async fn add(api: &Connection, asked: Add) -> anyhow::Result<()> {
    let entries = asked.entries()?;
    send(api, Method::PUT, entries, asked.options, asked.allow_loss).await
}

pub(super) async fn remove(api: &Connection, asked: Remove) -> anyhow::Result<()> {
    send(api, Method::DELETE, asked.addresses, asked.options, None).await
}

async fn send(
    api: &Connection,
    method: Method,
    peers: impl serde::Serialize,
    options: Options,
    allow_loss_percent: Option<u8>,
) -> anyhow::Result<()> {
    let asked = PeerChange {
        dry_run: options.dry_run,
        force: options.force,
        allow_loss_percent,
        no_wait: options.waiting.no_wait,
        comment: options.comment,
    };
    let call = api.call(method, "/v1/peers").query(&asked)?.body(peers)?;
    let has_waited = !(asked.no_wait || asked.dry_run);
    change::show(api, &call.change().await?, "", has_waited)
}
