//! Telling all nodes of a slot's connections, for their directories.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Slots;
use crate::directory::{Flow, Listing};
use crate::messages::Listed;
use crate::messages::feed::Feed;
use crate::segments::Trust;

/// A listing costs every node work for each connection in it. So one that has more than a few is
/// followed by a pause, of so long for each of the others, and changes merge meanwhile (I11).
const FEW_FLOWS: usize = 64;
const PAUSE_PER_FLOW: Duration = Duration::from_micros(50);

impl Slots {
    pub(crate) fn handle_listing(
        &mut self,
        Listed {
            owner,
            slot,
            listing,
        }: Listed,
    ) {
        if self.view.slot(slot).owner == owner {
            self.directory.replace(slot, listing);
        }
    }

    /// Sends the listings that have changed.
    pub(super) fn publish(&mut self, now: Instant) {
        for owner in self.owned.ready_mut() {
            if !owner.listing_changed || now < owner.next_listing {
                continue;
            }
            let slot = owner.id();
            owner.listing_changed = false;
            let sessions = owner
                .sessions
                .iter()
                .map(|it| (&it.transport.tcp, it.transport.trust()));
            let all = sessions.chain(owner.handshakes.proposed().map(|tcp| (tcp, Trust::Full)));
            let flows = all.map(|(tcp, trust)| (Flow::new(tcp.local(), tcp.remote()), trust));
            let [tags, _] = self.directory.tag_keys();
            let listing = Listing {
                flows: flows.collect(),
                cookie_key: Some(owner.handshakes.cookie_key(slot, tags, &mut self.rng, now)),
            };
            let others = listing.flows.len().saturating_sub(FEW_FLOWS);
            owner.next_listing = now + PAUSE_PER_FLOW * others as u32;
            let listed = Listed {
                owner: self.view.me,
                slot,
                listing: Arc::new(listing.clone()),
            };
            self.directory.replace(slot, listed.listing.clone());
            self.output.listings.push(listed);
            self.feeder.broadcast(Feed::Listing { slot, listing });
        }
    }
}
