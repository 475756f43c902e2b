//! Each way for a session to end, with the records that it must propose.

use bgp::{Cease, Families, GracefulRestart, Notification};

use super::tests::taken_over;
use super::*;
use crate::sessions::journal::Phase;

type Step = fn(&mut Fsm, &mut Replica);

const RESET: Step = |fsm, replica| fsm.handle_reset(replica);
const CEASE: Step = |fsm, _| fsm.notify(&Notification::cease(Cease::Collision), None);
const TIME_OUT: Step =
    |fsm, replica| fsm.notify_after_input(Notification::send_hold_timer_expired(), replica);
const RECEIVE: Step = |_, replica| replica.apply(Record::Input(bgp::KEEPALIVE.into()));
const PARSE: Step = |fsm, replica| {
    replica.parsed = replica.input.end();
    fsm.end_if_parsed(replica);
};
const ESTABLISH: Step = |fsm, _| fsm.establish();
const RESTART: Step = |fsm, _| assert!(fsm.begin_restart(""));
const ACCEPT_OPEN: Step = |fsm, replica| fsm.confirm(replica.phase.agreement().unwrap().clone());

fn proposed(phase: fn(Agreement) -> Phase, is_graceful: bool, steps: &[Step]) -> String {
    let mut replica = taken_over(Vec::new(), Instant::now()).replica;
    let mut agreed = replica.phase.agreement().unwrap().clone();
    agreed.graceful_restart = is_graceful.then_some(GracefulRestart {
        families: Families::ALL,
        restart_time: 5,
        ..GracefulRestart::default()
    });
    replica.phase = phase(agreed);
    let (mut fsm, mut batch) = (Fsm::after(&replica), Vec::new());
    steps.iter().for_each(|step| step(&mut fsm, &mut replica));
    fsm.drain(replica.id, &mut batch, usize::MAX);
    let names = batch.iter().map(|(_, record)| match record {
        Record::Output { .. } => "message",
        Record::Closed => "closed",
        Record::PeerReset => "reset",
        Record::PeerFin => "fin",
        Record::Parting(_) => "parting",
        Record::Phase(phase) if phase.is_closing() => "closing",
        Record::Phase(phase) if phase.is_restarting() => "restarting",
        Record::Phase(phase) if phase.established().is_some() => "established",
        _ => "other",
    });
    Vec::from_iter(names).join(" ")
}

#[test]
fn an_established_session_ends_once_and_only_after_its_acknowledged_input() {
    let cases: [(&[Step], &str); 10] = [
        (&[CEASE], "parting message closing"),
        (
            &[CEASE, CEASE, TIME_OUT, ACCEPT_OPEN],
            "parting message closing",
        ),
        (&[CEASE, RESET], "parting message closing closed"),
        (&[RESET, RESET, CEASE], "closing closed"),
        (&[TIME_OUT], "parting message closing"),
        (&[RECEIVE, RESET], "reset"),
        (&[RECEIVE, RESET, PARSE], "reset closing closed"),
        (&[RECEIVE, TIME_OUT], ""),
        (&[RECEIVE, TIME_OUT, PARSE], "parting message closing"),
        (&[RECEIVE, TIME_OUT, RESET, PARSE], "reset closing closed"),
    ];
    for (number, (steps, expected)) in cases.into_iter().enumerate() {
        assert_eq!(
            proposed(Phase::Established, false, steps),
            expected,
            "{number}"
        );
    }
}

#[test]
fn a_restarting_session_sends_nothing_and_waits_for_no_fin() {
    let cases: [(&[Step], &str); 4] = [
        (&[RESET, RESET], "restarting"),
        (&[RESET, CEASE], "restarting closing closed"),
        (&[RECEIVE, TIME_OUT, RESET], "restarting"),
        (
            &[RECEIVE, TIME_OUT, RESET, PARSE],
            "restarting closing closed",
        ),
    ];
    for (number, (steps, expected)) in cases.into_iter().enumerate() {
        assert_eq!(
            proposed(Phase::Established, true, steps),
            expected,
            "{number}"
        );
    }
}

/// The peer's KEEPALIVE, its FIN and its reset all came before we had parsed the first.
#[test]
fn a_reset_that_was_put_off_does_not_end_the_restart_that_a_fin_has_begun() {
    let steps = [RECEIVE, RESET, ESTABLISH, RESTART, PARSE];
    assert_eq!(
        proposed(Phase::OpenConfirm, true, &steps),
        "reset established restarting"
    );
}

#[test]
fn neither_a_reset_nor_a_fin_ends_a_session_before_its_hold_is_over() {
    const HOLD: Step = |fsm, _| fsm.is_held = true;
    const RELEASE: Step = |fsm, _| fsm.is_held = false;
    const FIN: Step = |fsm, _| fsm.propose(Record::PeerFin);
    const SEAL: Step = |fsm, replica| fsm.drain(replica.id, &mut Vec::new(), usize::MAX);
    let cases: [(&[Step], &str); 5] = [
        (&[HOLD, RESET, PARSE], "reset"),
        (
            &[HOLD, RESET, PARSE, RELEASE, PARSE],
            "reset closing closed",
        ),
        (&[HOLD, FIN], ""),
        (&[HOLD, FIN, SEAL, SEAL, RELEASE], "fin"),
        (&[HOLD, CEASE], "parting message closing"),
    ];
    for (number, (steps, expected)) in cases.into_iter().enumerate() {
        assert_eq!(
            proposed(Phase::Established, false, steps),
            expected,
            "{number}"
        );
    }
}
