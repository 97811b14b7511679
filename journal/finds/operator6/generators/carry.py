from scene import *
# state carried over an upgrade, then acted on
K,HOW=os.environ["X"].split(","); B={"o":OLD,"n":BIN}
c=Mixed(); c.bins=dict.fromkeys(c.all(),OLD if HOW!="nn" else BIN); w=World(c,[1,2]); start_am(); c.begin(w.base())
if HOW=="no":
    for n in c.all(): c.move(n,BIN)
c.must("alerts","--webhook",AM_URL,"--after","1s"); c.run("faults")
def ch(s,*ops,x=None): c.must("submit","-",lines=[w.line(s,ops=list(ops),**({"expect":[{"kind":"black_hole","match":{"dst":P(1)}}]} if x else {}))],allow=(0,1))
F=lambda a:{"op":"set_filter","id":"d","priority":10,"match":{"dst":P(1)},"action":a}; UF={"op":"delete_filter","id":"d"}; PT=lambda u:{"op":"set_port","port":"hosts","up":u}
def up():
    settle(c,6)
    for n in c.all(): c.move(n,B[HOW[1]])
    settle(c)
if K=="expfilter": ch("leaf1",F("discard"),x=1); up(); ch("leaf1",UF); settle(c); ch("leaf1",F("discard"))
if K=="expfilterstay": ch("leaf1",F("discard"),x=1); up(); ch("spine1",op(P(2),["eth1"]))
if K=="expfilterlost": ch("leaf1",F("discard"),x=1); up(); [ch(s,op(P(1),None)) for s in SW]; ch("leaf1",UF)
if K=="expport": ch("leaf1",PT(False),x=1); up(); ch("spine1",op(P(1),None)); ch("leaf1",PT(True))
if K=="expportall": ch("leaf1",PT(False),x=1); [ch(s,op(P(1),None)) for s in SW]; up(); ch("leaf1",PT(True),op(P(1),["hosts"]))
if K=="expgone": [ch(s,op(P(1),None),x=1) for s in SW]; up(); ch("spine1",op(P(2),["eth1"]))
if K=="gonedeny": [ch(s,op(P(1),None)) for s in SW]; ch("leaf1",op(P(1),["hosts"]),F("deny")); up(); ch("leaf1",UF)
if K=="goneback": [ch(s,op(P(1),None)) for s in SW]; up(); [ch(s,op(P(1),good(1)[s])) for s in SW]
if K=="filterwaive": ch("leaf1",F("discard")); up(); c.must("waive","--kind","black_hole","--match",json.dumps({"dst":P(1)}),"--reason","r","--for","2s"); time.sleep(4)
if K=="filterretire": ch("leaf1",F("discard")); up(); [ch(s,op(P(1),None),x=1) for s in SW]; ch("leaf1",UF)
settle(c,6); say(K,HOW,sorted({a["labels"]["severity"] for a in listed()}),[f[0] for f in firing()])
