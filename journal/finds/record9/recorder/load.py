#!/usr/bin/env python3
"""load.py BINARY FOLDER [options]: runs mixed clients and faults against a cluster, and leaves the record in FOLDER for check.py."""
import argparse, collections, datetime, http.client, itertools, json, os, pickle, random, shutil, signal, subprocess, sys, threading, time, traceback, urllib.parse
from rig import *
FAULTS = 'kill_leader term_leader pause_leader isolate_leader one_way split kill_any pause_any isolate_any pause_gateway kill_gateway kill_verifiers pause_verifiers empty_disk old_disk all_at_once churn move replace backup bad_disk_and_laggard lossy resets stutter kill_one_verifier'.split()
LONG = ['long_outage', 'long_laggard', 'long_no_verifiers']
ap = argparse.ArgumentParser(); ap.add_argument('binary'); ap.add_argument('folder')
for name, default in dict(seed=1, seconds=60, logs=3, shards=4, replicas=2, ballast=20000, flood=0, pace=1.0, retention=0, held=0, python='', long=1.0, cli=.04, gates=0, rewrites=0.0, leaves=0, deploy=0, slow=0, rewind=0, faults=','.join(FAULTS), without='').items(): ap.add_argument('--' + name, type=type(default), default=default)
for name in ('tls', 'timed', 'truth'): ap.add_argument('--' + name, action='store_true')
A = ap.parse_args(); os.environ.update(REWRITES=str(A.rewrites), MORE_LEAVES=str(A.leaves)); A.timed |= A.truth
from world import *
enter_namespace(); shutil.rmtree(A.folder, ignore_errors=True)
tail = '[time]\nrewind_s = %d\n' % (A.rewind or (3 if A.retention else 60))
if A.retention: tail += f'[retention]\nchanges = 1000\nhours = 0\nmax_mib = {A.retention}\n[log]\nsnapshot_after_kib = 512\n'
elif A.seed % 2: tail += '[log]\nsnapshot_after_kib = 2048\n'
rig = Rig(A.binary, NETWORK, A.logs, 4, 3, A.tls, f'replicas = {A.replicas}\n' + (f'shards = {A.shards}\n' if A.shards else '') + (f'held_changes = {A.held}\n' if A.held else ''), tail, A.folder) 
rig.cut([])
for n in rig.names: rig.stop(n)      # so that every connection is marked
for n in rig.names: rig.start(n)
R0 = random.Random(A.seed)
ballast = lambda r, g: f'10.{2*g+1}.{r.randrange(256)}.{r.randrange(256)}/32'
rig.load([{'switch': n, 'ops': base_ops(n)} for n in LEAVES + MORE + SPINES + ['b']] + [{'switch': FLOOD[i % 4], 'ops': [route(R0.choice(['default', 'blue']), ballast(R0, R0.randrange(6)), 'deny') for _ in range(100)]} for i in range(A.ballast // 100)])
CALLS, LINES, EVENTS, ADMIN, ids = [], {}, [], [], itertools.count(1)
known, sent, top = collections.defaultdict(int), collections.defaultdict(int), [0]
T0 = time.time(); END = T0 + A.seconds; hard = [END + 400]; calm = threading.Event()
going = lambda: not calm.is_set()
pool = {g: [] for g in rig.gws}
def note(*what): EVENTS.append((time.time(), *what)); print(f'{time.time()-T0:6.1f}', *what, flush=True)
def learn(kind, answers):
    for v in answers if kind in ('plain', 'gated', 'keyed', 'edit', 'undo') else ():
        if v.get('position') and v.get('recorded') is not False and v.get('reason') not in ('held', 'deadline'):
            top[0] = max(top[0], v['position'])
            if v.get('switch') and v.get('seq'): known[v['switch']] = max(known[v['switch']], v['seq'])
def call(r, kind, path, q=None, lines=None, method=None, tries=10**4, patience=0):
    """Asks until some gateway answers. A try that is given up on stays open, so a paused gateway delivers it late, and its answer is recorded too."""
    q = q or {}; url = f'/v1/{path}?' + urllib.parse.urlencode({k: json.dumps(v) if isinstance(v, bool) else v for k, v in q.items()})
    body, got, wake, first = None if lines is None else jl(lines), [], threading.Event(), time.time()
    def attempt(g):
        rec = dict(kind=kind, q=q, lines=lines, gw=g, t0=time.time(), first=first, status=0, ans=[])
        try:
            try: c = pool[g].pop()
            except IndexError: c = rig.conn(g, 150)
            c.request(method or ('GET' if body is None else 'POST'), url, body); resp = c.getresponse(); data = resp.read()
            rec.update(status=resp.status, ans=[json.loads(x) for x in data.splitlines() if x]); pool[g].append(c)
        except (OSError, http.client.HTTPException) as e: rec['error'] = repr(e); pool[g].clear()
        rec['t1'] = time.time(); CALLS.append(rec)
        if rec['status'] == 200: learn(kind, rec['ans'])
        if rec['status'] not in (0, 503): got.append(rec)
        wake.set()
    patience = patience or r.choice([.3, 1, 3])
    for _ in range(tries):
        if time.time() > hard[0]: break
        wake.clear(); threading.Thread(target=attempt, args=(r.choice(rig.gws),), daemon=True).start()
        if wake.wait(patience) and not got: time.sleep(.05)
        if got: return got[0]
        patience = min(patience * 1.5, 8)
    if tries > 100: note('STUCK', kind, url, body and body[:300]); raise SystemExit
    return dict(status=0, ans=[])
def command(kind, q, lines):
    """The same through `hopcheck submit`, which uses gRPC and fails over by itself."""
    flags = [f for k, v in q.items() if k in ('if_safe', 'atomic', 'dry_run', 'key') for f in ['--' + k.replace('_', '-')] + [v] * (k == 'key')]
    t0 = time.time()
    try: p = rig.run('submit', '--json', *flags, '-', input=jl(lines), timeout=max(1, hard[0] - t0))
    except subprocess.TimeoutExpired: note('STUCK', 'submit', flags, jl(lines)[:300]); raise SystemExit
    rec = dict(kind=kind, q=q, lines=lines, gw='cli', t0=t0, first=t0, t1=time.time(), status=200, ans=[json.loads(x) for x in p.stdout.splitlines()], exit=p.returncode, err=p.stderr[-400:])
    CALLS.append(rec); learn(kind, rec['ans']); return rec
def send(r, kind, q, lines, cli=A.cli):
    lines = list(lines)
    if r.random() < cli: return command(kind, q, lines)
    if A.python and cli and r.random() < .5:
        t0 = time.time(); ans = [dict(v.raw) for v in package.submit(lines, **{k: v for k, v in q.items() if k != 'attempt'})]
        rec = dict(kind=kind, q=q, lines=lines, gw='python', t0=t0, first=t0, t1=time.time(), status=200, ans=ans); CALLS.append(rec); learn(kind, ans); return rec
    return call(r, kind, 'changes', {**q, 'sending': r.getrandbits(60) + 1}, lines)
if A.python: sys.path.insert(0, A.python); import hopcheck; package = hopcheck.Client(rig.env['HOPCHECK_SERVER'], credential=rig.env.get('HOPCHECK_CREDENTIAL'))
def nap(r, mean): time.sleep(min(r.expovariate(1 / mean), 5 * mean) * A.pace)
def prefix(r): return SUB[min(int(r.expovariate(.4)), 17)] if r.random() < .5 else r.choice(SUB * 3 + AGG + [ANY] * (r.random() < .3))
def match(r): return {k: v for k, v, p in (('vrf', r.choice(['default', 'blue']), .7), ('dst', r.choice(SUB + AGG), .95), ('proto', 6, .4)) if r.random() < p}
def a_rewrite(r, sw):
    # Targets spread as the run goes on, so that shards keep meeting new ones.
    end = lambda: r.choice(SUB[:3 + int(15 * min(1, (time.time() - T0) / A.seconds))]).replace('.0/24', f'.{r.randrange(1, 250)}'); vrf = lambda: r.choice(['default', 'blue'])
    outer = lambda: {'dst': end(), **r.choice([{}, {}, {'vrf': 'blue'}, {'proto': 6}])}
    a = r.choice([{'lookup': vrf()}] * 3 + [{'set': {'dst': end()}}] * 2 + [{'encap': outer()}] * 2 + [{'encap': [outer(), outer()]}, {'decap': True}, {'decap': True, 'lookup': vrf()} if time.time() > T0 + .7 * A.seconds else {'decap': True}, {'set': {'proto': 6}}, {'lookup': vrf(), 'set': {'dst': end()}}])
    return {**a, **r.choice([{}] * 5 + [{'ports': [r.choice(ports_of(sw))]}])}
def an_op(r, sw):
    if r.random() < A.rewrites:
        late = time.time() > T0 + .7 * A.seconds
        if r.random() < .2: return {'op': 'set_filter', 'id': r.choice('abc'), 'priority': r.randrange(3), 'match': {**match(r), **({} if late else {'dst': r.choice(SUB)})}, 'action': a_rewrite(r, sw)}
        return route(r.choice(['default', 'blue']), r.choice(SUB + (AGG + [ANY]) * late), a_rewrite(r, sw))
    x, vrf, dst, ports = r.random(), r.choice(['default', 'default', 'blue']), prefix(r), ports_of(sw)
    if x < .45 or x < .6 and dst not in SUB: return route(vrf, dst, right(sw, dst))
    if x < .63: return {'op': 'delete_route', **({'vrf': vrf} if vrf != 'default' else {}), 'dst': dst}
    if x < .82: return route(vrf, dst if r.random() < .3 else r.choice(SUB), r.choice(['discard', 'deny', 'deliver'] + [{'ports': sorted(r.sample(ports, r.choice([1, 1, 2])))}] * 5))
    if x < .87:
        out = r.random() < .3
        return {'op': 'set_filter', 'id': r.choice('abc'), 'priority': r.randrange(3), **({'stage': 'out'} if out else {}), **({'ports': [r.choice(ports[:4])]} if r.random() < .3 else {}), 'match': match(r),
                'action': r.choice(['deny', 'permit'] if out else ['deny', 'deny', 'permit', 'discard', {'ports': [r.choice(ports)]}])}
    if x < .95: return {'op': 'delete_filter', 'id': r.choice('abc')}
    if x < .98: return {'op': 'set_port', 'port': r.choice(ports[:-1]), 'up': r.random() < .88}
    return {'op': 'set_group', 'id': 'up', 'ports': SPINES if r.random() < .7 else sorted(r.sample(SPINES, r.randrange(3)))}
KINDS = ['loop', 'black_hole', 'inconsistent', 'intent']
def line(r, sw, seq=None, ops=None, **more):
    l = {'switch': sw, **({'seq': seq} if seq else {}), 'ops': ops if ops is not None else [an_op(r, sw) for _ in range(r.choice([1] * 8 + [0, 2, 2, 3]))], 'meta': {'id': next(ids)}, **more}
    if r.random() < .12: l['expect'] = [{'kind': k, **({'match': {'dst': r.choice([o.get('dst', ANY) for o in l['ops']] + [r.choice(AGG)])}} if r.random() < .7 else {})} for k in r.sample(KINDS, r.randint(1, 4))]
    LINES[l['meta']['id']] = l; return l
def an_after(r, sw, among):
    o = r.choice([n for n in LEAVES + SPINES + ['b'] if n != sw]); seq = max(among[o], known[o])
    return {'after': {o: seq}} if seq and r.random() < .25 else {}
def aside(f, *a): t = threading.Thread(target=f, args=a, daemon=True); t.start(); return t
def plain(r, sw):
    seq, old = 0, []
    def resync(skip):
        nonlocal seq; seq += 1 + skip
        return line(r, sw, seq, [{'op': 'clear'}] + base_ops(sw), resync=True)
    def blind(): nap(r, .15); call(r, 'blind', 'changes', {'dry_run': True}, [line(r, sw, None, [route('default', SUB[0], right(sw, SUB[0]))])], tries=2)
    while going():
        x, batch = r.random(), []
        if x < .03:      # a resync that skips lines, some held before it and some sent after it
            skipped = [line(r, sw, seq + 2 + i) for i in range(3)]
            t = aside(send, random.Random(r.random()), 'plain', {}, skipped[:2], 0); nap(r, .005)
            batch = [resync(4)]; send(r, 'plain', {}, batch); t.join(); send(r, 'plain', {}, skipped[2:])
        elif x < .04 and old:      # a clash, which leaves the switch blind until a resync
            send(r, 'plain', {}, [line(r, sw, old[-1]['seq'], [route('blue', SUB[17], {'ports': ['clash']})])]); blind(); send(r, 'plain', {}, [resync(0)])
        elif x < .05:      # a malformed report, with a good one held behind it
            seq += 2; batch = [line(r, sw, seq - 1), line(r, sw, seq)]
            send(r, 'plain', {}, [line(r, sw, seq - 1, [{'op': 'nonsense'}]), batch[1]]); blind(); send(r, 'plain', {}, batch)
        elif x < .12 and old: send(r, 'plain', {}, r.sample(old[-300:] if A.retention else old, min(len(old), 5)))
        else:
            for _ in range(r.choice([1, 1, 1, 3, 3, 8, 8, 20, 150 if r.random() < .2 else 2])): seq += 1; batch.append(line(r, sw, seq, **an_after(r, sw, sent)))
            if .5 < x < .53: batch.append(resync(0))
            sent[sw] = seq
            if x < .2: send(r, 'plain', {'deadline_ms': r.choice([1, 3, 50])}, batch, 0)
            if .2 < x < .35 and len(batch) > 1:
                t = aside(send, random.Random(r.random()), 'plain', {}, batch[len(batch) // 2:]); nap(r, .003); send(r, 'plain', {}, batch[:len(batch) // 2]); t.join()
            else: send(r, 'plain', {}, r.sample(batch, len(batch)) if x > .9 else batch)
            if r.random() < .05:      # undo
                got = call(r, 'inverse', 'inverse', {'switch': sw, 'seq': r.choice((old + batch)[-6:])['seq'], }, tries=3)
                if got['status'] == 200: seq += 1; batch.append(line(r, sw, seq, got['ans'][0]['change']['ops'])); batch[-1]['meta'].update(got['ans'][0]['change']['meta']); send(r, 'plain', {}, batch[-1:])
        old += batch; nap(r, .04)
def knots(r, sws):
    """Lines that wait for later ones of another switch, at times in a cycle. After a refusal, both switches resync."""
    seqs = dict.fromkeys(sws, 0)
    while going():
        order = r.choices(sws, k=r.choice([2, 4, 8, 16])); ends = {n: seqs[n] + order.count(n) for n in sws}; begun, todo = dict(seqs), []
        for sw in order:
            seqs[sw] += 1; o = r.choice([n for n in sws if n != sw])
            todo.append(line(r, sw, seqs[sw], **({'after': {o: r.randint(begun[o] + 1, ends[o])}} if ends[o] > begun[o] and r.random() < .35 else {})))
        ADMIN.append(('knot', list(todo)))
        r.shuffle(todo)
        if any(v['result'] == 'refused' for v in send(r, 'plain', {}, todo)['ans']):
            for n in sws: seqs[n] += 1; send(r, 'plain', {}, [line(r, n, seqs[n], [{'op': 'clear'}] + base_ops(n), resync=True)])
        nap(r, .04)
def gated(r, sws):
    while going():
        atomic, nxt, lines = r.random() < .25, {n: known[n] for n in sws}, []
        for _ in range(r.choice([1, 1, 2, 4] + [12, 40] * bool(A.gates))):
            sw = r.choice(sws); nxt[sw] += 1; lines.append(line(r, sw, nxt[sw], **an_after(r, sw, known)))
        q = {'if_safe': True, **({'atomic': True} if atomic else {}), **r.choice([{'attempt': r.getrandbits(60) + 1}, {'key': f'g{next(ids)}'}])}
        if r.random() < .1: send(r, 'gated', {**q, 'deadline_ms': r.choice([1, 3])}, lines, 0)
        send(r, 'gated', q, lines, A.cli * ('key' in q))
        if r.random() < .1: send(r, 'gated', q, lines, 0)
        nap(r, .03)
def undo(r, sw, seq):
    got = call(r, 'undo', 'undo', {'switch': sw, 'seq': seq, 'attempt': r.getrandbits(60) + 1}, method='POST'); v = got['ans'][0]
    if v.get('position') and v.get('result') != 'refused':      # only the history has its operations
        ADMIN.append(('undo', v, call(r, 'page', 'history', {'switch': sw, 'from': v['position'], 'until': v['position']})['ans']))
def steps(r, sws):
    """Atomic steps of reports, single reports between them, and repeats of both."""
    seqs, old = dict.fromkeys(sws, 0), []
    while going():
        if old and r.random() < .15: q, lines = r.choice(old[-30:])
        else:
            q, lines = {'atomic': True} if r.random() < .7 else {}, []
            for sw in r.choices(sws, k=r.choice([1, 2, 3, 8])):
                seqs[sw] += 1; lines.append(line(r, sw, seqs[sw], [{'op': 'clear'}] + base_ops(sw), resync=True) if r.random() < .03 else line(r, sw, seqs[sw], **an_after(r, sw, known)))
            old.append((q, lines))
            if r.random() < .1: send(r, 'plain', {**q, 'deadline_ms': r.choice([1, 3])}, lines, 0)
        send(r, 'plain', q, lines); nap(r, .06)
def deploy(r, sws):
    """Gates, waits, installs and confirms, or undoes."""
    def finish(r, l, v):
        name = [{'switch': v['switch'], 'seq': v['seq']}]
        if r.random() < .3: nap(r, .05)
        state = call(r, 'wait', 'wait', None, name)['ans'][0].get('install')
        if state == 'clear' and r.random() < .9:
            nap(r, r.choice([.003, .003, .05])); ADMIN.append(('install', time.time(), l, v)); call(r, 'confirm', 'confirm', None, name)
        else: nap(r, r.choice([.003, .05])); undo(r, v['switch'], v['seq'])
    while going():
        lines = [line(r, sw) for sw in r.choices(sws, k=r.choice([1, 1, 1, 2, 3]))]
        for l in lines: l.pop('expect', 0)
        got = send(r, 'keyed', {'if_safe': True, 'key': f'd{next(ids)}'}, lines, 0)
        for t in [aside(finish, random.Random(r.random()), l, v) for l, v in zip(lines, got['ans']) if v.get('recorded') and not v.get('undone')]: t.join()
        nap(r, .02)
def slow(r):
    """A tunnel into itself on a switch of its own: its verdict and its repair's take seconds."""
    seq = 0
    while going():
        g = 2 * r.randrange(6) + 1; dst = f'10.{g}.0.0/24'
        for op in route('default', dst, {'encap': [{'dst': f'10.{g}.0.{i + 1}'} for i in range(A.slow)]}), {'op': 'delete_route', 'dst': dst}:
            seq += 1; call(r, 'slow', 'changes', {'sending': r.getrandbits(60) + 1}, [{'switch': 'z', 'seq': seq, 'ops': [op]}])
        nap(r, 3)
def truth(r, sws):
    """Every switch is a source, with a connection that stalls now and then. Times are 5 ms apart or more, so the true order is known."""
    seqs, lock, queues, stalled = dict.fromkeys(sws, 0), threading.Lock(), {n: [] for n in sws}, dict.fromkeys(sws, 0); busy, done = [], threading.Event()
    def report(r2, tries=1, **more):
        with lock:
            free = [n for n in sws if stalled[n] < time.time()]; marks = [{'switch': n, 'time_us': int(time.time() * 1e6), 'seq': seqs[n], **more} for n in free]
            for n in free:
                if queues[n]: busy.append(aside(send, random.Random(r2.random()), 'plain', {}, queues[n], 0)); queues[n] = []
        if marks: call(r2, 'progress', 'progress', None, marks, tries=tries, patience=.1)
    def reporter(r2):
        while not done.is_set(): report(r2); time.sleep(.012)
    report(r, 10**4); t = aside(reporter, random.Random(r.random())); last = {}
    while going():
        with lock:
            busy[:] = [b for b in busy if b.is_alive()]
            if r.random() < .03: stalled[r.choice(sws)] = time.time() + r.choice([.1, .3, 1, 3])
            if len(busy) < 60:
                sw, ops = r.choice(sws), None
                if last and r.random() < .5: sw, o = last.popitem(); ops = [route(o.get('vrf', 'default'), o['dst'], right(sw, o['dst']))]
                seqs[sw] += 1; again = r.random() < .02
                l = line(r, sw, seqs[sw], [{'op': 'clear'}] + base_ops(sw) if again else ops, time_us=int(time.time() * 1e6), **({'resync': True} if again else {})); queues[sw].append(l)
                if not ops and l['ops'] and 'dst' in l['ops'][0]: last[sw] = l['ops'][0]
        time.sleep(.005); nap(r, .015)
    stalled.update(dict.fromkeys(sws, 0)); time.sleep(.5); report(r, 10**4)
    for b in list(busy): b.join()
    time.sleep(8); done.set(); t.join(); report(r, 10**4, sign_off=True)
def keyed(r, sws):
    old = []
    while going():
        if r.random() < .12 and 'undo' not in A.without and known[sw := r.choice(sws)]: undo(r, sw, max(1, known[sw] - int(r.expovariate(.3))))
        if old and r.random() < .25: q, lines = r.choice(old[-r.choice([1, 3, 30, 30 if A.retention else 10**6]):])
        else:
            q = {'if_safe': True, 'key': f'k{next(ids)}', **({'atomic': True} if r.random() < .3 else {})}
            lines = [line(r, sw, **an_after(r, sw, known)) for sw in r.choices(sws, k=r.choice([1, 1, 2, 5, 12]))]; old.append((q, lines))
            if r.random() < .1: send(r, 'keyed', {**q, 'deadline_ms': r.choice([1, 3])}, lines, 0)
        send(r, 'keyed', q, lines); nap(r, .04)
def dry(r):
    while going():
        lines = [line(r, sw) for sw in r.choices(LEAVES + SPINES + ['b'] + MORE[:3], k=r.choice([1, 2, 5, 12]))]
        send(r, 'dry', {'dry_run': True, **({'atomic': True} if r.random() < .3 else {})}, lines); nap(r, .1)
def timed(r, sws):
    seqs, lock, busy = dict.fromkeys(sws, 0), threading.Lock(), []
    def report(r2, **more):
        with lock: marks = [{'switch': n, 'time_us': int(time.time() * 1e6), 'seq': seqs[n], **more} for n in sws]
        call(r2, 'progress', 'progress', None, marks, tries=10**4 if more else 1)
    def reporter(r2):
        while going(): report(r2); time.sleep(.015)
    report(r); t = aside(reporter, random.Random(r.random()))
    def later(delay, l, r2): time.sleep(delay); send(r2, 'plain', {}, [l], 0)
    while going():
        busy = [b for b in busy if b.is_alive()]
        if len(busy) < 30:
            with lock: sw = r.choice(sws); seqs[sw] += 1; l = line(r, sw, seqs[sw], time_us=int(time.time() * 1e6))
            busy.append(aside(later, r.choice([0] * 40 + [.02] * 5 + [.3]), l, random.Random(r.random())))
        nap(r, .03)
    for b in busy + [t]: b.join()
    time.sleep(.2); report(r); time.sleep(.2); report(r, sign_off=True)
def admin(r):
    net, xseq = first_net(), 0
    while going():
        x = r.random()
        if x < .7 and 'edits' not in A.without:
            link = r.choice([['l0', 'side', 'l3', 'side'], ['l1', 'side', 'l2', 'side'], ['l1', 's0', 's0', 'l1']]); y, more = r.random(), []
            if y < .5: edits = [{'op': 'remove_link' if tuple(link[:2]) in net.peer else 'add_link', 'link': link}]
            elif y < .6: edits = [{'op': 'remove_edge_port' if ('l5', 'side') in net.edges else 'add_edge_port', 'switch': 'l5', 'port': 'side'}]
            elif y < .7: edits = [{'op': 'remove_vrf' if 'red' in net.vrfs else 'add_vrf', 'vrf': 'red'}]
            elif 'x' in net.switches: edits = [{'op': 'remove_switch', 'switch': 'x'}]
            else:
                edits = [{'op': 'add_switch', 'switch': 'x', 'edge_ports': ['h']}, {'op': 'add_link', 'link': ['x', 's0', 'l4', 'side']}]
                more = [line(r, 'x', xseq + 1, [route('default', r.choice([ANY] + AGG), r.choice([{'ports': ['s0']}, 'deny', 'deliver']))])]
            q = {'attempt': r.getrandbits(60) + 1, **r.choice([{}, {}, {'if_safe': True}, {'dry_run': True}])}; lines = [{'edits': edits}] + more
            got = call(r, 'edit', 'edits', q, lines); v = got['ans'][0]
            if v.get('position') and v.get('recorded') is not False: net = net.then(edits); xseq += len(more); ADMIN.append(('edit', v['position'], lines))
        elif x > .7 and 'intents' not in A.without:
            intents = []
            for _ in range(r.randrange(4)):
                must = r.choice(['reach', 'reach', 'not_reach', 'avoid', 'pass', 'agree']); m = match(r); m.setdefault('dst', AGG[0])
                intents.append({'id': f'i{next(ids)}', 'must': must, 'from': [r.choice([{'switch': 'l*'}, {'switch': 'b'}, {'switch': 'l*', 'port': 'h'}])], 'match': m,
                    **({'to': [{'switch': r.choice(['l*', 'l0', 'b'])}]} if must != 'avoid' and r.random() < .6 else {}), **({'via': [{'switch': r.choice(['s*', 's1', 'l1'])}]} if must in ('avoid', 'pass') else {})})
            got = call(r, 'intents', 'intents', {'attempt': r.getrandbits(60) + 1, 'allow_empty': True}, intents, 'PUT')
            if got['status'] == 200: ADMIN.append(('intents', None, intents))
        nap(r, .8)
def waivers(r):
    while going():
        expect = {'kind': r.choice(KINDS), **({'match': match(r)} if r.random() < .7 else {})}
        got = call(r, 'waive', 'waivers', {'attempt': r.getrandbits(47) + 1}, [{'expect': expect, 'reason': 'test', 'seconds': 3000}])
        if got['status'] == 200:
            w = got['ans'][0]; nap(r, 1); t = time.time(); call(r, 'unwaive', 'waivers', {'id': w['id']}, None, 'DELETE')
            ADMIN.append(('waiver', w['after_position'], expect, t, call(r, 'cut', 'cut')['ans'][0]['position']))
        nap(r, .5)
def reader(r):
    while going():
        x, sw = r.random(), r.choice(LEAVES + SPINES + ['b']); where = {'position': max(0, top[0] - int(r.expovariate(1 / r.choice([5, 500, 50000]))))} if r.random() < .7 else {}
        if x < .05 and time.time() > T0 + 3:
            t = r.uniform(max(T0 + 1, time.time() - (5 if A.retention else 99)), time.time() - 1); call(r, 'cut_at', 'cut', {'position': datetime.datetime.fromtimestamp(t, datetime.timezone.utc).strftime('%Y-%m-%dT%H:%M:%S.%fZ')}, tries=3)
        elif x < .25: call(r, 'cut', 'cut', where, tries=3)
        elif x < .45: call(r, 'tables', 'tables', {'switch': sw, **where}, tries=3)
        elif x < .65: call(r, 'trace', 'trace', {'switch': sw, 'dst': r.choice(SUB + AGG).split('/')[0][:-1] + '9', 'vrf': r.choice(['default', 'blue']), 'proto': r.choice([0, 6]), **where}, tries=3)
        else:
            q = {k: v for k, v, p in (('switch', r.choice([sw, sw, sw, 'x']), .6), ('result', r.choice(['unsafe', 'unsafe,unknown', 'unknown']), .3), ('turned_down', True, .2)) if r.random() < p}
            if 'switch' not in q or r.random() < .4: q['prefix'] = r.choice(SUB + AGG); q.update({'exact': True} if r.random() < .4 else {})
            if 'turned_down' not in q and where: q.update({'until': where['position'], 'from': max(0, where['position'] - r.choice([50, 3000, 10**6]))})
            q['limit'] = r.choice([1, 7, 100]); pages = []
            for _ in range(4):
                got = call(r, 'page', 'history', {**q, **({'cursor': pages[-1]['ans'][-1]['next']} if pages else {})}, tries=3)
                if got['status'] != 200: break
                pages.append(got)
                if not got['ans'] or 'next' not in got['ans'][-1]: break
            if pages: CALLS.append(dict(kind='history', q=q, t0=pages[0]['t0'], t1=pages[-1]['t1'], status=200, gw='', lines=None, ans=[x for p in pages for x in p['ans'] if 'next' not in x], more=any('next' in x for x in pages[-1]['ans'])))
        nap(r, .04)
def auditor(r):
    while going(): k = r.choice(['audit', 'faults']); call(r, k, k, tries=1, patience=30); nap(r, 1.5)
def flood(r, sw):
    """Bursts from one long `submit`, aimed at a range that moves."""
    p = rig.spawn('submit', '--json', '-', stdin=subprocess.PIPE, stdout=open(f'{rig.dir}/flood-{sw}.out', 'w'), stderr=open(f'{rig.dir}/flood-{sw}.err', 'w'), text=True); seq = 0
    pad = ',"meta":"%s"' if A.retention else '%.0s'
    while going():
        g = int((time.time() - T0) / 12) % 6; n = int(A.flood / 4 * r.choice([.05, .05, .1, .6])); t = time.time()
        p.stdin.write(''.join('{"switch":"%s","seq":%d,"ops":[{"op":"set_route","dst":"10.%d.%d.%d/32","action":"%s"}]%s}\n' % (sw, seq + i, 2 * g + 1, (seq + i) * 7 % 251, (seq + i) % 253, 'deny' if (seq + i) % 3 else 'discard', pad % os.urandom(100).hex() if A.retention else '') for i in range(1, n + 1)))
        p.stdin.flush(); seq += n; time.sleep(max(0, t + .2 - time.time()))
    p.stdin.close(); p.wait(max(1, hard[0] - time.time())); ADMIN.append(('flood', sw, seq, p.returncode))
def http_watch():
    r, where, out = random.Random(A.seed), {'from': 0}, open(rig.dir + '/watch-http.out', 'wb')
    while time.time() < hard[0]:
        try:
            c = rig.conn(r.choice(rig.gws), 2); c.request('GET', '/v1/watch?' + urllib.parse.urlencode(where)); resp = c.getresponse(); until = time.time() + r.choice([.3, 2, 8]); rest = b''
            if time.time() > hard[0]: return
            if resp.status != 200:
                if resp.status != 503: return note('http watch ended', resp.read())
                time.sleep(.1); continue
            where['log'] = resp.getheader('hopcheck-log')
            while time.time() < until and (data := resp.read1(1 << 20)):
                *whole, rest = (rest + data).split(b'\n')
                if any(x.startswith(b'{"error') for x in whole[-1:]): note('http watch:', whole.pop())
                for x in whole:
                    p = int(x.split(b'"position":', 1)[1].split(b',', 1)[0])
                    where.update({'skip': where.get('skip', 0) + 1} if p == where['from'] else {'from': p, 'skip': 1}); out.write(x + b'\n')
                out.flush()
            c.close()
        except (OSError, http.client.HTTPException): time.sleep(.05)
backups = []
def nemesis(r):
    faults, copies = [f for f in A.faults.split(',') if f in FAULTS + LONG], {}; rest = lambda a=.2, b=3: time.sleep(r.uniform(a, b) * (A.long if b > 2 else 1)); deck = []
    while time.time() < END:
        rest(.3, 2)
        if not faults: continue
        deck = deck or r.sample(faults, len(faults)); f = deck.pop(); lead = rig.leader() or r.choice(rig.logs); log = r.choice(rig.logs + [lead])
        n = lead if 'leader' in f else r.choice(rig.gws) if 'gateway' in f else log if 'disk' in f else r.choice(rig.names)
        group = [n] + ([r.choice([x for x in rig.logs if x != n])] if A.logs == 5 and n in rig.logs and r.random() < .5 else [])
        if 'verifiers' in f: group = r.sample(rig.vers, r.choice([2, 3, 4]))
        if f == 'kill_one_verifier': group = [r.choice(rig.vers)]
        note(f, *group, 'leader', lead)
        if f.startswith(('kill', 'term')):
            for x in group: rig.stop(x, signal.SIGTERM if f[0] == 't' or r.random() < .2 else signal.SIGKILL)
            rest(0, r.choice([.3, 2, 5])); [rig.start(x) for x in group]
        elif f.startswith('pause'): [rig.pause(x) for x in group]; rest(.1, r.choice([.4, 2, 5])); [rig.resume(x) for x in group]
        elif f.startswith('isolate'): rig.cut([p for a in group for b in rig.names if b not in group for p in ((a, b), (b, a))]); rest(); rig.cut([])
        elif f == 'one_way':
            others = r.choice([rig.logs, rig.vers, rig.gws, rig.names, r.sample(rig.names, 3)]); out = r.random() < .5
            note('  ', 'to' if out else 'from', *others); rig.cut([(lead, b) if out else (b, lead) for b in others if b != lead]); rest(1, 4); rig.cut([])
        elif f == 'split':
            side = [lead, r.choice(rig.gws)] + r.sample(rig.vers, 2); rig.cut([p for a in side for b in rig.names if b not in side for p in ((a, b), (b, a))]); rest(1, 5); rig.cut([])
        elif f in ('lossy', 'resets'):
            rig.cut([], f"numgen random mod 1000 < {r.choice([5, 30]) if f == 'resets' else r.choice([30, 150])} meta l4proto tcp tcp flags & rst == 0 {'reject with tcp reset' if f == 'resets' else 'drop'}\n"); rest(1, 4); rig.cut([])
        elif f == 'stutter':      # as on starved cores
            for _ in range(r.randrange(10, 25)): some = r.sample(rig.names, r.randrange(1, len(rig.names))); [rig.pause(x) for x in some]; rest(.02, .35); [rig.resume(x) for x in some]; rest(0, .05)
        elif f.startswith('long'):
            some = rig.vers if 'verifiers' in f else [log] if 'laggard' in f else r.sample(rig.logs, r.randint(A.logs // 2 + 1, A.logs)); frozen = r.random() < .5; note('  ', 'paused' if frozen else 'killed', *some)
            [(rig.pause if frozen else rig.stop)(x) for x in some]; time.sleep(r.uniform(20, 45)); [(rig.resume if frozen else rig.start)(x) for x in some]
        elif f == 'empty_disk': rig.stop(n); shutil.rmtree(f'{rig.dir}/{n}'); rig.start(n)
        elif f == 'old_disk':
            d = f'{rig.dir}/{n}'; rig.stop(n); subprocess.run(['cp', '-a', d, d + '.old']); rig.start(n); rig.whole(); rest(.5, 2)
            rig.stop(n); shutil.rmtree(d); os.rename(d + '.old', d); rig.start(n)
        elif f == 'bad_disk_and_laggard':      # a minority falls behind; one that has the newest changes loses them, and the others are slow to come back
            others = r.sample([x for x in rig.logs if x != lead], A.logs - 1); behind, rest_of = others[:A.logs // 2], others[A.logs // 2:] + [lead]; r.shuffle(rest_of); bad = rest_of.pop(); d = f'{rig.dir}/{bad}'
            if old := r.random() < .5: rig.pause(bad); subprocess.run(['cp', '-a', d, d + '.old'], stderr=subprocess.DEVNULL); rig.resume(bad)
            rig.cut([p for a in behind for b in rig.names if b != a for p in ((a, b), (b, a))]); rest(1, 2)
            [rig.pause(x) for x in rest_of]; rig.stop(bad); shutil.rmtree(d); old and os.rename(d + '.old', d); rig.cut([]); rig.start(bad); rest(1, 2)
            for x in rest_of: (rig.stop(x), rig.start(x)) if r.random() < .5 else rig.resume(x)
        elif f == 'all_at_once':
            for x in rig.names: rig.procs[x].kill() if rig.procs[x].poll() is None else rig.stop(x)
            for x in list(rig.procs): rig.procs.pop(x).wait()
            for x in r.sample(rig.names, len(rig.names)): rig.start(x); rest(0, .2)
        elif f == 'churn':      # leaders keep changing while there is a backlog
            [rig.pause(x) for x in rig.vers]; rest(1, 2)
            for i in range(4):
                lead = rig.leader() or lead
                if r.random() < .5: rig.stop(lead); rig.start(lead)
                else: rig.pause(lead); rest(.3, .6); rig.resume(lead)
                if i == 1: [rig.resume(x) for x in rig.vers]
                rest(.2, .8)
        elif f == 'move':      # a verifier is retired, perhaps across a change of leader, and comes back
            v = r.choice(rig.vers); p = rig.spawn('verifier', 'retire', v, '--config', rig.cfg, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
            if r.random() < .5: rest(0, .2); rig.stop(lead); rig.start(lead)
            try: p.wait(60); p.returncode and note('retire failed', p.stderr.read())
            except subprocess.TimeoutExpired: note('STUCK', 'retire', v); p.kill()
            rig.stop(v); time.sleep(4.5); rig.start(v)
        elif f == 'replace':      # a log node gives way to one with a new name and address
            new = f'log{len(rig.port) + 1}'; rig.port[new] = 7000 + len(rig.port); text = open(rig.cfg).read()
            open(rig.cfg, 'w').write(text.replace(f'"{log}"', f'"{new}"').replace(f':{rig.port[log]}"', f':{rig.port[new]}"')); note('  ', log, 'by', new)
            if A.tls: rig.run('certs', '--config', rig.cfg)
            rig.start(new); p = rig.run('log', 'members', '--config', rig.cfg); p.returncode and note('STUCK', 'members', p.stderr)
            rig.stop(log); shutil.rmtree(f'{rig.dir}/{log}'); rig.logs[rig.logs.index(log)] = rig.names[rig.names.index(log)] = new
        elif f == 'backup':      # the last one is restored when the run is over
            shutil.rmtree(rig.dir + '/log-backup', ignore_errors=True); t = time.time(); p = rig.spawn('log', 'backup', '--config', rig.cfg, rig.dir + '/log-backup', stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
            if r.random() < .4: rest(0, .15); rig.stop(lead); rig.start(lead)
            p.wait(90); backups[:] = [] if p.returncode else [t]; p.returncode and note('backup failed', p.stderr.read())
        t = time.time()
        if not rig.whole(120): note('STUCK', 'not whole after 120 s', json.dumps(rig.status())); break
        if time.time() - t > 8: note('whole after %.0f s' % (time.time() - t))
    hard[0] = time.time() + 120; calm.set()
watch = rig.spawn('watch', '--json', '--from', '0', stdout=open(rig.dir + '/watch-cli.out', 'w'), stderr=open(rig.dir + '/watch-cli.err', 'w')); aside(http_watch); time.sleep(.3)
jobs = [(plain, n) for n in ['l0', 'l1', 's0']] + [(timed if A.timed else knots, ['l5', 'b'])] + [(gated, ['l2', 's1'])] * 2 + [(keyed, ['l3', 'l4', 's2'])] * 3
if A.gates: jobs = [(plain, 'l0')] + [(gated, [n]) for n in ('l1', 'l2', 's0', 's1')] + [(gated, ['l2', 's1', 's0'])] + [(keyed, ['l3', 'l4', 's2', 'l5', 'b'])] * A.gates
if not A.gates: jobs[1:3] = [(steps, ['l1', 's0'] + MORE[::2])]
if MORE[1::2]: jobs.append((keyed, MORE[1::2]))
if A.deploy: jobs = [(deploy, LEAVES + SPINES + ['b'] + MORE)] * A.deploy
if A.truth: jobs = [(truth, LEAVES + SPINES + ['b'] + MORE)]
jobs += [(admin,), (waivers,)] * (not A.deploy and not A.truth) + [(slow,)] * bool(A.slow)
jobs += [(dry,), (reader,), (reader,), (auditor,)] + [(flood, n) for n in FLOOD[:4] if A.flood]
def job(f, r, *a):
    try: f(r, *a)
    except Exception: note('HARNESS', traceback.format_exc())
threads = [aside(job, j[0], random.Random(R0.random()), *j[1:]) for j in jobs if j[0].__name__ not in A.without.split(',')]
try: nemesis(R0)
finally: calm.set()
for t in threads: t.join(max(0, hard[0] + 2 - time.time()))
if any(t.is_alive() for t in threads): note('STUCK', 'clients still wait', json.dumps((rig.status() or {}).get('held')))
note('clients done')
for _ in range(60 * A.timed):
    st = rig.status() or {}
    if st and not st['suspicions'] and not st['late_reports']: break
    time.sleep(.5)
time.sleep(1.5); hard[0] = time.time() + 90; FINAL = {}
try:
    rig.whole(120)  # L2 allows two minutes, and a split may be under way
    for k in ('cut', 'audit', 'status'): FINAL[k] = call(R0, k, k, patience=60)['ans']
    if (got := call(R0, 'faults', 'faults', tries=1, patience=30))['status'] == 200: FINAL['faults'] = got['ans']
    else: note('slow faults')      # K58, a known bug
    FINAL['cleared'] = call(R0, 'cleared', 'faults', {'cleared': True, 'quick': True}, patience=60)['ans']
    last = FINAL['cut'][0]['position']; FINAL['turned_down'] = []; q = {'turned_down': True, 'limit': 10000}
    for _ in range(500):
        page = rig.http('history?' + urllib.parse.urlencode({k: str(v).lower() for k, v in q.items()}))[1]; FINAL['turned_down'] += [x for x in page if 'next' not in x]
        if not page or 'next' not in page[-1]: break
        q['cursor'] = page[-1]['next']
    rig.spawn('watch', '--json', '--from', '0', '--until', str(last), stdout=open(rig.dir + '/watch-final.out', 'w'), stderr=subprocess.DEVNULL).wait(60)
    for _ in range(100):
        if os.path.getsize(rig.dir + '/watch-cli.out') >= os.path.getsize(rig.dir + '/watch-final.out'): break
        time.sleep(.1)
    if backups:
        watch.kill(); hard[0] = 0; time.sleep(2.2); [rig.stop(n) for n in rig.logs]; shutil.rmtree(f'{rig.dir}/{rig.logs[0]}')
        p = rig.run('log', 'restore', '--config', rig.cfg, '--name', rig.logs[0], '--take-over', rig.dir + '/log-backup'); p.returncode and note('STUCK', 'restore', p.stderr)
        [rig.start(n) for n in rig.logs]; st = rig.whole(60) or note('STUCK', 'not whole after the restore')
        if st:
            FINAL['restored'] = backups[0], st
            rig.spawn('watch', '--json', '--from', '0', '--until', str(st['position']), stdout=open(rig.dir + '/watch-restored.out', 'w'), stderr=subprocess.DEVNULL).wait(60)
except (SystemExit, subprocess.TimeoutExpired): note('STUCK', 'final reads')
rig.revive(); rig.close()
pickle.dump(dict(args=vars(A), t0=T0, calls=list(CALLS), lines=dict(LINES), events=EVENTS, admin=ADMIN, final=FINAL, deaths=rig.deaths), open(rig.dir + '/record.pickle', 'wb'))
print(len(CALLS), 'calls,', top[0], 'positions, deaths:', rig.deaths, flush=True); os._exit(0)
