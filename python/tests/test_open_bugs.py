"""The bugs in the README's known issues, each shown by a script that is expected to fail.

A script exits with 0 if the product is right, 1 if the bug shows, and 2 if its scene couldn't be
set. Some show a race, so one that passes doesn't fail the suite.
"""

import contextlib
import csv
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import HOPCHECK, ROOT

HERE = Path(__file__).parent
FOLDERS = [HERE / "finds", ROOT.parent / "shared/finds"]
LIMIT_S = 300

with (HERE / "open_bugs.tsv").open() as table:
    CAUSES = {row["script"]: row["cause"] for row in csv.DictReader(table, delimiter="\t")}

Outcome = tuple[int | None, str]


def run(script: Path) -> Outcome:
    command = [sys.executable, "-B", str(script), HOPCHECK]
    with tempfile.TemporaryFile("w+") as log:
        child = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
        status = None
        with contextlib.suppress(subprocess.TimeoutExpired):
            status = child.wait(LIMIT_S)
        # A script that is asked to end removes its namespaces and folders.
        child.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.wait(20)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        log.seek(0)
        return status, log.read()


@pytest.fixture(scope="module")
def runs(request: pytest.FixtureRequest) -> Iterator[dict[str, Future[Outcome]]]:
    """The scripts of the selected tests, side by side."""
    own = [it for it in request.session.items if it.path == request.path]
    wanted = [str(it.callspec.params["script"]) for it in own if isinstance(it, pytest.Function)]
    paths = {it: folder / it for it in wanted for folder in FOLDERS if (folder / it).exists()}
    with ThreadPoolExecutor(max(1, (os.cpu_count() or 1) // 4)) as pool:
        yield {script: pool.submit(run, path) for script, path in paths.items()}


@pytest.mark.skipif(os.geteuid() != 0, reason="the scripts need root")
@pytest.mark.parametrize(
    "script",
    [pytest.param(it, marks=pytest.mark.xfail(reason=cause)) for it, cause in CAUSES.items()],
)
def test_an_open_bug_is_mended(script: str, runs: dict[str, Future[Outcome]]) -> None:
    if script not in runs:
        pytest.skip("this test needs the folder `shared` beside the checkout")
    status, output = runs[script].result()
    if status == 2:
        pytest.skip(f"its scene couldn't be set: {output[-300:]}")
    assert status == 0, output
