#!/usr/bin/env python3
"""Writes a made-up SuzieQ store of a three-tier EOS fabric. It needs pyarrow.

    store.py OUT [PODS] [PREFIXES] [--coalesced]

100 pods have 5,984 switches, and each has a route for every one of 7,600 prefixes. Racks spread
those over 8 next hops, and aggregation switches over 48. With --coalesced the routes are in one
file. One route in a hundred also has an older row, with a null route.
"""

import sys
from collections import defaultdict
from ipaddress import IPv4Address
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

words = [it for it in sys.argv[1:] if it != "--coalesced"]
out, pods, count = Path(words[0]), *map(int, words[1:] + ["100", "7600"][len(words) - 1 :])
ports = defaultdict(list)  # By switch: its port, its address, the peer, the peer's port and address.
links = 0


def link(one, other):
    global links
    ends = [
        (it, f"Ethernet{len(ports[it]) + 1}", str(IPv4Address("100.64.0.0") + 2 * links + n))
        for n, it in enumerate([one, other])
    ]
    for (name, *own), far in [ends, ends[::-1]]:
        ports[name].append((*own, *far))
    links += 1


racks = [f"rack{pod}-{n}" for pod in range(pods) for n in range(48)]
for pod in range(pods):
    for plane in range(8):
        for n in range(48):
            link(f"rack{pod}-{n}", f"agg{pod}-{plane}")
            link(f"agg{pod}-{plane}", f"spine{plane}-{n}")
subnets = [(IPv4Address("10.0.0.0") + 256 * n, racks[n % len(racks)]) for n in range(count)]
owned = defaultdict(list)
for subnet, rack in subnets:
    owned[rack].append(subnet)


def write(table, name, rows):
    folder = out / table / "sqvers=2.0/namespace=dc" / f"hostname={name}"
    folder.mkdir(parents=True)
    pq.write_table(rows, folder / "0.parquet", compression="zstd")


def plain(rows):
    return pa.Table.from_pylist([it | {"timestamp": 2, "active": True} for it in rows])


def way(hops, protocol="bgp", action="forward", timestamp=2):
    oifs, gateways = [it[0] for it in hops], [it[4] for it in hops if it[4]]
    columns = {"vrf": "default", "action": action, "protocol": protocol, "oifs": oifs}
    return columns | {"nexthopIps": gateways, "timestamp": timestamp, "active": True}


coalesced = None
for name, own in ports.items():
    vlans = [(f"Vlan{10 + n}", f"{it + 1}/24", f"{it}/24") for n, it in enumerate(owned[name])]
    numbered = [(it[0], f"{it[1]}/31", f"{min(map(IPv4Address, it[1::3]))}/31") for it in own]
    usual = {"type": "ethernet", "state": "up", "master": ""}
    write("device", name, plain([{"os": "eos", "status": "alive"}]))
    interfaces = [usual | {"ifname": a, "ipAddressList": [b]} for a, b, _ in numbered + vlans]
    write("interfaces", name, plain(interfaces))
    heard = [{"ifname": it[0], "peerHostname": it[2], "peerIfname": it[3]} for it in own]
    write("lldp", name, plain(heard))

    up = [it for it in own if it[2].startswith("agg" if name.startswith("rack") else "spine")]
    ways = [way(up), way([], action="drop", timestamp=1)] + [way([it]) for it in own]
    # By a rack's name, or a pod's number.
    down = {it[2] if "agg" in name else it[2][3:].split("-")[0]: n for n, it in enumerate(own, 2)}
    rows = [
        (f"{subnet}/24", down.get(rack if "agg" in name else rack[4:].split("-")[0], 0))
        if "rack" not in name
        else (f"{subnet}/24", 0)
        for subnet, rack in subnets
        if rack != name
    ]
    rows += [(prefix, 1) for prefix, _ in rows[::100]]
    rows += [(it[2], n) for n, it in enumerate(numbered + vlans, len(ways))]
    ways += [way([(it[0], 0, 0, 0, "")], "connected") for it in numbered + vlans]
    prefixes, indexes = zip(*rows)
    routes = pa.Table.from_pylist(ways).take(list(indexes)).append_column("prefix", pa.array(prefixes))
    if "--coalesced" not in sys.argv:
        write("routes", name, routes)
        continue
    routes = routes.append_column("hostname", pa.repeat(name, len(rows)))
    if not coalesced:
        folder = out / "coalesced/routes/sqvers=2.0/namespace=dc"
        folder.mkdir(parents=True)
        coalesced = pq.ParquetWriter(folder / "0.parquet", routes.schema, compression="zstd")
    coalesced.write_table(routes)
if coalesced:
    coalesced.close()
