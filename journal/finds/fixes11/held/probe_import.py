"""Not a find: prints what both builds say of healthy routers."""
from lab import *
import lab
k=sys.argv[2]; fabric(); M=["--network","model/network.json","--base","model/base.jsonl"]
def show(w,r): print(k,H.split("/")[-2],w,r.returncode,(r.stdout+r.stderr)[:420].replace("\n"," | "))
def chk(w,sw,*ops): show(w,hc("check",*M,"-",input=json.dumps({"switch":sw,"seq":1,"ops":ops})))
def deny(m,**o): return {"op":"set_filter","id":"x","priority":10,"match":m,"action":"deny",**o}
if k=="nov6":
    for r in ROUTERS: sh(r,"sysctl -qw net.ipv6.conf.all.disable_ipv6=1")
    sh("leaf1","ip rule add pref 100 lookup 52; ip -6 rule add pref 100 lookup 52")
    print(imported()); show("audit",hc("audit",*M))
if k=="agent_rule":
    sh("leaf1","ip rule add pref 100 lookup 52; ip -6 rule add pref 100 lookup 52")
    cluster(); agents(*ROUTERS); time.sleep(2); show("audit",hc("audit")); print(trace(),trace(H2_6))
if k=="htb":
    sh("leaf1","tc qdisc add dev up1 root handle 1: htb default 10; tc class add dev up1 parent 1: classid 1:1 htb rate 1gbit; tc class add dev up1 parent 1:1 classid 1:10 htb rate 1gbit; tc filter add dev up1 parent 1: protocol ip u32 match ip dport 22 0xffff flowid 1:10")
    cluster(); agents(*ROUTERS); time.sleep(2); show("audit",hc("audit")); print(trace(),ping())
if k=="text":
    for r in ROUTERS[1:]: sh(r,"ip -6 addr flush scope global; ip -6 route flush proto boot")
    sh("leaf1","ip -6 route flush proto boot")
    dump()
    for r in ROUTERS: sh(r,f"cd dumps/{r}; rm route?.json; ip route show table all >routes.txt")
    show("imp",hc("import","linux","dumps","--out","model")); show("audit",hc("audit",*M))
if k=="deny":
    imported()
    chk("one host src","leaf1",deny({"src":"fd01:1::66/128"},ports=["host"]))
    chk("one host dst","leaf1",deny({"dst":"fd01:1::66/128"}))
    chk("remote","leaf1",deny({"src":"2001:db8::/32"}))
    chk("ula out","leaf1",deny({"dst":"fd01:2::/64"}))
    chk("dscp","leaf1",deny({"dscp":48}))
    chk("lowports","leaf1",deny({"dport":[0,1023]},ports=["host"]))
    chk("pair","leaf1",deny({"src":"fd01:1::/64","dst":"fd01:2::/64"}))
    chk("antispoof","leaf1",deny({"src":"fd01:1::/64"},ports=["up1"]))
if k=="steps":
    dump("a"); sh("leaf1","nft add table inet f; nft 'add chain inet f c { type filter hook forward priority 0; }'; nft add rule inet f c meta l4proto ipv6-icmp drop"); dump("b")
    hc("import","linux","a","b","--out","model"); show("steps",hc("check",*M,"model/changes.jsonl"))
