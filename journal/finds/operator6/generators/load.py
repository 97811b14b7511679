import os
os.environ["RIG_SECONDS"]="900"
from scene import *
import random,collections
seed=int(sys.argv[2]); mode=sys.argv[3]; SECS=int(sys.argv[4]); R=random.Random(seed)
G=["g1","g2","g3"]; TS=["tA","tB"]
NET={"switches":[{"name":n,"edge_ports":["h"]} for n in G+TS],"links":[["g1","g2","g2","g1"],["g1","g3","g3","g1"],["g2","g3","g3","g2"],["tA","x","tB","x"]]}
TP=[f"10.{100+i//250}.{i%250}.0/24" for i in range(3000)]; GP=[f"10.1.{i}.0/24" for i in range(3)]
true={(s,p):"h" for s in G for p in GP}
base=[route(s,p,[a]) for (s,p),a in true.items()]+[route("tA",p,["x"]) for p in TP]+[route("tB",p,["h"]) for p in TP]+[route(s,p,"deny") for s in G for p in ["10.64.0.0/10"]]+[route(s,"10.1.0.0/16","deny") for s in TS]
class C(Mixed):
    def start(self,*names):
        for n in names or self.all(): self.procs[n]=spawn([self.bins.get(n,self.bin),"node","--config","cluster.toml","--name",n],n+".out",**({} if "p" in mode else {"group":self.port(n)}))
ret="[retention]\nchanges=1\nhours=0\nmax_mib=1\n[time]\nrewind_s=10\n[log]\nsnapshot_after_kib=256\n" if "t" in mode else "[log]\nsnapshot_after_kib=256\n"
c=C(network=NET,gateways=2,verifiers=3,extra=ret,logs=5 if "5" in mode else 3); mixed="m" in mode
if mixed: c.bins={n:OLD for n in c.all()}

if "p" in mode:
    import power
    disks={n:power.Disk(n) for n in c.logs}
    def cutpower(names):
        for n in c.logs:
            if n in names: disks[n].order("keep "+R.choice(["none","some"])); disks[n].slow(R.choice([0,20,100]))
        time.sleep(R.random()*.5)
        for n in names:
            if n in disks: disks[n].child.stdin.write("cut\n")
        for n in names: c.procs[n].kill()
        for n in names: disks[n].off(c.procs[n]) if n in disks else c.procs[n].wait()
        time.sleep(R.random()*2)
        for n in names:
            if n in disks: disks[n].ms=0; disks[n].on()
        c.start(*names)
am=start_am(); c.begin(base); c.must("alerts","--webhook",AM_URL,"--webhook",PLAIN_URL,"--after","3s")
watch=spawn([BIN,"--json","watch","--from","0"],"watch.err",stdout=open("watch.out","w"),env=c.env())
run=True; bad=[]; cnt=collections.Counter(); lock=threading.Lock()
def wrong(*w): bad.append(w); log("WRONG",*w)
inst={s:[] for s in TS}; verd={}; events=[]
def now(): return int(time.time()*1e6)
def put(s,p,a):
    with lock:
        l=route(s,p,[a],len(inst[s])+1,time_us=now()); inst[s].append(l)
    return (s,l["seq"])
def installer():
    r=random.Random(seed)
    for p in TP:
        if not run: break
        loop=r.random()<.3; steps=[("tA",p,"h"),("tB",p,"x")][::-1 if loop else 1]
        a=put(*steps[0]); time.sleep(.02); b=put(*steps[1]); events.append((p,loop,a,b,time.time()-T0)); time.sleep(.06)
done=False
def source(s):
    r=random.Random(s+str(seed)); sent=0; g=0
    def deliver(ls):
        g=r.randrange(2)
        while ls:
            code,body=c.http("POST","/v1/changes",ls,gateway=c.gateways[g%2],seconds=30); g+=1
            for v in map(json.loads,body.splitlines() if code==200 else []):
                if "result" in v and v.get("reason") not in("held","deadline"):
                    if v["result"]=="refused": wrong("refused",v)
                    verd[s,v["seq"]]=v
            ls=[l for l in ls if (s,l["seq"]) not in verd]; time.sleep(.1)
    while not done:
        if r.random()<.01: time.sleep(r.random()*.8)
        with lock: t,n=now(),len(inst[s])
        if n>sent: threading.Thread(target=deliver,args=(inst[s][sent:n],),daemon=True).start(); sent=n
        if c.http("POST","/v1/progress",[{"switch":s,"time_us":t,"seq":n}],gateway=c.gateways[g%2],seconds=1)[0]!=200: g+=1
        time.sleep(.02)
def cli(b,*w,lines=None):
    while True:
        d=subprocess.run([b,"--json",*map(str,w)],input=text(lines or []),env=c.env(),text=True,capture_output=True)
        o=[json.loads(l) for l in d.stdout.splitlines() if l.startswith("{")]
        if o and "error" not in o[0] or w[0]=="confirm" and d.returncode==0: return o[0] if o else {}
        cnt["err "+w[0]+" "+(d.stderr+d.stdout).strip()[:110]]+=1
        if w[0]=="undo" and "leader" not in d.stderr+d.stdout: return {}
        time.sleep(.3)
hist=[]
def install(s,p,a,why):
    with lock:
        true[s,p]=a; hist.append((round(time.time()-T0,2),s,p,a,why)); seen=[]
        while s!="h" and s not in seen: seen.append(s); s=true[s,p]
        if s!="h": wrong("true loop",[h for h in hist if h[2]==p][-8:])
def deployer(n):
    r=random.Random(seed*100+n); i=0
    while run:
        i+=1; b=OLD if mixed and not raised and n%2 else BIN
        s,p=r.choice(G),r.choice(GP); a=r.choice([x for x in G if x!=s]+["h"])
        v=cli(b,"submit","--if-safe","--key",f"k{n}-{i}","-",lines=[route(s,p,[a])])
        cnt["gate "+v.get("result","?")+" "+str(v.get("reason"))[:40]]+=1
        if not v.get("recorded"): continue
        q=v["seq"]; st=cli(b,"wait",s,q); state=st.get("install"); cnt["wait "+str(state)]+=1
        hist.append((round(time.time()-T0,2),s,p,a,q,v["position"],state))
        time.sleep(r.random()*.3)
        if state=="clear" and r.random()<.85: install(s,p,a,q); cli(b,"confirm",s,q)
        else:
            u=cli(b,"undo",*["--not-installed"]*(b==BIN),s,q); hist.append((round(time.time()-T0,2),s,p,"undo",q,u.get("seq")))
            if not u: wrong("undo failed",s,q,dict(cnt)); continue
            st=cli(b,"wait",s,u["seq"]); cnt["undo wait "+str(st.get("install"))]+=1
            if st.get("install")=="clear": cli(b,"confirm",s,u["seq"])
raised=False
def padder():
    q=0
    while run:
        time.sleep(.05)
        with lock: l={"switch":"tA","seq":len(inst["tA"])+1,"ops":[],"time_us":now(),"meta":os.urandom(20000).hex()}; inst["tA"].append(l)
def th(f,*a): t=threading.Thread(target=f,args=a,daemon=True); t.start(); return t
[th(source,s) for s in TS]; time.sleep(1); ts=[th(installer)]+[th(deployer,n) for n in range(4)]+([th(padder)] if "t" in mode else [])
def nft(x): subprocess.run(["nft","-f","-"],input=x,text=True,check=True)
def whole():
    t=time.time(); c.whole(90) or finish(True,"not whole "+c.run("status")[1]+str(c.panics()))
    if time.time()-t>10: log("SLOW whole",time.time()-t)
end=time.time()+SECS; order=R.sample(c.all(),len(c.all())); plan=[(n,BIN) for n in order]+[(n,OLD) for n in R.sample(order,len(order))]*("b" in mode)+[(n,BIN) for n in R.sample(order,len(order))]*("b" in mode); nlog=5
while time.time()<end or mixed and not raised:
    time.sleep(R.random()*2+.5)
    o=R.choice(["kill","term","pause","cut","killall","killlogs","other"]+(["power"]*9 if "p" in mode else ["member"])+["move"]*12*(mixed and not raised)); l=c.leader() or c.logs[0]
    if o=="move":
        if plan: n,b=plan.pop(0); log(o,n,b[-17:-9],"leader",l); c.stop(n); c.bins[n]=b; c.start(n)
        else:
            for n in c.all():
                if c.bins[n]==OLD: c.move(n,BIN)
            log("raise",c.run("log","raise-format","--config","cluster.toml")); raised=True
    elif o=="power":
        ns=R.choice([c.all(),c.logs,[l]]); log("cut power",ns); cutpower(ns)
    elif o=="member" and not mixed:
        nlog+=1; old=R.choice(c.logs+[l]); new=f"log{nlog}"; log(o,old,new); c.logs=[n for n in c.logs if n!=old]+[new]; c.write()
        c.start(new); c.must("log","members","--config","cluster.toml",seconds=60); c.stop(old); del c.procs[old]
    else:
        if o=="other": l=R.choice(c.verifiers+c.gateways); o=R.choice(["kill","pause","cut"])
        log(o,l)
        if o in("kill","term"): (c.kill if o=="kill" else c.stop)(l); time.sleep(R.random()*2); c.start(l)
        if o=="killall": c.kill(); time.sleep(R.random()*2); c.start()
        if o=="killlogs": c.kill(*c.logs); c.start(*c.logs)
        if o=="pause": c.procs[l].send_signal(signal.SIGSTOP); time.sleep(R.random()*5); c.procs[l].send_signal(signal.SIGCONT)
        if o=="cut":
            p=c.port(l); nft(f"table inet t {{ chain o {{ type filter hook output priority 0; meta skgid {p} drop; tcp dport {p} drop; tcp sport {p} drop; }}; }}"); time.sleep(R.random()*5); nft("delete table inet t")
    whole()
run=False
for t in ts:
    t.join(100)
    if t.is_alive(): wrong("stuck",hist[-6:],c.run("status")[1])
until(lambda:len(verd)==sum(map(len,inst.values())),60) or wrong("unanswered")
time.sleep(12)
W=[json.loads(l) for l in open("watch.out") if l.endswith("\n")]; notes=collections.defaultdict(list); pos={}
for x in W:
    if x.get("late") or x.get("withdrawn") or "result" not in x: notes[x["switch"],x["seq"]].append(x)
    else: pos[x["switch"],x["seq"]]=x
if watch.poll() is not None: log("watch ended",open("watch.err").read())
else:
  for k,v in verd.items():
    if k not in pos or (pos[k]["position"],pos[k]["result"])!=(v["position"],v["result"]): wrong("watch differs",v,pos.get(k)); break
  for p,loop,a,b,t in events:
    vs=[verd.get(k,{}) for k in(a,b)]; ns=notes[a]+notes[b]
    alarm=any(v.get("result")=="unsafe" for v in vs) or any(n.get("late") for n in ns); unch=any(x.get("unchecked") or x.get("expired") or x.get("others") for x in vs+ns)
    cnt[f"timed loop={loop} alarm={alarm} unch={unch}"]+=1
    if alarm!=loop and (alarm or not unch): wrong("timed",round(t,1),p,loop,[(v.get("position"),v.get("result"),v.get("reason")) for v in vs],str(ns)[:300])
    if any(v.get("suspected") for v in vs) and not ns: wrong("suspicion open",round(t,1),p,loop)
for s in G:
    for l in c.http("GET",f"/v1/tables?switch={s}")[1].splitlines():
        for o in json.loads(l).get("ops",[]):
            if (s,o.get("dst")) in true and o["action"]["ports"]!=[true[s,o["dst"]]]: wrong("tables",s,o,[h for h in hist if h[1:3]==(s,o["dst"])][-6:])
pg={(a["annotations"]["summary"],a["startsAt"]) for _,b in posts for a in b["alerts"] if a["labels"]["alertname"]=="HopcheckFault"}
if pg: wrong("pages",pg,[round(t) for t,b in posts if b["groupLabels"]["alertname"]=="HopcheckFault"])
if listed(): wrong("left",brief(listed()))
s=c.status(); log({k:s.get(k) for k in("overdue","blind_spots","history_cut_short","oldest","position")})
msgs=collections.Counter()
import glob
for f in glob.glob("[lvg]*.out"):
    for l in open(f):
        if '"ERROR"' in l or "panick" in l or not l.startswith("{"): msgs[f[:3]+l[l.find('"message"'):][:150] if l.startswith("{") else l[:150]]+=1
log(dict(cnt),dict(msgs)); finish(bool(bad),f"{len(bad)}")
