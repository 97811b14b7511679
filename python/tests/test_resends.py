"""Gated changes that are sent again."""

from typing import Any

import pytest
from conftest import route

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
