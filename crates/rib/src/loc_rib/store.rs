//! Each distinct decision, stored once and counted.
//!
//! About seven routes share a decision. Values name it by a four-byte id, and two of them have the same
//! decision exactly when their ids are equal. One that is no route's newest is *replaced*: it is only a
//! fallback, or is held by undo logs.

use std::{net::IpAddr, num::NonZeroU32};

use arrayvec::ArrayVec;
use hashbrown::HashTable;
use smallvec::SmallVec;

use super::accounts::{Account, AccountId, Accounts, ENTRY_BYTES};
use super::told::{Name, name_of};
pub(super) use crate::warm::{WARM_RUN, warm};
use crate::{
    Decision, Weight,
    family::spread,
    limits::SPARE_VACANCIES,
    warm::{likely_value, prefetch, prefetch_slice},
    weight::is_oversized,
};

/// The index is cut into parts, so that growing it never takes long.
const PARTS: usize = 256;

/// The offset that will be filled after so many others is prefetched.
const VACANCIES_AHEAD: usize = 4;

/// Names a decision for as long as something holds it, unless the store is packed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct DecisionId(NonZeroU32);

impl DecisionId {
    #[inline]
    pub(super) fn at(offset: usize) -> DecisionId {
        DecisionId(NonZeroU32::MIN.saturating_add(offset as u32))
    }

    #[inline]
    pub(crate) fn index(self) -> usize {
        self.0.get() as usize - 1
    }
}

/// Aligned, so that counting an entry never waits for two cache lines.
#[derive(Clone, Default)]
#[repr(align(32))]
struct Stored {
    /// Empty if it is vacant.
    bytes: Box<[u8]>,
    holders: u32,
    /// The routes whose newest decision it is.
    entries: u32,
    /// The peer of its best path, who is charged for the entries.
    source: AccountId,
    /// Enough of the hash to grow the index without reading `bytes`, [`OVERSIZED`] and [`JOINT`].
    tag: u32,
}

const _: () = assert!(size_of::<Stored>() == 32);

/// Set in the tag of a decision that has a path with oversized attributes.
const OVERSIZED: u32 = 1;
/// Set in the tag of one that has paths of several peers.
const JOINT: u32 = 2;
const FLAGS: u32 = OVERSIZED | JOINT;

impl Stored {
    #[inline]
    fn is_oversized(&self) -> bool {
        self.tag & OVERSIZED != 0
    }

    #[inline]
    fn hash(&self) -> u64 {
        spread((self.tag & !FLAGS).into())
    }

    #[inline]
    fn weight(&self) -> Weight {
        Weight::of_block(self.bytes.len(), self.is_oversized()) + Weight::ordinary(OVERHEAD_BYTES)
    }

    #[inline]
    fn is_joint(&self) -> bool {
        self.tag & JOINT != 0
    }

    /// The ordinary bytes that come or go with an entry.
    #[inline]
    fn unshared_bytes(&self) -> i64 {
        i64::from(self.entries == 1) * self.weight().ordinary_bytes() as i64
    }

    /// Its paths, sorted.
    fn paths(&self) -> SmallVec<[(IpAddr, &[u8]); 8]> {
        let mut paths = SmallVec::new();
        if let Ok(decision) = Decision::from_bytes(&self.bytes) {
            (decision.paths()).for_each(|it| paths.push((it.source, it.attrs)));
        }
        paths.sort_unstable();
        paths.dedup();
        paths
    }

    /// Who is charged for its bytes, but for the paths of others. A peer's oversized path is not the
    /// fault of a better one.
    #[inline]
    fn payer(&self, accounts: &Accounts) -> AccountId {
        if !self.is_oversized() {
            return self.source;
        }
        let decision = Decision::from_bytes(&self.bytes).ok();
        accounts.find(decision.and_then(oversized_source))
    }

    /// The paths that are not the best one's peer's, with what each takes.
    fn others(&self) -> impl Iterator<Item = (IpAddr, Weight)> {
        let decision = self
            .is_joint()
            .then(|| Decision::from_bytes(&self.bytes).ok());
        decision.flatten().into_iter().flat_map(|decision| {
            let best = decision.best().map(|path| path.source);
            let others = (decision.ranked_paths()).filter(move |it| Some(it.source) != best);
            others.map(|path| {
                let bytes = path.attrs.len() + path.attrs.len() / 8;
                let oversized_bytes = usize::from(is_oversized(path.attrs.len())) * bytes;
                let weight = Weight {
                    bytes,
                    oversized_bytes,
                };
                (path.source, weight)
            })
        })
    }

    /// Shows `bill` each peer's part of it, and how much of that is [`Account::joint_bytes`].
    #[inline]
    fn divide(&self, accounts: &mut Accounts, bill: impl Fn(&mut Account, Weight, usize)) {
        let (mut rest, is_joint) = (self.weight(), self.is_joint());
        for (peer, part) in self.others() {
            let account = accounts.get_mut(accounts.find(Some(peer)));
            bill(account, part, part.ordinary_bytes());
            rest.bytes -= part.bytes;
            rest.oversized_bytes = rest.oversized_bytes.saturating_sub(part.bytes);
        }
        let joint_bytes = usize::from(is_joint) * rest.ordinary_bytes();
        bill(accounts.get_mut(self.payer(accounts)), rest, joint_bytes);
    }
}

/// A joint decision counts against the paths that are new in it, and in the end for those that leave
/// it. So a peer that only churns makes as many as it ends, however fast.
fn note_joint_effects(
    both: [Option<&Stored>; 2],
    makers: &mut [AccountId; 2],
    accounts: &mut Accounts,
) {
    let joint_bytes = |it: &Stored| i64::from(it.is_joint()) * it.unshared_bytes();
    let [ended, made] = both.map(|it| it.map_or(0, joint_bytes));
    if (ended, made) == (0, 0) {
        return;
    }
    let [old, new] = both.map(|it| it.map(Stored::paths).unwrap_or_default());
    let [(gone, has_left), (come, has_entered)] =
        [(&old, &new), (&new, &old)].map(|(these, those)| {
            let own = SmallVec::<[_; 8]>::from_iter(
                these.iter().filter(|it| those.binary_search(it).is_err()),
            );
            let is_absent = |peer| those.binary_search_by_key(&peer, |it| it.0).is_err();
            let has_own_peer = own.iter().any(|it| is_absent(it.0));
            (own, has_own_peer)
        });
    for (bytes, paths, others) in [(-ended, &gone, &come), (made, &come, &gone)] {
        let paths = if paths.is_empty() { others } else { paths };
        let all: usize = paths.iter().map(|(_, attrs)| attrs.len()).sum();
        for &&(peer, attrs) in paths {
            let effects = &mut accounts.get_mut(accounts.find(Some(peer))).effects;
            *match has_left && has_entered {
                true => &mut effects.swapped_bytes,
                false => &mut effects.made_bytes,
            } += bytes * attrs.len() as i64 / all.max(1) as i64;
        }
    }
    accounts.get_mut(makers[0]).effects.standing_bytes -= ended;
    let bytes = both[1].filter(|it| it.is_joint());
    let bytes = bytes.map_or(0, |it| it.weight().ordinary_bytes() as i64);
    let changer = accounts.find(come.first().map(|it| it.0));
    if made > 0 {
        makers[1] = changer;
        accounts.get_mut(changer).effects.standing_bytes += made;
    }
    // A decision that only takes another's place keeps its maker. It must name that peer, whose
    // account might otherwise be closed.
    let is_named = |peer| new.iter().any(|it| Some(it.0) == peer);
    if makers[1] == changer
        && (1..=ended / 8 * 9).contains(&bytes)
        && is_named(accounts.peer(makers[0]))
    {
        accounts.get_mut(changer).effects.standing_bytes -= bytes;
        accounts.get_mut(makers[0]).effects.standing_bytes += bytes;
        makers[1] = makers[0];
    }
}

#[inline]
fn oversized_source(decision: Decision<'_>) -> Option<IpAddr> {
    let longest = is_oversized(decision.bytes().len()).then(|| decision.longest())??;
    is_oversized(longest.attrs.len()).then_some(longest.source)
}

/// What a decision takes besides its bytes: its offset, and its share of the index.
pub(super) const OVERHEAD_BYTES: usize = size_of::<Stored>() + 8;

#[derive(Clone)]
pub(super) struct Store {
    pub(super) accounts: Accounts,
    /// What the decisions of entries take.
    in_force: Weight,
    replaced_bytes: usize,
    /// What all decisions took that have ever been replaced.
    pub(super) turnover_bytes: usize,
    stored: Vec<Stored>,
    /// Who has made each joint decision in force. A table that has never had one keeps this empty.
    makers: Vec<AccountId>,
    vacant: Vec<DecisionId>,
    index: Vec<HashTable<DecisionId>>,
}

impl Default for Store {
    fn default() -> Store {
        Store {
            accounts: Accounts::default(),
            in_force: Weight::default(),
            replaced_bytes: 0,
            turnover_bytes: 0,
            stored: Vec::new(),
            makers: Vec::new(),
            vacant: Vec::new(),
            index: vec![HashTable::new(); PARTS],
        }
    }
}

fn part_and_tag(hash: u64) -> (usize, u32) {
    let tag = hash as u32 & !FLAGS;
    (part_of(tag), tag)
}

#[inline]
fn part_of(tag: u32) -> usize {
    (tag >> (u32::BITS - PARTS.ilog2())) as usize
}

impl Store {
    #[inline]
    pub(super) fn get(&self, id: DecisionId) -> Decision<'_> {
        Decision::from_bytes(&self.stored[id.index()].bytes).expect("the decision is still held")
    }

    /// Reads the ends and the middle of a decision, which seldom spans more than three cache lines.
    #[inline]
    pub(super) fn touch(&self, id: DecisionId) -> u8 {
        let bytes = self.stored.get(id.index()).map_or(&[][..], |it| &it.bytes);
        match *bytes {
            [first, .., last] => first ^ bytes[bytes.len() / 2] ^ last,
            _ => 0,
        }
    }

    /// Prefetches what [`Store::leave`] and [`Store::release`] will read.
    #[inline]
    pub(super) fn prefetch_counts(&self, id: DecisionId) {
        prefetch(&self.stored[id.index()]);
    }

    /// Prefetches what [`Store::leave`] will read of a decision that loses its last entry.
    #[inline]
    pub(super) fn prefetch_joint(&self, id: DecisionId) {
        let stored = &self.stored[id.index()];
        if stored.is_joint() {
            prefetch_slice(&stored.bytes);
            self.makers.get(id.index()).inspect(|it| prefetch(*it));
        }
    }

    /// Prefetches what [`Store::intern`] will most likely read, for [`WARM_RUN`] decisions at most.
    #[inline]
    pub(super) fn prefetch_for<'d>(&self, decisions: impl Iterator<Item = Decision<'d>>) {
        let mut likely = ArrayVec::<_, WARM_RUN>::new();
        for decision in decisions {
            let (part, tag) = part_and_tag(decision.hash());
            likely.extend(likely_value(&self.index[part], spread(tag.into())));
        }
        let stored = || likely.iter().map(|id| &self.stored[id.index()]);
        stored().for_each(prefetch);
        stored().for_each(|it| prefetch_slice(&it.bytes));
    }

    pub(super) fn len(&self) -> usize {
        self.stored.len() - self.vacant.len()
    }

    pub(super) fn find(&self, name: Name) -> Option<DecisionId> {
        let (part, tag) = part_and_tag(name[0]);
        let found = self.index[part].find(spread(tag.into()), |&id| name_of(self.get(id)) == name);
        found.copied()
    }

    /// Finds or stores a decision. The caller must go on to hold it.
    #[inline]
    pub(super) fn intern(&mut self, decision: Decision<'_>) -> DecisionId {
        let (part, tag) = part_and_tag(decision.hash());
        let (index, stored) = (&mut self.index[part], &mut self.stored);
        let hash = spread(tag.into());
        if let Some(&id) = index.find(hash, |id| *stored[id.index()].bytes == *decision.bytes()) {
            return id;
        }
        let id = self.vacant.pop().unwrap_or_else(|| {
            stored.push(Stored::default());
            DecisionId::at(stored.len() - 1)
        });
        if let Some(next) = self.vacant.iter().nth_back(VACANCIES_AHEAD) {
            prefetch(&stored[next.index()]);
        }
        let oversized = oversized_source(decision);
        let best = decision.best().map(|path| path.source);
        let is_joint = decision.ranked_paths().any(|it| Some(it.source) != best);
        let new = Stored {
            bytes: decision.bytes().into(),
            holders: 0,
            entries: 0,
            source: self.accounts.mention(best),
            tag: tag | oversized.map_or(0, |_| OVERSIZED) | if is_joint { JOINT } else { 0 },
        };
        (new.others()).for_each(|(peer, _)| _ = self.accounts.mention(Some(peer)));
        let payer = oversized.map_or(new.source, |peer| self.accounts.mention(Some(peer)));
        self.replaced_bytes += new.weight().bytes;
        self.accounts.get_mut(payer).replaced_bytes += new.weight().bytes;
        stored[id.index()] = new;
        index.insert_unique(hash, id, |id| stored[id.index()].hash());
        id
    }

    #[inline]
    pub(super) fn hold(&mut self, id: DecisionId) {
        self.stored[id.index()].holders += 1;
    }

    /// One holder's part of what a replaced decision takes.
    #[inline]
    pub(super) fn share_bytes(&self, id: DecisionId) -> usize {
        let stored = &self.stored[id.index()];
        usize::from(stored.entries == 0) * stored.weight().bytes / stored.holders as usize
    }

    /// Who is charged for a decision, if it is replaced.
    pub(super) fn payer_if_replaced(&self, id: DecisionId) -> Option<AccountId> {
        let stored = &self.stored[id.index()];
        (stored.entries == 0).then(|| stored.payer(&self.accounts))
    }

    #[inline]
    pub(super) fn source(&self, id: DecisionId) -> AccountId {
        self.stored[id.index()].source
    }

    /// False only if its hash is another.
    #[inline]
    pub(super) fn may_have_hash(&self, id: DecisionId, hash: u64) -> bool {
        self.stored[id.index()].tag & !FLAGS == part_and_tag(hash).1
    }

    /// Counts a route whose newest decision this is from now on.
    #[inline(always)]
    pub(super) fn enter(&mut self, id: DecisionId, key_bytes: usize) {
        let stored = &mut self.stored[id.index()];
        stored.entries += 1;
        let source = self.accounts.get_mut(stored.source);
        source.prefixes += 1;
        source.key_bytes += key_bytes;
        if stored.entries == 1 {
            stored.divide(&mut self.accounts, |account, part, joint_bytes| {
                account.decisions += part;
                account.joint_bytes += joint_bytes;
            });
            let (weight, payer) = (stored.weight(), stored.payer(&self.accounts));
            let payer = self.accounts.get_mut(payer);
            self.in_force += weight;
            self.replaced_bytes -= weight.bytes;
            payer.replaced_bytes -= weight.bytes;
        }
    }

    /// Notes whose doing an entry's change is, while it still counts for both decisions.
    #[inline]
    pub(super) fn note_effects(&mut self, old: Option<DecisionId>, new: Option<DecisionId>) {
        let offsets = [old, new].map(|id| id.map(DecisionId::index));
        let [old, new] = offsets.map(|at| at.map(|at| &self.stored[at]));
        let is_joint = old.is_some_and(Stored::is_joint) || new.is_some_and(Stored::is_joint);
        if let Some((old, new)) = old.zip(new).filter(|(old, new)| old.source != new.source) {
            for (stored, sign) in [(old, -1), (new, 1)] {
                let bytes = ENTRY_BYTES as i64 + i64::from(!is_joint) * stored.unshared_bytes();
                self.accounts.get_mut(stored.source).effects.inherited_bytes += sign * bytes;
            }
        }
        if is_joint {
            self.makers.resize(self.stored.len(), AccountId::default());
            let mut makers = offsets.map(|at| at.map(|at| self.makers[at]).unwrap_or_default());
            note_joint_effects([old, new], &mut makers, &mut self.accounts);
            offsets[1].inspect(|&at| self.makers[at] = makers[1]);
        }
    }

    /// Counts one such route less.
    #[inline(always)]
    pub(super) fn leave(&mut self, id: DecisionId, key_bytes: usize) {
        let stored = &mut self.stored[id.index()];
        stored.entries -= 1;
        let source = self.accounts.get_mut(stored.source);
        source.prefixes -= 1;
        source.key_bytes -= key_bytes;
        if stored.entries > 0 {
            return;
        }
        stored.divide(&mut self.accounts, |account, part, joint_bytes| {
            account.decisions -= part;
            account.joint_bytes -= joint_bytes;
        });
        let (weight, payer) = (stored.weight(), stored.payer(&self.accounts));
        let payer = self.accounts.get_mut(payer);
        self.in_force -= weight;
        self.replaced_bytes += weight.bytes;
        self.turnover_bytes += weight.bytes;
        payer.replaced_bytes += weight.bytes;
    }

    fn free(&mut self, id: DecisionId) {
        let stored = &mut self.stored[id.index()];
        if let Ok(found) =
            self.index[part_of(stored.tag)].find_entry(stored.hash(), |&other| other == id)
        {
            found.remove();
        }
        let payer = stored.payer(&self.accounts);
        self.replaced_bytes -= stored.weight().bytes;
        self.accounts.get_mut(payer).replaced_bytes -= stored.weight().bytes;
        self.accounts.forget_mention(stored.source);
        if stored.is_oversized() {
            self.accounts.forget_mention(payer);
        }
        for (peer, _) in stored.others() {
            self.accounts.forget_mention(self.accounts.find(Some(peer)));
        }
        stored.bytes = Box::default();
    }

    /// Ends some holds, [`WARM_RUN`] at most. Each loop reads ahead for the next.
    pub(super) fn release(&mut self, ids: impl Iterator<Item = DecisionId> + Clone) {
        ids.clone().for_each(|id| self.prefetch_counts(id));
        let is_last = |id: &DecisionId| {
            let holders = &mut self.stored[id.index()].holders;
            *holders -= 1;
            *holders == 0
        };
        let first = self.vacant.len();
        self.vacant.extend(ids.filter(is_last));
        for id in &self.vacant[first..] {
            let stored = &self.stored[id.index()];
            prefetch_slice(
                &stored.bytes[..if stored.is_joint() {
                    stored.bytes.len()
                } else {
                    1
                }],
            );
            likely_value(&self.index[part_of(stored.tag)], stored.hash());
        }
        for at in first..self.vacant.len() {
            self.free(self.vacant[at]);
        }
    }

    pub(super) fn is_sparse(&self) -> bool {
        self.vacant.len() > SPARE_VACANCIES.max(2 * self.len())
    }

    /// Moves the last decisions into the vacant offsets, and gives back the rest of the memory.
    /// Returns a function from an old id to the new.
    pub(super) fn pack(&mut self) -> impl Fn(DecisionId) -> DecisionId + use<> {
        let len = self.len();
        let vacant = std::mem::take(&mut self.vacant).into_iter();
        let mut gaps = vacant.filter(|id| id.index() < len);
        let mut moves = Vec::with_capacity(self.stored.len() - len);
        for from in len..self.stored.len() {
            let to = (self.stored[from].holders > 0).then(|| gaps.next());
            moves.push(to.flatten());
            if let Some(to) = to.flatten() {
                self.stored.swap(from, to.index());
                if from < self.makers.len() {
                    self.makers.swap(from, to.index());
                }
            }
        }
        self.stored.truncate(len);
        self.stored.shrink_to_fit();
        self.makers.truncate(len);
        self.makers.shrink_to_fit();
        let moved = move |id: DecisionId| {
            let past_end = id.index().checked_sub(len);
            past_end.and_then(|at| moves[at]).unwrap_or(id)
        };
        for part in &mut self.index {
            part.iter_mut().for_each(|id| *id = moved(*id));
            part.shrink_to_fit(|id| self.stored[id.index()].hash());
        }
        moved
    }

    /// What the decisions of entries take, with the offsets that are vacant.
    pub(super) fn weight(&self) -> Weight {
        self.in_force + Weight::ordinary(self.vacant.len() * OVERHEAD_BYTES)
    }

    pub(super) fn replaced_bytes(&self) -> usize {
        self.replaced_bytes
    }
}
