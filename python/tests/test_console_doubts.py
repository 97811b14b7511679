"""The console shows the standing that the cluster gives, and says what it couldn't fetch."""

import json
import signal
import time

from browser import Page, answer_with, flapping, idle, lose_calls, seconds_ago
from conftest import Cluster, call, eventually, route

from hopcheck import Change, Client, Op

NAT: Op = {"op": "set_unmodelled", "id": "nat", "why": "NAT"}
SAYS_NONE = "return document.getElementById('faults').dataset.empty == 'None.'"


def at(change: Change, time_us: int) -> Change:
    return {**change, "time_us": time_us}


def standings(cluster: Cluster, switch: str) -> list[str]:
    text = call(cluster.gateways[0], f"/v1/history?switch={switch}&limit=1000")[2]
    return [json.loads(line)["standing"] for line in text.splitlines()]


def test_a_late_finding_that_was_told_while_the_page_was_cut_off_marks_its_change(
    page: Page, cluster: Cluster, client: Client
) -> None:
    start_us = time.time_ns() // 1000 - 3_000_000
    client.submit([at(route("tor1", 1, 2, "up2"), start_us)])
    client.submit([at(route("tor1", 2, 2, "up1", "up2"), start_us + 2_000_000)])
    page.shows("#feed .safe", "tor1 seq 2")
    page.type("history", switch="tor1\n")
    page.shows("#found .safe", "tor1 seq 2")
    lose_calls(page, "")
    page.shows("#health", "No answer")
    client.submit([at(route("spine1", 1, 2, "nowhere"), start_us + 1_000_000)])
    eventually(lambda: standings(cluster, "tor1") == ["unsafe", "safe"])
    for first in range(1, 205_000, 5000):
        client.submit(idle("tor2", first, 5000))
    page.run("isDown = false")
    page.shows("#feed li", "safe verdicts aren't listed")
    for rows in ["#feed", "#found"]:
        page.shows(f"{rows} li", "unsafe latertor1 seq 2")
        page.shows(f"{rows} li", "late findingtor1 seq 2")
        assert page.count(f"{rows} .safe", "tor1 seq 2") == 0
    page.shows("#found .safe", "tor1 seq 1")


def test_changes_that_a_notice_only_counts_are_not_left_green(
    page: Page, cluster: Cluster, client: Client
) -> None:
    start_us = time.time_ns() // 1000 - 9_000_000
    ports = [["up2"], ["up1"]]
    changes = [route("tor1", seq, 2, *ports[seq % 2]) for seq in range(1, 121)]
    for first in range(0, 120, 20):
        client.submit([at(it, start_us + it["seq"] * 60_000) for it in changes[first : first + 20]])
        page.shows("#feed .safe", f"tor1 seq {first + 20}")
    page.type("history", switch="tor1\n")
    eventually(lambda: len(page.texts("#found .safe")) == 120)
    unseen: Change = {"switch": "spine1", "seq": 1, "ops": [NAT]}
    client.submit([at(unseen, start_us - 100_000)])
    eventually(lambda: standings(cluster, "tor1") == ["unknown"] * 120)
    eventually(lambda: page.count("#found li", "uncheckedtor1") == 120)
    eventually(lambda: page.count("#feed li", "uncheckedtor1") == 100)
    assert page.count(".rows .safe", "tor1") == 0
    page.shows("#feed li", "it and 20 more couldn't be judged in full")


def test_a_row_that_the_cluster_cannot_confirm_is_not_green(page: Page, client: Client) -> None:
    client.submit([route("tor1", 1, 2, "up1")])
    page.shows("#feed .safe", "tor1 seq 1")
    page.click("#feed button")
    page.shows("#witness-title .badge.good", "safe")
    lose_calls(page, "history")
    client.submit([seconds_ago(route("spine1", 1, 2, "t2"), 5)])
    page.shows("#feed li", "unconfirmedtor1 seq 1")
    page.shows("#witness-title .badge.doubt", "unconfirmed")
    page.shows("#feed-problem", "couldn't be asked how these stand")
    page.shows("#feed-problem", "Turned-down changes aren't listed")
    page.run("isDown = false")
    page.shows("#feed .safe", "tor1 seq 1")
    page.shows("#witness-title .badge.good", "safe")
    eventually(lambda: page.texts("#feed-problem") == [""])


def test_a_feed_that_has_stopped_says_so_and_its_rows_stay_true(page: Page, client: Client) -> None:
    start_us = time.time_ns() // 1000 - 3_000_000
    client.submit([at(route("tor1", 1, 2, "up2"), start_us)])
    client.submit([at(route("tor1", 2, 2, "up1", "up2"), start_us + 2_000_000)])
    page.shows("#feed .safe", "tor1 seq 2")
    lose_calls(page, "watch")
    client.submit([at(route("spine1", 1, 2, "nowhere"), start_us + 1_000_000)])
    page.shows("#feed-problem", "new verdicts couldn't be fetched")
    page.shows("#feed li", "unsafe latertor1 seq 2")
    page.run("isDown = false")
    page.shows("#feed li", "late findingtor1 seq 2")
    eventually(lambda: page.texts("#feed-problem") == [""])


def test_a_path_is_never_shown_beside_anothers_drawing(page: Page, client: Client) -> None:
    client.submit([route("spine1", 1, 2, "t1")])
    page.type(switch="tor1", dst="10.1.2.9\n")
    page.shows("#witness-choices button", "delivered")
    page.click("#witness-choices button:last-child")
    eventually(lambda: page.texts("#drawing .end") == ["delivered"])
    lose_calls(page, "network")
    page.click("#witness-choices button:nth-child(2)")
    page.shows("#hops td", "loop")
    assert page.texts("#drawing .end") == []
    page.shows("#drawing-problem", "couldn't be fetched")
    page.run("isDown = false")
    eventually(lambda: page.texts("#drawing .end") == ["loop"])
    assert page.texts("#drawing-problem") == [""]


def open_a_fault(page: Page, client: Client) -> None:
    client.submit(flapping(1, 1))
    page.shows("#faults li", "black hole")
    page.click("#faults button")
    eventually(lambda: page.texts("#witness-title .badge") == ["open"])


def test_an_open_fault_is_in_doubt_while_tracking_is_behind(page: Page, client: Client) -> None:
    open_a_fault(page, client)
    answer_with(page, "faults", "[...lines, {incomplete: true, unaudited: true, audited_at: 1}]")
    page.shows("#witness-title .badge", "last seen open")
    assert "may have cleared" in page.facts()["Not sure"]
    page.shows("#faults-note", "may have cleared")


def test_a_fault_clears_beside_an_unmodelled_rule(page: Page, client: Client) -> None:
    open_a_fault(page, client)
    client.submit([{"switch": "tor2", "seq": 1, "ops": [{**NAT, "match": {"dst": "9.0.0.0/8"}}]}])  # type: ignore[list-item]
    client.submit(flapping(2, 1))
    page.shows("#witness-title .badge.good", "cleared")
    assert "unmodelled" in page.facts()["Not sure"]


def test_no_faults_are_claimed_beside_a_new_finding(page: Page, client: Client) -> None:
    eventually(lambda: page.run(SAYS_NONE))
    # The cluster's faults stay as far behind its verdicts as they can be.
    answer_with(page, "faults", "[]")
    answer_with(page, "status", "[{...lines[0], open_faults: 0, faults_may_be_missing: false}]")
    page.run("""
        const byId = (id) => document.getElementById(id);
        const look = () => (window.seen ??= [byId("faults").dataset.empty, byId("figures").textContent]);
        new MutationObserver(look).observe(byId("feed"), {childList: true});""")  # noqa: E501
    client.submit(flapping(1, 1))
    page.shows("#feed li", "black hole")
    empty, figures = page.run("return seen")
    assert empty == ""
    assert "Open faultsnot known" in figures


def test_no_faults_are_claimed_beside_a_held_report(page: Page, client: Client) -> None:
    eventually(lambda: page.run(SAYS_NONE))
    answer_with(page, "faults", "[]")
    client.submit([route("tor1", 2, 2, "up1")], deadline_ms=1000)
    page.shows("#faults-note", "aren't known")
    assert not page.run(SAYS_NONE)


def test_a_search_by_result_until_a_time_waits_for_no_verifier(
    page: Page, cluster: Cluster, client: Client
) -> None:
    client.submit(flapping(1, 1))
    page.shows("#feed li", "black hole")
    for node in cluster.nodes():
        if node["name"].startswith("verifier"):
            cluster.signal(node["name"], signal.SIGKILL)
    client.submit(flapping(2, 1), deadline_ms=1000)
    page.shows("header", "Position2")
    page.shows("#health", "Not ready")
    page.shows("#doubts", "Verdicts owed: 1")
    page.choose("#history [name=result]", 2)
    page.type("history", until="0s ago\n")
    page.shows("#found-note", "1 found. Verdicts are owed (1), and may have that result.")


def test_each_cleared_fault_of_one_change_has_its_witness(
    page: Page, cluster: Cluster, client: Client
) -> None:
    hosts = [f"10.1.2.{n}/32" for n in range(1, 4)]
    drops: list[Op] = [{"op": "set_route", "dst": it, "action": "discard"} for it in hosts]
    client.submit([{"switch": "spine1", "seq": 1, "ops": drops}])
    faults = client.faults()
    assert len(faults) == len(hosts)
    deletes: list[Op] = [{"op": "delete_route", "dst": it} for it in hosts]
    client.submit([{"switch": "spine1", "seq": 2, "ops": deletes}])
    assert client.faults() == []
    for fault in faults:
        page.follow(f"http://{cluster.gateways[0]}/#show=fault&id={fault['id']}")
        page.shows("#witness-title .badge", "cleared")
        page.shows("#hops td", f"route {fault['header']['dst']}/32")
        page.shows("#drawing .end", "discard")


def test_odd_names_are_found_and_widen_only_their_own_box(page: Page, client: Client) -> None:
    name = f" {'long' * 20} "
    link = {"op": "add_link", "link": ["tor1", "odd", name, "t1"]}
    client.edit([{"op": "add_switch", "switch": name, "transit": True}, link])
    client.submit([route(name, 1, 2, "t1")])
    client.submit([route("tor1", 1, 2, "odd")])
    page.type("history", switch=f"{name}\n")
    page.shows("#found-note", "1 found")
    page.type(switch="tor1", dst="10.1.2.9\n")
    page.shows("#drawing .end", "loop")
    boxes = "[...document.querySelectorAll('#drawing rect')]"
    short, long = page.run(f"return {boxes}.map((it) => it.width.baseVal.value)")
    assert short < 100 < long


def test_new_intents_are_not_called_an_edit(page: Page, cluster: Cluster) -> None:
    wide = {"id": "wide", "must": "spread", "ports": 2, "from": [{"switch": "tor1"}]}
    intent = json.dumps({**wide, "match": {"dst": "10.1.2.0/24"}})
    cluster.run("intents", "--server", cluster.server, "-", stdin=intent)
    page.shows("#feed li", "New intents")
    page.click("#history button")
    page.shows("#found li", "New intents")


def test_a_phones_rows_are_whole_and_can_be_tapped(page: Page, client: Client) -> None:
    metrics = {"width": 340, "height": 700, "deviceScaleFactor": 1, "mobile": False}
    page.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    client.submit([*idle("tor1", 1, 1), route("spine1", 1, 2, "t1", "nowhere")])
    page.shows("#feed li", "black hole")
    rows = page.run("""return [...document.querySelectorAll("#feed .what")]
        .map((it) => [it.parentNode.offsetHeight, it.scrollWidth - it.clientWidth])""")
    assert all(height >= 44 and not cut_off for height, cut_off in rows)
