#!/usr/bin/env python3
"""Bug 1827: the Dockerfile copied too little for Cargo, and the Debian package's manual had dead links.

It needs no lab. It copies what the Dockerfile's first stage does and has Cargo read that, and follows every link
of the packaged manual, down to its heading. `make image` does the real build.
"""

import pathlib
import re
import shutil
import subprocess
import sys
import tempfile

ROOT = pathlib.Path(__file__).resolve().parents[3]


def prose(page):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


def anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def dead_links(manual):
    subprocess.run([ROOT / "packaging/debian/manual.sh", manual], check=True)
    links = [(page, link) for page in manual.rglob("*.md") for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", prose(page))]
    assert len(links) > 100
    for page, link in links:
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or anchor and anchor not in anchors(target):
            yield f"{page.relative_to(manual)} has a dead link: {link}"


def unreadable_workspace(context):
    first_stage = (ROOT / "packaging/Dockerfile").read_text().split("\nFROM ")[1]
    for line in re.findall(r"(?m)^COPY (.*)", first_stage):
        *sources, to = line.split()
        for source in sources:
            if (ROOT / source).is_dir():
                shutil.copytree(ROOT / source, context / to, ignore=shutil.ignore_patterns("target", "cases", "fuzz"))
            else:
                shutil.copy(ROOT / source, context / to)
    cargo = ["cargo", "metadata", "--no-deps", "--offline", "--format-version=1", f"--manifest-path={context}/Cargo.toml"]
    read = subprocess.run(cargo, capture_output=True, text=True, check=False)
    if read.returncode:
        yield f"Cargo cannot read what the Dockerfile copies: {read.stderr}"


with tempfile.TemporaryDirectory() as scratch:
    folder = pathlib.Path(scratch)
    complaints = [*unreadable_workspace(folder), *dead_links(folder / "manual")]
print("\n".join(f"FAIL: {complaint}" for complaint in complaints) or "ok")
sys.exit(bool(complaints))
