"""The console shows nothing in green that isn't known to be well."""

import contextlib
import json
import signal
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

from browser import Page, answer_with, flapping, idle, seconds_ago
from conftest import Cluster, call, eventually, route

from hopcheck import Change, Client


def history(cluster: Cluster, query: str) -> list[dict[str, Any]]:
    text = call(cluster.gateways[0], f"/v1/history?{query}")[2]
    return [json.loads(line) for line in text.splitlines()]


@contextlib.contextmanager
def webhook() -> Iterator[tuple[str, list[dict[str, Any]]]]:
    """Its URL, and the alerts that it has taken."""
    alerts: list[dict[str, Any]] = []

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["content-length"]))
            alerts.extend(json.loads(body)["alerts"])
            self.send_response(200)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Receiver) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/", alerts
        finally:
            server.shutdown()


def clear_a_fault(page: Page, client: Client, lines: str) -> None:
    client.submit(flapping(1, 1))
    page.shows("#faults li", "black hole")
    page.click("#faults button")
    page.shows("#witness-title .badge", "open")
    answer_with(page, "faults", lines)
    client.submit(flapping(2, 1))
    eventually(lambda: "Cleared" in page.facts())


def test_a_fault_is_cleared_only_by_a_list_that_lacks_nothing(page: Page, client: Client) -> None:
    clear_a_fault(page, client, "[...lines, {incomplete: true, unaudited: true, audited_at: 1}]")
    assert page.texts("#witness-title .badge") == ["can't tell"]


def test_doubt_about_which_change_cleared_a_fault_is_none_that_it_cleared(
    page: Page, client: Client
) -> None:
    unsure = "lines.map((it) => it.cleared ? {...it, cleared: {...it.cleared, unsure: true}} : it)"
    clear_a_fault(page, client, unsure)
    page.shows("#witness-title .badge.good", "cleared")
    assert "perhaps by spine1" in page.facts()["Cleared"]


def test_a_turned_down_change_comes_in_the_feed_and_is_traced_with_its_rules(
    page: Page, client: Client
) -> None:
    client.submit(idle("tor2", 1, 3))
    client.submit([route("spine1", 1, 2, "t1")], if_safe=True)
    page.shows("#feed li", "turned downspine1 seq 1: loop")
    page.click("#feed li:has(.bad) button")
    page.shows("#witness-title", "judged on position 3")
    page.shows("#drawing .end", "loop")
    page.click("#retrace")
    page.shows("#witness-title", "with the turned-down change")
    page.browser.refresh()
    page.shows("#witness-title .badge.bad", "trace")
    page.shows("#drawing .end", "loop")


def test_the_trace_of_a_broken_intent_is_not_green(page: Page, cluster: Cluster) -> None:
    wide = {"id": "wide", "must": "spread", "ports": 2, "from": [{"switch": "tor1"}]}
    cluster.run("intents", "--server", cluster.server, "-", stdin=json.dumps(
        {**wide, "match": {"dst": "10.1.2.0/24"}}
    ))  # fmt: skip
    with Client(cluster.server) as client:
        client.submit([route("tor1", 1, 2, "up1")], if_safe=True)
    page.run("location.hash = 'show=verdict&turned_down=1'")
    page.shows("#witness-about", "wide")
    page.click("#retrace")
    page.shows("#witness-title", "1 of 1 paths delivered")
    assert page.texts("#witness-title .badge.good") == []
    assert "wide" in page.facts()["Intent"]


def test_a_late_finding_marks_its_change_and_is_traced_on_its_own_cut(
    page: Page, cluster: Cluster, client: Client
) -> None:
    client.submit([seconds_ago(route("tor1", 1, 2, "up2"), 1)])
    client.submit([seconds_ago(route("spine1", 1, 2, "t1"), 2)])
    page.shows("#feed li", "unsafe laterspine1 seq 1")
    assert page.count("#feed li.safe", "spine1") == 0
    assert [it["switch"] for it in history(cluster, "result=safe")] == ["tor1"]
    [found] = history(cluster, "result=unsafe")
    assert (found["result"], found["standing"]) == ("safe", "unsafe")
    page.run("location.hash = 'show=verdict&position=2'")
    page.shows("#witness-title .badge.bad", "unsafe later")
    page.click("#notices button")
    page.shows("#witness-title", "spine1 seq 1, told at position")
    page.shows("#drawing .end", "loop")
    page.click("#retrace")
    page.shows("#witness-title", "on the cut of the late finding")
    page.shows("#drawing .end", "loop")
    rows = page.texts("#hops td")
    assert "0" in {seq for switch, seq in zip(rows[1::8], rows[2::8]) if switch == "tor1"}  # noqa: B905


def test_an_unchecked_line_shows_wherever_its_change_does(
    page: Page, cluster: Cluster, client: Client
) -> None:
    client.submit([route("tor1", 1, 2, "up1")])
    client.submit([seconds_ago(route("spine1", 1, 2, "t2"), 5)])
    page.shows("#feed li", "uncheckedspine1 seq 1")
    page.shows("#feed li", "noticespine1 seq 1: couldn't be judged in full")
    page.type("history", switch="spine1\n")
    page.shows("#found-note", "1 found")
    assert page.texts("#found .badge") == ["unchecked", "notice"]
    page.click("#found button")
    page.shows("#witness-title .badge.doubt", "unchecked")
    printed = cluster.run("history", "--server", cluster.server, "--result", "unknown")
    assert "couldn't be judged in full" in printed
    assert "Changes found: 1." in printed


def test_reports_too_old_to_check_are_found_as_unknown(
    page: Page, cluster: Cluster, client: Client
) -> None:
    client.submit([seconds_ago(it, 0) for it in idle("tor2", 1, 1)])
    client.submit([seconds_ago(it, 600) for it in idle("tor1", 1, 30)])
    client.submit(idle("spine1", 1, 1500))
    assert len(history(cluster, "switch=tor1&result=unknown")) == 30
    assert history(cluster, "switch=tor1&result=safe") == []
    page.browser.refresh()
    eventually(lambda: page.count("#feed .badge", "unchecked") == 30)


def test_the_panel_keeps_nothing_of_the_last_item(
    page: Page, cluster: Cluster, client: Client
) -> None:
    client.submit([*idle("tor1", 1, 1), *flapping(1, 1)])
    page.shows("#faults li", "black hole")
    page.click("#faults button")
    page.shows("#witness-title .badge", "open")
    page.browser.back()
    page.shows("#witness-title", "Choose a verdict")
    assert page.texts("#facts > *") == []

    page.shows("#feed li", "black hole")
    page.click("#feed .safe button")
    page.shows("#witness-title .badge.good", "safe")
    try:
        cluster.signal("gateway1", signal.SIGSTOP)
        page.click("#feed li:has(.bad) button")
        assert page.texts("#witness-title .badge") == ["loading"]
    finally:
        cluster.signal("gateway1", signal.SIGCONT)
    page.shows("#witness-title .badge.bad", "unsafe")


def test_a_verdicts_printed_time_traces_its_cut(page: Page, client: Client) -> None:
    for change in flapping(1, 2):
        client.submit([change])
    page.type("history", switch="spine1\n")
    page.shows("#found-note", "2 found")
    mended, broken = page.texts("#found .note")
    page.type(switch="tor1", dst="10.1.2.9", position=f"{broken}\n")
    page.shows("#witness-title", "at position 1: 1 of 2 paths delivered")
    page.type(position=f"{mended[:19]}\n")
    page.shows("#witness-title", "at position 2: 2 of 2 paths delivered")


def test_with_no_leader_nothing_is_said_to_be_empty(blank_page: Page, cluster: Cluster) -> None:
    empty = "return [...document.querySelectorAll('#feed, #faults')].map(it => it.dataset.empty)"
    for name in ["log1", "log2", "log3"]:
        cluster.signal(name, signal.SIGKILL)
    blank_page.open(cluster)
    blank_page.shows("#health", "No answer")
    feed, faults = blank_page.run(empty)
    assert feed == "Not known."
    assert not faults


def test_a_tab_that_is_shown_again_claims_no_outage(page: Page) -> None:
    page.shows("#health", "Healthy")
    set_hidden = """
        Object.defineProperty(document, "hidden", {value: arguments[0], configurable: true});
        document.dispatchEvent(new Event("visibilitychange"));"""
    page.browser.execute_script(set_hidden, True)
    # Longer than the page takes an answer to be fresh.
    time.sleep(4)
    page.run("""
        const [health, real] = [document.getElementById("health"), fetch];
        window.said = [];
        new MutationObserver(() => said.push(health.textContent)).observe(health, {childList: true});
        window.fetch = (...all) => new Promise((go) => setTimeout(go, 500)).then(() => real(...all));""")  # noqa: E501
    page.browser.execute_script(set_hidden, False)
    eventually(lambda: page.run("return said.length"))
    assert page.run("return said[0]") == "Healthy"


def test_a_phone_does_not_scroll_sideways(page: Page, cluster: Cluster) -> None:
    metrics = {"width": 340, "height": 700, "deviceScaleFactor": 1, "mobile": False}
    page.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    answer_with(page, "status", "[{...lines[0], nodes: Array(9).fill({name: 'verifier9'})}]")
    page.shows("#health", "verifier9 down")
    assert page.run("return document.documentElement.scrollWidth") <= 340


def test_an_outage_that_no_audit_lists_is_shown_as_it_pages(
    page: Page, cluster: Cluster, client: Client
) -> None:
    discard: Change = {
        "switch": "tor1",
        "seq": 1,
        "ops": [{"op": "set_route", "dst": "10.1.1.0/24", "action": "discard"}],
    }
    with webhook() as (url, alerts):
        cluster.run("alerts", "--server", cluster.server, "--webhook", url, "--after", "2s")
        client.submit([discard])
        eventually(lambda: alerts)
        page.shows("#health", "paging for 1 fault")
        page.shows("#faults li", "Paging: tor1 has lost a destination")
        assert client.audit() == []
        assert [it["id"] for it in client.faults()] == [alerts[0]["labels"]["fault"]]
        page.run(f"location.hash = 'show=fault&id={alerts[0]['labels']['fault']}'")
        page.shows("#witness-title .badge.bad", "open")
        assert "doesn't list" in page.facts()["Audit"]

        client.submit([route("tor1", 2, 1, "h")])
        page.shows("#health", "Healthy")
        page.shows("#witness-title .badge", "no longer listed")
        assert "Paging" not in page.facts()


def test_the_lag_of_the_sources_is_shown(page: Page) -> None:
    lagging = "{lead_us: 0, lag_us: 8004000, may_be_fast: true}"
    answer_with(page, "status", f"[{{...lines[0], time: {lagging}}}]")
    page.shows("#doubts li", "Most sources are 8.0 s behind")
