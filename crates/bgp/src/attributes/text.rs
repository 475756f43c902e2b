//! Communities as a policy spells them.

use crate::{Attributes, ExtendedCommunity};

impl Attributes {
    /// Those of all three kinds.
    pub fn communities_as_text(&self) -> Vec<String> {
        let standard = self.communities.iter();
        let standard = standard.map(|value| format!("{}:{}", value >> 16, value & 0xffff));
        let large = self.large_communities.iter();
        let large = large.map(|[global, first, second]| format!("{global}:{first}:{second}"));
        let extended = self
            .extended_communities
            .iter()
            .map(|&it| ExtendedCommunity(it).to_string());
        standard.chain(large).chain(extended).collect()
    }
}
