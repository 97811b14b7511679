"""bcheck.py DIR [EPISODE]: checks the record of brief.py, or prints one episode."""
import sys, pickle, json, collections, glob
R = pickle.load(open(sys.argv[1] + '/record.pickle', 'rb')); T0 = R['t0']; C = collections.Counter(); ms = lambda t: round((t - T0) / 1e3)
W = [json.loads(x) for x in R['final']['watch'].splitlines()]; live = [json.loads(x) for x in open(sys.argv[1] + '/watch.out') if x.endswith('\n')]
def bad(what, *more):
    C['BAD ' + what] += 1
    if C['BAD ' + what] <= 4: print('BAD', what, str(more)[:500])
K = lambda v: (v['switch'], v['seq']); V = {K(v): v for v in W if 'result' in v and v['switch']}; at = collections.defaultdict(list); N = collections.defaultdict(list)
for v in W:
    if 'result' in v: at[v['position']].append(v)
for n in W:
    if 'result' not in n:
        ps = [V[K(n)]['position'] if n['switch'] else n.get('edit')] + [p for a, b in n.get('other_positions', []) for p in range(a, b + 1)]
        for p in ps: N[p].append(n)
        C.update(k for k in ('late', 'withdrawn', 'expired', 'unchecked', 'audit', 'others') if n.get(k))
path = lambda w: [(h['switch'], h['out']) for h in w['paths'][0]['hops']]
def short(n): return {k: [(w['kind'], w['header']['dst'], ' '.join(f"{h['switch']}#{h['seq']}" for h in w['paths'][0]['hops'])) for w in x] if k in ('violations', 'suspected') else x for k, x in n.items() if x and k not in ('switch', 'seq', 'meta', 'seqs', 'detail')}
def loops(nh):
    out = set()
    for s in nh:
        seen = [s]
        while (s := nh[s]) in nh and s not in seen: seen.append(s)
        if s in nh: out |= {('from', seen[0])} | {(x, nh[x]) for x in seen[seen.index(s):]}
    return out
if sys.argv[2:]:
    for E in R['eps']:
        if str(E['id']) not in sys.argv[2:]: continue
        print({k: ms(x) if k in ('t0', 't1', 'trust_us', 'released_us') else x for k, x in E.items() if k not in ('steps', 'extra', 'down', 'passed')}, [R['kind'][n] for n in E['sws']], [(e[0], ms(e[1])) for e in R['ev'] if E['t0'] - 5e6 < e[1] < E['t1'] + 3e6])
        for span, l, nh in sorted(E['steps'] + [((l['time_us'],) * 2, l, {}) for l in E['extra']], key=lambda x: x[0]):
            v = V.get(K(l), {}) if l.get('time_us') not in E.get('lost', []) else {}
            print(' ', ms(span[0]), ms(span[1]), K(l), 'resync' * bool(l.get('resync')), l.get('after', ''), nh, 'LOOP' * bool(loops(nh)), [(ms(c[5]), ms(c[6]), c[4][0].get('result')) for c in R['calls'] if c[0] == 'changes' and any(x.get('meta') == E['id'] and (x['switch'], x.get('seq')) == K(l) for x in c[2])], short(v)); [print('        ', short(n)) for n in N[v.get('position')]]
    sys.exit()
for e in R['ev']: e[0] in ('STUCK', 'HARNESS') and bad(e[0], e)
if R['deaths']: bad('death', R['deaths'])
for f in glob.glob(sys.argv[1] + '/*.log'): 'panicked' in open(f).read() and bad('panic', f)
gist = lambda v: (v['position'], v['switch'], v['seq'], v.get('result'), v.get('reason'), bool(v.get('unchecked')), bool(v.get('expected')), [w['kind'] for w in v['violations']], v.get('withdrawn'))
if list(map(gist, live)) != list(map(gist, W))[:len(live)]: bad('watches differ', next((a, b) for a, b in zip(map(gist, live), map(gist, W + live)) if a != b))
for p, q, lines, code, out, t0, t1 in R['calls']:
    if code != 200: bad('call failed', p, q, out)
    elif p == 'changes':
        for l, v in zip(lines, out):
            if v['result'] == 'refused': C['refused'] += 1; l['ops'][0]['op'] == 'nonsense' or 'other op' in v['reason'] or 'skipped' in v['reason'] or bad('refused', l, v)
            elif v.get('reason') in ('deadline', 'held'): v['reason'] == 'deadline' and 'deadline_ms' in q or bad('not final', l, v)
            elif v.get('recorded') is not False and (K(l) not in V or gist(V[K(l)]) != gist(v)): bad('answer differs from watch', v, V.get(K(l)))
st = R['final']['status']
if st['suspicions'] or st['late_reports'] or st['blind_spots']: bad('open at the end', st['suspicions'], st['late_reports'], st['blind_spots'])
firm = collections.defaultdict(list)
for n in W:
    for w in n['violations']: w['kind'] == 'loop' and firm[w['header']['dst'].rsplit('.', 1)[0] + '.0/24'].append((n, w))
for v in V.values():
    for w in v.get('suspected', []):
        if not v.get('unchecked') and not any(n.get('late') or n.get('withdrawn') for n in N[v['position']]): bad('T10 open suspicion', v.get('meta'), short(v), [short(n) for n in N[v['position']]])
for E in R['eps']:
    h = E['haz']; C['episodes'] += 1; states = [loops(nh) for _, _, nh in E['steps']]; ever = set().union(*states); tag = (E['id'], h, R['kind'][E['sws'][2]])
    for n, w in firm[E['dst']]:
        p = path(w); C['alarms'] += 1; cyc = set(p[[x[0] for x in p].index(next(x[0] for i, x in enumerate(p) if x[0] in [y[0] for y in p[:i]])):-1])
        if E.get('pending'): continue
        if not ({('from', p[0][0])} | cyc) & ever: bad('T2 phantom' + ' (audit)' * bool(n.get('audit')), tag, K(n), short(n))
        elif not any(cyc <= s for s in states): bad('T2 cycle never stood' + ' (audit)' * bool(n.get('audit')), tag, K(n), short(n))
    ps = [V[K(l)]['position'] for l in [s[1] for s in E['steps']] + E['extra'] if K(l) in V]
    excused = any(n.get('unchecked') or n.get('expired') for p in ps for n in N[p] + at[p]); C['excused episodes ' + h] += excused
    for i, (span, l, nh) in enumerate(E['steps']):
        cyc = {x for x in states[i] if x[0] != 'from'}
        if l in E.get('passed', []) and states[i] - (states[i - 1] if i else set()) and not E.get('trust_us', 1e99) < span[1]: bad('gate passed a true loop', tag, K(l))
        if not cyc or i and cyc <= states[i - 1]: continue
        C['true loops'] += 1
        if any(cyc <= set(path(w)) or K(n) == K(l) for n, w in firm[E['dst']]): C['told'] += 1
        elif E.get('lost') and E['lost'][0] <= span[1] < E['extra'][0]['time_us']: C['in a lost span' + ' silent' * (not excused)] += 1
        elif excused: C['only unchecked ' + h] += 1
        else: bad('T3 missed', tag, K(l))
    for span, l, nh in E['steps']:
        for a, b in E.get('pending', []):
            if a < l.get('time_us', 0) < b - 120000 and K(l) in V and l['time_us'] not in E.get('lost', []):
                C['overtakers'] += 1; p = V[K(l)]['position']
                if not any(n.get('unchecked') for n in N[p] + at[p]): bad('overtaker not unchecked' + ' near a fault' * any(a - 4e6 < e[1] < E['t1'] + 2e5 and e[0] != '-' for e in R['ev']), tag, K(l), 'since gate', (span[0] - a) // 1000, 'before install', (b - span[0]) // 1000)
    for t0, t1, l, v, nh, to in E.get('down', []):
        C['down ' + v['result']] += 1
        # A filter matches in every VRF, and `red` has no routes. So one that forwards does move a black hole there.
        if v['result'] == 'unsafe' and l['ops'][0]['op'] == 'set_filter' and all((w['kind'], w['header']['vrf']) == ('black_hole', 'red') for w in v['violations']): C['down in red'] += 1
        elif v['result'] == 'unsafe' and not loops({**nh, l['switch']: to}) - loops(nh): bad('gate turned down a safe change', tag, K(l), ms(t0), ms(t1), short(v))
sent = {K(l): l for E in R['eps'] for l in [s[1] for s in E['steps']] + E['extra']}; import ipaddress; net = ipaddress.ip_network
def results(v, ns):
    r = {'unsafe' if n.get('late') else 'unknown' for n in ns if n.get('late') or n.get('unchecked') or n.get('expired')} | ({'unknown'} if v.get('unchecked') else set())
    return r | ({v['result']} if v['result'] != 'safe' or not r else set())
for q, out in R['final']['searches']:
    C['searches'] += 1; got = [x for x in out if x.get('switch')]
    def picks(v): return q.get('from', 0) <= v['position'] <= q.get('until', 1e18) and q.get('switch', v['switch']) == v['switch'] and ('result' not in q or results(v, N[v['position']]) & set(q['result'].split(','))) and ('prefix' not in q or any(net(d).overlaps(net(q['prefix'])) for o in sent.get(K(v), {'ops': [{'dst': '0.0.0.0/0'}]})['ops'] if (d := o.get('dst') or o.get('match', {}).get('dst'))))
    want = {k for k, v in V.items() if k[0] != 'z' and picks(v)}; ks = list(map(K, got))
    if set(ks) != want or len(ks) != len(want) or [x['position'] for x in got] != sorted((x['position'] for x in got), reverse=True): bad('H3 search', q, [(k, V[k].get('meta')) for k in set(ks) ^ want][:5])
    for x in got:
        v, ns = V[K(x)], N[x['position']]; C['history lines'] += 1
        if gist(x) != gist(v): bad('H5', x, v)
        if [n['violations'] for n in x.get('late_findings', [])] != [n['violations'] for n in ns if n.get('late')] or [(n['position'], n.get('withdrawn'), n.get('unchecked'), n.get('expired')) for n in x.get('notices', [])] != [(n['position'], n.get('withdrawn') or None, n.get('unchecked'), n.get('expired')) for n in ns if not n.get('late')]: bad('H7 notices', x.get('meta'), K(x), len(x.get('late_findings', [])), x.get('notices'), [short(n) for n in ns])
        r = results(v, [n for n in ns if not n.get('audit')]) | {'unknown' for n in ns if n.get('audit')}
        if x['standing'] != next(k for k in ('unsafe', 'unknown', 'safe') if k in r): bad('H7 standing', x['standing'], K(x), r)
print(len(V), 'changes', len(R['ev']), 'faults', {k: v for k, v in sorted(C.items()) if v})
