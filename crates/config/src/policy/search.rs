//! Searching routes with the conditions of policies, so that both are written alike and match alike.

use std::net::{IpAddr, Ipv4Addr};

use bgp::{Attributes, Prefix};
use toml::Value;

use super::compile::Compiler;
use super::sets::Sets;
use super::{Age, Chain, Destination, Policy, Strictness, Verdict, written};

/// Any reader may search, so the work for a route is bounded far below what a policy may take.
const MOST_COMMUNITIES: usize = 16;
const LONGEST_TEXT: usize = 1000;
const MOST_READINGS: usize = 64;

/// What a route must have: a policy for each condition.
#[derive(Default)]
pub struct Search {
    of_keys: Vec<Policy>,
    of_paths: Vec<Policy>,
}

impl Search {
    /// Asks for all of these communities, which may be of any kinds and have commas between them.
    /// Like those of the other conditions, an error says what is wrong and what to write.
    pub fn communities(&mut self, list: &str) -> Result<(), String> {
        if list.split(',').count() > MOST_COMMUNITIES {
            return Err(format!("search for {MOST_COMMUNITIES} communities at most"));
        }
        list.split(',').map(str::trim).try_for_each(|text| {
            let mut kinds = ["community", "large_community", "extended_community"].into_iter();
            match kinds.any(|kind| self.add(kind, vec![text].into()).is_ok()) {
                true => Ok(()),
                false => Err(format!(
                    "`{text}` is not a community; write it like 65000:80, no-export, 65000:1:2 or \
                     rt:65000:2, with `*` for any number"
                )),
            }
        })
    }

    /// Asks for an AS path that matches an expression.
    pub fn as_path(&mut self, expression: &str) -> Result<(), String> {
        self.add("as_path", expression.into())
    }

    /// Asks for a next hop that is this address, or inside this prefix.
    pub fn next_hop(&mut self, range: &str) -> Result<(), String> {
        self.add("next_hop", vec![range.trim()].into())
    }

    /// The same for the peer that the route came from.
    pub fn peer(&mut self, range: &str) -> Result<(), String> {
        self.add("peer", vec![range.trim()].into())
    }

    /// Asks for a route target.
    pub fn route_target(&mut self, text: &str) -> Result<(), String> {
        // A bare word would be taken for the name of a set.
        let kind = if text.contains(':') { "" } else { "rt:" };
        self.add(
            "route_target",
            vec![format!("{kind}{}", text.trim())].into(),
        )
    }

    /// Asks for a route distinguisher.
    pub fn rd(&mut self, text: &str) -> Result<(), String> {
        self.add("rd", vec![text.trim()].into())
    }

    /// Asks for a route type, by its name or number.
    pub fn route_type(&mut self, text: &str) -> Result<(), String> {
        self.add("route_type", vec![text.trim()].into())
    }

    /// Asks for one of these families, which have commas between them.
    pub fn families(&mut self, list: &str) -> Result<(), String> {
        self.add(
            "family",
            Vec::from_iter(list.split(',').map(str::trim)).into(),
        )
    }

    fn add(&mut self, key: &str, value: Value) -> Result<(), String> {
        let too_much = || "this is too long or too intricate for a search; simplify it".to_owned();
        let text = format!("then.action = 'accept'\nmatch.{key} = {value}");
        if text.len() > LONGEST_TEXT {
            return Err(too_much());
        }
        let written: written::Term = toml::from_str(&text).map_err(|it| {
            let (problem, remedy) = crate::wording::reword(it.message());
            format!("{key}: {problem}; {remedy}")
        })?;
        let strictness = Strictness {
            age: Age::New,
            has_roles: false,
            has_caches: false,
        };
        let term =
            Compiler::new(Sets::default(), &text, strictness).term(&written, Default::default());
        let term = term.map_err(|it| format!("{}; {}", it.problem, it.remedy))?;
        let policy = Policy::new(Chain::default(), vec![term.into()], Verdict::Reject);
        if policy.effort.readings > MOST_READINGS {
            return Err(too_much());
        }
        match policy.is_selective() {
            true => self.of_keys.push(policy),
            false => self.of_paths.push(policy),
        }
        Ok(())
    }

    /// Whether it asks for nothing.
    pub fn is_empty(&self) -> bool {
        self.of_keys.is_empty() && self.of_paths.is_empty()
    }

    /// Whether a route's key has all that is asked of it.
    pub fn matches_key(&self, to: impl Fn() -> Destination) -> bool {
        self.of_keys.iter().all(|it| it.may_accept(to()))
    }

    /// Whether a route from `peer` with this canonical attribute set has all that is asked of its path.
    pub fn matches(&self, peer: IpAddr, attrs: &[u8], scratch: &mut Attributes) -> bool {
        let anywhere = Prefix::from(IpAddr::from(Ipv4Addr::UNSPECIFIED)).into();
        self.of_paths.is_empty()
            || scratch.read(attrs).is_ok()
                && (self.of_paths.iter())
                    .all(|it| it.run(anywhere, peer, scratch, 0) == Verdict::Accept)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn matches([communities, as_path, next_hop, peer]: [&str; 4]) -> Result<bool, String> {
        let mut attrs = Attributes::new([10, 0, 0, 1].into());
        attrs.as_path = bgp::AsPath::sequence([64500, 64501]);
        (attrs.communities, attrs.large_communities) = (vec![65000 << 16 | 7], vec![[1, 2, 3]]);
        let mut search = Search::default();
        search.communities(communities)?;
        search.as_path(as_path)?;
        search.next_hop(next_hop)?;
        search.peer(peer)?;
        let scratch = &mut Attributes::default();
        Ok(search.matches([192, 0, 2, 9].into(), &attrs.to_bytes(), scratch))
    }

    const RIGHT: [&str; 4] = ["65000:*, 1:2:3", "_64501$", "10.0.0.0/8", "192.0.2.9"];

    fn with(at: usize, text: &str) -> Result<bool, String> {
        let mut conditions = RIGHT;
        conditions[at] = text;
        matches(conditions)
    }

    #[test]
    fn a_route_must_meet_every_condition() {
        assert_eq!(matches(RIGHT), Ok(true));
        let wrong = ["65000:7,no-export", "^64501", "10.0.0.2", "192.0.2.8"];
        for (at, wrong) in wrong.into_iter().enumerate() {
            assert_eq!(with(at, wrong), Ok(false), "{wrong}");
        }
    }

    #[test]
    fn an_unknown_family_is_answered_with_the_known_ones() {
        let said = Search::default().families("vpnv4,vpn").unwrap_err();
        assert!(
            said.contains("not one of the choices; write one of `ipv4`"),
            "{said}"
        );
    }

    #[test]
    fn what_is_typed_stays_text_and_a_mistake_is_named() {
        for (at, text, error) in [
            (0, "65000:70000", "is not a community"),
            (1, "'\n(", "this AS-path expression is wrong"),
            (1, &"1".repeat(2000), "too long"),
            (2, "10.0.0.1/8", "write 10.0.0.0/8"),
            (3, "\"]\n[x", "is not an address"),
        ] {
            let said = with(at, text).unwrap_err();
            assert!(said.contains(error), "{said}");
        }
    }
}
