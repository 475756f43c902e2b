//! Earlier configurations, and the promise to go back to one.
//!
//! The history travels with the configuration, through the cluster log and onto every disk. So a
//! change and its record are one atomic step, and a pending rollback belongs to no one node.

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use cluster::Settings;
use config::{Config, NodeAddress, Order};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::authorship::{Authorship, Edits};
use crate::splice::Splice;
use crate::tokens::Tokens;

const KEPT_VERSIONS: usize = 20;
/// Beyond so many, the versions of timed routes are the first to go, as a program may add one every second.
const KEPT_TIMED_VERSIONS: usize = 5;
/// Older versions are dropped beyond this, though never the one just replaced.
const KEPT_BYTES: usize = 4 << 20;
/// Texts beyond so many bytes are saved as splices, though never the one just replaced. Every change
/// sends the history through the log and writes it twice to each disk.
const WHOLE_BYTES: usize = 256 << 10;
/// Enough for the largest cluster to be replaced four times.
const KEPT_FORMER_NODES: usize = 64;
/// 0.3.0 made a version of each expiry, with this at the start of its comment.
const EXPIRED_ROUTE: &str = "expired: route ";

/// A version of the configuration.
#[allow(missing_docs)]
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct Revision {
    pub version: u64,
    /// Routes have expired since, which has used the numbers up to this one. They all mean this version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_version: Option<u64>,
    /// Names this very change, also if a restore has its version used again.
    #[serde(default)]
    pub revision: String,
    /// Seconds since 1970. The file that the cluster started from has none.
    pub time_s: Option<u64>,
    pub comment: String,
    /// Who made it, unless the cluster did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by: Option<String>,
    /// A rollback made it, or it only repeats such a version.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_rollback: bool,
    /// Tells this cluster's versions from another's. It outlasts a restore.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history_id: Option<u32>,
}

impl Revision {
    /// Whether that number means this version.
    pub fn has_number(&self, version: u64) -> bool {
        (self.version..=self.last_version.unwrap_or(self.version)).contains(&version)
    }
}

/// What the caller supplies for a new revision.
pub struct Entry {
    /// Seconds since 1970.
    pub time_s: u64,
    /// Why the change is made.
    pub comment: String,
    /// Two random numbers: one for the revision, and one for the history's id if it has none.
    pub random: [u32; 2],
}

impl Entry {
    fn revision(&self, version: u64) -> String {
        format!("{version}-{:08x}", self.random[0])
    }

    #[cfg(test)]
    pub(crate) fn at(time_s: u64) -> Entry {
        Entry {
            time_s,
            comment: String::new(),
            random: [time_s as u32; 2],
        }
    }
}

/// It is kept as JSON, so that a later release can add to it.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct History {
    /// When the configuration in force was applied, and why.
    pub time_s: Option<u64>,
    comment: String,
    /// Who applied it, unless the cluster did.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub by: Option<String>,
    /// The configuration in force must be confirmed within so many seconds.
    pub confirm_within_s: Option<u64>,
    /// The configuration in force is back because its successor was not confirmed.
    pub has_timed_out: bool,
    /// A rollback made the configuration in force.
    pub is_rollback: bool,
    /// Tells this cluster's versions from another's. It outlasts a restore.
    id: Option<u32>,
    /// Drawn for each change, as a restore or a loss of power has its number used again.
    revision: Option<String>,
    /// How often routes have expired since, each time with a number of the log's but no version here.
    #[serde(skip_serializing_if = "Option::is_none")]
    expiries: Option<u64>,
    /// The last version that did more than give or take back orders, or tokens.
    pub(crate) last_other_change: u64,
    /// The newest first. An empty text is the same as that of the version after it.
    earlier: VecDeque<(Revision, String)>,
    /// Those with an empty text, by their place. They are saved apart, as an earlier release would take it for the text.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    repeats: Vec<(usize, Revision)>,
    /// The oldest, each with what makes its text from the last one before it in the list. An earlier release drops them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    spliced: Vec<(Revision, Option<Splice>)>,
    /// The nodes that have been removed, or have left an address, the newest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    former: Vec<(String, NodeAddress)>,
    /// An earlier release drops this, and may have dropped those too.
    has_all_former: bool,
    /// The API's named tokens. An earlier release drops these.
    #[serde(skip_serializing_if = "Tokens::is_empty")]
    pub tokens: Tokens,
    /// Who changed which settings.
    #[serde(skip_serializing_if = "Edits::is_empty")]
    pub edits: Edits,
    /// The peers that commands hold down. Any that is not disabled counts for nothing. 0.2.0 did not write this.
    #[serde(skip_serializing_if = "Option::is_none")]
    held_peers: Option<BTreeSet<IpAddr>>,
    /// The same for drains and own routes, by their names.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    held_orders: BTreeSet<String>,
}

impl History {
    /// The file that a cluster starts from has an empty history.
    pub fn decode(text: &str) -> History {
        let mut this = serde_json::from_str(text).unwrap_or_else(|_| History {
            comment: "the file that the cluster started from".to_owned(),
            ..History::default()
        });
        for (at, revision) in std::mem::take(&mut this.repeats) {
            (this.earlier).insert(at.min(this.earlier.len()), (revision, String::new()));
        }
        for (revision, splice) in std::mem::take(&mut this.spliced) {
            let later = this.earlier.iter().rfind(|it| !it.1.is_empty());
            let text = splice.map_or(Some(String::new()), |it| it.apply(&later?.1));
            let Some(text) = text else { break };
            this.earlier.push_back((revision, text));
        }
        for (it, _) in this
            .earlier
            .iter_mut()
            .filter(|it| it.0.revision.is_empty())
        {
            it.revision = undrawn_revision(it.version, it.time_s);
        }
        this
    }

    /// The history of settings that are in force as `version`. A step of a hand-over raises that number, so
    /// that changes on their way fail, and cannot write a history.
    pub fn at(version: u64, text: &str) -> History {
        let mut this = History::decode(text);
        let made = match (&this.revision, this.time_s) {
            (Some(revision), _) => revision.split('-').next().and_then(|it| it.parse().ok()),
            (None, time_s) => time_s.is_none().then_some(1),
        };
        // The version before an unconfirmed one must stay the first of the earlier ones.
        let written = made.map(|it| it + this.expiries.unwrap_or(0));
        if let Some(written) = written.filter(|&it| it < version && this.confirm_within_s.is_none())
        {
            let last = this.current(written);
            this.expiries = None;
            let drawn = last.revision.split_once('-');
            this.revision = drawn.map(|(_, drawn)| format!("{version}-{drawn}"));
            (this.id, this.time_s, this.by) = (last.history_id, None, None);
            this.comment = "unchanged by a hand-over".to_owned();
            this.earlier.push_front((last, String::new()));
        }
        this
    }

    /// The text that the log and the disks hold.
    pub fn encode(mut self) -> String {
        let mut bytes = 0;
        let is_whole = |(_, text): &&(Revision, String)| {
            let is_first = bytes == 0;
            bytes += text.len();
            is_first || bytes <= WHOLE_BYTES
        };
        let oldest = (self.earlier).split_off(self.earlier.iter().take_while(is_whole).count());
        let mut whole = self.earlier.iter().map(|it| it.1.as_str());
        let mut later = whole.rfind(|it| !it.is_empty()).unwrap_or_default();
        for (revision, text) in &oldest {
            let splice = || Splice::between(std::mem::replace(&mut later, text), text);
            (self.spliced).push((revision.clone(), (!text.is_empty()).then(splice)));
        }
        let repeats = (0..).zip(&self.earlier).filter(|(_, it)| it.1.is_empty());
        self.repeats = Vec::from_iter(repeats.map(|(at, it)| (at, it.0.clone())));
        self.earlier.retain(|(_, text)| !text.is_empty());
        serde_json::to_string(&self).expect("plain data always serialises")
    }

    /// The history once `text`, now in force as `version`, has been replaced.
    pub fn after(&self, version: u64, text: &str, entry: Entry) -> History {
        let mut earlier = self.earlier.clone();
        earlier.push_front((self.current(version), text.to_owned()));
        // A version that keeps the text takes no room from the way back.
        let most_bytes = if text.is_empty() {
            usize::MAX
        } else {
            KEPT_BYTES
        };
        let bytes = |all: &VecDeque<(_, String)>| all.iter().map(|it| it.1.len()).sum::<usize>();
        while earlier.len() > KEPT_VERSIONS || earlier.len() > 1 && bytes(&earlier) > most_bytes {
            let is_timed = |&at: &usize| self.edits.adds_a_timed_route(&earlier[at].0.revision);
            let at = (KEPT_TIMED_VERSIONS..earlier.len()).rfind(is_timed);
            let at = at.unwrap_or(earlier.len() - 1);
            let (_, text) = earlier.remove(at).expect("it is in the list");
            if let Some(older) = earlier.get_mut(at).filter(|it| it.1.is_empty()) {
                older.1 = text;
            }
        }
        History {
            revision: Some(entry.revision(version + 1)),
            expiries: None,
            last_other_change: version + 1,
            time_s: Some(entry.time_s),
            comment: entry.comment,
            by: None,
            confirm_within_s: None,
            has_timed_out: false,
            is_rollback: false,
            id: Some(self.id(version).unwrap_or(entry.random[1])),
            earlier,
            repeats: Vec::new(),
            spliced: Vec::new(),
            former: self.former.clone(),
            tokens: self.tokens.clone(),
            has_all_former: self.has_all_former,
            edits: self.edits.clone(),
            held_peers: (self.held_peers.clone()).or(self.is_first().then(BTreeSet::new)),
            held_orders: self.held_orders.clone(),
        }
    }

    /// Whether no change has ever been made.
    fn is_first(&self) -> bool {
        self.time_s.is_none() && self.earlier.iter().all(|it| it.0.time_s.is_none())
    }

    /// The orders of the configuration `in_force` that commands hold. If no record says who disabled a peer, one does.
    pub(crate) fn held(&self, in_force: &Config) -> BTreeSet<Order> {
        let is_held = |order: &Order| match (order, &self.held_peers) {
            (Order::Disable(peer), Some(held)) => held.contains(peer),
            (Order::Disable(_), None) => !self.is_first(),
            _ => self.held_orders.contains(&order.to_string()),
        };
        in_force.orders().into_keys().filter(is_held).collect()
    }

    fn set_held(&mut self, held: impl IntoIterator<Item = Order>) {
        let (mut peers, mut others) = (BTreeSet::new(), BTreeSet::new());
        for order in held {
            match order {
                Order::Disable(peer) => peers.insert(peer),
                _ => others.insert(order.to_string()),
            };
        }
        (self.held_peers, self.held_orders) = (Some(peers), others);
    }

    /// Records who has made the version in force, by these `changes` from `old` to `new`, and who holds its orders.
    pub(crate) fn note_author(
        &mut self,
        [old, new]: [&Config; 2],
        changes: &[config::Change],
        authorship: Authorship,
    ) {
        let held = self.held(old);
        let is_held = |it: &Order| *(authorship.orders.get(it)).unwrap_or(&held.contains(it));
        self.set_held(new.orders().into_keys().filter(is_held));
        self.by.clone_from(&authorship.by);
        let revision = (self.revision.clone()).expect("it was drawn for this version");
        self.edits.add(revision, authorship, changes, (&held, new));
    }

    /// The history once routes have expired, which has left `new`. The version in force stays so, without them.
    pub(crate) fn after_expiry(&self, new: &Config) -> History {
        let mut history = self.clone();
        history.set_held(self.held(new));
        *history.expiries.get_or_insert(0) += 1;
        history
    }

    /// The same for a version that keeps the text, as a confirmation does.
    pub fn after_repeat(&self, version: u64, entry: Entry) -> History {
        let mut history = self.after(version, "", entry);
        history.is_rollback = self.is_rollback;
        history
    }

    /// Notes the nodes that a change removes or moves, or brings back. A name that is used again elsewhere leaves its old machine behind.
    pub fn note_nodes(&mut self, old: &Config, new: &Config) {
        let before = old
            .nodes
            .iter()
            .map(|it| (it.name.clone(), it.address.clone()));
        self.former.splice(..0, before);
        let present = new
            .nodes
            .iter()
            .map(|it| (it.name.clone(), it.address.clone()));
        self.complete_former(present.collect());
    }

    /// Takes out the `present` nodes, and adds from the earlier texts what an earlier release may have dropped.
    fn complete_former(&mut self, mut present: BTreeSet<(String, NodeAddress)>) {
        if !std::mem::replace(&mut self.has_all_former, true) {
            let texts = self.earlier.iter().map(|(_, text)| text.as_str());
            (self.former).extend(texts.filter_map(config::nodes_of).flatten());
        }
        self.former.retain(|it| present.insert(it.clone()));
        self.former.truncate(KEPT_FORMER_NODES);
    }

    /// How long ago the configuration in force was applied, by the time of day, of which whole seconds are kept.
    pub fn age(&self, unix_time: Duration) -> Duration {
        let applied = self
            .time_s
            .map(|it| Duration::from_secs(it.saturating_add(1)));
        unix_time.saturating_sub(applied.unwrap_or(unix_time))
    }

    /// The history of an earlier release has none. Its last change then gives it one, which the next keeps.
    fn id(&self, version: u64) -> Option<u32> {
        let made = version.saturating_sub(self.expiries.unwrap_or(0));
        (self.id).or_else(|| Some((self.time_s? ^ (made << 24)) as u32))
    }

    /// The revision in force, while the log is at the number `last`.
    pub fn current(&self, last: u64) -> Revision {
        let version = last.saturating_sub(self.expiries.unwrap_or(0));
        Revision {
            version,
            last_version: self.expiries.and(Some(last)),
            revision: (self.revision.clone()).unwrap_or(undrawn_revision(version, self.time_s)),
            time_s: self.time_s,
            comment: self.comment.clone(),
            by: self.by.clone(),
            is_rollback: self.is_rollback,
            history_id: self.id(last),
        }
    }

    /// The newest first, beginning with the one in force.
    pub fn revisions(&self, version: u64) -> Vec<Revision> {
        let earlier = self.earlier.iter().map(|(revision, _)| revision.clone());
        std::iter::once(self.current(version))
            .chain(earlier)
            .collect()
    }

    fn texts<'a>(&'a self, mut later: &'a str) -> impl Iterator<Item = (u64, &'a str)> {
        self.earlier.iter().map(move |(revision, text)| {
            if !text.is_empty() {
                later = text;
            }
            (revision.version, later)
        })
    }

    /// The text of an earlier version.
    pub fn text<'a>(&'a self, version: u64, in_force: &'a str) -> Option<&'a str> {
        let mut all = self.earlier.iter().zip(self.texts(in_force));
        all.find_map(|((it, _), (_, text))| it.has_number(version).then_some(text))
    }

    /// The changes that are kept, the newest first: each one's revision, and the place of the version that it replaced.
    /// A confirmation or a token changes nothing, and an expiry cannot be undone.
    fn changes<'a>(&'a self, in_force: &'a str) -> impl Iterator<Item = (String, usize)> {
        let pending = self.confirm_within_s.is_some();
        let later = self.earlier.iter().map(|it| it.0.clone());
        let later = [self.current(0)].into_iter().chain(later);
        let mut later_text = in_force;
        let each = self.texts(in_force).zip(later).enumerate();
        each.filter_map(move |(at, ((_, text), made))| {
            let is_expiry = made.by.is_none() && made.comment.starts_with(EXPIRED_ROUTE);
            let has_changed = std::mem::replace(&mut later_text, text) != text
                || self.edits.of(&made.revision).is_some();
            (pending && at == 0 || has_changed && !is_expiry).then_some((made.revision, at))
        })
    }

    /// How many of those have come since an earlier `version`.
    pub(crate) fn changes_after(&self, version: u64, in_force: &str) -> usize {
        let place = self.earlier.iter().position(|it| it.0.has_number(version));
        self.changes(in_force)
            .take_while(|it| Some(it.1) <= place)
            .count()
    }

    /// The revision of the newest.
    pub(crate) fn last_change(&self, in_force: &str) -> Option<String> {
        self.changes(in_force).next().map(|it| it.0)
    }

    /// The version that undoes the last change.
    pub fn before_last_change(&self, in_force: &str) -> Option<u64> {
        let (_, place) = self.changes(in_force).next()?;
        Some(self.earlier[place].0.version)
    }
}

/// Gives a first version its history's id, so that a restore from before any change is still the same history.
pub fn begin_history(mut settings: Settings, random_id: u32) -> Settings {
    if settings.history.is_empty() {
        let mut history = History::decode("");
        history.id = Some(random_id);
        settings.history = history.encode();
    }
    settings
}

/// Another cluster's configuration and history, with the nodes of our `own`, which has `version`. A rollback so keeps those.
pub fn taken_over(
    own: &Settings,
    version: u64,
    theirs: &handover::Configuration,
    entry: Entry,
    by: String,
) -> anyhow::Result<Settings> {
    use anyhow::Context;
    let history = History::at(theirs.version, &theirs.history);
    let own_history = History::decode(&own.history);
    anyhow::ensure!(
        history
            .confirm_within_s
            .or(own_history.confirm_within_s)
            .is_none(),
        "a change of the configuration has yet to be confirmed"
    );
    let ours = config::with_cluster_of("", &own.text)
        .context("its own configuration is not valid TOML")?;
    let own_config = Config::shared(&own.text)?;
    let with_our_nodes = |text: &str| {
        config::with_cluster_of(text, &ours)
            .and_then(|it| config::with_pins_replaced(it, &own_config.steering.gateway_macs))
            .context("a configuration is not valid TOML")
    };
    let config = Config::parse(&with_our_nodes(&theirs.text)?)
        .context("it cannot read the configuration in force")?;
    let revision = entry.revision(version + 1);
    let mut history = history.after_repeat(theirs.version, entry);
    (history.revision, history.by) = (Some(revision), Some(by));
    history.set_held(history.held(&config));
    history.last_other_change = version + 1;
    (history.former, history.has_all_former) = (own_history.former, own_history.has_all_former);
    for (_, text) in history.earlier.iter_mut().filter(|it| !it.1.is_empty()) {
        *text = with_our_nodes(text)?;
    }
    Ok(Settings {
        history: history.encode(),
        ..node::settings_after(own, &own_config, &config)
    })
}

/// The revision of the first version, and of those that 0.1.0 made. That release's notes have the same two numbers.
fn undrawn_revision(version: u64, time_s: Option<u64>) -> String {
    time_s.map_or(version.to_string(), |it| format!("{version}-{it}"))
}

/// What tells the history of these settings from another cluster's. It outlasts a restore.
pub fn history_id(settings: &Settings) -> Option<u32> {
    #[derive(Deserialize)]
    struct Part {
        id: Option<u32>,
    }
    serde_json::from_str::<Part>(&settings.history).ok()?.id
}

/// The names and addresses of the nodes that were removed before these settings.
pub fn former_nodes(settings: &Settings) -> Vec<(String, NodeAddress)> {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Part {
        former: Vec<(String, NodeAddress)>,
        has_all_former: bool,
    }
    let part: Part = serde_json::from_str(&settings.history).unwrap_or_default();
    let present = (!part.has_all_former).then(|| config::nodes_of(&settings.text));
    let Some(present) = present.flatten() else {
        return part.former;
    };
    let mut history = History::decode(&settings.history);
    history.complete_former(present.into_iter().collect());
    history.former
}

/// The same with their second addresses, as far as the texts that are kept go back. Present ones may be among them.
pub fn earlier_addresses(settings: &Settings) -> Vec<config::NodeAddresses> {
    let earlier = History::decode(&settings.history).earlier;
    let each = earlier
        .iter()
        .filter_map(|(_, text)| config::addresses_of(text));
    each.flatten().collect()
}

/// Their text, or the one before if that awaits confirmation.
pub fn confirmed_text(settings: &Settings) -> String {
    let history = History::decode(&settings.history);
    let before = (history.confirm_within_s).and(history.texts(&settings.text).next());
    before.map_or(&*settings.text, |(_, text)| text).to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `write.sh` beside the samples says what was stored.
    #[test]
    fn a_real_disk_of_each_format_has_its_whole_history_and_every_text_is_valid() {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../cluster/tests/disks");
        for name in ["1", "2", "3", "4", "4b"] {
            let bytes = std::fs::read(format!("{folder}/format-{name}.state")).unwrap();
            let file = cluster::DiskFile::decode(&bytes).expect(name);
            let (saved, history) = (file.settings(), History::decode(&file.settings().history));
            let comments = history.revisions(file.version()).into_iter();
            assert_eq!(
                Vec::from_iter(comments.map(|it| it.comment)).join("; "),
                "removed node n3; disabled peer 198.19.0.9; rolled back to version 4; a mistake; \
                 confirmed version 3; on trial; second; the file that the cluster started from"
            );
            for (version, limit) in (1..).zip([1001, 1002, 1003, 1003, 1004, 1003, 1003, 1003]) {
                let text = history.text(version, &saved.text).unwrap_or(&saved.text);
                let config = Config::parse(text).expect(name);
                assert!(text.contains(&format!("max_prefixes = {limit}")), "{name}");
                assert_eq!(config.locations.len(), 2, "{name}");
                assert_eq!(config.nodes.len(), if version < 8 { 4 } else { 3 });
            }
            assert_eq!(former_nodes(saved)[0].0, "n3", "{name}");
            let held = history.held(&Config::parse(&saved.text).unwrap());
            assert_eq!(held, [Order::Disable([198, 19, 0, 9].into())].into());
        }
    }

    /// `SAVE_DISK=FILE drains_and_own_routes.py` has stored it.
    #[test]
    fn a_real_disk_keeps_its_drains_and_own_routes() {
        let bytes = include_bytes!("../../cluster/tests/disks/format-4-orders.state");
        let file = cluster::DiskFile::decode(bytes).unwrap();
        let config = Config::parse(&file.settings().text).unwrap();
        let held = History::decode(&file.settings().history).held(&config);
        assert_eq!(held, config.orders().into_keys().collect());
        assert_eq!(
            Vec::from_iter(held.iter().map(Order::to_string)).join("; "),
            "peer drain 198.19.0.1; route add 2001:db8:bad::/48; \
             route add ipv4-flowspec:dst=203.0.113.7/32,proto=17,sport=123"
        );
        let [prefix, rule] = &Vec::from_iter(config.routes.values())[..] else {
            panic!("{:?}", config.routes);
        };
        assert_eq!(prefix.keys.communities, ["blackhole", "65000:1:2"]);
        assert_eq!(
            (prefix.keys.local_pref, rule.keys.rate_limit),
            (Some(200), Some(0))
        );
        assert!(prefix.expires.is_some() && rule.expires.is_none());
    }

    /// Bug 1277.
    #[test]
    fn the_pins_of_the_old_nodes_gateways_give_way_to_ours() {
        let in_rack = |n: u8| {
            format!(
                "steering.gateway_macs.'10.1.{n}.1' = '02:00:00:00:00:0{n}'\n{}gateways = ['10.1.{n}.1']\n",
                crate::file(3)
            )
        };
        let own = Config::parse(&in_rack(2)).unwrap();
        let theirs = handover::Configuration {
            text: in_rack(1),
            history: History::decode("")
                .after(1, &in_rack(3), Entry::at(0))
                .encode(),
            version: 2,
            ..Default::default()
        };
        let new = taken_over(
            &node::settings(&own),
            1,
            &theirs,
            Entry::at(0),
            String::new(),
        )
        .unwrap();
        for (_, text) in History::decode(&new.history).texts(&new.text) {
            assert_eq!(
                Config::parse(text).unwrap().steering.gateway_macs,
                own.steering.gateway_macs
            );
        }
    }

    /// Bug 999.
    #[test]
    fn a_cluster_takes_nothing_over_while_its_own_change_is_unconfirmed() {
        let mut own = node::settings(&Config::parse(&crate::file(3)).unwrap());
        let theirs = handover::Configuration {
            text: crate::file(3),
            ..Default::default()
        };
        assert!(taken_over(&own, 1, &theirs, Entry::at(0), String::new()).is_ok());
        let mut history = History::decode("");
        history.confirm_within_s = Some(60);
        own.history = history.encode();
        assert!(taken_over(&own, 1, &theirs, Entry::at(0), String::new()).is_err());
    }

    #[test]
    fn it_is_bounded_but_always_holds_the_version_to_roll_back_to() {
        let mut history = History::decode("");
        for version in 1..=30 {
            history = History::decode(&history.after(version, "a", Entry::at(0)).encode());
        }
        assert_eq!(history.revisions(31).len(), KEPT_VERSIONS + 1);
        assert_eq!(history.text(11, "c"), Some("a"));
        assert_eq!(history.text(10, "c"), None);

        let huge = "b".repeat(KEPT_BYTES + 1);
        let history = history.after(31, &huge, Entry::at(0));
        assert_eq!(history.revisions(32).len(), 2);
        assert_eq!(history.before_last_change("c"), Some(31));
    }

    #[test]
    fn long_texts_that_differ_little_are_saved_about_once() {
        let text = |version: u64| format!("{0}{version}{0}", "é".repeat(WHOLE_BYTES / 4));
        let mut history = History::decode("");
        for version in 1..=12 {
            history = match version % 3 {
                0 => history.after_repeat(version, Entry::at(0)),
                _ => history.after(version, &text(version), Entry::at(0)),
            };
            let saved = history.encode();
            assert!(saved.len() < WHOLE_BYTES * 11 / 10);
            history = History::decode(&saved);
        }
        let in_force = text(13);
        for version in 1..=12 {
            let wanted = text(version + u64::from(version % 3 == 0));
            assert!(
                history.text(version, &in_force) == Some(&wanted),
                "{version}"
            );
        }
    }

    #[test]
    fn it_names_the_nodes_that_were_removed_and_not_added_again() {
        let config = |nodes| Config::parse(&crate::file(nodes)).unwrap();
        let (mut history, mut names) = (History::decode(""), Vec::new());
        for (old, new) in [(5, 3), (3, 3), (3, 4)] {
            history = history.after(1, "text", Entry::at(0));
            history.note_nodes(&config(old), &config(new));
            let settings = Settings {
                history: history.clone().encode(),
                ..node::settings(&config(new))
            };
            names.push(String::from_iter(
                former_nodes(&settings).into_iter().map(|it| it.0),
            ));
        }
        assert_eq!(names, ["n3n4", "n3n4", "n4"]);
    }

    #[test]
    fn also_after_an_earlier_release_has_dropped_them() {
        let config = |nodes| Config::parse(&crate::file(nodes)).unwrap();
        let names = |history: &History| {
            let settings = Settings {
                history: history.clone().encode(),
                ..node::settings(&config(3))
            };
            String::from_iter(former_nodes(&settings).into_iter().map(|it| it.0))
        };
        let mut history = History::decode("");
        for nodes in [5, 4, 3] {
            history = history.after(1, config(nodes).text(), Entry::at(0));
        }
        assert_eq!(names(&history), "n3n4");
        history.note_nodes(&config(3), &config(3));
        history.earlier.clear();
        assert_eq!(names(&history), "n3n4");
    }

    /// A limit: see journal/bugs/bootstrap/bug-347-moved-nodes-found-a-rival.md.
    #[test]
    #[should_panic = "bug 347"]
    fn even_if_no_text_that_is_kept_names_them() {
        let config = |nodes| Config::parse(&crate::file(nodes)).unwrap();
        let mut history = History::decode("").after(1, config(4).text(), Entry::at(0));
        history.note_nodes(&config(4), &config(3));
        for version in (2..).take(KEPT_VERSIONS) {
            history = history.after(version, config(3).text(), Entry::at(0));
        }
        // An earlier release writes only the fields that it knows.
        (history.former, history.has_all_former) = (Vec::new(), false);
        let settings = Settings {
            history: history.encode(),
            ..node::settings(&config(3))
        };
        assert_eq!(former_nodes(&settings).len(), 1, "bug 347");
    }

    #[test]
    fn and_the_address_that_a_name_has_left() {
        let text = crate::file(3);
        let [old, new] =
            [&text, &text.replace("10.0.0.2", "10.0.9.2")].map(|it| Config::parse(it).unwrap());
        let mut history = History::decode("");
        history.note_nodes(&old, &new);
        assert_eq!(
            history.former,
            [("n2".into(), old.nodes[2].address.clone())]
        );
        history.note_nodes(&new, &old);
        assert_eq!(
            history.former,
            [("n2".into(), new.nodes[2].address.clone())]
        );
    }

    #[test]
    fn an_earlier_release_finds_a_text_for_each_version_that_it_sees() {
        let history = History::decode("").after(1, "old", Entry::at(0));
        let saved = history
            .after_repeat(2, Entry::at(0))
            .after(3, "new", Entry::at(0))
            .encode();
        let json: serde_json::Value = serde_json::from_str(&saved).unwrap();
        let texts = json["earlier"].as_array().unwrap().iter().map(|it| &it[1]);
        assert!(texts.eq(["new", "old"]));
        let read = History::decode(&saved);
        assert!(
            read.texts("newest")
                .eq([(3, "new"), (2, "new"), (1, "old")])
        );
    }

    #[test]
    fn of_a_configuration_on_trial_the_one_before_is_confirmed() {
        let mut history = History::decode("").after(1, "old", Entry::at(0));
        let mut settings = node::settings(&Config::parse(&crate::file(1)).unwrap());
        for (within, expected) in [(None, settings.text.clone()), (Some(5), "old".into())] {
            history.confirm_within_s = within;
            settings.history = history.clone().encode();
            assert_eq!(confirmed_text(&settings), expected);
        }
    }

    #[test]
    fn a_rollback_looks_past_a_confirmation_unless_one_is_awaited() {
        let applied = History::decode("").after(1, "old", Entry::at(0));
        let mut confirmed = applied.after(2, "new", Entry::at(0));
        assert_eq!(confirmed.before_last_change("new"), Some(1));
        confirmed.confirm_within_s = Some(5);
        assert_eq!(confirmed.before_last_change("new"), Some(2));
    }

    /// Bug 2425.
    #[test]
    fn a_rollback_looks_past_expiries() {
        let expiry = || Entry {
            comment: format!("{EXPIRED_ROUTE}192.0.2.7/32"),
            ..Entry::at(0)
        };
        let applied = History::decode("").after(1, "old, a, b", Entry::at(0));
        let expired = (applied.after(2, "new, a, b", expiry())).after(3, "new, b", expiry());
        assert_eq!(expired.before_last_change("new"), Some(1));
        let confirmed = expired.after_repeat(4, Entry::at(0));
        assert_eq!(confirmed.before_last_change("new"), Some(1));
    }
}

#[test]
fn a_history_that_was_saved_without_an_id_shows_the_one_that_it_will_have() {
    let mut history = History::default().after(1, "", Entry::at(100));
    history.id = None;
    let shown = history.revisions(2)[0].history_id;
    let next = history.after(2, "", Entry::at(200));
    assert!(shown.is_some() && shown == next.revisions(3)[0].history_id);
}
