//! What an operator is told of the term that decides a route.

use std::sync::Arc;

use super::Policy;

/// The names of a chain's policies, each with the number of its first term. Peers whose chains are
/// equal have the same terms, but for their variables. That of a group which names no policy is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Chain(pub(super) Arc<[(String, usize)]>);

impl Chain {
    /// In their order.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|it| it.0.as_str())
    }

    /// The default counts as a term of the last policy.
    fn policy_of(&self, term: usize) -> Option<&(String, usize)> {
        self.0.iter().rfind(|it| it.1 <= term)
    }
}

impl Policy {
    /// The policies of the file that it is made of.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The name of the policy that has a term which [`Policy::trace`] has numbered.
    pub fn policy_name(&self, number: usize) -> Option<&str> {
        Some(&self.chain.policy_of(number)?.0)
    }

    /// The name of that term. One without a name goes by its place in its own policy, from one, and the
    /// default has none.
    pub fn term_name(&self, number: usize) -> Option<String> {
        let name = self.terms.get(number)?.name.as_deref();
        let place = number - self.chain.policy_of(number)?.1 + 1;
        Some(name.map_or_else(|| format!("#{place}"), str::to_owned))
    }

    /// That term, in words that can follow "refused by".
    pub fn describe_term(&self, number: usize) -> String {
        match (self.policy_name(number), self.term_name(number)) {
            (Some(policy), Some(term)) => format!("policy {policy}, term {term}"),
            (Some(policy), None) => format!("the default of policy {policy}"),
            (None, _) => "default, as its eBGP group names no policy (RFC 8212)".to_owned(),
        }
    }
}
