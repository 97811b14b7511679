"""Not a find: one of many firewalled racks is shut on purpose, and a wave of safe steps is followed by a loss. Prints the time to its page."""
from scene import *
def play(b,control):
    n,t=fabric(40,2); k=sys.argv[2]
    for l in range(1,41): t[f"leaf{l}"]+=[acl("web",{"dport":443},"permit",20,ports=["up1","up2"]),acl("rest",{"dst":rack(l)})]
    with Cluster(b,n,t) as c:
        cpu=lambda: sum(int(x) for p in c.processes.values() for x in open(f"/proc/{p.pid}/stat").read().split()[13:15])
        for l in range(1,21): c.change("spine1",port(f"d{l}",False),expect=expect())
        time.sleep(4); c0=cpu()
        if k=="routes": text="".join(c.line(f"leaf{21+i%19}",route(rack(1+i%20),["up2"] if i//380%2==0 else ["up2"]),route(rack(40),["up1"] if i//19%2 else ["up2"])) for i in range(4000))
        else: text="".join(c.line(f"leaf{21+i%19}",acl("x",{"src":f"198.51.{i%250}.0/24"})) for i in range(1500))
        c.run("submit","-",text=text,timeout=80); c1=cpu(); t0=time.time()
        for it in ["spine1","spine2"]+[f"leaf{l}" for l in range(1,41) if l!=30]: c.change(it,unroute(rack(30)))
        got=wait(lambda:c.pages_for(rack(30)),40); t1=time.time(); time.sleep(10)
        print(k,b.split("/")[-2],"paged",bool(got),round(t1-t0,1),"cpu submit",c1-c0,"after",cpu()-c1,len(c.alerts()))
main(play)
