#!/usr/bin/env python3
"""Builds the random comparison with a bug in each guard of the engine. See journal/exactness.md.

`plant.py build FOLDER` copies the workspace there, plants the bugs of guards.txt and builds it. One bug is
on at a time. `plant.py guided FOLDER` builds guided.rs, with no bugs.
`plant.py small FOLDER` plants none either, but lowers the constants that only a large network passes.
`plant.py try FOLDER NAMES ARGUMENT...` runs the comparison once for each bug that the pattern NAMES matches.
`plant.py hunt FOLDER NAMES SECONDS CASES...` runs hunt.rs likewise. Both also run once with no bug.
"""

import os
import re
import subprocess
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
BUILD = ["cargo", "build", "--profile", "soak", "-p", "hopcheck-compare"]
SWITCH = """
extern crate self as hopcheck_tables;
use std::sync::{LazyLock, atomic::{AtomicBool, AtomicU32, Ordering::Relaxed}};
pub static BUG: LazyLock<AtomicU32> = LazyLock::new(|| std::env::var("BUG").map_or(0, |it| it.parse().unwrap()).into());
pub static HAS_ACTED: AtomicBool = AtomicBool::new(false);
pub fn guard(bug: u32, right: bool, wrong: bool) -> bool {
    let acts = right != wrong && BUG.load(Relaxed) == bug;
    if acts {
        HAS_ACTED.store(true, Relaxed);
    }
    right ^ acts
}
"""
FORMS = {
    "true": "hopcheck_tables::guard({bug}, {code}, true)",
    "false": "hopcheck_tables::guard({bug}, {code}, false)",
    "skip": "if hopcheck_tables::guard({bug}, true, false) {{ {code} }}",
    # It leaves out the last call of a chain.
    "undo": "(if hopcheck_tables::guard({bug}, true, false) {{ {code} }} else {{ {receiver} }})",
}
# Other limits become 2.
LOW = {"MOST_PACKETS": 2048, "MOST_ITEMS": 8, "MOST_LINKS": 12, "PAGE": 4, "WIDTH": 4, "FETCHED": 2, "AT_ONCE": 2}
COUNTING = """#!/bin/sh
case "$*" in *"crate-name hopcheck_proof"* | *"crate-name hopcheck_core"*)
    exec "$@" -Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=3 \\
        -Cllvm-args=-sanitizer-coverage-inline-8bit-counters -Copt-level=1 ;;
esac
exec "$@"
"""


def number(name):
    return str(zlib.crc32(name.encode()))


def guards():
    for line in (HERE / "guards.txt").read_text().splitlines():
        if line.startswith("= "):
            path = "crates/" + line[2:].replace("/", "/src/", 1) + ".rs"
        elif line and not line.startswith("#"):
            yield path, *line.split(None, 2)


def planted():
    """The text of each file that has a guard."""
    texts = {"crates/tables/src/lib.rs": (HERE / "../../crates/tables/src/lib.rs").read_text() + SWITCH}
    manifest = (HERE / "../../crates/compare/Cargo.toml").read_text()
    texts["crates/compare/Cargo.toml"] = manifest + "[dev-dependencies.hopcheck-tables]\nworkspace = true\n"
    texts["crates/compare/examples/hunt.rs"] = (HERE / "hunt.rs").read_text()
    spans = {}
    for path, name, form, place in guards():
        text = texts.setdefault(path, (HERE / "../.." / path).read_text())
        parts = [r"\s*".join(map(re.escape, "".join(it.split()))) for it in re.split("[«»]", place)]
        found = list(re.finditer(r"{}\s*({})\s*{}".format(*parts).removeprefix(r"\s*"), text))
        if len(found) == 1:
            spans.setdefault(path, []).append((found[0].span(1), name, form))
        else:
            sys.exit(f"{name} is in {len(found)} places of {path}")
    for path, own in spans.items():
        for (start, end), name, form in sorted(own, reverse=True):
            text = texts[path]
            right = text[start:end]
            code = FORMS[form].format(bug=number(name), code=right, receiver=right.rpartition(".")[0])
            texts[path] = text[:start] + code + text[end:]
    return texts


def lowered():
    """The text of each file that has a limit of its own."""
    texts, root = {}, HERE.parent.parent
    for path in [it for name in ("proof", "core", "tables") for it in root.glob(f"crates/{name}/src/**/*.rs")]:
        if "audit" not in path.parts:
            low = lambda it: f"const {it[1]}: {it[2]} = {LOW.get(it[1], 2)};"
            names = r"(?:MOST|FEW|FEWEST)_\w+|" + "|".join(LOW)
            texts[str(path.relative_to(root))] = re.sub(rf"const ({names}): (usize|u32) = [^;]+;", low, path.read_text())
    return texts


def copy(folder, texts):
    """Leaves alone the files that are as they should be, so that cargo needn't build them again."""
    root = HERE.parent.parent
    paths = {*subprocess.check_output(["git", "ls-files"], cwd=root, text=True).split("\n"), *texts}
    for old in [it for it in folder.glob("crates/**/*.rs") if str(it.relative_to(folder)) not in paths]:
        old.unlink()
    for path in paths:
        if path in texts or (root / path).is_file():
            content, own = texts[path].encode() if path in texts else (root / path).read_bytes(), folder / path
            if not own.exists() or own.read_bytes() != content:
                own.parent.mkdir(parents=True, exist_ok=True)
                own.write_bytes(content)


def try_bug(folder, name, arguments):
    command = [folder / "target/soak/hopcheck-compare", "--out", folder / "caught" / name, *arguments]
    done = subprocess.run(command, env={"BUG": number(name), "RAYON_NUM_THREADS": "1"}, capture_output=True, text=True)
    steps = re.search(r"(\d+)  steps", done.stdout)
    print(name, {0: "missed", 1: "caught"}.get(done.returncode, "crashed"), steps[1] if steps else 0, flush=True)


def hunt_bug(folder, name, arguments):
    (folder / "hunted").mkdir(exist_ok=True)
    command = [folder / "target/soak/examples/hunt", folder / "hunted" / f"{name}.txt", *arguments]
    done = subprocess.run(command, env={"BUG": number(name)}, capture_output=True, text=True)
    print(name, done.stdout.strip() or done.stderr[-300:], flush=True)


def main():
    verb, folder = sys.argv[1], Path(sys.argv[2]).resolve()
    if verb in ("build", "small"):
        copy(folder, planted() if verb == "build" else lowered())
        subprocess.run([*BUILD, "--bins", "--examples"], cwd=folder, env=os.environ | {"RUSTFLAGS": "-Awarnings"}, check=True)
    elif verb == "guided":
        copy(folder, {"crates/compare/examples/guided.rs": (HERE / "guided.rs").read_text(), "counting": COUNTING})
        (folder / "counting").chmod(0o755)
        wrapped = os.environ | {"RUSTC_WORKSPACE_WRAPPER": str(folder / "counting")}
        subprocess.run([*BUILD, "--example", "guided"], cwd=folder, env=wrapped, check=True)
    else:
        names = ["no-bug"] + [name for _, name, *_ in guards() if re.fullmatch(sys.argv[3], name)]
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(lambda it: {"try": try_bug, "hunt": hunt_bug}[verb](folder, it, sys.argv[4:]), names))


if __name__ == "__main__":
    main()
