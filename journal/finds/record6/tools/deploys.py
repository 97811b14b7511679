#!/usr/bin/env python3
"""deploys.py BINARY SEED SECONDS LOGS FAULTS [ROLLBACKS]: controllers gate, wait, install, confirm, fail and roll back, while links are cut and nodes fail.
No real loop may come that no recorded cut has (K1), each verdict must be that of its cut, and at the end the record must equal the switches."""
import collections, itertools, random, threading, urllib.parse, traceback, pickle
from rig import *
enter_namespace(); SEED, SECS, LOGS, FAULTS = int(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]), sys.argv[5]; ROLL = float((sys.argv[6:] or [.15])[0]); SW = 'abcd'
rig = Rig(sys.argv[1], {'switches': [{'name': n, 'edge_ports': ['h']} for n in SW], 'links': [[a, b, b, a] for a, b in itertools.combinations(SW, 2)]}, LOGS, 2, 2, threads=1, tail='[log]\nsnapshot_after_kib = 256\n'); rig.cut([]); [rig.stop(n) for n in rig.names]; [rig.start(n) for n in rig.names]
rig.load([{'switch': n, 'ops': [{'op': 'set_route', 'dst': '0.0.0.0/0', 'action': 'deliver'}]} for n in SW])
lock, calm, ids, LOG, C, T0 = threading.Lock(), threading.Event(), itertools.count(1), [], collections.Counter(), time.time(); real = collections.defaultdict(dict); made = []
def log(*a): LOG.append((round(time.time() - T0, 3), *a))
def ask(path, lines=None, method=None, **q):
    url = path + '?' + urllib.parse.urlencode({k: str(v).lower() for k, v in q.items()}); t = time.time(); wait = 1.5
    while time.time() < t + 120:
        code, out = rig.http(url, lines, random.choice(rig.gws), wait, method)
        if code == 200: return out
        if code not in (0, 503): raise Exception((url, out))
        time.sleep(.05); wait = min(wait * 1.5, 10)
    raise Exception('stuck ' + url)
def cycles(nh):
    out = set()
    for s in nh:
        seen = [s]
        while (s := nh[s]) in nh and s not in seen: seen.append(s)
        if s in nh: out |= {frozenset((x, nh[x]) for x in seen[seen.index(s):])}
    return out
def apply(t, sw, ops):
    for o in ops: t[o['dst']].pop(sw, 0) if o['op'] == 'delete_route' else t[o['dst']].update({sw: o['action']['ports'][0]})
def install(it, ops):
    with lock:
        before = {o['dst']: cycles(real[o['dst']]) for o in ops}; apply(real, it['switch'], ops); log('install', it['switch'], it['seq']); C['installs'] += 1
        made.extend((d, c, it) for d in before for c in cycles(real[d]) - before[d])
def undo(r, it, sure, depth=0, inverse=None):
    log('undo..', it['switch'], it['seq'], sure); v = ask('undo', None, 'POST', **it, attempt=r.getrandbits(60) + 1, not_installed=sure)[0]
    if inverse and 'install the inverse and confirm it' in v.get('reason', ''): C['inverse installed unjudged'] += 1; install(it, inverse); return ask('confirm', [it])      # as the refusal says
    if v['result'] == 'refused': C['undo refused'] += 1; return log('refused', it['switch'], it['seq'], v)
    inv = {'switch': v['switch'], 'seq': v['seq']}; log('undone', it['switch'], it['seq'], v['seq']); ops = ask('history', switch=v['switch'], **{'from': v['position'], 'until': v['position']})[0]['ops']; nap(r)
    w = ask('wait', [inv])[0]; log('wait', inv['switch'], inv['seq'], w['install'], w.get('detail')); C['inverse ' + w['install']] += 1
    if w['install'] == 'clear': nap(r); install(inv, ops); ask('confirm', [inv])
    elif w['install'] == 'gate_again' and depth < 3: undo(r, inv, True, depth + 1, ops)
nap = lambda r: time.sleep(r.choice([0, 0, .003, .02, .06]))
def controller(r):
    try:
        while not calm.is_set():
            n = next(ids); ds = {f'10.0.{(e := n // 14 + r.randrange(2)) // 256}.{e % 256}/32' for _ in range(r.choice([1, 1, 1, 2]))}; sw = r.choice(SW)
            ops = [{'op': 'set_route', 'dst': d, 'action': {'ports': [r.choice([x for x in SW + SW + 'h' if x != sw])]}} for d in ds]
            v = ask('changes', [{'switch': sw, 'ops': ops}], if_safe=True, key=f'k{n}')[0]; C['gate ' + v['result'] + ' ' + v.get('reason', '')[:10]] += 1
            if v['result'] == 'refused' and 'recorded as' in v['reason']: v = {'recorded': True, 'seq': int(v['reason'].split('seq ')[1].split(',')[0]), 'dead': True}
            if not v.get('recorded'): continue
            it = {'switch': sw, 'seq': v['seq']}; log('gated', sw, v['seq'])
            if v.get('dead'): undo(r, it, True); continue
            nap(r); w = ask('wait', [it])[0]; log('wait', sw, it['seq'], w['install'], w.get('detail')); C[w['install']] += 1; x = r.random(); nap(r)
            if w['install'] != 'clear': undo(r, it, r.random() < .5); time.sleep(r.random() * .1)
            elif x < .1: undo(r, it, r.random() < .7)
            else:
                install(it, ops)
                if x < .1 + ROLL / 2: undo(r, it, False); continue
                ask('confirm', [it]); log('confirmed', sw, it['seq'])
                if x < .1 + ROLL * 1.5: nap(r); undo(r, it, False)
    except Exception: C['HARNESS'] += 1; traceback.print_exc()
r = random.Random(SEED); ts = [threading.Thread(target=controller, args=(random.Random(r.random()),), daemon=True) for _ in range(5)]; [t.start() for t in ts]; rest = lambda a, b: time.sleep(r.uniform(a, b))
while time.time() < T0 + SECS:
    rest(.2, 1.5); f = r.choice(FAULTS); L = rig.leader() or rig.logs[0]; log('fault', f)
    if f in 'KT': rig.stop(L, signal.SIGKILL if f == 'K' else signal.SIGTERM); rest(0, .3); rig.start(L)
    elif f in 'PG': n = L if f == 'P' else r.choice(rig.gws); rig.pause(n); rest(.2, 2.5); rig.resume(n)
    elif f == 'O': o = r.random() < .5; rig.cut([(L, b) if o else (b, L) for b in r.choice([rig.logs, rig.logs, rig.vers, rig.gws]) if b != L]); rest(.3, 2); rig.cut([])
    elif f == 'S': side = [L, r.choice(rig.gws), r.choice(rig.vers)]; rig.cut([p for a in side for b in rig.names if b not in side for p in ((a, b), (b, a))]); rest(.3, 2.5); rig.cut([])
    elif f == 'A': [rig.stop(n) for n in rig.names]; [rig.start(n) for n in rig.names]
    rig.whole(60)
calm.set(); [t.join(130) for t in ts]; H, q = [], {}
while True:
    page = ask('history', limit=5000, **q); H += [x for x in page if 'next' not in x]
    if not page or 'next' not in page[-1]: break
    q = {'cursor': page[-1]['next']}
rec, shown, st = collections.defaultdict(dict), collections.defaultdict(set), rig.status(); H.reverse()
for x in H:
    before = {o['dst']: cycles(rec[o['dst']]) for o in x['ops']}; apply(rec, x['switch'], x['ops']); new = [c for d in before for c in cycles(rec[d]) - before[d]]
    for d in before: shown[d] |= cycles(rec[d])
    if new and (x['result'] != 'unsafe' or 'meta' not in x): print('BAD verdict', x)
def story(d):
    mine = {(x['switch'], x['seq']): x for x in H if any(o['dst'] == d for o in x['ops'])}; mine.update({(x['switch'], x['seq']): x for x in H if (x['switch'], x.get('meta', {}).get('undoes')) in mine}); ev = [e for e in LOG if e[2:4] in mine]
    with open(f'story-{SEED}.txt', 'a') as f:
        print('=====', d, 'record', rec[d], 'real', real[d], file=f); [print(x['position'], k, [(o['dst'][5:], o.get('action', {}).get('ports')) for o in x['ops']], x.get('meta', ''), x['result'], file=f) for k, x in mine.items()]
        [print('  ', *e, file=f) for e in LOG if e in ev or e[1] == 'fault' and ev[0][0] - 2 < e[0] < ev[-1][0]]
for d, c, it in made:
    C['real loops'] += 1
    if c not in shown[d]: C['BAD unshown loop'] += 1; print('BAD unshown', d, sorted(c), it); story(d)
for d in {*rec, *real}:
    if rec[d] != real[d]: C['BAD differs'] += 1; print('BAD differs', d); story(d)
print(SEED, len(H), 'positions', dict(C), st['blind_spots'], st.get('overdue'), rig.deaths)
