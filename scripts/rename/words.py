"""Renames identifiers, and the same words in comments. String literals stay, but for their `{arguments}`."""

import functools
import re

import table

TOKEN = re.compile(
    r"""(?P<comment>//.*)
    |(?P<string>\bb?r(?P<hashes>\#*)"(?s:.*?)"(?P=hashes)|"(?s:\\.|[^"\\])*")
    |'(?:\\.|[^'\\])'
    |(?P<name>[A-Za-z_]\w*)""",
    re.VERBOSE,
)
# The comments of these items are shown to users: in the schema, the API's description and `--help`.
SHOWN = re.compile(
    r"^(?: *(?:///|#\[).*\n)*?( *)#\[derive\([^)]*\b(?:JsonSchema|Parser|Args|Subcommand|ValueEnum)\b(?s:.*?)(?:^\1\}|\);$)",
    re.MULTILINE,
)


def either(words: dict[str, str]) -> str:
    return "|".join(words) or "(?!)"


class Renamer:
    """The rules for one file."""

    def __init__(self, path: str) -> None:
        self.words = [it for it in table.WORDS if re.match(it.scope, path)]
        self.names = [it for it in table.NAMES if re.match(it.scope, path)]
        self.phrases = [(re.compile(old), new) for scope, old, new in table.PHRASES if re.match(scope, path)]
        self.parts: dict[str, str] = {}
        self.prose: dict[str, str] = {}
        for word in self.words:
            self.parts.setdefault(word.old, word.new)
            if word.prose:
                self.prose.setdefault(word.old.replace("_", " "), word.prose)
        self.part = re.compile(rf"(?<![a-z0-9])({either(self.parts)})(?![a-z0-9])")

    def name(self, name: str, before: str = "", after: str = "") -> str:
        for it in self.names:
            if it.old == name and re.search(f"(?:{it.before})$", before) and re.match(it.after, after):
                return it.new
        is_camel = name[0].isupper() and not name.isupper()
        snake = (re.sub(r"(?<!^)(?=[A-Z])", "_", name) if is_camel else name).lower()
        new = self.part.sub(lambda it: self.parts[it[0]], snake)
        if new == snake:
            return name
        new = re.sub(r"(?<![a-z0-9])a_(?=added|ingress|overdue|urgency)", "an_", new)
        return new.title().replace("_", "") if is_camel else new.upper() if name.isupper() else new

    def code(self, text: str) -> str:
        return re.sub(r"[A-Za-z_]\w*", lambda it: self.name(it[0], text[: it.start()], text[it.end() :]), text)

    def comment(self, text: str) -> str:
        done: list[str] = []

        def settle(new: str) -> str:
            done.append(new)
            return f"\0{len(done) - 1}\0"

        def word(match: re.Match[str]) -> str:
            new = self.prose[match[3].lower()]
            new = new[0].upper() + new[1:] if match[3][0].isupper() else new
            article = f"{match[1]}{'n' * bool(re.match('[aeiouA]|R[OT]', new))} " if match[1] else ""
            return f"{article}{match[2]}{new}"

        text = re.sub(r"`[^`]*`|(?<=\]\()[\w:]+(?=\))", lambda it: settle(self.code(it[0])), text)
        for old, new in self.phrases:
            text = old.sub(functools.partial(lambda new, it: settle(it.expand(new)), new), text)
        text = re.sub(rf"(?:\b(a)n? )?(\*?)\b({either(self.prose)})\b(?!-)", word, text, flags=re.IGNORECASE)
        return re.sub(r"\0(\d+)\0", lambda it: done[int(it[1])], text)


def new_path(path: str) -> str:
    if not path.endswith(".rs"):
        return path
    # A module has the name by which its parent declares it.
    return Renamer(path).code(path)


def new_text(path: str, text: str) -> str:
    if not path.endswith(".rs"):
        return text
    for old, new in table.WORD_EDITS.get(path, {}).items():
        text = text.replace(old, new)
    renamer = Renamer(path)
    shown = [range(*it.span()) for it in SHOWN.finditer(text)]

    def token(match: re.Match[str]) -> str:
        start, end = match.span()
        if match["name"]:
            return renamer.name(match[0], text[max(start - 60, 0) : start], text[end : end + 20])
        if match["string"]:
            return re.sub(r"(?<!\{)\{([A-Za-z_]\w*)(?=[:}])", lambda it: "{" + renamer.name(it[1]), match[0])
        if match["comment"] and not any(start in it for it in shown):
            return renamer.comment(match[0])
        return match[0]

    text = TOKEN.sub(token, text)
    for scope, line, old in table.SERIALIZED:
        if re.match(scope, path):
            attribute = f'#[serde(rename = "{old}")]'
            text = re.sub(rf"^( *)(?={re.escape(line)})", rf"\1{attribute}\n\1", text, flags=re.MULTILINE)
    return text
