"""sorts.py BINARY MODE SEED: every sort of alert stands through an upgrade with faults (stand), or begins after raise-format and goes back by a restore (back)."""
import os,sys; sys.path.insert(0,os.path.dirname(os.path.dirname(os.path.abspath(__file__)))); os.environ["RIG_SECONDS"]="400"
from scene import *
import random
M=sys.argv[2]; R=random.Random(int(sys.argv[3]))
NET={**NETWORK,"switches":NETWORK["switches"]+[{"name":n,"transit":True} for n in("dead","held","odd","prem","live")]}
c=Mixed(network=NET); c.bins=dict.fromkeys(c.all(),OLD if M!="new" else BIN); w=World(c,[1,2,3,4]); start_am(); c.begin(w.base())
c.must("alerts","--webhook",AM_URL,"--webhook",PLAIN_URL,"--after","1s")
us=lambda:int(time.time()*1e6)
def sub(*l): return c.run("submit","--deadline-ms",1500,"-",lines=l)
ODD=[{"op":"set_unmodelled","id":"u","why":"x","stage":"in","priority":3,"ports":["p"],"match":{"dst":"192.168.0.0/24","dport":[1,9]}}]
PREM=[{"op":"set_premise","id":"p","subject":"destinations","dst":"172.16.0.0/16","action":"deny","why":"y"},{"op":"set_premise","id":"q","port":"b","up":False,"why":"z"}]
def spoil():
    c.http("POST","/v1/progress",[{"switch":"dead","time_us":us(),"seq":0}]); time.sleep(.3); sub({"switch":"live","seq":1,"ops":[],"time_us":us()})
    sub({"switch":"held","seq":2,"ops":[]}); sub({"switch":"odd","seq":1,"ops":ODD}); sub({"switch":"prem","seq":1,"ops":PREM})
    for k in(1,2): w.set(k,state(k,"miss")); settle(c)
    w.set(3,state(3,"gone")); settle(c); w.set(4,state(4,"gone")); settle(c,6)
labels=lambda l:sorted(json.dumps(a["labels"],sort_keys=True) for a in l)
last=None; changes=[]
def mon():
    global last
    while True:
        x=(labels(listed() or []),labels(list(plain.values())))
        if x!=last:
            for i in(0,1):
                if last and x[i]!=last[i]: log("  ",["AM","plain"][i],"+",set(x[i])-set(last[i]),"-",set(last[i])-set(x[i])); changes.append(1)
            last=x
        time.sleep(.1)
def nft(x): subprocess.run(["nft","-f","-"],input=x,text=True,check=True)
if M!="back":
    spoil(); log(len(listed()),[(a["labels"]["alertname"],a["labels"].get("switch")) for a in listed()]); threading.Thread(target=mon,daemon=True).start()
    for n in R.sample(c.all(),6)+R.choices(c.all(),k=6):
        c.move(n,BIN); o=R.choice(["killall","pause","kill","logs","nogw","nover"]); l=c.leader(); log(n,o,l,c.bins[l][-17:-9])
        if o=="killall": c.kill(); c.start()
        if o=="logs": c.kill(*c.logs); time.sleep(4); c.start(*c.logs)
        if o in("nogw","nover"): d=c.gateways if o=="nogw" else c.verifiers; c.kill(*d,l); c.start(l); time.sleep(8); c.start(*d)
        if o=="kill": c.kill(l); c.start(l)
        if o=="pause": c.procs[l].send_signal(signal.SIGSTOP); time.sleep(4); c.procs[l].send_signal(signal.SIGCONT)
        c.whole(60); time.sleep(4)
    finish(bool(changes),"flaps")
for n in c.all(): c.move(n,BIN)
backup(c); c.must("log","raise-format","--config","cluster.toml"); spoil(); log(labels(listed())); threading.Thread(target=mon,daemon=True).start()
c.stop(*c.logs)
for n in c.logs if int(sys.argv[3])%2 else c.logs[:1]: shutil.rmtree(n)
c.must("log","restore","--config","cluster.toml","--name","log1","backup"); c.start(*c.logs); c.whole(60); settle(c,8); log("resync"); w.resync()
for s,o in{"dead":[],"held":[],"live":[],"odd":ODD,"prem":PREM}.items(): sub({"switch":s,"seq":5,"resync":True,"ops":[{"op":"clear"}]+o})
time.sleep(int(sys.argv[3])//2*3); log("go back")
for n in c.all(): c.move(n,OLD)
settle(c,10); log("mend")
for k in(1,2,3,4): w.set(k,state(k,"ok"))
for s in("odd","prem"): sub({"switch":s,"seq":6,"ops":[{"op":"clear"}]})
until(lambda:not listed() and not plain,30); finish(bool(listed() or plain),str((labels(listed()),labels(plain.values()))))
