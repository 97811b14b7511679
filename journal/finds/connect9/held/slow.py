from rig import *
import hopcheck_pb2 as pb, random
N=60; names=[f"switch-with-a-long-name-{i}" for i in range(N)]
net={"switches":[{"name":n,"edge_ports":["h"]} for n in names],"links":[[names[i],"next",names[(i+1)%N],"prev"] for i in range(N)]}
cluster(net,[rule(n,"10.0.0.0/8",["next"]) for n in names[1:]]+[rule(names[0],"10.0.0.0/8",["h"])],tls=True); CHILDREN[-1].kill()
pem=open(credential("c","--switches","*"),"rb").read()
ch=grpc.secure_channel("127.0.0.1:11800",grpc.ssl_channel_credentials(open("tls/authority.crt","rb").read(),pem,pem),[("grpc.enable_http_proxy",0),("grpc.http2.bdp_probe",0)])
path="/hopcheck.v1."+list(pb.DESCRIPTOR.services_by_name)[0]+"/Submit"
M=6000
def reqs():
    for b in range(0,M,500):
        yield pb.SubmitRequest(changes=[pb.Change(id=i+1,json=json.dumps(rule(names[0],f"10.{i//256}.{i%256}.0/24",["next"])|{"seq":i+1,"meta":{"n":i,"t":"é☃"}}).encode()) for i in range(b,b+500)])
call=ch.stream_stream(path,wire,pb.SubmitResponse.FromString)(reqs()); time.sleep(15)
got={};buf=""
for r in call:
    for v in r.verdicts:
        buf+=v.json
        if not v.continues: assert v.id not in got; got[v.id]=(json.loads(buf),v.result,v.seq,v.position); buf=""
print(len(got), list(got)==sorted(got))
w={it["seq"]:it for it in run("watch","--from","0","--until",M,timeout=100)[1]}
bad=[i for i,(j,res,seq,pos) in got.items() if j!=w[i] or res!=2 or seq!=i or pos!=j["position"]]
print(len(bad), len(json.dumps(got[M][0]))); 
if bad: print(str(got[bad[0]])[:300], str(w[bad[0]])[:300])
from hopcheck import Client; import datetime
c=Client(); wv=c.waive({"kind":"loop","match":{"dst":"10.0.0.0/24"}},reason="x",duration=datetime.timedelta(hours=1)); print(wv, c.withdraw_waiver(wv["id"]))
try: print(c.withdraw_waiver(wv["id"]))
except Exception as e: print(repr(e))
print(run("status","--lineage"))
leave(0)
