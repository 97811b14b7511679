#!/usr/bin/env python3
"""brief.py BINARY DIR [options]: triangles of switches play short episodes of brief loops, each on a prefix of its own and with one hazard of
reporting, while nodes fail. bcheck.py DIR holds the record against the true states, and history against watch."""
import argparse, collections, itertools, pickle, random, threading, urllib.parse, traceback
from rig import *
HAZ = 'none stall stall2 lose lose_reuse malformed malformed_resync ahead reverse vouch retire atomic signoff resync deadline clash'.split()
ap = argparse.ArgumentParser(); ap.add_argument('binary'); ap.add_argument('folder')
for k, v in dict(seed=1, seconds=60, logs=3, groups=9, haz=','.join(HAZ), faults='K,P,I,v,V,g,G,A,T,O', admin=0.0, rest=4.0, enc='route,route,filter,group', rewind=60, replicas=2, untimed=3, agents=0, measured=0.0, outage=1.0, margin=.08, tail='').items(): ap.add_argument('--' + k, type=type(v), default=v)
A = ap.parse_args(); enter_namespace(); shutil.rmtree(A.folder, ignore_errors=True)
G = [[f'{x}{g}' for x in 'abc'] for g in range(A.groups)]
NET = {'switches': [{'name': n, 'edge_ports': ['h']} for g in G for n in g] + [{'name': 'z', 'transit': True}], 'links': [[a, b, b, a] for g in G for a, b in itertools.combinations(g, 2)]}
rig = Rig(A.binary, NET, A.logs, 3, 2, top=f'shards = 3\nreplicas = {A.replicas}\n', tail=f'[time]\nrewind_s = {A.rewind}\n[log]\nsnapshot_after_kib = 256\n' + A.tail, folder=A.folder, threads=1); rig.cut([]); [rig.stop(n) for n in rig.names]; [rig.start(n) for n in rig.names]
BASE = [{'op': 'set_route', 'dst': '0.0.0.0/0', 'action': 'deliver'}]
rig.load([{'switch': n, 'ops': BASE} for g in G for n in g] + [{'switch': 'z', 'ops': [{'op': 'set_route', 'dst': f'{t}.0.{i // 200}.{i % 200}', 'action': 'deny'} for i in range(1000)]} for t in (11, 61, 111)])
lock, calm, done, ids, CALLS, EPS, EV = threading.Lock(), threading.Event(), threading.Event(), itertools.count(1), [], [], []
now = lambda: int(time.time() * 1e6); T0 = now()
KIND = {n: 'timed' if n[0] != 'c' or not A.untimed or i % A.untimed else ['untimed', 'gated'][i // A.untimed % 2] for i, g in enumerate(G) for n in g}
if A.agents: KIND = {n: 'agent' if n[0] == 'c' else 'timed' for n in KIND}
installed = collections.Counter(); MEASURED = {n for n in KIND if random.random() < A.measured}
seq, quiet = collections.Counter(), set()
def aside(f, *a, **k): t = threading.Thread(target=f, args=a, kwargs=k, daemon=True); t.start(); return t
def ask(path, lines=None, method=None, **q):
    url = path + '?' + urllib.parse.urlencode({k: str(v).lower() if isinstance(v, bool) else v for k, v in q.items()}); t0 = now(); wait = 2
    while now() < t0 + 200e6:
        code, out = rig.http(url, lines, random.choice(rig.gws), wait, method)
        if code not in (0, 503): CALLS.append((path, q, lines, code, out, t0, now())); return out
        time.sleep(.05); wait = min(wait * 1.3, 15)
    EV.append(('STUCK', now(), url, lines)); raise SystemExit
send = lambda lines, **q: ask('changes', lines, sending=random.getrandbits(60) + 1, **q)
def marks(only=None, **more):
    with lock: return [{'switch': n, 'time_us': now(), 'seq': seq[n], 'is_measured': n in MEASURED, **({'installed': installed[n], 'is_quiet': True} if KIND[n] == 'agent' else {}), **more} for n in only or KIND if KIND[n] in ('timed', 'agent') and (only or n not in quiet)]
def reporter(g):
    c = None
    while not done.is_set():
        try: c = c or rig.conn(g, .5); c.request('POST', '/v1/progress', jl(marks())); c.getresponse().read()
        except (OSError, http.client.HTTPException): c = None
        time.sleep(.02)
def episode(r, sws):
    e = next(ids); dst = f'{r.choice([10, 60, 110])}.{e // 256}.{e % 256}.0/24'; haz = r.choice(A.haz.split(',')); timed = [n for n in sws if KIND[n] == 'timed']; v = r.choice(timed)
    enc = {n: 'route' if A.agents else r.choice(A.enc.split(',')) for n in sws}; pend = []; nh = dict.fromkeys(sws); E = dict(id=e, dst=dst, haz=haz, v=v, sws=sws, steps=[], t0=now(), enc=enc, extra=[]); EPS.append(E); busy = []
    def ops(n, to, fresh):
        if not to: return [{'op': 'delete_filter', 'id': 'f'}] if enc[n] == 'filter' else [{'op': 'delete_route', 'dst': dst}]
        if enc[n] == 'filter': return [{'op': 'set_filter', 'id': 'f', 'priority': 1, 'match': {'dst': dst}, 'action': {'ports': [to]}}]
        if enc[n] == 'group': return [{'op': 'set_group', 'id': 'g', 'ports': [to]}] + [{'op': 'set_route', 'dst': dst, 'action': {'group': 'g'}}] * fresh
        return [{'op': 'set_route', 'dst': dst, 'action': {'ports': [to]}}]
    whole = lambda n: [{'op': 'clear'}] + BASE + (ops(n, nh[n], True) if nh[n] else [])
    N = r.randint(4, 9); first = r.randrange(N); last = r.randint(first + 1, N + 3); victims = {v, r.choice(timed)} if haz == 'stall2' else {v}; held = []; state = 'before'; prev = None
    def release():
        time.sleep(A.rewind + r.uniform(-1, 2) if haz == 'old' else r.choice([0, .02, .1, .3, 1.2]))
        if haz in ('vouch', 'retire'):
            E['trust_us'] = now(); rig.run('switch', haz, *['--for', '1h'] * (haz == 'vouch'), '--reason', 'test', v); time.sleep(r.choice([0, .1, .6]))
        if haz in ('lose', 'lose_reuse', 'malformed_resync', 'clash') and (held or haz != 'lose_reuse'):
            if haz == 'lose_reuse': [b.join() for b in busy]
            with lock: seq[v] = held[0]['seq'] if haz == 'lose_reuse' else seq[v] + 1; l = {'switch': v, 'seq': seq[v], 'resync': True, 'ops': whole(v), 'time_us': now(), 'meta': e}
            E['extra'].append(l); E['lost'] = [x['time_us'] for x in held]; t = aside(send, [l]); busy.append(t); haz == 'lose_reuse' and t.join()
        elif haz == 'atomic' and held: [b.join() for b in busy]; send(held, atomic=True)
        elif haz == 'reverse':
            for l in held[::-1]: busy.append(aside(send, [l])); time.sleep(r.choice([0, .03, .1]))
        elif haz == 'signoff':
            m = marks([v], sign_off=True); ask('progress', m); time.sleep(r.choice([0, .1, .4])); held and send(held); time.sleep(r.choice([0, .2])); ask('progress', marks([v])); time.sleep(.1)
        elif held:
            if haz == 'malformed': [b.join(30) for b in E.get('bad', [])]; E.pop('bad', 0)
            if haz == 'deadline': send(held, deadline_ms=1)
            for n in victims:
                if own := [l for l in held if l['switch'] == n]: busy.append(aside(send, own)); time.sleep(r.choice([0, 0, .2]))
        with lock: quiet.difference_update(victims)
        if haz in ('vouch', 'retire'):
            [b.join() for b in busy]; ask('progress', marks([v]))
            if haz == 'vouch': rig.run('switch', 'unvouch', v)
            time.sleep(.1)
        E['released_us'] = now()
    def install():
        l, to, since = pend.pop()
        with lock: t = now(); installed[l['switch']] = l['seq']
        nh[l['switch']] = to; E['steps'].append(((t, t), l, dict(nh))); E.setdefault('pending', []).append((since, t)); time.sleep(r.choice([.007, .03, .15]))
    for i in range(N + 3):
        if pend and (i >= N or r.random() < .3): install()
        if i == first and haz != 'none':
            state = 'in'
            with lock: quiet.update(victims if haz not in ('ahead', 'malformed', 'reverse', 'malformed_resync', 'clash') or r.random() < .3 and haz != 'ahead' else ())
        if i == last and state == 'in': release(); state = 'after'
        if i < N: n = r.choice(sws); to = r.choice([x for x in sws + sws + ['h', None] if x not in (n, nh[n])])
        elif left := [n for n in sws if nh[n]]: n, to = r.choice(left), None
        else: break
        l = {'switch': n, 'ops': ops(n, to, not nh[n]), 'meta': e}
        if KIND[n] == 'timed':
            if prev and prev['switch'] != n and r.random() < .1 and haz in ('none', 'stall', 'stall2', 'ahead'): l['after'] = {prev['switch']: prev['seq']}
            nh[n] = to
            if haz == 'resync' and n == v and r.random() < .6: l.update(ops=whole(n), resync=True)
            with lock: seq[n] += 1; l.update(seq=seq[n], time_us=now())
            span = l['time_us'], l['time_us']
            if state == 'in' and n in victims:
                if haz.startswith('malformed'): E.setdefault('bad', []).append(aside(send, [{**l, 'ops': [{'op': 'nonsense'}]}])) if not held else 0
                if haz == 'clash' and not held and l['seq'] > 1: [b.join() for b in busy]; send([{**l, 'seq': l['seq'] - 1, 'ops': l['ops'] * 3}])
                held.append(l)
            else: busy.append(aside(send, [l]))
        elif KIND[n] == 'agent':
            if pend: install(); continue
            time.sleep(A.margin); out = send([l], if_safe=True, attempt=next(ids))[0]
            if not out.get('recorded'): E.setdefault('down', []).append((0, 0, l, {**out, 'result': 'down'}, {}, to)); continue
            seq[n] = l['seq'] = out['seq']; pend.append((l, to, now())); time.sleep(.01); continue
        else:
            time.sleep(A.margin); t = now(); gated = KIND[n] == 'gated' and to; l['seq'] = seq[n] + 1
            out = send([l], **({'if_safe': True, 'attempt': next(ids)} if gated else {}))[0]
            if out.get('recorded') is False: E.setdefault('down', []).append((t, now(), l, out, dict(nh), to)); continue
            seq[n] += 1; nh[n] = to; span = t, now()
            if gated: E.setdefault('passed', []).append(l); ask('confirm', [{'switch': n, 'seq': seq[n]}])
        E['steps'].append((span, l, dict(nh))); prev = l; time.sleep(r.choice([.007, .007, .02, .06, .13]))
    if pend: install()
    if state == 'in': release()
    [b.join() for b in busy + E.pop('bad', [])]; E['t1'] = now(); time.sleep(.15)
def player(r, sws):
    try:
        while not calm.is_set(): episode(r, sws)
    except Exception: EV.append(('HARNESS', now(), traceback.format_exc()))
def admin(r):
    on = False
    while A.admin and not calm.wait(r.expovariate(A.admin)):
        if r.random() < .6: on = not on; ask('edits', [{'edits': [{'op': 'add_edge_port' if on else 'remove_edge_port', 'switch': 'z', 'port': 'x'}]}], attempt=next(ids)) if 0 else ask('edits', [{'edits': [{'op': 'add_vrf' if on else 'remove_vrf', 'vrf': 'red'}], 'expect': [{'kind': 'black_hole'}]}], attempt=next(ids))
        else: ask('intents', [{'id': f'i{next(ids)}', 'must': 'reach', 'from': [{'switch': 'a0'}], 'match': {'dst': '200.0.0.0/8'}}], 'PUT', attempt=next(ids))
watch = rig.spawn('watch', '--json', '--from', '0', stdout=open(rig.dir + '/watch.out', 'w'), stderr=subprocess.DEVNULL)
for n in [n for n in KIND if KIND[n] == 'agent']: seq[n] = installed[n] = 1; send([{'switch': n, 'seq': 1, 'resync': True, 'time_us': now(), 'ops': [{'op': 'clear'}, {'op': 'set_interfaces', 'interfaces': []}] + BASE}])
if A.agents: rig.run('switch', 'agentless', '--reason', 'x', 'z')
ask('progress', marks()); [aside(reporter, g) for g in rig.gws]; time.sleep(.5); r = random.Random(A.seed)
ts = [aside(player, random.Random(r.random()), g) for g in G] + [aside(admin, random.Random(r.random()))]; end = time.time() + A.seconds; nap = lambda a, b: time.sleep(r.uniform(a, b))
while time.time() < end:
    nap(.3, A.rest); f = r.choice(A.faults.split(',')); L = rig.leader() or rig.logs[0]; EV.append((f, now(), L))
    if f in ('K', 'T', 'v', 'g'): n = {'v': r.choice(rig.vers), 'g': r.choice(rig.gws)}.get(f, L); rig.stop(n, signal.SIGTERM if f == 'T' else signal.SIGKILL); nap(0, 1); rig.start(n)
    elif f in ('P', 'V', 'G'): ns = {'P': [L], 'V': r.sample(rig.vers, r.randint(2, 3)), 'G': [r.choice(rig.gws)]}[f]; [rig.pause(n) for n in ns]; nap(.05, 2 * A.outage); [rig.resume(n) for n in ns]
    elif f == 'I': rig.cut([p for b in rig.names if b != L for p in ((L, b), (b, L))]); nap(.3, 2); rig.cut([])
    elif f == 'O': o = r.random() < .5; rig.cut([(L, b) if o else (b, L) for b in r.choice([rig.logs, rig.vers, rig.gws]) if b != L]); nap(.3, 3); rig.cut([])
    elif f in ('A', 'L', 'W'): ns = {'A': rig.names, 'L': rig.logs, 'W': rig.vers}[f]; [rig.stop(n) for n in ns]; nap(0, A.outage); [rig.start(n) for n in ns]
    rig.whole(60) or EV.append(('STUCK', now(), 'not whole'))
calm.set(); [t.join(210) for t in ts]; time.sleep(2)
for _ in range(2 * A.rewind + 40):
    if (st := rig.status()) and not st['suspicions'] and not st['late_reports']: break
    time.sleep(.5)
time.sleep(1.5); F = dict(status=st, searches=[])
def search(**q):
    out, c = [], {}
    while True:
        page = ask('history', **q, **c); CALLS.pop(); out += [x for x in page if 'next' not in x]
        if not page or 'next' not in page[-1]: return F['searches'].append((q, out))
        c = {'cursor': page[-1]['next']}
for rnd in range(2):
    search(limit=r.choice([700, 10000])); [search(result=x, limit=r.choice([97, 10000])) for x in ('safe', 'unsafe', 'unknown', 'unsafe,unknown', 'safe,unknown')]
    for _ in range(15): a = r.randint(0, st['position']); search(**{k: v for k, v in dict(switch=r.choice(list(KIND)), result=r.choice(['safe', 'unsafe', 'unknown']), prefix=r.choice([r.choice(EPS)['dst'], '60.0.0.0/8'])).items() if r.random() < .6}, **{'from': a, 'until': a + r.choice([0, 30, 1000])}, limit=r.choice([5, 100]))
    if not rnd: [rig.stop(n) for n in rig.logs]; [rig.start(n) for n in rig.logs]; rig.whole(); time.sleep(2)
send([{'switch': 'z', 'seq': 1, 'ops': []}]); top = ask('cut')[0]['position']; F['watch'] = rig.run('watch', '--json', '--from', '0', '--until', str(top)).stdout; time.sleep(.5); done.set(); rig.revive(); rig.close()
pickle.dump(dict(args=vars(A), t0=T0, calls=CALLS, eps=EPS, ev=EV, final=F, kind=KIND, deaths=rig.deaths), open(rig.dir + '/record.pickle', 'wb')); os._exit(0)
