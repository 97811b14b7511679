#!/usr/bin/env python3
"""episodes.py BINARY SEED SECONDS [LOGS]: many short episodes, each on fresh prefixes in every shard, so that shards keep fetching new mirrors
while nodes fail. Reports, gated changes and dry runs are held against `check --from-scratch` of their own episode."""
import collections, itertools, random, threading
from rig import *
enter_namespace(); BIN, SEED, SECS = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]); SW = 'abcde'
NET = {'vrfs': ['default', 'blue'], 'switches': [{'name': n, 'edge_ports': ['h'], 'u_turns': n != 'c'} if n != 'b' else {'name': n, 'transit': True} for n in SW], 'links': [[a, b, b, a] for a, b in itertools.combinations(SW, 2)]}
rig = Rig(BIN, NET, int((sys.argv[4:] or [3])[0]), 3, 2, top=f'shards = 6\nreplicas = {1 + SEED % 2}\n'); rig.cut([]); [rig.stop(n) for n in rig.names]; [rig.start(n) for n in rig.names]
TOP = [10, 60, 110, 160]
rig.load([{'switch': 'b', 'ops': [{'op': 'set_route', 'vrf': v, 'dst': f'{t + 1}.0.{i // 200}.{i % 200}', 'action': 'deny'} for i in range(1000)]} for t in TOP for v in NET['vrfs']])
seqs, lock, calm, REC, ids, now = collections.Counter(), threading.Lock(), threading.Event(), [], itertools.count(1), [0]
def op(r, e, sw):
    q = random.Random(e); P = [(q.choice(NET['vrfs']), f'{q.choice(TOP)}.{e // 256}.{e % 256}.') for _ in range(4)]
    i = r.randrange(4); v, p = P[i]; dst = p + r.choice(['0/24', '0/24', '1']); home = q.choices('acde', k=4)[i]; x = r.random()
    if x < .22:
        w, t = P[(i + r.choice([1, 1, 1, 2, 3])) % 4]
        a = r.choice([{'lookup': w, 'set': {'dst': t + '1'}}] * 2 + [{'encap': {'vrf': w, 'dst': t + r.choice('12')}}] * 2 + [{'lookup': 'blue' if v == 'default' else 'default'}, {'decap': True}])
        if r.random() < .15: a = {**a, 'ports': [r.choice([s for s in SW if s != sw])]}
    elif x < .7: a = {'ports': ['h' if sw == home else home]}
    else: a = r.choice(['deny', 'discard', 'deliver'] + [{'ports': r.sample([s for s in SW if s != sw], r.choice([1, 2]))}] * 4)
    x = r.random()
    if x < .1: return {'op': 'delete_route', 'vrf': v, 'dst': dst}
    if x < .22: return {'op': 'set_filter', 'id': f'f{e}', 'priority': 1, 'match': {'vrf': v, 'dst': dst}, 'action': r.choice([a, 'deny'])}
    if x < .27: return {'op': 'delete_filter', 'id': f'f{e}'}
    return {'op': 'set_route', 'vrf': v, 'dst': dst, 'action': a}
def client(kind, r):
    while not calm.is_set():
        with lock:
            now[0] += 1; lines = []; E = lambda: now[0] // 9 + r.randrange(3); e = E()
            for _ in range(r.choice([1, 3, 8, 20] if kind == 'plain' else [1, 1, 2, 4])):
                sw = r.choice({'plain': 'abc', 'gated': 'de', 'dry': SW}[kind]); e = e if kind == 'dry' else E()
                l = {'switch': sw, 'ops': [op(r, e, sw) for _ in range(r.choice([1, 1, 2]))], 'meta': e}; lines.append(l)
                if kind == 'plain': seqs[sw] += 1; l['seq'] = seqs[sw]
                if kind == 'gated' and r.random() < .7: l['expect'] = [{'kind': k} for k in ('loop', 'black_hole', 'inconsistent')]
        path = {'plain': 'changes', 'gated': f'changes?if_safe=true&key=k{next(ids)}', 'dry': 'changes?dry_run=true'}[kind]; t = time.time()
        while (got := rig.http(path, lines, r.choice(rig.gws), 10))[0] != 200:
            time.sleep(.1)
            if time.time() > t + 90: return print('STUCK', kind, got, flush=True)
        REC.append((kind, lines, got[1])); time.sleep(r.expovariate(20))
ts = [threading.Thread(target=client, args=(k, random.Random(SEED * 99 + i)), daemon=True) for i, k in enumerate(['plain'] * 4 + ['gated'] * 3 + ['dry'] * 2)]; [t.start() for t in ts]
r, end = random.Random(SEED), time.time() + SECS
while time.time() < end:
    time.sleep(r.uniform(.2, 1)); f = r.choice('ppppPkKcc'); lead = rig.leader() or rig.logs[0]
    if f in 'pP': some = r.sample(rig.vers, r.randint(1, 3)) if f == 'p' else [r.choice(rig.logs)]; [rig.pause(n) for n in some]; time.sleep(r.uniform(.05, .5)); [rig.resume(n) for n in some]
    elif f == 'c': v = r.choice(rig.vers); rig.cut([(n, v) for n in r.sample(rig.logs, 2)]); time.sleep(r.uniform(.1, 1)); rig.cut([])
    else: n = lead if f == 'K' else r.choice(rig.vers); rig.stop(n); rig.start(n); rig.whole(20)
calm.set(); [t.join() for t in ts]; rig.revive(); C = collections.Counter()
for n in rig.names:
    for x in open(f'{rig.dir}/{n}.log'):
        C['fork fetches'] += 'fetched a proposed' in x
        if 'panicked' in x or 'ERROR' in x: print(n, x[:300])
[rig.stop(n) for n in rig.names]; eps = collections.defaultdict(list)
for kind, lines, ans in REC:
    if any(v['result'] not in ('safe', 'unsafe') for v in ans): C.update(f"{kind} {v['result']} {v.get('reason')}" for v in ans if v['result'] not in ('safe', 'unsafe'))
    if kind == 'dry': ans[0].get('position') is None or eps[lines[0]['meta']].append((ans[0]['position'] + .5, kind, list(zip(lines, ans))))
    else: [eps[l['meta']].append((v['position'] + .5 * (v.get('recorded') is False), kind, [(l, v)])) for l, v in zip(lines, ans) if v.get('position') is not None]
gist = lambda v: (v['result'], sorted({w['kind'] for w in v.get('violations', [])}), bool(v.get('expected')))
key = lambda sw, o: (sw, o.get('id'), o.get('vrf'), o.get('dst')); open(rig.dir + '/empty', 'w')
for e, items in eps.items():
    table, out, n = {}, [], collections.Counter()
    for p, kind, pairs in sorted(items, key=lambda x: x[0]):
        out += [(l, v, kind) for l, v in pairs]
        for l, v in pairs:
            if p % 1: out.append(({'switch': l['switch'], 'ops': [table.get(key(l['switch'], o)) or ({'op': 'delete_filter', 'id': o['id']} if 'id' in o else {'op': 'delete_route', 'vrf': o['vrf'], 'dst': o['dst']}) for o in l['ops']]}, None, ''))
            else: table.update({key(l['switch'], o): o for o in l['ops']})
    lines = [n.update([l['switch']]) or {**l, 'seq': n[l['switch']]} for l, *_ in out]
    right = rig.run('--json', 'check', '--from-scratch', '--network', rig.dir + '/network.json', '--base', rig.dir + '/empty', '-', input=jl(lines)).stdout.splitlines(); assert len(right) == len(out)
    for (l, v, kind), w in zip(out, map(json.loads, right)):
        if v and v['result'] in ('safe', 'unsafe'):
            C[kind + ' ' + v['result']] += 1
            if gist(v) != gist(w): C['WRONG'] += 1; C['WRONG'] < 4 and print('WRONG', e, kind, l, v['position'], gist(v), gist(w)); json.dump(sorted(items, key=lambda x: x[0]), open(f'wrong-{SEED}-{e}.json', 'w'))
print(SEED, len(eps), 'episodes', dict(C), 'deaths', rig.deaths); sys.exit(int('WRONG' in C))
