//! BIRD's `protocol bgp`, with its templates.

mod expression;
mod filter;
mod implicit;
mod keys;

use std::collections::BTreeMap;

use bgp::Family;

use super::condition::Condition;
use super::draft::{
    COUNTS_REJECTED, DECISION, Draft, FORWARDS_NOTHING, NO_CONDITION, NO_FAMILY, Neighbor, ONE_AS,
    ORIGINATES, range,
};
use super::note::{LOGGED_LIMIT, OWN_BFD};
use super::policy::{Action, Term};
use super::tokens::{self, Statement, enclosed, statements, text};
use super::unknown::{self, COMPUTED_AS, ONE_TABLE, OTHER_AUTHENTICATION};
use expression::{Function, Scope, Tokens};

const SIGNS: [&str; 27] = [
    "[=", "=]", "..", "&&", "||", "!~", "!=", "<=", ">=", "->", "{", "}", "(", ")", "[", "]", ";",
    ",", "~", "=", "<", ">", "!", "+", "-", "*", "?",
];

/// Options that ask for what Stratus always does, or that concern only BIRD itself.
const NEEDLESS: [&str; 20] = [
    "multihop",
    "direct",
    "strict bind",
    "debug",
    "mrtdump",
    "connect ",
    "error ",
    "keepalive time",
    "startup hold time",
    "check link",
    "deterministic med",
    "enable ",
    "hostname",
    "advertise hostname",
    "igp table",
    "gateway",
    "import table",
    "export table",
    "import keep filtered",
    "extended next hop",
];

/// How the statements and options begin that we cannot translate, but that neither filter nor change routes.
#[rustfmt::skip]
const HARMLESS: &[&str] = &[
    "protocol rpki", "template rpki", "protocol bmp", "protocol mrt", "router id", "attribute", "eval", "thread", "cli", "mpls domain",
    "graceful restart", "interface", "onlink", "neighbor", "dynamic name", "setkey", "free bind",
    "capabilities", "require ", "min ", "send hold time", "disable after", "base table",
];

#[derive(Default)]
struct Reader<'a> {
    scope: Scope<'a>,
    filters: BTreeMap<&'a str, Tokens<'a>>,
    /// The options of each template and protocol, with those that it inherits.
    options: BTreeMap<&'a str, Vec<Statement<'a>>>,
    /// The first that was declared of each type, which a channel uses unless it names another.
    default_tables: BTreeMap<Family, String>,
    /// The first that a channel of each family has used.
    tables: BTreeMap<Family, String>,
    draft: Draft,
}

/// A protocol while its options are read.
struct Session<'a> {
    name: &'a str,
    neighbor: Neighbor,
    has_address: bool,
    local_asn: Option<u32>,
    is_external: bool,
    is_client: bool,
    has_cluster_id: bool,
    /// Its `authentication`, if that is TCP-AO.
    ao: Option<Statement<'a>>,
    keys: Vec<Statement<'a>>,
    channels: BTreeMap<Family, Vec<Statement<'a>>>,
}

pub(super) fn read(text: &str) -> anyhow::Result<Draft> {
    let tokens = tokens::split(text, &SIGNS, None)?;
    let (mut reader, mut sessions) = (Reader::default(), Vec::new());
    let mut all = statements(&tokens).into_iter();
    while let Some(mut statement) = all.next() {
        // Local variables may be declared between the name and the body.
        if matches!(statement.words()[..], ["filter" | "function", ..]) {
            let mut last = statement;
            while last.block.is_none()
                && let Some(next) = all.next()
            {
                (reader.scope.variables).extend(last.head.last().map(|it| it.text));
                last = next;
            }
            statement.block = last.block;
        }
        sessions.extend(reader.top(statement));
    }
    let internal = sessions
        .iter()
        .find(|it| !it.is_external && it.local_asn == it.neighbor.asn.or(it.local_asn));
    reader.draft.asn = internal.or(sessions.first()).and_then(|it| it.local_asn);
    sessions.into_iter().for_each(|it| reader.finish(it));
    Ok(reader.draft)
}

/// What the words after a switch say. None for an expression, which BIRD takes there too.
fn switch(words: &[&str]) -> Option<bool> {
    match words {
        [] | ["on" | "yes"] => Some(true),
        ["off" | "no"] => Some(false),
        [number] => Some(number.parse::<u32>().ok()? != 0),
        _ => None,
    }
}

fn family(words: &[&str]) -> Option<Family> {
    Family::from_name(match words {
        [name @ ("ipv4" | "ipv6" | "evpn")] => name,
        ["ipv4", "mpls"] => "ipv4-labelled",
        ["ipv6", "mpls"] => "ipv6-labelled",
        ["vpn4", "mpls"] => "vpnv4",
        ["vpn6", "mpls"] => "vpnv6",
        ["flow4"] => "ipv4-flowspec",
        ["flow6"] => "ipv6-flowspec",
        _ => return None,
    })
}

impl<'a> Reader<'a> {
    fn note(&mut self, statement: &Statement, reason: &str) {
        self.draft
            .note(statement.line(), &text(statement.head), reason);
    }

    fn note_unknown(&mut self, statement: &Statement) {
        self.note(statement, unknown::reason(&statement.words(), HARMLESS));
    }

    fn note_gap(&mut self, statement: &Statement, reason: &str) {
        (self.draft).note_gap(statement.line(), &text(statement.head), reason);
    }

    fn top(&mut self, statement: Statement<'a>) -> Option<Session<'a>> {
        let (head, block) = (statement.head, statement.block.unwrap_or_default());
        match statement.words()[..] {
            ["router", "id", _]
                if let Some(Ok(id)) = self.scope.word(&head[2..]).map(str::parse) =>
            {
                self.draft.router_id = Some(id)
            }
            ["define", name, "=", ..] => self.scope.define(name, &head[3..]),
            ["filter", name, ..] => {
                self.draft.define(statement.line(), "filter", name);
                self.filters.insert(name, block);
            }
            ["function", name, ..] => {
                let parameters = enclosed(&head[2..], "(", ")").0;
                self.scope.functions.insert(
                    name,
                    Function {
                        parameters,
                        body: block,
                    },
                );
            }
            [kind @ ("protocol" | "template"), "bgp", ref names @ ..] => {
                let (name, template) = match *names {
                    [name, "from", template] => (name, Some(template)),
                    ["from", template] => ("bgp", Some(template)),
                    _ => (names.first().copied().unwrap_or("bgp"), None),
                };
                if kind == "template" {
                    self.draft.define(statement.line(), kind, name);
                }
                self.draft
                    .mark_used("template", template.unwrap_or_default());
                let inherited = template.and_then(|it| self.options.get(it)).cloned();
                let options = [inherited.unwrap_or_default(), statements(block)].concat();
                self.options.insert(name, options.clone());
                return (kind == "protocol")
                    .then(|| self.session(&statement, name, template, options));
            }
            ["protocol", "static" | "direct" | "aggregator", ..] => {
                self.note(&statement, ORIGINATES)
            }
            [
                "log" | "timeformat" | "debug" | "mrtdump" | "watchdog" | "hostname",
                ..,
            ]
            | [
                "protocol" | "template",
                "device" | "kernel" | "ospf" | "rip" | "babel" | "radv" | "bfd",
                ..,
            ]
            | [_, "table", _] => {
                if let [kind, "table", name] = statement.words()[..]
                    && let Some(family) = family(&[kind]).or(family(&[kind, "mpls"]))
                {
                    self.default_tables.entry(family).or_insert(name.to_owned());
                }
                let last = block.last().or(head.last()).map_or(0, |it| it.line);
                self.draft.unrelated.extend(statement.line()..=last);
            }
            _ => self.note_unknown(&statement),
        }
        None
    }

    fn session(
        &mut self,
        head: &Statement,
        name: &'a str,
        template: Option<&str>,
        options: Vec<Statement<'a>>,
    ) -> Session<'a> {
        let mut neighbor =
            Neighbor::new(head.line(), Default::default(), template.map(str::to_owned));
        neighbor.description = Some(name.to_owned());
        neighbor.set("hold_time", 240);
        neighbor.set("graceful_restart", true);
        neighbor.set("enforce_first_as", false);
        let mut session = Session {
            name,
            neighbor,
            has_address: false,
            local_asn: None,
            is_external: false,
            is_client: false,
            has_cluster_id: false,
            ao: None,
            keys: Vec::new(),
            channels: BTreeMap::new(),
        };
        for option in options {
            if self.option(&option, &mut session).is_none() {
                self.note_unknown(&option);
            }
        }
        session
    }

    /// With the values of constants. A value of several words gives an empty one.
    fn words(&self, option: &Statement<'a>) -> Vec<&'a str> {
        let words = option.head.chunks(1).map(|it| self.scope.word(it));
        words.map(Option::unwrap_or_default).collect()
    }

    fn option(&mut self, option: &Statement<'a>, session: &mut Session<'a>) -> Option<()> {
        let words = self.words(option);
        let after = |key| words.iter().skip_while(|it| **it != key).nth(1);
        let asn = after("as").and_then(|it| it.parse().ok());
        if matches!(words[..], ["local" | "neighbor", ..]) && after("as").is_some() && asn.is_none()
        {
            self.note(option, COMPUTED_AS);
        }
        let neighbor = &mut session.neighbor;
        let number = |text: &str| text.parse::<u32>().ok();
        match words[..] {
            ["local", "role", role] => neighbor.set(
                "local_role",
                role.replace("rs_server", "route-server")
                    .replace("rs_", "route-server-"),
            ),
            ["local", ..] | ["source", "address", _] => {
                let addresses = words.iter().filter_map(|it| it.parse().ok());
                self.draft
                    .addresses
                    .extend(addresses.map(|it| (it, option.line())));
                session.local_asn = asn.or(session.local_asn);
            }
            ["neighbor", ..] if !words.contains(&"port") => {
                if let Some(range) = words.iter().find_map(|it| range(it)) {
                    (neighbor.range, session.has_address) = (range.trunc(), true);
                }
                neighbor.asn = asn.or(neighbor.asn);
                session.is_external |= words.contains(&"external");
            }
            ["rr", "client", ref on @ ..] => session.is_client = switch(on)?,
            ["rr", "cluster", "id", id] => {
 self.draft.set_cluster_id(neighbor, id)?;
 session.has_cluster_id = true;
}
            ["description", text] => neighbor.description = Some(text.to_owned()),
            ["disabled", ref on @ ..] => neighbor.is_disabled = switch(on)?,
            ["hold", "time", seconds] => neighbor.set("hold_time", number(seconds)?),
            ["password", password] if matches!(self.scope.value(&option.head[1..]), [it] if it.is_quoted) => {
                neighbor.set("password", password)
            }
            ["password", ..] => self.note(option, "its value is not in this file; put it in the peer's or the group's `password_file`"),
            ["authentication", kind @ ("ao" | "md5")] => session.ao = (kind == "ao").then_some(*option),
            ["keys"] => session.keys.push(*option),
            ["bfd", ref mode @ ..] => {
                neighbor.set("bfd.enabled", mode == ["graceful"] || switch(mode)?);
                neighbor.set("bfd.graceful", mode == ["graceful"]);
                if option.block.is_some() {
                    self.note(option, OWN_BFD);
                }
            }
            ["passive", ref on @ ..] => neighbor.set("passive", switch(on)?),
            ["graceful", "restart", "time", seconds] => neighbor.restart_time = number(seconds)?,
            ["graceful", "restart", ref mode @ ..] => {
                neighbor.restarts = mode != ["aware"] && switch(mode)?;
                neighbor.set("graceful_restart", neighbor.restarts || mode == ["aware"]);
            }
            ["enforce", "first", "as", ref on @ ..] => neighbor.set("enforce_first_as", switch(on)?),
            ["require", "roles", ref on @ ..] => neighbor.set("require_role", switch(on)?),
            ["allow", "local", "as"] => neighbor.set("allowas_in", 10),
            ["allow", "local", "as", times] => neighbor.set("allowas_in", number(times)?.min(10)),
            _ if let Some(family) = family(&words) => {
                let options = statements(option.block.unwrap_or_default());
                session.channels.entry(family).or_default().extend(options);
            }
            _ if option.block.is_some()
                && words.first() != Some(&"debug")
                && words.first() != Some(&"mrtdump") =>
            {
                self.note(option, NO_FAMILY);
            }
            ["med" | "igp", "metric", ..]
            | ["prefer", "older", ..]
            | ["compare", "path", ..]
            | ["default", "bgp_med", ..] => self.note(option, DECISION),
            ["ttl", "security", ..] => self.note(
                option,
                "set `ttl_security` to the number of hops to this peer",
            ),
            _ => NEEDLESS
                .iter()
                .any(|it| words.join(" ").starts_with(it))
                .then_some(())?,
        }
        Some(())
    }

    fn finish(&mut self, mut session: Session<'a>) {
        let neighbor = &mut session.neighbor;
        if !session.has_address {
            let reason = "this peer is left out, as Stratus knows peers only by their addresses";
            return self.draft.note(neighbor.line, session.name, reason);
        }
        if let Some(statement) = session.ao.or(session.keys.first().copied()) {
            let each = session.keys.iter().map(|it| keys::read(it, &self.scope));
            let keys = each
                .collect::<Option<Vec<_>>>()
                .filter(|_| session.ao.is_some());
            let name = neighbor.group.clone().unwrap_or("keys".to_owned());
            let outcome = keys.ok_or(OTHER_AUTHENTICATION).and_then(|keys| {
                (self.draft).set_key_chain(
                    neighbor,
                    &name,
                    &Vec::from_iter(keys.into_iter().flatten()),
                )
            });
            outcome.unwrap_or_else(|reason| self.note(&statement, reason));
        }
        let is_external =
            session.is_external || neighbor.asn.is_some_and(|it| Some(it) != session.local_asn);
        if let Some(id) = self
            .draft
            .router_id
            .filter(|_| session.is_client && !session.has_cluster_id)
        {
            self.draft.set_cluster_id(neighbor, &id.to_string());
        }
        neighbor.set_role(is_external, session.is_client);
        if session
            .local_asn
            .is_some_and(|it| Some(it) != self.draft.asn)
        {
            self.draft.note(neighbor.line, session.name, ONE_AS);
        }
        let (mut limits, mut chains) = (BTreeMap::new(), [Vec::new(), Vec::new()]);
        for (&family, options) in &session.channels {
            let (mut limit, mut filters) = (None, [None, None]);
            for option in options {
                match option.words()[..] {
                    ["import" | "receive", "limit", _, .., "warn"] => self.note(option, LOGGED_LIMIT),
                    ["import" | "receive", "limit", _, .., "block"] => {
                        self.note(option, "this limit drops further routes, and `max_prefixes` would end the session, so it is left out")
                    }
                    [kind @ ("import" | "receive"), "limit", _, ..]
                        if let Some(most) = self.scope.number(&option.head[2..3]) =>
                    {
                        limit = Some(most);
                        if kind == "import" {
                            self.note(option, COUNTS_REJECTED);
                        }
                    }
                    ["import", "all" | "none" | "filter" | "where", ..] => {
                        filters[0] = Some(option)
                    }
                    ["export", "all" | "none" | "filter" | "where", ..] => {
                        filters[1] = Some(option)
                    }
                    _ => self.channel_option(option, family, neighbor),
                }
            }
            let default = match &*family.to_string() {
                "ipv4-labelled" => Some("master4".to_owned()),
                "ipv6-labelled" => Some("master6".to_owned()),
                _ => self.default_tables.get(&family).cloned(),
            };
            if !options
                .iter()
                .any(|it| it.words().first() == Some(&"table"))
                && !Family::UNICAST.contains(&family)
                && !self.is_the_one_table(family, &default.unwrap_or_default())
            {
                self.draft.note(neighbor.line, session.name, ONE_TABLE);
            }
            if self
                .tables
                .get(&family)
                .is_some_and(|it| ["master4", "master6"].contains(&&**it))
            {
                self.draft.note_peer(neighbor, "its labelled routes share a table with unicast ones in BIRD, and Stratus passes no route from one family to another");
            }
            limits.insert(family, limit);
            let name = neighbor.group.as_deref().unwrap_or(session.name);
            for (at, direction, otherwise) in
                [(0, "in", Action::Accept), (1, "out", Action::Reject)]
            {
                let policy = filters[at].map(|it| self.policy(it, &format!("{name}-{direction}")));
                chains[at].push((
                    family,
                    vec![policy.unwrap_or_else(|| self.draft.constant(otherwise))],
                ));
            }
        }
        self.draft.set_families(neighbor, &limits);
        implicit::drop_martians(&mut chains[0], &mut self.draft);
        for (key, each) in ["import", "export"].into_iter().zip(chains) {
            implicit::note_next_hops(neighbor, &each, &mut self.draft);
            self.draft.set_chain(neighbor, key, each);
        }
        self.draft.add(session.neighbor);
    }

    fn is_the_one_table(&mut self, family: Family, name: &str) -> bool {
        self.tables.entry(family).or_insert_with(|| name.to_owned()) == name
    }

    fn channel_option(&mut self, option: &Statement<'a>, family: Family, neighbor: &mut Neighbor) {
        let words = self.words(option);
        match words[..] {
            ["add", "paths", ref mode @ ..]
                if matches!(mode, ["rx" | "tx"]) || switch(mode).is_some() =>
            {
                neighbor.received_paths.remove(&family);
                neighbor.sent_paths.remove(&family);
                let has = |other_way| switch(mode) != Some(false) && mode != [other_way];
                neighbor.received_paths.extend(has("tx").then_some(family));
                neighbor
                    .sent_paths
                    .extend(has("rx").then(|| (family, "all".into())));
            }
            ["validate", ref on @ ..] => neighbor.validates_flowspec |= switch(on) != Some(false),
            ["next", "hop", "keep"] | ["next", "hop", "keep", "on" | "yes"] => {}
            ["next", "hop", "self" | "address", ref on @ ..] if switch(on) != Some(false) => {
                self.note(option, FORWARDS_NOTHING)
            }
            ["table", "master4" | "master6"] if Family::UNICAST.contains(&family) => {}
            ["next", "hop", "self", _] => {}
            // Only unicast has default tables.
            ["table", name]
                if !Family::UNICAST.contains(&family) && self.is_the_one_table(family, name) => {}
            ["table", _] => self.note(option, ONE_TABLE),
            _ if NEEDLESS.iter().any(|it| words.join(" ").starts_with(it)) => {}
            _ => self.note_unknown(option),
        }
    }

    /// The policy for `import ...` or `export ...`. One that has no name gets this one.
    fn policy(&mut self, option: &Statement<'a>, name: &str) -> String {
        let (name, body) = match option.words()[1..] {
            ["all"] => return self.draft.constant(Action::Accept),
            ["none"] => return self.draft.constant(Action::Reject),
            ["where", ..] => {
                let condition = self.scope.condition(&option.head[2..], &mut self.draft);
                let condition = condition.unwrap_or_else(|| {
                    self.note_gap(option, NO_CONDITION);
                    Condition::NEVER
                });
                let terms = vec![
                    Term::new(condition, Some(Action::Accept)),
                    Term::always(Action::Reject),
                ];
                return self.draft.policy(name, terms);
            }
            ["filter", named] => {
                self.draft.mark_used("filter", named);
                (named, self.filters.get(named).copied())
            }
            _ => (name, option.block),
        };
        if body.is_none() {
            self.note_gap(
                option,
                "this filter could not be read, so it rejects every route",
            );
        }
        let terms = filter::terms(body.unwrap_or_default(), &self.scope, &mut self.draft);
        self.draft.policy(name, terms)
    }
}
