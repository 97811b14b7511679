import os
os.environ["RIG_SECONDS"]="400"
from scene import *
c=Mixed(); w=World(c,[1,2,3,4]); start_am(); c.begin(w.base())
c.must("alerts","--webhook",AM_URL,"--webhook",PLAIN_URL,"--after","1s"); c.must("faults")
def show(): return sorted((a["labels"]["fault"][:4]+":"+a["labels"].get("position",""),a["annotations"]["summary"][:28],a["annotations"].get("destinations")) for a in faults_in(listed() or []))
def mon():
    last=[]
    while True:
        s=show()
        if s!=last: log("   AM",s); last=s
        time.sleep(.1)
threading.Thread(target=mon,daemon=True).start()
for x in sys.argv[2].split():
    log(x); a=x.split(":")
    if a[0] in("s","x"): w.set(int(a[1]),state(int(a[1]),a[2]),a[0]=="x"); c.run("faults"); time.sleep(2.5)
    if a[0]=="b": c.must("log","backup","--config","cluster.toml","b"+a[1])
    if a[0] in("R","V"):
        c.stop(*c.logs)
        c.restore("b"+a[1]) if a[0]=="R" else c.must("log","recover","--config","cluster.toml","--name","log1","--give-up","log2,log3")
        c.start(*c.logs); c.whole(60); c.run("faults"); time.sleep(1.5)
    if a[0]=="y": w.resync(*a[1:]); c.run("faults"); time.sleep(3)
    if a[0]=="q": w.resync(*a[1:])
    if a[0]=="z": time.sleep(float(a[1]))
    if a[0]=="w": c.must("waive","--kind","black_hole","--match",json.dumps({"dst":f"10.{a[1]}.0.0/16"}),"--reason","k","--for","2h")
    if a[0]=="k": l=c.leader(); c.kill(l); c.start(l); c.whole(60)
time.sleep(6); log("END",show(),[(f["cause"],f.get("expected"),f.get("pages")) for f in c.json("faults") if "cause" in f])
