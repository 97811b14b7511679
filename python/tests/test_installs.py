"""`deploy` installs a change only once those that its verdict counts on are installed."""

import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from conftest import HOPCHECK, PATIENCE_S, Cluster, eventually, route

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
        (client.confirm if drains else partial(client.undo, not_installed=True))("tor1", 1)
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


def test_a_change_whose_sender_dies_before_its_wait_is_overdue_if_it_was_to_confirm_it(
    cluster: Cluster, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    def die(*_: object) -> None:
        raise SystemExit

    nothing: Change = {"switch": "tor2", "ops": []}
    client.submit([nothing], if_safe=True)
    client.submit([nothing], if_safe=True, will_confirm=True)
    client.submit([nothing], if_safe=True, atomic=True, will_confirm=True)
    monkeypatch.setattr(Client, "_tell", die)
    monkeypatch.setattr(Client, "_take_back", die)
    with pytest.raises(SystemExit):
        client.deploy({"switch": "tor1", "ops": DRAIN["ops"]}, lambda _: None)
    monkeypatch.undo()

    def overdue() -> Any:
        return json.loads(cluster.run("status", "--server", cluster.server, "--json")).get(
            "overdue"
        )

    eventually(lambda: len(overdue() or []) >= 3)
    assert overdue() == [["tor2", 2], ["tor2", 3], ["tor1", 1]]
    assert client.submit([TURN_BACK], if_safe=True)[0].recorded
    assert client.wait("spine1", 1).state == "gate_again"


def test_a_deploy_confirms_no_inverse_of_a_change_that_another_has_seen_installed(
    cluster: Cluster, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    fetch = Gateways.fetch
    states: list[str] = []

    def meddle(own: Gateways, method: str, path: str, *more: Any) -> Any:
        last = json.loads(cluster.run("cut", *server, "--json"))["seqs"].get("tor1")
        if last == 1 and "wait" in path:
            cluster.run("confirm", *server, "tor1", "1")
        elif last == 2 and "changes" in path:
            monkeypatch.undo()
            states.append(client.wait("tor1", 2).state)
            client.confirm("tor1", 2)
        return fetch(own, method, path, *more)

    server = ["--server", cluster.server]
    monkeypatch.setattr(Gateways, "fetch", meddle)
    assert client.deploy({"switch": "tor1", "ops": DRAIN["ops"]}, lambda _: None).seq == 3
    assert states == ["clear"]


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


@pytest.mark.parametrize("says_so", [True, False])
def test_an_inverse_is_pending_unless_the_sender_says_that_nothing_was_installed(
    client: Client, says_so: bool
) -> None:
    assert client.submit([DRAIN], if_safe=True)[0].recorded
    assert client.wait("tor1", 1).state == "clear"
    client.undo("tor1", 1, not_installed=says_so)
    assert client.wait("tor1", 2).state == ("not_pending" if says_so else "clear")


def test_a_change_does_not_run_out_before_its_sender_has_the_verdict(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    """tor1's is in an earlier request than the line that is held, and tor2's in the same."""
    monkeypatch.setattr("hopcheck._client._GATED_LINES", 2)
    lines: list[Change] = [{"switch": it, "ops": []} for it in ["tor1", "tor1", "tor2", "spine1"]]
    fetch, held = Gateways.fetch, b'"spine1", "after": {"tor1": 3}, "ops"'

    def hold(own: Gateways, method: str, path: str, body: bytes | None, *more: Any) -> Any:
        return fetch(own, method, path, body and body.replace(b'"spine1", "ops"', held), *more)

    monkeypatch.setattr(Gateways, "fetch", hold)
    with ThreadPoolExecutor() as pool:
        verdicts = pool.submit(client.submit, lines, if_safe=True)
        eventually(lambda: client.cut().seqs["tor2"])
        time.sleep(32)
        client.submit([{"switch": "tor1", "seq": 3, "ops": []}])
        assert all(it.recorded for it in verdicts.result())
    assert [client.wait(it, 1).state for it in ["tor1", "tor2"]] == ["clear", "clear"]


def test_the_commands_use_no_seq_from_before_a_restore(tmp_path: Path) -> None:
    cluster, config = Cluster(tmp_path), ["--config", "cluster/cluster.toml"]
    server = ["--server", cluster.server]
    commands = [[HOPCHECK, it, *server, "tor1", "1"] for it in ["wait", "confirm", "undo"]]
    start = partial(subprocess.Popen, stderr=subprocess.PIPE, text=True)
    with cluster.running(), Client(cluster.server) as client:
        cluster.load()
        client.submit([DRAIN], if_safe=True)
        cluster.run("log", "backup", *config, "saved")
    hung = [start(it) for it in commands]
    for it in hung:
        assert it.stderr
        assert "waiting for the cluster" in it.stderr.readline()
    shutil.rmtree(tmp_path / "cluster/log1")
    cluster.run("log", "restore", *config, "--name", "log1", "saved")
    with cluster.running():
        assert ["restored" in it.communicate(timeout=PATIENCE_S)[1] for it in hung] == [True] * 3
        name = json.loads(cluster.run("status", *server, "--lineage", "--json"))
        for command in commands:
            assert "restored" in start([*command, "--lineage", "1-0-1"]).communicate()[1]
        assert subprocess.call([*commands[1], "--lineage", name]) == 0


@pytest.mark.parametrize("flags", [[], ["--atomic"]])
def test_submit_records_nothing_in_another_log_than_the_named_one(
    cluster: Cluster, client: Client, flags: list[str]
) -> None:
    server = ["--server", cluster.server]
    name = json.loads(cluster.run("status", *server, "--lineage", "--json"))
    for lineage, is_meant in [("1-0-1", False), (name, True)]:
        ran = subprocess.run(
            [HOPCHECK, "submit", *server, "--if-safe", *flags, "-"],
            env={**os.environ, "HOPCHECK_LINEAGE": lineage},
            input=json.dumps(DRAIN),
            capture_output=True,
            text=True,
        )
        assert (ran.returncode == 0, "restored" not in ran.stderr) == (is_meant, is_meant)
        assert client.cut().seqs["tor1"] == is_meant


def test_an_untimed_resync_is_not_sent_again_to_a_restored_log(tmp_path: Path) -> None:
    cluster, config = Cluster(tmp_path), ["--config", "cluster/cluster.toml"]

    def resync(switch: str) -> Any:
        # It is held, and so stays unanswered.
        ops = [{"op": "clear"}]
        return {"switch": switch, "seq": 9, "resync": True, "after": {"spine1": 1}, "ops": ops}

    (tmp_path / "resync.jsonl").write_text(json.dumps(resync("tor1")))
    submit = [HOPCHECK, "submit", "--server", cluster.server, f"{tmp_path}/resync.jsonl"]
    with ThreadPoolExecutor() as pool, Client(cluster.server) as client:
        with cluster.running():
            cluster.load()
            cluster.run("log", "backup", *config, "saved")
            command = subprocess.Popen(submit, stderr=subprocess.PIPE, text=True)
            call = pool.submit(client.submit, [resync("tor2")], deadline_ms=1000 * PATIENCE_S)
            assert command.stderr
            assert any("is held" in line for line in command.stderr)
            eventually(lambda: len(client.status()["held"]) == 2)
        shutil.rmtree(tmp_path / "cluster/log1")
        cluster.run("log", "restore", *config, "--name", "log1", "saved")
        with cluster.running(), Client(cluster.server) as fresh:
            fresh.submit([resync("spine1") | {"seq": 1, "after": {}}])
            assert "restored" in command.communicate(timeout=PATIENCE_S)[1]
            with pytest.raises(Rejected, match="restored"):
                call.result()
            assert [fresh.cut().seqs[it] for it in ["tor1", "tor2"]] == [0, 0]


def test_a_list_of_steps_may_take_longer_than_the_deadline_of_each(client: Client) -> None:
    steps: list[Any] = [{"switch": "tor1", "step": it, "ops": []} for it in range(1, 3001)]
    # A busy machine may take that long over a single step.
    tries = (client.submit(steps, if_safe=True, key="k", deadline_ms=500) for _ in range(10))
    assert any(verdicts[-1].recorded for verdicts in tries)
