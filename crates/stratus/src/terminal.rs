//! What a command may print to the operator's terminal.

/// Names from a file may hold what a terminal would obey. A file's own line ends stay as they are.
pub(crate) fn harmless(text: &str) -> String {
    let is_obeyed = |it: char| it.is_control() && !matches!(it, '\t' | '\n');
    let lines = text.split("\r\n");
    Vec::from_iter(lines.map(|it| it.replace(is_obeyed, "\u{fffd}"))).join("\r\n")
}

/// Bug 1609.
#[test]
fn no_name_overwrites_its_line() {
    assert_eq!(harmless("a\rb\x1b[2K\x0c"), "a\u{fffd}b\u{fffd}[2K\u{fffd}");
    assert_eq!(harmless("a\tb\r\nc\n"), "a\tb\r\nc\n");
}
