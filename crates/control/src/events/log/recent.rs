//! The events that a listing begins with. No peer's can push out all the others'.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use super::{Event, EventLog, Position};

/// However many peers have events, each may have so many of the places.
const LEAST_SHARE: usize = 6;

/// The session events that are kept, and not listed.
#[derive(Default)]
pub struct Omitted {
    /// The peers of which some are left out between those that are listed.
    pub peers: BTreeSet<IpAddr>,
    /// How many are older than all that are listed.
    pub older: usize,
}

impl EventLog {
    /// The cluster's events and at most `limit` of the sessions', or else those of one `peer`, the oldest first.
    /// It also returns what is left out, and where a follower goes on.
    pub fn recent(&self, peer: Option<IpAddr>, limit: usize) -> (Vec<Event>, Omitted, Position) {
        // Each peer's last state and last error are kept when a flapper has filled the list of all.
        let all = BTreeMap::from_iter(
            self.records()
                .filter_map(|it| Some((it.stamp, it.event()?.0))),
        );
        let (mut listed, mut of_peers, mut counts) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
        for (stamp, event) in all
            .into_iter()
            .rev()
            .filter(|(_, it)| peer.is_none() || it.peer == peer)
        {
            let Some(peer) = event.peer else {
                listed.insert(stamp, event);
                continue;
            };
            let count = counts.entry(peer).or_insert(0);
            *count += 1;
            of_peers.push((stamp, event, peer, *count));
        }
        let fits =
            |&share: &usize| counts.values().map(|&it| share.min(it)).sum::<usize>() <= limit;
        let share = (LEAST_SHARE..=limit)
            .take_while(fits)
            .last()
            .unwrap_or(LEAST_SHARE);
        let (mut room, mut passed_over, mut omitted) = (limit, BTreeSet::new(), Omitted::default());
        for (stamp, event, peer, count) in of_peers {
            omitted.older += 1;
            if count > share {
                passed_over.insert(peer);
            } else if room > 0 {
                room -= 1;
                listed.insert(stamp, event);
                omitted.peers.append(&mut passed_over);
                omitted.older = 0;
            }
        }
        let position = Position {
            arrivals: self.arrivals,
            until: self.newest(),
        };
        (listed.into_values().cloned().collect(), omitted, position)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::SESSION_EVENTS;
    use super::super::tests::{advance, copy, new_log, peer, write};

    #[test]
    fn bug_1034_older_events_are_counted() {
        for (peers, older) in [(100, 0), (150, 50)] {
            let mut log = new_log();
            write(&mut log, (0..peers).map(|it| Some(peer(it))), "down");
            assert_eq!(log.recent(None, 100).1.older, older);
        }
    }

    #[test]
    fn a_flapper_leaves_the_other_peers_their_places_and_all_its_flaps_count() {
        let (mut here, mut there) = (new_log(), new_log());
        write(&mut here, (2..12).map(|it| Some(peer(it))), "down");
        advance(Duration::from_secs(1));
        write(&mut here, vec![Some(peer(1)); 2 * SESSION_EVENTS], "flap");
        write(&mut there, [Some(peer(1)); 3], "flap");
        copy(&mut there, &here);
        let (events, cut, _) = there.recent(None, 100);
        assert_eq!(events.iter().filter(|it| it.text == "down").count(), 10);
        assert_eq!((events.len(), cut.peers), (100, [peer(1)].into()));
        assert_eq!(there.recent(Some(peer(5)), 100).0.len(), 1);
        assert_eq!(there.flaps(peer(1)), 2 * SESSION_EVENTS as u64 + 3);
        assert_eq!(there.flaps(peer(2)), 1);
    }
}
