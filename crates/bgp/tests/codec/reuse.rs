//! A thread's sessions share a decoder and a parsed set. Whatever those have met before, they must
//! give what fresh ones give.

use std::collections::BTreeSet;

use super::*;

/// A linear congruential generator, so that every run has the same inputs.
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = (self.0.wrapping_mul(6_364_136_223_846_793_005)).wrapping_add(1);
        (self.0 >> 33) as usize % bound
    }

    fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == 0
    }

    fn dialect(&mut self) -> Dialect {
        let mut families = |one_in, rare, usual| if self.one_in(one_in) { rare } else { usual };
        Dialect {
            families: families(8, Families::only(Family::Ipv6), Families::ALL),
            add_path_in: families(16, Families::ALL, Families::NONE),
            four_byte_as: self.one_in(2),
            external: self.one_in(2),
            max_message: MAX_EXTENDED_MESSAGE,
            ..INTERNAL
        }
    }

    /// Changes one byte behind the first `spared`, now and then.
    fn damage(&mut self, bytes: &mut [u8], spared: usize) {
        if self.one_in(3) {
            bytes[spared + self.below(bytes.len() - spared)] = self.below(256) as u8;
        }
    }

    fn update(&mut self, dialect: &Dialect, others: &[String], too_long: &str) -> Vec<u8> {
        let path = match dialect.four_byte_as {
            true => AS_PATH,
            false if self.one_in(16) => too_long,
            false => "400206 0202 fbf4 5ba0",
        };
        let mut attributes = vec![ORIGIN, path, NEXT_HOP];
        attributes.retain(|_| !self.one_in(16));
        for _ in 0..self.below(6) {
            let other = &others[self.below(others.len())];
            attributes.insert(self.below(attributes.len() + 1), other);
        }
        let [withdrawn, nlri] = ["10 0a09", NLRI].map(|it| if self.one_in(3) { "" } else { it });
        let mut message = update(withdrawn, &attributes, nlri);
        self.damage(&mut message, HEADER_LEN);
        message
    }
}

/// Optional attributes, sound and not, of every kind that the decoder treats in a way of its own.
fn others() -> Vec<String> {
    let large = "00000001 00000002 00000003";
    [
        &format!("800e18 000201 10 {IPV6_NEXT_HOP} 00 10 2001"),
        &format!("800e15 000201 10 {IPV6_NEXT_HOP} 00"),
        "800e20 000180 0c 00000000 00000000 c0000201 00 70 000641 0000fde8 00000001 0a0102",
        "800e0b 000101 04 c0000202 00 08 0b",
        "800f06 000201 10 2002",
        "800f03 000201",
        "800404 00000005",
        "400504 00000064",
        "c00706 5ba0 0a000001",
        "e00804 fbf40001",
        "800904 0a000001",
        "800a04 0a000002",
        "c01008 0002fde8 00000001",
        "c01106 0201 00010000",
        "c01208 00010000 0a000001",
        "c0170c 0001 0008 0606 00000000 0000",
        "801a0b 01000b 0000000000000001",
        &format!("c02018 {large} {large}"),
        "c02304 0000fbf4",
        "c0280a 010007 00 0000 00000064",
        "c02803 050000",
        "c0ff02 abcd",
    ]
    .map(String::from)
    .into()
}

/// All that a caller can see of an UPDATE.
#[derive(Debug, PartialEq)]
struct Seen {
    end_of_rib: Option<Family>,
    faults: Vec<Fault>,
    withdrawn: Vec<String>,
    sets: Vec<(Vec<u8>, String)>,
}

fn seen(decoder: &mut Decoder, message: &[u8], dialect: &Dialect) -> Result<Seen, Notification> {
    let Message::Update(update) = decoder.decode(message, dialect)? else {
        panic!("not an UPDATE");
    };
    let sets = update.announced().chain(update.received());
    Ok(Seen {
        end_of_rib: update.end_of_rib,
        faults: update.faults.clone(),
        withdrawn: Vec::from_iter(update.withdrawn().map(|it| format!("{it:?}"))),
        sets: Vec::from_iter(sets.map(|(set, routes)| (set.to_vec(), format!("{routes:?}")))),
    })
}

#[test]
fn a_used_decoder_and_a_used_set_give_what_fresh_ones_give() {
    let segment = format!("02ff {}", "0001".repeat(255));
    let (others, too_long) = (others(), format!("5002 8200 {}", segment.repeat(65)));
    let (mut decoder, mut parsed) = (Decoder::default(), Attributes::default());
    let (mut dice, mut verdicts, mut sets) = (Dice(146), BTreeSet::new(), 0);
    for _ in 0..20_000 {
        let dialect = dice.dialect();
        let message = dice.update(&dialect, &others, &too_long);
        let used = seen(&mut decoder, &message, &dialect);
        assert_eq!(used, seen(&mut Decoder::default(), &message, &dialect));
        let Ok(used) = used else {
            verdicts.insert(Verdict::Reset);
            continue;
        };
        verdicts.extend(used.faults.iter().map(|fault| fault.verdict));
        for (mut set, _) in used.sets {
            sets += 1;
            dice.damage(&mut set, 0);
            let read = parsed.read(&set).map(|()| parsed.clone());
            assert_eq!(read, Attributes::parse(&set));
        }
    }
    assert!(verdicts.len() == 3 && sets > 10_000, "{sets}");
}
