"""Each VRF may use half of what is left of an audit's budget, so after many with one dear class
each, a plain null route in the last VRF isn't listed. It takes about 80 s of processor time.
"""

import json
import subprocess

from scene import as_lines, fabric, main, need, out, route


def play(cluster, control):
    network, base, _ = fabric(13, joined=True)
    vrfs = [f"v{it}" for it in range(1 if control else 150)]
    network["vrfs"] = ["default", *vrfs, "zlast"]
    for line in base:
        routes = [it for it in line["ops"] if it["op"] == "set_route"]
        line["ops"] = line["ops"] + [{**it, "vrf": vrf} for vrf in vrfs for it in routes]
    base.append({"switch": "tor1", "ops": [route("20.0.0.0/8", out("h1"), "zlast")]})
    base.append({"switch": "tor2", "ops": [route("20.0.0.0/8", "discard", "zlast")]})
    (cluster.folder / "n.json").write_text(json.dumps(network))
    command = [
        cluster.binary,
        "audit",
        "--json",
        "--network",
        cluster.folder / "n.json",
        "--base",
        "-",
    ]
    done = subprocess.run(
        command, input=as_lines(base), text=True, capture_output=True, timeout=1500
    )
    need(done.returncode in (1, 3), done.stderr[:300])
    if "null route for 20.0.0.0/8" not in done.stdout:
        return "the null route in a VRF of two routes isn't listed"


main(play)
