//! How many unicast routes a peer has yet to be sent. Flow control turns that into seconds of export.

use super::adj_rib_out::{AdjRibOut, TableAdjRibOut, View};
use crate::{LocRib, Span, family::TableFormat, limits::NEAR_CHANGES, loc_rib::Table};

impl AdjRibOut {
    /// About how many unicast routes differ between this and the Loc-RIB. A refresh does not count.
    pub fn lacking(&self, loc_rib: &LocRib) -> usize {
        let (ipv4, ipv6) = (&loc_rib.tables.ipv4, &loc_rib.tables.ipv6);
        if self.tables.is_empty() {
            return loc_rib.unicast_len();
        }
        self.of(bgp::Family::Ipv4)
            .map_or(0, |out| out.lacking(ipv4))
            + self
                .of(bgp::Family::Ipv6)
                .map_or(0, |out| out.lacking(ipv6))
    }
}

impl TableAdjRibOut {
    fn lacking<F: TableFormat>(&self, table: &Table<F>) -> usize {
        if self.rests_at(View::default()) {
            return 0;
        }
        // Most peers keep up, and need no walk of the pages.
        if let Some(view) = self.ranges.only().filter(|view| !view.is_empty())
            && let Some(changes) = table.changes_since(view.index)
            && changes <= NEAR_CHANGES
        {
            return changes;
        }
        let ranges = self.ranges.within(Span::ALL);
        let routes = ranges.flat_map(|(range, view)| {
            table.pages(range).map(move |page| {
                let routes = match view.is_empty() {
                    true => page.len(),
                    false if page.changed() <= view.index => 0,
                    false => page.changes_since(view.index).min(page.len()),
                };
                let width = |span: Span| (span.end - span.start) as f64;
                routes as f64 * page.span().within(range).map_or(0.0, width) / width(page.span())
            })
        });
        routes.sum::<f64>() as usize
    }
}
