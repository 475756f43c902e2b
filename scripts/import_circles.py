#!/usr/bin/env python3
"""Fails if the top-level modules of a crate import each other in a circle. Tests may."""

import graphlib
import re
import sys
from collections import defaultdict
from pathlib import Path

CRATES = Path(__file__).resolve().parent.parent / "crates"
# `Family` leads to each codec, and each codec names `Family`. See journal/layout.md.
EXEMPT = {"bgp"}


def paths(tree: str) -> list[list[str]]:
    """Flattens `a::{b, c::{d, e}}`."""
    tree = re.sub(r"\s+as\s+\w+|\s", "", tree)
    while "{" in tree:
        tree = re.sub(r"([\w:]*)\{([^{}]*)\}", lambda it: ",".join(it[1] + leaf for leaf in it[2].split(",") if leaf), tree)
    return [path.split("::") for path in tree.split(",")]


def code(file: Path) -> str:
    without_tests = re.split(r"#\[cfg\(test\)\]\nmod \w+ \{", file.read_text())[0]
    return re.sub(r"//.*", "", without_tests)


def imports(src: Path) -> dict[str, set[str]]:
    root = src / "lib.rs" if (src / "lib.rs").exists() else src / "main.rs"
    module_of = {it.stem: it.stem for it in src.iterdir() if it != root}
    for tree in re.findall(r"\buse (?:crate::)?([^;]+);", code(root)):
        module_of |= {path[-1]: path[0] for path in paths(tree) if path[0] in module_of}
    graph: dict[str, set[str]] = defaultdict(set)
    for file in src.rglob("*.rs"):
        parts = file.relative_to(src).with_suffix("").parts
        if file == root or any(part.endswith("tests") for part in parts):
            continue
        text = code(file)
        if parts[1:] in [(), ("mod",)]:
            text = text.replace("super::", "crate::")
        trees = re.findall(r"\buse crate::([^;]+);", text) + re.findall(r"\bcrate::(\w+)", text)
        names = {path[0] for tree in trees for path in paths(tree)}
        graph[parts[0]] |= {module_of[name] for name in names & module_of.keys()} - {parts[0]}
    return graph


def main() -> int:
    status = 0
    for crate in sorted(it for it in CRATES.iterdir() if it.name not in EXEMPT):
        try:
            graphlib.TopologicalSorter(imports(crate / "src")).prepare()
        except graphlib.CycleError as error:
            print(f"{crate.name}: {' imports '.join(reversed(error.args[1]))}")
            status = 1
    return status


if __name__ == "__main__":
    sys.exit(main())
