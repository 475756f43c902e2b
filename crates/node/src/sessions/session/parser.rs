//! The parser that a thread's sessions and replicas share, and what a replica does when it fails (I13).

use std::collections::BTreeSet;
use std::net::IpAddr;

use bgp::{Dialect, Message, Notification};
use guard::planted::{self, Site};
use guard::{Bug, Cost, Incident, Pace, Stage, Suspects};

use super::Replica;
use super::replica::take_update;

/// Beyond so many, the peers that have had an alarm are forgotten.
const MOST_ALARMED: usize = 4096;

#[derive(Default)]
pub(crate) struct Parser {
    pub(super) decoder: Decoder,
    pub(crate) suspects: Suspects,
    /// The peers whose input was interrupted once, and passed when it was tried again.
    alarmed: BTreeSet<IpAddr>,
}

/// Decodes a message again if that fails, as a machine that stalls can look like a hang. Only the
/// second failure is left to the caller's guard.
#[derive(Default)]
pub(super) struct Decoder {
    first: bgp::Decoder,
    second: bgp::Decoder,
    /// How `first` has failed on the last message.
    failure: Option<Bug>,
}

impl Decoder {
    /// Decodes one message, and tells the watchdog that this is quick, and that what follows may not be.
    pub(super) fn decode(
        &mut self,
        message: &[u8],
        dialect: &Dialect,
        sites: &[Site],
    ) -> Result<Message<'_>, Notification> {
        self.repair();
        let attempt = |decoder| {
            guard::expect(Pace::Quick);
            sites
                .iter()
                .for_each(|&site| planted::spring(site, message));
            bgp::Decoder::decode(decoder, message, dialect)
        };
        let Decoder {
            first,
            second,
            failure,
        } = self;
        let decoded = guard::run(move || attempt(first)).unwrap_or_else(move |bug| {
            *failure = Some(bug);
            attempt(second)
        });
        guard::expect(Pace::Slow);
        decoded
    }

    #[inline]
    fn repair(&mut self) {
        if let Some(bug) = self.failure.take() {
            bug.renew(&mut self.first);
        }
    }
}

impl Drop for Decoder {
    fn drop(&mut self) {
        self.repair();
    }
}

impl Replica {
    /// Whether the parser has failed on its input, so that it has no routes.
    pub(crate) fn is_unparsed(&self) -> bool {
        self.is_unparsed
    }

    /// [`Replica::follow`], at the risk of this session alone. If a standby fails where the owner
    /// did not, their routes differ, and the owner must be told to end the session.
    pub(crate) fn follow_guarded(&mut self, parser: &mut Parser, budget: usize) -> usize {
        let follow = || self.follow(&mut parser.decoder, budget);
        guard::run(|| guard::roomy(follow)).unwrap_or_else(|bug| {
            self.give_up(bug, Cost::QuarantinedPeer, parser);
            budget
        })
    }

    /// Passes on what [`Replica::inherit`] has met, which has no parser to tell.
    #[inline]
    pub(crate) fn report_inherited(&mut self, parser: &mut Parser) {
        while self.is_unparsed
            && let Some(incident) = self.inherited_bugs.pop()
        {
            parser.suspects.note(incident);
        }
    }

    /// Puts the message in hand into an empty Adj-RIB-In.
    fn fails_again(&self) -> bool {
        let tried = guard::run(|| {
            let message = self.message_in_hand()?;
            let (mut decoder, dialect) = (bgp::Decoder::default(), self.phase.agreement()?.dialect);
            let Ok(Message::Update(update)) = decoder.decode(message, &dialect) else {
                return None;
            };
            Some(take_update(&mut Default::default(), update, |_, _, _| {}))
        });
        tried.is_err()
    }

    #[cold]
    pub(super) fn give_up(&mut self, bug: Bug, cost: Cost, parser: &mut Parser) {
        let has_failed_twice = parser.decoder.failure.is_some();
        bug.renew(&mut parser.decoder);
        bug.renew(&mut self.routes);
        if parser.alarmed.len() >= MOST_ALARMED {
            parser.alarmed.clear();
        }
        // The routes are lost in any case. But the peer is not blamed for what may have been a stall.
        let is_false_alarm = bug.is_interruption()
            && !has_failed_twice
            && !self.fails_again()
            && parser.alarmed.insert(self.peer());
        let cost = if is_false_alarm { Cost::Session } else { cost };
        self.is_unparsed = true;
        let dialect = self.phase.agreement().map(|agreed| agreed.dialect);
        let prefix = guard::run(|| {
            let message = self.message_in_hand()?;
            bgp::first_key(message, &dialect.unwrap_or_default())
        });
        parser.suspects.note(Incident {
            peer: self.peer(),
            prefix: prefix.ok().flatten().map(|prefix| prefix.to_string()),
            stage: Stage::Parse,
            bug,
            cost,
        });
    }
}
