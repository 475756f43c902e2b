"""Moves modules, and rewrites the paths that lead to them."""

import re

import table

Module = tuple[str, ...]
PATH = re.compile(r"(?<![\w:.$])(?:\w+::)+\w*")


def module_of(path: str) -> tuple[str, Module]:
    """The crate and the module of a source file. The crate is empty if nothing moves in it."""
    match = re.fullmatch(r"crates/(\w+)/src/(.*)\.rs", path)
    if not match or match[1] not in table.MOVES:
        return "", ()
    return match[1], tuple(it for it in match[2].split("/") if it not in ("mod", "lib"))


def moved(crate: str, module: Module) -> Module:
    for length in range(len(module), 0, -1):
        if new := table.MOVES[crate].get("/".join(module[:length])):
            return (*new.split("/"), *module[length:])
    return module


def new_path(path: str) -> str:
    crate, module = module_of(path)
    if path in table.FILES or not module:
        return table.FILES.get(path, path)
    return f"crates/{crate}/src/{'/'.join(moved(crate, module))}{'/mod' * path.endswith('/mod.rs')}.rs"


def new_text(path: str, text: str) -> str:
    crate, here = module_of(path)
    if not crate:
        return text
    there = moved(crate, here)
    children = set(re.findall(r"^(?:pub\S* )?mod (\w+);", text, re.MULTILINE))

    def declaration(match: re.Match[str]) -> str:
        child = moved(crate, (*here, match[2]))
        return f"{match[1]}{child[-1]};\n" if child[:-1] == there else ""

    def reference(match: re.Match[str]) -> str:
        names = match[0].split("::")
        ups = len(re.findall(r"\bsuper::", match[0]))
        if names[0] == "crate":
            return "::".join(("crate", *moved(crate, tuple(names[1:]))))
        if not ups and names[0] not in children or ups > len(here) or not names[ups]:
            return match[0]
        new = moved(crate, (*here[: len(here) - ups], *names[ups:]))
        base = there[: max(len(there) - ups, 0)]
        if new[: len(base)] == base and (not ups or base == moved(crate, here[:-ups])):
            return "::".join((*names[:ups], *new[len(base) :]))
        return "::".join(("crate", *new))

    def group(match: re.Match[str]) -> str:
        def item(path: re.Match[str]) -> str:
            is_nested = match[0].count("{", 0, path.start()) - match[0].count("}", 0, path.start()) != 1
            return path[0] if is_nested else "::".join(moved(crate, tuple(path[0].split("::"))))

        return re.sub(r"(?:\w+::)+\w*", item, match[0])

    text = re.sub(r"(?<=use crate::)\{[^;]*;", group, text)
    # In an inline module of tests, `super` is the file itself.
    code, tests = (re.split(r"(?=^#\[cfg\(test\)\]\n(?:pub\S* )?mod \w+ \{)", text, maxsplit=1, flags=re.MULTILINE) + [""])[:2]
    tests = PATH.sub(lambda it: reference(it) if it[0].startswith("crate") else it[0], tests)
    text = PATH.sub(reference, code) + tests
    if path != "crates/cluster/src/lib.rs":
        text = re.sub(r"^((?:pub\S* )?mod )(\w+);\n", declaration, text, flags=re.MULTILINE)
    else:
        text = text.replace("mod health;", "mod faults;")
    path = new_path(path)
    if path in table.WIDENED:
        text = text.replace("pub(super)", "pub(crate)")
    for old, new in table.MOVE_EDITS.get(path, {}).items():
        text = text.replace(old, new, 1)
    return text
