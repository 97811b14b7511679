from rig import *
import threading, socket, random
enter_namespace()
rig = Rig(sys.argv[1], {'switches': [{'name': 'a', 'edge_ports': ['h']}, {'name': 'b', 'edge_ports': ['h']}, {'name': 'f', 'transit': True}], 'links': [['a', 'b', 'b', 'a']]}, verifiers=2, tail='[time]\nrewind_s = 1\n[log]\nsnapshot_after_kib = 1024\n[retention]\nmax_mib = 4\n')
route = lambda dst, p: [{'op': 'set_route', 'dst': dst, 'action': p if p in('deny','discard') else {'ports':[p]}}]
rig.load([{'switch': 'a', 'ops': route('10.0.0.0/8', 'h')}, {'switch': 'b', 'ops': route('10.0.0.0/8', 'a')}])
seq={'f':0,'a':0}; pad=lambda:os.urandom(100).hex(); host=lambda:'10.%d.%d.%d'%tuple(os.urandom(3))
def L(sw,ops): seq[sw]+=1; return {'switch':sw,'seq':seq[sw],'ops':ops,'meta':pad()}
def post(p,l):
    while True:
        c,a=rig.http(p,l,timeout=60)
        if c==200: return a
        print(c,a,flush=True); time.sleep(1)
def reports(): return post('changes',[L('f',route('192.0.2.1','deny')) for _ in range(200)])
def down(): return post('changes?if_safe=true&key='+pad()[:20],[{'switch':'a','ops':route(host(),'b'),'meta':pad()} for _ in range(200)])
def refused(): return post('changes?if_safe=true&key='+pad()[:20],[{'switch':'nosuch','ops':[],'meta':pad()} for _ in range(1000)])
def unsafe(more={}): return post('changes',[x for h in [host() for _ in range(100)] for x in ({**L('a',route(h,'discard')),**more},L('a',[{'op':'delete_route','dst':h}]))])
def expected(): return unsafe({'expect':[{'kind':'black_hole'}]})
def failing():
    if random.random()<.15: n=rig.leader(); n and (rig.stop(n),rig.start(n),rig.whole())
    return down()
def phase(name,f,T=80):
    end=time.time()+T; nxt=time.time()+T/4-1; n=0
    while time.time()<end:
        t=time.time(); n+=len(f()); time.sleep(max(0,t+.2-time.time()))
        if time.time()>nxt:
            nxt+=T/4; du=[subprocess.run(['du','-sm',f'{rig.dir}/{x}'],capture_output=True,text=True).stdout.split()[0] for x in rig.logs]
            print(name,n,'du',du,'rss',[int(open(f'/proc/{p.pid}/statm').read().split()[1])>>8 for _,p in sorted(rig.procs.items())],'fds',[len(os.listdir(f'/proc/{rig.procs[x].pid}/fd')) for x in rig.logs if x in rig.procs],rig.deaths,flush=True)
phase('reports',reports,40); phase('down',down); phase('refused',refused,120); phase('failing',failing); phase('unsafe',unsafe); phase('expected',expected)
s=socket.create_connection(('127.0.0.1',rig.port['gw1'])); s.send(b'GET /v1/watch?from=0 HTTP/1.1\r\nHost: localhost\r\n\r\n')
F=[x for x in rig.logs if x!=rig.leader()][0]; rig.pause(F); rig.pause('ver1'); phase('paused',reports); rig.resume(F); rig.resume('ver1'); phase('reports',reports,40); print(bool(rig.whole()),rig.http('faults',timeout=60))
