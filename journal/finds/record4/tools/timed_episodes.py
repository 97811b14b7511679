#!/usr/bin/env python3
"""timed_episodes.py BINARY SEED SECONDS [LOGS]: as episodes.py, but every switch is a timed source that stalls now and then.
Verdicts and late findings are held against `check --from-scratch` of the episode in its true order (T2, T3)."""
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
queues, stalled, busy, LINES, done = {n: [] for n in SW}, dict.fromkeys(SW, 0), [], [], threading.Event()
def send(path, lines):
    while rig.http(path, lines, random.choice(rig.gws), 10)[0] != 200: time.sleep(.05)
def aside(f, *a): t = threading.Thread(target=f, args=a, daemon=True); t.start(); return t
def marks(**more):
    with lock:
        free = [n for n in SW if stalled[n] < time.time()]
        for n in free:
            if queues[n]: busy.append(aside(send, 'changes', queues[n])); queues[n] = []
        return [{'switch': n, 'time_us': int(time.time() * 1e6), 'seq': seqs[n], **more} for n in free]
def reporter():
    while not done.is_set(): rig.http('progress', marks(), rig.gws[0], .2); time.sleep(.01)
def writer(r):
    while not calm.is_set():
        with lock:
            if r.random() < .06: stalled[r.choice(SW)] = time.time() + r.choice([.15, .3, .6])
            now[0] += 1; e = now[0] // 10 + r.randrange(2); sw = r.choice(SW); seqs[sw] += 1
            LINES.append({'switch': sw, 'seq': seqs[sw], 'ops': [op(r, e, sw) for _ in range(r.choice([1, 1, 2, 3]))], 'meta': e, 'time_us': int(time.time() * 1e6)}); queues[sw].append(LINES[-1])
        time.sleep(.006)
watch = rig.spawn('watch', '--json', '--from', '0', stdout=open(rig.dir + '/watch', 'w'), stderr=subprocess.DEVNULL)
send('progress', marks()); rep, w = aside(reporter), aside(writer, random.Random(SEED))
r, end = random.Random(SEED), time.time() + SECS
while time.time() < end:
    time.sleep(r.uniform(.2, 1)); f = r.choice(os.environ.get('FAULTS', 'pppppppkK')); lead = rig.leader() or rig.logs[0]
    if f in 'pP': some = r.sample(rig.vers, r.randint(1, 3)) if f == 'p' else [r.choice(rig.logs)]; [rig.pause(n) for n in some]; time.sleep(r.uniform(.05, .5)); [rig.resume(n) for n in some]
    elif f == 'c': v = r.choice(rig.vers); rig.cut([(n, v) for n in r.sample(rig.logs, 2)]); time.sleep(r.uniform(.1, 1)); rig.cut([])
    else: n = lead if f == 'K' else r.choice(rig.vers); rig.stop(n); rig.start(n); rig.whole(20)
calm.set(); w.join(); time.sleep(1); [b.join() for b in list(busy)]; time.sleep(3)
for _ in range(40):
    if (st := rig.status()) and not st['suspicions'] and not st['late_reports']: break
    time.sleep(.5)
time.sleep(1); done.set(); rig.revive(); told, eps, C = collections.defaultdict(list), collections.defaultdict(list), collections.Counter(open_suspicions=st['suspicions']); open(rig.dir + '/empty', 'w')
for v in map(json.loads, open(rig.dir + '/watch')): told[v['switch'], v['seq']].append(v); C.update(k for k in ('late', 'withdrawn', 'unchecked', 'expired', 'others') if v.get(k))
[rig.stop(n) for n in rig.names]; [eps[l['meta']].append(l) for l in LINES]; kinds = lambda vs: {w['kind'] for v in vs for w in v.get('violations', [])}
for e, lines in eps.items():
    n = collections.Counter(); out = [n.update([l['switch']]) or {**l, 'seq': n[l['switch']]} for l in lines]
    right = list(map(json.loads, rig.run('--json', 'check', '--from-scratch', '--network', rig.dir + '/network.json', '--base', rig.dir + '/empty', '-', input=jl(out)).stdout.splitlines()))
    said = [told[l['switch'], l['seq']] for l in lines]; bad = []
    for i, (w, vs) in enumerate(zip(right, said)):
        C['true ' + w['result']] += 1
        if not any(v.get('unchecked') or v.get('expired') for v in vs): bad += [('MISSED' if k not in kinds(sum(said, [])) else 'blamed elsewhere', k, i) for k in kinds([w]) - kinds(vs)]
        bad += [('PHANTOM' if k not in kinds(right) else 'extra', k, i) for k in kinds(vs) - kinds([w])]
    C.update(b[0] for b in bad)
    if bad: print(e, bad); json.dump([lines, right, said, bad], open(f'timed-{SEED}-{e}.json', 'w'))
print(SEED, len(eps), 'episodes', dict(C), 'deaths', rig.deaths)
