"""ccheck.py DIR: holds the record of cload.py (crowds of close changes) against T2, T3, T9, T10, T12 and B2."""
import sys, os, pickle, json, collections
R = pickle.load(open(sys.argv[1] + '/record.pickle', 'rb')); A = R['args']; os.environ.update(REWRITES=str(A['rewrites']), MORE_LEAVES=str(A['leaves']))
from world import *
W = [json.loads(x) for x in open(sys.argv[1] + '/watch-cli.out')]; e = A['err']; C = collections.Counter()
true = sorted((l for l in R['lines'].values() if 'true' in l['meta']), key=lambda l: l['meta']['true']); K = lambda l: (l['switch'], l['seq']); T = [0] + [l['meta']['true'] for l in true]
index = {K(l): i + 1 for i, l in enumerate(true)}; S = [first_state()]; told = collections.defaultdict(list)
for l in true: S.append(S[-1].then([l]))
for n in W: told[K(n)].append(n)
def bad(what, i, *more):
    C['BAD ' + what] += 1
    if C['BAD ' + what] <= 3: print('BAD', what, i, K(true[i - 1]), round(T[i] / 1e6 - R['t0'], 1), str(more)[:900])
def cut(seqs): return State(S[0].net, {n: S[index[n, seqs[n]] if seqs.get(n) else 0].tables[n] for n in S[0].tables}, {n: seqs.get(n, 0) for n in S[0].seqs}, [])
def short(n): return {k: [(w['kind'], w.get('finding'), classify(w['header']), [' '.join(f"{h['switch']}#{h['seq']}" for h in p['hops']) + ' ' + p['end'] for p in w['paths']]) for w in v] if k in ('violations', 'suspected') else v for k, v in n.items() if v and k not in ('switch', 'seq', 'meta', 'detail')}
if sys.argv[2:]:
    i = int(sys.argv[2])
    for j in range(max(1, i - 8), min(len(S), i + 9)):
        l = true[j - 1]
        if abs(T[j] - T[i]) < 20 * e: print('>>' * (i == j), K(l), 'true', T[j] - T[i], 'clock', l['time_us'] - T[i], l['ops'][:3], l.get('after', ''), l.get('expect', '')); [print('       ', short(n)) for n in told[K(l)]]
    print('before:', {n: {k: (t.rules.get(k)) for k in {*t.rules, *S[0].tables[n].rules} if t.rules.get(k) != S[0].tables[n].rules.get(k)} for n, t in S[i - 1].tables.items()}); sys.exit()
st = S[0]
for v in W:
    if 'result' not in v or K(v) not in index: continue
    i = index[K(v)]; l = true[i - 1]; nx = st.then([l]); new = new_findings(st, nx, [l]); st = nx; C[v['result'] + ' ' + v.get('reason', '')] += 1
    if v.get('reason') == 'too_complex': continue
    if kinds_of(new) != {w['kind'] for w in v['violations'] + v.get('suspected', [])}: bad('V5', i, kinds_of(new), short(v))
    for w in v['violations']:
        if why := witness_problem(st, w, new.get(classify(w['header']), set())): bad('V6', i, why, short(v))
others = any(n.get('others') for n in W)
for i, l in enumerate(true, 1):
    mine = told[K(l)]
    if not mine: bad('no verdict', i); continue
    for n in mine:
        for k in ('late', 'withdrawn', 'expired', 'unchecked', 'audit', 'unsure_cycle'): C[k] += bool(n.get(k))
        for w in n['violations']:
            h = classify(w['header']); real = any(not witness_problem(S[j], w, S[j].survey(h)[0], paths=False) for j in sorted(range(max(0, i - 30), min(len(S), i + 3000)), key=lambda j: abs(j - i)))
            if not n.get('late'): real or bad('T2 unsafe', i, short(n)); continue
            b = cut(n['seqs'])
            if not real: C['late only in another order'] += 1
            if n.get('audit'): why = witness_problem(b, w, b.standing(h))
            else: why = witness_problem(b, w, new_for(cut({**n['seqs'], l['switch']: l['seq'] - 1}), b, h))
            if why: bad('T12 ' + why, i, short(n))
            if not n.get('audit'):
                inn = [true[index[s, q] - 1] for s, q in n['seqs'].items() if (s, q) in index]; out = [true[index[s, q + 1] - 1] for s, q in b.seqs.items() if (s, q + 1) in index and any(x['switch'] == s for p in w['paths'] for x in p['hops']) and S[index[s, q + 1]].tables[s].sig(h) != b.tables[s].sig(h)]
                if out and max(x['time_us'] for x in inn) > min(x['time_us'] for x in out) + 2 * e: bad('T12 cut against the clocks' + ' and phantom' * (not real), i, short(n))
                if any(b.seqs[s] < q for x in true[max(0, i - 30):i + 30] if b.seqs[x['switch']] >= x['seq'] for s, q in x.get('after', {}).items()): bad('T12 cut against after' + ' and phantom' * (not real), i, short(n))
                if n.get('expected') and not any(x['kind'] == w['kind'] and holds(x.get('match', {}), h) for x in l.get('expect', [])): bad('T12 expected', i, short(n))
    kinds = {w['kind'] for n in mine for w in n['violations']}
    for w in mine[0].get('suspected', []):
        if w['kind'] not in kinds and not any(w['kind'] in n.get('withdrawn', []) for n in mine): bad('T10', i, [short(n) for n in mine])
    lasting = {}
    for h, fs in new_findings(S[i - 1], S[i], [l]).items():
        j = i + 1
        while j < len(S) and T[j] <= T[i] + 4 * e: fs = fs & S[j].survey(h)[0]; j += 1
        if fs: lasting[h] = fs
    near = [n for j in range(max(1, i - 30), min(len(S), i + 30)) if abs(T[j] - T[i]) <= 8 * e for n in told[K(true[j - 1])]]
    excused = others or any(n.get('unchecked') or n.get('expired') for n in mine)
    for kind in kinds_of(lasting):
        C['lasting'] += 1
        if kind in kinds: continue
        old = [j for j in range(max(1, i - 1500), i) if (v := told[K(true[j - 1])][0]).get('unchecked') and v['position'] > mine[0]['position']]
        old = [j for j in old if any(S[j].tables[true[j - 1]['switch']].sig(h) != S[j - 1].tables[true[j - 1]['switch']].sig(h) for h in lasting)]
        if old and not excused: C['needs a report older than the window'] += 1
        elif excused: C['only unchecked'] += 1
        else: bad('T3 blamed on a neighbour' if any(w['kind'] == kind for n in near for w in n['violations']) else 'T3 missed', i, kind, [(h, sorted(f, key=str)[:3]) for h, f in lasting.items()][:2])
    if lasting and kinds >= kinds_of(lasting) and not excused and not covered(lasting, l.get('expect', [])) and all(n.get('expected') for n in mine if n['violations']): bad('T3 only as expected', i, [(h, {x[0] for x in f}) for h, f in lasting.items()])
print(len(true), dict(C), R['deaths'], [x for x in R['events'] if x[1] in ('STUCK', 'HARNESS')])
