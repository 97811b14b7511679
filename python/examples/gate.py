import sys

from hopcheck import Change, Client, Op, Verdict


def install(verdict: Verdict) -> None:
    print("installing", change, "as seq", verdict.seq)  # your deploy goes here


client = Client()  # the gateways in HOPCHECK_SERVER
route: Op = {"op": "set_route", "dst": "10.1.2.0/24", "action": {"ports": sys.argv[2:]}}
change: Change = {"switch": sys.argv[1], "ops": [route]}
verdict = client.deploy(change, install)
if not verdict.passed:
    sys.exit(f"not deploying {verdict}")
