//! The size of UPDATEs that have yet to be written, for callers that bound their work in bytes (I10).

use crate::{Dialect, Family, Format, HEADER_LEN, Route};

/// The most that an UPDATE of withdrawals holds besides them.
const WITHDRAWAL_OVERHEAD: usize = HEADER_LEN + 11;
const PATH_ID_LEN: usize = 4;

/// Counts the bytes that one list of routes will take, where each UPDATE repeats the attributes.
/// The count errs on the high side.
#[derive(Clone, Copy, Debug)]
pub struct UpdateSizer {
    /// The most that an UPDATE holds besides its routes.
    overhead: u16,
    /// The length of the last UPDATE, and the packing class of its routes.
    len: u16,
    class: Option<u8>,
}

impl UpdateSizer {
    /// For announcements whose attributes leave this [room](Route::room).
    #[inline]
    pub fn of_announcements(room: usize, dialect: &Dialect) -> UpdateSizer {
        UpdateSizer::new(dialect.max_message - room)
    }

    /// For announcements with a canonical attribute set, or for withdrawals if there is none.
    pub fn of<F: Format>(family: Family, attrs: Option<&[u8]>, dialect: &Dialect) -> UpdateSizer {
        attrs.map_or(UpdateSizer::of_withdrawals(), |attrs| {
            UpdateSizer::of_announcements(Route::<F>::room(family, attrs, dialect), dialect)
        })
    }

    /// For withdrawals.
    #[inline]
    pub fn of_withdrawals() -> UpdateSizer {
        UpdateSizer::new(WITHDRAWAL_OVERHEAD)
    }

    #[inline]
    fn new(overhead: usize) -> UpdateSizer {
        UpdateSizer {
            overhead: overhead as u16,
            len: 0,
            class: None,
        }
    }

    /// Counts one more route. Returns the bytes that it adds, and whether it begins an UPDATE.
    #[inline]
    pub fn add<F: Format>(&mut self, route: &Route<F>, dialect: &Dialect) -> (usize, bool) {
        let (family, overhead) = (F::family(&route.key), usize::from(self.overhead));
        let (nlri_len, class) = (route.wire_len(), Some(F::packing_class(&route.key)));
        let len = nlri_len + PATH_ID_LEN * usize::from(dialect.add_path_out.contains(family));
        // One byte decides between one route to an UPDATE and thousands. So only a route that needs
        // an extended message even with the shortest attribute header and no path id is given its room.
        let limit = dialect.fill_limit(overhead - 1 + nlri_len);
        let longer = usize::from(self.len) + len;
        if longer <= limit && class == self.class && !family.is_sent_singly() {
            self.len = longer as u16;
            return (len, false);
        }
        (self.len, self.class) = ((overhead + len).min(limit) as u16, class);
        (overhead + len, true)
    }
}
