"""extras.py BINARY: for the alarms that timed_episodes.py left as `extra`, seeks a true state in which the witness's start has a path that ends alike."""
import sys,glob,json,subprocess,itertools,collections
SW='abcde'; json.dump({'vrfs': ['default', 'blue'], 'switches': [{'name': n, 'edge_ports': ['h'], 'u_turns': n != 'c'} if n != 'b' else {'name': n, 'transit': True} for n in SW], 'links': [[a, b, b, a] for a, b in itertools.combinations(SW, 2)]},open('net.json','w')); C=collections.Counter()
sig=lambda p:([(h['switch'],h['out']) for h in p['hops']],p['end'])
for f in sorted(glob.glob('timed-*.json')):
    lines,right,said,bad=json.load(open(f))
    for what,k,i in bad:
        if what not in('extra','PHANTOM'): print(f,what,k,i); continue
        for v,w in [(v,w) for v in said[i] for w in v.get('violations',[]) if w['kind']==k]:
            p=w['paths'][0]; h=p['hops'][0]; best='NONE'
            for j in range(len(lines),-1,-1):
                r=subprocess.run([sys.argv[1],'--json','trace','--network','net.json','--base','-','--from',h['switch'],*(['--port',h['in']] if h['in'] else []),'--dst',w['header']['dst'],'--vrf',w['header']['vrf']],input=''.join(json.dumps({'switch':l['switch'],'ops':l['ops']})+'\n' for l in lines[:j]),text=True,capture_output=True)
                if not r: best='skipped'; break
                ps=json.loads(r.stdout or sys.exit(r.stderr))['paths']
                if any(sig(x)==sig(p) for x in ps): best='same path'; break
                if any(x['end']==p['end'] for x in ps): best='same end'
            C[best,'late' if v.get('late') else 'verdict']+=1
            if best in('NONE','same end'): print(f,i,best,k,w.get('finding'),v.get('late'),sig(p))
print(C)
