//! How often things have happened, to show that the search reaches them.

use std::collections::BTreeMap;

use bgp::Family;

use super::nodes::Node;
use crate::AdjRibOut;

#[derive(Debug, Default)]
pub(super) struct Counts(pub(super) BTreeMap<&'static str, usize>);

impl Counts {
    pub(super) fn add(&mut self, what: &'static str) {
        *self.0.entry(what).or_default() += 1;
    }

    /// What a pull has met while some routes were ahead of their ranges.
    pub(super) fn add_ways_ahead(
        &mut self,
        both: [&AdjRibOut; 2],
        node: &Node,
        is_taken_over: bool,
    ) {
        let [Some(old), Some(new)] = both.map(|each| each.of(Family::Ipv4)) else {
            return;
        };
        let Some((_, ahead)) = old.ranges.parts_ahead().next() else {
            return;
        };
        let (last_move, changed) = (node.table.tables.ipv4.last_move(), node.table.changed());
        let has_new_rules = (new.ranges.views()).any(|view| view.rules > ahead.rules);
        let has_followed = node.exporter.oldest_given() < changed;
        let ways = [
            (is_taken_over, "takeovers with routes ahead"),
            (last_move > old.newest(), "moves with routes ahead"),
            (has_new_rules, "new rules with routes ahead"),
            (has_followed, "earlier indexes with routes ahead"),
            (
                old.wants_refresh && !new.wants_refresh,
                "refreshes with routes ahead",
            ),
        ];
        (ways.into_iter().filter(|way| way.0)).for_each(|way| self.add(way.1));
    }
}
