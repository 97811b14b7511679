"""One switch's dump lacks some routes in a way that shows, and it is taken to have none, with no note. `trace` is sure of a black hole where pings work.
Default: leaf1 has `ip -4 route show table all` as routes.txt, and lacks the IPv6 dump that the others have.
--tables: its route4.json was made without `table all`, and rule4.json names a table."""
from lab import *
fabric()
if "--tables" in sys.argv:
    sh("leaf1", "ip route del 10.1.2.0/24; ip route add 10.1.2.0/24 via 10.2.11.1 table 100; ip rule add from 10.1.1.0/24 table 100"); dump(); dst = H2
    if not CONTROL: sh("leaf1", "ip -j route >dumps/leaf1/route4.json")
else:
    dump(); dst = H2_6; sh("leaf1", "cd dumps/leaf1; rm route6.json" + ("" if CONTROL else "; rm route4.json; ip -4 route show table all >routes.txt"))
r = hc("import", "linux", "dumps", "--out", "model"); need(r.returncode == 0, r.stderr); print(r.stderr)
finish(agrees(dst, files="model"))
