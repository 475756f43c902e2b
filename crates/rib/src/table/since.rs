//! Since when each place has had its present best path.
//!
//! A ranked decision often changes for some places only, or only in its runners-up. To a peer that
//! takes one path elsewhere, such an entry is as old as that path, so it is not sent again even when
//! nothing is known about what the peer holds.
//!
//! This is kept only for entries whose last change left some best path alone, and only while their
//! rank stays the same: an entry that moves in the order of a big pass is new to everyone.

use config::PlaceId;
use serde::{Deserialize, Serialize};

use crate::{Decision, Index};

/// Each index is that of the last change to a best path, or on a copied table perhaps a later one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Since {
    /// For the reflector's own place, and all that are not listed.
    own: Index,
    others: Box<[(PlaceId, Index)]>,
}

impl Since {
    pub(super) fn everywhere(own: Index) -> Since {
        let others = Box::default();
        Since { own, others }
    }

    pub(crate) fn at(&self, place: PlaceId) -> Index {
        let listed = self.others.iter().find(|&&(other, _)| other == place);
        listed.map_or(self.own, |&(_, index)| index)
    }

    pub(crate) fn earliest(&self) -> Index {
        let others = self.others.iter().map(|&(_, index)| index);
        others.fold(self.own, Index::min)
    }

    /// What holds once `new` has replaced `old` at `index`.
    pub(super) fn after(&self, old: Decision<'_>, new: Decision<'_>, index: Index) -> Since {
        let since = |place| match old.best_from(place) == new.best_from(place) {
            true => self.at(place),
            false => index,
        };
        let listed = self.others.iter().map(|&(place, _)| place);
        let mut places: Vec<_> = listed.chain(old.places()).chain(new.places()).collect();
        places.sort_unstable();
        places.dedup();
        let own = since(PlaceId::OWN);
        let others = places.into_iter().map(|place| (place, since(place)));
        let others = others.filter(|&(_, index)| index != own).collect();
        Since { own, others }
    }
}
