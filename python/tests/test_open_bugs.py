"""Each open bug's script, which is expected to fail until that bug is mended.

A script runs the real programs in a network namespace of its own. Some of the bugs show only in
some runs, so one that passes fails nothing.
"""

import csv
import os
import re
import subprocess
import sys

import pytest
from conftest import HOPCHECK, ROOT

INDEX = ROOT / "journal/finds/open.tsv"
RUNNER = ROOT.parent / "shared/finds/run"

pytestmark = [
    pytest.mark.skipif(
        not RUNNER.exists() or os.geteuid() != 0,
        reason="the scripts need root and the shared folder",
    ),
    pytest.mark.xdist_group("open-bugs"),
]


@pytest.fixture(scope="module")
def outcomes(tmp_path_factory: pytest.TempPathFactory) -> dict[str, str]:
    """They mostly wait, so many run at once."""
    logs, jobs = tmp_path_factory.mktemp("open-bugs"), max(1, (os.cpu_count() or 1) // 2)
    flags = [f"--index={INDEX}", f"--logs={logs}", f"--jobs={jobs}", "--verbose"]
    run = subprocess.run([sys.executable, RUNNER, HOPCHECK, *flags], capture_output=True, text=True)
    lines = re.findall(r"^(.+?) +(\S+\.py) \(\d+ s\)$", run.stdout, re.MULTILINE)
    return {script: outcome for outcome, script in lines}


@pytest.mark.parametrize(
    "script",
    [
        pytest.param(
            it["script"], marks=pytest.mark.xfail(reason=it["what"], raises=AssertionError)
        )
        for it in csv.DictReader(INDEX.read_text().splitlines(), delimiter="\t")
    ],
)
def test_known_issue(script: str, outcomes: dict[str, str]) -> None:
    if outcomes[script] == "NO SCENE":
        pytest.skip("the script couldn't set its scene")
    assert outcomes[script] == "passes"
