import sys,random,itertools; sys.path.insert(0,sys.path[0]+'/..')
from scene import *
# 40 prefixes with random tables on a random graph; a dry run that passes beside the blind switch must pass with every table of it
def go(b,seed):
    r=random.Random(seed); N=[f"s{i}" for i in range(5)]
    links=[(a,c) for a,c in itertools.combinations(N,2) if r.random()<.45 or int(c[1])==int(a[1])+1]
    net={"switches":[{"name":s,**({"transit":True} if r.random()<.55 and s!="s1" else {"edge_ports":["h"]}),"u_turns":r.random()<.75} for s in N],"links":[[a,c,c,a] for a,c in links]}
    P={s:[c if a==s else a for a,c in links if s in(a,c)] for s in N}; B=r.choice(N)
    def act(s): return r.choice([None,"deliver","deliver","discard","deny"]+[r.sample(P[s],r.randint(1,min(2,len(P[s])))) for _ in range(6)])
    op=lambda d,a: unroute(d) if a is None else route(d,a)
    D=[f"10.{i}.0.0/16" for i in range(250)]
    T={s:[op(d,act(s)) for d in D] for s in N}
    if r.random()<.5: T[B].append(port(r.choice(P[B]),False))
    chs=[]
    for d in D:
        s=r.choice([s for s in N if s!=B]); chs.append({"switch":s,"ops":[op(d,r.choice([None,"discard",act(s)]))],"expect":sum((expect(d,k) for k in r.choice([["black_hole"],["black_hole"],["black_hole","inconsistent"],["loop"],["loop","inconsistent"]])),[])})
    with Cluster(b,net,T,after=None) as c:
        c.run("submit","-",text=json.dumps({"switch":B,"seq":1,"ops":[{"op":"nonsense"}]})+"\n")
        need("cause" in c.run("status","--json").stdout,"not blind")
        vs=c.ask("submit","--dry-run","-",text="".join(json.dumps(x)+"\n" for x in chs)); need(len(vs)==len(chs),"n")
        ok=[x for x,v in zip(chs,vs) if v["result"]=="safe" or v["result"]=="unsafe" and v.get("expected")]
        seq={}
        for x in ok: seq[x["switch"]]=x["seq"]=seq.get(x["switch"],0)+1
        c.write("ch.jsonl","".join(json.dumps(x)+"\n" for x in ok)); bad=[]
        acts=[None,"deliver","deny"]+[list(k) for n in (1,2,3) for k in itertools.combinations(P[B],n)]
        for a in acts:
          for down in [None]+P[B]:
            c.write("b2.jsonl","".join(json.dumps({"switch":s,"ops":T[s] if s!=B else [op(d,a) for d in D]+([port(down,False)] if down else [])})+"\n" for s in N))
            out=c.ask("check","--network","network.json","--base","b2.jsonl","ch.jsonl"); need(len(out)>=len(ok),"out")
            for x,v in zip(ok,out):
                if v["result"]=="unsafe" and not v.get("expected"): bad.append((a,down,x,[k["kind"] for k in v["violations"]]))
        print(seed,"passed",len(ok),"bad",len(bad))
        if bad:
            d=bad[0][2]["ops"][0]["dst"]; print(B,net); print(bad[0]); print({s:[o.get("action",o.get("port")) for o in T[s] if o.get("dst",d)==d] for s in N})
isolate()
for k in range(8): go(sys.argv[1],int(sys.argv[2][1:])*100+k)
