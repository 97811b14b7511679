"""A watch misses nothing at its ends, or where a restore has cut the log."""

import contextlib
import itertools
import json
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from http.client import HTTPConnection
from pathlib import Path

import pytest
from conftest import HOPCHECK, PATIENCE_S, Cluster, call, eventually, route

from hopcheck import Client, Notice, Rejected, Verdict


def now_us() -> int:
    return time.time_ns() // 1000


def suspect_a_loop(client: Client) -> None:
    """At position 1. It stays a suspicion until tor1 reports its progress."""
    client.progress({"tor1": 0}, now_us())
    eventually(lambda: client.status()["stale"])
    [verdict] = client.submit([{**route("spine1", 1, 2, "t1"), "time_us": now_us()}])
    assert (verdict.position, verdict.reason) == (1, "stale")


def end_the_suspicion(client: Client) -> None:
    """And then records a change, which is the last thing that a watch gives."""

    def has_ended() -> bool:
        client.progress({"tor1": 0}, now_us())
        return any(isinstance(it, Notice) for it in client.watch(1, 1))

    eventually(has_ended)
    assert client.submit([{"switch": "tor2", "seq": 1, "ops": []}])[0].position == 2


def test_a_notice_at_the_last_position_of_a_backup_is_not_skipped(tmp_path: Path) -> None:
    cluster, config = Cluster(tmp_path), ["--config", "cluster/cluster.toml"]
    with Client(cluster.server) as client:
        watch = client.watch(0)
        with cluster.running():
            cluster.load()
            suspect_a_loop(client)
            assert next(watch).position == 1
            cluster.run("log", "backup", *config, "saved")
            client.submit([{"switch": "tor2", "seq": 1, "ops": []}])
            assert any(it.position == 2 for it in watch)
        shutil.rmtree(tmp_path / "cluster/log1")
        cluster.run("log", "restore", *config, "--name", "log1", "saved")
        with cluster.running():
            end_the_suspicion(client)
            assert any("restored" in it.raw for it in watch)
            after = next(watch)
            assert (type(after), after.position, after.switch) == (Notice, 1, "spine1")


def test_a_watch_with_no_start_gets_a_notice_that_comes_before_any_change(
    cluster: Cluster, client: Client
) -> None:
    suspect_a_loop(client)
    with contextlib.closing(HTTPConnection(cluster.gateways[0], timeout=PATIENCE_S)) as connection:
        connection.request("GET", "/v1/watch?until=2")
        response = connection.getresponse()
        end_the_suspicion(client)
        lines = response.read().decode()
    entries = [(it["position"], "result" in it) for it in map(json.loads, lines.splitlines())]
    assert (entries, response.headers["hopcheck-from"]) == ([(1, False), (2, True)], "2")
    again = f"/v1/watch?until=2&{response.headers['hopcheck-resume']}"
    assert call(cluster.gateways[0], again)[2] == lines


def test_a_watch_until_a_time_just_ahead_lasts_until_then(client: Client) -> None:
    end = datetime.now(UTC) + timedelta(seconds=3)
    with ThreadPoolExecutor() as pool:
        watching = pool.submit(lambda: (list(client.watch(0, end)), datetime.now(UTC)))
        client.submit([route("spine1", 1, 2, "t1")])
        is_in_time = datetime.now(UTC) < end
        verdicts, ended = watching.result()
    assert ended > end - timedelta(seconds=1)
    assert len(verdicts) >= is_in_time


def test_a_number_of_any_length_in_meta_is_read(cluster: Cluster, client: Client) -> None:
    digits = "7" * 5000
    line = f'{{"switch": "tor1", "seq": 1, "ops": [], "meta": [{digits}, 7]}}'
    call(cluster.gateways[0], "/v1/changes", line.encode())
    assert next(client.watch(1, 1)).raw["meta"] == [Decimal(digits), 7]
    assert next(client.history()).verdict.meta == [Decimal(digits), 7]


def test_a_watch_from_a_time_gets_a_notice_that_comes_before_any_change(
    cluster: Cluster, client: Client
) -> None:
    suspect_a_loop(client)
    # Times are kept to the millisecond.
    time.sleep(0.05)
    start = datetime.now(UTC)
    end_the_suspicion(client)
    assert [(type(it), it.position) for it in client.watch(start, 2)] == [(Notice, 1), (Verdict, 2)]
    flags = ["--json", "--server", cluster.server, "--from", start.isoformat(), "--until", "2"]
    printed = subprocess.run([HOPCHECK, "watch", *flags], capture_output=True, check=False).stdout
    assert [json.loads(line)["position"] for line in printed.splitlines()] == [1, 2]


def test_a_watch_from_before_the_retained_history_is_rejected(tmp_path: Path) -> None:
    cluster, config = Cluster(tmp_path), tmp_path / "cluster/cluster.toml"
    with cluster.running():
        cluster.load()
    settings = {"changes": 1, "hours": 0, "rewind_s": 1, "snapshot_after_kib": 64}
    text = config.read_text()
    for name, value in settings.items():
        text, count = re.subn(rf"(?m)^{name} = .*$", f"{name} = {value}", text)
        assert count == 1, text
    config.write_text(text)
    seqs = itertools.count(1)

    def has_dropped_some() -> bool:
        client.submit({"switch": "tor1", "seq": next(seqs), "ops": []} for _ in range(1000))
        return bool(client.status()["retained_from"] > 1)

    with cluster.running(), Client(cluster.server) as client:
        eventually(has_dropped_some)
        status, _, answer = call(cluster.gateways[0], "/v1/watch?from=1")
        assert (status, "no longer retained" in answer) == (400, True)
        with pytest.raises(Rejected, match="no longer retained"):
            next(client.watch(1))
