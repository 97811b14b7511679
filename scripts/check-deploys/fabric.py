"""The network under test, and a judge of its states that shares nothing with hopcheck.

It is a ring with chords. At first every switch delivers every prefix, so any later loop or black
hole is a new one, which the gate should have kept out.
"""

from ipaddress import ip_network

SIZE = 6
SWITCHES = range(SIZE)
HOSTS = 4
PORTS = {1: "cw", 2: "ccw", 3: "across", HOSTS: "hosts"}
STEPS = {1: 1, 2: -1, 3: SIZE // 2}
# Each /24 lies in another switch's /16.
OWNERS = {ip_network(f"10.{n}.0.0/16"): n for n in SWITCHES}
OWNERS |= {ip_network(f"10.{n}.1.0/24"): n + 2 for n in range(3)}


def network():
    links = [[f"s{n}", "cw", f"s{(n + 1) % SIZE}", "ccw"] for n in SWITCHES]
    links += [[f"s{n}", "across", f"s{n + SIZE // 2}", "across"] for n in range(SIZE // 2)]
    switches = [{"name": f"s{n}", "edge_ports": ["hosts"]} for n in SWITCHES]
    return {"switches": switches, "links": links}


def first_tables():
    """For each switch, the port of each prefix."""
    return [{dst: HOSTS if owner == n else 1 for dst, owner in OWNERS.items()} for n in SWITCHES]


def find_fault(tables):
    for dst in OWNERS:
        for start in SWITCHES:
            if fault := walk(tables, start, dst.network_address):
                return fault
    return None


def walk(tables, switch, address):
    path = []
    while switch not in path:
        path.append(switch)
        routes = [dst for dst in tables[switch] if address in dst]
        if not routes:
            return f"{address} is lost along {path}"
        port = tables[switch][max(routes, key=lambda dst: dst.prefixlen)]
        if port == HOSTS:
            return None
        switch = (switch + STEPS[port]) % SIZE
    return f"{address} loops along {path}"
