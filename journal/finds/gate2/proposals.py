"""Two senders propose, gate, wait, install and confirm. The second proposes before the first has installed, or with --control after."""
from lab import *
from lab import _relay


def scene(rules, has_agents, first, second):
    fabric()
    sh("spine1", "ip route add 10.9.1.0/24 via 10.2.11.2")
    sh("leaf1", "ip route add prohibit 10.9.0.0/16; ip route add 10.9.1.0/24 via 10.2.11.1; nft -f -", input=rules)
    cluster()
    agents(*ROUTERS) if has_agents else _relay("leaf1")

    def propose(edit):
        listing = json.loads(sh("leaf1", "nft -j list ruleset"))
        install, folder = edit(listing["nftables"]), tempfile.mkdtemp(dir=".")
        with open(f"{folder}/nft.json", "w") as file: json.dump(listing, file)
        return sh("leaf1", f"{H} agent --switch leaf1 --propose {folder}", check=False), install

    def submit(proposal):
        v = json.loads(hc("submit", "--if-safe", "--json", "-", input=proposal.stdout).stdout)
        print(" ", brief(v), [it["op"] for it in json.loads(proposal.stdout)["ops"]])
        return v.get("recorded") and str(v["seq"])

    def deploy(seq, install):
        if hc("wait", "leaf1", seq).returncode == 0:
            sh("leaf1", install)
            hc("confirm", "leaf1", seq)
        time.sleep(.5)

    proposal, install = propose(first)
    need(seq := submit(proposal), "the first didn't pass")
    need(hc("wait", "leaf1", seq).returncode == 0, "the first isn't clear")
    if CONTROL: deploy(seq, install)
    later, later_install = propose(second)
    if later.returncode:
        print(" ", later.stderr)
        finish("pending" in later.stderr)
    later_seq = submit(later)
    if not CONTROL:
        sh("leaf1", install)
        hc("confirm", "leaf1", seq)
    need(not loops("10.9.1.1"), "it loops already")
    if later_seq: deploy(later_seq, later_install)
    print("  a real packet loops:", looping := loops("10.9.1.1"))
    finish(not looping)


def rule(listing, comment):
    return next(it for it in listing if it.get("rule", {}).get("comment") == comment)
