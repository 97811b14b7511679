"""widecluster.py BINARY SEED SECONDS: wide.py's networks, with intents and edits of ports, on a 3-shard cluster whose nodes are killed meanwhile.
Verdicts are held against --from-scratch, and each witness without rewrites is walked on tables of my own."""
import random, collections, ipaddress, threading
from rig import *
import wide
enter_namespace(); BIN, seed, end, C = sys.argv[1], int(sys.argv[2]), time.time() + int(sys.argv[3]), collections.Counter(); N = ipaddress.ip_network
def holds(m, h): return all(ipaddress.ip_address(h[k]) in N(x) if k in ('dst', 'src') else x[0] <= h[k] <= x[1] if isinstance(x, list) else x == h[k] for k, x in m.items())
def problem(net, T, w):
    peer = {(a, p): (b, q) for l in net['links'] for a, p, b, q in (l, l[2:] + l[:2])}; sw = {s['name']: s for s in net['switches']}; h = w['header']
    def best(s, stage, port): return min((o for o in T[s].values() if o['op'] == 'set_filter' and o['stage'] == stage and ('ports' not in o or port in o['ports']) and holds(o['match'], h)), key=lambda o: (-o['priority'], o['id']), default={'action': 'permit'})['action']
    up = lambda s, p: T[s].get(('p', p), {}).get('up', True)
    for path in w['paths']:
        hops = path['hops']
        if hops[0]['in'] and hops[0]['in'] not in sw[hops[0]['switch']]['edge_ports']: return 'no start'
        for i, x in enumerate(hops):
            s, last = x['switch'], i == len(hops) - 1
            if last and path['end'] == 'loop' and (s, x['in']) in [(y['switch'], y['in']) for y in hops[:-1]]: break
            a = best(s, 'in', x['in'])
            if a == 'permit': a = max((o for o in T[s].values() if o['op'] == 'set_route' and holds({'dst': o['dst']}, h)), key=lambda o: N(o['dst']).prefixlen, default={'action': None})['action']
            if isinstance(a, dict) and 'ports' not in a: break
            live = [p for p in a['ports'] if up(s, p) and ((s, p) not in peer or up(*peer[s, p])) and (sw[s]['u_turns'] or p != x['in'])] if isinstance(a, dict) else []
            if not live: got = 'no_live_port' if isinstance(a, dict) else {None: 'no_route', 'deny': 'denied', 'deliver': 'delivered', 'discard': 'discard'}[a]
            elif x['out'] not in live: return f'hop {i} takes no live port'
            else: got = 'denied' if best(s, 'out', x['out']) == 'deny' else 'delivered' if x['out'] in sw[s]['edge_ports'] else peer.get((s, x['out']), 'unlinked_port')
            if got != (path['end'] if last else (hops[i + 1]['switch'], hops[i + 1]['in'])): return f'hop {i} gives {got}'
gist = lambda v: (v['result'], v.get('reason'), sorted({(w['kind'], w.get('intent', '')) for w in v['violations']}))
key = lambda o: ('f', o['id']) if 'id' in o else ('p', o['port']) if 'port' in o else ('r', o['dst'])
while time.time() < end:
    seed += 1; r = random.Random(seed); net, base, ch = wide.make(seed, 0, 50); rig = Rig(BIN, net, 3, 2, 1, top='shards = 3', threads=1); rig.load(base); S = net['switches']
    place = lambda: (lambda s: {'switch': s['name'], 'port': r.choice(s['edge_ports'])})(r.choice([s for s in S if s['edge_ports']]))
    intents = [{'id': f'i{i}', 'must': m, 'from': [place() for _ in range(2)], 'match': {'dst': '10.0.0.0/16'}, **({'via': [{'switch': r.choice(S)['name']}]} if m in ('pass', 'avoid') else {'to': [place()]} if r.random() < .4 else {})} for i, m in enumerate(r.sample(['reach', 'not_reach', 'agree', 'pass', 'avoid'], r.choice([0, 2, 3])))]
    d = rig.dir; open(d + '/i', 'w').write(jl(intents)); open(d + '/b', 'w').write(jl(base)); open(d + '/c', 'w').write(jl(ch)); intents and rig.run('intents', d + '/i')
    ours = rig.spawn('submit', '--json', d + '/c', stdout=open(d + '/o', 'w'), stderr=subprocess.DEVNULL); time.sleep(r.uniform(.1, 1)); n = r.choice(rig.vers + [rig.leader() or 'log1']); rig.stop(n); rig.start(n)
    try: right = rig.run('--json', 'check', '--from-scratch', '--network', d + '/network.json', '--base', d + '/b', *['--intents', d + '/i'] * bool(intents), d + '/c', timeout=25).stdout; ours.wait(25)
    except subprocess.TimeoutExpired: C['slow'] += 1; rig.close(); continue
    A, B = ({(v['switch'], v['seq']): v for v in map(json.loads, t.splitlines())} for t in (open(d + '/o').read(), right)); T = {l['switch']: {key(o): o for o in l['ops']} for l in base}
    for i, l in enumerate(ch):
        for o in l['ops']: T[l['switch']].pop(key(o), 0) if o['op'].startswith('delete') else T[l['switch']].update({key(o): o})
        if i + 1 < len(ch) and ch[i + 1]['step'] == l['step']: continue
        a, b = A[l['switch'], l['seq']], B[l['switch'], l['seq']]; C[a['result']] += 1
        if gist(a) != gist(b): C['BAD'] += 1; print('BAD', seed, l['step'], gist(a), gist(b), flush=True)
        for w in a['violations']:
            C['witnesses'] += 1
            if why := problem(net, T, w): C['BAD witness'] += 1; print('BAD', seed, l['step'], why, str(w)[:600], flush=True)
    try:
        audit = [json.loads(x) for x in rig.run('--json', 'audit', timeout=20).stdout.splitlines()]; C['audit lines'] += len(audit)
        for w in audit:
            if 'paths' in w and (why := problem(net, T, w)): C['BAD audit'] += 1; print('BAD audit', seed, why, str(w)[:600], flush=True)
        open(d + '/b', 'w').write(jl({'switch': s, 'ops': list(t.values())} for s, t in T.items()))
        right = [json.loads(x) for x in rig.run('--json', 'audit', '--from-scratch', '--network', d + '/network.json', '--base', d + '/b', *['--intents', d + '/i'] * bool(intents), timeout=20).stdout.splitlines()]
        ks = lambda ws: {(w.get('kind'), w.get('intent')) for w in ws}
        if ks(audit) != ks(right): C['BAD audit kinds'] += 1; print('BAD audit kinds', seed, ks(audit), ks(right), flush=True)
    except subprocess.TimeoutExpired: C['slow audit'] += 1
    C['cases'] += 1; rig.revive(); rig.deaths and print('DEATHS', seed, rig.deaths); rig.close()
print(seed, dict(C))
