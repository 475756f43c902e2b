//! The commands that create a cluster. They ask no node.

use std::path::PathBuf;

use super::args::{Connection, Place};
use crate::create::{Created, Order};

pub(super) fn create(
    api: &Connection,
    place: Place,
    from: Option<PathBuf>,
    [survivors, without, moved_back]: [Vec<String>; 3],
    is_shadow: bool,
) -> anyhow::Result<()> {
    let order = Order {
        file: place.config,
        node: place.node,
        data_dir: place.data_dir,
        from,
        without,
        survivors,
        moved_back,
        discards_newer: place.discard_newer,
        is_shadow,
    };
    api.print(&crate::create::create(&order)?, |it| text(it, &order))
}

pub(super) fn recover(
    api: &Connection,
    place: Place,
    [survivors, without]: [Vec<String>; 2],
    force: bool,
) -> anyhow::Result<()> {
    anyhow::ensure!(
        force,
        "this creates a new cluster without {}, and with no sessions. If the machines that you name \
         still run, or start again with their old files and disks, two clusters may answer for one \
         address, which breaks every guarantee. And a change of configuration that was saved only \
         there is lost. Make sure that each is switched off for good, stop the survivors, and then \
         add --force. While the cluster has a majority, use `stratus node remove` instead",
        without.join(", ")
    );
    let own = crate::disk::state_in(&place.data_dir);
    create(
        api,
        place,
        Some(own),
        [survivors, without, Vec::new()],
        false,
    )
}

fn text(
    Created {
        id,
        nodes,
        version,
        readdressed,
        silent,
        kept,
        damaged,
    }: &Created,
    order: &Order,
) -> String {
    let (names, file) = (nodes.join(", "), order.file.display());
    let mut text = format!("Created cluster {id} with {names}, at version {version}.\n");
    text += &match nodes.len() {
        1 => format!("{file} now has that id, and `standalone = true`. Start the node.\n"),
        _ => format!(
            "{file} now has that id. Copy it to the other nodes, or put this under [cluster] in \
             their files, in place of any other `id`:\n\n    id = \"{id}\"\n\nThen start them all. The cluster forms once every \
             one of them runs.\n"
        ),
    };
    if !kept.is_empty() {
        let damage = if *damaged {
            "could not be read, and "
        } else {
            ""
        };
        let names = kept.join(" and ");
        text += &format!("This node's earlier state {damage}is kept as {names}.\n");
    }
    if *silent && order.from.is_some() {
        text += "The cluster is silent, and answers no peer. If no other cluster speaks, run `stratus \
                 upgrade force` once the nodes run.\n";
    }
    if order.from.is_some() && order.survivors.is_empty() {
        text += "If a node that you still have is missing from that list, start nothing: its disk may \
                 be newer, so repeat the command there.\n";
    }
    if !readdressed.is_empty() {
        text += &format!(
            "The backup has other addresses for {}. The cluster uses those in {file}, and for a node with \
             another IP address also its `zone`, `interface` and `gateways`.\n",
            readdressed.join(", ")
        );
    }
    if !order.without.is_empty() {
        let names = order.without.join(", ");
        text += &format!("Take {names} out of your file, and never start them with the old id.\n");
    }
    text
}
