"""backlog.py BINARY SEED: a stale switch hides 1,500 brief loops and causes 1,500 phantoms. It catches up while leaders and verifiers keep being killed."""
import sys; import os; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + '/..')
from scene import *
import random
def play():
    r = random.Random(int(sys.argv[2])); R, K = 15, 100; D = lambda k, i, j: f'{10 + 50 * (j % 3)}.{k}.{i}.{j}/32'; s = Scene(top='shards = 3', tail='[time]\nrewind_s = %d\n' % (rw := r.choice([8, 60, 60])), base=[{'switch': 'a', 'ops': [route('b', D(1, i, j)) for i in range(R) for j in range(K)]}])
    s.quiet.add('a'); time.sleep(.2); late, busy = [], []
    def send(ls): busy.append(aside(lambda: [0 for _ in iter(lambda: s.http('changes', ls, timeout=30)[0] == 200 or time.sleep(.1), True)]))
    for i in range(R):
        wave = lambda n, to, k: [s.timed(n, route(to, D(k, i, j)), meta=D(k, i, j)) for j in range(K)]
        send(wave('b', 'a', 0)); late += wave('a', 'h', 1); time.sleep(.01); late += wave('a', 'b', 0); send(wave('b', 'a', 1)); time.sleep(.015); send(wave('b', 'h', 0)); time.sleep(.015); late += wave('a', 'h', 0); time.sleep(.01)
    [b.join() for b in busy]; r.random() < .5 and (n := s.leader(), s.stop(n), s.start(n)); send(late); s.quiet.clear()
    for _ in range(r.choice([2, 5, 9])):
        time.sleep(r.choice([.05, .3, .7, 1.5])); n = r.choice([s.leader() or 'log1'] * 3 + s.vers); s.stop(n); s.start(n); s.whole()
    [b.join() for b in busy]; t = time.time()
    while time.time() < t + 120 and ((st := s.status()) is None or st['suspicions'] or st['late_reports'] or time.time() < t + 3): time.sleep(.5)
    W = s.lines(); V = {(v['switch'], v['seq']): v for v in W if 'result' in v}; N = collections.defaultdict(list); C = collections.Counter(rewind=rw, took=round(time.time() - t))
    for n in W:
        if 'result' not in n: [N[p].append(n) for p in [V[n['switch'], n['seq']]['position']] + [p for a, b in n.get('other_positions', []) for p in range(a, b + 1)]]
    by = collections.defaultdict(list)
    for v in V.values(): by[v.get('meta')] += [v] + N[v['position']]
    for d, ls in by.items():
        if not d: continue
        firm, unk = any(x['violations'] for x in ls), any(x.get('unchecked') or x.get('expired') for x in ls)
        if d.split('.')[1] == '0': C['told' if firm else 'unchecked' if unk else 'BAD missed'] += 1
        else: C['BAD phantom' if firm else 'withdrawn' if any(x.get('withdrawn') for x in ls) else 'BAD open' if any(x.get('suspected') for x in ls) else 'quiet'] += 1
    H = [json.loads(x) for x in s.run('--json', 'history', '--limit', '100000').stdout.splitlines()]
    for x in H: C['BAD history'] += 'position' in x and len(x.get('late_findings', []) + x.get('notices', [])) != len(N[x['position']])
    print(sys.argv[2], len(H), dict(+C), s.deaths); return any('BAD' in k for k in +C)
main(play)
