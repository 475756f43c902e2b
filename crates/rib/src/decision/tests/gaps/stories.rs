//! Histories that once left a gap, step by step.

use super::*;

/// The first source has the best path, and withdraws it after `before`. The shard hears of that first,
/// and a barrier begins, which that source's node answers at once. Then come `during`, and all the rest.
fn story(paths: &[Step], before: &[Step], during: &[Step], is_eager: bool) -> Result<(), Failure> {
    let mut steps = [&[Send(0, Plain(0, 0, 0))], paths, &[Settle], before].concat();
    steps.extend([Send(0, Withdraw(0, 0)), Flush(0), Decide(100), Commit]);
    steps.extend(
        [Pull(0), Report, Ask, Hear(0), Flush(0)]
            .iter()
            .chain(during),
    );
    (1..SOURCES).for_each(|at| steps.extend([Hear(at), Flush(at)]));
    (0..4).for_each(|_| steps.extend([Decide(100), Commit, Pull(0)]));
    let kind = Kind {
        is_eager,
        ..Kind::default()
    };
    run(kind, &steps).map(|_| ())
}

const RETURNS: Step = Send(0, Plain(0, 0, 0));

#[test]
fn an_announcement_is_not_erased_between_a_barriers_end_and_its_turn() {
    let mut during = vec![Hear(1), Hear(2), Hear(3), Flush(1), Flush(3), RETURNS];
    during.push(Send(2, Withdraw(0, 0)));
    let (paths, before) = ([Send(1, Hidden(0, 0, 2))], [Send(2, Plain(0, 0, 1))]);
    assert_eq!(story(&paths, &before, &during, false), Ok(()));
}

#[test]
fn a_path_that_goes_while_it_is_outranked_counts() {
    let paths = [Send(1, Hidden(0, 0, 1)), Send(2, Plain(0, 0, 2))];
    let during = [RETURNS, Send(2, Withdraw(0, 0)), Flush(2)];
    let before = [Send(1, Withdraw(0, 0))];
    assert_eq!(story(&paths, &before, &during, false), Ok(()));
}

#[test]
fn a_hidden_announcement_does_not_erase_a_plain_one() {
    let before = [Send(1, Hidden(0, 0, 1)), Send(1, Plain(0, 0, 1))];
    let during = [RETURNS, Send(1, Hidden(0, 0, 1))];
    let paths = [Send(1, Hidden(0, 0, 2))];
    assert_eq!(story(&paths, &before, &during, false), Ok(()));
}

#[test]
fn a_report_waits_for_a_replacement_and_a_withdrawal() {
    let paths = [Send(1, Hidden(0, 0, 1)), Send(2, Plain(0, 0, 2))];
    let before = [Hidden(0, 0, 1), Hidden(0, 0, 1), Withdraw(0, 0)].map(|it| Send(1, it));
    let mut during = Vec::from_iter((1..SOURCES).flat_map(|at| [Hear(at), Flush(at)]));
    during.push(Decide(0));
    assert_eq!(story(&paths, &before, &during, false), Ok(()));
}

/// One hidden path goes and another comes, but the shard hears of the second first. Each change is
/// decided in its turn, and each decision is hidden. The plain path in between is in none of them.
#[test]
fn two_hidden_paths_that_cross_on_their_way_hide_nothing() {
    let paths = [Send(1, Hidden(0, 0, 1)), Send(3, Plain(0, 0, 3))];
    let during = [RETURNS, Send(2, Hidden(0, 0, 2)), Flush(2)];
    let before = [Send(1, Withdraw(0, 0))];
    assert_eq!(story(&paths, &before, &during, true), Ok(()));
}
