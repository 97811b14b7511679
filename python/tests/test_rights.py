"""Every call of every interface, by every sort of caller, against docs/sign-on.md and security.md.

A call that is allowed must work. One that isn't must say so, and leave the cluster as it was.
"""

import json
import re
from collections.abc import Callable, Iterator
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from typing import Any

import pytest
from conftest import ROOT, route
from estate import Estate, running_estate
from wire import Caller, Message, Reply

# Each sort of caller, by its token's groups or its flags for `hopcheck certs`.
PEOPLE = {it: [it] for it in ["viewer", "on_call", "deployer", "administrator"]}
PEOPLE |= {"both": ["on_call", "deployer"], "no_role": ["sales"], "expired": ["administrator"]}
CERTIFICATES = {
    "read_only": "--read-only",
    "pager": "--on-call",
    "tor1": "--switches tor1",
    "tor2": "--switches tor2",
    "tor1_alone": "--switches tor1 --own-rules-only",
    "tor2_alone": "--switches tor2 --own-rules-only",
    "tor1_expects": "--switches tor1 --expect-anything",
    "admin2": "--admin",
}
ANYONE = {*PEOPLE, *CERTIFICATES, "verifier1", "nobody"}
KNOWN = ANYONE - {"nobody", "no_role", "expired"}
ADMIN = {"administrator", "admin2"}
ON_CALL = ADMIN | {"on_call", "both", "pager"}
CHANGES_ALL = ADMIN | {"deployer", "both"}
# Every call is about tor1.
CHANGES = CHANGES_ALL | {"tor1", "tor1_alone", "tor1_expects"}
EXPECTS = ADMIN | {"tor1_expects"}
READS = KNOWN - {"tor2_alone"}
READS_ALL = READS - {"tor1_alone"}


@dataclass
class Row:
    """In its texts, `"NEXT"` is tor1's next `seq`, and LAST that of a gated change just made."""

    allowed: set[str]
    # For HTTP, a method, a path and a body. For gRPC, a method and a request.
    http: tuple[str, str, str | None] | None = None
    grpc: tuple[str, Message] | None = None
    # What it says, if its status needn't be 200. Some can't succeed here, and get as far as this.
    says: str | None = None
    # That change is already clear to be installed.
    is_clear: bool = False


def line(**more: object) -> str:
    return json.dumps({"switch": "tor1", "seq": "NEXT", "ops": []} | more)


def expecting(*prefixes: str) -> str:
    return line(expect=[{"kind": "black_hole", "match": {"dst": it}} for it in prefixes])


def get(path: str) -> tuple[str, str, None]:
    return "GET", path, None


def post(path: str, body: object) -> tuple[str, str, str]:
    return "POST", path, body if isinstance(body, str) else json.dumps(body)


def changes(*lines: str) -> list[Message]:
    return [{1: number, 2: it} for number, it in enumerate(lines, 1)]


def recording(allowed: set[str], text: str) -> list[Row]:
    """All the ways to record a change."""
    atomic, ungated = {2: True}, {2: True, 7: True}
    whole = {2: changes(text), 3: True}
    return [
        Row(allowed, post("/v1/changes", text), ("Submit", {2: changes(text)})),
        Row(allowed, post("/v1/changes?if_safe=true", text), ("Submit", {1: {1: 1}, 2: whole[2]})),
        Row(allowed, post("/v1/changes?atomic=true", text), ("Propose", {1: ungated} | whole)),
        Row(
            allowed,
            post("/v1/changes?atomic=true&if_safe=true", text),
            ("Propose", {1: atomic} | whole),
        ),
    ]


BLANKET = line(expect=[{"kind": "black_hole"}])
BROAD_LOCAL = line(ops=[{"op": "set_local", "id": "all", "dst": "11.0.0.0/8"}])
OF_BOTH = [json.dumps({"switch": it, "ops": []}) for it in ["tor1", "tor2"]]
NAMED = '{"switch": "tor1", "seq": LAST}'
INSTALL = {1: 1, 2: "tor1", 3: "LAST"}
OF_LAST: Message = {1: "tor1", 2: "LAST"}
EDIT = json.dumps({"edits": [{"op": "add_vrf", "vrf": "vLAST"}]})
INTENT = '{"id": "iLAST", "must": "not_reach", "match": {"dst": "10.7.0.0/24"}}'
LABELS = '{"switch": "tor1", "labels": {"pod": "pLAST"}}'
LOOP = {"kind": "loop", "match": {"dst": "10.7.0.0/24"}}
TERMS = {"reason": "a test", "seconds": 3600}
OF_SPINE = {"switches": ["spine1"], "reason": "a test"}
SPINE: Message = {1: "spine1", 2: "a test"}
SIGN_OFF = '{"switch": "tor1", "seq": LAST, "time_us": 1, "sign_off": true}'

ROWS = [
    *(Row(ANYONE, get(it)) for it in ["/healthz", "/readyz", "/v1/sign-on", "/", "/history.js"]),
    Row(ANYONE, get("/sign-in"), says=""),
    Row(ANYONE, get("/signed-in?code=a&state=b"), says="no such sign-in"),
    Row(ANYONE, post("/sign-out", ""), says=""),
    *(Row(KNOWN, get(it)) for it in ["/v1/caller", "/v1/waits"]),
    Row(KNOWN, get("/metrics"), says="hopcheck_ready"),
    Row(KNOWN, get("/openapi.json"), says="/v1/changes"),
    Row(KNOWN, get("/v1/status"), ("Status", {})),
    Row(KNOWN, get("/v1/clock"), ("Clock", {})),
    Row(KNOWN, get("/v1/network"), ("Network", {})),
    Row(KNOWN, get("/v1/cut"), ("Cut", {1: 1})),
    Row(KNOWN, get("/v1/audit"), ("Audit", {})),
    Row(KNOWN, get("/v1/faults"), ("Faults", {})),
    Row(KNOWN, get("/v1/watch?from=1&until=1"), ("Watch", {1: 1, 2: 1})),
    Row(KNOWN, get("/v1/intents"), ("Intents", {})),
    Row(KNOWN, get("/v1/waivers"), ("Waivers", {})),
    Row(KNOWN, get("/v1/waivers?expected=true"), ("Waivers", {3: True})),
    Row(KNOWN, get("/v1/incidents"), ("Incidents", {})),
    Row(KNOWN, get("/v1/labels"), ("Labels", {})),
    Row(KNOWN, grpc=("Pulse", {})),
    Row(KNOWN, grpc=("Interfaces", {})),
    Row(KNOWN, grpc=("Locate", {1: "1"})),
    *(
        Row(
            KNOWN,
            post("/v1/changes?dry_run=true", it),
            ("Propose", {1: {1: True}, 2: changes(it), 3: True}),
        )
        for it in [line(), BLANKET]
    ),
    Row(KNOWN, post("/v1/edits?dry_run=true", EDIT), ("Edit", {1: changes(EDIT), 2: True})),
    Row(READS, get("/v1/tables?switch=tor1"), ("Tables", {2: "tor1"})),
    Row(READS, get("/v1/history?switch=tor1&limit=1"), ("History", {1: "tor1", 9: 1})),
    Row(READS, get("/v1/inverse?switch=tor1&seq=LAST"), ("Inverse", OF_LAST)),
    Row(READS, grpc=("InverseInPieces", OF_LAST)),
    Row(READS, grpc=("Changes", OF_LAST)),
    Row(READS_ALL, grpc=("Tables", {})),
    Row(READS_ALL, get("/v1/history?limit=1"), ("History", {9: 1})),
    Row(READS_ALL, get("/v1/history?summary=true"), ("History", {11: True})),
    Row(READS_ALL, get("/v1/history?turned_down=true"), ("History", {8: True})),
    Row(
        READS_ALL,
        get("/v1/trace?switch=tor1&dst=10.1.2.9"),
        ("Trace", {2: "tor1", 4: '{"dst": "10.1.2.9"}'}),
    ),
    Row(READS_ALL, post("/v1/diff", line()), ("Diff", {3: changes(line())})),
    Row(READS_ALL, get("/v1/whatif?each=link"), ("WhatIf", {1: "link"})),
    Row(READS_ALL, post("/v1/plan", line()), ("Plan", {1: changes(line())})),
    *recording(CHANGES, line()),
    *recording(CHANGES, expecting("10.7.0.0/16")),
    *recording(EXPECTS, BLANKET),
    *recording(EXPECTS, expecting("11.0.0.0/9", "11.128.0.0/9")),
    *recording(EXPECTS, BROAD_LOCAL),
    Row(
        CHANGES_ALL,
        post("/v1/changes?atomic=true&if_safe=true&key=kLAST", "\n".join(OF_BOTH)),
        ("Propose", {1: {2: True, 5: "kLAST"}, 2: changes(*OF_BOTH), 3: True}),
    ),
    Row(CHANGES, post("/v1/progress", SIGN_OFF), ("Submit", {4: {1: "tor1", 3: "LAST", 4: True}})),
    Row(CHANGES, post("/v1/wait", NAMED), ("Submit", {1: {1: True}, 8: INSTALL})),
    Row(CHANGES, post("/v1/confirm", NAMED), ("Submit", {1: {1: True}, 9: INSTALL}), is_clear=True),
    Row(
        CHANGES,
        post("/v1/wait?withheld=true", NAMED),
        ("Submit", {1: {1: True}, 10: INSTALL}),
        is_clear=True,
    ),
    Row(CHANGES, post("/v1/undo?switch=tor1&seq=LAST", ""), ("Undo", OF_LAST)),
    Row(
        ON_CALL,
        post("/v1/waivers", {"expect": LOOP} | TERMS),
        ("Waivers", {1: {1: json.dumps(LOOP), 2: "a test", 3: 3600}}),
    ),
    Row(
        ON_CALL,
        post("/v1/waivers", {"switches": ["tor1"]} | TERMS),
        ("Waivers", {1: {5: "tor1", 2: "a test", 3: 3600}}),
    ),
    Row(ON_CALL, ("DELETE", "/v1/waivers?id=none", None), ("Waivers", {2: "none"}), "no waiver"),
    Row(ON_CALL, post("/v1/trust", OF_SPINE | TERMS), ("Trust", SPINE | {4: 3600})),
    Row(ON_CALL, post("/v1/trust", OF_SPINE | {"withdraw": True}), ("Trust", SPINE | {5: True})),
    Row(ADMIN, post("/v1/trust", OF_SPINE | {"agentless": True}), ("Trust", SPINE | {6: True})),
    Row(ADMIN, post("/v1/trust", OF_SPINE | {"retire": True}), ("Trust", SPINE | {3: True})),
    Row(ADMIN, post("/v1/edits", EDIT), ("Edit", {1: changes(EDIT)})),
    Row(ADMIN, post("/v1/edits?if_safe=true", EDIT), ("Edit", {1: changes(EDIT), 3: True})),
    Row(ADMIN, ("PUT", "/v1/intents", INTENT), ("Intents", {1: INTENT})),
    Row(ADMIN, ("PUT", "/v1/intents?allow_empty=true", ""), ("Intents", {1: "", 3: True})),
    Row(ADMIN, ("PUT", "/v1/labels", LABELS), ("Labels", {1: LABELS})),
    Row(ADMIN, ("PUT", "/v1/labels?allow_empty=true", ""), ("Labels", {1: "", 2: True})),
    Row(ADMIN, grpc=("Alerts", {})),
    Row(ADMIN, grpc=("Alerts", {1: ""})),
    Row(ADMIN, grpc=("Alerts", {5: True}), says="webhook"),
    Row(ADMIN, grpc=("Load", {1: 1, 5: True}), says="base"),
]

STATE = ["position", "base", "trusted", "agentless", "webhooks", "held_count"]
# How a single line, wait or confirmation is turned away.
REFUSAL = re.compile("this credential may not|needs? a credential made with")


def test_every_call_has_a_row() -> None:
    proto = (ROOT / "crates/api/proto/hopcheck/v1/hopcheck.proto").read_text()
    assert set(re.findall(r"\n  rpc (\w+)", proto)) == {it.grpc[0] for it in ROWS if it.grpc}

    routed = {("GET", "/"), ("GET", "/history.js")}
    for folder in ["gateway", "monitor"]:
        for source in (ROOT / "crates" / folder / "src").rglob("*.rs"):
            for text in re.split(r"\.route\(", source.read_text())[1:]:
                if found := re.match(r'\s*"(.+?)",([^;]*)', text):
                    methods = re.findall(r"\b(get|post|put|patch|delete|any)\(", found[2])
                    routed |= {(it.upper(), found[1]) for it in methods}
    assert routed == {(it.http[0], it.http[1].partition("?")[0]) for it in ROWS if it.http}


@pytest.fixture(scope="module")
def estate(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Estate]:
    with running_estate(tmp_path_factory.mktemp("estate")) as estate:
        yield estate


def caller_named(name: str, estate: Estate) -> closing[Caller]:
    token, credential = "", None
    if name in PEOPLE:
        token = estate.token(*PEOPLE[name], life_s=-1 if name == "expired" else 3600)
    elif name != "nobody":
        credential = estate.authority.with_name(f"{name}.pem")
    if (flags := CERTIFICATES.get(name)) and credential and not credential.exists():
        config = ["--config", "cluster/cluster.toml"]
        estate.cluster.run("certs", *config, "--client", name, *flags.split())
    return closing(Caller(estate.cluster.gateways[0], estate.authority, token, credential))


def filled(value: Any, last: int) -> Any:
    if isinstance(value, dict):
        return {key: filled(it, last) for key, it in value.items()}
    if isinstance(value, list | tuple):
        return [filled(it, last) for it in value]
    if not isinstance(value, str):
        return value
    text = value.replace('"NEXT"', str(last + 1)).replace("LAST", str(last))
    return last if value == "LAST" else text


def attempts(row: Row, caller: Caller) -> Iterator[tuple[str, Callable[..., Reply], Any]]:
    if row.http:
        yield "HTTP", caller.http, row.http
    if row.http and caller.token:
        yield "the console", partial(caller.http, cookie=True), row.http
    if row.grpc:
        yield "gRPC", caller.grpc, row.grpc
    if row.grpc and row.grpc[0] == "Submit":
        yield "bare", caller.bare, row.grpc[1:]


class Books:
    """What an administrator sees and does."""

    def __init__(self, admin: Caller) -> None:
        self.admin = admin

    def make_a_gated_change(self, is_clear: bool) -> int:
        cut: Any = self.admin.get("/v1/cut")
        seq = int(cut[0]["seqs"].get("tor1", 0)) + 2
        # This also stands in for a report that has been refused.
        self.admin.http(*post("/v1/changes", route("tor1", seq - 1, 2, "up1", "up2")))
        verdict = self.admin.http(*post("/v1/changes?if_safe=true", route("tor1", seq, 2, "up1")))
        assert '"recorded":true' in verdict[1], verdict
        if is_clear:
            assert "clear" in self.admin.http(*filled(post("/v1/wait", NAMED), seq))[1]
        return seq

    def confirm(self, seq: int) -> None:
        for own in [seq, seq + 1]:
            self.admin.http(*filled(post("/v1/confirm", NAMED), own))

    def state(self, name: str) -> object:
        status: Any = self.admin.get("/v1/status")
        # A switch has installed even a report that is refused, so that makes it blind. But only
        # a caller who speaks for the switch can do so.
        kept = [status[0][it] for it in STATE + ([] if name in CHANGES else ["blind_spots"])]
        return kept, [self.admin.get(f"/v1/{it}") for it in ["waivers", "intents", "labels"]]


@pytest.mark.parametrize("name", sorted(ANYONE))
def test_each_caller_has_just_its_rights(estate: Estate, name: str) -> None:
    with caller_named(name, estate) as caller, caller_named("admin", estate) as admin:
        wrong = list(mistakes(name, caller, Books(admin)))
    assert not wrong, "\n".join(wrong)


def mistakes(name: str, caller: Caller, books: Books) -> Iterator[str]:
    books.confirm(books.make_a_gated_change(is_clear=False))
    for row in ROWS:
        for way, call, arguments in attempts(row, caller):
            # A bare connection has no place for a token.
            is_known = name in KNOWN and not (way == "bare" and caller.token)
            is_allowed = row.allowed == ANYONE or (is_known and name in row.allowed)
            needs_one = re.search("LAST|NEXT", str(arguments))
            last = books.make_a_gated_change(row.is_clear) if needs_one else 0
            before = None if is_allowed else books.state(name)
            status, text = call(*filled(arguments, last))
            is_denied = status == 403 or (status == 200 and REFUSAL.search(text))
            if not is_allowed:
                is_right = (is_denied if is_known else status == 401) and books.state(
                    name
                ) == before
            elif row.says is None:
                is_right = status == 200 and not is_denied and '"refused"' not in text
            else:
                is_right = status != 401 and row.says in text
            if not is_right:
                yield f"{way} {arguments}: {status} {text[:300]!r}"
            if needs_one:
                books.confirm(last)


def test_a_step_gives_away_nothing_of_its_other_switches(estate: Estate) -> None:
    with caller_named("tor1_alone", estate) as own, caller_named("admin", estate) as admin:
        Books(admin).confirm(Books(admin).make_a_gated_change(is_clear=False))
        secret = {"op": "set_filter", "id": "secret", "stage": "in", "priority": 1}
        secret |= {"match": {"dst": "10.7.7.0/24"}, "action": "permit"}
        step = [OF_BOTH[0], json.dumps({"switch": "tor2", "ops": [secret]})]
        path = "/v1/changes?atomic=true&if_safe=true&key=step"
        first = json.loads(admin.http(*post(path, "\n".join(step)))[1].splitlines()[0])
        assert first["recorded"], first
        seq, position = first["seq"], first["position"]
        replies = [
            own.http(*get("/v1/history?switch=tor1")),
            own.http(*get(f"/v1/watch?from={position}&until={position}")),
            own.http(*get(f"/v1/inverse?switch=tor1&seq={seq}")),
            own.grpc("Changes", {1: "tor1", 2: seq - 1}),
            own.http(*post(f"/v1/undo?switch=tor1&seq={seq}", "")),
        ]
        assert [it for it in replies if it[0] != 200 or "secret" in it[1]] == []
        assert "secret" in admin.http(*get("/v1/tables?switch=tor2"))[1]
