#!/usr/bin/env python3
"""Builds the random comparison with a bug in each guard of the engine. See journal/exactness.md.

`plant.py build FOLDER` copies the workspace there, plants the bugs of guards.txt and builds it. One bug is
on at a time. `plant.py guided FOLDER` builds guided.rs, with no bugs.
`plant.py small FOLDER` plants none either, but lowers the constants that only a large network passes.
`plant.py try FOLDER NAMES ARGUMENT...` runs the comparison once for each bug that the pattern NAMES matches.
`plant.py hunt FOLDER NAMES SECONDS CASES...` runs hunt.rs likewise. Both also run once with no bug.
`plant.py cases FOLDER NAMES` runs the kept cases likewise, and fails unless they do what results.txt says.
`plant.py check` builds nothing. It fails if a pattern is stale, or if results.txt lacks a guard or names a lost case.
"""

import os
import re
import signal
import subprocess
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
CASES = HERE.parent.parent / "crates/compare/tests/cases"
# In processor time. All the cases together take less.
PATIENCE_S = 120
BUILD = ["cargo", "build", "-p", "hopcheck-compare"]
SWITCH = """
extern crate self as hopcheck_tables;
use std::collections::BTreeSet;
use std::sync::{LazyLock, Mutex, atomic::{AtomicBool, AtomicU32, Ordering::Relaxed}};
pub static BUG: LazyLock<AtomicU32> = LazyLock::new(|| std::env::var("BUG").map_or(0, |it| it.parse().unwrap()).into());
pub static HAS_ACTED: AtomicBool = AtomicBool::new(false);
/// The guards that have mattered, while no bug is on.
pub static TURNED: Mutex<BTreeSet<u32>> = Mutex::new(BTreeSet::new());
static NOTES: LazyLock<bool> = LazyLock::new(|| std::env::var("BUG").is_err());
pub fn guard(bug: u32, right: bool, wrong: bool) -> bool {
    if right != wrong && *NOTES {
        TURNED.lock().unwrap().insert(bug);
    }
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
    for example in ("catch.rs", "hunt.rs"):
        texts[f"crates/compare/examples/{example}"] = (HERE / example).read_text()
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
    command = [folder / "target/debug/hopcheck-compare", "--out", folder / "caught" / name, *arguments]
    done = subprocess.run(command, env={"BUG": number(name), "RAYON_NUM_THREADS": "1"}, capture_output=True, text=True)
    steps = re.search(r"(\d+)  steps", done.stdout)
    print(name, {0: "missed", 1: "caught"}.get(done.returncode, "crashed"), steps[1] if steps else 0, flush=True)


def hunt_bug(folder, name, arguments):
    (folder / "hunted").mkdir(exist_ok=True)
    command = [folder / "target/debug/examples/hunt", folder / "hunted" / f"{name}.txt", *arguments]
    done = subprocess.run(command, env=os.environ | {"BUG": number(name)}, capture_output=True, text=True)
    print(name, done.stdout.strip() or done.stderr[-300:], flush=True)


def results():
    """For each guard, the case that catches its bug, or `test:` or `redundant:` and more words."""
    lines = (HERE / "results.txt").read_text().splitlines()
    return dict(it.split(None, 1) for it in lines if it and not it.startswith("#"))


def case_of(result):
    return None if result.startswith(("redundant:", "test:")) else CASES / f"{result}.txt"


def check():
    planted()
    expected = results()
    if odd := expected.keys() ^ {name for _, name, *_ in guards()}:
        sys.exit(f"only one of guards.txt and results.txt has {sorted(odd)}")
    if lost := [it.name for it in map(case_of, expected.values()) if it and not it.is_file()]:
        sys.exit(f"there are no cases {lost}")


def catch(folder, cases, env):
    """What catch.rs says of each case. One that never ends is wrong too, but a crash is no answer."""
    command = ["/bin/sh", "-c", f'ulimit -St {PATIENCE_S}; exec "$@"', "sh", folder / "target/debug/examples/catch", *cases]
    done = subprocess.run(command, env=env, capture_output=True, text=True)
    said = {Path(line.split()[0]): line.split()[1:] for line in done.stdout.splitlines()}
    if done.returncode == -signal.SIGXCPU:
        return said | {cases[len(said)]: ["wrong"]}
    done.check_returncode()
    return said


def run_cases(folder, names, pool):
    """A bug is tried only on the cases in which its guard matters."""
    turned = dict(it for own in pool.map(lambda it: catch(folder, [it], {}), sorted(CASES.iterdir())) for it in own.items())
    if wrong := [it.name for it in turned if turned[it] == ["wrong"]]:
        sys.exit(f"{wrong} are wrong with no bug")
    expected = results()

    def is_as_expected(name):
        known = case_of(expected[name])
        cases = sorted((it for it in turned if number(name) in turned[it]), key=lambda it: (it != known, it.stem != name))
        found = next((it for it, says in catch(folder, cases, {"BUG": number(name)}).items() if says == ["wrong"]), None)
        said = found.stem if found else f"isn't caught by the {len(cases)} cases in which it matters"
        print(name, said, *["UNEXPECTED"] * (found != known), flush=True)
        return found == known

    sys.exit(not all(list(pool.map(is_as_expected, names))))


def main():
    if sys.argv[1] == "check":
        return check()
    verb, folder = sys.argv[1], Path(sys.argv[2]).resolve()
    if verb in ("build", "small"):
        copy(folder, planted() if verb == "build" else lowered())
        subprocess.run([*BUILD, "--bins", *(["--example=catch", "--example=hunt"] if verb == "build" else [])], cwd=folder, env=os.environ | {"RUSTFLAGS": "-Awarnings"}, check=True)
    elif verb == "guided":
        copy(folder, {"crates/compare/examples/guided.rs": (HERE / "guided.rs").read_text(), "counting": COUNTING})
        (folder / "counting").chmod(0o755)
        wrapped = os.environ | {"RUSTC_WORKSPACE_WRAPPER": str(folder / "counting")}
        subprocess.run([*BUILD, "--example", "guided"], cwd=folder, env=wrapped, check=True)
    else:
        names = [name for _, name, *_ in guards() if re.fullmatch(sys.argv[3], name)]
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            if verb == "cases":
                run_cases(folder, names, pool)
            list(pool.map(lambda it: {"try": try_bug, "hunt": hunt_bug}[verb](folder, it, sys.argv[4:]), ["no-bug", *names]))


if __name__ == "__main__":
    main()
