"""A replay in three processes ends though its trace has a gap, and answers each line once. `up` gets ready after a failed load."""
from fabric import *
def scene(c):
    c.start(flags=["--gateways","2","--verifiers","1","--replicas","1"]); os.chdir(c.dir); ok=True
    need(c.cli("load","-",stdin='{"x":1}\n')[0]!=0,"load"); c.stop(); c.resume(["--gateways","2","--verifiers","1","--replicas","1"]); need(c.cli("load","-",stdin=jl(fabric_base()))[0]==0,"reload")
    for n,flags in enumerate(([],["--if-safe"],["--deadline-ms","500"])):
        ls=[{"switch":s,"seq":n+1,"at_us":i*1000,"ops":[],**({"after":{SWITCHES[i-1]:n+1}} if i else {})} for i,s in enumerate(SWITCHES)]+[{"switch":s,"seq":50+n,"at_us":9000,"ops":[]} for s in SWITCHES[:2]]
        open("t","w").write(jl(ls)); t=time.time(); code,out=c.cli("replay","--processes","3",*flags,"t",timeout=30)
        c.say(flags,code,round(time.time()-t,1),[(v["result"],v.get("reason")) for v in out]); ok&=len(out)==7
    return ok
main(scene)
