"""Two gateways behind haproxy in plain TCP round robin. One is cut off from the log (--pause: is paused). A client dials two connections at a time, which always reach
both gateways, and takes a pair only if both are good. --check gives haproxy a /readyz check. --control names both gateways, with no balancer."""
from scene import *
def scene(c):
    c.start()
    open(c.dir+"/h.cfg","w").write("defaults\n mode tcp\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n retries 2\n option redispatch\nlisten l\n bind 127.0.0.1:11890\n balance roundrobin\n server a 127.0.0.1:11800\n server b 127.0.0.1:11801\n".replace(" balance", " option httpchk GET /readyz\n default-server check\n balance" if "--check" in sys.argv else " balance"))
    c.extra.append((None,subprocess.Popen(["haproxy","-db","-f",c.dir+"/h.cfg"]))); time.sleep(1)
    gw=[it["name"] for it in c.nodes() if it["name"].startswith("gate")]
    import tomllib
    ports=[it["address"].split(":")[1] for it in tomllib.load(open(f"{c.dir}/c/cluster.toml","rb"))["nodes"] if it["role"]=="log"]
    k=0 if "--first" in sys.argv else 1
    c.kill(gw[k]); time.sleep(.3)
    cmd=next(it["command"] for it in c.nodes() if it["name"]==gw[k])
    c.extra.append((gw[k],subprocess.Popen(cmd,cwd=c.dir,stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL,group=4242))); time.sleep(2)
    if not CONTROL: c.server="127.0.0.1:11890"
    c.watch(); time.sleep(1.5)
    rep=lambda n: c.http("/v1/changes",[{"switch":"leaf1","seq":n,"ops":[]}],gateway=1-k)
    rep(1); need(wait(5,lambda:c.watched),"watch is silent")
    if "--pause" in sys.argv: c.kill(gw[k],signal.SIGSTOP)
    else: subprocess.run(["nft","-f","-"],text=True,check=True,input="table inet c { chain o { type filter hook output priority 0; meta skgid 4242 tcp dport {%s} drop\n}\n}\n"%",".join(ports))
    c.say(gw[k],"is cut off"); time.sleep(12); rep(2)
    ok=[]
    for n in range(2):
        try: ok.append(c.cli("submit","-",stdin=jl([{"switch":"leaf2","seq":1,"ops":[]}]),timeout=20)[0]==0)
        except subprocess.TimeoutExpired: ok.append(False)
        import socket; s=socket.create_connection(("127.0.0.1",11890)); time.sleep(.1); s.close()
    c.say("submit answered:",ok); seen=wait(5,lambda:len(c.watched)>1); c.say("watch went on:",seen)
    return all(ok) and seen
main(scene)
