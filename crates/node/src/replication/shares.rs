//! How the kinds of traffic on one link divide its credit: of those that wait, the one that has sent least goes next.
//!
//! So passes and commits keep their part however many slots are being copied, and a copy keeps its own.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Traffic {
    Passes,
    /// Orders that a commit waits for.
    Commits,
    /// Chunks that offers wait for.
    Chunks,
    /// Orders for a joiner that no commit waits for yet.
    Copies,
}

impl Traffic {
    pub(super) const ALL: [Traffic; 4] = [
        Traffic::Passes,
        Traffic::Commits,
        Traffic::Chunks,
        Traffic::Copies,
    ];

    /// What each of its bytes counts for. All prompt clients wait for passes, and for the commits of input.
    fn cost(self) -> u64 {
        match self {
            Traffic::Passes | Traffic::Commits => 1,
            Traffic::Chunks | Traffic::Copies => 2,
        }
    }
}

#[derive(Default)]
pub(super) struct Shares {
    spent: [u64; Traffic::ALL.len()],
}

impl Shares {
    pub(super) fn next(&mut self, is_waiting: impl Fn(Traffic) -> bool) -> Option<Traffic> {
        let waiting = Traffic::ALL.into_iter().filter(|&kind| is_waiting(kind));
        let next = waiting.min_by_key(|&kind| self.spent[kind as usize])?;
        // Idleness earns nothing.
        let least = self.spent[next as usize];
        self.spent = self.spent.map(|spent| spent.max(least));
        Some(next)
    }

    pub(super) fn charge(&mut self, kind: Traffic, bytes: usize) {
        self.spent[kind as usize] += kind.cost() * bytes as u64;
    }
}

#[test]
fn each_kind_has_its_part_whatever_the_size_of_its_messages_and_however_long_it_was_idle() {
    let (mut shares, mut sent) = (Shares::default(), [0; 4]);
    shares.charge(Traffic::Copies, 1 << 30);
    shares.next(|kind| kind == Traffic::Copies);
    while sent.iter().sum::<usize>() < 6 << 20 {
        let kind = shares.next(|_| true).unwrap();
        let bytes = [4096, 64, 16384, 16384][kind as usize];
        shares.charge(kind, bytes);
        sent[kind as usize] += bytes;
    }
    assert_eq!(sent.map(|bytes| (bytes + (32 << 10)) >> 20), [2, 2, 1, 1]);
}
