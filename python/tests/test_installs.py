"""`deploy` installs a change only once those that its verdict counts on are installed."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, eventually, route

from hopcheck import Change, Client, Rejected, Verdict
from hopcheck._gateways import Gateways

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


def test_a_seq_from_before_a_restore_is_not_used_in_the_new_log(tmp_path: Path) -> None:
    cluster, config = Cluster(tmp_path), ["--config", "cluster/cluster.toml"]
    with ExitStack() as running, Client(cluster.server) as client:
        running.enter_context(cluster.running())
        cluster.load()
        cluster.run("log", "backup", *config, "saved")
        assert client.submit([route("tor2", 1, 1, "up1")], if_safe=True)[0].passed

        def fail_after_a_restore(_: Verdict) -> None:
            running.close()
            shutil.rmtree(tmp_path / "cluster/log1")
            cluster.run("log", "restore", *config, "--name", "log1", "saved")
            running.enter_context(cluster.running())
            client.submit([route("tor1", 1, 2, "up1"), route("tor2", 1, 1, "up2")])
            raise TimeoutError

        with pytest.raises(Rejected, match="restored"):
            client.deploy({"switch": "tor1", "ops": DRAIN["ops"]}, fail_after_a_restore)
        for call in (client.wait, client.confirm, client.undo):
            with pytest.raises(Rejected, match="restored"):
                call("tor2", 1)
        assert client.cut().position == 2


def test_a_deploy_has_passed_if_it_installed_a_change_that_a_later_one_replaces(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    def lose_the_first_answer(*arguments: Any) -> Any:
        monkeypatch.undo()
        Gateways.fetch(*arguments)
        client.submit([route("tor1", 2, 2, "up1")], if_safe=True)
        return Gateways.fetch(*arguments)

    monkeypatch.setattr(Gateways, "fetch", lose_the_first_answer)
    installed: list[Verdict] = []
    assert client.deploy({"switch": "tor1", "ops": DRAIN["ops"]}, installed.append).passed
    assert [it.passed for it in installed] == [True]


def test_a_deployed_change_and_an_inverse_belong_to_the_log_that_gave_them(tmp_path: Path) -> None:
    cluster, config = Cluster(tmp_path), ["--config", "cluster/cluster.toml"]
    with Client(cluster.server) as client:
        with cluster.running():
            cluster.load()
            cluster.run("log", "backup", *config, "saved")
            assert client.deploy({"switch": "tor1", "ops": DRAIN["ops"]}, lambda _: None).seq == 1
            assert client.submit([route("tor2", 1, 1, "up1")], if_safe=True)[0].passed
            assert client.undo("tor2", 1).seq == 2
        shutil.rmtree(tmp_path / "cluster/log1")
        cluster.run("log", "restore", *config, "--name", "log1", "saved")
        with cluster.running():
            for switch, seq in [("tor1", 1), ("tor2", 2)]:
                with pytest.raises(Rejected, match="restored"):
                    client.confirm(switch, seq)
