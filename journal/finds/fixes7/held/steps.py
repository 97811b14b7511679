"""Random files of steps: `check` against a cluster's `submit`."""
from fabric import *
import random
def scene(c):
    N=40; os.chdir(c.dir)
    net={"switches":[{"name":f"{s}{i}","edge_ports":["h"]} for i in range(N) for s in "ab"],"links":[[f"a{i}","x",f"b{i}","x"] for i in range(N)]}
    base=[{"switch":f"{s}{i}","ops":[route("0.0.0.0/0",["h"])]} for i in range(N) for s in "ab"]
    c.start(net,base,["--gateways","2","--verifiers","1","--replicas","1"]); open('base.jsonl','w').write(jl(base)); bad=[]
    def make(i,r):
        seq={'a':0,'b':0}; steps=[]
        for n in range(1,6):
            if steps and r.random()<.3:
                old=r.choice(steps); st=[dict(l) for l in r.sample(old,r.randint(1,len(old)))]
                if r.random()<.2: st.append(dict(r.choice(r.choice(steps))))
            else:
                st=[]
                for _ in range(r.randint(1,3)):
                    s=r.choice('ab'); seq[s]+=1; l={"switch":f"{s}{i}","ops":[route("10.0.0.0/8",[r.choice("xxh")])]}
                    if r.random()<.12: seq[s]+=r.randint(0,2); l.update(resync=True,ops=[{"op":"clear"},route("0.0.0.0/0",["h"])]+l["ops"])
                    l["seq"]=seq[s]
                    if r.random()<.2: o='b' if s=='a' else 'a'; seq[o] and l.update(after={f"{o}{i}":seq[o]})
                    st.append(l)
                r.random()<.3 and r.shuffle(st)
            steps.append([{**l,"step":n} for l in st])
        return [l for st in steps for l in st]
    def gist(vs):
        ps=sorted({v["position"] for v in vs if "position" in v and v["result"]!="refused"})
        return sorted((v["switch"],v["seq"],v["result"],ps.index(v["position"]) if v.get("position") in ps else -1) for v in vs)
    def one(i):
        ls=make(i,random.Random(i+int(os.environ.get("SEED",0)))); t=jl(ls)
        k,a=c.cli("check","--network","network.json","--base","base.jsonl","-",stdin=t); _,b=c.cli("submit","-",stdin=t)
        if gist(a)!=gist(b) or len(a)!=len(ls):
            bad.append(i); print(i,k,[(l["step"],l["switch"],l["seq"],*(["R"] if "resync" in l else []),*l.get("after",{}).items()) for l in ls],"\n  check",[x for x in gist(a) if x not in gist(b)],[v["reason"] for v in a if "reason" in v][:1],"\n  cluster",[x for x in gist(b) if x not in gist(a)],[v["reason"] for v in b if "reason" in v][:1],flush=True)
    from concurrent.futures import ThreadPoolExecutor
    list(ThreadPoolExecutor(3).map(one,range(N))); return not bad
main(scene)
