"""What the HTTP API takes, and how much."""

import codecs
import gzip
import json
import signal
from concurrent.futures import ThreadPoolExecutor, as_completed

from conftest import PATIENCE_S, Cluster, call, route

from hopcheck import Client


def test_every_call_refuses_an_unknown_parameter(cluster: Cluster) -> None:
    gateway = cluster.gateways[0]
    paths = json.loads(call(gateway, "/openapi.json")[2])["paths"]
    calls = [(method, path) for path in paths if path.startswith("/v1/") for method in paths[path]]
    assert len(calls) > 20
    for method, path in calls:
        status, _, text = call(gateway, f"{path}?only_trying=true", b"", method.upper())
        assert (status, "only_trying" in text) == (400, True), (method, path)


def test_one_indented_object_is_one_line_however_it_was_saved(cluster: Cluster) -> None:
    text = json.dumps(route("tor1", 1, 2, "up1"), indent=2).encode()
    for body in [text, codecs.BOM_UTF8 + text, gzip.compress(text)]:
        answer = call(cluster.gateways[0], "/v1/changes?dry_run=true", body)[2]
        assert [json.loads(line)["result"] for line in answer.splitlines()] == ["safe"]


def test_gzipped_bodies_count_at_their_unpacked_size(cluster: Cluster) -> None:
    body = gzip.compress(b"x" * (1 << 20) + b"\n", 1) * 200
    logs = [node["name"] for node in cluster.nodes() if node["role"] == "log"]
    with ThreadPoolExecutor() as pool:
        # No line is answered without the log, so two bodies stay in hand and a third is too much.
        for name in logs:
            cluster.signal(name, signal.SIGSTOP)
        try:
            posts = [pool.submit(call, cluster.gateways[0], "/v1/changes", body) for _ in range(3)]
            status, _, text = next(as_completed(posts, PATIENCE_S)).result()
        finally:
            for name in logs:
                cluster.signal(name, signal.SIGCONT)
    assert (status, "too many large requests" in text) == (503, True)


def test_an_answer_that_is_too_long_to_hold_has_every_line_in_order(client: Client) -> None:
    client.set_intents(
        {"id": f"web {port}", "must": "reach", "match": {"dst": "10.1.2.0/24", "dport": port}}
        for port in range(100)
    )
    step = [route("spine1", seq, 2, "t1") for seq in range(1, 601)]
    verdicts = client.submit(step, dry_run=True, atomic=True)
    assert [it.seq for it in verdicts] == list(range(1, 601))
    assert len(json.dumps(verdicts[-1].raw)) * len(step) > 20 << 20
