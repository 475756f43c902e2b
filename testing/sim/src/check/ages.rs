//! A path is dated between the moment at which its peer wrote it and the ACK, whichever nodes have held it since.

use std::time::Duration;

use bgp::Attributes;
use node::observe::{KeyRoom, PathName};

use super::{Verdict, require};
use crate::{ledger::Version, time::Time, vpn, world::World};

/// What the nodes' clocks of the day show when a run begins.
pub(crate) const FIRST_UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);

pub(crate) fn all_are_right(world: &World) -> Verdict {
    let leaps = world
        .machines
        .iter()
        .map(|it| it.leaps)
        .max()
        .unwrap_or_default();
    let processes = world.machines.iter().flat_map(|it| &it.process);
    for worker in processes.flat_map(|it| &it.workers) {
        for peer in &world.peers {
            let from = peer.profile.end();
            if !worker.knows_slot_of(from) {
                continue;
            }
            for (&nlri, &version) in &peer.routes {
                let (key, which) = (vpn::key(nlri.prefix), rib::WhichPath::Id(nlri.path_id));
                let offers = worker.offers(&key, KeyRoom::within(usize::MAX));
                // It may have yet to be parsed, or be of a family that the session lacks.
                let is_held = offers.iter().any(|(_, path_id, route)| {
                    let held = || Version::of(&Attributes::parse(&route.attrs).ok()?);
                    (route.from, *path_id) == (from, nlri.path_id) && held() == Some(version)
                });
                let Some(acked) = peer.acked_at(nlri).filter(|_| is_held) else {
                    continue;
                };
                let since_s = worker.announcement_times(&[PathName { from, key, which }])[0];
                let unix_s = |time: Time| Some((FIRST_UNIX_TIME + time).as_secs() as u32);
                // A node's clock runs fast by up to one part in a thousand, and may have leapt.
                let due = unix_s(world.checks.ledger[version].written)
                    ..=unix_s(acked + acked / 1000 + leaps);
                let number = peer.number;
                require!(
                    due.contains(&since_s),
                    "ages",
                    "{nlri:?} of p{number} is dated {since_s:?}, outside {due:?}"
                );
            }
        }
    }
    Ok(())
}
