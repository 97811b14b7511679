"""confirms.py BINARY SEED LOGS: senders die after gating, or after an undo, while nodes fail. About 90 s.
What was sent with `will_confirm` must become overdue, and nothing behind it may be clear until somebody ends it. Any other counts as installed."""
from rig import *
import collections, itertools, threading
enter_namespace(); B, r, LOGS = sys.argv[1], random.Random(int(sys.argv[2])), int(sys.argv[3]); C = collections.Counter(); ids = itertools.count(1)
net = {'switches': [{'name': n, 'edge_ports': ['h', 'i']} for n in 'ab'], 'links': [['a', 'b', 'b', 'a']]}
rig = Rig(B, net, LOGS, 2, 2, top='shards = 2\nreplicas = 2', tail='[log]\nsnapshot_after_kib = 16\n'); route = lambda dst, port: {'op': 'set_route', 'dst': dst, 'action': {'ports': [port]}}
rig.load([{'switch': n, 'ops': [route('0.0.0.0/0', 'h')]} for n in 'ab'])
def bad(*what): C['BAD'] += 1; C['BAD'] < 6 and print('BAD', *[str(x)[:500] for x in what], flush=True)
def ask(path, body=None):
    end = time.time() + 150
    while time.time() < end:
        code, out = rig.http(path, body, random.choice(rig.gws), 70, 'POST')
        if code == 200: return out[0]
        if code not in (0, 503): break
        time.sleep(.1)
    raise RuntimeError(f'{path}: {out}')
def gate(sw, i, promise, how='http'):
    line, key = {'switch': sw, 'ops': [route(f'10.0.{i}.0/24', 'i')]}, f'k{next(ids)}'
    v = ask(f'changes?if_safe=true&key={key}' + '&will_confirm=true' * promise, [line]) if how == 'http' else json.loads(rig.run('submit', '--json', '--if-safe', '--key', key, *['--will-confirm'] * promise, '-', input=jl([line])).stdout)
    assert v['recorded'], v; return {'switch': sw, 'seq': v['seq']}
def undo(x, more=''): v = ask(f"undo?switch={x['switch']}&seq={x['seq']}&attempt={next(ids)}{more}"); assert v['result'] == 'safe', v; return {'switch': v['switch'], 'seq': v['seq']}
wait = lambda x: ask('wait', [x])
dead, calm = {}, threading.Event()
def story(i, kind, how, delay, ending):
    time.sleep(delay); x = gate('a', i, kind != 'verdict alone', how)
    if kind == 'inverse': assert (w := wait(x))['install'] == 'clear', w; ask('confirm', [x]); x = undo(x, '&will_confirm=true' * (how == 'http'))
    dead[i] = kind, x
    while True:      # a second sender, behind the dead one
        over = calm.is_set(); y = gate('b', i, True); w = wait(y); C[f"behind {kind}: {w['install']}"] += 1
        if w['install'] == 'clear':
            if kind != 'verdict alone': bad('clear behind a change that nobody ended', kind, how, x, y, w)
            return ask('confirm', [y])
        undo(y, '&not_installed=true')
        if over and "wasn't confirmed in time" in w.get('detail', ''): break
        time.sleep(random.uniform(1, 4))
    if kind == 'verdict alone': return bad('overdue, though it asked for a verdict alone', x, w)
    st = next(filter(None, (rig.status(20) for _ in range(9)))); C['listed'] += 1; ['a', x['seq']] in st['overdue'] or bad('not listed as overdue', x, st['overdue'])
    ask('confirm', [x]) if ending or kind == 'inverse' else (z := undo(x, '&not_installed=true'), wait(z)['install'] == 'clear' and ask('confirm', [z]))
    w = wait(y := gate('b', i, True)); C['after its end: ' + w['install']] += 1; w['install'] == 'clear' or bad('not clear after its end', kind, x, y, w); ask('confirm', [y])
def run(*a):
    try: story(*a)
    except Exception as e: bad('HARNESS', a, repr(e))
threads = [threading.Thread(target=run, args=(i, ['gated', 'inverse', 'gated', 'verdict alone'][i % 4], r.choice(['http', 'cli']), r.uniform(0, 12), r.random() < .5), daemon=True) for i in range(24)]; [t.start() for t in threads]
def fault():
    lead = rig.leader() or rig.logs[0]; f = r.choice(['leader', 'leader', 'pause', 'all', 'gateway', 'empty']); C['fault ' + f] += 1
    some = rig.names if f == 'all' else [r.choice(rig.gws)] if f == 'gateway' else [lead]
    if f == 'pause': rig.pause(lead); time.sleep(r.uniform(.5, 2)); rig.resume(lead)
    else: [rig.stop(x) for x in some]; f == 'empty' and shutil.rmtree(f'{rig.dir}/{lead}'); [rig.start(x) for x in some]
    rig.whole(120) or bad('not whole'); time.sleep(r.uniform(0, 1.5))
end = time.time() + 16
while time.time() < end: fault()
end = time.time() + 120      # Then calm until they are overdue, and more faults, which must not end that.
while not all(['a', x['seq']] in (rig.status() or {}).get('overdue', []) for kind, x in list(dead.values()) if kind != 'verdict alone'):
    if time.time() > end: bad('never overdue', dead, rig.status()); break
    time.sleep(1)
for _ in range(4): fault()
calm.set(); end = time.time() + 120; [t.join(max(0, end - time.time())) for t in threads]
if any(t.is_alive() for t in threads): bad('senders still wait', rig.status())
elif rig.status(20).get('overdue_count'): bad('overdue at the end', rig.status())
rig.deaths and bad('a node stopped by itself', rig.deaths); print('END', dict(sorted(C.items()))); sys.exit(bool(C['BAD']))
