"""The HTTP API against its description, and each node's metrics and health."""

import gzip
import json
import re
import signal
import tomllib
from typing import Any

import jsonschema
import openapi_spec_validator
from conftest import ROOT, Cluster, call, eventually, route


def text_of(*changes: object) -> bytes:
    return "".join(json.dumps(change) + "\n" for change in changes).encode()


def test_every_described_call_answers_as_described(cluster: Cluster) -> None:
    gateway = cluster.gateways[0]
    api = json.loads(call(gateway, "/openapi.json")[2])
    openapi_spec_validator.validate(api)
    untried = {(method, path) for path, methods in api["paths"].items() for method in methods}

    def check(method: str, target: str, *body: object, status: int = 200) -> Any:
        path = target.partition("?")[0]
        untried.discard((method, path))
        answer = call(gateway, target, text_of(*body) or None, method.upper())
        assert answer[0] == status, answer
        described = api["paths"][path][method]["responses"].get(str(status))
        content = (described or api["components"]["responses"]["Problem"])["content"]
        schema = {**content[answer[1].partition(";")[0]]["schema"], "components": api["components"]}
        lines = map(json.loads, answer[2].splitlines()) if "json" in answer[1] else [answer[2]]
        [first, *rest] = lines
        for line in [first, *rest]:
            jsonschema.validate(line, schema)
        return first

    changes = [route("spine1", 1, 2, "t1"), route("tor1", 1, 2, "up1"), {"switch": 7}]
    check("post", "/v1/changes", *changes)
    check("post", "/v1/edits?dry_run=true", {"edits": [{"op": "add_vrf", "vrf": "blue"}]})
    check("get", "/v1/inverse?switch=spine1&seq=1")
    check("get", "/v1/watch?from=0&until=2")
    check("post", "/v1/progress", {"switch": "tor2", "time_us": 1, "seq": 0, "sign_off": True})
    check("post", "/v1/progress", {"switch": "tor9", "time_us": 1, "seq": 0}, status=400)
    check("get", "/v1/clock")
    check("get", "/v1/history?limit=1")
    check("get", "/v1/history?result=fine", status=400)
    check("get", "/v1/history?switch=tor9", status=409)
    check("get", "/v1/tables?switch=tor1")
    check("get", "/v1/cut?position=1h+ago")
    check("get", "/v1/cut?position=2999-01-01", status=409)
    check("get", "/v1/cut")
    check("get", "/v1/cut?position=99", status=409)
    check("get", "/v1/cut?position=soon", status=400)
    check("get", "/v1/trace?switch=tor1&dst=10.1.2.1&proto=6")
    check("post", "/v1/diff?from=0")
    check("put", "/v1/intents", {"id": "up", "must": "reach", "match": {"dst": "10.1.2.0/24"}})
    waiver = check(
        "post", "/v1/waivers", {"expect": {"kind": "loop"}, "reason": "x", "seconds": 999}
    )
    check("post", "/v1/plan", {"switch": "tor1", "ops": []})
    check("get", "/v1/waivers")
    check("post", "/v1/trust", {"switches": ["tor2"], "reason": "x", "seconds": 999})
    check("delete", f"/v1/waivers?id={waiver['id']}")
    check("post", "/v1/wait", {"switch": "tor1", "seq": 1}, {"switch": "tor9", "seq": 1})
    check("post", "/v1/confirm", {"switch": "tor1", "seq": 1})
    check("post", "/v1/confirm", {"switch": "tor1", "seq": 1, "recorded": False}, status=400)
    check("post", "/v1/undo?switch=tor1&seq=1")
    check("post", "/v1/waivers", {"switches": ["tor*"], "reason": "x", "seconds": 999})
    check("get", "/v1/sign-on", status=404)
    for method, path in sorted(untried):
        check(method, path)


def test_a_body_may_be_saved_in_any_usual_way(cluster: Cluster) -> None:
    lines = text_of(route("tor1", 1, 2, "up1"), route("tor2", 1, 1, "up1"))
    path = "/v1/changes?dry_run=true"
    clean = call(cluster.gateways[0], path, lines)
    assert [json.loads(line)["result"] for line in clean[2].splitlines()] == ["safe", "safe"]
    for body in [gzip.compress(lines), b"\xef\xbb\xbf" + lines.replace(b"\n", b"\r\n\r\n")]:
        assert call(cluster.gateways[0], path, body) == clean
    indented = json.dumps(route("tor1", 1, 2, "up1"), indent=2).encode()
    assert call(cluster.gateways[0], path, indented)[2] == clean[2].splitlines(True)[0]


def test_a_misspelt_flag_or_another_sites_page_records_nothing(cluster: Cluster) -> None:
    gateway, body = cluster.gateways[0], text_of(route("tor1", 1, 2, "up1"))
    status, _, text = call(gateway, "/v1/changes?dryrun=true", body)
    assert (status, "dry_run" in text) == (400, True)
    assert call(gateway, "/v1/changes", body, Origin="http://other.example")[0] == 403
    assert call(gateway, "/v1/changes", body, Host="other.example")[0] == 403
    assert json.loads(call(gateway, "/v1/cut", Origin=f"http://{gateway}")[2])["position"] == 0


def test_every_node_has_the_metrics_that_the_alerts_and_dashboard_use(cluster: Cluster) -> None:
    call(cluster.gateways[0], "/v1/changes", text_of(route("spine1", 1, 2, "t1")))
    nodes = tomllib.loads((cluster.folder / "cluster/cluster.toml").read_text())["nodes"]
    ports = {node["name"]: node.get("http", node["address"]) for node in nodes}
    assert {call(port, "/readyz")[0] for port in ports.values()} == {200}
    pages = {name: call(port, "/metrics")[2] for name, port in ports.items()}
    assert 'hopcheck_verdicts_total{result="unsafe"} 1' in pages["gateway1"]
    shown = set(re.findall(r"^hopcheck_\w+", "".join(pages.values()), re.MULTILINE))
    for file in ["deploy/prometheus/alerts.yml", "deploy/grafana/dashboard.json"]:
        assert set(re.findall(r"hopcheck_\w+", (ROOT / file).read_text())) - shown == set()

    for name in ["log1", "log2"]:
        cluster.signal(name, signal.SIGKILL)
    for name in ["gateway1", "log3", "verifier1"]:
        eventually(lambda port=ports[name]: call(port, "/readyz")[0] == 503)  # type: ignore[misc]
        assert call(ports[name], "/healthz")[0] == 200
    assert "hopcheck_ready 0" in call(ports["gateway1"], "/metrics")[2]
