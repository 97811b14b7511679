"""Searches of the history, and times for positions: in Python, over HTTP and in the command."""

import contextlib
import itertools
import json
import shutil
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, call, route

from hopcheck import Change, Client, Notice, Op, Rejected, _gateways


def names(client: Client, **query: Any) -> list[str]:
    return [f"{it.verdict.switch} {it.verdict.seq}" for it in client.history(**query)]


def test_changes_are_found_by_switch_prefix_result_and_time(client: Client) -> None:
    start = datetime.now(UTC)
    changes = [route("tor1", 1, 2, "up1"), route("spine1", 1, 2, "t1"), route("tor2", 1, 1, "up1")]
    verdicts = [client.submit([change])[0] for change in changes]
    last, middle, first = client.history()
    assert [list(it.ops) for it in (first, middle, last)] == [it["ops"] for it in changes]
    assert (middle.verdict.violations, middle.sender) == (verdicts[1].violations, None)
    assert middle.time is not None
    assert abs(middle.time - start) < timedelta(minutes=10)

    assert names(client, switch="tor1") == ["tor1 1"]
    assert names(client, prefix="10.1.2.9") == ["spine1 1", "tor1 1"]
    assert names(client, prefix="10.1.0.0/16", results=["safe"]) == ["tor2 1", "tor1 1"]
    assert names(client, prefix="10.1.0.0/16", exact=True) == []
    assert names(client, results=["unsafe", "unknown"]) == ["spine1 1"]
    assert names(client, start=middle.time) == ["tor2 1", "spine1 1"]
    assert names(client, start=2, until=middle.time) == ["spine1 1"]
    assert names(client, sender="ann") == []

    before = middle.time - timedelta(microseconds=1)
    assert [client.cut(it).position for it in ("1h ago", before, middle.time)] == [0, 1, 2]
    assert client.trace("tor1", "10.1.2.1", position=before).paths[0].end == "delivered"
    assert client.trace("tor1", "10.1.2.1", position=middle.time).paths[0].end == "loop"
    assert client.show("spine1", position=middle.time, dst="10.1.2.0/24") == changes[1]["ops"]
    assert client.show("spine1", position=before, dst="10.1.2.0/24") != changes[1]["ops"]
    assert list(client.watch(middle.time, middle.time)) == [verdicts[1]]


def test_the_command_searches_and_takes_times(cluster: Cluster, client: Client) -> None:
    client.submit([route("tor1", 1, 2, "up1")])
    client.edit([{"op": "add_switch", "switch": "tor3", "transit": True}])
    client.submit([route("spine1", 1, 2, "t2")])

    def run(*args: str) -> Any:
        lines = cluster.run(*args, "--server", cluster.server, "--json").splitlines()
        return [json.loads(line) for line in lines]

    last, edit, first = run("history")
    assert edit["edits"] == [{"op": "add_switch", "switch": "tor3", "transit": True}]
    assert run("history", "--limit=1") == [last]
    assert run("history", "--prefix=10.1.2.0/24", "--until", edit["time"]) == [first]
    plain = cluster.run("history", "--server", cluster.server, "--switch=tor1")
    assert plain.startswith(f"{first['time']}: safe    tor1 #1 at position 1\n")
    assert '"dst":"10.1.2.0/24"' in plain

    time = first["time"]
    assert run("cut", time) == run("cut", "1")
    assert run("show", "tor1", "--at", time) == run("show", "tor1", "--at=1")
    assert run("trace", "--from=tor1", "--dst=10.1.2.1", "--at", time)[0]["position"] == 1
    assert run("diff", "--from=1h ago", "--to", time) == run("diff", "--from=0", "--to=1")
    assert [it["position"] for it in run("watch", "--from", time, "--until", time)] == [1]


def test_pages_are_bounded_and_miss_nothing(cluster: Cluster, client: Client) -> None:
    step: list[Change] = [{"switch": "tor1", "seq": seq, "ops": []} for seq in range(1, 1201)]
    assert client.submit(step, if_safe=True, atomic=True)[0].recorded
    assert [it.verdict.seq for it in client.history()] == list(range(1, 1201))

    ops: list[Op] = [{"op": "delete_route", "dst": f"2001:db8::{n:x}"} for n in range(20_000)]
    meta = "x" * 1_000_000
    client.submit([{"switch": "tor2", "seq": seq, "ops": ops, "meta": meta} for seq in range(1, 6)])
    page = call(cluster.gateways[0], "/v1/history")[2]
    assert len(page) < 4 << 20
    assert "next" in json.loads(page.splitlines()[-1])
    found = list(client.history(switch="tor2"))
    assert [len(it.ops) + it.left_out for it in found] == [20_000] * 5
    assert found[0].left_out > 0
    wanted = next(client.history(prefix="2001:db8::4e1f"))
    assert wanted.ops == ({"op": "delete_route", "dst": "2001:db8::4e1f/128"},)


def test_what_the_gate_turned_down_is_found_once_and_after_a_restart(tmp_path: Path) -> None:
    cluster, loop = Cluster(tmp_path), route("spine1", 1, 2, "t1")
    with cluster.running(), Client(cluster.server) as client:
        cluster.load()
        client.submit([loop], dry_run=True)
        for _ in range(2):
            call(
                cluster.gateways[0], "/v1/changes?if_safe=true&attempt=7", json.dumps(loop).encode()
            )
        client.submit([route("tor2", 1, 1, "nowhere")], if_safe=True)
        client.submit([route("tor1", 1, 2, "up1")], if_safe=True)
    with cluster.running(), Client(cluster.server) as client:
        assert names(client) == ["tor1 1"]
        assert names(client, turned_down=True) == ["tor2 1", "spine1 1"]
        [found] = client.history(turned_down=True, prefix="10.1.2.0/24", start="1h ago")
        assert (found.verdict.recorded, list(found.ops)) == (False, loop["ops"])
        assert found.verdict.violations[0].kind == "loop"


def test_a_filter_is_found_by_the_destinations_that_it_matches(client: Client) -> None:
    even: Op = {
        "op": "set_filter",
        "id": "even",
        "priority": 1,
        "action": "permit",
        "match": {"dst": "10.0.0.0/255.0.1.0"},
    }
    client.submit([{"switch": "tor1", "seq": 1, "ops": [even]}])
    assert [names(client, prefix=f"10.1.{n}.0/24") for n in (1, 2)] == [[], ["tor1 1"]]
    assert names(client, prefix="10.0.0.0/8", exact=True) == []


def test_a_watch_says_what_a_restore_has_voided_and_goes_on(tmp_path: Path) -> None:
    cluster, config = Cluster(tmp_path), ["--config", "cluster/cluster.toml"]

    def record(switch: str, *seqs: int) -> None:
        client.submit({"switch": switch, "seq": seq, "ops": []} for seq in seqs)

    def brief(count: int) -> list[object]:
        return [(it.position, it.switch) for it in itertools.islice(watch, count)]

    with Client(cluster.server) as client:
        watch = client.watch(0)
        with cluster.running():
            cluster.load()
            record("tor1", 1)
            cluster.run("log", "backup", *config, "saved")
            record("tor1", 2, 3)
            assert brief(3) == [(1, "tor1"), (2, "tor1"), (3, "tor1")]
        shutil.rmtree(tmp_path / "cluster/log1")
        cluster.run("log", "restore", *config, "--name", "log1", "saved")
        with cluster.running():
            record("tor2", 1, 2, 3)
            notice = next(watch)
            assert isinstance(notice, Notice)
            assert (notice.restored, notice.position) == (True, 1)
            assert brief(3) == [(2, "tor2"), (3, "tor2"), (4, "tor2")]
        with cluster.running():
            record("tor1", 2)
            assert brief(1) == [(5, "tor1")]


def test_an_edit_is_not_sent_again_to_a_restored_log(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster, config = Cluster(tmp_path), ["--config", "cluster/cluster.toml"]

    def lose_the_answer_and_restore(_: object) -> None:
        monkeypatch.undo()
        running.close()
        shutil.rmtree(tmp_path / "cluster/log1")
        cluster.run("log", "restore", *config, "--name", "log1", "saved")
        running.enter_context(cluster.running())
        raise ConnectionResetError

    with Client(cluster.server) as client, contextlib.ExitStack() as running:
        running.enter_context(cluster.running())
        cluster.load()
        cluster.run("log", "backup", *config, "saved")
        client.status()
        monkeypatch.setattr(_gateways, "blocks_of", lose_the_answer_and_restore)
        with pytest.raises(Rejected, match="restored"):
            client.edit([{"op": "add_vrf", "vrf": "red"}])
