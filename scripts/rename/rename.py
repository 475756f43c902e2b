#!/usr/bin/env python3
"""Carries a tree or a patch from the old names of files and identifiers to the new."""

import argparse
import difflib
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import moves
import table
import words


def run(*command: str, text: str | None = None) -> str:
    return subprocess.run(command, input=text, stdout=subprocess.PIPE, text=True, check=True).stdout


def rewrite_tree(step: str) -> None:
    new_path, new_text = (moves.new_path, moves.new_text) if step == "move" else (words.new_path, words.new_text)
    old = {it: Path(it).read_text() for it in run("git", "ls-files", "*.rs", *table.FILES).splitlines()}
    new = {new_path(path): new_text(path, text) for path, text in old.items() if path not in table.DELETED}
    if step == "move":
        new |= table.CREATED
    for path, text in new.items():
        if old.get(path) != text:
            Path(path).parent.mkdir(parents=True, exist_ok=True)
            Path(path).write_text(text)
    for path in old.keys() - new.keys():
        run("git", "rm", "-qf", path)
    run("git", "add", "crates", "testing")
    run("cargo", "fmt", "--all")


def formatted(text: str) -> str:
    return run("rustfmt", "--edition", "2024", text=text)


def translated(path: str, text: str) -> str:
    if not text or not path.endswith(".rs"):
        return text
    return formatted(words.new_text(moves.new_path(path), formatted(moves.new_text(path, text))))


def translate_patch(patch: str, base: str, context: int) -> str:
    """Applies the patch to `base`, renames the files before and after that, and compares them again."""
    paths = sorted(set(re.findall(r"^(?:--- a|\+\+\+ b)/(\S+)", patch, re.MULTILINE)))
    result = re.split(r"^(?:diff |--- )", patch, maxsplit=1, flags=re.MULTILINE)[0]
    before = {it: run("git", "show", f"{base}:{it}") for it in run("git", "ls-tree", "--name-only", base, *paths).splitlines()}
    with tempfile.TemporaryDirectory() as folder:
        for path, text in before.items():
            Path(folder, path).parent.mkdir(parents=True, exist_ok=True)
            Path(folder, path).write_text(text)
        subprocess.run(["patch", "-sf", "-p1", "-d", folder], input=patch, stdout=sys.stderr, text=True, check=True)
        for path in paths:
            after = Path(folder, path).read_text() if Path(folder, path).exists() else ""
            old, new = (translated(path, it).splitlines(keepends=True) for it in (before.get(path, ""), after))
            name = words.new_path(moves.new_path(path))
            names = f"a/{name}" if old else "/dev/null", f"b/{name}" if new else "/dev/null"
            result += "".join(difflib.unified_diff(old, new, *names, n=context))
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__ + " Run it in the root of the repository.")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("move", help="move the files of this tree")
    commands.add_parser("words", help="then rename its identifiers")
    patch = commands.add_parser("patch", help="print an old patch with the new paths and names")
    patch.add_argument("file", type=Path)
    patch.add_argument("--base", default=table.LAST_OLD_COMMIT, help="a commit with the old names to which it applies")
    patch.add_argument("--context", type=int, default=3, help="the lines around each change")
    arguments = parser.parse_args()
    if arguments.command != "patch":
        rewrite_tree(arguments.command)
        return
    try:
        print(translate_patch(arguments.file.read_text(), arguments.base, arguments.context), end="")
    except subprocess.CalledProcessError as error:
        sys.exit(f"{error.cmd[0]} failed. Does the patch apply to {arguments.base}? If not, give --base.")


if __name__ == "__main__":
    main()
