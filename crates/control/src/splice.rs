//! The difference between two texts, as one stretch that is replaced.

use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Splice {
    /// So many bytes stay at the beginning, and so many at the end.
    kept: [usize; 2],
    middle: String,
}

impl Splice {
    pub(crate) fn between(from: &str, to: &str) -> Splice {
        let is_same = |(a, b): &(u8, u8)| a == b;
        let head = to.floor_char_boundary(from.bytes().zip(to.bytes()).take_while(is_same).count());
        let (from, to) = (&from[head..], &to[head..]);
        let from_end = from.bytes().rev().zip(to.bytes().rev());
        let end = to.ceil_char_boundary(to.len() - from_end.take_while(is_same).count());
        Splice {
            kept: [head, to.len() - end],
            middle: to[..end].to_owned(),
        }
    }

    /// None if it was made for another text.
    pub(crate) fn apply(&self, from: &str) -> Option<String> {
        let (head, rest) = from.split_at_checked(self.kept[0])?;
        let tail = rest.get(rest.len().checked_sub(self.kept[1])?..)?;
        Some([head, &self.middle, tail].concat())
    }
}

#[test]
fn it_makes_one_text_from_any_other() {
    // These letters share their first byte, or their last.
    let texts = ["", "a", "aa", "aba", "é", "è", "©", "aéa", "aèa", "a©a"];
    for (from, to) in texts.iter().flat_map(|a| texts.iter().map(move |b| (a, b))) {
        assert_eq!(Splice::between(from, to).apply(from).as_deref(), Some(*to));
    }
}
