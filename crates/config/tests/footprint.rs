//! What a configuration really takes is held against what is reckoned for it. The allocator is the
//! process's, so these tests have a program of their own.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use bgp::AsPath;
use stratus_config::Config;

thread_local! {
    /// The bytes that this thread holds, and the most that it has held.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct Counting;

fn count(bytes: isize) {
    let (held, most) = HELD.get();
    HELD.set((held + bytes, most.max(held + bytes)));
}

// SAFETY: every call is passed on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's promises are the ones that are needed.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: as above.
        unsafe { System.dealloc(block, layout) }
    }

    /// The room that a list has to grow is not touched, so only its old block counts while it moves.
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as isize - layout.size() as isize);
        // SAFETY: as above.
        unsafe { System.realloc(block, layout, size) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// What `work` makes, the bytes that stay, and the most that it held.
fn measured<T>(work: impl FnOnce() -> T) -> (T, usize, usize) {
    HELD.set((0, 0));
    let made = work();
    let (held, most) = HELD.get();
    (made, held.max(0) as usize, most as usize)
}

const HEAD: &str = "router = { asn = 65000, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }\n\
    [group.g]\nrole = 'ebgp'\nimport = 'p'\n[[peer]]\naddress = '9.0.0.1'\ngroup = 'g'\n\
    [policy.p]\ndefault = 'accept'\n";

/// `part` so many times between two ends, each time with another number for `N` and address for `ADDRESS`.
fn text((before, part, after, times): (&str, &str, &str, usize)) -> String {
    let one = |n: usize| {
        let address = format!("10.{}.{}", n * 2 / 256 % 256, n * 2 % 256);
        (part.replace("ADDRESS", &address)).replace('N', &(1000 + n * 7919 % 60_000).to_string())
    };
    format!(
        "{HEAD}{before}{}{after}",
        String::from_iter((0..times).map(one))
    )
}

fn terms(condition: &str, times: usize) -> String {
    let term =
        format!("[[policy.p.term]]\nmatch = {{ {condition} }}\nthen = {{ action = 'reject' }}\n");
    text(("", &term, "", times))
}

fn shapes() -> Vec<String> {
    let pairs = Vec::from_iter((10..60).map(|it| format!("_{it}N_.*_7N_"))).join("|");
    let term = "[[policy.p.term]]\nthen.action = 'reject'\nmatch.";
    let lists = [
        (&*format!("{term}prefix = ["), "'ADDRESS.0/24',", "]", 20_000),
        (&format!("{term}prefix = [\n"), "  'ADDRESS.0/24 le 32',\n", "]", 20_000),
        (&format!("{term}community = ["), "'1:N',", "]", 20_000),
        (&format!("{term}attribute = ["), "99,", "]", 20_000),
        (&format!("{term}as_path = '"), "_N_|", "_1_'", 5000),
        (&format!("{term}as_path = '_("), "N|", "1)_'", 5000),
        (&format!("{term}as_path = '"), "_", "'", 5000),
        ("[[policy.p.term]]\nthen.add_community = [", "'1:N',", "]", 20_000),
        ("term = [", "{match={origin='igp'},then={med=N}},", "]", 5000),
        ("", "[[policy.p.term]]\nmatch.peer = ['ADDRESS.1']\nthen.med = N\n", "", 5000),
        ("", "[[peer]]\naddress = 'ADDRESS.1'\ngroup = 'g'\n", "", 5000),
        ("", "[group.gN]\nrole = 'ebgp'\nimport = 'pN'\n[[peer]]\naddress = 'ADDRESS.1'\ngroup = 'gN'\n\
              [[policy.pN.term]]\nmatch.prefix_set = 'sN'\nthen.action = 'accept'\n\
              [prefix_set.sN]\nprefixes = ['ADDRESS.0/24']\n", "", 2000),
        ("[igp.costs]\n", "'ADDRESS.1' = N\n", "", 20_000),
        ("", "\n#\n", "", 100_000),
    ]
    .map(text);
    let filters = [
        terms("as_path = '^64001(_[0-9]+)*_(N|1N|2N|3N)$'", 2000),
        terms("as_path = '_N_'", 5000),
        terms(
            &format!(
                "as_path = '{}1{}'",
                "(".repeat(14),
                ")+|22|33|44|55|66|77|88".repeat(14)
            ),
            20,
        ),
        terms("as_path = '_N$|^$'", 2000),
        terms("as_path = '_N(_[0-9]+){0,8}$'", 500),
        terms("as_path = '_N_[0-9]{3}_'", 2000),
        terms(&format!("as_path = '{pairs}'"), 50),
        terms("large_community = ['1:2:N']", 5000),
        terms("prefix = ['ADDRESS.0/24']", 5000),
    ];
    lists.into_iter().chain(filters).collect()
}

#[test]
fn no_shape_of_configuration_takes_more_than_is_reckoned() {
    for text in shapes() {
        let (config, kept, reading) = measured(|| Config::parse(&text).unwrap());
        let peer = [9, 0, 0, 1].into();
        let (_, _, editing) = measured(|| config.with_peer_disabled(peer, "").unwrap());
        let (_, _, comparing) = measured(|| Config::diff(&config, &config));
        let (it, shape) = (config.footprint, &text[HEAD.len()..][..90]);
        let most = it.text_bytes + it.peak_bytes();
        assert!(
            kept <= it.text_bytes + it.compiled_bytes + 4096,
            "{shape} keeps {kept}: {it:?}"
        );
        assert!(reading <= most, "{shape} takes {reading}: {it:?}");
        // The editor's lists are up to half empty, and that half is never touched.
        assert!(
            editing <= most / 2 * 3,
            "{shape} is edited in {editing}: {it:?}"
        );
        assert!(
            comparing <= most + 4 * it.text_bytes,
            "{shape} is compared in {comparing}: {it:?}"
        );
        assert!(most <= 3 * reading, "{shape} takes only {reading}: {it:?}");
    }
}

#[test]
fn compiling_stops_where_the_room_ends() {
    let text = terms("as_path = '_N(_[0-9]+){0,4}$'", 1000);
    let whole = Config::parse_new(&text).unwrap().footprint;
    let room = whole.compiled_bytes / 8;
    let (refusal, _, most) = measured(|| Config::parse_within(&text, room).unwrap_err());
    assert!(refusal.to_string().contains("memory.budget_mib"));
    assert!(most < whole.peak_bytes() - whole.compiled_bytes / 4);
}

#[test]
fn a_search_keeps_no_memory_whatever_the_path() {
    let config = Config::parse(&terms("as_path = '^([0-9]+ ){1,25000}$'", 1)).unwrap();
    let policy = &config.peer([9, 0, 0, 1].into()).unwrap().group.import;
    let path = AsPath::sequence(1..200);
    let search = || policy.match_ahead(&path, Default::default(), &mut Vec::new(), 1);
    assert_eq!(measured(search).1, 0);
}
