"""Not a find: plays the scene named by the second argument, and prints the alerts."""
from scene import *
R=rack(1); L=["leaf1","leaf2","leaf3"]; S=["spine1","spine2"]
FW=[acl("web",{"dport":443},"permit",20,ports=["up1","up2"]),acl("rest",{"dst":R})]
def unf(i): return {"op":"delete_filter","id":i}
def play(b,control):
    n,t=fabric(); k=sys.argv[2]
    if not control: t["leaf1"]+=FW
    if k=="border": add_border(n,t)
    if k.startswith("staged"):
        for it in L[1:]+(S if k=="staged_deny" else []): t[it]=[o for o in t[it] if o.get("dst")!=R]
    if k.startswith("up_"):
        t["leaf1"]+=[acl("drain",{"dst":R},"discard",60)]
        if k=="up_staged":
            for it in L[1:]+S: t[it]=[o for o in t[it] if o.get("dst")!=R]
    with Cluster(__import__("os").environ["OLD_HOPCHECK"] if k.startswith("up_") else b,n,t) as c:
        v=[]; ch=lambda *a,**m: v.append(c.change(*a,**m)["result"][:3]); z=time.sleep
        wd=lambda sw,**m:[ch(i,unroute(R),**m) for i in sw]
        if k=="shut_wd_all": ch("leaf1",port("h1",False),expect=expect()); z(3); wd(L[:1]+S+L[1:])
        if k=="shut_wd_own": ch("leaf1",port("h1",False),expect=expect()); z(3); wd(L[:1])
        if k=="upl_wd_all": ch("leaf1",port("up1",False),port("up2",False),expect=expect()); z(3); wd(S+L[1:]+L[:1])
        if k=="retire_then_open": ch("leaf1",port("h1",False),expect=expect(R)); z(3); wd(S+L[1:],expect=expect(R)); z(3); ch("leaf1",port("h1",True))
        if k=="retire_first": wd(S+L[1:],expect=expect(R)); z(3); ch("leaf1",port("h1",False),expect=expect(R)); z(3); ch("leaf1",port("h1",True))
        if k=="retire_spines": wd(S,expect=expect(R)); z(3); wd(L[1:]); z(3); wd(L[:1])
        if k=="retire_leaves": wd(L[1:],expect=expect(R)); z(3); wd(S); z(3); wd(L[:1])
        if k=="retire_leaves_only": wd(L[1:],expect=expect(R)); z(3); wd(S)
        if k=="spine_deny": [ch(i,acl("f",{"dst":R})) for i in S]; z(3); wd(S); z(2); wd(L[:1])
        if k=="spine_deny_leaves": [ch(i,acl("f",{"dst":R})) for i in S]; z(3); wd(L[1:],expect=expect(R))
        if k=="leaf_deny": [ch(i,acl("f",{"dst":R})) for i in L[1:]]; z(3); wd(L[1:]+S)
        if k=="spine_denyroute": [ch(i,route(R,"deny")) for i in S]; z(3); wd(L[:1])
        if k=="one_by_one": ch("leaf1",port("up1",False),expect=expect()); ch("leaf1",port("up2",False),expect=expect()); z(3); ch("leaf1",port("up1",True),expect=expect())
        if k=="spine_work": ch("leaf1",port("up1",False),port("up2",False),expect=expect()); z(2); ch("spine1",port("d2",False),port("d3",False),expect=expect()); z(2); ch("leaf1",port("up1",True),expect=expect())
        if k.startswith("up_"):
            ch("leaf2",route("10.5.0.0/24",["h1"])); z(6); c.binary=b
            for it in ["verifier1","gateway1","log1"]: c.kill(it); c.start(it)
            z(8); ch("leaf2",route("10.6.0.0/24",["h1"])); z(3); v.append(str(len(c.pages_for(R)))); wd(L[:1] if k=="up_staged" else L[1:]+S+L[:1]); ch("leaf1",unf("drain"))
        if k=="staged": z(3); wd(S)
        if k=="staged_own": z(3); wd(S+L[:1])
        if k=="staged_deny": ch("leaf1",acl("f",{"dst":R},priority=50)); z(3); ch("leaf1",unf("f"))
        if k=="slow_retire": wd(L[1:],expect=expect(R)); z(15); wd(S); z(3); wd(L[:1])
        if k=="own_expect": ch("leaf1",port("h1",False),expect=expect()); z(3); wd(S+L[1:]); wd(L[:1],expect=expect(R)); z(3); ch("leaf1",port("h1",True))
        if k=="upl_own_expect": ch("leaf1",port("up1",False),port("up2",False),expect=expect()); z(3); wd(S+L[1:]); wd(L[:1],expect=expect(R)); z(3); ch("leaf1",port("up1",True),port("up2",True))
        if k=="upl_expect_rack": ch("leaf1",port("up1",False),port("up2",False),expect=expect()); z(3); wd(S+L[1:],expect=expect(R)); z(3); wd(L[:1])
        if k=="leaves_denyroute": [ch(i,route(R,"deny"),expect=expect(R,"inconsistent")) for i in L[1:]]; z(8); wd(S)
        if k=="deny_lift_retired": wd(S,expect=expect(R)); z(3); ch("leaf1",acl("f",{"dst":R},priority=50)); z(3); wd(L[1:]); ch("leaf1",unf("f"))
        if k=="deny_leaves_expect": ch("leaf1",acl("f",{"dst":R},priority=50)); z(3); wd(L[1:]+S,expect=expect(R)); z(3); ch("leaf1",unf("f"))
        if k=="deny_brief": ch("leaf1",acl("f",{"dst":R},priority=50)); z(6); ch("leaf1",unf("f")); z(3); wd(L[1:],expect=expect(R)); wd(S,expect=expect(R))
        if k=="spine_block": [ch(i,acl("f",{"dst":R})) for i in S]; z(6); wd(L[1:],expect=expect(R)); z(3); wd(S,expect=expect(R)); [ch(i,unf("f")) for i in S]
        if k=="spine_block_null": [ch(i,acl("f",{"dst":R})) for i in S]; z(6); ch("leaf1",port("h1",False),expect=expect(R))
        if k=="spine_block_wd": [ch(i,acl("f",{"dst":R})) for i in S]; z(6); wd(S)
        z(30); print(k,"plain" if control else "fw",b.split("/")[-2]," ".join(v),[(a[1],a[2][:70],a[3]) for a in brief(c.alerts())])
main(play)
