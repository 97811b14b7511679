from lab import *
import random
R=random.Random(int(os.environ["V"])); fabric()
frr("leaf1",{},fpm=True,daemons=("zebra","staticd")); cluster(); opts=("--fpm","127.0.0.1:2620","--fpm-vty",f"{DIR}/frr/leaf1/zebra.vty"); agents("leaf1",options=opts); time.sleep(5)
def rec(*a): return {op["dst"]:op["action"] for l in hc("show","leaf1","--json").stdout.splitlines() for op in json.loads(l).get("ops",[]) if op["op"]=="set_route"}
def unm(): return [op for l in hc("show","leaf1","--json").stdout.splitlines() for op in json.loads(l).get("ops",[]) if op["op"]=="set_unmodelled"]
end=time.time()+100; done=[]; last=None
while time.time()<end:
    n,u=R.randrange(3),R.choice("12"); no=R.choice(["","","no "])
    c=R.choice([f"{no}ip route 10.50.{n}.0/24 10.2.1{u}.1 {R.choice([1,1,9])}",f"{no}ip route 10.50.{n}.0/24 {R.choice(['blackhole','reject','Null0'])} 5",f"{no}ip route 10.50.{n}.0/24 10.50.{(n+1)%3}.7 3",f"{no}ipv6 route fd50:{n}::/32 fd02:1{u}::1",f"{no}ipv6 route fd50:{n}::/32 blackhole 4",f"{no}ip route 10.50.{n}.0/24 fd02:1{u}::1 2",
      f"!ip link set up{u} {R.choice(['down','up','up'])}; ip addr replace fd02:1{u}::2/64 dev up{u}",f"!ip addr {R.choice(['add','del'])} 10.60.{n}.1/24 dev host",f"!ip route {R.choice(['replace','del'])} 10.70.{n}.0/24 via 10.2.1{u}.1",f"!ip route {R.choice(['replace','del'])} prohibit 10.71.{n}.0/24"])
    try: sh("leaf1",c[1:]) if c[0]=="!" else vty("leaf1","conf t",c)
    except RuntimeError: continue
    done.append(c); time.sleep(1.3 if "link" in c else .35)
    def diff():
        shutil.rmtree("m2",ignore_errors=True); dump("d2"); open("d2/cabling.json","w").write(json.dumps({"links":[[f"leaf{l}",f"up{s}",f"spine{s}",f"dn{l}"] for l in (1,2) for s in (1,2)]})); hc("import","linux","d2","--out","m2")
        k={op["dst"]:op["action"] for l in map(json.loads,open("m2/base.jsonl")) if l["switch"]=="leaf1" for op in l["ops"] if op["op"]=="set_route"}; r=rec(); U=json.dumps(unm())
        return {p:(k.get(p),r.get(p)) for p in sorted({*k,*r}) if k.get(p)!=r.get(p) and p not in U}
    d=diff()
    if d and d!=last: time.sleep(1.5); d=diff()
    if d!=last: print(done[-2:], "(kernel, record):", d)
    last=d
print(len(done))
