"""Gated changes that are sent again."""

import json
import signal
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import Any

import pytest
from conftest import HOPCHECK, Cluster, eventually, route

from hopcheck import Change, Client
from hopcheck._gateways import Gateways


def test_a_long_gated_call_is_recorded_once_though_each_request_is_sent_twice(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It has more lines than the leader keeps in memory."""
    fetch = Gateways.fetch

    def fetch_twice(*arguments: Any) -> Any:
        fetch(*arguments)
        return fetch(*arguments)

    changes: list[Change] = [{"switch": "spine1", "ops": []}] * 70_000
    with monkeypatch.context() as patch:
        patch.setattr(Gateways, "fetch", fetch_twice)
        verdicts = client.submit(changes, if_safe=True)
    assert [verdict.seq for verdict in verdicts] == list(range(1, 70_001))


def test_a_change_that_has_been_replaced_since_has_not_passed(client: Client) -> None:
    change = route("tor1", 1, 2, "up1")
    assert client.submit([change], if_safe=True)[0].passed
    client.submit([route("tor1", 2, 2, "up2")])
    [again] = client.submit([change], if_safe=True)
    assert (again.result, again.position, again.recorded) == ("safe", 1, True)
    assert again.undone
    assert not again.passed


def test_the_rest_of_a_long_gated_call_is_held_behind_a_line_that_is(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Another caller's line holds the first, and the second is refused."""
    monkeypatch.setattr("hopcheck._client._GATED_LINES", 2)
    line: Change = {"switch": "spine1", "ops": []}
    with ThreadPoolExecutor() as pool:
        other = pool.submit(client.submit, [{**line, "after": {"tor1": 1}}], if_safe=True)
        eventually(lambda: client.status()["held"])
        verdicts = client.submit([line, {"switch": "nowhere", "ops": []}, line], if_safe=True)
        client.submit([{"switch": "tor1", "seq": 1, "ops": []}])
        assert other.result()[0].passed
    assert [verdict.reason for verdict in verdicts[::2]] == ["held", "held"]


def test_the_command_records_no_line_ahead_of_a_held_one_when_its_gateway_dies(
    cluster: Cluster, client: Client
) -> None:
    """The answers are too many for the buffers, so the command has read only the first by then."""
    line = {"switch": "spine1", "ops": [], "meta": "x" * 1000}
    lines = [{"switch": "nowhere", "ops": []}, {**line, "after": {"tor1": 1}}, *[line] * 20_000]
    file = cluster.folder / "changes.jsonl"
    file.write_text("".join(json.dumps(it) + "\n" for it in lines))
    command = [HOPCHECK, "submit", "--server", cluster.server, "--json", "--if-safe", str(file)]
    cluster.signal("gateway2", signal.SIGSTOP)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as submit:
        assert submit.stdout is not None
        verdicts = [json.loads(submit.stdout.readline()) for _ in range(2)]
        cluster.signal("gateway2", signal.SIGCONT)
        cluster.signal("gateway1", signal.SIGKILL)
        verdicts += map(json.loads, submit.stdout)
    assert Counter(it.get("reason") for it in verdicts[1:]) == {"held": 20_001}
    assert client.cut().position == 0


def test_a_late_copy_of_a_word_on_a_switch_does_not_override_a_later_one(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    fetch, calls = Gateways.fetch, []

    def keep_a_copy(*arguments: Any) -> Any:
        calls.append(arguments)
        return fetch(*arguments)

    monkeypatch.setattr(Gateways, "fetch", keep_a_copy)
    client.vouch("spine1", reason="an upgrade", duration=timedelta(days=1))
    client.unvouch("spine1")
    vouch, unvouch = calls
    fetch(*vouch)
    assert client.status()["trusted"] == []
    client.vouch("spine1", reason="another upgrade", duration=timedelta(days=1))
    fetch(*unvouch)
    assert [it["switch"] for it in client.status()["trusted"]] == ["spine1"]
