"""The generators in scripts/networks: their labels agree with both checkers."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import HOPCHECK, ROOT


@pytest.mark.parametrize("network", ["sites", "backbone", "nodes"])
@pytest.mark.parametrize("checker", [[], ["--from-scratch"]], ids=["engine", "from-scratch"])
def test_every_verdict_is_as_labelled(network: str, checker: list[str], tmp_path: Path) -> None:
    generate = [sys.executable, "-B", str(ROOT / "scripts/networks"), network, str(tmp_path)]
    subprocess.run([*generate, "--changes", "3000"], check=True)
    files = ["--network", "network.json", "--base", "base.jsonl", "wave.jsonl"]
    check = [HOPCHECK, "check", "--json", *checker, *files]
    checked = subprocess.run(check, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert checked.returncode == 1, checked.stderr
    labels = (tmp_path / "labels.jsonl").read_text().splitlines()
    for lines in zip(checked.stdout.splitlines(), labels, strict=True):
        verdict, label = map(json.loads, lines)
        assert verdict["result"] in ("safe", "unsafe")
        kinds = {witness["kind"] for witness in verdict.get("violations", [])}
        assert kinds - set(label["open"]) == set(label["kinds"]), label
