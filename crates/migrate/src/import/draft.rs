//! What a reader has understood of another router's configuration.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};

use bgp::Family;
use ipnet::IpNet;
use toml::Value;

use super::condition::Condition;
use super::key_chain::{self, Key};
use super::note::{Note, UNUSED};
use super::policy::{Action, Term, pruned};

pub(super) const MISREAD: &str = "the old router has a fault by which this can match other routes than it says; Stratus does what it says";
/// The policy for what BIRD drops unasked.
pub(super) const BIRD_DEFAULTS: &str = "bird-defaults";
pub(super) const COUNTS_REJECTED: &str = "the limit is imported, but Stratus also counts the routes that import policy rejects; raise it by those";
pub(super) const NO_FAMILY: &str = "Stratus does not carry this address family";
pub(super) const NO_INSTANCES: &str =
    "Stratus has no VRFs, views or logical systems, so all of this instance is left out";
pub(super) const ONE_AS: &str =
    "Stratus has one AS for all peers, so this session comes up only once the peer expects that";
pub(super) const ORIGINATES: &str =
    "Stratus originates no routes but a default; have a client announce these";
pub(super) const DECISION: &str = "Stratus's decision process has no options, so it may choose other paths; `stratus compare` shows which";
pub(super) const FORWARDS_NOTHING: &str = "Stratus forwards no traffic, so it must not be a next hop; name a router with `next_hop` in the export policy";
pub(super) const NO_CONDITION: &str = "Stratus has no such condition, so the whole term is left out, and routes that it would have caught go on to the next";
pub(super) const NO_CHANGE: &str =
    "Stratus cannot make this change, and the term is imported without it";

/// The default of all three routers, in seconds.
pub(super) const USUAL_RESTART_TIME: u32 = 120;

/// One peer or range, with all that it inherits.
pub(super) struct Neighbor {
    pub(super) line: usize,
    pub(super) range: IpNet,
    pub(super) group: Option<String>,
    pub(super) asn: Option<u32>,
    pub(super) description: Option<String>,
    pub(super) is_disabled: bool,
    /// It is asked to keep the reflector's routes, for `restart_time`. By default a router only helps.
    pub(super) restarts: bool,
    pub(super) restart_time: u32,
    /// How many paths it is sent, in each family that has ADD-PATH that way.
    pub(super) sent_paths: BTreeMap<Family, Value>,
    /// The families in which it may send several.
    pub(super) received_paths: BTreeSet<Family>,
    /// The old reflector checks its flowspec rules against unicast routes (RFC 8955 section 6).
    pub(super) validates_flowspec: bool,
    /// The keys of a group, `role` among them.
    pub(super) settings: BTreeMap<&'static str, Value>,
}

impl Neighbor {
    pub(super) fn new(line: usize, range: IpNet, group: Option<String>) -> Neighbor {
        Neighbor {
            line,
            range: range.trunc(),
            group,
            asn: None,
            description: None,
            is_disabled: false,
            restarts: false,
            restart_time: USUAL_RESTART_TIME,
            sent_paths: BTreeMap::new(),
            received_paths: BTreeSet::new(),
            validates_flowspec: false,
            settings: BTreeMap::new(),
        }
    }

    pub(super) fn set(&mut self, key: &'static str, value: impl Into<Value>) {
        self.settings.insert(key, value.into());
    }

    pub(super) fn set_role(&mut self, is_external: bool, is_client: bool) {
        self.settings.remove(if is_external {
            "cluster_id"
        } else {
            "enforce_first_as"
        });
        self.settings
            .retain(|&key, _| is_external || key != "remove_private_as");
        self.set(
            "role",
            match (is_external, is_client) {
                (true, _) => "ebgp",
                (false, true) => "client",
                (false, false) => "non-client",
            },
        );
    }

    pub(super) fn is_external(&self) -> bool {
        self.settings.get("role").and_then(Value::as_str) == Some("ebgp")
    }

    fn set_families(&mut self, each: &BTreeMap<Family, Option<u32>>) {
        self.set(
            "families",
            Vec::from_iter(each.keys().map(Family::to_string)),
        );
        // BIRD and FRR read labels up to the bottom-of-stack bit (RFC 3107), with or without a capability.
        if each.contains_key(&Family::Ipv4Labelled) || each.contains_key(&Family::Ipv6Labelled) {
            self.set("ambiguous_labels", "stack");
        }
        let limits = each
            .iter()
            .filter_map(|(family, limit)| Some((family.to_string(), (*limit)?.into())));
        let limits = toml::Table::from_iter(limits);
        match limits.values().next() {
            None => {}
            Some(only) if each.len() == 1 => self.set("max_prefixes", only.clone()),
            Some(_) => self.set("max_prefixes_in", limits),
        }
    }

    /// Returns whether our keys say exactly what it has in these families.
    fn set_add_path(&mut self, families: &BTreeSet<Family>) -> bool {
        let mut counts = std::mem::take(&mut self.sent_paths);
        counts.retain(|it, _| families.contains(it));
        let sent = BTreeSet::from_iter(counts.keys().copied());
        let received = &self.received_paths & families;
        let offered = if sent.is_empty() { &received } else { &sent };
        if !offered.is_disjoint(&received) {
            self.set("add_path.receive", true);
        }
        let count = counts.values().next();
        self.settings
            .extend(count.map(|it| ("add_path.send", it.clone())));
        let is_default = offered == families && !offered.iter().any(|it| it.is_flowspec());
        if !offered.is_empty() && !is_default {
            self.set(
                "add_path.families",
                Vec::from_iter(offered.iter().map(Family::to_string)),
            );
        }
        (received.is_empty() || received == *offered) && counts.values().all(|it| Some(it) == count)
    }

    pub(super) fn address(&self) -> String {
        match self.range.prefix_len() == self.range.max_prefix_len() {
            true => self.range.addr().to_string(),
            false => self.range.to_string(),
        }
    }
}

pub(super) fn range(text: &str) -> Option<IpNet> {
    (text.parse().ok()).or_else(|| text.parse::<IpAddr>().ok().map(IpNet::from))
}

/// An IPv6 address has several spellings, which all name one neighbor.
#[derive(Default)]
pub(super) struct Spellings<'a>(BTreeMap<IpAddr, &'a str>);

impl<'a> Spellings<'a> {
    /// How this name was spelled when it first came.
    pub(super) fn first(&mut self, name: &'a str) -> &'a str {
        (name.parse()).map_or(name, |address| self.0.entry(address).or_insert(name))
    }
}

/// Written as an address, or as a number.
pub(super) fn identifier(text: &str) -> Option<Ipv4Addr> {
    (text.parse().ok()).or_else(|| text.parse().ok().map(Ipv4Addr::from_bits))
}

/// Plain, or with a dot (RFC 5396).
pub(super) fn as_number(text: &str) -> Option<u32> {
    let Some((high, low)) = text.split_once('.') else {
        return text.parse().ok();
    };
    Some(u32::from(high.parse::<u16>().ok()?) << 16 | u32::from(low.parse::<u16>().ok()?))
}

#[derive(Default)]
pub(super) struct Draft {
    pub(super) asn: Option<u32>,
    pub(super) router_id: Option<Ipv4Addr>,
    cluster_id: Option<Ipv4Addr>,
    /// Those from which it peers, each with a line that says so.
    pub(super) addresses: Vec<(IpAddr, usize)>,
    pub(super) neighbors: Vec<Neighbor>,
    /// What each list permits, by its kind and name. Many peers may name a long one.
    pub(super) lists: BTreeMap<String, Option<Condition>>,
    pub(super) prefix_sets: BTreeMap<String, Vec<String>>,
    pub(super) key_chains: BTreeMap<String, toml::Table>,
    /// What passes all terms of one goes on to the next of its chain.
    pub(super) policies: BTreeMap<String, Vec<Term>>,
    /// The statements that each policy lacks.
    pub(super) gaps: BTreeMap<String, BTreeSet<Note>>,
    next_gaps: BTreeSet<Note>,
    pub(super) notes: BTreeSet<Note>,
    /// The lines that have nothing to do with BGP.
    pub(super) unrelated: BTreeSet<usize>,
    /// The first line of each policy and group, by its kind and name.
    defined: BTreeMap<String, usize>,
    used: BTreeSet<String>,
}

impl Draft {
    pub(super) fn note(&mut self, line: usize, statement: &str, reason: &str) {
        self.notes.insert(Note::new(line, statement, reason));
    }

    /// Lists a statement that the next [policy](Draft::policy) lacks.
    pub(super) fn note_gap(&mut self, line: usize, statement: &str, reason: &str) {
        self.note(line, statement, reason);
        self.next_gaps.insert(Note::new(line, statement, reason));
    }

    /// A group may have a thousand peers, so only the first is listed for each reason.
    pub(super) fn note_peer(&mut self, neighbor: &Neighbor, reason: &str) {
        let (line, address) = (neighbor.line, neighbor.address());
        let Some(group) = &neighbor.group else {
            return self.note(line, &address, reason);
        };
        let reason = format!("{reason}; the same may hold for later peers of {group}");
        if !self.notes.iter().any(|it| it.reason == reason) {
            self.note(line, &address, &reason);
        }
    }

    /// Gives a neighbor its families, each with its limit on prefixes. It must have its role.
    pub(super) fn set_families(
        &mut self,
        neighbor: &mut Neighbor,
        each: &BTreeMap<Family, Option<u32>>,
    ) {
        neighbor.set_families(each);
        if !neighbor.set_add_path(&each.keys().copied().collect()) {
            self.note_peer(neighbor, "its ADD-PATH settings differ between families, and Stratus has one set of them, for those in `add_path.families`");
        }
        let has_flowspec = each.keys().any(|it| it.is_flowspec());
        match (has_flowspec, neighbor.validates_flowspec, neighbor.is_external()) {
            (true, true, true) => self.note_peer(neighbor, "Stratus does not validate flowspec rules, so it rejects this peer's until you set `accept_flowspec`"),
            (true, true, false) => self.note_peer(neighbor, "Stratus does not validate flowspec rules, and reflects all of this peer's that pass its import policy"),
            (true, false, true) => neighbor.set("accept_flowspec", true),
            _ => {}
        }
    }

    pub(super) fn add(&mut self, mut neighbor: Neighbor) {
        if neighbor.settings.get("graceful_restart") == Some(&true.into()) {
            neighbor.set(
                "restart_time",
                neighbor.restart_time * u32::from(neighbor.restarts),
            );
        }
        self.neighbors.push(neighbor);
    }

    /// Gives a neighbor these keys, or says why not. Neighbors with the same keys share a chain.
    pub(super) fn set_key_chain(
        &mut self,
        neighbor: &mut Neighbor,
        name: &str,
        keys: &[Key],
    ) -> Result<(), &'static str> {
        let table = key_chain::table(name, keys)?;
        neighbor.settings.remove("password");
        neighbor.set("key_chain", insert(&mut self.key_chains, name, table));
        Ok(())
    }

    pub(super) fn cluster_id(&self) -> Option<Ipv4Addr> {
        self.cluster_id.or(self.router_id)
    }

    /// The first becomes the router's. Returns any other, which is then a neighbor's own.
    pub(super) fn add_cluster_id(&mut self, id: Ipv4Addr) -> Option<Ipv4Addr> {
        (*self.cluster_id.get_or_insert(id) != id).then_some(id)
    }

    pub(super) fn set_cluster_id(&mut self, neighbor: &mut Neighbor, text: &str) -> Option<()> {
        match self.add_cluster_id(identifier(text)?) {
            Some(own) => neighbor.set("cluster_id", own.to_string()),
            None => drop(neighbor.settings.remove("cluster_id")),
        }
        Some(())
    }

    pub(super) fn define(&mut self, line: usize, kind: &str, name: &str) {
        self.defined.entry(format!("{kind} {name}")).or_insert(line);
    }

    pub(super) fn mark_used(&mut self, kind: &str, name: &str) {
        self.used.insert(format!("{kind} {name}"));
    }

    pub(super) fn note_unused(&mut self) {
        for (what, line) in std::mem::take(&mut self.defined) {
            if !self.used.contains(&what) {
                self.note(line, &what, UNUSED);
            }
        }
    }

    pub(super) fn unrelated_lines(&self) -> String {
        let lines = Vec::from_iter(self.unrelated.iter().copied());
        let runs = lines.chunk_by(|a, b| a + 1 == *b).map(|run| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        });
        Vec::from_iter(runs).join(", ")
    }

    /// Names a set of prefixes. A name that is taken by other content gets a number.
    pub(super) fn prefix_set(&mut self, name: &str, entries: Vec<String>) -> Condition {
        match entries.is_empty() {
            true => Condition::NEVER,
            false => Condition::list("prefix_set", [insert(&mut self.prefix_sets, name, entries)]),
        }
    }

    /// Likewise for a policy. Returns its name.
    pub(super) fn policy(&mut self, name: &str, terms: Vec<Term>) -> String {
        let name = insert(&mut self.policies, name, pruned(terms));
        (self.gaps.entry(name.clone()).or_default()).append(&mut self.next_gaps);
        name
    }

    pub(super) fn terms<'a>(&'a self, chain: &'a [String]) -> impl Iterator<Item = &'a Term> {
        chain.iter().flat_map(|name| &self.policies[name])
    }

    /// Lists the parts of a chain that mean something else in this family than in unicast.
    fn note_misfits(&mut self, neighbor: &Neighbor, family: Family, chain: &[String]) {
        let has_prefixes = matches!(family.numbers(), [0, 1 | 2, 1 | 4 | 128]);
        let tests_prefix = |it: &Term| it.condition.reads(&|key| key.starts_with("prefix"));
        let own = chain
            .strip_prefix(&[BIRD_DEFAULTS.to_owned()])
            .unwrap_or(chain);
        if !has_prefixes && self.terms(own).any(tests_prefix) {
            let reason = format!(
                "its filter tests the prefix of {family} routes, and routers differ in what that matches; check it"
            );
            self.note_peer(neighbor, &reason);
        }
        if !Family::UNICAST.contains(&family)
            && self
                .terms(chain)
                .any(|it| it.edits.contains_key("next_hop"))
        {
            let reason = format!(
                "its filter sets the next hop of {family} routes, which Stratus does only in unicast"
            );
            self.note_peer(neighbor, &reason);
        }
    }

    pub(super) fn constant(&mut self, action: Action) -> String {
        let name = if action == Action::Accept {
            "accept-all"
        } else {
            "reject-all"
        };
        self.policy(name, vec![Term::always(action)])
    }

    /// Gives a neighbor the chain for `import` or `export` that treats each family as its own
    /// chain says. Each of those must decide every route.
    pub(super) fn set_chain(
        &mut self,
        neighbor: &mut Neighbor,
        key: &'static str,
        mut each: Vec<(Family, Vec<String>)>,
    ) {
        for (family, chain) in &mut each {
            let decides = |name: &String| {
                self.policies[name]
                    .last()
                    .is_some_and(Term::decides_everything)
            };
            chain.truncate(
                chain
                    .iter()
                    .position(decides)
                    .map_or(usize::MAX, |at| at + 1),
            );
            self.note_misfits(neighbor, *family, chain);
        }
        let mut chain = each.first().map(|it| it.1.clone()).unwrap_or_default();
        if each.iter().any(|it| it.1 != chain) {
            let all = each
                .iter()
                .flat_map(|(family, chain)| chain.iter().map(move |name| (family, name)));
            let of_family = |(family, name): (&Family, &String)| {
                let guard = Condition::list("family", [family.to_string()]);
                self.next_gaps = self.gaps[name].clone();
                let terms = self.policies[name]
                    .iter()
                    .map(|it| it.clone().only_if(guard.clone()));
                self.policy(&format!("{name}-{family}"), terms.collect())
            };
            chain = all.map(of_family).collect();
        }
        let mut seen = BTreeSet::new();
        chain.retain(|name| seen.insert(name.clone()));
        let by_default = Term::always(if neighbor.is_external() {
            Action::Reject
        } else {
            Action::Accept
        });
        match &chain[..] {
            [only] if self.policies[only] == [by_default] && self.gaps[only].is_empty() => {}
            [only] => neighbor.set(key, only.as_str()),
            _ => neighbor.set(key, chain),
        }
    }
}

fn insert<T: PartialEq>(known: &mut BTreeMap<String, T>, name: &str, content: T) -> String {
    let mut names = (1..).map(|n| {
        if n == 1 {
            name.to_owned()
        } else {
            format!("{name}-{n}")
        }
    });
    let name = names.find(|name| known.get(name).is_none_or(|it| *it == content));
    let name = name.expect("there is no last number");
    known.insert(name.clone(), content);
    name
}
