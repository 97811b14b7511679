"""The Helm chart. No Kubernetes runs here, so its pods are started as processes on loopback."""

import contextlib
import re
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest
import yaml
from conftest import HOPCHECK, ROOT, Cluster, call, eventually

from hopcheck import Client

CHART = str(ROOT / "deploy/helm/hopcheck")
EVERY_OPTION = [
    "metrics.credentialSecret=scraper",
    "service.annotations.a=b",
    "log.storageClass=fast",
    "settings=replicas = 1",
]

pytestmark = pytest.mark.skipif(not shutil.which("helm"), reason="this test needs helm")


def flags(values: list[str]) -> list[str]:
    return [f"--set={it}" for it in values]


def render(*values: str) -> dict[tuple[str, str], Any]:
    text = subprocess.check_output(["helm", "template", "east", CHART, *flags([*values])])
    return {(it["kind"], it["metadata"]["name"]): it for it in yaml.safe_load_all(text) if it}


@pytest.mark.parametrize("values", [[], EVERY_OPTION])
def test_it_lints(values: list[str]) -> None:
    subprocess.run(["helm", "lint", "--strict", CHART, *flags(values)], check=True)


def test_its_pods_make_a_cluster_and_pass_their_probes(tmp_path: Path) -> None:
    objects = render("log.count=3", "verifier.count=1", *EVERY_OPTION)
    cluster, certs = Cluster(tmp_path), tmp_path / "certs"
    ports = iter(range(cluster.port, cluster.port + 12))
    moved: dict[tuple[str, int], str] = {}

    def on_loopback(node: re.Match[str]) -> str:
        own, http = (
            moved.setdefault((node[1], it), f"127.0.0.1:{next(ports)}") for it in (7000, 7100)
        )
        line = re.sub(r'"[^"]+:7000"', f'"{own}"', node[0]).replace("0.0.0.0:7100", http)
        return line.replace("/var/lib/hopcheck", str(tmp_path / "volumes" / node[1]))

    config = objects["ConfigMap", "east-config"]["data"]["cluster.toml"]
    certs.mkdir()
    (certs / "cluster.toml").write_text(re.sub(r'\{ name = "(.+?)".*', on_loopback, config))
    shutil.copy(tmp_path / "network.json", certs)
    cluster.run("certs", "--config", "certs/cluster.toml")

    with contextlib.ExitStack() as running:
        probes = []
        for role in ["log", "verifier", "gateway"]:
            spec = objects["StatefulSet", f"east-{role}"]["spec"]
            [container] = spec["template"]["spec"]["containers"]
            sources = spec["template"]["spec"]["volumes"][-1]["projected"]["sources"]
            (tmp_path / role / "tls").mkdir(parents=True)
            for name in ["cluster.toml", "network.json"]:
                shutil.copy(certs / name, tmp_path / role)
            for item in sources[-1]["secret"]["items"]:
                shutil.copy(certs / "tls" / item["key"], tmp_path / role / item["path"])
            named = {it["name"]: it["containerPort"] for it in container["ports"]}
            for pod in (f"east-{role}-{it}" for it in range(spec["replicas"])):
                args = (it.replace("$(POD_NAME)", pod) for it in container["args"])
                words = [it.replace("/etc/hopcheck", role) for it in args]
                process = running.enter_context(subprocess.Popen([HOPCHECK, *words], cwd=tmp_path))
                running.callback(process.kill)
                for probe in ["startupProbe", "readinessProbe", "livenessProbe"]:
                    get = container[probe]["httpGet"]
                    probes.append((moved[pod, named[get["port"]]], get["path"]))

        def all_pass() -> bool:
            with contextlib.suppress(ConnectionError):
                return all(call(*probe)[0] == 200 for probe in probes)
            return False

        eventually(all_pass)
        server, admin = moved["east-gateway-0", 7000], certs / "tls/admin.pem"
        cluster.run("load", "--server", server, "--credential", str(admin), "-")
        with Client(server, credential=admin) as client:
            assert client.submit([{"switch": "tor1", "seq": 1, "ops": []}])[0].result == "safe"
