from scene import *
MODE=os.environ.get("MODE","after"); BIG=int(os.environ.get("BIG",1))
c = Mixed(); w = World(c, [1, 2]); am=start_am(); c.begin(w.base())
if MODE!="after" and MODE!="before": c.must("alerts", "--webhook", AM_URL, "--after", "5s")
backup(c)
c.must("alerts", "--webhook", AM_URL, "--after", "5s")
ps=[f"10.{64+i//120}.{i%120*2}.0/24" for i in range(BIG)]
def step(ps,on):
    c.must("submit","--atomic","-",lines=[w.line(s,ops=[op(p,good(1)[s] if on else None) for p in ps]) for s in SW],allow=(0,1))
step(ps,True); settle(c); step(ps,False); w.set(1,state(1,"null1"))
until(lambda:len(firing())>=2,30) or scene("no page"); settle(c)
last=None
def mon():
    global last
    while True:
        l=listed()
        if l is not None:
            x=sorted((a["annotations"]["summary"],a["annotations"]["destinations"][:30],"unsure" in a["annotations"]) for a in faults_in(l))
            if x!=last: last=x; log("AM",x)
        time.sleep(.05)
threading.Thread(target=mon,daemon=True).start()
c.stop(*c.logs)
for n in c.logs[1:]: shutil.rmtree(n)
c.restore("backup")
def nft(x): subprocess.run(["nft","-f","-"],input=x,text=True,check=True)
if MODE=="down": nft("table inet t { chain o { type filter hook output priority 0; tcp dport 9093 reject with tcp reset; }; }")
c.start(*c.logs); c.whole(60); log("restored")
if MODE=="before": c.must("alerts", "--webhook", AM_URL, "--after", "5s")
w.resync(); log("resynced"); settle(c,9)
if MODE=="down": nft("delete table inet t")
c.must("alerts", "--webhook", AM_URL, "--after", "5s"); log("set")
settle(c,12)
step(ps[:max(1,BIG-50)],True); log("most back"); settle(c,12); log(c.run("faults")[0])
