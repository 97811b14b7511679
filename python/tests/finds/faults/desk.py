"""A small fabric with a pager, for the scripts beside this file."""

import json
import time

from scene import Pager, need, out, route, wait_for


def fabric(leaves=3):
    """Leaves with the host ports h1 and h2, under two spines."""
    names = [f"leaf{n}" for n in range(1, leaves + 1)]
    return {
        "switches": [{"name": it, "edge_ports": ["h1", "h2"]} for it in names]
        + [{"name": f"spine{s}", "transit": True} for s in (1, 2)],
        "links": [[it, f"up{s}", f"spine{s}", it] for it in names for s in (1, 2)],
    }


def subnet(dst, leaf="leaf1", port="h1", leaves=3):
    """The base's lines for a subnet behind one host port."""
    ways = {f"leaf{n}": out("up1", "up2") for n in range(1, leaves + 1)}
    ways |= {leaf: out(port), "spine1": out(leaf), "spine2": out(leaf)}
    return [{"switch": it, "ops": [route(dst, way)]} for it, way in ways.items()]


def withdraw(dst):
    return {"op": "delete_route", "dst": dst}


def port(name, up):
    return {"op": "set_port", "port": name, "up": up}


class Desk:
    """A cluster with a pager, and numbered reports."""

    def __init__(self, cluster, base, network=None, alerts=True, settings=""):
        network = network or fabric()
        # Every switch has the usual null route for the site's aggregate.
        null = [route("10.0.0.0/8", "discard")]
        base = [{"switch": it["name"], "ops": null} for it in network["switches"]] + base
        cluster.open(network, base, settings)
        self.cluster, self.pager, self.seqs = cluster, Pager(), {}
        if alerts:
            self.turn_on()

    def turn_on(self):
        done = self.cluster.run("alerts", "--webhook", self.pager.url, "--after", "1s")
        need(done.returncode == 0, done.stderr)

    def line(self, switch, *ops, **more):
        self.seqs[switch] = self.seqs.get(switch, 0) + 1
        return {"switch": switch, "seq": self.seqs[switch], "ops": ops, **more}

    def do(self, switch, *ops, **more):
        verdict = self.cluster.ask("changes", [self.line(switch, *ops, **more)])[0]
        kinds = [it["kind"] for it in verdict.get("violations", [])]
        print(switch, json.dumps(ops)[:110], "->", verdict["result"], kinds, flush=True)
        need(verdict["result"] != "refused", verdict)
        return verdict

    def pages(self):
        return [
            (
                it["labels"]["kind"],
                it["labels"]["severity"],
                it["annotations"]["summary"],
                it["annotations"].get("destinations", "")[:60],
            )
            for it in self.pager.faults()
        ]

    def paged(self, count=1):
        need(wait_for(lambda: len(self.pages()) >= count, 40), "the outage didn't page")
        print("  fires:", self.pages(), flush=True)

    def settled(self, seconds=12):
        time.sleep(seconds)
        print("  fires:", self.pages(), flush=True)
        return self.pages()

    def is_lost(self, address, start="leaf2"):
        traced = self.cluster.run("trace", "--json", "--from", start, "--dst", address)
        need(traced.stdout, traced.stderr)
        return '"delivered"' not in traced.stdout

    def must_page(self, address):
        """What is wrong, if the address is lost and for 15 s nothing fires."""
        need(self.is_lost(address), f"{address} is delivered")
        if self.settled() or wait_for(self.pages, 15):
            return None
        return f"{address} is lost, nobody expected that, and no alert fires"
