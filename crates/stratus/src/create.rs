//! `stratus cluster create` and `recover`: the only way in which a cluster begins.
//!
//! They work on the files of one node, which is stopped. Each draws a new id, so no disk or machine
//! from before can be taken for the new cluster's. The id goes into the node's configuration file first
//! and onto its disk last, so a command that was interrupted can be repeated.

use std::{
    collections::BTreeSet,
    fs,
    net::TcpStream,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use cluster::{ClusterId, DiskFile};
use config::{Config, NodeAddresses};
use control::addresses::moved_since;
use control::history::{begin_history, earlier_addresses, former_nodes};
use control::recovery::{carry_on, successor_id};
use serde::Serialize;

use crate::disk::{self, DataDir};
use crate::doctor::Segment;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// What the operator has asked for.
pub(crate) struct Order {
    pub(crate) file: PathBuf,
    pub(crate) node: String,
    pub(crate) data_dir: PathBuf,
    /// A saved `state` to carry on, in place of the file's configuration.
    pub(crate) from: Option<PathBuf>,
    pub(crate) without: Vec<String>,
    /// All the nodes that are left, if the operator has named them.
    pub(crate) survivors: Vec<String>,
    /// The nodes that have returned to an address which the backup shows them to have left.
    pub(crate) moved_back: Vec<String>,
    pub(crate) discards_newer: bool,
    pub(crate) is_shadow: bool,
}

#[derive(Serialize)]
pub(crate) struct Created {
    pub(crate) id: String,
    pub(crate) nodes: Vec<String>,
    pub(crate) version: u64,
    /// The nodes whose addresses come from the file, as the backup has others.
    pub(crate) readdressed: Vec<String>,
    /// It answers no peer until an upgrade, or `stratus upgrade force`.
    pub(crate) silent: bool,
    /// The names under which the node's earlier `state` is kept.
    pub(crate) kept: Vec<String>,
    /// That could not be read, so it may have changes which the new cluster lacks.
    pub(crate) damaged: bool,
}

pub(crate) fn create(order: &Order) -> anyhow::Result<Created> {
    let (drawn, file) = (ClusterId(rand::random()), &order.file);
    let from_file = || {
        // A shadow is given the secrets with the configuration that it takes over.
        let config = match order.is_shadow {
            true => Config::load_within(file, usize::MAX)?,
            false => Config::load(file)?,
        };
        crate::run::require_room(&config)
            .with_context(|| format!("{} is too long", file.display()))?;
        anyhow::Ok(DiskFile::create(
            drawn,
            begin_history(node::settings(&config), rand::random()),
        ))
    };
    let text =
        fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    // Before a source is read, as a running node may still change its own.
    let disk = DataDir::open(&order.data_dir)?;
    let (mut first, readdressed) = match &order.from {
        Some(source) => successor(order, source, drawn, &text)?,
        None => (from_file()?, Vec::new()),
    };
    let id = first.cluster().context("the new cluster has no id")?;
    let nodes = Vec::from_iter(first.settings().nodes.iter().map(|it| it.name.clone()));
    ensure!(
        nodes.contains(&order.node),
        "the new cluster would have no node named {:?}; run this on one of its own: {}",
        order.node,
        nodes.join(", ")
    );
    let old = disk.load_record()?.map(|it| it.0);
    if let Some(old) = &old
        && first.would_lose(old)
        && !order.discards_newer
    {
        let state = disk::state_in(&order.data_dir);
        bail!(
            "{} has a saved configuration that the new cluster would lack (version {}); to carry \
             that on, use --from {}, and to give it up, add --discard-newer",
            order.node,
            old.version(),
            state.display()
        );
    }
    let is_silent = order.is_shadow || !first.speaks();
    if !is_silent {
        require_unserved(&Config::parse(&first.settings().text)?, &order.node)?;
    }
    let text = config::with_identity(&text, id, nodes.len() == 1)?;
    rewrite(file, &text).with_context(|| format!("cannot write the id into {}", file.display()))?;
    if order.from.is_none() {
        // So that the text in force is the file's, with its id.
        first = from_file()?;
    }
    if order.discards_newer {
        first.discard_newer();
    }
    if order.is_shadow {
        first.make_shadow();
    }
    first.draw_secret(rand::random());
    let failure = || {
        format!(
            "cannot save in {}; mend that, and repeat the command",
            order.data_dir.display()
        )
    };
    disk.forget_if_foreign(old.as_ref(), id);
    disk.save_record(&first).with_context(failure)?;
    let kept = disk.newly_kept.take();
    Ok(Created {
        damaged: old.is_none() && !kept.is_empty(),
        kept: kept.iter().map(|it| it.display().to_string()).collect(),
        id: id.to_string(),
        nodes,
        version: first.version(),
        readdressed,
        silent: is_silent,
    })
}

/// The new cluster's first record, and the nodes whose addresses it takes from the `file`.
fn successor(
    order: &Order,
    source: &Path,
    drawn: ClusterId,
    file: &str,
) -> anyhow::Result<(DiskFile, Vec<String>)> {
    let read = || anyhow::Ok(DiskFile::decode(&fs::read(source)?)?);
    let old = read().with_context(|| format!("cannot read {}", source.display()))?;
    // Nodes that were added since the source was saved would never be asked what they have.
    let listed = nodes_in(file, &order.file)?;
    let in_file = listed.iter().map(|it| it.name.clone());
    let is_unknown = |name: &String| old.settings().nodes.iter().all(|it| it.name != *name);
    let former = former_nodes(old.settings());
    let was_removed = |name: &&String| former.iter().any(|it| it.0 == **name);
    let unlisted = order.survivors.iter().filter(|it| is_unknown(it));
    // A node that was never listed proves that the source is out of date, so it comes first.
    if let Some(name) = unlisted.min_by_key(was_removed) {
        ensure!(
            !was_removed(&name),
            "{} records that {name} was removed; move {name} from --with to --without, and add it to \
             the new cluster later. If {name} rejoined while {} was off, recover on {name} instead",
            source.display(),
            order.node
        );
        bail!(
            "{} does not list {name}, so it is out of date; run this on {name}",
            source.display()
        );
    }
    let (named, unasked): (Vec<_>, Vec<_>) =
        (in_file.filter(is_unknown)).partition(|it| order.without.contains(it));
    ensure!(
        unasked.is_empty() || order.discards_newer,
        "the file lists {}, and {} does not, so that may be out of date; run this on one of those \
         nodes, or if they are gone or were never added, name them in --without",
        unasked.join(", "),
        source.display()
    );
    let without = Vec::from_iter(
        order
            .without
            .iter()
            .filter(|it| !named.contains(it))
            .cloned(),
    );
    // The nodes have left a backup's addresses if there was a hand-over since. This node's own state
    // is up to date, whereas its file need not be right about the other nodes.
    let own = disk::state_in(&order.data_dir).canonicalize().ok();
    let is_backup = own.is_none() || source.canonicalize().ok() != own;
    ensure!(
        old.speaks() || order.is_shadow || !is_backup,
        "{} is the state of a silent cluster, a shadow or one that has handed its sessions over, and \
         may lack later changes; restore a backup of the cluster that spoke, or if there is none, \
         add --shadow, and run `stratus upgrade force` once the nodes run",
        source.display()
    );
    let mut moved = moved_since(&old.settings().text, file);
    moved.retain(|it| is_backup && !without.contains(&it.name));
    refuse_outdated(order, file, &moved, &old)?;
    let (settings, version) = carry_on(
        old.settings(),
        old.version(),
        &without,
        &moved,
        || Config::load_old(&order.file, usize::MAX),
        crate::clock::history_entry,
    )?;
    let mut settings = begin_history(settings, rand::random());
    let id = successor_id(&settings, drawn);
    // Whatever `config show` prints, also after a rollback, can then be given to a node.
    if let Some(old) = old.cluster() {
        for text in [&mut settings.text, &mut settings.history] {
            *text = text.replace(&old.to_string(), &id.to_string());
        }
    }
    let staying = nodes_in(&settings.text, source)?;
    let is_unnamed = |it: &&NodeAddresses| !order.survivors.contains(&it.name);
    if let Some(node) = staying
        .iter()
        .find(is_unnamed)
        .filter(|_| !order.survivors.is_empty())
    {
        bail!("name {} in --with or in --without", node.name);
    }
    let mut known = [nodes_in(&old.settings().text, source)?, listed].concat();
    if is_backup && let Some(own) = DataDir::peek(&order.data_dir) {
        known.extend(nodes_in(&own.settings().text, &order.data_dir)?);
    }
    require_stopped(&known, &staying)?;
    // Only the operator can know of a survivor that those have added, and that is off.
    ensure!(
        is_backup || !order.survivors.is_empty() || !old.could_be_changed_by(&order.without),
        "the nodes that are gone were a majority, and may have added nodes that this disk does not \
         know; run `stratus cluster recover` with --with and the name of every node that you still \
         have. If there is no other, add `--with {}`",
        Vec::from_iter(staying.iter().map(|it| &*it.name)).join(",")
    );
    let first = old.successor(id, settings, version);
    Ok((first, moved.into_iter().map(|it| it.name).collect()))
}

/// A cluster announces its ingress addresses several times a second. Only a user who may run a node can
/// listen for that, and only on a machine that has the node's interface.
fn require_unserved(config: &Config, name: &str) -> anyhow::Result<()> {
    let segment = config
        .node(name)
        .and_then(|it| Segment::open(&it.interface).ok());
    match segment.and_then(|it| it.hear_announcement(&config.vips())) {
        None => Ok(()),
        Some((address, mac)) => bail!(
            "{mac} is serving {address}, and a second cluster would end its sessions; stop that \
             cluster first, or to take its sessions over, create this one with --shadow"
        ),
    }
}

/// The nodes of a configuration that was read from `source`.
fn nodes_in(text: &str, source: &Path) -> anyhow::Result<Vec<NodeAddresses>> {
    config::addresses_of(text).with_context(|| {
        format!(
            "cannot read the nodes' names and addresses in {}; see `stratus config check`",
            source.display()
        )
    })
}

/// The nodes that are `staying` must all take the new id before it serves. Nothing stops the other
/// machines that are `known`, so none of them may answer.
fn require_stopped(known: &[NodeAddresses], staying: &[NodeAddresses]) -> anyhow::Result<()> {
    let stays = |node: &NodeAddresses| {
        staying
            .iter()
            .any(|it| (&it.name, &it.address) == (&node.name, &node.address))
    };
    let left_out = known.iter().filter(|it| !stays(it)).flat_map(|node| {
        // A name that no longer resolves is like a machine that does not answer.
        let first = crate::links::resolve(&node.address).unwrap_or_default();
        let both = first.into_iter().chain(node.second_address);
        both.map(move |address| (&node.name, address))
    });
    let running = (BTreeSet::from_iter(left_out).into_iter())
        .filter(|(_, address)| TcpStream::connect_timeout(address, CONNECT_TIMEOUT).is_ok());
    let refusals = Vec::from_iter(running.map(|(name, address)| {
        format!("{name} is running at {address}, and is not in the new cluster; stop it first")
    }));
    ensure!(refusals.is_empty(), "{}", refusals.join(". "));
    Ok(())
}

/// A file that gives a node an address which it had left by the time of the `backup` is the older of the
/// two. A hand-over can return to such an address, but it gives the file another id.
fn refuse_outdated(
    order: &Order,
    file: &str,
    moved: &[NodeAddresses],
    backup: &DiskFile,
) -> anyhow::Result<()> {
    if config::identity_of(file)?.is_some_and(|it| Some(it) != backup.cluster()) {
        return Ok(());
    }
    let former = former_nodes(backup.settings());
    let earlier = earlier_addresses(backup.settings());
    for saved in config::addresses_of(&backup.settings().text).unwrap_or_default() {
        let name = &saved.name;
        let node = moved.iter().find(|it| it.name == *name);
        let Some(node) = node.filter(|_| !order.moved_back.contains(name)) else {
            continue;
        };
        let has_left_first =
            node.address != saved.address && former.contains(&(name.clone(), node.address.clone()));
        let has_left_second = node.second_address != saved.second_address
            && (earlier.iter())
                .any(|it| it.name == *name && it.second_address == node.second_address);
        if let Some(added) = saved.second_address.filter(|_| has_left_second) {
            ensure!(
                node.second_address.is_some() || node.address != saved.address,
                "the file gives {name} no `second_address`, but the backup shows that it has since got \
                 {added}; correct the file, or if {name} has lost that again, add --moved-back {name}"
            );
        }
        let first = has_left_first.then(|| (node.address.clone(), Some(saved.address)));
        let second = (node.second_address.filter(|_| has_left_second))
            .map(|it| (it.into(), saved.second_address.map(Into::into)));
        if let Some((address, saved)) = first.or(second) {
            let change = saved.map_or("given that up".to_owned(), |it| format!("moved to {it}"));
            bail!(
                "the file has {name} at {address}, but the backup shows that it has since \
                 {change}; correct the file, or if {name} has moved back, add --moved-back {name}"
            );
        }
    }
    Ok(())
}

/// The file may be a link, and may hold passwords, so its place, owner and mode stay.
fn rewrite(file: &Path, text: &str) -> std::io::Result<()> {
    let file = file.canonicalize()?;
    let like = file.metadata()?;
    // Not FILE.new, which may be the operator's draft.
    let fresh = file.with_added_extension("stratus-tmp");
    disk::replace([&fresh, &file], text.as_bytes(), &like, like.permissions())
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    /// Nothing listens on port 1.
    fn order(folder: &Path, ports: [u16; 3]) -> Order {
        let node = |n: usize| {
            format!(
                "[[node]]\nname = 'n{n}'\naddress = '127.0.0.{}:{}'\n",
                n + 1,
                ports[n]
            )
        };
        let text = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }\n\
            steering.interface = 'eth1'\n";
        let file = folder.join("stratus.toml");
        fs::write(
            &file,
            text.to_owned() + &String::from_iter((0..3).map(node)),
        )
        .unwrap();
        Order {
            file,
            node: "n0".into(),
            data_dir: folder.join("data"),
            from: None,
            without: Vec::new(),
            survivors: Vec::new(),
            moved_back: Vec::new(),
            discards_newer: false,
            is_shadow: false,
        }
    }

    fn error(order: &Order) -> String {
        format!("{:#}", create(order).err().unwrap())
    }

    #[test]
    fn each_run_puts_a_new_id_into_the_file_and_onto_the_disk() {
        let folder = tempfile::tempdir().unwrap();
        let order = order(folder.path(), [1; 3]);
        fs::set_permissions(&order.file, fs::Permissions::from_mode(0o640)).unwrap();
        let draft = order.file.with_added_extension("new");
        fs::write(&draft, "a draft").unwrap();
        let [first, second] = [(); 2].map(|()| create(&order).unwrap().id);
        let (config, saved) = (
            Config::load(&order.file).unwrap(),
            DataDir::peek(&order.data_dir).unwrap(),
        );
        assert!(first != second && draft.exists());
        assert_eq!(
            [config.cluster_id, saved.cluster()],
            [ClusterId::parse(&second); 2]
        );
        assert_eq!(
            (config.text(), config.is_standalone),
            (&*saved.settings().text, false)
        );
        assert_eq!(
            order.file.metadata().unwrap().permissions().mode() & 0o777,
            0o640
        );
    }

    /// Bug 1011.
    #[test]
    fn the_earlier_state_is_named_and_so_is_its_damage() {
        let folder = tempfile::tempdir().unwrap();
        let order = order(folder.path(), [1; 3]);
        assert!(create(&order).unwrap().kept.is_empty());
        for lost_bytes in [0, 1] {
            let state = disk::state_in(&order.data_dir);
            let before = fs::read(&state).unwrap().split_off(lost_bytes);
            fs::write(&state, &before).unwrap();
            let created = create(&order).unwrap();
            assert_eq!(fs::read(&created.kept[0]).unwrap(), before);
            assert_eq!(created.damaged, lost_bytes > 0);
        }
    }

    /// Bug 800.
    #[test]
    fn a_backup_is_restored_with_the_files_addresses_and_a_nodes_own_state_with_its_own() {
        for (is_backup, readdressed, port) in [(true, "n1", 2), (false, "", 1)] {
            let folder = tempfile::tempdir().unwrap();
            let first = create(&order(folder.path(), [1; 3])).unwrap();
            assert!(first.readdressed.is_empty());
            let mut order = order(folder.path(), [1, 2, 3]);
            let (own, backup) = (
                disk::state_in(&order.data_dir),
                folder.path().join("backup"),
            );
            fs::copy(&own, &backup).unwrap();
            order.from = Some(if is_backup { backup } else { own });
            order.without = vec!["n2".into()];
            assert_eq!(create(&order).unwrap().readdressed.concat(), readdressed);
            let saved = DataDir::peek(&order.data_dir).unwrap();
            let nodes = config::nodes_of(&saved.settings().text).unwrap();
            assert!(nodes.iter().map(|it| it.1.port()).eq([1, port]));
        }
    }

    /// Bug 987.
    #[test]
    fn a_node_on_another_machine_gets_its_place_in_the_network_from_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let mut order = order(folder.path(), [1; 3]);
        let text = fs::read_to_string(&order.file).unwrap();
        let in_rack = |n: u8| {
            format!(
                "steering.gateway_macs.'10.0.{n}.1' = '02:00:00:00:00:0{n}'\n{text}[[node]]\nname = 'n3'\n\
                 address = '127.0.{n}.4:1'\ngateways = ['10.0.{n}.1']\nzone = 'z{n}'\ninterface = 'e{n}'"
            )
        };
        fs::write(&order.file, in_rack(1)).unwrap();
        create(&order).unwrap();
        let backup = order.from.insert(folder.path().join("backup"));
        fs::copy(disk::state_in(&order.data_dir), backup).unwrap();
        fs::write(&order.file, in_rack(2)).unwrap();
        create(&order).unwrap();
        let saved = DataDir::peek(&order.data_dir).unwrap();
        let [saved, file] = [&saved.settings().text, &in_rack(2)].map(|text| {
            let Config {
                mut nodes,
                steering,
                ..
            } = Config::parse(text).unwrap();
            let node = nodes.pop().unwrap();
            (
                node.gateways,
                node.zone,
                node.interface,
                steering.gateway_macs,
            )
        });
        assert_eq!(saved, file);
    }

    /// Bug 997.
    #[test]
    fn the_backup_of_a_silent_cluster_is_restored_only_as_a_shadow() {
        let folder = tempfile::tempdir().unwrap();
        let mut order = order(folder.path(), [1; 3]);
        order.is_shadow = true;
        create(&order).unwrap();
        let backup = order.from.insert(folder.path().join("backup"));
        fs::copy(disk::state_in(&order.data_dir), backup).unwrap();
        create(&order).unwrap();
        order.is_shadow = false;
        assert!(error(&order).contains("silent"));
    }

    /// Bugs 810 and 1462.
    #[test]
    fn a_restore_refuses_a_file_from_before_a_node_moved() {
        let folder = tempfile::tempdir().unwrap();
        let backup = folder.path().join("backup");
        let restore = |port| Order {
            from: Some(backup.clone()),
            ..order(folder.path(), [1, port, 1])
        };
        let back_up = || fs::copy(disk::state_in(&folder.path().join("data")), &backup).unwrap();
        create(&order(folder.path(), [1; 3])).unwrap();
        back_up();
        let id = ClusterId::parse(&create(&restore(2)).unwrap().id);
        back_up();
        for (port, id, moved_back, is_refused) in [
            (1, id, "n2", true),
            (3, id, "n2", false),
            (1, Some(ClusterId(7)), "n2", false),
            (1, None, "n2", true),
            (1, None, "n1", false),
            (1, id, "n1", false),
        ] {
            let order = Order {
                moved_back: vec![moved_back.into()],
                discards_newer: true,
                ..restore(port)
            };
            if let Some(id) = id {
                let text = fs::read_to_string(&order.file).unwrap();
                fs::write(
                    &order.file,
                    config::with_identity(&text, id, false).unwrap(),
                )
                .unwrap();
            }
            match is_refused {
                true => assert!(error(&order).contains("has since moved to 127.0.0.2:2")),
                false => assert_eq!(create(&order).unwrap().readdressed, ["n1"]),
            }
        }
    }

    /// Bug 1631.
    #[test]
    fn a_restore_refuses_a_second_address_that_was_given_up() {
        let folder = tempfile::tempdir().unwrap();
        let mut order = order(folder.path(), [1; 3]);
        let without = fs::read_to_string(&order.file).unwrap();
        let with = format!("{without}second_address = '127.0.1.3:1'\n");
        fs::write(&order.file, &with).unwrap();
        create(&order).unwrap();
        let mut restore = |text: &str| {
            let backup = order.from.insert(folder.path().join("backup"));
            fs::copy(disk::state_in(&order.data_dir), backup).unwrap();
            fs::write(&order.file, text).unwrap();
            create(&order).map(drop).map_err(|it| it.to_string())
        };
        restore(&without).unwrap();
        assert!(
            restore(&with)
                .unwrap_err()
                .contains("has since given that up")
        );
    }

    /// Bugs 1454, 1525 and 1600.
    #[test]
    fn what_was_learned_outlasts_repeated_restores_but_no_other_history() {
        let folder = tempfile::tempdir().unwrap();
        let mut order = order(folder.path(), [1; 3]);
        let (peers, backup) = (order.data_dir.join("peers"), folder.path().join("backup"));
        create(&order).unwrap();
        fs::copy(disk::state_in(&order.data_dir), &backup).unwrap();
        order.discards_newer = true;
        for (from, is_kept) in [(true, true), (true, true), (false, false), (true, false)] {
            fs::write(&peers, "").unwrap();
            order.from = from.then(|| backup.clone());
            create(&order).unwrap();
            assert_eq!(peers.exists(), is_kept);
        }
    }

    /// Bug 451: a dry run's note goes by it.
    #[test]
    fn the_first_version_has_its_historys_id_which_a_restore_keeps() {
        let folder = tempfile::tempdir().unwrap();
        let mut order = order(folder.path(), [1; 3]);
        let history_id = |order: &Order| {
            create(order).unwrap();
            let saved = DataDir::peek(&order.data_dir).unwrap();
            let history: serde_json::Value =
                serde_json::from_str(&saved.settings().history).unwrap();
            history["id"].as_u64().unwrap()
        };
        let first = history_id(&order);
        order.from = Some(disk::state_in(&order.data_dir));
        assert_eq!(history_id(&order), first);
    }

    #[test]
    fn a_saved_configuration_is_given_up_only_if_that_is_meant_and_is_kept_even_then() {
        let folder = tempfile::tempdir().unwrap();
        let mut order = order(folder.path(), [1; 3]);
        let saved = crate::api::saved_after_a_change();
        DataDir::open(&order.data_dir)
            .unwrap()
            .save(&saved)
            .unwrap();
        assert!(error(&order).contains("add --discard-newer"));
        assert_eq!(Config::load(&order.file).unwrap().cluster_id, None);
        order.discards_newer = true;
        assert_eq!(create(&order).unwrap().version, 1);
        let mut files = fs::read_dir(&order.data_dir).unwrap();
        assert!(files.any(|it| fs::read(it.unwrap().path()).unwrap() == saved));
    }

    #[test]
    fn a_recovery_is_refused_on_a_disk_that_lacks_nodes_of_the_file_unless_those_are_named() {
        let folder = tempfile::tempdir().unwrap();
        let mut order = order(folder.path(), [1; 3]);
        create(&order).unwrap();
        let grown = fs::read_to_string(&order.file).unwrap()
            + "[[node]]\nname = 'n3'\naddress = '127.0.0.4:1'\n";
        fs::write(&order.file, grown).unwrap();
        order.from = Some(disk::state_in(&order.data_dir));
        order.without = vec!["n1".into(), "n2".into()];
        assert!(error(&order).contains("the file lists n3"));
        order.without.push("n3".into());
        order.survivors = vec!["n0".into()];
        assert_eq!(create(&order).unwrap().nodes, ["n0"]);
    }

    /// Bug 979.
    #[test]
    fn a_recovery_is_refused_on_a_disk_that_lacks_a_survivor() {
        let folder = tempfile::tempdir().unwrap();
        let mut order = order(folder.path(), [1; 3]);
        create(&order).unwrap();
        order.from = Some(disk::state_in(&order.data_dir));
        order.without = vec!["n1".into()];
        for (other, expected) in [("n3", "run this on n3"), ("n0", "name n2 in")] {
            order.survivors = vec!["n0".into(), other.into()];
            assert!(error(&order).contains(expected));
        }
        order.survivors.push("n2".into());
        assert_eq!(create(&order).unwrap().nodes, ["n0", "n2"]);
    }

    /// Bug 979.
    #[test]
    fn a_recovery_without_a_majority_must_name_the_survivors() {
        let folder = tempfile::tempdir().unwrap();
        let mut order = order(folder.path(), [1; 3]);
        create(&order).unwrap();
        order.from = Some(disk::state_in(&order.data_dir));
        order.without = vec!["n1".into(), "n2".into()];
        assert!(error(&order).contains("add `--with n0`"));
        order.survivors = vec!["n0".into()];
        (0..2).for_each(|_| assert_eq!(create(&order).unwrap().nodes, ["n0"]));
    }

    /// Bug 1278.
    #[test]
    fn a_removed_node_is_no_survivor_and_makes_no_disk_out_of_date() {
        let folder = tempfile::tempdir().unwrap();
        let mut order = order(folder.path(), [1; 3]);
        create(&order).unwrap();
        order.from = Some(disk::state_in(&order.data_dir));
        order.without = vec!["n2".into()];
        create(&order).unwrap();
        order.without = vec!["n1".into()];
        order.survivors = vec!["n0".into(), "n2".into()];
        assert!(error(&order).contains("move n2 from --with to --without"));
        order.without.extend(order.survivors.pop());
        assert_eq!(create(&order).unwrap().nodes, ["n0"]);
    }

    /// Bugs 980 and 981.
    #[test]
    fn a_node_that_is_left_out_is_tried_at_every_address_that_is_known() {
        let n3 = TcpListener::bind("127.0.0.4:0").unwrap();
        let address = n3.local_addr().unwrap();
        let (first, second) = (
            format!("address = '{address}'"),
            format!("address = '127.0.0.5:1'\nsecond_address = '{address}'"),
        );
        let long = "'10.0.0.0/8',\n".repeat(90_000);
        let long = format!("prefix_set.p.prefixes = [\n{long}]\n");
        for (head, entry, is_backup) in [
            ("", &second, false),
            (&*long, &first, false),
            ("", &first, true),
        ] {
            let folder = tempfile::tempdir().unwrap();
            let mut order = order(folder.path(), [1; 3]);
            let (own, backup) = (disk::state_in(&order.data_dir), folder.path().join("old"));
            let text = fs::read_to_string(&order.file).unwrap();
            create(&order).unwrap();
            fs::copy(&own, &backup).unwrap();
            let grown = format!("{head}{text}[[node]]\nname = 'n3'\n{entry}");
            fs::write(&order.file, grown).unwrap();
            create(&order).unwrap();
            fs::write(&order.file, text).unwrap();
            order.without.extend((!is_backup).then(|| "n3".to_owned()));
            order.from = Some(if is_backup { backup } else { own });
            assert!(error(&order).contains(&format!("n3 is running at {address}")));
        }
    }

    #[test]
    fn a_recovery_is_refused_while_a_node_that_it_leaves_out_runs() {
        let folder = tempfile::tempdir().unwrap();
        let n2 = TcpListener::bind("127.0.0.3:0").unwrap();
        let mut order = order(folder.path(), [1, 1, n2.local_addr().unwrap().port()]);
        let before = create(&order).unwrap().id;
        order.from = Some(disk::state_in(&order.data_dir));
        for (without, expected) in [
            ("n2", "n2 is running"),
            ("n0", "no node named"),
            ("n7", "no node n7"),
        ] {
            order.without = vec![without.into()];
            assert!(error(&order).contains(expected), "{without}");
        }
        order.without = vec!["n1".into()];
        // The operator may not have seen the first run's answer.
        let [_, created] = [(); 2].map(|()| create(&order).unwrap());
        assert_eq!(
            (created.nodes.join(" "), created.version),
            ("n0 n2".into(), 2)
        );
        let saved = DataDir::peek(&order.data_dir).unwrap();
        let texts = saved.settings().text.clone() + &saved.settings().history;
        assert!(texts.contains(&created.id) && !texts.contains(&before));
    }
}
