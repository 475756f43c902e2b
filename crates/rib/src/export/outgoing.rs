//! What export makes of one path, for an operator's questions.

use std::borrow::Cow;

use bgp::{Attributes, Family, Key, Route, with_format};
use config::Destination;

use super::UpdateGroups;
use crate::{Path, family::typed};

/// What a path id adds to an NLRI.
const PATH_ID_BYTES: usize = 4;

impl UpdateGroups {
    /// The attributes with which a path is sent, if it is. The groups must be of one configuration.
    pub(crate) fn outgoing<'a>(
        &self,
        to: Destination,
        path: &Path<'a>,
        scratch: &mut Attributes,
    ) -> Option<Cow<'a, [u8]>> {
        self.of(to.family())?.attributes(to, path, scratch)
    }

    pub(crate) fn default_target(&self) -> Option<Vec<u8>> {
        self.of(Family::RtConstrain)?.default_target()
    }

    /// Whether a path is also sent to the peer that it came from.
    pub(crate) fn return_to_source(&self, key: &Key, path: &Path<'_>) -> bool {
        self.of(key.family()).is_some_and(|group| {
            with_format!(key.family(), F => group.returns_to_source::<F>(&typed::<F>(key), path))
        })
    }

    /// The longest NLRI that fits an UPDATE with these attributes. Zero if they cannot be sent.
    pub(crate) fn room(&self, family: Family, attrs: &[u8]) -> usize {
        self.of(family).map_or(0, |group| {
            let room = with_format!(family, F => Route::<F>::room(family, attrs, group.dialect()));
            room.saturating_sub(PATH_ID_BYTES * usize::from(group.has_path_ids()))
        })
    }
}
