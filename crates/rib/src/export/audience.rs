//! Which peers of an update group need a message, given what each held of a route and is now due.
//!
//! Peers of one group differ only in that none is sent its own paths. So a message is for all but a
//! few of the sources of paths, or for only a few of them. Whatever else is to set peers apart after
//! shared encoding, such as a filter of route targets, belongs here.

/// Numbers a chunk's source peers from one. Zero is any peer that is none of them.
pub(super) type Source = u32;

/// The peers that are due a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Audience {
    /// All but its source, which is zero if that cannot be in the update group.
    AllBut(Source),
    /// It is a fallback, for the peer from which all the newer paths came.
    Only(Source),
}

impl Audience {
    #[inline]
    fn includes(self, peer: Source) -> bool {
        match self {
            Audience::AllBut(source) => peer == 0 || peer != source,
            Audience::Only(source) => peer == source,
        }
    }

    #[inline]
    fn named(self) -> Source {
        let (Audience::AllBut(source) | Audience::Only(source)) = self;
        source
    }
}

/// Those of the paths that have one path id: of the decision, and of a fallback.
pub(super) type Audiences = [Option<Audience>; 2];

/// The peers that are sent a message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Readers {
    /// It is for every peer but the exceptions. Otherwise it is only for those.
    pub(super) is_usual: bool,
    /// Falling, and then zeros.
    exceptions: [Source; 4],
}

impl Readers {
    /// The peers that are in one of `these`, and in none of `those`. None if there is no such peer.
    #[inline]
    pub(super) fn difference(these: Audiences, those: Audiences) -> Option<Readers> {
        let (is_usual, peer) = match (these, those) {
            _ if these == those => return None,
            ([Some(Audience::AllBut(source)), None], [None, None]) => (true, source),
            _ => return Readers::any_difference(these, those),
        };
        let exceptions = [peer, 0, 0, 0];
        Some(Readers {
            is_usual,
            exceptions,
        })
    }

    fn any_difference(these: Audiences, those: Audiences) -> Option<Readers> {
        let is_in = |all: Audiences, peer| all.iter().flatten().any(|it| it.includes(peer));
        let reads = |peer| is_in(these, peer) && !is_in(those, peer);
        let (is_usual, mut exceptions, mut count) = (reads(0), [0; 4], 0);
        for peer in these.iter().chain(&those).flatten().map(|it| it.named()) {
            if peer != 0 && reads(peer) != is_usual && !exceptions.contains(&peer) {
                exceptions[count] = peer;
                count += 1;
            }
        }
        if count > 1 {
            exceptions.sort_unstable_by(|a, b| b.cmp(a));
        }
        (is_usual || count > 0).then_some(Readers {
            is_usual,
            exceptions,
        })
    }

    /// The peers that are in both, if there are any.
    pub(super) fn of_both(one: Audience, other: Audience) -> Option<Readers> {
        match other {
            Audience::AllBut(source) => {
                let left_out = (source != 0).then_some(Audience::Only(source));
                Readers::difference([Some(one), None], [left_out, None])
            }
            Audience::Only(peer) => {
                Readers::difference([Some(other), None], [None; 2]).filter(|_| one.includes(peer))
            }
        }
    }

    pub(super) fn exceptions(self) -> impl Iterator<Item = Source> {
        self.exceptions.into_iter().take_while(|&it| it != 0)
    }
}
