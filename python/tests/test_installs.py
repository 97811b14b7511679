"""`deploy` installs a change only once those that its verdict counts on are installed."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually, route

from hopcheck import Change, Client, Verdict

DRAIN = route("tor1", 1, 2, "up2")
# It loops unless tor1 has been drained.
TURN_BACK: Change = {"switch": "spine1", "ops": route("spine1", 0, 2, "t1")["ops"]}


@pytest.mark.parametrize("drains", [True, False])
def test_a_deploy_follows_the_fate_of_the_change_before_it(client: Client, drains: bool) -> None:
    assert client.submit([DRAIN], if_safe=True)[0].recorded
    installed: list[Verdict] = []
    with ThreadPoolExecutor() as pool:
        deploy = pool.submit(client.deploy, TURN_BACK, installed.append)
        eventually(lambda: client.cut().seqs["spine1"])
        assert client.wait("tor1", 1).state == "clear"
        assert not installed
        (client.confirm if drains else client.undo)("tor1", 1)
        assert deploy.result().result == ("safe" if drains else "unsafe")
    assert len(installed) == drains
    assert client.wait("spine1", 1).state == "not_pending"
    assert client.audit() == []


def test_a_failed_install_is_undone(client: Client) -> None:
    def fail(_: Verdict) -> None:
        raise MemoryError("the table is full")

    before = client.show("tor1")
    with pytest.raises(MemoryError):
        client.deploy({"switch": "tor1", "ops": DRAIN["ops"]}, fail)
    assert (client.show("tor1"), client.cut().seqs["tor1"]) == (before, 2)
