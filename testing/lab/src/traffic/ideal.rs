//! What a perfect reflector would send: every decision the moment that it is due, perfectly packed.
//!
//! These are the ready-made bytes of the `limit` target, and the yardstick for packing.

use std::sync::Arc;

use foldhash::HashMap;
use rayon::prelude::*;

use super::input::Scripts;
use crate::bgp;
use crate::checker::Ledger;
use crate::peers::Script;
use crate::reflector::View;
use crate::world::{ExportPolicy, NOTHING, Peer, PrefixId, Version, World};

/// When a peer is told which route for which prefix.
type Advertisement = (u64, Version, PrefixId);

fn script(world: &World, view: View, mut advertisements: Vec<Advertisement>) -> Script {
    advertisements.sort_by_key(|&(due_us, version, _)| (due_us, version));
    let mut script = Script::default();
    for lot in advertisements.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
        let (due_us, version, _) = lot[0];
        let prefixes = lot
            .iter()
            .map(|&(_, _, prefix)| world.prefixes[prefix as usize]);
        match world.exported(version, view.form()) {
            Some(mut attributes) => {
                if let Some(editor) = view.policy.editor {
                    ExportPolicy::edit(editor, &mut attributes);
                }
                bgp::announce(&mut script.bytes, &attributes, prefixes)
            }
            None => bgp::withdraw(&mut script.bytes, prefixes),
        }
        script.cue(due_us);
    }
    script
}

/// The table as it was before the phase.
fn table(world: &World, ledger: &Ledger, view: View) -> Script {
    let routes = (0..)
        .zip(&ledger.before)
        .map(|(prefix, best)| (0, best.seen_by(view), prefix));
    script(
        world,
        view,
        routes
            .filter(|&(_, version, _)| version != NOTHING)
            .collect(),
    )
}

fn changes(world: &World, ledger: &Ledger, view: View) -> Script {
    let mut advertisements = Vec::new();
    for (prefix, decisions) in ledger.decisions() {
        let mut held = ledger.before[prefix as usize].seen_by(view);
        for decision in decisions {
            let version = decision.best.seen_by(view);
            if version != std::mem::replace(&mut held, version) {
                advertisements.push((decision.due_us, version, prefix));
            }
        }
    }
    script(world, view, advertisements)
}

/// The size of a listening client's table before the phase, perfectly packed.
pub(super) fn table_bytes(world: &World, ledger: &Ledger) -> usize {
    table(world, ledger, View::LISTENER).bytes.len()
}

/// Scripts for these peers, each with whether it joins in this phase and so needs the table first.
pub(super) fn scripts<'a>(
    world: &World,
    ledger: &Ledger,
    peers: impl Iterator<Item = (&'a Peer, bool)>,
) -> Scripts {
    let mut audiences = HashMap::<_, Vec<_>>::default();
    for (peer, joins) in peers {
        audiences
            .entry((View::of(peer), joins))
            .or_default()
            .push(peer.id);
    }
    let write = |((view, joins), peers)| {
        let mut script = if joins {
            table(world, ledger, view)
        } else {
            Script::default()
        };
        script.append(&changes(world, ledger, view));
        (peers, Arc::new(script))
    };
    Vec::from_iter(audiences)
        .into_par_iter()
        .map(write)
        .collect()
}
