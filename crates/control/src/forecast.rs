//! Whether a change of the configuration would leave a node short of memory for routes, so that peers may be closed (P7).
//!
//! Nothing can be tried beforehand, so both answers are estimates from what the nodes hold now.

use config::{Config, Footprint};
use node::observe::{Received, Stats};

/// What a decision takes besides its paths.
const DECISION_BYTES: u64 = 80;
/// A change that takes no more fits any node.
pub const SMALL_CHANGE_BYTES: usize = 9 << 20;

/// Whether deciding anew under `new` could fill half of some node's share for routes. Below that nobody is closed.
///
/// What is refused, stripped or outranked now says nothing of afterwards. So at worst all that is `received`
/// comes in, is edited and wins, and a node has it once more in a shard, and once more in the Loc-RIB.
pub fn may_outgrow(new: &Config, received: Received, nodes: &[Stats]) -> bool {
    let Received {
        routes,
        bytes,
        unshared_bytes,
        ..
    } = received;
    let policies = || new.peers().map(|(_, peer)| &peer.group.import);
    let added_bytes = policies().map(|it| it.most_added_bytes()).max();
    // Prefixes that shared their attributes may each get their own.
    let splits = policies().any(|it| it.is_selective() && it.edits());
    let table_bytes = bytes.max(u64::from(splits) * unshared_bytes);
    let table_bytes = table_bytes + routes * added_bytes.unwrap_or(0) as u64;
    // And where several paths are chosen, every prefix has a decision of its own, with a copy of each.
    let is_ranked = new.locations.len() > 1 || new.locations.iter().any(|it| it.depth > 1);
    let ranked_bytes = unshared_bytes / 8 * 9 + routes * DECISION_BYTES;
    let growth_bytes = 2 * table_bytes + u64::from(is_ranked) * ranked_bytes;
    let mut memories = nodes.iter().map(|it| &it.memory);
    memories.any(|it| it.routes_bytes() + growth_bytes > it.routes_budget_bytes / 2)
}

/// The least room that any of the `nodes` has for a change, and its budget, which is that of `new` if that is
/// known. One that is raised is no limit, as it is the way out for a node that is short.
pub fn room_for_a_change(new: Option<&Config>, nodes: &[Stats]) -> Option<(usize, usize)> {
    // A node that has no configuration yet does not know its budget.
    let memories = nodes.iter().map(|it| &it.memory);
    let rooms = memories.filter(|it| it.budget_bytes > 0).filter_map(|it| {
        let [old_bytes, default_bytes] =
            [it.budget_bytes, it.default_budget_bytes].map(|it| it as usize);
        let budget_bytes = new.map_or(old_bytes, |new| {
            new.memory_budget_bytes.unwrap_or(default_bytes)
        });
        let room = node::room_for_a_change(budget_bytes, it.routes_bytes() as usize);
        (budget_bytes <= old_bytes).then_some((room, budget_bytes))
    });
    rooms.min()
}

/// Why a configuration does not fit that room, if it does not.
pub fn why_too_large(new: Footprint, (room, budget_bytes): (usize, usize)) -> Option<String> {
    (new.change_bytes() > room.max(SMALL_CHANGE_BYTES)).then(|| {
        format!(
            "a configuration of {} KiB takes {} MiB or more on each node while it changes, and a \
             budget of {} MiB has {} for that; nothing was changed, so raise `memory.budget_mib` by \
             itself first, or aggregate prefix lists with `bgpq4 -A` and put more ASes in each \
             term with `bgpq4 -W`",
            new.text_bytes >> 10,
            new.change_bytes() >> 20,
            budget_bytes >> 20,
            room >> 20
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One of `nodes`, which have a million routes of 100 bytes between them.
    fn cluster(nodes: u64, accepted: u64, share_mb: u64) -> Vec<Stats> {
        let mut stats = Stats::default();
        (stats.received_routes, stats.paths) = (3_000_000 / nodes, accepted / nodes);
        stats.memory.adj_ribs_in_bytes = 100 * stats.received_routes;
        stats.unshared_route_bytes = 100 * stats.received_routes;
        stats.memory.shards_bytes = 100 * stats.paths;
        stats.memory.loc_rib_bytes = 20 * accepted;
        stats.memory.routes_budget_bytes = share_mb * 1_000_000;
        vec![stats; nodes as usize]
    }

    fn may_outgrow(new: &Config, nodes: &[Stats]) -> bool {
        let sum = |part: fn(&Stats) -> u64| nodes.iter().map(part).sum::<u64>();
        let received = Received {
            routes: sum(|it| it.received_routes) / 3,
            bytes: sum(|it| it.memory.adj_ribs_in_bytes) / 3,
            unshared_bytes: sum(|it| it.unshared_route_bytes) / 3,
            ..Received::default()
        };
        super::may_outgrow(new, received, nodes)
    }

    fn config(group: &str, communities: u32) -> Config {
        let added = Vec::from_iter((0..communities).map(|it| format!("'1:1:{it}'"))).join(",");
        Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}\n\
             policy.p.term = [{{ then = {{ add_community = [{added}], action = 'accept' }} }}]\n\
             group.g = {{ role = 'client', import = 'p', {group} }}\n\
             peer = [{{ address = '10.0.0.1', group = 'g' }}]"
        ))
        .unwrap()
    }

    fn budget(mib: Option<usize>) -> Config {
        let line = mib.map_or(String::new(), |mib| format!("memory.budget_mib = {mib}"));
        Config::parse(&format!("{}\n{line}", config("", 0).text())).unwrap()
    }

    fn of_length(text_bytes: usize) -> Footprint {
        let mut footprint = Footprint::default();
        footprint.text_bytes = text_bytes;
        footprint
    }

    fn why_too_long(bytes: usize, new: Option<&Config>, nodes: &[Stats]) -> Option<String> {
        why_too_large(of_length(bytes), room_for_a_change(new, nodes)?)
    }

    fn why_too_long_for(bytes: usize, budget_bytes: usize, routes_bytes: usize) -> Option<String> {
        let room = node::room_for_a_change(budget_bytes, routes_bytes);
        why_too_large(of_length(bytes), (room, budget_bytes))
    }

    #[test]
    fn it_is_foreseen_that_edits_by_prefix_split_the_attributes_that_routes_share() {
        let all = config("", 1);
        let some = all
            .text()
            .replace("{ then", "{ match.prefix = ['10.0.0.0/8 le 24'], then");
        let mut nodes = cluster(3, 1_000_000, 1000);
        nodes.iter_mut().for_each(|it| it.unshared_route_bytes *= 4);
        assert!(may_outgrow(&Config::parse(&some).unwrap(), &nodes));
        assert!(!may_outgrow(&all, &nodes));
    }

    #[test]
    fn the_routes_that_are_refused_stripped_or_outranked_may_be_the_heavy_ones() {
        for accepted in [990_000, 999_990, 1_000_000] {
            assert!(may_outgrow(&config("", 0), &cluster(3, accepted, 480)));
            assert!(!may_outgrow(&config("", 0), &cluster(3, accepted, 720)));
        }
    }

    #[test]
    fn a_change_that_could_fill_half_of_the_memory_for_routes_is_foreseen() {
        for (new, accepted, is_risky) in [
            (config("", 1), 1_000_000, false),
            (config("", 100), 1_000_000, true),
            (config("", 1), 1_000, false),
            (config("add_path.send = 2", 0), 1_000_000, true),
        ] {
            assert!(may_outgrow(&new, &cluster(3, accepted, 480)));
            assert_eq!(may_outgrow(&new, &cluster(3, accepted, 800)), is_risky);
            assert!(!may_outgrow(&new, &cluster(3, accepted, 6000)));
        }
    }

    /// Any more caution fails this, and so does any less.
    #[test]
    fn the_warning_begins_exactly_where_the_worst_case_fills_half_of_the_share() {
        // Each node has 153.3 MB, of which 100 are all that was received.
        for (new, worst_mb) in [
            (config("", 0), 153.4 + 200.0),
            (config("", 100), 153.4 + 200.0 + 2.0 * 1200.0),
            (config("add_path.send = 2", 0), 153.4 + 200.0 + 112.5 + 80.0),
        ] {
            let share_mb = (2.0 * worst_mb) as u64;
            assert!(may_outgrow(&new, &cluster(3, 1_000_000, share_mb - 1)));
            assert!(!may_outgrow(&new, &cluster(3, 1_000_000, share_mb + 1)));
        }
    }

    #[test]
    fn it_is_foreseen_that_decisions_copy_the_attributes_that_routes_share() {
        let (old, new) = (config("", 0), config("add_path.send = 'all'", 0));
        let mut nodes = cluster(3, 1_000_000, 1200);
        assert!(!may_outgrow(&new, &nodes));
        nodes.iter_mut().for_each(|it| it.unshared_route_bytes *= 4);
        assert!(may_outgrow(&new, &nodes));
        assert!(!may_outgrow(&old, &nodes));
    }

    #[test]
    fn a_configuration_that_some_node_has_no_room_to_parse_is_refused() {
        let mut nodes = vec![Stats::default(); 3];
        (nodes.iter_mut()).for_each(|it| it.memory.budget_bytes = 1 << 30);
        assert_eq!(why_too_long(8 << 20, None, &nodes), None);
        assert_eq!(why_too_long_for(47 << 20, 3712 << 20, 100 << 20), None);
        assert!(why_too_long(32 << 20, None, &nodes).is_some());
        assert!(why_too_long(8 << 20, Some(&budget(Some(256))), &nodes).is_some());
        nodes[2].memory.loc_rib_bytes = 400 << 20;
        assert!(why_too_long(8 << 20, None, &nodes).is_some());
        assert!(why_too_long(8 << 20, Some(&budget(Some(1024))), &nodes).is_some());
        assert_eq!(
            why_too_long(8 << 20, Some(&budget(Some(1025))), &nodes),
            None
        );
    }

    #[test]
    fn a_file_that_drops_the_budget_is_held_against_each_machines() {
        for (old_mib, default_mibs, is_refused) in
            [(1024, [4096, 256], true), (256, [4096, 1024], false)]
        {
            let nodes = default_mibs.map(|mib: u64| {
                let mut stats = Stats::default();
                stats.memory.budget_bytes = old_mib << 20;
                stats.memory.default_budget_bytes = mib << 20;
                stats
            });
            let why = why_too_long(8 << 20, Some(&budget(None)), &nodes);
            assert_eq!(why.is_some(), is_refused);
        }
    }

    #[test]
    fn a_configuration_that_fits_the_least_budget_is_not_refused() {
        assert_eq!(why_too_long_for(6 << 20, 256 << 20, 1 << 20), None);
        assert_eq!(why_too_long_for(3 << 20, 256 << 20, 50 << 20), None);
        assert!(why_too_long_for(8 << 20, 256 << 20, 0).is_some());
    }
}
