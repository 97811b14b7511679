"""Verdicts that are late, because every verifier is paused."""

import itertools
import json
import signal
from http.client import HTTPConnection

import pytest
from browser import Page
from conftest import Cluster, call, eventually, route

from hopcheck import Client, Notice, Verdict

LOOP_AND_REPAIR = [route("spine1", 1, 2, "t1"), route("spine1", 2, 2, "t2")]


def signal_all(cluster: Cluster, role: str, number: signal.Signals) -> None:
    for node in cluster.nodes():
        if node["role"] == role:
            cluster.signal(node["name"], number)


def test_a_report_is_owed_and_then_settled_though_its_gateway_dies(
    cluster: Cluster, client: Client
) -> None:
    signal_all(cluster, "verifier", signal.SIGSTOP)
    answers = client.report(LOOP_AND_REPAIR)
    first = list(itertools.islice(answers, 2))
    assert [(it.seq, it.position, it.owed) for it in first] == [(1, 1, True), (2, 2, True)]
    assert not any(it.final or it.passed for it in first)
    [own] = [it for it in cluster.nodes() if it["address"] == cluster.gateways[0]]
    cluster.signal(own["name"], signal.SIGKILL)
    signal_all(cluster, "verifier", signal.SIGCONT)
    settled = sorted((it.position, it.result, it.settles) for it in answers)
    assert settled == [(1, "unsafe", True), (2, "safe", True)]
    [prompt] = client.report([route("tor1", 1, 2, "up1")], release_ms=600_000)
    assert prompt.passed
    assert not prompt.settles


@pytest.mark.parametrize("query", ["", "&atomic=true", "&steps"])
def test_one_http_answer_has_each_owed_line_and_then_what_settles_it(
    cluster: Cluster, query: str
) -> None:
    signal_all(cluster, "verifier", signal.SIGSTOP)
    lines = [route("spine1", 1, 2, "t1"), route("tor1", 1, 1, "h")]
    steps = [{"step": n, **it} if query == "&steps" else it for n, it in enumerate(lines, 1)]
    connection = HTTPConnection(cluster.gateways[0])
    path = "/v1/changes?release_ms=20" + query.removesuffix("&steps")
    connection.request("POST", path, "".join(json.dumps(it) + "\n" for it in steps))
    response = connection.getresponse()
    first = [json.loads(response.readline()) for _ in lines]
    assert [(it["switch"], it["reason"]) for it in first] == [("spine1", "owed"), ("tor1", "owed")]
    signal_all(cluster, "verifier", signal.SIGCONT)
    settled = sorted(map(json.loads, response.read().splitlines()), key=lambda it: it["switch"])
    assert [(it["position"], it["settles"]) for it in settled] == [
        (it["position"], True) for it in first
    ]
    assert settled[0]["result"] == "unsafe"
    connection.close()


def test_a_watch_goes_on_past_what_is_owed_and_resumes_among_the_notices(
    cluster: Cluster, client: Client
) -> None:
    signal_all(cluster, "verifier", signal.SIGSTOP)
    client.submit(LOOP_AND_REPAIR, deadline_ms=100)
    watch = client.watch(start=0)
    assert all(isinstance(it, Verdict) and it.owed for it in itertools.islice(watch, 2))
    assert client.status()["owed"]["steps"] == 2
    assert "hopcheck_cluster_owed 2" in call(cluster.gateways[0], "/metrics")[2]
    with pytest.warns(UserWarning, match="owed"):
        assert not list(client.history(results=["unsafe"]))
    signal_all(cluster, "verifier", signal.SIGCONT)
    notices = [next(watch)]
    eventually(lambda: client.status()["owed"] is None)
    [own] = [it for it in cluster.nodes() if it["address"] == cluster.gateways[0]]
    cluster.signal(own["name"], signal.SIGKILL)
    client.submit([route("tor1", 1, 2, "up1")])
    notices.append(next(watch))
    settled = [(it.position, it.settles) for it in notices if isinstance(it, Notice)]
    assert sorted((at, it.position, it.result) for at, it in settled if it is not None) == [
        (2, 1, "unsafe"),
        (2, 2, "safe"),
    ]
    assert next(watch).position == 3
    assert [it.verdict.seq for it in client.history(results=["unsafe"])] == [1]


def test_the_console_shows_what_is_owed_and_then_how_it_was_settled(
    cluster: Cluster, client: Client, page: Page
) -> None:
    signal_all(cluster, "verifier", signal.SIGSTOP)
    client.submit(LOOP_AND_REPAIR, deadline_ms=100)
    eventually(lambda: page.texts("#feed .badge") == ["owed", "owed"])
    page.shows("#doubts li", "Verdicts owed: 2")
    signal_all(cluster, "verifier", signal.SIGCONT)
    eventually(lambda: page.texts("#feed .badge") == ["settled: unsafe", "safe", "unsafe"])
