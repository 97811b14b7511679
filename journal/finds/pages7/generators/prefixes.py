import sys,random,json,subprocess,tempfile,ipaddress,os
sys.path.insert(0,sys.path[0]+'/..')
from scene import *
b=sys.argv[1]
def go(seed):
    r=random.Random(seed); n,t=fabric(); N=r.choice([60,3000,40000]); d=tempfile.mkdtemp()
    D=[f"{20+i//65536}.{i//256%256}.{i%256}.0/24" for i in range(N)]
    kind=r.choice(["dead","loop","noroute","null","filter","deny","tunnel"]); cover=r.random()<.5
    f=r.choice([.1,.5,.9,1]); hit=set(x for x in D if r.random()<f); sparse=r.random()<.5
    for x in D: t["leaf1"].append(route(x,["h1"])); t["spine2"].append(route(x,["d1"]))
    for l in ("leaf2","leaf3"): t[l]+=[route(x,["up1","up2"]) for x in D if not cover or r.random()<.3]+[route("20.0.0.0/8",["up1","up2"])]*cover
    n["switches"][3]["edge_ports"]=["z"]; S=t["spine1"]
    bad={"dead":["z"],"loop":["d2"],"null":"discard","deny":"deny","tunnel":{"encap":{"type":"vxlan","dst":"99.9.9.9"}}}.get(kind)
    S.append(port("z",False))
    S+=[route(x,["d1"]) for x in D if x not in hit]
    if bad:
        sparse|=kind=="null"
        S+=[route("20.0.0.0/8",bad)]*sparse+[route(x,bad) for x in hit if not sparse or kind!="null" and r.random()<.5]
    if kind=="filter": S+=[route(x,["d1"]) for x in hit]+[acl("f",{"dst":"20.0.0.0/8","dport":22},"discard")]; hit=set(D)
    json.dump(n,open(d+"/n","w")); open(d+"/b","w").write("".join(json.dumps({"switch":k,"ops":v})+"\n" for k,v in t.items()))
    o=subprocess.run([b,"audit","--json","--network",d+"/n","--base",d+"/b"],capture_output=True,text=True); shutil.rmtree(d)
    res=[]
    for l in o.stdout.splitlines():
        v=json.loads(l)
        if "spine1" in v.get("cause",""): res.append((v["cause"],v.get("prefixes") or len(v.get("addresses") or v["witness"]["addresses"])))
    print(seed,kind,N,"cover",cover,"sparse",sparse,"true",len(hit),res,"LOW" if not res or max(x[1] for x in res)<len(hit) else "",o.stderr[:80] if not res else "")
for k in range(14): go(int(sys.argv[2][1:])*100+k)
