"""Open vSwitch marks a DSCP in table 0 and routes in table 1. `import` copies the routes into filters for the marked packets, with no premise.
So a route by hand is judged with those still on the old way: it is `safe`, and really they are dropped. --control has no marking."""
from routers import *
os.environ.update({it: DIR for it in ("OVS_RUNDIR", "OVS_LOGDIR", "OVS_DBDIR", "OVS_SYSCONFDIR")})
sh(None, "ovsdb-tool create conf.db")
start(None, ["ovsdb-server", "conf.db", f"--remote=punix:{DIR}/db.sock"], "db.log")
need(until(lambda: os.path.exists("db.sock"), 10), "ovsdb-server didn't start")
sh(None, "ovs-vsctl --no-wait init")
start(None, ["ovs-vswitchd", "--enable-dummy=override", "--disable-system", "--pidfile"], "switch.log")
for s in "abc":
    sh(None, f"ovs-vsctl -t 20 add-br s{s} -- set bridge s{s} datapath_type=dummy fail_mode=secure -- add-port s{s} h{s} -- set interface h{s} type=dummy")
for x, y in ("ab", "ba", "ac", "ca"):
    sh(None, f"ovs-vsctl -t 20 add-port s{x} {x}-{y} -- set interface {x}-{y} type=patch options:peer={y}-{x}")
flow = lambda s, text: sh(None, f"ovs-ofctl -O OpenFlow13 add-flow s{s} '{text}'")
flow("a", f"priority=5,ip,actions={'' if CONTROL else 'set_field:10->ip_dscp,'}goto_table:1")
flow("a", "table=1,priority=24,ip,nw_dst=10.2.0.0/24,actions=output:a-b")
flow("b", "priority=24,ip,nw_dst=10.2.0.0/24,actions=output:hb")
flow("c", "priority=24,ip,nw_dst=10.3.0.0/24,actions=output:hc")
for s in "abc":
    sh(None, f"mkdir -p dumps/s{s}; " + "; ".join(f"ovs-ofctl -O OpenFlow13 {c} s{s} >dumps/s{s}/{n}.txt" for c, n in (("dump-flows", "flows"), ("dump-groups", "groups"), ("dump-ports-desc", "ports"))))
write("dumps/cabling.json", {"links": [["sa", "a-b", "sb", "b-a"], ["sa", "a-c", "sc", "c-a"]]})
imported("ovs")
real = lambda: sh(None, "ovs-appctl ofproto/trace sa in_port=ha,ip,nw_dst=10.2.0.1").splitlines()[-1]
need("drop" not in real(), "it was dropped before")
write("c.jsonl", {"switch": "sa", "seq": 1, "ops": [{"op": "set_route", "dst": "10.2.0.0/24", "action": {"ports": ["a-c"]}}]})
status = run("check", "c.jsonl").returncode
flow("a", "table=1,priority=24,ip,nw_dst=10.2.0.0/24,actions=output:a-c")
print(real()); need("drop" in real(), "it isn't dropped")
judge(status != 0, "a route that loses the rack mustn't be safe")
