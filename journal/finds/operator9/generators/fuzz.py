import os
os.environ["RIG_SECONDS"]="900"
import sys; sys.path.insert(0,os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from scene import *
import random,re
seed=int(sys.argv[2]); mode=sys.argv[3]; N=int(sys.argv[4]); R=random.Random(seed)
KS=[1,2,3,4,5]
ret = "[retention]\nchanges=1\nhours=0\nmax_mib=1\n[time]\nrewind_s=1\n[log]\nsnapshot_after_kib=64\n" if "t" in mode else ""
c=Mixed(extra=ret); mixed="m" in mode; raised=False
if mixed:
    c.bins={n:OLD for n in c.all()}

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
w=World(c,KS[:4]); am=start_am(); c.begin(w.base())
c.must("alerts","--webhook",AM_URL,"--webhook",PLAIN_URL,"--after","1s"); c.must("faults")
st={k:"ok" for k in KS}; st[5]="never"; exp=set(); since={}; waived={}
pend={}; filt=set()
def FO(k,on): return {"op":"set_filter","id":f"f{k}","priority":10,"match":{"dst":P(k)},"action":"discard"} if on else {"op":"delete_filter","id":f"f{k}"}
def resync(s): c.must("submit","-",lines=[w.line(s,resync=True,time_us=int(time.time()*1e6),ops=[{"op":"clear"}]+[op(d,a) for d,a in w.tables[s].items()]+[FO(k,1) for k in filt if s=="leaf1"])],allow=(0,1,3),seconds=60)
def gate():
    free=[k for k in KS[:4] if k not in pend and k not in filt and st[k] in("ok","null1","loop","miss") and (st[k]=="ok" or k not in waived) and k not in exp]
    if not free: return
    k=R.choice(free); name="ok" if st[k]!="ok" else R.choice(["null1","loop","miss"])
    l=w.line("spine1",ops=[op(P(k),state(k,name)["spine1"])],expect=[{"kind":x,"match":{"dst":P(k)}} for x in("black_hole","loop","inconsistent")]*(name!="ok"))
    v=c.submit([l],"--if-safe")[0]
    if not v.get("recorded"): w.seqs["spine1"]-=1; log("turned down",v); return
    r=c.json("wait","spine1",l["seq"],seconds=50); log("gate",k,name,r); pend[k]=(l["seq"],name)
def finishgate():
    if not pend: return
    k=R.choice(list(pend)); q,name=pend.pop(k)
    if R.random()<.5:
        log("confirm",k,c.run("confirm","spine1",q)); st[k]=name; a=state(k,name)["spine1"]; w.tables["spine1"].pop(P(k),0)
        if a: w.tables["spine1"][P(k)]=a
        if name!="ok": exp.add(k); since[k]=time.time()
    else:
        u=c.json("undo","--not-installed","spine1",q)[0]; w.seqs["spine1"]=u["seq"]; log("undo",k,u["seq"],u["result"]); c.run("confirm","spine1",u["seq"])
def nft(x): subprocess.run(["nft","-f","-"],input=x,text=True,check=True)
def want(): return {k for k in KS if st[k] not in("ok","never") and k not in exp and k not in waived}
def named(a):
    return {int(x) for x in re.findall(r"10\.(\d+)\.1\.",a["annotations"].get("destinations","")+" "+a["annotations"].get("summary",""))}
def views():
    l=listed()
    return {"am":None if l is None else faults_in(l),"plain":faults_in(list(plain.values()))}
def wrong():
    out=[]
    for n,v in views().items():
        if v is None: continue
        cov=set().union(*map(named,v))
        if want()-cov: out.append((n,"silent",want()-cov))
        for a in v:
            if not named(a)&want(): out.append((n,"false",brief([a])))
    return out
stable=False; seen=set()
def monitor():
    while True:
        time.sleep(0.15)
        if stable:
            x=wrong()
            if x and stable and str(x) not in seen: seen.add(str(x)); log("FLAP",x)
threading.Thread(target=monitor,daemon=True).start()
def others(): return [a for a in (listed() or [])+list(plain.values()) if a["labels"]["alertname"]!="HopcheckFault"]
def settle(t=2.5):
    c.whole(60) or finish(True,"not whole "+c.run("status")[1]+c.run("log","status","--config","cluster.toml")[1])
    c.run("faults"); time.sleep(t)
    if not until(lambda: not wrong() and not others(),30,0.3):
        log("WRONG",wrong(),brief(others()),st,exp,waived); say(pend,brief(listed())); say(c.run("faults")[1]); finish(True,"wrong at rest")
    if c.panics(): finish(True,str(c.panics()))
def change():
    if "g" in mode and R.random()<.5: return R.choice([gate,gate,finishgate])()
    k=R.choice([k for k in KS if k not in pend])
    if k in filt or "f" in mode and st[k]=="ok" and R.random()<.25:
        on=k not in filt; (filt.add if on else filt.discard)(k); st[k]="filter" if on else "ok"; log("filter",k,on); c.must("submit","-",lines=[w.line("leaf1",ops=[FO(k,on)])],allow=(0,1,3)); return
    name="ok" if st[k]=="never" else R.choice([s for s in STATES if s!=st[k]]) if st[k]=="ok" or (k not in exp and R.random()<.3) else "ok"
    e=st[k]=="ok" and R.random()<.25 and name!="gone" and name!="top"
    log("set",k,name,"expected"*e); w.set(k,state(k,name),e); st[k]=name; exp.discard(k)
    if e: exp.add(k); since[k]=time.time()
def lead(n):
    for _ in range(12):
        l=c.leader()
        if l==n: return
        if l: c.move(l,c.bins.get(l,BIN))
def waive(k):
    for kind in ("black_hole","loop","inconsistent"): c.must("waive","--kind",kind,"--match",json.dumps({"dst":f"10.{k}.0.0/16"}),"--reason",f"k{k}","--for","2h")
backups=[]; nlog=3
for i in range(N):
    ops=["change"]*9+["kill","term","killall","pause","verifiers","quick"]+["move"]*5*(mixed and not raised)+["raise"]*(mixed and not raised and i>N//2)*2+["backup","restore","restore","recover"]*2*("r" in mode)+(["power"]*6+["quick"]*6 if "p" in mode else ["member"])+["waive"]*4*("w" in mode)+["hooks"]*("h" in mode)+["pad"]*3*("t" in mode)
    o=R.choice(ops)
    if o=="quick":
        stable=False; change(); o=R.choice([x for x in ops if x not in("quick",)]); time.sleep(R.random()*1.5); quick=True
    else: quick=False; stable=o not in("change",)
    if o=="change": stable=False; change()
    elif o in("kill","term"):
        l=c.leader(); log(o,l); (c.kill if o=="kill" else c.stop)(l); time.sleep(R.random()*2); c.start(l)
    elif o=="killall": log(o); c.kill(); c.start()
    elif o=="verifiers": log(o); c.kill(*c.verifiers); c.start(*c.verifiers)
    elif o=="pause":
        l=c.leader(); log(o,l); c.procs[l].send_signal(signal.SIGSTOP); time.sleep(2); c.procs[l].send_signal(signal.SIGCONT)
    elif o=="move":
        n=R.choice(c.all()+[c.leader()]*3); b=BIN if c.bins.get(n,BIN)==OLD else OLD; c.move(n,b); log(o,n,b[-17:-9],"leader",c.leader(),{n:"o" if c.bins.get(n)==OLD else "N" for n in c.all()})
    elif o=="raise":
        for n in c.all():
            if c.bins.get(n)==OLD: c.move(n,BIN)
        log(o,c.run("log","raise-format","--config","cluster.toml")); raised=True
    elif o=="waive":
        stable=False; k=R.choice([k for k in KS if k not in pend])
        if k in waived:
            log("unwaive",k); [c.run("waivers","--withdraw",x["id"]) for x in c.json("waivers") if x.get("reason")==f"k{k}"]; waived.pop(k)
        else: log("waive",k); waive(k); waived[k]=1
    elif o=="hooks":
        stable=False; log(o); c.must("alerts","--off"); time.sleep(R.random()*2)
        if R.random()<.5: change()
        c.must("alerts","--webhook",AM_URL,"--webhook",PLAIN_URL,"--after","1s")
    elif o=="power":
        ns=R.choice([c.all(),c.logs,[c.leader()]]); log("cut power",ns); cutpower(ns)
    elif o=="pad":
        log(o); c.must("submit","-",lines=[w.line("border",ops=[],meta=R.randbytes(20000).hex()) for _ in range(300)],allow=(0,1,3),seconds=60)
    elif o=="member":
        nlog+=1; old=R.choice(c.logs); new=f"log{nlog}"; log(o,old,new)
        lid=[l for l in open("cluster.toml") if l.startswith("log_id")]
        c.logs=[n for n in c.logs if n!=old]+[new]; c.write(); t=open("cluster.toml").read(); open("cluster.toml","w").write("".join(lid)+t)
        c.bins[new]=c.bins.get(old,BIN); c.start(new); c.must("log","members","--config","cluster.toml",seconds=60); c.stop(old); del c.procs[old]
    elif o=="backup" or o=="restore" and not backups:
        b=f"b{i}"; log("backup",b); c.must("log","backup","--config","cluster.toml",b); backups.append((b,raised,{k:since[k] for k in exp}))
    elif o in("restore","recover"):
        if "w" in mode: stable=False
        c.stop(*c.logs); on=R.choice(c.logs)
        if mixed and not raised:
            for n in c.logs: c.bins[n]=BIN
        if o=="restore":
            b,raised,kept=R.choice(backups); wipe=R.random()<.25; log(o,b,on,"wipe"*wipe)
            # What the backup doesn't expect pages.
            for k in [k for k in exp if kept.get(k)!=since[k]]: exp.discard(k); stable=False
            if wipe:
                for n in c.logs:
                    if n!=on: shutil.rmtree(n)
            c.restore(b,on,"--take-over")
        else:
            log(o,on); c.must("log","recover","--config","cluster.toml","--name",on,"--give-up",",".join(n for n in c.logs if n!=on))
        if "d" in mode and R.random()<.6:
            stable=False; k=R.choice(KS[:4])
            if k not in exp and k not in filt and k not in pend:
                name=R.choice([s for s in STATES if s!=st[k]]) if st[k]=="ok" else "ok"; log(" dark",k,name); st[k]=name
                for s in SW:
                    w.tables[s].pop(P(k),None)
                    if state(k,name)[s]: w.tables[s][P(k)]=state(k,name)[s]
        c.start(*c.logs); c.whole(60); pend.clear()
        for s in R.sample(SW,5):
            d=R.choice([0,0,0.5,3]); time.sleep(d); resync(s); log(" resynced",s,"after",d)
            if R.random()<.1: l=c.leader(); log(" kill",l); c.kill(l); c.start(l)
        if "w" in mode:
            stable=False
            have=[x for x in c.json("waivers") if "id" in x]
            for x in have: c.run("waivers","--withdraw",x["id"])
            for k in waived: waive(k)
        time.sleep(2)
    settle(); stable=False
finish(bool(seen),"flaps %d"%len(seen))
