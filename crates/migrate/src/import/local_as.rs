//! A neighbor to which the old reflector is in another AS (RFC 7705).

use toml::Value;

use super::draft::{Draft, Neighbor};
use super::policy::Term;

pub(super) const EITHER_AS: &str = "Stratus has one AS for each eBGP peer, so this session comes up only while the peer expects `local_as`";

/// With the words of Stratus and FRR.
#[derive(Clone, Copy, Default)]
pub(super) struct LocalAs {
    pub(super) asn: Option<u32>,
    pub(super) no_prepend: bool,
    pub(super) replace_as: bool,
    pub(super) dual_as: bool,
}

impl LocalAs {
    /// The neighbor must have its role and its policies.
    pub(super) fn apply(self, neighbor: &mut Neighbor, draft: &mut Draft) {
        let Some(asn) = self.asn.filter(|&it| Some(it) != draft.asn) else {
            return;
        };
        neighbor.set("local_as", asn);
        let is_external = neighbor.is_external();
        for (key, is_set) in [
            ("no_prepend", self.no_prepend && is_external),
            ("replace_as", self.replace_as && is_external),
            ("dual_as", self.dual_as && !is_external),
        ] {
            neighbor.settings.extend(is_set.then(|| (key, true.into())));
        }
        if self.dual_as && is_external {
            draft.note_peer(neighbor, EITHER_AS);
        }
        let prepends = |it: &Term| it.edits.contains_key("prepend");
        if is_external && self.replace_as && has_term(neighbor, "export", draft, prepends) {
            let reason = "its filter prepends the router's AS, and with `replace_as` Stratus prepends `local_as`";
            draft.note_peer(neighbor, reason);
        }
    }
}

/// Whether the neighbor's chain for `import` or `export` has such a term.
pub(super) fn has_term(
    neighbor: &Neighbor,
    key: &str,
    draft: &Draft,
    is_it: impl Fn(&Term) -> bool,
) -> bool {
    let chain = neighbor.settings.get(key).into_iter();
    let names = chain.flat_map(|it| it.as_array().map_or(std::slice::from_ref(it), |all| all));
    (names
        .filter_map(Value::as_str)
        .flat_map(|it| &draft.policies[it]))
    .any(is_it)
}
