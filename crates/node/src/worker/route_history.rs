//! The route history, for the thread that searches it and copies it between nodes.

use rib::LogIndex;
use rib::route_history::RouteHistory;

use super::Worker;

impl Worker {
    fn is_in(&self, generation: u64) -> bool {
        self.has_applied(generation, LogIndex(0))
    }

    /// Reads that of a generation, unless this node is in another, or is still copying its table.
    pub fn with_route_history<T>(
        &self,
        generation: u64,
        read: impl FnOnce(&RouteHistory) -> T,
    ) -> Option<T> {
        self.is_in(generation).then_some(())?;
        self.with_table(|table| read(table.route_history()))
    }

    /// Takes over another node's. Returns false if that is of no use.
    pub fn adopt_route_history(&mut self, generation: u64, copy: RouteHistory) -> bool {
        self.is_in(generation) && self.bus.threads.loc_rib().write().adopt_route_history(copy)
    }
}
