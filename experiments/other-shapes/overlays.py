"""Tenants on top of `make.py`'s network, in the manners that `--overlay` names. They combine.

tunnels     A host has a route at its rack, and at nine others a tunnel to that rack
host-ends   Its tunnels end on a server of its own, behind an edge port
two-ends    It is behind two racks, and has a tunnel to each
anycast     It is behind two racks, which share one tunnel end
nested      The tenants' tunnel ends are in a VRF of their own, which is tunnelled too
gateway     A tenant's default route is a tunnel to two borders, which know all its hosts
leak        A tenant's default route is a lookup in the underlay's VRF
services    Each tenant leaks one prefix to a VRF of shared services
nat         With `gateway`: borders translate sources, and a public address for each tenth host
marking     Every rack marks the DSCP of what comes from its servers for one port
"""

import random
from ipaddress import IPv4Address

MANNERS = [line.split()[0] for line in __doc__.splitlines()[2:]]
SENDERS = 9


def address(number):
    return str(IPv4Address(number))


class Overlay:
    def __init__(self, manners, tenants, hosts_a_rack, tables, racks, borders, prefix, routes_to):
        """`prefix(rack, 32, n)` is an address of a rack, and `routes_to(racks)` has each switch's action."""
        self.has, self.tables, self.racks, self.prefix = manners.__contains__, tables, racks, prefix
        self.gateways = borders[:2]
        self.tenants = [f"t{number}" for number in range(tenants)]
        self.vrfs = ["default", *self.tenants] + ["infra"] * self.has("nested")
        self.twin = {rack: racks[min(at ^ 1, len(racks) - 1)] for at, rack in enumerate(racks)}
        self.lay_ends(routes_to)
        homes = [rack for rack in racks if rack not in borders] * hosts_a_rack
        self.hosts = [(n, random.choice(self.tenants), home) for n, home in enumerate(homes)]
        for host in self.hosts:
            self.lay_host(host)
        for vrf in self.tenants:
            self.lay_defaults(vrf)
        if self.has("nat"):
            for s, action in enumerate(routes_to(self.gateways)):
                self.put(s, "default", "198.18.0.0/15", action or "deny")
        for rack in racks * self.has("marking"):
            mark = {"op": "set_filter", "id": "mark", "priority": 1, "ports": ["h1", "h2"]}
            match = {"proto": 17, "dport": 5060}
            tables[rack]["mark"] = mark | {"match": match, "action": {"set": {"dscp": 46}}}

    def put(self, s, vrf, dst, action):
        key = dst if vrf == "default" else (vrf, dst)
        self.tables[s][key] = self.route(vrf, dst, action)

    def route(self, vrf, dst, action):
        return {"op": "set_route", "vrf": vrf, "dst": dst, "action": action}

    def loopback(self, rack, slot=255):
        return self.prefix(rack, 32, slot).removesuffix("/32")

    def outer(self, s, dst, vrf="default"):
        return {"type": "vxlan", "vrf": vrf, "src": self.loopback(s), "dst": dst}

    def lay_ends(self, routes_to):
        for rack in self.racks:
            self.put(rack, "default", self.loopback(rack) + "/32", "decap")
            if self.has("anycast") and rack <= self.twin[rack]:
                for s, action in enumerate(routes_to([rack, self.twin[rack]])):
                    self.put(s, "default", self.loopback(rack, 254) + "/32", action or "decap")
            if self.has("nested"):
                self.put(rack, "infra", "0.0.0.0/0", "deny")
                self.put(rack, "infra", self.loopback(rack) + "/32", "decap")

    def tunnel(self, s, host):
        number, _, home = host
        if self.has("host-ends"):
            return {"encap": self.outer(s, self.loopback(home, number // len(self.racks) % 250))}
        if self.has("anycast"):
            return {"encap": self.outer(s, self.loopback(min(home, self.twin[home]), 254))}
        ends = [self.loopback(rack) for rack in self.homes(host)]
        if self.has("nested"):
            for end in ends:
                self.put(s, "infra", end + "/32", {"encap": self.outer(s, end)})
        return {"encap": [self.outer(s, end, "infra" if self.has("nested") else "default") for end in ends]}

    def homes(self, host):
        return {host[2], self.twin[host[2]]} if self.has("two-ends") or self.has("anycast") else {host[2]}

    def dst(self, host):
        return address(100 << 24 | 64 << 16 | host[0]) + "/32"

    def lay_host(self, host):
        number, vrf, _ = host
        for s in random.sample(self.racks, SENDERS) + self.gateways * self.has("gateway"):
            if s not in self.homes(host):
                self.put(s, vrf, self.dst(host), self.tunnel(s, host))
        for home in self.homes(host):
            self.put(home, vrf, self.dst(host), {"ports": ["h1"]})
        for s in self.gateways * (self.has("nat") and number % 10 == 0):
            inside = {"lookup": vrf, "set": {"dst": self.dst(host).removesuffix("/32")}}
            self.put(s, "default", address(198 << 24 | 18 << 16 | number) + "/32", inside)

    def lay_defaults(self, vrf):
        for rack in self.racks:
            self.put(rack, vrf, "0.0.0.0/0", self.default(rack))
            if self.has("services") and vrf != self.tenants[0]:
                self.put(rack, vrf, "100.64.0.0/22", {"lookup": self.tenants[0]})

    def default(self, rack, fewer=False):
        if self.has("leak"):
            return {"lookup": "default"}
        if not self.has("gateway"):
            return "deny"
        if rack in self.gateways:
            return {"ports": ["isp"]} | ({"set": {"src": "203.0.113.9"}} if self.has("nat") else {})
        return {"encap": [self.outer(rack, self.loopback(it)) for it in self.gateways[fewer:]]}

    def narrow(self):
        """A sort, a switch and an operation."""
        host, s = random.choice(self.hosts), random.choice(self.racks)
        number, vrf, home = host
        while s in self.homes(host):
            s = random.choice(self.racks)
        tunnel = self.tunnel(s, host) if not self.has("nested") else None
        tunnel = tunnel or {"encap": self.outer(s, self.loopback(home))}
        stray = {"encap": self.outer(s, self.loopback(random.choice(self.racks)))}
        sorts = [
            ("tenant route", s, self.route(vrf, self.dst(host), tunnel)),
            ("new tenant host", home, self.route(vrf, self.dst((number + 2**21,)), {"ports": ["h2"]})),
            ("tenant route, any end", s, self.route(vrf, self.dst(host), stray)),
            ("tenant host gone", home, {"op": "delete_route", "vrf": vrf, "dst": self.dst(host)}),
        ]
        return random.choices(sorts, [80, 16, 2, 2])[0]

    def broad(self):
        rack, vrf = random.choice(self.racks), random.choice(self.tenants)
        action = self.default(rack, fewer=True) if self.has("gateway") else "deny"
        return "tenant default", rack, self.route(vrf, "0.0.0.0/0", action)
