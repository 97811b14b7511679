"""Gated changes that are sent again."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from conftest import eventually, route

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
