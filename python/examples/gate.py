import sys

from hopcheck import Change, Client, Op

client = Client()  # the gateways in HOPCHECK_SERVER
route: Op = {"op": "set_route", "dst": "10.1.2.0/24", "action": {"ports": sys.argv[2:]}}
change: Change = {"switch": sys.argv[1], "ops": [route]}
[verdict] = client.submit([change], if_safe=True)
if not verdict.recorded:
    sys.exit(f"not deploying {verdict}")
print("installing", change, "as seq", verdict.seq)  # your deploy goes here
