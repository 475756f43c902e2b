use super::*;

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);

fn set(mesh: &mut Mesh, version: u64, tenure_of_b: u64) -> Vec<NodeId> {
    let tenures = [(A, Tenure(1)), (B, Tenure(tenure_of_b))];
    mesh.set_tenures(7, MapVersion(version), &tenures.into())
}

fn pair() -> (Mesh, Mesh) {
    let [mut a, mut b] = [A, B].map(|me| Mesh::new(me, Duration::ZERO));
    set(&mut a, 2, 2);
    set(&mut b, 2, 2);
    (a, b)
}

/// Carries over what `from` has sent, and returns what `to` gets of it.
fn carry(from: &mut Mesh, to: &mut Mesh) -> Vec<u32> {
    let now = Instant::now();
    from.flush(now);
    while let Some((_, frame)) = from.poll_frame() {
        to.handle_frame(from.me, frame);
    }
    let deliveries = std::iter::from_fn(|| to.receive(now));
    let bodies: Vec<Bytes> = deliveries.map(|delivery| delivery.body).collect();
    bodies.iter().flat_map(|body| messages(body)).collect()
}

#[test]
fn a_broken_connection_neither_loses_nor_repeats() {
    let (mut a, mut b) = pair();
    a.send(B, &1u32);
    assert_eq!(carry(&mut a, &mut b), [1]);
    a.send(B, &2u32);
    a.flush(Instant::now());
    a.poll_frame().expect("the frame that gets lost");
    a.send(B, &3u32);
    assert!(carry(&mut a, &mut b).is_empty());
    a.handle_link_up(B);
    assert_eq!(carry(&mut a, &mut b), [2, 3]);
}

#[test]
fn an_acknowledgement_waits_for_the_map_that_it_was_given_under() {
    let (mut a, mut b) = pair();
    let frame = a.send(B, &1u32);
    set(&mut b, 3, 2);
    assert_eq!(carry(&mut a, &mut b), [1]);
    carry(&mut b, &mut a);
    assert!(a.acked(B) < frame);
    set(&mut a, 3, 2);
    carry(&mut b, &mut a);
    assert_eq!(a.acked(B), frame);
}

#[test]
fn a_new_tenure_gets_nothing_meant_for_the_old_one() {
    let (mut a, mut b) = pair();
    a.send(B, &1u32);
    let mark = a.mark();
    set(&mut b, 5, 5);
    assert!(carry(&mut a, &mut b).is_empty());
    assert!(!a.reached(&mark));
    assert_eq!(set(&mut a, 5, 5), [B]);
    assert!(a.reached(&mark));
    a.send(B, &2u32);
    assert_eq!(carry(&mut a, &mut b), [2]);
}

#[test]
fn a_mark_does_not_outlive_our_own_tenure() {
    let (_, mut b) = pair();
    b.send(A, &1u32);
    let mark = b.mark();
    assert!(!b.reached(&mark));
    set(&mut b, 5, 5);
    assert!(b.reached(&mark));
}

#[test]
fn what_another_stage_wrote_leaves_under_its_own_map_and_for_the_same_tenure() {
    let (mut a, mut b) = pair();
    set(&mut a, 3, 2);
    a.forward(B, &1u32, MapVersion(2));
    a.send(B, &2u32);
    assert_eq!(carry(&mut a, &mut b), [1]);
    set(&mut a, 5, 5);
    set(&mut b, 5, 5);
    a.forward(B, &3u32, MapVersion(3));
    a.forward(B, &4u32, MapVersion(5));
    assert_eq!(carry(&mut a, &mut b), [4]);
}

/// `b` takes seconds over one frame of `a`'s, and has frames of its own in flight meanwhile.
#[test]
fn a_node_that_is_busy_with_a_frame_is_no_faulty_link_from_either_end() {
    let ((mut a, mut b), mut now) = (pair(), Instant::now());
    let mut step = |is_cut: bool| {
        now += Duration::from_millis(20);
        a.send(B, &1u32);
        a.flush(now);
        while let Some((_, frame)) = a.poll_frame() {
            b.handle_frame(A, frame);
        }
        let delivery = b.receive(now).expect("the first frame");
        b.put_back(&delivery, messages::<u32>(&delivery.body));
        b.note_busy(now);
        b.send(A, &2u32);
        b.flush(now);
        while let Some((_, frame)) = b.poll_frame().filter(|_| !is_cut) {
            a.handle_frame(B, frame);
        }
        while a.receive(now).is_some() {}
        assert_eq!(a.acked(B), 0);
        (a.overdue(now).count(), b.overdue(now).count())
    };
    (0..200).for_each(|_| assert_eq!(step(false), (0, 0)));
    assert_eq!((0..60).map(|_| step(true).0).max(), Some(1));
}

#[test]
fn a_channel_that_is_held_back_has_less_in_flight_and_still_delivers_all() {
    for (limit, at_once) in [(None, 8), (Some(FRAME_BYTES), 1), (Some(0), 1)] {
        let (mut a, mut b) = pair();
        a.hold_back(|_| limit);
        (0..16 * 2048).for_each(|_| _ = a.send(B, &(1u32 << 21)));
        let mut arrived = 0;
        while arrived < 16 * 2048 {
            let count = carry(&mut a, &mut b).len();
            assert!(count > 0, "{limit:?}");
            if arrived == 0 {
                assert_eq!(count.div_ceil(2048), at_once, "{limit:?}");
            }
            arrived += count;
            carry(&mut b, &mut a);
        }
    }
}
