//! The configuration with which a lost cluster is created again from one saved disk.

use std::collections::BTreeMap;

use anyhow::ensure;
use cluster::{ClusterId, Settings};
use config::{Config, NodeAddresses};

use crate::authorship::{Authorship, Origin};
use crate::history::{Entry, History, confirmed_text, former_nodes, history_id};

/// The part of a successor's id that is derived from its history's. The rest is random.
const DERIVED_BITS: u32 = 24;

/// The id of a cluster that carries the history of `saved` on. A node that starts has only this id and its
/// old disk, and must tell from those whether what it has learned is still its cluster's.
pub fn successor_id(saved: &Settings, ClusterId(random): ClusterId) -> ClusterId {
    let kept = random >> DERIVED_BITS;
    let derived = history_id(saved).map_or(random, |it| kept ^ u64::from(it));
    ClusterId((kept << DERIVED_BITS) | (derived % (1 << DERIVED_BITS)))
}

/// Whether `cluster` was restored or recovered from some version in the history of `saved`.
pub fn is_successor(cluster: ClusterId, saved: &Settings) -> bool {
    history_id(saved).is_some() && successor_id(saved, cluster) == cluster
}

/// The saved configuration and version with which a new cluster goes on `without` some nodes, and with others `moved`.
/// Those that have moved to other machines get the rest of their place in the network from the `file`.
pub fn carry_on(
    saved: &Settings,
    mut version: u64,
    without: &[String],
    moved: &[NodeAddresses],
    file: impl FnOnce() -> Result<Config, config::Error>,
    entry: impl Fn(String) -> Entry,
) -> anyhow::Result<(Settings, u64)> {
    let (mut settings, mut config) = (saved.clone(), Config::parse(&saved.text)?);
    let mut change = |old: &Config, new: &Config, comment: String, undone: Option<_>| {
        let history = History::at(version, &settings.history);
        let mut history = history.after(version, old.text(), entry(comment));
        history.note_nodes(old, new);
        history.is_rollback = undone.is_some();
        let authorship = Authorship::new(None, Origin::Command);
        let undone: BTreeMap<_, _> = undone.unwrap_or_default();
        history.note_author([old, new], &[], authorship.with_orders(undone));
        settings = Settings {
            history: history.encode(),
            ..node::settings_after(&settings, old, new)
        };
        version += 1;
    };
    // An earlier run of the command may have removed them, or a change that they did not live to see.
    let former = former_nodes(saved);
    let is_gone =
        |name: &&String| config.node(name).is_none() && former.iter().any(|it| it.0 == **name);
    let without = Vec::from_iter(without.iter().filter(|it| !is_gone(it)).map(String::as_str));
    // Its rollback would otherwise bring the nodes or their addresses back.
    let history = History::decode(&saved.history);
    if history.confirm_within_s.is_some() && !(without.is_empty() && moved.is_empty()) {
        let before = Config::parse(&confirmed_text(saved))?;
        let back_to = history.before_last_change(config.text());
        let plan = history.plan(&config, &before.orders(), back_to);
        change(
            &config,
            &before,
            "not confirmed before a recovery, so rolled back".into(),
            Some(plan.undone),
        );
        config = before;
    }
    if !without.is_empty() {
        let mut rest = config.clone();
        for name in &without {
            let names = || Vec::from_iter(config.nodes.iter().map(|it| &*it.name)).join(", ");
            ensure!(
                config.node(name).is_some(),
                "the saved configuration has no node {name}, only {}",
                names()
            );
            rest = rest.without_node(name)?;
        }
        change(
            &config,
            &rest,
            format!("went on without {}", without.join(", ")),
            None,
        );
        config = rest;
    }
    if !moved.is_empty() {
        let comment = "restored with the nodes' addresses from the file";
        let is_elsewhere = |new: &&NodeAddresses| {
            config
                .node(&new.name)
                .is_some_and(|old| old.address.host() != new.address.host())
        };
        let elsewhere = Vec::from_iter(moved.iter().filter(is_elsewhere).map(|it| it.name.clone()));
        let mut new = config.with_addresses(moved)?;
        if !elsewhere.is_empty() {
            new = new.with_machines(&file()?, &elsewhere)?;
        }
        change(&config, &new, comment.into(), None);
    }
    Ok((settings, version))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_removes_the_named_nodes_once_and_refuses_an_unknown_name() {
        let without = |saved: &Settings, version, name: &str| {
            carry_on(
                saved,
                version,
                &[name.to_owned()],
                &[],
                || unreachable!(),
                |_| Entry::at(0),
            )
        };
        let saved = node::settings(&Config::parse(&crate::file(4)).unwrap());
        let (smaller, version) = without(&saved, 1, "n3").unwrap();
        assert_eq!((smaller.nodes.len(), version), (3, 2));
        assert_eq!(without(&smaller, 2, "n3").unwrap().1, 2);
        assert!(without(&smaller, 2, "n9").is_err());
    }
}
