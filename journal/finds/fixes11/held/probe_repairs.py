"""Not a find: plays the scene named by the second argument, and prints the alerts and the nodes' CPU time."""
from scene import *
R=rack(1); L=["leaf1","leaf2","leaf3"]; S=["spine1","spine2"]
def play(b,control):
    n,t=fabric(); k=sys.argv[2]
    with Cluster(b,n,t,after="6s") as c:
        z=time.sleep; v=[]; seen=set()
        def ch(sw,*ops,f=(),**m):
            r=c.ask("submit",*f,"-",text=c.line(sw,*ops,**m))[0]; v.append(r["result"][:3]); return r
        def g(sw,*ops,**m):
            r=ch(sw,*ops,f=["--if-safe"],**m); s=str(r["seq"]); v.append(c.run("wait",sw,s).returncode); return sw,s
        bad=lambda **m: ch("spine1",route(R,"discard"),**m); fix=route(R,["d1"])
        if k=="confirmed": bad(); z(1); p=g("spine1",fix); z(2); c.run("confirm",*p)
        if k=="late_confirm": bad(); z(1); p=g("spine1",fix); z(12); v.append(len(c.alerts())); c.run("confirm",*p)
        if k=="never": bad(); z(1); g("spine1",fix)
        if k=="near": bad(); z(1); ch("spine1",fix); g("leaf2",route(R,["up2"]))
        if k=="near_same": bad(); z(1); ch("spine1",fix); g("spine1",route("10.1.1.0/25",["d1"]))
        if k=="report_over": bad(); z(1); g("spine1",fix); z(1); ch("spine1",fix)
        if k=="expected": bad(expect=expect()); z(1); g("spine1",fix)
        if k=="expected_then": bad(expect=expect()); z(1); ch("leaf2",route(R,["up1"])); z(1); g("spine1",fix)
        if k=="second": bad(); z(1); ch("spine1",fix); z(1); bad(expect=expect()); z(1); g("spine1",fix)
        if k=="second_old": bad(); z(9); v.append(len(c.alerts())); ch("spine1",fix); bad(expect=expect()); g("spine1",fix)
        if k=="retire": bad(); z(1); g("spine1",route(R,"deny"),expect=expect(kind="inconsistent"))
        if k=="undone": bad(); z(1); p=g("spine1",fix); z(1); v.append(c.run("undo",*p,"--not-installed").returncode)
        if k=="waived": c.waive({"dst":R},"1h"); bad(); z(1); g("spine1",fix)
        if k=="shut": ch("spine1",port("d1",False),expect=expect()); z(1); ch("spine1",unroute(R)); z(1); g("spine1",port("d1",True),fix)
        if k=="shut_open": ch("spine1",port("d1",False),expect=expect()); z(1); ch("spine1",unroute(R)); z(8); ch("spine1",port("d1",True)); p=g("spine1",fix); z(1); c.run("confirm",*p)
        for _ in range(44): z(.5); seen|={(a[0],a[1],a[2][:50]) for a in brief(c.alerts())}
        cpu=sum(int(x) for p in c.processes.values() for x in open(f"/proc/{p.pid}/stat").read().split()[13:15])
        print(k,b.split("/")[-2],v,"ever",seen,"now",len(c.alerts()),"cpu",cpu)
main(play)
