"""The web console, in headless Chromium."""

import json
import shutil
import signal
import time
from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest
from browser import Page, flapping, idle, seconds_ago
from conftest import ODD_SPINE, Cluster, eventually, healthy_base, route
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from hopcheck import Client, Op


def test_a_verdict_appears_and_its_witness_is_drawn(page: Page, client: Client) -> None:
    page.shows("#health", "Healthy")
    client.submit([route(ODD_SPINE, 1, 2, "t1")])
    page.shows("#feed li", f"{ODD_SPINE} seq 1: loop")
    page.click("#feed button")
    page.shows("#drawing .end", "loop")
    assert {"tor1", ODD_SPINE} <= set(page.texts("#drawing .switch text"))
    assert "route 10.1.2.0/24" in page.texts("#hops td")
    page.shows("#overview-note", "All 4 switches")
    assert page.texts("b") == []


def test_a_lost_node_and_a_held_change_are_named(
    page: Page, cluster: Cluster, client: Client
) -> None:
    client.submit([route("tor1", 2, 2, "up1")], deadline_ms=1000)
    page.shows("#doubts li", "tor1 seq 2 waits for tor1 seq 1")
    client.progress({"tor2": 0}, 1)
    client.retire("tor2", reason="switched off")
    page.shows("#doubts li", "tor2 is retired: switched off")
    cluster.signal("verifier1", signal.SIGKILL)
    page.shows("#health", "verifier1 down")
    page.shows("#nodes tr", "verifier1verifierdown")


def test_a_fault_opens_and_clears(page: Page, client: Client) -> None:
    client.submit([route("spine1", 1, 2, "nowhere")])
    page.shows("#faults li", "black hole")
    page.click("#faults button")
    page.shows("#drawing .end", "unlinked port")
    page.shows("#witness-title", "since spine1 seq 1")
    client.submit([route("spine1", 2, 2, "t2")])
    eventually(lambda: page.texts("#faults li") == [])
    page.shows("#witness-title .badge", "cleared")
    eventually(lambda: "by spine1 seq 2 at position 2" in page.facts().get("Cleared", ""))


def test_the_form_traces_a_packet_or_says_what_is_wrong(page: Page) -> None:
    page.type(switch="tor1", dst="10.1.2.999\n")
    page.shows("#trace-problem", "10.1.2.999")
    page.type(dst="10.1.2.9\n")
    page.shows("#witness-title", "2 of 2 paths delivered")
    page.shows("#drawing .end", "delivered")
    assert {"tor1", "spine1", ODD_SPINE, "tor2"} <= set(page.texts("#drawing .switch text"))
    assert page.texts("#trace-problem") == [""]


def test_a_trace_through_an_unmodelled_rule_is_unknown(page: Page, client: Client) -> None:
    nat: Op = {"op": "set_unmodelled", "id": "nat", "why": "NAT"}
    client.submit([{"switch": "spine1", "seq": 1, "ops": [nat]}])
    page.type(switch="tor1", dst="10.1.2.9\n")
    page.shows("#witness-title .badge", "unknown")
    assert "delivered" not in page.texts("#witness-title")[0]
    assert "spine1" in page.facts()["Unmodelled rules"]


def test_an_address_names_the_verdict_fault_or_trace(page: Page, client: Client) -> None:
    def survives_a_reload(badge: str) -> None:
        page.shows("#witness-title .badge", badge)
        before = page.texts("#witness-title, #hops td")
        client.submit([{"switch": "tor2", "seq": client.next_seq("tor2"), "ops": []}])
        page.browser.refresh()
        eventually(lambda: page.texts("#witness-title, #hops td") == before)

    client.submit([route(ODD_SPINE, 1, 2, "t1")])
    page.shows("#feed li", "loop")
    page.click("#feed button")
    survives_a_reload("unsafe")
    page.shows("#faults li", "loop")
    page.click("#faults button")
    survives_a_reload("open")
    page.type(switch="tor1", dst="10.1.2.9\n")
    survives_a_reload("trace")
    page.browser.back()
    page.shows("#witness-title .badge", "open")
    page.run("location.hash = 'show=verdict&position=99'")
    page.shows("#witness-title", "doesn't have this")


def test_every_unsafe_verdict_of_a_past_wave_is_listed_and_found(
    blank_page: Page, cluster: Cluster, client: Client
) -> None:
    client.submit(flapping(1, 1206))
    client.submit(idle("tor1", 1, 3000))
    page = blank_page
    page.open(cluster)
    eventually(lambda: page.count("#feed .badge", "unsafe") == 603)
    page.shows("#feed li", "safe verdicts aren't listed")
    page.choose("#history [name=result]", 2)
    page.type("history", switch="spine1", prefix="10.1.2.9", **{"from": "1h ago\n"})
    for listed in [200, 400, 600]:
        page.shows("#found-note", f"{listed} found so far.")
        page.click("#found .more button")
    page.shows("#found-note", "603 found.")
    page.click("#found li:last-child button")
    page.shows("#witness-title", "spine1 seq 1 at position 1")
    assert "nowhere" in page.facts()["Operations"]


def test_unsafe_rows_outlast_safe_ones_and_a_hidden_tab(page: Page, client: Client) -> None:
    page.click("#hide-safe")
    client.submit(flapping(1, 2))
    page.shows("#feed li", "spine1 seq 1: black hole")
    # So few at a time that none is left out, until the safe rows are past their limit.
    for first in range(1, 141, 20):
        client.submit(idle("tor1", first, 20))
        page.shows("#feed li", f"tor1 seq {first + 19}")
    assert len(page.texts("#feed .safe")) == 100

    hide = "Object.defineProperty(document, 'hidden', {value: %s, configurable: true})"
    hide += "; document.dispatchEvent(new Event('visibilitychange'))"
    page.run(hide % "true")
    client.submit(flapping(3, 2))
    client.submit(idle("tor2", 1, 2000))
    page.run(hide % "false")
    page.shows("#feed li", "spine1 seq 3: black hole")
    assert page.count("#feed .badge", "unsafe") == 2


def test_every_fault_and_every_path_can_be_reached(page: Page, client: Client) -> None:
    racks = range(3, 304)
    ports = [f"p{n}" for n in range(281)]
    edits = [{"op": "add_link", "link": ["tor1", it, "tor2", it]} for it in ports]
    client.edit([*edits, *({"op": "add_switch", "switch": f"tor{n}"} for n in racks)])
    client.submit([route("tor1", 1, 2, *ports)])
    client.submit([route(f"tor{n}", 1, 2, "nowhere") for n in racks])
    page.shows("#faults li", "List narrower ones")
    page.click("#faults li:last-child button")
    # Each of those racks has a dead end, and no route to the first rack.
    eventually(lambda: page.count("#faults li", "black hole") == 2 * len(racks))

    page.type(switch="tor1", dst="10.1.2.9\n")
    page.shows("#witness-title", "281 of 281 paths delivered")
    seen = set(page.texts("#hops td"))
    assert len(page.texts("#witness-choices option")) == 281
    page.choose("#witness-choices select", 280)
    assert set(page.texts("#hops td")) - seen <= set(ports)
    assert set(page.texts("#hops td")) != seen


@pytest.mark.parametrize("lost", [["log1", "log2"], ["gateway1"]])
def test_tables_with_no_answer_are_marked(page: Page, cluster: Cluster, lost: list[str]) -> None:
    page.shows("#nodes .badge", "caught up")
    for name in lost:
        cluster.signal(name, signal.SIGKILL)
    page.shows(".age", "Out of date")
    assert set(page.texts("#nodes .badge")) == {"unknown"}


def test_a_fault_shows_all_that_the_command_does_and_is_traced_again(
    page: Page, client: Client
) -> None:
    mark: Op = {
        "op": "set_filter",
        "id": "mark",
        "priority": 1,
        "match": {"dst": "10.1.2.0/24", "proto": 6, "sport": 179, "dscp": 46},
        "action": {"set": {"dscp": 8}, "ports": ["up1"]},
    }
    drop: Op = {**mark, "match": {"dscp": 8, "sport": 179}, "action": {"ports": ["nowhere"]}}  # type: ignore[assignment]
    client.submit([{"switch": "spine1", "seq": 1, "ops": [drop], "meta": {"ticket": "NET-7"}}])
    client.submit([{"switch": "tor1", "seq": 1, "ops": [mark]}])
    waiver = client.waive({"kind": "black_hole"}, reason="a drill", duration=timedelta(hours=1))
    [fault] = client.faults()
    page.shows("#faults li", "black hole")
    page.click("#faults button")
    eventually(
        lambda: page.facts().get("Waiver") == waiver["id"] and "Blast radius" in page.facts()
    )
    assert page.facts()["Id"] == fault["id"]
    assert 'by spine1 seq 1 at position 1 {"ticket": "NET-7"}' in page.facts()["Opened"]

    page.click("#feed button")
    page.shows("#witness-title", "tor1 seq 1 at position 2")
    page.shows("#hops td", "dscp 8")
    page.click("#retrace")
    page.shows("#witness-title", "at position 2: 0 of 1 paths delivered")
    form = page.run("return Object.fromEntries(new FormData(document.forms.trace))")
    assert (form["switch"], form["sport"], form["dscp"]) == ("tor1", "179", "46")
    page.click("#feed li:last-child button")
    eventually(lambda: json.loads(page.facts().get("Meta", "0")) == {"ticket": "NET-7"})


def test_seven_tabs_all_go_on(page: Page, cluster: Cluster, client: Client) -> None:
    for _ in range(6):
        page.shows("#health", "Healthy")
        page.browser.switch_to.new_window("window")
        page.open(cluster)
    client.submit(flapping(1, 1))
    for window in page.browser.window_handles:
        page.browser.switch_to.window(window)
        page.shows("#feed li", "spine1 seq 1: black hole")


def test_a_new_cluster_on_the_same_port_replaces_the_old_rows(
    blank_page: Page, tmp_path: Path
) -> None:
    cluster = Cluster(tmp_path)
    for switch, changes in [("tor1", 1), ("tor2", 3)]:
        with cluster.running(), Client(cluster.server) as client:
            cluster.load()
            client.submit(idle(switch, 1, changes))
            if switch == "tor1":
                blank_page.open(cluster)
            blank_page.shows("#feed li", f"{switch} seq 1")
            assert blank_page.count("#feed li", "tor") == blank_page.count("#feed li", switch)
        shutil.rmtree(tmp_path / "cluster")


def test_a_narrow_window_scrolls_to_the_witness(page: Page, client: Client) -> None:
    page.browser.set_window_size(700, 800)
    client.submit([route("spine1", 1, 2, "t1")])
    page.shows("#feed li", "loop")
    page.click("#feed button")
    page.shows("#drawing .end", "loop")
    for shown in ["witness-title", "drawing"]:
        top = page.run(f"return document.getElementById('{shown}').getBoundingClientRect().top")
        assert 0 <= top < page.run("return innerHeight")


def test_a_turned_down_change_is_found_and_has_an_address(page: Page, client: Client) -> None:
    client.submit([route("spine1", 1, 2, "t1")], if_safe=True)
    page.choose("#history [name=result]", 4)
    page.click("#history button")
    page.shows("#found li", "spine1 seq 1: loop")
    page.click("#found button")
    page.browser.refresh()
    page.shows("#witness-title", "turned down spine1 seq 1")
    page.shows("#drawing .end", "loop")


def test_a_trace_through_a_blind_switch_is_unknown(page: Page, client: Client) -> None:
    assert client.submit([route("spine1", 1, 999)])[0].result == "refused"
    page.type(switch="tor1", dst="10.1.2.9\n")
    page.shows("#witness-title .badge", "unknown")
    assert "spine1" in page.facts()["Blind switches"]
    page.browser.refresh()
    page.shows("#witness-title .badge", "unknown")
    page.shows("#faults-note", "aren't known")


def test_a_late_finding_is_listed_once_and_has_an_address(page: Page, client: Client) -> None:
    now_us = time.time_ns() // 1000
    client.submit([{**route("tor1", 1, 2, "up2"), "time_us": now_us - 1_000_000}])
    client.submit([{**route("spine1", 1, 2, "t1"), "time_us": now_us - 2_000_000}])
    page.shows("#feed li", "late finding")
    client.submit(idle("tor2", 1, 1))
    page.shows("#feed li", "tor2 seq 1")
    assert page.count("#feed li", "late finding") == 1
    page.click("#feed li:has(.bad) button")
    page.browser.refresh()
    page.shows("#witness-title", "late finding spine1 seq 1")
    page.shows("#drawing .end", "loop")


def test_a_fault_that_reopens_gets_its_new_witness_and_a_link_keeps_the_old(
    page: Page, client: Client
) -> None:
    def shows_life(badge: str, change: str, rule: str) -> None:
        page.shows("#witness-title", f"{badge} packets go round spine1, tor1, since {change}")
        eventually(lambda: rule in page.facts().get("Look first at", ""))
        assert rule in page.texts("#hops td")

    client.submit([route("spine1", 1, 2, "t1")])
    page.shows("#faults li", "loop")
    page.click("#faults button")
    shows_life("open", "spine1 seq 1", "route 10.1.2.0/24")
    first = page.browser.current_url
    client.submit([route("spine1", 2, 2, "t2")])
    client.submit([route("tor1", 1, 1, "up1")])
    shows_life("open", "tor1 seq 1", "route 10.1.1.0/24")
    assert page.browser.current_url != first

    page.follow(first)
    shows_life("cleared", "spine1 seq 1", "route 10.1.2.0/24")
    page.click("#came-back")
    shows_life("open", "tor1 seq 1", "route 10.1.1.0/24")


@pytest.mark.parametrize("position", ["", "0s ago"])
def test_a_link_to_a_trace_opens_the_cut_that_was_shared(
    page: Page, client: Client, position: str
) -> None:
    client.submit(idle("tor1", 1, 1))
    page.type(position=position, switch="tor1", dst="10.1.2.9\n")
    page.shows("#witness-title", "at position 1: 2 of 2 paths delivered")
    link = page.browser.current_url
    client.submit([route("spine1", 1, 2, "nowhere")])
    page.follow(link)
    page.shows("#witness-title", "paths delivered")
    assert "at position 1: 2 of 2" in page.texts("#witness-title")[0]
    page.click("#trace button")
    page.shows("#witness-title", "at position 2: 1 of 2 paths delivered")


def test_a_link_to_a_trace_through_a_blind_switch_stays_unknown(page: Page, client: Client) -> None:
    assert client.submit([route("spine1", 1, 999)])[0].result == "refused"
    page.type(switch="tor1", dst="10.1.2.9\n")
    page.shows("#witness-title .badge", "unknown")
    link, title = page.browser.current_url, page.texts("#witness-title")
    client.submit([route("spine1", 1, 2, "nowhere")])
    page.follow(link)
    page.shows("#witness-title", "at position")
    assert page.texts("#witness-title") == title


def test_a_large_base_has_no_count_of_faults_until_it_is_audited(
    blank_page: Page, cluster: Cluster, client: Client
) -> None:
    def setting(switch: str, action: str, dsts: list[str]) -> dict[str, Any]:
        return {
            "switch": switch,
            "ops": [{"op": "set_route", "dst": dst, "action": action} for dst in dsts],
        }

    ballast = [
        setting(switch, "deliver", [f"2001:db8:{block:x}:{n:x}::/64" for n in range(1000)])
        for switch in ["tor1", "tor2"]
        for block in range(126)
    ]
    faults = setting("spine1", "discard", [f"10.1.2.{n}" for n in range(100)])
    base = "".join(json.dumps(line) + "\n" for line in [*healthy_base(), *ballast, faults])
    cluster.run("load", "--server", cluster.server, "-", stdin=base)
    verifiers = [it["name"] for it in cluster.nodes() if it["role"] == "verifier"]
    try:
        for name in verifiers:
            cluster.signal(name, signal.SIGSTOP)
        assert client.status()["open_faults"] is None
        assert client.faults(quick=True) == [{"incomplete": True, "unaudited": True}]
        page = blank_page
        page.open(cluster)
        page.shows("#faults-note", "the base hasn't been audited yet")
        page.shows("#figures div", "Open faultsnot known")
        assert page.run("return document.getElementById('faults').dataset.empty") == ""
    finally:
        for name in verifiers:
            cluster.signal(name, signal.SIGCONT)
    page.shows("#figures div", "Open faults100")
    eventually(lambda: len(page.texts("#faults li")) == 100 and page.texts("#faults-note") == [""])


def test_a_link_to_a_position_that_a_restore_lost_opens_nothing_else(
    blank_page: Page, tmp_path: Path
) -> None:
    page, cluster, config = blank_page, Cluster(tmp_path), ["--config", "cluster/cluster.toml"]
    links = []
    with cluster.running(), Client(cluster.server) as client:
        cluster.load()
        page.open(cluster)
        page.shows("#health", "Healthy")
        for seq in [1, 2]:
            client.submit(idle("tor1", seq, 1))
            page.type(switch="tor1", dst="10.1.2.9\n")
            page.shows("#witness-title", f"at position {seq}:")
            links.append(page.browser.current_url)
            if seq == 1:
                cluster.run("log", "backup", *config, "saved")
    page.browser.get("about:blank")
    shutil.rmtree(tmp_path / "cluster/log1")
    cluster.run("log", "restore", *config, "--name", "log1", "saved")
    with cluster.running(), Client(cluster.server) as client:
        client.submit([route("spine1", 1, 2, "nowhere")])
        page.follow(links[0])
        page.shows("#witness-title", "at position 1: 2 of 2 paths delivered")
        page.follow(links[1])
        page.shows("#witness-title", "position 2, which a restore has since lost")


def test_a_link_to_a_turned_down_change_follows_what_restores_have_kept(
    blank_page: Page, tmp_path: Path
) -> None:
    page, cluster, config = blank_page, Cluster(tmp_path), ["--config", "cluster/cluster.toml"]

    def turn_down(client: Client, seq: int, port: str) -> str:
        client.submit([route("spine1", seq, 2, port)], if_safe=True)
        page.follow(f"http://{cluster.gateways[0]}/")
        page.shows("#health", "Healthy")
        page.run("document.querySelector('#history [name=result]').value = 'turned_down'")
        page.click("#history button")
        page.shows("#found", "turned down")
        page.click("#found button")
        page.shows("#facts", port)
        return page.browser.current_url

    def restore(backup: str) -> None:
        page.browser.get("about:blank")
        shutil.rmtree(tmp_path / "cluster/log1")
        cluster.run("log", "restore", *config, "--name", "log1", backup)

    def resync(client: Client) -> None:
        ops: dict[str, list[Op]] = {}
        for change in healthy_base():
            ops.setdefault(change["switch"], [{"op": "clear"}]).extend(change["ops"])
        now_us = time.time_ns() // 1000
        client.submit(
            [
                {"switch": it, "seq": 5, "resync": True, "time_us": now_us, "ops": ops[it]}
                for it in ops
            ]
        )

    with cluster.running(), Client(cluster.server) as client:
        cluster.load()
        kept = turn_down(client, 1, "first")
        cluster.run("log", "backup", *config, "early")
        client.submit(idle("tor1", 1, 3))
        cluster.run("log", "backup", *config, "late")
        lost = turn_down(client, 1, "second")
    restore("early")
    with cluster.running(), Client(cluster.server) as client:
        resync(client)
        page.follow(kept)
        page.shows("#facts", "first")
        page.follow(f"http://{cluster.gateways[0]}/")
        page.shows("#health", "Healthy")
        page.type(switch="tor1", dst="10.1.2.9")
        page.type(position="2\n")
        page.shows("#witness-title", "at position 2:")
        of_a_sibling = page.browser.current_url
    restore("late")
    with cluster.running(), Client(cluster.server) as client:
        resync(client)
        turn_down(client, 6, "third")
        page.follow(lost)
        page.shows("#witness-title", "turned-down change, which a restore has since lost")
        page.follow(of_a_sibling)
        page.shows("#witness-title", "position 2, which a restore has since lost")


def test_the_rules_are_not_known_while_the_verifiers_are_down(page: Page, cluster: Cluster) -> None:
    page.shows("#health", "Healthy")
    for node in cluster.nodes():
        if node["name"].startswith("verifier"):
            cluster.signal(node["name"], signal.SIGKILL)
    page.shows("#health", "Not ready")
    page.shows("header", "Rulesnot known")
    assert " rules," not in cluster.run("status", "--server", cluster.server)


def test_the_overview_follows_an_edit(page: Page, cluster: Cluster) -> None:
    def switches_at(position: int) -> str:
        page.type(switch="tor1", dst="10.1.2.9\n")
        page.shows("#witness-title", f"at position {position}:")
        page.shows("#drawing", "tor1")
        return page.texts("#overview-note")[0].split()[1]

    before = int(switches_at(0))
    edit = {"edits": [{"op": "add_switch", "switch": "new", "transit": True}]}
    cluster.run("edit", "--server", cluster.server, "-", stdin=json.dumps(edit))
    assert switches_at(1) == str(before + 1)
    page.type(switch="ne")
    eventually(lambda: page.run("return !!document.querySelector('#switches [value=new]')"))


def test_an_expired_suspicion_is_not_green(blank_page: Page, tmp_path: Path) -> None:
    page, cluster = blank_page, Cluster(tmp_path)
    with cluster.running("--rewind-s", "4"), Client(cluster.server) as client:
        cluster.load()
        page.open(cluster)
        client.progress({"tor1": 0}, time.time_ns() // 1000)
        [verdict] = client.submit([seconds_ago(route("spine1", 1, 2, "t1"), 0)])
        assert (verdict.result, verdict.reason) == ("unknown", "stale")
        page.shows("#feed .badge.doubt", "expired")
        assert page.texts("#feed .badge.good") == []


def test_each_notice_at_a_position_opens_itself(page: Page, client: Client) -> None:
    client.submit([seconds_ago(route("tor1", 1, 2, "up2"), 1)])
    client.submit([seconds_ago(route("spine1", 1, 2, "t1"), 2)])
    page.shows("#feed li", "late finding")
    page.click("#feed li:has(.bad) button")
    page.shows("#witness-title", "late finding")
    page.follow(page.browser.current_url.replace("sort=late", "sort=withdrawn"))
    page.shows("#witness-title", "not shown")


@pytest.mark.parametrize("trouble", ["blind", "unmodelled", "verifiers", "gateway1"])
def test_no_faults_are_claimed_where_that_is_not_known(
    page: Page, cluster: Cluster, client: Client, trouble: str
) -> None:
    says_none = "return document.getElementById('faults').dataset.empty == 'None.'"
    page.shows("#figures div", "Open faults0")
    eventually(lambda: page.run(says_none))
    nat: Op = {"op": "set_unmodelled", "id": "nat", "why": "NAT"}
    if trouble == "blind":
        client.submit([route("spine1", 1, 999)])
    elif trouble == "unmodelled":
        client.submit([{"switch": "spine1", "seq": 1, "ops": [nat]}])
    stopped = [it["name"] for it in cluster.nodes() if trouble in (it["name"], it["role"] + "s")]
    try:
        for name in stopped:
            cluster.signal(name, signal.SIGSTOP)
        page.shows("#figures div", "Open faultsnot known")
        page.shows("#faults-note", "There may be some")
        assert not page.run(says_none)
    finally:
        for name in stopped:
            cluster.signal(name, signal.SIGCONT)


def test_reports_too_old_to_check_are_all_listed_and_not_blamed(page: Page, client: Client) -> None:
    client.submit([seconds_ago(route("spine1", 1, 2, "nowhere"), 0)])
    page.shows("#feed li", "spine1 seq 1")
    old = [route("tor1", 1, 2, "up1", "up2"), *idle("tor1", 2, 29)]
    assert all(it.raw["unchecked"] for it in client.submit([seconds_ago(it, 600) for it in old]))
    eventually(lambda: page.count("#feed .badge", "unchecked") >= 30)
    page.shows("#feed .badge", "touches a fault")
    assert page.count("#feed .badge", "late finding") == 0


def test_a_list_says_that_it_stands_still_under_the_pointer(page: Page, client: Client) -> None:
    client.submit(flapping(1, 1))
    page.shows("#faults li", "black hole")
    for name, note in [("feed", "#feed-paused:not([hidden])"), ("faults", "#faults-note")]:
        listed = page.browser.find_element(By.ID, name)
        ActionChains(page.browser).move_to_element(listed).perform()
        if name == "faults":
            client.submit(flapping(2, 1))
        page.shows(note, "Paused")


def test_a_long_number_in_meta_is_shown_as_it_was_sent(page: Page, client: Client) -> None:
    client.submit([{**route("spine1", 1, 2, "t2"), "meta": {"id": 2**53 + 1}}])
    page.run("location.hash = 'show=verdict&position=1'")
    eventually(lambda: "Meta" in page.facts())
    assert json.loads(page.facts()["Meta"]) == {"id": 2**53 + 1}


def test_a_search_takes_what_the_page_prints(page: Page, client: Client) -> None:
    client.submit(idle("tor1", 1, 1000))
    client.submit(idle("tor2", 1, 1))
    client.submit([route("spine1", 1, 2, "t1")], if_safe=True)

    def finds(text: str, bound: str) -> None:
        page.run("document.getElementById('found').replaceChildren()")
        page.type("history", **{"from": bound, "until": f"{bound}\n"})
        page.shows("#found li", text)

    finds("tor2 seq 1", "1,001")
    [second] = page.texts("#found .note")
    finds("tor2 seq 1", second)
    finds("tor2 seq 1", second[:10])
    page.choose("#history [name=result]", 4)
    finds("spine1 seq 1", "1001")


def test_a_link_opens_the_witness_that_was_chosen(page: Page, client: Client) -> None:
    client.submit([route("spine1", 1, 2, "t1", "nowhere")])
    page.run("location.hash = 'show=verdict&position=1'")
    page.shows("#witness-choices button", "black hole")
    page.click("#witness-choices button:last-child")
    page.shows("#drawing .end", "unlinked port")
    page.follow(page.browser.current_url)
    page.shows("#witness-choices [aria-pressed=true]", "black hole")
    page.shows("#drawing .end", "unlinked port")


def test_a_burst_of_safe_changes_is_sampled(page: Page, client: Client) -> None:
    client.submit(idle("tor1", 1, 1))
    page.shows("#feed li", "tor1 seq 1")
    client.submit(idle("tor2", 1, 600))
    page.shows("#feed li", "tor2 seq")


def test_a_search_for_unsafe_finds_late_findings(page: Page, client: Client) -> None:
    client.submit([seconds_ago(route("tor1", 1, 2, "up2"), 1)])
    client.submit([seconds_ago(route("spine1", 1, 2, "t1"), 2)])
    page.shows("#feed li", "late finding")
    page.choose("#history [name=result]", 2)
    page.click("#history button")
    page.shows("#found-note", "found.")
    assert page.count("#found li", "late finding") == 1
    page.click("#found li:last-child button")
    page.shows("#witness-title .badge", "late finding")
    page.shows("#drawing .end", "loop")
