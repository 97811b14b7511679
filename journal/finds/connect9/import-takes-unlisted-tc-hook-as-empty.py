"""tc-filters.txt is collected as docs/import.md says, for each port's ingress. A `clsact` qdisc's egress filter takes a rack's packets away. Though the file
has no listing for that hook, `trace` is sure that they are delivered. --control lists the egress too."""
from lab import *
fabric()
sh("spine1", "tc qdisc add dev dn2 clsact; tc filter add dev dn2 egress protocol ip u32 match ip dst 10.1.2.0/24 action mirred egress redirect dev lo")
dump()
for r in ROUTERS:
    sh(r, f"cd dumps/{r}; tc qdisc >qdisc.txt; for d in $(ip -j link | jq -r .[].ifname); do for h in ingress {'egress' * CONTROL}; do echo dev $d $h; tc filter show dev $d $h; done; done >tc-filters.txt")
r = hc("import", "linux", "dumps", "--out", "model"); need(r.returncode == 0, r.stderr)
finish(agrees(files="model"))
