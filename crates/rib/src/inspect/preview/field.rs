//! The paths to one prefix, and how they rank under each configuration.

use std::ops::Range;

use bgp::{AttrView, Key};
use config::LocationId;

use super::Sender;
use crate::{
    Path, Source,
    best::{self, Contender},
    export::MembershipRules,
    inspect::{Accepted, Excerpt, Importer, Refusal, Row},
};

/// Where a path lies as it was received, and the offsets of what import makes of it on each side.
pub(super) struct Offer {
    pub(super) excerpt: u32,
    pub(super) row: u32,
    pub(super) outcomes: [u32; 2],
}

impl Offer {
    pub(super) fn new(excerpt: u32, row: u32) -> Offer {
        Offer {
            excerpt,
            row,
            outcomes: [0; 2],
        }
    }
}

/// The rankings that audiences have asked for so far, and room to make more.
#[derive(Default)]
pub(super) struct Rankings {
    /// By side, location and depth: a range of `picks`.
    known: Vec<((usize, LocationId, usize), Range<usize>)>,
    picks: Vec<usize>,
    left: Vec<Contender>,
    running: Vec<Contender>,
    shortlist: best::Shortlist,
}

impl Rankings {
    pub(super) fn cleared(&mut self) -> &mut Rankings {
        self.known.clear();
        self.picks.clear();
        self
    }
}

/// The paths to one prefix. Each is named by its offset in `offers`.
pub(super) struct Field<'a> {
    pub(super) key: &'a Key,
    pub(super) offers: &'a [(Key, Offer)],
    pub(super) excerpts: &'a [Excerpt],
    pub(super) senders: &'a [Vec<Sender>],
    pub(super) outcomes: &'a [Result<Accepted, Refusal>],
    pub(super) importers: &'a [Importer; 2],
    pub(super) rankings: &'a mut Rankings,
}

impl<'a> Field<'a> {
    pub(super) fn row(&self, offer: usize) -> &'a Row {
        let (_, Offer { excerpt, row, .. }) = self.offers[offer];
        &self.excerpts[excerpt as usize].rows[row as usize]
    }

    pub(super) fn source(&self, offer: usize) -> &'a Source {
        self.excerpts[self.offers[offer].1.excerpt as usize].source(self.row(offer))
    }

    /// Equal for paths with one source and the same attributes after import.
    pub(super) fn outcome_number(&self, side: usize, offer: usize) -> u32 {
        self.offers[offer].1.outcomes[side]
    }

    pub(super) fn outcome(&self, side: usize, offer: usize) -> &'a Result<Accepted, Refusal> {
        &self.outcomes[self.outcome_number(side, offer) as usize]
    }

    /// A path after import, or why it is refused.
    pub(super) fn path(&self, side: usize, offer: usize) -> Result<Path<'a>, String> {
        let (source, excerpt) = (self.source(offer), self.offers[offer].1.excerpt as usize);
        let sender = &self.senders[excerpt][self.excerpts[excerpt].source_number(self.row(offer))];
        match self.outcome(side, offer) {
            Ok(accepted) => Ok(Path {
                source: source.address,
                role: (sender.groups[side].as_ref()).map_or(source.role, |it| it.role),
                attrs: &accepted.attrs,
            }),
            Err(refusal) => Err(self.importers[side].describe(source, *refusal)),
        }
    }

    /// The path at each of these places, by [`Field::pick`], is the next best from that location.
    pub(super) fn ranking(&mut self, side: usize, takes: (LocationId, usize)) -> Range<usize> {
        let name = (side, takes.0, takes.1);
        if let Some((_, known)) = self.rankings.known.iter().find(|it| it.0 == name) {
            return known.clone();
        }
        let places = match MembershipRules::of(&self.importers[side].config, takes.0) {
            Some(rules) => self.rank_memberships(side, &rules, takes.1),
            None => self.rank(side, takes, |_, _| true),
        };
        self.rankings.known.push((name, places.clone()));
        places
    }

    fn rank_memberships(
        &mut self,
        side: usize,
        rules: &MembershipRules,
        depth: usize,
    ) -> Range<usize> {
        let usual = self.ranking(side, (rules.location, depth));
        let admitted = self.rank(side, (rules.location, 1), |_, path| rules.admit(path));
        match admitted.is_empty() || self.pick(admitted.start) == self.pick(usual.start) {
            true => usual,
            false => admitted,
        }
    }

    /// The same among the paths that it `admits`, by their offsets or attributes.
    pub(super) fn rank(
        &mut self,
        side: usize,
        takes: (LocationId, usize),
        admits: impl Fn(usize, &Path<'_>) -> bool,
    ) -> Range<usize> {
        let mut left = std::mem::take(&mut self.rankings.left);
        left.clear();
        left.extend(self.contenders(side, takes.0));
        left.retain(|it| {
            self.path(side, it.offset)
                .is_ok_and(|path| admits(it.offset, &path))
        });
        let mut shortlist = std::mem::take(&mut self.rankings.shortlist);
        shortlist.clear();
        while !left.is_empty() {
            guard::progress();
            let running = &mut self.rankings.running;
            running.clone_from(&left);
            best::eliminate(running, |_, _| {});
            let offset = running[0].offset;
            left.retain(|other| other.offset != offset);
            let accepted = self.outcome(side, offset).as_ref().ok();
            let attrs = accepted.and_then(|it| AttrView::new(&it.attrs).ok());
            let next_hop = attrs.expect("import has accepted it").next_hop();
            if !shortlist.offer(offset, next_hop, takes.1) {
                break;
            }
        }
        let picks = &mut self.rankings.picks;
        let start = picks.len();
        picks.extend(shortlist.first(takes.1));
        self.rankings.shortlist = shortlist;
        self.rankings.left = left;
        start..self.rankings.picks.len()
    }

    /// Whether it is a BGP-LS route that comes, goes or says something else.
    pub(super) fn changes_topology(&mut self) -> bool {
        let is_link_state = self.key.family() == bgp::Family::LinkState;
        let mut says = |side| {
            let place = self.ranking(side, (LocationId::OWN, 1)).next()?;
            let path = self.path(side, self.pick(place)).ok()?;
            Some(bgp::AttrView::new(path.attrs).ok()?.link_state())
        };
        is_link_state && says(super::OLD) != says(super::NEW)
    }

    pub(super) fn pick(&self, place: usize) -> usize {
        self.rankings.picks[place]
    }

    fn contenders(&self, side: usize, location: LocationId) -> impl Iterator<Item = Contender> {
        let locations = &self.importers[side].config.locations;
        let location = (locations.iter().find(|it| it.id == location)).unwrap_or(&locations[0]);
        (0..self.offers.len()).filter_map(move |offset| {
            let (accepted, source) = (
                self.outcome(side, offset).as_ref().ok()?,
                self.source(offset),
            );
            let mut ties = accepted.ties;
            if self.offers.len() > 1 {
                let next_hop = AttrView::new(&accepted.attrs).ok()?.next_hop();
                let roas_and_costs = self.importers[side]
                    .roas_and_costs
                    .for_family(self.key.family());
                ties.igp_cost = roas_and_costs.cost(location, next_hop);
            }
            Some(Contender {
                merit: accepted.merit,
                ties,
                peer: source.address,
                session: source.session,
                path_id: self.row(offset).path_id,
                offset,
            })
        })
    }
}
