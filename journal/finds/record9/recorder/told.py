"""told.py BINARY SEED SECONDS LOGS [maze]: a verdict that was told never differs, and a switch's verdicts come in order, though slow steps have them stored out of order.
Each round ends as every verifier and the leader, or every log node, are killed. With no verifier running, retries and the history must then give all that was told.
With `maze` the slow steps are `too_complex`: they send a packet down a row of switches that each set a field in 24 ways."""
from rig import *
import collections, threading
enter_namespace(); B, r, seconds, LOGS = sys.argv[1], random.Random(int(sys.argv[2])), float(sys.argv[3]), int(sys.argv[4]); C = collections.Counter(); SW = ['z', 'a', 'b']
net = {'switches': [{'name': 'z', 'transit': True}, {'name': 'a', 'edge_ports': ['h']}, {'name': 'b', 'edge_ports': ['h']}], 'links': [['a', 'b', 'b', 'a']]}
route = lambda dst, action: {'op': 'set_route', 'dst': dst, 'action': action}
MAZE, HOST, ROW, maze = sys.argv[5:], '10.1.0.200', ['m0', 'm1', 'z', 'm3', 'm4', 'm5'], []; onward = route(HOST, {'ports': [f'out{i}' for i in range(24)]})
for i, (n, field) in enumerate(zip(ROW, ['', 'src', 'sport', 'dport', 'dscp', 'proto'])) if MAZE else ():
    net['switches'] += [{'name': n, **({'transit': True} if i else {'edge_ports': ['h']})}] * (n != 'z'); ways = range(24 * bool(i)); net['links'] += [[ROW[i - 1], f'out{w}', n, f'in{w}'] for w in ways]
    maze.append({'switch': n, 'ops': [route(HOST, 'deliver') if i % 3 == 2 else onward] + [{'op': 'set_filter', 'id': f'in{w}', 'priority': 1, 'ports': [f'in{w}'], 'match': {'dst': HOST}, 'action': {'set': {field: f'10.9.9.{w}' if i == 1 else w}}} for w in ways]})
rig = Rig(B, net, LOGS, 2, 2, top='shards = 4\nreplicas = 1')
rig.load(maze + [{'switch': n, 'ops': [route(f'10.{g}.{j}.0/24', 'deny') for g in range(8) for j in range(100, 200)]} for n in SW] + [{'switch': 'a', 'ops': [route('10.0.0.0/8', {'ports': ['b']})]}, {'switch': 'b', 'ops': [route('10.0.0.0/8', {'ports': ['h']})]}])
def bad(*what): C['BAD'] += 1; C['BAD'] < 6 and print('BAD', *[str(x)[:500] for x in what], flush=True)
whole = lambda v: [v.get(k) or None for k in ('position', 'result', 'reason', 'violations', 'suspected', 'expected', 'unchecked')]
lines, due, told, seqs, mend = {}, {}, {}, dict.fromkeys(SW, 0), collections.defaultdict(list)
def line(sw, slow=False):
    """With its true result, which is None for a tunnel into itself and its repair: they may pass the budget."""
    seqs[sw] += 1; g = r.randrange(8); dst = f'10.{g}.{r.randrange(1, 100)}.0/24'; want = 'safe'
    if slow and MAZE: op, want = onward, None; mend[sw].append(HOST)
    elif mend[sw] == [HOST]: op, want = route(mend[sw].pop(), 'deliver'), None
    elif slow: op, want = route(f'10.{g}.0.0/24', {'encap': [{'dst': f'10.{g}.0.{i + 1}'} for i in range(r.choice([2, 3, 4, 8]))]}), None; mend[sw].append(op['dst'])
    elif mend[sw]: op, want = {'op': 'delete_route', 'dst': (dst := mend[sw].pop())}, None if sw == 'z' else 'safe'
    elif sw == 'b' and r.random() < .3: op, want = route(dst, {'ports': ['a']}), 'unsafe'; mend[sw].append(dst)
    else: op = route(f'10.{g}.{r.randrange(100, 200)}.{r.randrange(256)}/32', 'deny')
    key = sw, seqs[sw]; lines[key] = {'switch': sw, 'seq': seqs[sw], 'ops': [op]}; due[key] = want; return lines[key]
def listen(p):
    last, top = collections.Counter(), 0
    for x in p.stdout:
        v = json.loads(x); key = v['switch'], v['seq']; C[f"told {v['result']} {v.get('reason', '')}"] += 1
        if v['seq'] != last[key[0]] + 1: bad('out of order', last, v)
        if v['result'] != (due[key] or v['result']) or v['result'] == 'refused' or v['result'] == 'unknown' and v['reason'] != 'too_complex': bad('wrong', due[key], lines[key], v)
        C['told after a later position'] += v['position'] < top; top = max(top, v['position']); last[key[0]] = v['seq']; told[key] = v
p = rig.spawn('submit', '--json', '-', stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True); t = threading.Thread(target=listen, args=(p,), daemon=True); t.start()
def ask(path, body=None):
    for _ in range(300):
        code, out = rig.http(path, body, r.choice(rig.gws), 20)
        if code == 200: return out
        if 'timed out' in str(out): break
        time.sleep(.1); rig.revive()
    bad('no answer', path, out); return []
def compare(keys, known, when):
    for key, v in zip(keys, ask('changes?deadline_ms=15000', [lines[k] for k in keys]) if keys else ()): C['retried ' + when] += 1; whole(v) == whole(known[key]) or bad('a retry differs', when, known[key], v)
    found = {(x['switch'], x['seq']): x for sw in SW for x in ask(f'history?switch={sw}&limit=10000') if 'result' in x}
    for key in keys: C['searched ' + when] += 1; whole(found.get(key, {})) == whole(known[key]) or bad('the history differs', when, known[key], found.get(key))
    C['told behind an unjudged step'] += sum(known[k]['position'] > min([x['position'] for x in found.values() if x.get('reason') in ('held', 'deadline')] + [1e99]) for k in keys)
end, checked = time.time() + seconds, set()
while time.time() < end and not C['BAD']:
    lead, count, n = rig.leader() or rig.logs[0], len(told), r.randrange(20, 120); slow_at = r.randrange(n)
    for i in range(n): p.stdin.write(jl([line('z', True) if i >= slow_at and not mend['z'] and (slow_at := 1e9) else line(r.choice(SW))])); p.stdin.flush(); time.sleep(r.choice([0, 0, .002, .01]))
    if r.random() < .4 or MAZE and C['rounds'] % 2:      # or die just as the last verdict has been told
        until = time.time() + 120
        while len(told) < len(lines) and time.time() < until: time.sleep(.0005)
    dead = rig.vers + r.choice([[lead], rig.logs]); [rig.procs[x].kill() for x in dead[::-1]]
    for x in dead: rig.procs.pop(x).wait()
    [rig.start(x) for x in dead if x in rig.logs]; known = dict(told); compare([k for k in known if k not in checked], known, 'with no verifier'); checked |= set(known)
    [rig.start(x) for x in rig.vers]; rig.whole(120) or bad('not whole'); C['rounds'] += 1
p.stdin.close(); t.join(120)
if len(told) < len(lines): bad('unanswered', len(lines) - len(told), rig.status())
else:
    compare(list(told), told, 'at the end')
    for v in map(json.loads, rig.run('watch', '--json', '--from', '0', '--until', str(len(told))).stdout.splitlines()): C['watched'] += 1; whole(v) == whole(told[v['switch'], v['seq']]) or bad('the watch differs', v)
    C['watched'] == len(told) or bad('the watch fell short')
rig.deaths and bad('a node stopped by itself', rig.deaths); print('END', dict(C)); sys.exit(bool(C['BAD']))
