#!/usr/bin/env python3
"""rich.py BINARY [options]: one cluster after another, each on a random network with tunnels, NAT, leaks, ACLs and many intents. Several clients report,
gate, try, undo, resync, edit and set intents while nodes fail. Each answer is held against `watch`, and against `check --from-scratch` on its cut.
With --truth all lines are timed, switches stall, and alarms are held against the true order too."""
import argparse, itertools, threading, traceback, urllib.parse, copy, pickle
from rig import *
from nets import *
from walk import Walker, span
ap = argparse.ArgumentParser(); ap.add_argument('binary')
for k, v in dict(seed=1, seconds=60, each=10.0, sizes='5,8,14,30', faults='KKPIOvvVgAEDmT', truth=0, rest=2.0, most=30, logs=0, waste=0, lie=0, removals=0, narrow=0, doubts=0.0, diffs=12, mix=0.0, stall=.1).items(): ap.add_argument('--' + k, type=type(v), default=v)
A = ap.parse_args(); enter_namespace(); C = collections.Counter(); now = lambda: int(time.time() * 1e6)
def aside(f, *a): t = threading.Thread(target=f, args=a, daemon=True); t.start(); return t
def case(seed):
    r = random.Random(seed); size = r.choice(eval(A.sizes + ',')); g, net, base, steps = (narrow_network if A.narrow else network)(seed, size, int(150 * A.each)); wrong = []
    steps = [x for s in steps for x in [[a_doubt(g, r)]] * (r.random() < A.doubts) + [s]] if A.doubts else steps      # The judge is then `check`.
    if A.waste:      # A leak into a large VRF is withdrawn, so that replicas are built again after a minute. Then it comes back.
        x, began = g.tors[0], time.time(); net['vrfs'] = net['vrfs'] + ['big']; big = lambda i, a: {'op': 'set_route', 'vrf': 'big', 'dst': f'10.{i // 250}.{i % 250}.0/24', 'action': a}
        leak = [{'switch': x, 'ops': [g.F({'sport': 7777}, {'lookup': 'big'}, 5000, ports=g.edges[x][:1], id='leak')]}]; unleak = [{'switch': x, 'ops': [{'op': 'delete_filter', 'id': 'leak'}]}]
        base += [{'switch': x, 'ops': [big(i, 'deliver') for i in range(700)] + [{**big(0, 'deliver'), 'dst': d} for d in ('0.0.0.0/0', '::/0')]}] + leak
        def with_leak(steps):
            yield unleak
            for s in steps:
                if all(o['op'] != 'clear' for l in s if l['switch'] == x for o in l['ops']): yield s
                if r.random() < .1: yield [{'switch': x, 'ops': [big(r.randrange(8), r.choice(['deliver', 'deny', 'discard', {'ports': [r.choice(list(g.adj[x]))]}]))]}]
                if r.random() < .03 and time.time() > began + A.each - 12: yield r.choice([leak, unleak])
        steps = with_leak(steps)
    if sum(len(l['ops']) for l in base) > 15000: return
    def bad(what, *more):
        C['BAD ' + what] += 1; wrong.append(what)
        if wrong.count(what) <= 2: print('BAD', seed, what, str(more)[:700], flush=True)
    rig = Rig(A.binary, net, A.logs or r.choice([3, 5]), 3, 2, top=f'shards = {r.choice([1, 2, 3, 5][A.waste + 2 * A.narrow:])}\nreplicas = {r.choice([1, 2])}\n', tail='[log]\nsnapshot_after_kib = 128\n' + '[time]\nrewind_s = 15\n' * A.waste, threads=2)
    rig.cut([]); [rig.stop(n) for n in rig.names]; [rig.start(n) for n in rig.names]; rig.load(base)
    ids, LINES, CALLS, EV, SETS, EDITS, TRUE, calm, done, lock = itertools.count(1), {}, [], [], [], {}, [], threading.Event(), threading.Event(), threading.Condition(); seq, busy, top, real = collections.Counter(), set(), [0], tables(base)
    def ask(path, lines=None, method=None, **q):
        url = path + '?' + urllib.parse.urlencode({k: str(v).lower() if isinstance(v, bool) else v for k, v in q.items()}); t0, floor, wait = time.time(), top[0], 2
        while time.time() < t0 + 90 and not done.is_set():
            code, out = rig.http(url, lines, random.choice(rig.gws), wait, method)
            if code == 200:
                if not q.get('dry_run') and path in ('changes', 'undo', 'edits'): top[0] = max([top[0]] + [v.get('position') or 0 for v in out if v.get('recorded') is not False])
                CALLS.append((path, q, lines, out, floor, t0, time.time())); return out
            if code not in (0, 503): raise Exception((url, out))
            time.sleep(.05); wait = min(wait * 2, 40)
        raise Exception('STUCK ' + url + str(lines)[:200])
    def fresh(ls, numbered=False, **more):
        out = []
        for l in ls:
            l = {**l, **more, 'meta': next(ids)}; LINES[l['meta']] = l; out.append(l)
            if numbered: seq[l['switch']] += 1; l['seq'] = seq[l['switch']]
        return out
    def expecting(r, v): return [{'kind': w['kind'], **({'intent': w['intent']} if w.get('intent') and r.random() < .7 else {}), **({'match': {'vrf': w['header']['vrf'], 'dst': g.near((w.get('addresses') or [w['header']['dst']])[0].split()[0])}} if r.random() < .7 else {})} for w in v.get('violations', [])]
    def report(r, ls):
        if len(ls) == 1 and r.random() < .05 and len(real[ls[0]['switch']]) < 500:
            n = ls[0]['switch']; T = {n: dict(real[n])}; put(T, ls); ls = [{'switch': n, 'resync': True, 'ops': [{'op': 'clear'}] + list(T[n].values()) + [o for o in ls[0]['ops'] if o['op'] == 'set_port']}]; seq[n] += r.choice([0, 2])
        ls = fresh(ls, True); out = ask('changes', ls, sending=r.getrandbits(60) + 1, **({'atomic': True} if len(ls) > 1 and (len(ls) > 4 or r.random() < .7) else {})); put(real, ls); return out
    def play(r, ls):
        x = r.random()
        if x < .2: ask('changes', fresh(ls), dry_run=True, atomic=len(ls) > 3 or r.random() < .5)
        if x < .55 and x > .1:
            more = {}
            for _ in range(2):
                sent = fresh(ls[:1], **more) + fresh(ls[1:]); out = ask('changes', sent, if_safe=True, key=f'k{next(ids)}', atomic=len(ls) > 1)
                if out[0].get('recorded'): [seq.update([v['switch']]) for v in out]; return put(real, sent)
                if not (more := {'expect': expecting(r, out[0])})['expect']: break
        out = report(r, ls)
        if len(ls) == 1 and x > .92:
            v = ask('undo', None, 'POST', switch=out[0]['switch'], seq=out[0]['seq'], attempt=r.getrandbits(60) + 1)[0]
            if v['result'] == 'refused': return bad('undo refused', v)
            ops = ask('history', switch=v['switch'], **{'from': v['position'], 'until': v['position']})[0]['ops']
            ops = [{**o, **({'dst': gen.pfx(*gen.parse(o['dst']))} if 'dst' in o else {})} for o in ops]; l = LINES[v['switch'], v['seq']] = {'switch': v['switch'], 'ops': ops}; seq[v['switch']] += 1; put(real, [l]); report(r, ls)
    todo = iter(steps)
    def client(r):
        while not calm.is_set():
            with turn:
                if not (ls := next(todo, None)): return
                own = {l['switch'] for l in ls}
                with lock: lock.wait_for(lambda: not own & busy); busy.update(own)
            try: play(r, ls)
            finally:
                with lock: busy.difference_update(own); lock.notify_all()
            time.sleep(r.random() * .1)
    removed = set(); turn = threading.Lock(); stalled, queues, sends = collections.Counter(), collections.defaultdict(list), []
    def flush():
        with lock:
            free = [n for n in g.sw if stalled[n] < time.time() and n not in removed]
            for n in free:
                if queues[n]: sends.append(aside(job, lambda ls: ask('changes', ls, sending=random.getrandbits(60) + 1), queues.pop(n)))
            return [{'switch': n, 'seq': seq[n], 'time_us': now()} for n in free]
    def reporter(gw):
        while not done.is_set(): rig.http('progress', flush(), gw, .5); time.sleep(.02)
    def switches(r):
        off = []
        for l in (l for ls in steps for l in ls):
            if calm.is_set() and not removed: break
            if A.removals and r.random() < (.2 if removed else .04):      # A switch goes, once its own reports are in, and comes back.
                if not removed:
                    x = r.choice(g.sw[1:]); stalled[x] = 0; flush()
                    while seq[x] and not any(c[0] == 'changes' and (c[2][-1]['switch'], c[2][-1]['seq']) == (x, seq[x]) for c in CALLS[::-1]): time.sleep(.02)
                    removed.add(x); es = [{'op': 'remove_switch', 'switch': x}]
                else: es = switch_back(net, x)
                time.sleep(.09); p = ask('edits', [{'edits': es}], attempt=r.getrandbits(60) + 1)[0]['position']; EDITS[p] = [{'edits': es}]; TRUE.append({'edits': es, 'position': p, 'time_us': now()})
                if es[0]['op'] == 'add_switch': removed.clear(); ask('progress', flush())
                time.sleep(.01)
            if l['switch'] in removed: continue
            if r.random() < A.mix:      # An untimed step may be dated 51 ms early (a known bug), so it keeps clear.
                time.sleep(.09)
                if r.random() < .3: set_intents(r); TRUE.append({'intents': len(SETS) - 1, 'time_us': now()})
                else: ls = [{'edits': an_edit(g, r, off)}]; p = ask('edits', ls, attempt=r.getrandbits(60) + 1)[0]['position']; EDITS[p] = ls; TRUE.append({**ls[0], 'position': p, 'time_us': now()})
                time.sleep(.01)
            with lock:
                if r.random() < A.stall: stalled[l['switch']] = time.time() + r.choice([.1, .3, 1])
                if r.random() < .4: l = {**l, 'expect': [{'kind': k, **({'match': {'dst': g.near(g.pick()[1])}} if r.random() < .4 else {})} for k in r.sample(['loop', 'black_hole', 'inconsistent', 'intent'], r.randint(1, 4))]}
                l = fresh([l], True, time_us=now())[0]; TRUE.append(l); queues[l['switch']].append(l)
            time.sleep(r.choice([.006, .01, .05]))
        time.sleep(1.2); [t.join() for t in list(sends)]
    def set_intents(r): ints = intents(g, r, r.choice([1, 3, 10, A.most]), f'i{len(SETS)}x') if r.random() < .85 else []; SETS.append(ints); ask('intents', ints, 'PUT', attempt=r.getrandbits(60) + 1, allow_empty=True)
    def admin(r):
        off = []
        while not calm.wait(r.random() * .8):
            if r.random() < .25: set_intents(r); continue
            was = list(off); ls = [{'edits': an_edit(g, r, off)}]; q = r.choice([{}, {}, {'if_safe': True}, {'dry_run': True}]); v = ask('edits', ls, attempt=r.getrandbits(60) + 1, **q)[0]
            if v['result'] == 'refused': bad('edit refused', ls, v)
            if v.get('recorded') is False: off[:] = was
            else: EDITS[v['position']] = ls
    def job(f, *a):
        try: f(*a)
        except Exception: done.is_set() or bad('stuck or failed', traceback.format_exc()[-500:])
    set_intents(r); R = lambda: random.Random(r.random())
    if A.truth: ask('progress', flush()); [aside(reporter, x) for x in rig.gws]; time.sleep(.3)
    ts = [aside(job, f, R()) for f in ([switches] if A.truth else [client] * 4 + [admin])]; end = time.time() + A.each; nap = lambda a, b: time.sleep(r.uniform(a, b))
    while time.time() < end:
        nap(.3, A.rest); f = r.choice(A.faults); L = rig.leader() or rig.logs[0]; EV.append((f, time.time(), top[0])); C['faults'] += 1
        if f in 'KTvg': n = {'v': r.choice(rig.vers), 'g': r.choice(rig.gws)}.get(f, L); rig.stop(n, signal.SIGTERM if f == 'T' else signal.SIGKILL); nap(0, .5); rig.start(n)
        elif f in 'PV': ns = [L] if f == 'P' else r.sample(rig.vers, 2); [rig.pause(n) for n in ns]; nap(.05, 1.5); [rig.resume(n) for n in ns]
        elif f == 'I': rig.cut([p for b in rig.names if b != L for p in ((L, b), (b, L))]); nap(.3, 1.5); rig.cut([])
        elif f == 'O': o = r.random() < .5; rig.cut([(L, b) if o else (b, L) for b in r.choice([rig.logs, rig.vers, rig.gws]) if b != L]); nap(.3, 1.5); rig.cut([])
        elif f in 'Am': ns = rig.names if f == 'A' else rig.vers; [rig.procs[n].kill() for n in ns]; [(rig.procs.pop(n).wait()) for n in ns]; [rig.start(n) for n in ns]
        elif f in 'ED':
            d = f'{rig.dir}/{L}'; rig.stop(L)
            if f == 'D': shutil.copytree(d, d + '.old'); rig.start(L); rig.whole(); nap(.3, 1); rig.stop(L)
            shutil.rmtree(d); f == 'D' and os.rename(d + '.old', d); rig.start(L)
        rig.whole(60) or bad('not whole', f)
    calm.set(); [t.join(100) for t in ts]
    try:
        for _ in range(120 * A.truth):
            if (st := rig.status()) and not st['suspicions'] and not st['late_reports']: break
            time.sleep(.5)
        time.sleep(1.5 * A.truth); ask('changes', fresh([{'switch': g.sw[0], 'ops': []}], True)); p = rig.run('watch', '--json', '--from', '0', '--until', str(top[0])); W = [json.loads(x) for x in p.stdout.splitlines()]
        import re; set_at = [int(x) for x in re.findall(r'replaced at position (\d+)', p.stderr)]; code, audit = rig.http('audit', timeout=15); rig.revive(); DIFFS, TRACES = [], []
        EXPORTS, SEARCHES = [], []
        for _ in range(A.diffs // 4):
            a = r.randint(1, top[0]); out = f'{rig.dir}/export{len(EXPORTS)}'; p = rig.run('export', '--at', str(a), '--out', out); p.returncode and bad('export failed', p.stderr)
            EXPORTS.append((a, json.load(open(out + '/network.json')), *[[json.loads(x) for x in open(f'{out}/{f}.jsonl')] if os.path.exists(f'{out}/{f}.jsonl') else [] for f in ('base', 'intents')]))
            q = {'prefix': g.near(g.pick()[1]), 'limit': 10000, **r.choice([{}, {}, {'exact': 'true'}])}; SEARCHES.append((q, rig.http('history?' + urllib.parse.urlencode(q))[1]))
        for _ in range(A.diffs):
            a = r.randint(1, top[0]); b = min(top[0], a + r.choice([1, 2, 10, 50, 1000])); vrf, p, _ = g.pick(); dst = g.near(p).split('/')[0]; only = r.choice([{}, {'dst': dst}, {'dst': p, 'vrf': vrf}]); dst = p.split('/')[0] if 'vrf' in only else dst
            hs = [{'vrf': vrf, 'dst': dst, 'src': '::' if ':' in dst else '0.0.0.0', 'proto': 0, 'sport': 0, 'dport': x, 'dscp': 0} for x in (0, r.choice(g.dports))]
            DIFFS.append((a, b, only, hs, *rig.http('diff?' + urllib.parse.urlencode({'from': a, 'to': b, **only}), [], timeout=10)))
            TRACES.append(rig.http('trace?' + urllib.parse.urlencode({'switch': r.choice(g.tors), 'position': a, **hs[1]})))
    finally: done.set(); logs = {n: open(f'{rig.dir}/{n}.log').read() for n in rig.names}; rig.close()
    if A.lie:      # Plants a false `safe`, a false witness and silence about late findings, to test the checker.
        alarms = [v for v in W if v.get('result') == 'unsafe']; alarms[0].update(result='safe', violations=[]); alarms[-1]['violations'][0]['paths'][0]['end'] = 'unlinked_port'; W = [v for v in W if not v.get('late')]
    if rig.deaths: bad('death', rig.deaths)
    for n, text in logs.items():
        C['replicas built again'] += text.count('is built again, to give up')
        for x in text.splitlines():
            if 'panic' in x or '"ERROR"' in x or '"error"' in x[:70]: bad('log', n, x)
    at, N = collections.defaultdict(list), collections.defaultdict(list); [at[v['position']].append(v) for v in W if 'result' in v]; name = lambda v: v['meta'] if isinstance(v.get('meta'), int) else (v['switch'], v['seq'])
    V = {name(v): v for v in W if v.get('switch') and 'result' in v}; P = {(v['switch'], v['seq']): v['position'] for v in V.values()}
    for n in W:
        if 'result' not in n: [N[p].append(n) for p in [P.get((n['switch'], n['seq']), n.get('edit'))] + [p for a, b in n.get('other_positions', []) for p in range(a, b + 1)]]
    if len(V) != sum(bool(v.get('switch')) and 'result' in v for v in W): bad('recorded twice')
    if len(set_at) != len(SETS) or {*at, *set_at} != set(range(1, top[0] + 1)): return bad('positions', set_at, len(SETS))
    asked = collections.defaultdict(list)
    for path, q, lines, out, floor, t0, t1 in CALLS:
        if path not in ('changes', 'edits', 'undo'): continue
        if any(v['result'] == 'refused' for v in out): why = next(v['reason'] for v in out if v['result'] == 'refused'); C['refused'] += 1; ('port' in why and len(q) > 1) or bad('refused', q, why); continue
        if out[0].get('recorded') is False:
            if out[0]['position'] < floor: bad('old cut', q, out[0])
            if path == 'changes' and any(l['meta'] in V for l in lines): bad('turned down, but recorded', q)
            asked[out[0]['position']].append([(lines, out[0])] if q.get('atomic') or path == 'edits' else [([l], v) for l, v in zip(lines, out)])
            if q.get('if_safe') and (out[0]['result'] == 'safe' or out[0].get('expected')): bad('safe, but turned down', out[0])
            continue
        for v in out:
            w = V.get(name(v)) if v['switch'] else at[v['position']][0]
            if not w or gist(w) != gist(v) or w['position'] != v['position'] or v['position'] <= floor: bad('answer differs from watch', q, gist(v), v['position'], w and (gist(w), w['position']), floor)
            if q.get('if_safe') and v['result'] != 'safe' and not v.get('expected'): bad('gate passed', v)
    T, topo, ints, segments = tables(base), copy.deepcopy(net), [], []; d = tempfile.mkdtemp()
    def edit(es):
        for e in es:
            if e['op'] == 'remove_switch': topo['links'] = [l for l in topo['links'] if e['switch'] not in l[::2]]
            if e['op'].endswith('switch'): continue
            ls, x = (topo['links'], e['link']) if 'link' in e else (topo['vrfs'], e['vrf']) if 'vrf' in e else (next(s for s in topo['switches'] if s['name'] == e['switch'])['edge_ports'], e['port'])
            ls.append(x) if e['op'][0] == 'a' else ls.remove(x)
        return [{**e, 'op': ('remove' if e['op'][0] == 'a' else 'add') + e['op'][e['op'].index('_'):]} for e in es[::-1]]
    spread = {i['id'] for ints in SETS for i in ints if i['must'] == 'spread'}; witnesses = lambda v: [w for w in v['violations'] if w.get('intent') not in spread][:6]
    def follow(v):
        for w in witnesses(v): C['witnesses'] += 1; Walker(topo).is_true(T, w) or bad('witness', v['position'], w)
    cuts = {}
    def do(ls): return [{'edits': edit(ls[0]['edits'])}] if 'edits' in ls[0] else put(T, ls)
    for p in range(1, top[0] + 1):
        if p in set_at: segments.append((copy.deepcopy(topo), as_base(T), SETS[set_at.index(p)], []))
        else: ls = EDITS.get(p) or [LINES[name(v)] for v in at[p]]; do(ls); segments[-1][3].append((ls, at[p][0])); follow(at[p][0])
        if any(p in x[:2] for x in DIFFS): cuts[p] = copy.deepcopy(T), Walker(copy.deepcopy(topo))
        for tries in asked[p]:
            back = []
            for ls, v in tries: segments[-1][3].append((ls, v)); back.append(do(ls)); follow(v)
            for ls in back[::-1]: do(ls); segments[-1][3].append((ls, None))
    if {n: t for n, t in T.items() if t} != {n: t for n, t in real.items() if t} and not A.truth: bad('tables differ')
    for (a, b, only, hs, status, out), (_, (trace,)) in zip(DIFFS, TRACES):
        (Ta, Wa), (Tb, Wb) = cuts[a], cuts[b]
        if 'paths' in trace: x = trace['paths'][0]['hops'][0]['switch']; C['traces'] += 1; Wa.is_true(Ta, {**trace, 'paths': trace['paths'][:20]}) and Wa.reaches(Ta, x, None, hs[1]) == any(y['end'] == 'delivered' for y in trace['paths']) or bad('trace', trace)
        if status != 200 or any(x.get('incomplete') for x in out): C['diffs incomplete'] += 1; status in (0, 200) or bad('diff failed', out); continue
        for x in out:
            for side, t, w in ('before', Ta, Wa), ('after', Tb, Wb): x.get(side) and not w.is_true(t, {'header': x['header'], 'paths': [x[side]]}) and bad('diff path', a, b, side, x)
        for h, (n, sw) in itertools.product(hs * (not A.removals), Wa.sw.items()):
            for port in [None] * (not sw['transit']) + [y for y in sw['edge_ports'][:2] if y != 'nowhere']:
                if (was := Wa.reaches(Ta, n, port, h)) != Wb.reaches(Tb, n, port, h): C['shifts'] += 1; any(x['reachability'] == ('lost' if was else 'gained') and (n in x['from'] or x['switches'] > len(x['from'])) for x in out) or bad('diff misses', a, b, only, n, port, h, was, len(out))
    for a, *files in EXPORTS:
        ps = list(itertools.takewhile(lambda p: p in at and p not in set_at, range(a + 1, a + 25))); again = offline(A.binary, d, *files, [EDITS.get(p) or [LINES[name(v)] for v in at[p]] for p in ps], (), 3) if ps else {}
        for i, x in again.items(): C['judged on an export'] += 1; 'unknown' in (x['result'], at[ps[i]][0]['result']) or A.truth or A.doubts or gist(x) == gist(at[ps[i]][0]) or bad('export', a, ps[i], gist(x), gist(at[ps[i]][0]))
    for q, out in SEARCHES:
        f, b, m = span(q['prefix']); meets = lambda x: x == (f, b, m) if 'exact' in q else x[0] == f and (x[1] ^ b) & x[2] & m == 0; got = {name(x) for x in out if 'result' in x}; C['searches'] += 1
        want = {k for k in V if any(meets(span(y)) for o in LINES[k]['ops'] if (y := o.get('dst') or o.get('match', {}).get('dst')))}
        if got != want and not any('next' in x for x in out): bad('search', q, len(want - got), len(got - want), [LINES[k]['ops'] for k in sorted(want ^ got, key=lambda k: len(str(LINES[k])))[:2]])
    for topo0, base0, ints, items in segments:
        right = offline(A.binary, d, topo0, base0, ints, [x[0] for x in items], ['--from-scratch'] * (not A.doubts), timeout=2 + len(items) / 40) if items else {}
        for i, (ls, v) in enumerate(items):
            if not v: continue
            if A.doubts and i in right and 'unmodelled' in (v.get('reason'), right[i].get('reason')):
                C[f"{v['result']} beside {right[i]['result']}"] += 1
                if v['result'] == 'safe' or v.get('expected'): bad('passed, though unmodelled', v['position'], v.get('recorded'), right[i].get('detail'), ls); shutil.copytree(d, f'{tempfile.gettempdir()}/bad-{seed}-{i}', dirs_exist_ok=True) if len(wrong) < 3 else 0
                continue
            if i not in right or right[i]['result'] == 'unknown': C['not compared'] += 1; continue
            C[v['result'] + ' ' + v.get('reason', '') + 'expected' * bool(v.get('expected'))] += 1; C['intent alarms'] += sum(w['kind'] == 'intent' for w in v['violations'])
            if v.get('reason') == 'too_complex': continue
            if kinds(v) | kinds(v, 'suspected') != kinds(right[i]) and not A.doubts or not A.truth and not (A.doubts and (v.get('suspected') or right[i].get('suspected'))) and gist(v) != gist(right[i]): bad('verdict', v['position'], v.get('recorded'), gist(v), kinds(v, 'suspected'), gist(right[i]), ls); shutil.copytree(d, f'{tempfile.gettempdir()}/bad-{seed}-{i}', dirs_exist_ok=True) if len(wrong) < 3 else 0
    if A.truth:
        last = topo; topo, S, right, parts = copy.deepcopy(net), [(tables(base), Walker(net))], {}, [(net, base, SETS[0], 0, [])]
        for i, l in enumerate(TRUE):
            t, walker = S[-1]
            if 'intents' in l: parts.append((copy.deepcopy(topo), as_base(t), SETS[l['intents']], i + 1, []))
            else: parts[-1][4].append([l])
            if 'edits' in l: edit(l['edits']); walker = Walker(copy.deepcopy(topo))
            if 'switch' in l: t = collections.defaultdict(dict, {**t, l['switch']: dict(t[l['switch']])}); put(t, [l])
            S.append((t, walker))
        for *x, first, ls in parts: right.update({first + i: v for i, v in offline(A.binary, d, *x, ls, timeout=2 + len(ls) / 40).items()} if ls else {})
        for i, l in enumerate(TRUE):
            if 'intents' in l: continue
            v = at[l['position']][0] if 'edits' in l else V[l['meta']]; ns = N[v['position']]
            for n in [v] + ns:
                for w in witnesses(n): any(S[j][1].is_true(S[j][0], w) for j in sorted(range(len(S)), key=lambda j: abs(j - i - 1))) or bad('phantom', i, n.get('late'), w)
            if i not in right or right[i]['result'] == 'unknown': continue
            told = set().union(*map(kinds, [v] + ns)); want = kinds(right[i]); excused = any(n.get('unchecked') or n.get('expired') for n in ns + [v]); C['true faults'] += len(want); C['late'] += any(n.get('late') for n in ns); C['unchecked'] += excused
            story = i, v['switch'], v['seq'], v['position'], gist(v), kinds(v, 'suspected'), [(n.get('withdrawn'), kinds(n), n.get('unchecked')) for n in ns]
            if want - told and not excused and v.get('reason') != 'too_complex': bad('missed in true order', want - told, *story)
            if want and not right[i].get('expected') and not excused and want <= told and all(n.get('expected') for n in [v] + ns if n['violations']): bad('told only as expected', *story)
            if told - want: C['alarm of another change'] += 1
            if v.get('reason') in ('stale', 'clock') and not ns: bad('open suspicion', *story)
        topo = last
    if code == 200 and not any(x.get('incomplete') for x in audit):
        for f, x in ('o-net', [topo]), ('o-base', as_base(T)), ('o-intents', ints): open(f'{d}/{f}', 'w').write(jl(x))
        try:
            right = [json.loads(x) for x in rig.run('--json', 'audit', '--from-scratch', '--network', d + '/o-net', '--base', d + '/o-base', *['--intents', d + '/o-intents'] * bool(ints), timeout=8).stdout.splitlines()]; C['audits'] += 1
            if (a := kinds({'violations': audit})) != (b := kinds({'violations': right})): bad('audit', a - b, b - a); shutil.copytree(d, f'{tempfile.gettempdir()}/bad-{seed}-audit', dirs_exist_ok=True)
        except subprocess.TimeoutExpired: pass
    if wrong: pickle.dump(dict(net=net, base=base, W=W, calls=CALLS, diffs=DIFFS, cuts=cuts, ev=EV, sets=SETS, true=TRUE, lines=LINES, logs=logs, cfg=rig.cfg), open(f'{tempfile.gettempdir()}/rich-{seed}.pickle', 'wb'))
    shutil.rmtree(d); C['cases'] += 1; C['positions'] += top[0]
seed, end = A.seed, time.time() + A.seconds
while seed == A.seed or time.time() < end:
    try: case(seed)
    except Exception: C['BAD harness'] += 1; print('HARNESS', seed, traceback.format_exc()[-700:], flush=True)
    seed += 1
print('END', seed, dict(C), flush=True); sys.exit(any('BAD' in k for k in C))
