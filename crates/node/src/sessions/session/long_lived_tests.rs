//! A helper's part in RFC 8538 and RFC 9494, on an owner and its standby.

use bgp::{
    Attributes, ByFamily, Cease, Families, GracefulRestart, LongLived, NO_LLGR, Notification,
};

use super::stale_tests::{Pair, announcement, path};
use super::tests::dialect;
use crate::sessions::journal::Phase;

const RESTART_TIME_S: u16 = 3;
const STALE_TIME_S: u32 = 7200;

fn pair(notification: bool) -> Pair {
    pair_with(notification, STALE_TIME_S)
}

/// The peer has two paths, and the second has NO_LLGR.
fn pair_with(notification: bool, stale_time_s: u32) -> Pair {
    let mut pair = Pair::new();
    for replica in [&mut pair.owner.replica, &mut pair.standby] {
        if let Phase::Established(agreed) = &mut replica.phase {
            agreed.graceful_restart = Some(GracefulRestart {
                notification,
                restart_time: RESTART_TIME_S,
                families: Families::ALL,
                long_lived: Some(LongLived {
                    stale_time: ByFamily::all(stale_time_s),
                    forwarding: Families::ALL,
                }),
                ..GracefulRestart::default()
            });
        }
    }
    let mut pair = pair.swap();
    let (mut input, mut attrs) = (announcement(1), Attributes::new([10, 0, 0, 1].into()));
    attrs.communities.push(NO_LLGR);
    bgp::write_announcements(&mut input, &attrs.to_bytes(), &path(2), &dialect()).unwrap();
    pair.receive(input);
    pair
}

impl Pair {
    fn wait(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.owner.reader.stale.count_second(&mut self.owner.fsm);
            self.commit();
        }
    }

    /// The shards' paths, each with whether it has LLGR_STALE.
    fn paths(&mut self) -> Vec<(u32, bool)> {
        self.sweep();
        self.deliver();
        let paths = self
            .shards
            .explain(path(0)[0].prefix, config::LocationId::OWN);
        let describe =
            |it: rib::Explained| (it.path_id, Attributes::parse(&it.attrs).unwrap().is_stale());
        paths.into_iter().map(describe).collect()
    }

    fn last_words(&mut self) -> Vec<u8> {
        self.commit();
        self.standby.unacked().last().unwrap().bytes().to_vec()
    }
}

#[test]
fn routes_get_their_mark_after_the_restart_time_and_no_takeover_moves_their_end() {
    let mut pair = pair(false);
    assert!(pair.owner.fsm.begin_restart(""));
    pair.commit();
    pair.receive(Vec::new());
    pair.wait(u32::from(RESTART_TIME_S) - 1);
    assert_eq!(pair.paths(), [(1, false), (2, false)]);
    pair.begin_checkpoint();
    pair.owner.end_checkpoint();
    pair.wait(1);
    // The owner dies with the marked routes still in its feed.
    pair.sweep();
    for _ in 0..8 {
        pair = pair.swap();
        assert_eq!(pair.paths(), [(1, true)]);
        assert_eq!(pair.owner.replica.routes.live_len(), 1, "bug 944");
        assert!(pair.owner.fsm.is_restarting());
        pair.wait(STALE_TIME_S / 8);
    }
    assert!(pair.owner.fsm.has_ended());
}

#[test]
fn a_notification_keeps_routes_only_with_the_n_bit_and_never_as_a_hard_reset() {
    let cease = Notification::cease(Cease::Reset);
    for (has_bit, message, are_kept) in [
        (true, cease.clone(), true),
        (true, cease.as_hard_reset(), false),
        (false, cease, false),
    ] {
        let mut pair = pair(has_bit);
        pair.receive(message.encode());
        pair.commit();
        // The successor parses it again.
        assert_eq!(pair.swap().owner.fsm.is_restarting(), are_kept, "{message}");
    }
}

#[test]
fn we_send_a_hard_reset_unless_the_peer_only_seems_dead() {
    let (cease, expiry) = (
        Notification::shutdown("bye"),
        Notification::hold_timer_expired(),
    );
    for has_bit in [false, true] {
        let mut ended = pair(has_bit);
        ended.owner.fsm.notify(&cease, None);
        let expected = if has_bit {
            cease.as_hard_reset()
        } else {
            cease.clone()
        };
        assert_eq!(ended.last_words(), expected.encode());
        assert!(ended.owner.fsm.has_ended());

        let mut silent = pair_with(has_bit, 0);
        silent.owner.fsm.notify_gracefully(&expiry);
        assert_eq!(silent.last_words(), expiry.encode());
        assert_eq!(silent.owner.fsm.is_restarting(), has_bit);
    }
}

/// Bug 1345.
#[test]
fn a_peer_with_llgr_and_no_n_bit_keeps_its_routes_at_hold_expiry_and_is_sent_nothing() {
    let mut pair = pair(false);
    pair.commit();
    let written = pair.standby.written;
    (pair.owner.fsm).notify_gracefully(&Notification::hold_timer_expired());
    pair.commit();
    let mut pair = pair.swap();
    assert!(pair.owner.fsm.is_restarting() && pair.standby.written <= written);
    assert_eq!(pair.paths(), [(1, false), (2, false)]);
}

/// Bug 612.
#[test]
fn a_change_after_which_the_mark_counts_for_nothing_ends_the_sessions_that_agreed_on_it() {
    let config = config::Config::parse(super::tests::CONFIG).unwrap();
    for has_agreed in [false, true] {
        let mut pair = pair(false);
        for replica in [&mut pair.owner.replica, &mut pair.standby] {
            if let Phase::Established(agreed) = &mut replica.phase {
                agreed.dialect.takes_stale = has_agreed;
                replica.origin.open.capabilities.graceful_restart = agreed.graceful_restart;
            }
        }
        let mut session = pair.swap().owner;
        let is_listed = (config.why_unfit(session.address(), &session.conduct())).is_some();
        session.handle_config(&config);
        assert_eq!([is_listed, session.fsm.has_ended()], [has_agreed; 2]);
    }
}
