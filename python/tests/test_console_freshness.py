"""What the console shows is as true as the command's answer now, or it says that it isn't."""

import signal

from browser import Page, flapping, idle, lose_calls, seconds_ago
from conftest import Cluster, eventually, route
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from hopcheck import Client


def test_every_turned_down_change_of_a_burst_is_listed(page: Page, client: Client) -> None:
    page.shows("#health", "Healthy")
    lose_calls(page, "")
    for _ in range(30):
        client.submit([route("spine1", 1, 2, "t1")], if_safe=True)
    page.run("isDown = false")
    eventually(lambda: page.count("#feed li", "turned down") == 30)


def test_an_open_verdict_and_a_search_learn_of_a_late_finding(page: Page, client: Client) -> None:
    early = seconds_ago(route("spine1", 1, 2, "t1"), 0)
    late = seconds_ago(route("tor1", 1, 2, "up2"), -0.5)
    # The page is first told what it would have been a moment before the finding.
    page.run("""
        const real = fetch;
        window.isEarly = true;
        window.fetch = async (url, options) => {
          if (isEarly && url.startsWith("v1/watch")) throw new TypeError("Failed to fetch");
          const response = await real(url, options);
          if (!isEarly || !url.startsWith("v1/history")) return response;
          const lines = (await response.text()).split("\\n").filter(Boolean);
          const early = (it) => ({...JSON.parse(it), standing: "safe", late_findings: []});
          return new Response(lines.map((it) => JSON.stringify(early(it))).join("\\n"));
        };""")
    client.submit([late])
    client.submit([early])
    page.type("history", switch="spine1\n")
    page.shows("#found .badge.good", "safe")
    page.click("#found button")
    page.shows("#witness-title .badge.good", "safe")
    page.run("isEarly = false")
    page.shows("#witness-title .badge.bad", "unsafe later")
    eventually(lambda: page.texts("#found .badge") == ["unsafe later", "late finding"])


def test_the_form_traces_again_with_the_turned_down_change(page: Page, client: Client) -> None:
    client.submit([route("spine1", 1, 2, "t1")], if_safe=True)
    page.run("location.hash = 'show=verdict&turned_down=1'")
    page.shows("#drawing .end", "loop")
    page.click("#retrace")
    page.shows("#witness-title", "with the turned-down change")
    page.type(dst="10.1.2.77\n")
    page.shows("#witness-title", "10.1.2.77 with the turned-down change")
    page.shows("#drawing .end", "loop")
    page.type(position="\n")
    page.shows("#witness-title", "10.1.2.77 at position 0")


def test_each_of_two_late_findings_at_a_position_is_traced_on_its_own_cut(
    page: Page, client: Client
) -> None:
    client.submit([seconds_ago(route("tor1", 1, 2, "up2"), 0)])
    flaps = enumerate(["t1", "t2", "t1"], 1)
    client.submit([seconds_ago(route("spine1", seq, 2, to), 1.2 - 0.3 * seq) for seq, to in flaps])
    eventually(lambda: page.count("#feed li", "late finding") == 2)
    for seq in "13":
        page.run(f"""[...document.querySelectorAll("#feed button")]
            .find((it) => it.textContent.includes("late findingspine1 seq {seq}")).click()""")
        page.shows("#witness-title", f"spine1 seq {seq}, told at position")
        page.shows("#drawing .end", "loop")
        page.click("#retrace")
        page.shows("#witness-title", "on the cut of the late finding")
        page.click("#trace button")
        page.shows("#witness-title", "on the cut of the late finding")
        page.shows("#drawing .end", "loop")
        rows = page.texts("#hops td")
        assert rows[rows.index("spine1") + 1] == seq


def test_the_list_of_faults_is_not_called_empty_while_the_header_counts_one(
    page: Page, client: Client
) -> None:
    empty = "return document.getElementById('faults').dataset.empty"
    eventually(lambda: page.run(empty) == "None.")
    page.run("""
        const real = fetch;
        window.fetch = (url, options) =>
          url.startsWith("v1/faults") ? new Promise(() => {}) : real(url, options);""")
    client.submit(flapping(1, 1))
    page.shows("header", "Open faults1")
    eventually(lambda: page.run(empty) != "None.")


def test_a_pointer_that_rests_on_the_feed_does_not_stop_it(page: Page, client: Client) -> None:
    client.submit(idle("tor1", 1, 1))
    page.shows("#feed li", "tor1")
    ActionChains(page.browser).move_to_element(page.browser.find_element(By.ID, "feed")).perform()
    page.shows("#feed-paused:not([hidden])", "Paused")
    client.submit(flapping(1, 1))
    page.shows("#feed li", "black hole")


def test_a_search_by_result_lists_what_was_judged_before_the_verifiers_died(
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
    page.click("#history button")
    page.shows("#found-note", "1 found. Verdicts are owed (1), and may have that result.")


def test_a_dead_node_is_named_while_a_fault_pages(page: Page, cluster: Cluster) -> None:
    page.run("""
        const real = fetch;
        const fault = {id: "a", kind: "loop", pages: true, opened: {position: 0}, cause: "a loop"};
        window.fetch = async (url, options) =>
          url.startsWith("v1/faults") ? new Response(JSON.stringify(fault)) : real(url, options);
        """)
    cluster.signal("verifier1", signal.SIGKILL)
    page.shows("#health", "paging for 1 fault, with verifier1 down")


def test_a_verdict_that_was_opened_in_an_outage_is_shown_after_it(
    page: Page, client: Client
) -> None:
    client.submit(flapping(1, 1))
    page.shows("#feed li", "black hole")
    lose_calls(page, "")
    page.click("#feed button")
    page.shows("#witness-title .badge", "not shown")
    page.run("isDown = false")
    page.shows("#witness-title .badge.bad", "unsafe")
