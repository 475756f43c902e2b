//! Both forms of a Junos configuration, as the `set` lines that they come to.

use crate::import::draft::Spellings;
use crate::import::tokens::{self, Token, statements};

#[derive(Clone)]
pub(super) struct Line<'a> {
    pub(super) number: usize,
    pub(super) words: Vec<&'a str>,
}

pub(super) fn split(text: &str) -> anyhow::Result<Vec<Token<'_>>> {
    let mut tokens = tokens::split(text, &["{", "}", "[", "]", ";"], Some('\\'))?;
    if let Some(pager) = (tokens.iter()).find(|it| !it.is_quoted && it.text.starts_with("---(more"))
    {
        let line = pager.line;
        anyhow::bail!("line {line} has the pager's prompt; save `show configuration | no-more`");
    }
    let (mut spellings, mut is_name) = (Spellings::default(), false);
    for token in &mut tokens {
        if std::mem::replace(&mut is_name, token.is("neighbor")) {
            token.text = spellings.first(token.text);
        }
    }
    let lines = tokens.chunk_by(|a, b| a.line == b.line);
    Ok(Vec::from_iter(
        lines.filter(|it| !is_prompt(it)).flatten().copied(),
    ))
}

/// A terminal's log has lines like `noc@rr1> show configuration`. With no semicolon, they would
/// become part of the next statement.
fn is_prompt(line: &[Token]) -> bool {
    let is_login = |it: &Token| !it.is_quoted && it.text.contains('@') && it.text.ends_with('>');
    is_login(&line[0]) && !line.iter().any(|it| it.is(";") || it.is("{"))
}

/// Without those that are inactive. A list in brackets gives one line for each item.
pub(super) fn lines<'a>(tokens: &'a [Token<'a>]) -> Vec<Line<'a>> {
    let mut all = Vec::new();
    if !tokens.iter().any(|it| it.is(";")) {
        for line in tokens.chunk_by(|a, b| a.line == b.line) {
            let words = Vec::from_iter(line[1..].iter().map(|it| it.text));
            match line[0].text {
                "set" => add(&[], &line[1..], &mut all),
                "deactivate" | "delete" => all.retain(|it| !it.words.starts_with(&words)),
                "protect" => {}
                // It is listed as unknown.
                _ => add(&["?"], line, &mut all),
            }
        }
    } else {
        flatten(&[], tokens, &mut all);
    }
    all
}

fn flatten<'a>(path: &[&'a str], tokens: &'a [Token<'a>], all: &mut Vec<Line<'a>>) {
    for statement in statements(tokens) {
        let head = match statement.head {
            [first, ..] if first.is("inactive:") => continue,
            [first, rest @ ..] if first.is("protect:") || first.is("replace:") => rest,
            head => head,
        };
        match statement.block.filter(|block| !block.is_empty()) {
            None => add(path, head, all),
            Some(block) => flatten(
                &[path, &Vec::from_iter(head.iter().map(|it| it.text))].concat(),
                block,
                all,
            ),
        }
    }
}

fn add<'a>(path: &[&'a str], head: &[Token<'a>], all: &mut Vec<Line<'a>>) {
    let (number, words) = (
        head.first().map_or(0, |it| it.line),
        head.iter().map(|it| it.text),
    );
    let Some(open) = head.iter().position(|it| it.is("[")) else {
        return all.push(Line {
            number,
            words: path.iter().copied().chain(words).collect(),
        });
    };
    for item in head[open + 1..].iter().take_while(|it| !it.is("]")) {
        add(path, &[&head[..open], &[*item]].concat(), all);
    }
}
