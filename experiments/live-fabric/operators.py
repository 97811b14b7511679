#!/usr/bin/env python3
"""Holds what-if and the incidents' pages against a live FRR fabric and a real Alertmanager.

    sudo experiments/live-fabric/operators.py target/debug/hopcheck /tmp/fabric

It needs what run.py does, and prometheus-alertmanager. It takes about six minutes.
"""

import json
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from lab import (
    DAEMONS,
    LEAVES,
    PLANES,
    ROUTERS,
    Json,
    Lab,
    bgp_of,
    configure,
    gateway_of,
    has_converged,
    say,
    sh,
    until,
)
from pings import lost_flows, until_traces_agree

SHIPPED = Path(__file__).resolve().parents[2] / "deploy/prometheus/alertmanager.yml"
# The default `--after`, the group's wait, and time for an audit.
PAGES_DUE_S = 25
NOTIFICATIONS: list[Json] = []


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        post = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if post["status"] == "firing":
            about = post["commonAnnotations"].get("incident") or post["groupLabels"]
            say(f"    notified of {len(post['alerts'])} alerts: {about}")
            NOTIFICATIONS.append(post)
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def next_hops() -> set[tuple[str, str, str]]:
    """Each router's ports for each prefix, as its kernel has them."""
    routes = {it: json.loads(sh(it, "ip -j route show proto bgp")) for it in ROUTERS}
    return {
        (router, route["dst"], hop["dev"])
        for router, own in routes.items()
        for route in own
        for hop in route.get("nexthops", [route])
    }


def settled() -> set[tuple[str, str, str]]:
    hops, since = next_hops(), time.monotonic()
    while time.monotonic() < since + 3:
        time.sleep(0.2)
        if (now := next_hops()) != hops:
            hops, since = now, time.monotonic()
    return hops


def are_cabled() -> bool:
    """Whether links with a carrier join all the leaves."""
    planes = [
        {it for it in PLANES if "LOWER_UP" in sh(leaf, f"ip link show up{it}")} for leaf in LEAVES
    ]
    return all(planes) and (set(PLANES) in planes or bool(set.intersection(*planes)))


def shut_every_link(lab: Lab) -> None:
    """A shut needed new routes if BGP installed any, or pings stay lost."""
    before = settled()
    until_traces_agree(lab)
    lab.until_whole()
    answer = lab.run("whatif", "--each", "link", "--json")
    assert answer.stdout, answer.stderr
    for line in map(json.loads, answer.stdout.splitlines()):
        router, port, *_ = link = line["fails"]["link"]
        was_up = ",UP" in sh(router, f"ip link show {port}")
        sh(router, f"ip link set {port} down")
        has_new_routes = settled() - before
        real = "needs_new_routes" if has_new_routes or lost_flows() else "survives"
        real = real if are_cabled() else "cuts_off"
        say(f"  {' '.join(link)}: said {line['outcome']}, was {real}")
        assert line["outcome"] == real, line
        sh(router, f"ip link set {port} {'up' if was_up else 'down'}")
        until("BGP is as it was", lambda: next_hops() == before)


def what_if(lab: Lab) -> None:
    say("what if, with every link in use")
    shut_every_link(lab)
    say("with leaf1 preferring one spine, and leaf2 left with one link")
    weight = f"neighbor {gateway_of('leaf1', 'up1')} weight 100"
    configure("leaf1", bgp_of("leaf1"), "address-family ipv4", weight)
    sh("leaf2", "ip link set up2 down")
    shut_every_link(lab)
    configure("leaf1", bgp_of("leaf1"), "address-family ipv4", f"no {weight}")
    sh("leaf2", "ip link set up2 up")
    until("BGP converges", has_converged)


def pages(lab: Lab, what: str, count: int, harm: Callable[[bool], None]) -> None:
    say(what)
    NOTIFICATIONS.clear()
    harm(True)
    until("it pages", lambda: len(NOTIFICATIONS) >= count)
    time.sleep(PAGES_DUE_S)
    print(lab.run("incidents").stdout, end="", flush=True)
    assert len(NOTIFICATIONS) == count, json.dumps(NOTIFICATIONS, indent=1)
    harm(False)
    until("BGP converges", has_converged)
    lab.until_whole()
    until("every alert is resolved", lab.pager.is_silent)


def typo(is_made: bool) -> None:
    """The rack's packets then follow the default routes to leaf3, and out of the network."""
    no = "" if is_made else "no "
    lists = [f"{no}neighbor {gateway_of('leaf1', f'up{it}')} prefix-list OUT out" for it in PLANES]
    configure("leaf1", "ip prefix-list OUT seq 5 permit 10.1.11.0/24")
    configure("leaf1", "ip prefix-list OUT seq 9 permit 10.0.1.1/32")
    configure("leaf1", bgp_of("leaf1"), "address-family ipv4", *lists)


def set_sessions(leaves: list[str], are_shut: bool) -> None:
    for leaf in leaves:
        line = f"{'' if are_shut else 'no '}neighbor {gateway_of(leaf, 'up1')} shutdown"
        configure(leaf, bgp_of(leaf), line)


def incidents(lab: Lab) -> None:
    def dead_rack(is_dead: bool) -> None:
        if is_dead:
            lab.kill(*(f"leaf2/{it}" for it in ["agent", *DAEMONS]))
        for plane in PLANES:
            sh("leaf2", f"ip link set up{plane} {'down' if is_dead else 'up'}")
        if not is_dead:
            for daemon in DAEMONS:
                lab.start_daemon("leaf2", daemon)
            lab.start_agent("leaf2")

    def window(reason: str) -> str:
        flags = ["--json", "--for", "1h", "--reason", reason]
        return str(json.loads(lab.must("maintenance", "spine1", *LEAVES, *flags))["id"])

    def drain(is_drained: bool) -> None:
        if is_drained:
            windows.append(window("drain spine1"))
        set_sessions(LEAVES, is_drained)

    def half_an_undrain(is_left: bool) -> None:
        if is_left:
            drain(True)
            settled()
            set_sessions(LEAVES[:1], False)
            lab.must("waivers", "--withdraw", windows.pop())
        else:
            set_sessions(LEAVES, False)

    windows: list[str] = []
    config = SHIPPED.read_text().replace("5001/replace-with-your-pager", "9001/")
    Path("alertmanager.yml").write_text(config)
    flags = "--config.file=alertmanager.yml --storage.path=manager --cluster.listen-address="
    lab.spawn(
        "manager",
        ["prometheus-alertmanager", *flags.split(), "--web.listen-address=127.0.0.1:9093"],
    )
    receiver = ThreadingHTTPServer(("127.0.0.1", 9001), Receiver)
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    time.sleep(PAGES_DUE_S)
    until("every alert is resolved", lab.pager.is_silent)
    hooks = ["http://127.0.0.1:9000/hook", "http://127.0.0.1:9093/api/v2/alerts"]
    lab.must("alerts", "--webhook", hooks[0], "--webhook", hooks[1])
    uplinks = {"id": "uplinks", "must": "uplinks", "from": [{"switch": "leaf*"}], "ports": 2}
    assert lab.run("intents", "-", text=json.dumps(uplinks)).returncode == 0

    pages(lab, "a dead rack", 1, dead_rack)
    pages(lab, "a planned drain", 0, drain)
    time.sleep(PAGES_DUE_S)
    lab.must("waivers", "--withdraw", windows.pop())
    pages(lab, "a half-finished undrain", 1, half_an_undrain)
    # Default routes bring the links' own addresses to both spines, of which one drops some sources.
    links = json.dumps({"dst": "10.2.0.0/16"})
    lab.must(
        "waive", "--kind", "inconsistent", "--match", links, "--reason", "links", "--for", "1h"
    )
    sh("leaf3", "ip route add default via 10.1.3.10")
    for plane in PLANES:
        sh(f"spine{plane}", f"ip route add default via {gateway_of(f'spine{plane}', 'down3')}")
    for leaf in LEAVES[:2]:
        hops = " ".join(f"nexthop via {gateway_of(leaf, f'up{it}')}" for it in PLANES)
        sh(leaf, f"ip route add default {hops}")
    pages(lab, "a typo in a prefix list", 1, typo)


def main() -> None:
    if "HOPCHECK_LAB" not in os.environ:
        os.environ["HOPCHECK_LAB"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv])
    binary, folder, *parts = os.path.abspath(sys.argv[1]), Path(sys.argv[2]), *sys.argv[3:]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder.mkdir(parents=True)
    os.chdir(folder)
    lab = Lab(binary)
    for part in [what_if, incidents]:
        if part.__name__ in parts or not parts:
            part(lab)
    say("All is well.")


if __name__ == "__main__":
    main()
