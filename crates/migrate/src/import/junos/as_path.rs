//! Junos's AS-path expressions, in which each item is a whole AS number and the whole path must match.

use crate::import::condition::Condition;

pub(super) fn condition(expression: &str) -> Option<Condition> {
    let bare = expression
        .trim()
        .trim_start_matches('^')
        .trim_end_matches('$')
        .trim();
    plain(bare).or_else(|| Some(Condition::key("as_path", format!("^({})$", regular(bare)?))))
}

/// The usual ones, which need no expression in Stratus.
fn plain(text: &str) -> Option<Condition> {
    if let Some(least) = text.strip_prefix(".{").and_then(|it| it.strip_suffix(",}")) {
        return Some(Condition::between(
            "as_path_length",
            least.parse().ok()?,
            u32::MAX,
        ));
    }
    let (before, rest) = text
        .strip_prefix(".* ")
        .map_or((false, text), |it| (true, it));
    let (after, middle) = rest
        .strip_suffix(" .*")
        .map_or((false, rest), |it| (true, it));
    let key = match (text, before, after) {
        (".*", ..) => return Some(Condition::ALWAYS),
        ("()" | "", ..) => return Some(Condition::key("as_path_length", 0)),
        (_, true, true) => "as_path_contains",
        (_, true, false) => "origin_as",
        (_, false, true) => "first_as",
        (_, false, false) => return None,
    };
    let within = |open, close| middle.strip_prefix(open)?.strip_suffix(close);
    let items = match (within('(', ')'), within('[', ']')) {
        (Some(choices), _) => choices.split('|').map(str::trim).collect(),
        (_, Some(set)) => set.split_whitespace().collect(),
        _ => vec![middle],
    };
    items
        .iter()
        .all(|it| range(it).is_some())
        .then(|| Condition::list(key, items))
}

fn range(text: &str) -> Option<(u32, u32)> {
    let (low, high) = text.split_once('-').unwrap_or((text, text));
    Some((low.parse().ok()?, high.parse().ok()?)).filter(|(low, high)| low <= high)
}

/// Each AS number is matched with the edge before it.
fn regular(mut rest: &str) -> Option<String> {
    let mut out = String::new();
    let numbers = |items: &str| {
        let ranges = items
            .split_whitespace()
            .map(range)
            .collect::<Option<Vec<_>>>()?;
        let each = ranges
            .into_iter()
            .flat_map(|(low, high)| digits(low.into(), high.into()));
        Some(format!("(_({}))", Vec::from_iter(each).join("|")))
    };
    while let Some(first) = rest.chars().next() {
        let (len, piece) = match first {
            '.' if rest.starts_with(".*") => (2, "(_.*)?".to_owned()),
            '.' => (1, "(_[0-9]+)".to_owned()),
            ' ' | '^' | '$' => (1, String::new()),
            '(' | ')' | '|' | '*' | '+' | '?' => (1, first.to_string()),
            '{' => rest
                .find('}')
                .map(|end| (end + 1, rest[..=end].to_owned()))?,
            '[' => rest
                .find(']')
                .and_then(|end| Some((end + 1, numbers(&rest[1..end])?)))?,
            '0'..='9' => {
                let len = rest
                    .find(|c: char| !c.is_ascii_digit() && c != '-')
                    .unwrap_or(rest.len());
                (len, numbers(&rest[..len])?)
            }
            _ => return None,
        };
        out += &piece;
        rest = &rest[len..];
    }
    Some(out)
}

/// Expressions that between them match the numbers from `low` to `high`: each takes the largest
/// round block that begins at the first number left.
fn digits(mut low: u64, high: u64) -> Vec<String> {
    let mut all = Vec::new();
    while low <= high {
        let fits = |&places: &u32| {
            let size = 10_u64.pow(places);
            low >= size && low.is_multiple_of(size) && low + size - 1 <= high
        };
        let places = (1..10).take_while(fits).last().unwrap_or(0);
        let size = 10_u64.pow(places);
        let (head, first) = (low / size / 10, low / size % 10);
        let last = (first + (high + 1 - low) / size - 1).min(9);
        let head = if head == 0 {
            String::new()
        } else {
            head.to_string()
        };
        let digit = if first == last {
            first.to_string()
        } else {
            format!("[{first}-{last}]")
        };
        all.push(format!("{head}{digit}{}", "[0-9]".repeat(places as usize)));
        low += (last - first + 1) * size;
    }
    all
}
