//! Counting by length fields. `services` holds the count of each family's samples against the decoder's.

use proptest::prelude::*;

use super::*;

fn family(updates: u64, announcements: u64, withdrawals: u64) -> FamilyCounts {
    FamilyCounts {
        updates,
        announcements,
        withdrawals,
    }
}

#[test]
fn each_family_of_an_update_is_counted_once_its_message_is_whole() {
    let unreach = "800f0e 000201 00000001 00 00000002 08 20";
    let mixed = update("08 0a", &[unreach, ORIGIN, AS_PATH], "18 c00002 00");
    let stream = [KEEPALIVE, &mixed, &end_of_rib(Family::Ipv4)].concat();
    let path_ids = Some(Families::from_iter([Family::Ipv6]));
    for cut in 0..=stream.len() {
        let mut counts = Counts::default();
        let mut end = counts.add_messages(&stream[..cut], None);
        assert!(end <= KEEPALIVE.len());
        end += counts.add_messages(&stream[end..cut], path_ids);
        end += counts.add_messages(&stream[end..], path_ids);
        assert_eq!((end, counts.messages), (stream.len(), [0, 2, 0, 1, 0]));
        let due = [
            (Family::Ipv4, family(2, 2, 1)),
            (Family::Ipv6, family(1, 0, 2)),
        ];
        assert_eq!(counts.families, due);
    }
}

proptest! {
    #[test]
    fn any_routes_are_counted_without_a_panic(
        family in prop::sample::select(&Family::ALL[..]),
        code in 14..16_u8,
        rest in prop::collection::vec(prop_oneof![0..4_u8, any::<u8>()], 0..200),
        has_path_ids: bool,
    ) {
        let value = String::from_iter(family.numbers().iter().chain(&rest).map(|it| format!("{it:02x}")));
        let message = update("", &[&format!("80{code:02x}{:02x} {value}", 3 + rest.len())], &value);
        let path_ids = if has_path_ids { Families::ALL } else { Families::NONE };
        let mut counts = Counts::default();
        prop_assert_eq!(counts.add_messages(&message, Some(path_ids)), message.len());
        prop_assert!(counts.changes() <= message.len() as u64);
    }
}
