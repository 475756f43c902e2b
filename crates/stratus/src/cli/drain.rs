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
    /// Go ahead although some peer may not be sent an alternative, or a stale path would win
    #[arg(long)]
    allow_loss: bool,
    /// Go ahead although backup paths may take a peer past its `max_prefixes`, which ends its session
    #[arg(long)]
    force: bool,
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
        force: asked.force,
        no_wait: asked.waiting.no_wait,
        timeout_s: Some(asked.timeout),
    })?;
    let longest_s = asked.timeout + crate::api::LONGEST_PREVIEW.as_secs();
    let drained: Drained = call.waiting(longest_s).fetch().await?;
    Seen::of_this_account().note_change(&drained.outcome);
    let printed = api.print(&drained, |it| {
        let receipt = it.receipt.as_ref().map(receipts::text);
        let peer = asked.address;
        let sole = match &it.without_alternative {
            Some(sole) => Some(sole_routes(sole, peer)),
            None => (it.receipt.as_ref().filter(|it| it.complete)).map(|_| {
                format!("{peer} has no established session, so nothing is known of its routes.\n")
            }),
        };
        let refusal =
            (it.refusal.as_ref()).map(|why| format!("The drain would be refused: {why}.\n"));
        text::outcome(&it.outcome)
            + &String::from_iter([refusal, receipt, sole].into_iter().flatten())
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
