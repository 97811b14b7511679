"""steps.py BINARY SCENE [--control]: a restore, the resyncs, and then what was lost is repeated, in the manual's order."""
import os,sys; sys.path.insert(0,os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from scene import *
S=sys.argv[2]; c,w=paging([1,2]); last=None
def mon():
    global last
    while True:
        x=sorted((a["labels"]["severity"],a["annotations"]["summary"],a["annotations"].get("destinations")) for a in faults_in(listed() or []))
        if x!=last: last=x; log("   AM",x)
        time.sleep(.1)
threading.Thread(target=mon,daemon=True).start()
E=lambda p,*ks:[{"kind":k,"match":{"dst":p}} for k in ks or("black_hole",)]
def edit(es,**m): log("edit",c.run("--json","edit","-",lines=[{"edits":es,**m}])[1][:110])
def put(s,p,a,**m):
    w.tables[s].pop(p,0); a and w.tables[s].update({p:a}); v=c.submit([w.line(s,ops=[op(p,a)],**m)])[0]; log("put",s,p,a,v["result"],v.get("expected"))
ADD=[{"op":"add_switch","switch":"leaf3","edge_ports":["hosts"]}]+[{"op":"add_link","link":["leaf3",f"up{n}",f"spine{n}","eth4"]} for n in(1,2)]
R3={"leaf3":["hosts"],"spine1":["eth4"],"spine2":["eth4"],"leaf1":["up1","up2"],"leaf2":["up1","up2"],"border":["down1","down2"]}
def grow():
    edit(ADD); w.seqs["leaf3"]=0; w.tables["leaf3"]={P(1):["up1","up2"],P(2):["up1","up2"]}; w.resync("leaf3")
    for s,a in R3.items(): put(s,P(3),a)
    settle(c)
def regrow(): edit(ADD); settle(c); w.resync("leaf3")
def intents(): log("intents",c.run("intents","-",lines=[{"name":"i","type":"waypoint","match":{"dst":P(1)},"via":["spine1","spine2"],"from":["leaf2"]} if S=="x" else INTENT]))
INTENT=json.loads(os.environ.get("INTENT","{}"))
if S=="retired": c.must("switch","retire","--reason","x","border")
if S=="expired": c.must("waive","--kind","black_hole","--match",json.dumps({"dst":P(1)}),"--reason","x","--for","6s"); w.set(1,state(1,"null1"))
if S=="unlink": pass
settle(c,1); backup(c); again=lambda:0
if S in("newlost","newok","newexp","newnull","newretired","newloop"): grow(); again=regrow
if S=="newlost":
    for s in reversed(R3): put(s,P(3),None)
if S=="newretired":
    for s in reversed(R3): put(s,P(3),None,expect=E(P(3)))
if S=="newexp": put("spine1",P(3),"discard",expect=E(P(3)))
if S=="newnull": put("leaf3",P(3),"discard")
if S=="newloop": put("leaf3",P(3),["up1"],expect=E(P(3),"loop","black_hole"))
if S=="intent": intents(); put("leaf2",P(1),"deny",expect=[{"kind":"intent","intent":"i","match":{"dst":P(1)}}]+E(P(1),"inconsistent")); again=intents
if S=="unlink":
    again=lambda:edit([{"op":"remove_link","link":["leaf1","up1","spine1","eth1"]}],expect=E("10.0.0.0/8")); again()
if S=="remove":
    again=lambda:edit([{"op":"remove_switch","switch":"leaf1"}],expect=E("10.0.0.0/8")); again(); SW.remove("leaf1")
    for s in SW: put(s,P(1),None,expect=E(P(1))); put(s,P(2),None,expect=E(P(2)))
if S=="waived":
    w.set(1,state(1,"gone")); settle(c,4); again=lambda:c.must("waive","--kind","black_hole","--match",json.dumps({"dst":P(1)}),"--reason","x","--for","3s"); again()
settle(c,8); before=last; log("BEFORE",before)
restore(c); log("restored",[b["switch"] for b in c.status().get("blind_spots",[])]); w.resync(); log("resynced"); settle(c,6); again(); log("repeated"); settle(c,12)
finish(before!=last,f"{S}: {before} -> {last}")
