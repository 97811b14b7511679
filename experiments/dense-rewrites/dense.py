"""Small networks whose routes set fields that filters match. See journal/checking-the-proof.md.

Usage: python3 dense.py PATH_OF_HOPCHECK_COMPARE FIRST_SEED SECONDS. A failing case stays here as SEED.txt.
"""

import random, json, sys, subprocess, time, os


def case(seed):
    r = random.Random(seed)
    c = r.choice
    n = r.randint(3, 6)
    sw = [{"name": f"s{i}"} for i in range(n)]
    ports = [[] for _ in sw]
    links = []
    down = [[] for _ in sw]
    for i, s in enumerate(sw):
        if i and r.random() < 0.65:
            s["transit"] = True
            if r.random() < 0.15:
                s["u_turns"] = False
        if r.random() < 0.3 and "transit" not in s:
            s["edge_ports"] = ["h0"]
    for j in range(1, n):
        for i in [r.randrange(j) for _ in range(c([1, 1, 2, 3]))]:
            a, b = f"p{len(ports[i])}", f"p{len(ports[j])}"
            ports[i].append(a)
            ports[j].append(b)
            down[i].append(a)
            links.append([f"s{i}", a, f"s{j}", b])
    vrfs = ["default", "blue", "red"]
    dsts = ["10.0.0.0/8"] * 3 + ["10.0.0.0/16", "10.1.0.0/16", "10.0.0.0/32", "0.0.0.0/0"]
    F = {"dscp": [0, 5], "dport": [0, 23], "proto": [6, 6, 17]}
    fs = r.sample(list(F), 2) if r.random() < 0.4 else ["dport", "proto"]
    prw = c([0.1, 0.2, 0.4])
    fence = r.random() < 0.7
    FM = c([{"proto": 6, "dport": 23}, {"dport": 23}, {"proto": 6, "dport": 0}])

    def fields():
        return {f: c(F[f]) for f in r.sample(fs, c([1, 1, 2]))}

    def out(i):
        p = down[i] if down[i] and r.random() < 0.92 else ports[i]
        if "edge_ports" in sw[i] and r.random() < 0.4:
            return ["h0"]
        return sorted(r.sample(p, min(len(p), c([1, 2, 2]))))

    def act(i, v, calm=False):
        x = r.random()
        if x < prw:
            a = {}
            y = r.random()
            if y < 0.7 and v != "red":
                a["lookup"] = c(vrfs[vrfs.index(v) + 1 :])
            if not a or r.random() < 0.5:
                f = c([f for f in fs if f != "proto"] + ["dst"])
                a["set"] = {f: c(F.get(f, ["10.0.0.0", "10.1.0.1"]))}
            if "lookup" not in a and r.random() < 0.9 or r.random() < 0.1:
                a["ports"] = out(i)
            if r.random() < 0.12:
                a = {"encap": {"type": "vxlan", "dst": "9.0.0.1"}}
            return a
        if not calm and r.random() < 0.2:
            return c(["deny", "discard", "deliver"])
        if not down[i] and "edge_ports" not in sw[i] or r.random() < 0.1:
            return "deliver"
        return {"group": "g"} if r.random() < 0.3 else {"ports": out(i)}

    def filt(i):
        m = dict(FM) if r.random() < 0.3 else fields()
        v = c(vrfs)
        o = {"op": "set_filter", "id": c("abc"), "match": m}
        o["priority"] = 10 + ord(o["id"])
        if r.random() < 0.4:
            m["vrf"] = v
        if r.random() < 0.4:
            m["dst"] = c(dsts)
        if r.random() < 0.3:
            o["ports"] = [c(ports[i] + sw[i].get("edge_ports", []))]
        if r.random() < 0.2:
            o["stage"] = "out"
            o["action"] = c(["deny", "deny", "permit"])
        else:
            o["action"] = c(["deny", "deny", "permit", act(i, v), act(i, v)])
        return o

    L = []
    seq = [1] * n
    for i in range(n):
        ops = [{"op": "set_group", "id": "g", "ports": out(i)}] + [
            {"op": "set_route", "vrf": v, "dst": "10.0.0.0/8", "action": act(i, v, True)} for v in vrfs
        ]
        ops.append(
            {"op": "set_route", "dst": "9.0.0.1/32", "action": {"ports": down[i][:2]} if down[i] else {"decap": True}}
        )
        ops += [filt(i) for _ in range(c([0, 0, 1, 2]))]
        if fence and "edge_ports" in sw[i]:
            ops.append(
                {
                    "op": "set_filter",
                    "id": "f",
                    "stage": "out",
                    "ports": ["h0"],
                    "priority": 1,
                    "match": FM,
                    "action": "deny",
                }
            )
        if fence and r.random() < 0.4:
            ops.append({"op": "set_filter", "id": "f2", "priority": 2, "match": FM, "action": "deny"})
        L.append("base " + json.dumps({"switch": f"s{i}", "ops": ops}))
    if fence:
        sw.append({"name": "z", "edge_ports": ["h0"]})
        L.append(
            "base "
            + json.dumps(
                {
                    "switch": "z",
                    "ops": [
                        {"op": "set_filter", "id": "f", "stage": "out", "priority": 1, "match": FM, "action": "deny"}
                    ],
                }
            )
        )
    for _ in range(14):
        i = r.randrange(n)
        v = c(vrfs)
        seq[i] += 1
        op = c(
            [{"op": "set_route", "vrf": v, "dst": c(dsts), "action": act(i, v)}] * 4
            + [filt(i)] * 2
            + [
                {"op": "delete_route", "vrf": v, "dst": c(dsts[2:])},
                {"op": "delete_filter", "id": c("abc")},
                {"op": "set_group", "id": "g", "ports": out(i)},
                {"op": "set_port", "port": c(ports[i]), "up": r.random() < 0.5},
            ]
        )
        L += ["turn Judge", "change " + json.dumps({"switch": f"s{i}", "seq": seq[i], "ops": [op]})]
    return "\n".join(["network " + json.dumps({"vrfs": vrfs, "switches": sw, "links": links})] + L) + "\n"


exe, seed, end = sys.argv[1], int(sys.argv[2]), time.time() + int(sys.argv[3])
ok = bad = 0
while time.time() < end and bad < 3:
    seed += 1
    p = f"{seed}.txt"
    open(p, "w").write(case(seed))
    try:
        o = subprocess.run(
            [exe, "--case", p], capture_output=True, text=True, timeout=10, env={"RAYON_NUM_THREADS": "1"}
        )
    except subprocess.TimeoutExpired:
        print(seed, "slow")
        continue
    if o.returncode:
        bad += 1
        print(seed, o.stderr[:700], flush=True)
    else:
        ok += 1
        os.remove(p)
print("steps", ok * 14)
