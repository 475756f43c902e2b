//! The two sessions of a peer that has restarted gracefully: the elder, which has the routes, and
//! the heir, which has the connection.

use rib::SessionId;

use super::owner::Owner;
use crate::journal::Phase;

impl Owner {
    fn elder_of(&self, heir: usize) -> Option<usize> {
        let address = self.sessions[heir].address();
        let mut sessions = self.sessions.iter();
        sessions.position(|session| session.is_elder() && session.address() == address)
    }

    /// An heir is not established before its elder has settled, so one feed never overtakes the other.
    pub(super) fn awaits_elder(&self, heir: usize) -> bool {
        matches!(self.sessions[heir].phase, Phase::OpenConfirm(_))
            && (self.elder_of(heir)).is_some_and(|elder| !self.sessions[elder].is_settled())
    }

    /// `heir` has just proposed to be established.
    pub(super) fn succeed(&mut self, heir: usize) {
        if let Some(elder) = self.elder_of(heir)
            && let Ok([heir, elder]) = self.sessions.get_disjoint_mut([heir, elder])
        {
            heir.inherit(elder);
        }
    }

    /// That proposal has committed.
    pub(super) fn inherit(&mut self, heir: usize, elder: SessionId) {
        let at = self.sessions.iter().position(|s| s.replica.id == elder);
        let at = at.expect("an elder proposes nothing once it has an heir");
        let elder = self.sessions.remove(at).replica;
        let heir = heir - usize::from(at < heir);
        self.sessions[heir].replica.inherit(elder);
    }
}
