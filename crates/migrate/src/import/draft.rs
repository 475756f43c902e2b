//! What a reader has understood of another router's configuration.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};

use bgp::Family;
use ipnet::IpNet;
use toml::Value;

use super::condition::Condition;
use super::policy::{Action, Term, pruned};

pub(super) const UNKNOWN: &str =
    "there is no translation for this; see whether docs/configuration.md has a key for it";
pub(super) const OWN_BFD: &str =
    "BFD is turned on, but with Stratus's own settings, which leave time for a takeover";
pub(super) const COUNTS_REJECTED: &str = "the limit is imported, but Stratus also counts the routes that import policy rejects; raise it by those";
pub(super) const NO_FAMILY: &str = "Stratus does not carry this address family";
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

/// A statement that was not translated.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Note {
    /// Its line, from 1.
    pub line: usize,
    /// The statement, without any password.
    pub statement: String,
    /// Why, and what follows from that.
    pub reason: String,
}

impl std::fmt::Display for Note {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "line {}: `{}`: {}.",
            self.line, self.statement, self.reason
        )
    }
}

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
    /// Those in which it is sent several paths.
    add_path_families: BTreeSet<Family>,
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
            add_path_families: BTreeSet::new(),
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

    /// Each with its limit on prefixes.
    pub(super) fn set_families(&mut self, each: &BTreeMap<Family, Option<u32>>) {
        self.set(
            "families",
            Vec::from_iter(each.keys().map(Family::to_string)),
        );
        let limits = each
            .iter()
            .filter_map(|(family, limit)| Some((family.to_string(), (*limit)?.into())));
        let limits = toml::Table::from_iter(limits);
        match limits.values().next() {
            None => {}
            Some(only) if each.len() == 1 => self.set("max_prefixes", only.clone()),
            Some(_) => self.set("max_prefixes_in", limits),
        }
        let several = each.keys().filter(|it| self.add_path_families.contains(it));
        match Vec::from_iter(several.map(Family::to_string)) {
            none if none.is_empty() => drop(self.settings.remove("add_path.send")),
            some if some.len() < each.len() => self.set("add_path.families", some),
            _ => {}
        }
    }

    pub(super) fn send_paths(&mut self, family: Family, count: impl Into<Value>) {
        self.add_path_families.insert(family);
        self.set("add_path.send", count);
    }
}

pub(super) fn range(text: &str) -> Option<IpNet> {
    (text.parse().ok()).or_else(|| text.parse::<IpAddr>().ok().map(IpNet::from))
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
    /// What passes all terms of one goes on to the next of its chain.
    pub(super) policies: BTreeMap<String, Vec<Term>>,
    pub(super) notes: BTreeSet<Note>,
    /// The lines that have nothing to do with BGP.
    pub(super) unrelated: BTreeSet<usize>,
    /// The first line of each policy and group, by its kind and name.
    defined: BTreeMap<String, usize>,
    used: BTreeSet<String>,
}

impl Draft {
    pub(super) fn note(&mut self, line: usize, statement: &str, reason: &str) {
        let is_secret = |word: &&str| {
            ["password", "key", "secret"]
                .iter()
                .any(|it| word.ends_with(it))
        };
        let mut words = Vec::from_iter(statement.split_whitespace().take(30));
        words.truncate(
            words
                .iter()
                .position(is_secret)
                .map_or(usize::MAX, |at| at + 1),
        );
        self.notes.insert(Note {
            line,
            statement: words.join(" ").replace(char::is_control, "?"),
            reason: reason.to_owned(),
        });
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
                self.note(line, &what, "no BGP peer uses it");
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
        insert(&mut self.policies, name, pruned(terms))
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
        for (_, chain) in &mut each {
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
        }
        let mut chain = each.first().map(|it| it.1.clone()).unwrap_or_default();
        if each.iter().any(|it| it.1 != chain) {
            let all = each
                .iter()
                .flat_map(|(family, chain)| chain.iter().map(move |name| (family, name)));
            let of_family = |(family, name): (&Family, &String)| {
                let guard = Condition::list("family", [family.to_string()]);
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
            [only] if self.policies[only] == [by_default] => {}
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
