//! The cluster's earlier configurations, for a session whose cursor names an update group that this node
//! has never had. They are parsed away from the worker, only when one asks, and are soon let go.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

use cluster::Map;
use config::Config;
use rib::Lineage;

use crate::view::View;

/// After this, sessions go on without them, and are sent their tables again.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// The sessions of one takeover all ask within this.
const KEPT_FOR: Duration = Duration::from_secs(5);

/// Begins to read the history of a map, whose own configuration is given, within so many bytes of memory.
pub type ReadEarlier = fn(Arc<Map>, Arc<Config>, usize) -> Receiver<Lineage>;

#[derive(Default)]
pub(crate) struct Earlier {
    pub(crate) reader: Option<ReadEarlier>,
    /// There is never more than one.
    reading: Option<Receiver<Lineage>>,
    /// The version of the configuration whose history was last asked for, and when it was asked for or came.
    asked: Option<(u64, Instant)>,
    lineage: Lineage,
}

impl Earlier {
    pub(super) fn tick(&mut self, now: Instant) {
        match self.reading.as_ref().map(Receiver::try_recv) {
            Some(Err(TryRecvError::Empty)) => {}
            Some(read) => {
                (self.lineage, self.reading) = (read.unwrap_or_default(), None);
                self.asked = self.asked.map(|(version, _)| (version, now));
            }
            None if self.asked.is_some_and(|(_, at)| now < at + KEPT_FOR) => {}
            None => (self.lineage, self.asked) = (Vec::new(), None),
        }
    }

    /// None while they are worth waiting for.
    pub(super) fn get(
        &mut self,
        view: &View,
        resident_bytes: usize,
        now: Instant,
    ) -> Option<&Lineage> {
        let version = view.map.settings_version;
        if let Some(read) = self.reader
            && self.reading.is_none()
            && self.asked.is_none_or(|(asked, _)| asked != version)
        {
            let most_bytes = view.budget.left_at(resident_bytes);
            self.reading = Some(read(view.map.clone(), view.config.clone(), most_bytes));
            (self.lineage, self.asked) = (Vec::new(), Some((version, now)));
        }
        let is_timely = self.asked.is_some_and(|(_, at)| now < at + LONGEST_WAIT);
        (self.reading.is_none() || !is_timely).then_some(&self.lineage)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;
    use crate::sessions::session::tests::CONFIG;

    #[test]
    fn they_are_awaited_and_kept_only_for_a_while() {
        let (view, now) = (View::lone(Config::parse(CONFIG).unwrap()), Instant::now());
        let mut earlier = Earlier {
            reader: Some(|_, _, _| channel().1),
            ..Earlier::default()
        };
        assert!(earlier.get(&view, 0, now).is_none());
        let (sender, receiver) = channel();
        earlier.reading = Some(receiver);
        let mut count_after = |time| {
            earlier.tick(now + time);
            earlier.get(&view, 0, now + time).map(Vec::len)
        };
        assert_eq!(count_after(LONGEST_WAIT / 2), None);
        assert_eq!(count_after(LONGEST_WAIT), Some(0));
        let lineage = vec![(view.policy_version(), view.config.clone())];
        sender.send(lineage).unwrap();
        assert_eq!(count_after(KEPT_FOR), Some(1));
        assert_eq!(count_after(2 * KEPT_FOR), None);
        assert_eq!(Arc::strong_count(&view.config), 1);
        // That reader has died.
        assert_eq!(count_after(2 * KEPT_FOR), Some(0));
    }
}
