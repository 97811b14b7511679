import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
from conftest import PATIENCE_S, ROOT, Cluster, eventually, free_ports, route

from hopcheck import Change, Client, Incomplete, NoPlan, Op, Rejected, Unreachable, Verdict

LOOP = route("spine1", 1, 2, "t1")


def test_an_unsafe_change_has_a_witness_and_can_be_taken_back(client: Client) -> None:
    safe, unsafe = client.submit([{**route("tor1", 1, 2, "up1"), "meta": [7]}, LOOP])
    assert (bool(safe), safe.meta, bool(unsafe), unsafe.final) == (True, [7], False, True)
    [path] = unsafe.violations[0].paths
    assert path.end == "loop"
    assert {"tor1", "spine1"} <= {hop.switch for hop in path.hops}
    assert [fault.kind for fault in client.audit()] == ["loop"]
    assert client.cut(safe.position).seqs["spine1"] == 0

    [mended] = client.submit([client.inverse("spine1", 1)])
    assert (mended.seq, mended.result, client.audit()) == (2, "safe", [])
    assert list(client.watch(0, mended.position)) == [safe, unsafe, mended]


def test_an_audit_that_unmodelled_rules_may_belie_is_not_clean(client: Client) -> None:
    client.submit(
        [{"switch": "tor1", "seq": 1, "ops": [{"op": "set_unmodelled", "id": "nat", "why": "NAT"}]}]
    )
    with pytest.raises(Incomplete, match="switches that have some: 1"):
        client.audit()
    assert client.audit(allow_unmodelled=True) == []
    assert client.faults() == [{"incomplete": True, "unmodelled_switches": 1}]

    client.submit([LOOP])
    assert [fault.kind for fault in client.audit()] == ["loop"]
    client.submit([{"switch": "tor1", "seq": 2, "ops": [{"op": "delete_unmodelled", "id": "nat"}]}])
    client.submit([client.inverse("spine1", 1)])
    assert client.audit() == []


def test_the_gate_and_dry_runs_record_nothing_that_fails(client: Client) -> None:
    harmless = route("tor2", 1, 1, "up1")
    assert [it.result for it in client.submit([harmless, LOOP], dry_run=True)] == ["safe", "unsafe"]
    together = client.submit([harmless, LOOP], if_safe=True, atomic=True)
    assert [(it.result, it.recorded) for it in together] == [("unsafe", False)] * 2
    assert not any(client.cut().seqs.values())
    assert [it.recorded for it in client.submit([harmless, LOOP], if_safe=True)] == [True, False]


def test_a_controller_that_retries_a_change_it_took_back_does_not_install_it(
    client: Client,
) -> None:
    change: Change = {"switch": "tor1", "ops": route("tor1", 1, 2, "up1")["ops"]}
    [first] = client.submit([change], if_safe=True, key="deploy-7")
    assert first.recorded
    assert client.submit([change], if_safe=True, key="deploy-7") == [first]
    client.submit([client.inverse("tor1", 1)])
    [retry] = client.submit([change], if_safe=True, key="deploy-7")
    assert (retry.result, retry.recorded, retry.passed) == ("refused", False, False)


def test_traces_faults_and_intents_tell_what_a_change_broke(client: Client) -> None:
    intent = {"id": "rack2", "must": "reach", "match": {"dst": "10.1.2.0/24"}}
    assert (client.set_intents([intent]), client.intents()) == ([], [intent])
    with pytest.raises(Rejected, match="allow_empty"):
        client.set_intents([])
    assert client.intents() == [intent]
    [verdict] = client.submit([LOOP])
    assert {it.kind for it in verdict.violations} == {"loop", "intent"}
    before = client.trace("tor1", "10.1.2.1", position=0, dport=22)
    assert [path.end for path in before.paths] == ["delivered"] * 2
    assert "loop" in {path.end for path in client.trace("tor1", "10.1.2.1", port="h").paths}
    assert {it["opened"]["switch"] for it in client.faults()} == {"spine1"}


def test_an_edit_adds_a_switch_that_changes_can_name(client: Client) -> None:
    assert client.edit([{"op": "add_switch", "switch": "tor3", "transit": True}]).passed
    assert client.network()["switches"][-1]["name"] == "tor3"
    assert client.submit([{"switch": "tor3", "seq": 1, "ops": []}])[0].passed


def test_bad_input_is_a_verdict_and_a_bad_call_is_an_error(client: Client) -> None:
    refused, held = client.submit([route("tor1", 1, 999), route("tor1", 2, 2, "up1")])
    assert str(refused.reason).startswith("line 1: ops[0].dst")
    assert (held.reason, held.final) == ("held", False)
    with pytest.raises(Rejected, match="position"):
        client.cut(99)


def test_a_report_that_json_cannot_express_makes_its_switch_blind(client: Client) -> None:
    meta = {"load": float("nan"), "switch": "spine1"}
    verdicts = client.submit(
        [
            {"switch": "tor1", "seq": 1, "ops": [], "meta": meta},
            {"meta": meta, "ops": [], "seq": 1, "switch": "tor2"},
        ]
    )
    assert [verdict.result for verdict in verdicts] == ["refused"] * 2
    assert [spot["switch"] for spot in client.status()["blind_spots"]] == ["tor1", "tor2"]


def test_calls_ride_out_a_paused_and_a_killed_gateway(cluster: Cluster, client: Client) -> None:
    def send(seq: int) -> Verdict:
        return client.submit([route("tor1", seq, 2, "up1")], if_safe=True)[0]

    with ThreadPoolExecutor() as pool, Client(cluster.server) as watcher:
        watched = pool.submit(lambda: list(watcher.watch(0, 3)))
        verdicts = [send(1)]
        cluster.signal("gateway1", signal.SIGSTOP)
        verdicts.append(send(2))
        cluster.signal("gateway1", signal.SIGCONT)
        cluster.signal("gateway2", signal.SIGKILL)
        verdicts.append(send(3))
        assert [(it.seq, it.recorded) for it in verdicts] == [(1, True), (2, True), (3, True)]
        assert [it.seq for it in watched.result(PATIENCE_S)] == [1, 2, 3]


def test_with_no_cluster_a_deadline_is_kept_and_a_question_fails() -> None:
    client = Client(f"127.0.0.1:{free_ports()}", timeout_s=0.1)
    [verdict] = client.submit([LOOP], deadline_ms=10)
    assert (verdict.switch, verdict.reason, verdict.passed) == ("spine1", "deadline", False)
    with pytest.raises(Unreachable, match="refused"):
        client.status()


def test_the_example_deploys_only_what_is_safe(cluster: Cluster) -> None:
    example = ROOT / "python/examples/gate.py"
    assert example.read_text() in (ROOT / "python/README.md").read_text()

    def deploy(*args: str) -> subprocess.CompletedProcess[str]:
        env = {**os.environ, "HOPCHECK_SERVER": cluster.server}
        return subprocess.run(
            [sys.executable, example, *args], env=env, capture_output=True, text=True
        )

    assert deploy("tor1", "up1").stdout.startswith("installing")
    stopped = deploy("spine1", "t1")
    assert (stopped.returncode, stopped.stdout) == (1, "")
    assert "loop to 10.1.2." in stopped.stderr


def test_an_audit_that_gave_up_on_some_destinations_raises(monkeypatch: pytest.MonkeyPatch) -> None:
    gap = {"incomplete": True, "too_complex": ["::/0 in default"]}
    monkeypatch.setattr(Client, "_get", lambda *_: [gap])
    with pytest.raises(Incomplete, match="too complex to audit: ::/0 in default"):
        Client("127.0.0.1:1").audit(allow_unmodelled=True)


def test_a_waiver_lets_its_findings_pass_until_it_is_withdrawn(client: Client) -> None:
    waiver = client.waive({"kind": "loop"}, reason="a drill", duration=timedelta(hours=1))
    assert [it["id"] for it in client.waivers()] == [waiver["id"]]
    assert client.submit([LOOP], dry_run=True)[0].expected
    client.withdraw_waiver(waiver["id"])
    assert not client.submit([LOOP], dry_run=True)[0].passed


def test_an_unchecked_verdict_is_unknown(client: Client) -> None:
    now_us = time.time_ns() // 1000
    client.submit([{**route("tor2", 1, 1, "up1"), "time_us": now_us}])
    [late] = client.submit([{**route("tor1", 1, 2, "up1"), "time_us": now_us - 3600 * 10**6}])
    assert (late.raw["result"], late.raw["unchecked"]) == ("safe", True)
    assert (late.result, late.reason, bool(late), late.final) == (
        "unknown",
        "unchecked",
        False,
        True,
    )


def test_a_source_is_waited_for_from_its_first_report_until_it_signs_off(client: Client) -> None:
    client.progress({"tor1": 0, "spine1": 0}, time.time_ns() // 1000)
    assert client.status()["sources"] == 2
    client.submit([{**route("tor1", 1, 2, "up1"), "time_us": time.time_ns() // 1000}])
    assert client.status()["sources"] == 2
    eventually(lambda: "spine1" in [it["switch"] for it in client.status()["stale"]])
    client.sign_off({"tor1": 1, "spine1": 0})
    status = client.status()
    assert (status["sources"], status["stale"], status["blind_spots"]) == (0, [], [])


@pytest.mark.filterwarnings("ignore:round trips take too long")
def test_a_source_with_a_wrong_clock_reports_by_the_clusters(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    true_ns = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: true_ns() + 3600 * 10**9)
    assert abs(client.now_us() - true_ns() // 1000) < 10**6
    client.progress({"tor1": 0})
    status = client.status()
    assert (status["sources"], status["wrong_clocks"]) == (1, [])
    client.sign_off({"tor1": 0})
    assert client.status()["sources"] == 0


def test_a_silent_source_is_blind_unless_it_is_vouched_for_or_retired(client: Client) -> None:
    def blind() -> list[str]:
        return [it["switch"] for it in client.status()["blind_spots"]]

    client.progress({"spine1": 0}, time.time_ns() // 1000)
    eventually(lambda: blind() == ["spine1"])
    client.vouch("spine1", reason="its agent is being upgraded", duration=timedelta(hours=1))
    assert blind() == []
    client.unvouch("spine1")
    eventually(lambda: blind() == ["spine1"])
    client.retire("spine1", reason="it is switched off")
    assert blind() == []
    assert client.status()["trusted"][0]["trust"]["reason"] == "it is switched off"


def test_controllers_that_share_a_switch_lose_nothing_and_retry_safely(client: Client) -> None:
    def deploy(number: int) -> Verdict:
        op: Op = {"op": "delete_route", "dst": f"192.0.2.{number}"}
        change: Change = {"switch": "tor1", "ops": [op]}
        return client.submit([change], if_safe=True, key=f"deploy {number}")[0]

    with ThreadPoolExecutor(4) as pool:
        verdicts = list(pool.map(deploy, range(100)))
    assert {(it.seq, it.recorded) for it in verdicts} == {(n, True) for n in range(1, 101)}
    assert (deploy(7), client.next_seq("tor1")) == (verdicts[7], 101)
    assert client.submit([{"switch": "tor1", "ops": []}], dry_run=True)[0].passed


def test_an_audit_and_a_trace_admit_a_blind_switch(client: Client) -> None:
    assert client.submit([route("spine1", 1, 999)])[0].result == "refused"
    with pytest.raises(Incomplete, match="aren't known: spine1"):
        client.audit(allow_unmodelled=True)
    assert "spine1" in client.trace("tor1", "10.1.2.1").blind_spots[0]


def test_a_plan_orders_a_drain_or_says_why_it_cannot(client: Client) -> None:
    withdraw: Change = {"switch": "spine1", "ops": [{"op": "delete_route", "dst": "10.1.2.0/24"}]}
    steer: Change = {"switch": "tor1", "ops": route("tor1", 1, 2, "up2")["ops"]}
    rounds = client.plan([withdraw, steer])
    assert [[it["switch"] for it in changes] for changes in rounds] == [["tor1"], ["spine1"]]
    with pytest.raises(NoPlan, match="unsafe_end") as raised:
        client.plan([withdraw])
    assert raised.value.verdicts[0].violations[0].kind == "black_hole"
    assert all(it.recorded for changes in rounds for it in client.submit(changes, if_safe=True))
    assert client.plan([]) == []
