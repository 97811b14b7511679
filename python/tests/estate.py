"""A cluster with sign-on, and its issuer."""

import contextlib
import json
import os
import shutil
import ssl
import subprocess
import time
from collections.abc import Iterator
from http.client import HTTPResponse, HTTPSConnection
from pathlib import Path
from typing import Any

import pytest
from conftest import HOPCHECK, PATIENCE_S, PORTS, ROOT, Cluster

PROVIDER = ROOT / "target/oidc-provider"
ROLES = ["viewer", "on_call", "deployer", "administrator"]


class Estate:
    """The group that has each role is called as the role is."""

    def __init__(self, folder: Path) -> None:
        self.cluster = Cluster(folder)
        self.authority = folder / "cluster/tls/authority.crt"
        self.issuer_address = f"127.0.0.1:{self.cluster.port + PORTS - 1}"
        self.issuer_url = f"https://{self.issuer_address}"
        self.console = f"https://{self.cluster.gateways[0]}/"
        self.environment = {**os.environ, "XDG_CONFIG_HOME": str(folder / "config")}
        self.environment["HOPCHECK_SERVER"] = self.cluster.server
        self._issuer: subprocess.Popen[str] | None = None

    def turn_on_sign_on(self) -> None:
        self.cluster.run("certs", "--config", "cluster/cluster.toml")
        with (self.cluster.folder / "cluster/cluster.toml").open("a") as file:
            file.write(f'[sign_on]\nissuer = "{self.issuer_url}"\nclient_id = "hopcheck"\n')
            file.write('audiences = ["api"]\nissuer_authority = "tls/authority.crt"\n')
            file.write("[sign_on.roles]\n" + "".join(f'{it} = ["{it}"]\n' for it in ROLES))

    def start_issuer(self, key: str = "first", life_s: int = 3600) -> None:
        self.stop_issuer()
        folder = self.cluster.folder
        settings = {
            "port": int(self.issuer_address.rpartition(":")[2]),
            # Any certificate for 127.0.0.1 will do.
            "pem": "cluster/tls/gateway2.pem",
            "keyFile": f"{key}.jwk",
            "redirects": [f"{self.console}signed-in"],
            "lifeS": life_s,
        }
        (folder / "issuer.json").write_text(json.dumps(settings))
        words = ["node", str(Path(__file__).with_name("issuer.mjs")), str(PROVIDER), "issuer.json"]
        self._issuer = subprocess.Popen(words, cwd=folder, stdout=subprocess.PIPE, text=True)
        assert self._issuer.stdout is not None
        assert "ready\n" in self._issuer.stdout

    def stop_issuer(self) -> None:
        if issuer := self._issuer:
            with issuer:
                issuer.kill()
        self._issuer = None

    @contextlib.contextmanager
    def open(
        self, address: str, method: str, path: str, body: object = None, **headers: str
    ) -> Iterator[HTTPResponse]:
        tls = ssl.create_default_context(cafile=self.authority)
        with contextlib.closing(HTTPSConnection(address, context=tls, timeout=PATIENCE_S)) as it:
            it.request(method, path, None if body is None else json.dumps(body), headers)
            yield it.getresponse()

    def token(self, *groups: str, life_s: int = 3600, **claims: Any) -> str:
        """Signed with the issuer's key. A claim that is `None` is left out."""
        usual = {"iss": self.issuer_url, "aud": "hopcheck", "sub": "1", "email": "ann@example.com"}
        claims = usual | {"groups": groups, "exp": int(time.time()) + life_s} | claims
        claims = {name: value for name, value in claims.items() if value is not None}
        with self.open(self.issuer_address, "POST", "/mint", claims) as response:
            return response.read().decode()

    def call(self, token: str, method: str, path: str, body: object = None) -> tuple[int, str]:
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        with self.open(self.cluster.gateways[0], method, path, body, **headers) as response:
            return response.status, response.read().decode()

    def start(self, *args: str, token: str = "") -> subprocess.Popen[str]:
        """The command, whose two outputs come as one."""
        shown = {"HOPCHECK_TOKEN": token, "HOPCHECK_AUTHORITY": str(self.authority)}
        return subprocess.Popen(
            [HOPCHECK, *args],
            env={**self.environment, **shown} if token else self.environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def command(self, *args: str, token: str = "", stdin: str = "") -> tuple[int, str]:
        with self.start(*args, token=token) as process:
            text = process.communicate(stdin)[0]
        return process.returncode, text


@contextlib.contextmanager
def running_estate(folder: Path) -> Iterator[Estate]:
    if not shutil.which("node") or not PROVIDER.exists():
        pytest.skip("this test needs Node.js, and the oidc-provider that .ci/run installs")
    estate = Estate(folder)
    with estate.cluster.running():
        estate.cluster.load()
    estate.turn_on_sign_on()
    try:
        # The cluster starts while its issuer is down.
        with estate.cluster.running():
            estate.start_issuer()
            yield estate
    finally:
        estate.stop_issuer()
