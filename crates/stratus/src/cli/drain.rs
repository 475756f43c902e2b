//! `peer drain`.

use std::net::IpAddr;

use clap::Args;

use super::args::{Connection, Waiting, seconds};
use super::seen::Seen;
use super::{receipts, text};
use crate::api::drain::{Drained, Draining, WithoutAlternative};

const LISTED_ROUTES: usize = 20;

#[derive(Args)]
pub(super) struct Drain {
    /// The peer's address
    address: IpAddr,
    /// Only say what would change
    #[arg(long)]
    dry_run: bool,
    /// Go ahead although some peer may not be sent an alternative, and so loses a route
    #[arg(long)]
    allow_loss: bool,
    /// Fail if the clients lack the alternatives after this time. The peer stays drained
    #[arg(long, value_name = "TIME", value_parser = seconds, default_value = "10m")]
    timeout: u64,
    #[command(flatten)]
    waiting: Waiting,
}

pub(super) async fn drain(api: &Connection, asked: Drain) -> anyhow::Result<()> {
    let call = api.post(format!("/v1/peers/{}/drain", asked.address));
    let call = call.query(Draining {
        dry_run: asked.dry_run,
        allow_loss: asked.allow_loss,
        no_wait: asked.waiting.no_wait,
        timeout_s: Some(asked.timeout),
    })?;
    let longest_s = asked.timeout + crate::api::LONGEST_PREVIEW.as_secs();
    let drained: Drained = call.waiting(longest_s).fetch().await?;
    Seen::of_this_account().note_change(&drained.outcome);
    let printed = api.print(&drained, |it| {
        let receipt = it.receipt.as_ref().map(receipts::text);
        let sole = (it.without_alternative.as_ref()).map(|sole| sole_routes(sole, asked.address));
        text::outcome(&it.outcome) + &receipt.unwrap_or_default() + &sole.unwrap_or_default()
    });
    drained
        .receipt
        .iter()
        .try_for_each(receipts::require_complete)?;
    printed
}

fn sole_routes(
    WithoutAlternative { count, prefixes }: &WithoutAlternative,
    peer: IpAddr,
) -> String {
    if *count == 0 {
        return format!("Every route of {peer} has an alternative.\n");
    }
    let mut text = format!("Routes of {peer} that have no alternative: {count}.\n");
    text.extend((prefixes.iter().take(LISTED_ROUTES)).map(|prefix| format!("  {prefix}\n")));
    if *count > LISTED_ROUTES {
        text += &format!(
            "`stratus show route --peer {peer} --family all` lists all that lead to it.\n"
        );
    }
    text
}
