"""Sign-on with OpenID Connect, against a real provider and in a real browser."""

import base64
import json
import re
import stat
import time
from collections.abc import Callable, Iterator
from datetime import timedelta
from http.client import IncompleteRead
from pathlib import Path

import pytest
from browser import Page, browsing, trust
from conftest import call, eventually
from estate import ROLES, Estate, running_estate

from hopcheck import Client, Rejected

ON_CALL = {"on_call", "administrator"}
DEPLOYS = {"deployer", "administrator"}
ADMIN = {"administrator"}
IDLE = {"switch": "tor1", "ops": []}
TERMS = {"reason": "a test", "seconds": 1}


@pytest.fixture(scope="module")
def estate(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Estate]:
    with running_estate(tmp_path_factory.mktemp("estate")) as estate:
        yield estate


@pytest.fixture
def own_estate(tmp_path: Path) -> Iterator[Estate]:
    """For a test that stops or alters the issuer."""
    with running_estate(tmp_path) as estate:
        yield estate


def sign_in_at_issuer(page: Page, name: str) -> None:
    eventually(lambda: page.texts("#login"))
    page.type("login", name=f"{name}\n")


def log_in(estate: Estate, name: str, home: Path) -> tuple[int, str]:
    trust(home, estate.authority)
    with (
        estate.start("login", "--authority", str(estate.authority)) as login,
        browsing(home) as page,
    ):
        assert login.stdout is not None
        prompt = login.stdout.readline()
        found = re.fullmatch(r"Open (\S+) and confirm the code \S+\n", prompt)
        assert found, prompt
        page.follow(found[1])
        page.shows("#confirm", "Confirm")
        page.click("#confirm")
        sign_in_at_issuer(page, name)
        page.shows("#confirmed", "Done")
        return login.wait(), login.stdout.read()


def test_an_engineer_with_no_certificate_signs_in_and_opens_a_window(
    own_estate: Estate, tmp_path: Path
) -> None:
    estate = own_estate
    code, text = estate.command("status")
    assert (code, "hopcheck login" in text) == (2, True)
    assert log_in(estate, "on_call", tmp_path) == (
        0,
        "Signed in as on_call@example.com (on-call).\n",
    )
    code, text = estate.command("maintenance", "tor*", "--for", "2h")
    assert code == 0, text
    assert "window for tor1, tor2  maintenance  (granted by on_call@example.com)" in text

    token = estate.command("token")[1].strip()
    assert estate.call(token, "GET", "/v1/status")[0] == 200
    [kept] = (tmp_path / "config").rglob("*.json")
    assert stat.S_IMODE(kept.stat().st_mode) == 0o600
    signature = token.rpartition(".")[2].encode()
    files = [it for it in (tmp_path / "cluster").rglob("*") if it.is_file()]
    assert [it for it in files if signature in it.read_bytes()] == []
    assert estate.command("logout") == (0, "Signed out.\n")
    assert estate.command("status")[0] == 2


def test_someone_with_no_role_is_told_so_and_not_signed_in(estate: Estate, tmp_path: Path) -> None:
    code, text = log_in(estate, "visitor", tmp_path)
    assert (code, "visitor@example.com is in no group" in text) == (2, True)
    assert estate.command("token")[0] == 2


def test_a_login_renews_its_token_under_a_running_command(
    own_estate: Estate, tmp_path: Path
) -> None:
    estate = own_estate
    estate.start_issuer(life_s=8)
    assert log_in(estate, "deployer", tmp_path)[0] == 0
    with estate.start("watch", "--json", "--from", "1", "--until", "1") as watch:
        for _ in range(2):
            token = estate.command("token")[1].strip()
            eventually(lambda: estate.call(token, "GET", "/v1/caller")[0] == 401)  # noqa: B023
        assert estate.command("submit", "-", stdin=json.dumps(IDLE | {"seq": 1}))[0] == 0
        assert '"result":"safe"' in watch.communicate()[0]
    assert watch.returncode == 0
    assert '"sender":"deployer@example.com"' in estate.command("history", "--json")[1]


def test_the_console_signs_in_and_comes_back_to_its_link(estate: Estate, tmp_path: Path) -> None:
    trust(tmp_path, estate.authority)
    link = f"{estate.console}#show=trace&switch=tor1&dst=10.1.2.9"
    with browsing(tmp_path) as page:
        page.follow(link)
        sign_in_at_issuer(page, "viewer")
        page.shows("#caller", "viewer@example.com (viewer)")
        page.shows("#witness-title", "2 of 2 paths delivered")
        assert "hopcheck" not in page.run("return document.cookie")
        page.click("#sign-out button")
        page.shows("#signed-out", "You have signed out")
        assert page.run("return fetch('v1/status').then((it) => it.status)") == 401


def test_the_console_tells_someone_with_no_role_why(estate: Estate, tmp_path: Path) -> None:
    trust(tmp_path, estate.authority)
    with browsing(tmp_path) as page:
        page.follow(estate.console)
        sign_in_at_issuer(page, "visitor")
        page.shows("body", "visitor@example.com is in no group")


def test_a_sign_in_that_this_browser_didnt_begin_is_refused(estate: Estate) -> None:
    status, text = estate.call("", "GET", "/signed-in?code=a&state=b")
    assert (status, "no such sign-in" in text) == (403, True)


def test_another_sites_page_cant_use_the_cookie(estate: Estate) -> None:
    cookie = f"__Host-hopcheck-token0={estate.token('on_call')}"
    window = {"switches": ["tor1"], **TERMS}
    for origin, status in [(estate.console.rstrip("/"), 200), ("https://other.example", 403)]:
        gateway = estate.cluster.gateways[0]
        with estate.open(
            gateway, "POST", "/v1/waivers", window, Cookie=cookie, Origin=origin
        ) as it:
            assert it.status == status


def test_nothing_is_open_without_a_token(estate: Estate) -> None:
    api = json.loads(estate.call(estate.token("viewer"), "GET", "/openapi.json")[1])
    calls = [(method.upper(), path) for path, methods in api["paths"].items() for method in methods]
    answered = {path for method, path in calls if estate.call("", method, path)[0] != 401}
    assert answered - {"/v1/sign-on"} == {"/healthz", "/readyz"}


def test_a_token_is_no_good_without_tls(estate: Estate) -> None:
    bearer = f"Bearer {estate.token('administrator')}"
    assert call(estate.cluster.gateways[0], "/v1/status", Authorization=bearer)[0] == 401


def test_a_bad_token_is_refused_with_its_reason(estate: Estate) -> None:
    def encoded(part: object) -> str:
        return base64.urlsafe_b64encode(json.dumps(part).encode()).decode().rstrip("=")

    head, _, signature = estate.token("viewer").split(".")
    claims = estate.token("administrator").split(".")[1]
    reasons = [
        (estate.token("viewer", life_s=-1), "has expired"),
        (estate.token("viewer", nbf=int(time.time()) + 600), "isn't valid yet"),
        (estate.token("viewer", aud="wiki"), "another audience"),
        (estate.token("viewer", aud=None), "claim `aud`"),
        (estate.token("viewer", exp=None), "claim `exp`"),
        (estate.token("viewer", iss="https://other.example"), "another issuer"),
        (estate.token("viewer", email_verified=False), "hasn't verified"),
        (estate.token("sales"), "in no group"),
        (estate.token(groups=None), "in no group"),
        (f"{head}.{claims}.{signature}", "isn't signed by any key"),
        (f"{encoded({'alg': 'none'})}.{claims}.", "isn't a JSON web token"),
        (f"{encoded({'alg': 'HS256'})}.{claims}.{signature}", "isn't a JSON web token"),
        ("nonsense", "isn't a JSON web token"),
    ]
    for token, reason in reasons:
        status, text = estate.call(token, "GET", "/v1/status")
        assert (status, reason in text, token in text) == (401, True, False), text
        code, text = estate.command("status", token=token)
        assert (code, reason in text, token in text) == (2, True, False), text


def test_roles_add_up_and_no_person_has_a_certificates_name(estate: Estate) -> None:
    token = estate.token("deployer", "on_call", aud=["api", "wiki"], email=None, sub="admin")
    assert json.loads(estate.call(token, "GET", "/v1/caller")[1]) == {
        "name": "user:admin",
        "roles": ["on_call", "deployer"],
        "signed_in": True,
    }


@pytest.mark.parametrize("role", ROLES)
def test_each_role_has_just_its_rights_over_http(estate: Estate, role: str) -> None:
    calls: list[tuple[str, str, object, set[str]]] = [
        ("GET", "/v1/tables", None, {*ROLES}),
        ("GET", "/metrics", None, {*ROLES}),
        ("POST", "/v1/changes?dry_run=true", IDLE, {*ROLES}),
        ("POST", "/v1/waivers", {"expect": {"kind": "loop"}, **TERMS}, ON_CALL),
        ("POST", "/v1/waivers", {"switches": ["tor1"], **TERMS}, ON_CALL),
        ("DELETE", "/v1/waivers?id=none", None, ON_CALL),
        ("POST", "/v1/trust", {"switches": ["tor1"], **TERMS}, ON_CALL),
        ("POST", "/v1/trust", {"switches": ["tor1"], "withdraw": True}, ON_CALL),
        ("POST", "/v1/trust", {"switches": ["none"], "retire": True, "reason": "a"}, ADMIN),
        ("POST", "/v1/trust", {"switches": ["none"], "agentless": True, "reason": "a"}, ADMIN),
        ("PUT", "/v1/intents", {}, ADMIN),
        ("POST", "/v1/edits", {}, ADMIN),
    ]
    token = estate.token(role)
    for method, path, body, allowed in calls:
        status, text = estate.call(token, method, path, body)
        assert status != 401
        assert (status != 403) == (role in allowed), (method, path, text)
    seq = json.loads(estate.call(token, "GET", "/v1/cut")[1])["seqs"].get("tor1", 0) + 1
    verdict = json.loads(estate.call(token, "POST", "/v1/changes", IDLE | {"seq": seq})[1])
    assert verdict["result"] == ("safe" if role in DEPLOYS else "refused"), verdict


@pytest.mark.parametrize("role", ROLES)
def test_each_role_has_just_its_rights_over_grpc(estate: Estate, role: str) -> None:
    commands = [
        ("status", {*ROLES}),
        ("export --out {out}", {*ROLES}),
        ("submit --if-safe -", DEPLOYS),
        ("maintenance tor1 --for 1s", ON_CALL),
        ("waive --kind loop --reason a --for 1s", ON_CALL),
        ("switch vouch tor1 --reason a --for 1s", ON_CALL),
        ("switch unvouch tor1", ON_CALL),
        ("switch agentless tor1 --reason a", ADMIN),
        ("alerts", ADMIN),
    ]
    token = estate.token(role)
    for words, allowed in commands:
        args = words.format(out=estate.cluster.folder / role).split()
        code, text = estate.command(*args, token=token, stdin=json.dumps(IDLE))
        assert code == (0 if role in allowed else 2), (words, text)


def test_a_stream_ends_when_its_token_does(estate: Estate) -> None:
    bearer = f"Bearer {estate.token('viewer', life_s=5)}"
    with estate.open(estate.cluster.gateways[0], "GET", "/v1/watch", Authorization=bearer) as it:
        assert it.status == 200
        with pytest.raises((IncompleteRead, ConnectionError)):
            it.read()
    code, text = estate.command("watch", token=estate.token("viewer", life_s=3))
    assert (code, "has expired" in text) == (2, True)


def test_python_takes_a_token_or_a_function_that_renews_it(estate: Estate) -> None:
    def client(token: str | Callable[[], str]) -> Client:
        return Client(estate.cluster.server, token=token, authority=estate.authority)

    with client(estate.token("on_call")) as on_call:
        window = on_call.maintenance("spine1", duration=timedelta(seconds=1))
        assert (window["switches"], window["granted_by"]) == (["spine1"], "ann@example.com")
    expired = estate.token("viewer", life_s=-1)
    with client(expired) as late, pytest.raises(Rejected, match="has expired"):
        late.status()
    tokens, fresh = iter([expired]), estate.token("viewer")
    with client(lambda: next(tokens, fresh)) as renewing:
        assert renewing.status()["ready"]


def test_keys_rotate_and_outlast_an_outage_of_the_issuer(own_estate: Estate) -> None:
    estate = own_estate
    first = estate.token("deployer")
    assert estate.call(first, "GET", "/v1/status")[0] == 200
    estate.start_issuer(key="third")
    unseen = estate.token("deployer")
    estate.start_issuer(key="second")
    second = estate.token("deployer")
    assert estate.call(second, "GET", "/v1/status")[0] == 200
    assert "isn't signed by any key" in estate.call(first, "GET", "/v1/status")[1]

    estate.stop_issuer()
    assert "can't be reached" in estate.call(unseen, "GET", "/v1/status")[1]
    assert estate.call("", "GET", "/sign-in")[0] == 503
    assert "hopcheck_gateway_issuer_up 0" in estate.call(second, "GET", "/metrics")[1]
    assert '"safe"' in estate.call(second, "POST", "/v1/changes", IDLE | {"seq": 1})[1]
    admin = ["--credential", str(estate.authority.with_name("admin.pem"))]
    assert estate.command("submit", *admin, "-", stdin=json.dumps(IDLE | {"seq": 2}))[0] == 0
