"""Records clients while verdicts are owed and nodes fail, and checks the record.

Usage: owed.py BINARY FOLDER SEED (faults | stop | restore) SECONDS [OPTIONS OF `hopcheck gen`]
Exits with 1 if a promise is broken. With options of `gen`, the judge is `check` with its engine, since from scratch is too slow.
"""
import collections, json, os, random, shutil, signal, subprocess, sys, threading, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '../record9/recorder'))
from rig import Rig, enter_namespace, give_up, jl

enter_namespace()
binary, folder, seed, scene, seconds, *shape = sys.argv[1:]
seconds, rng = float(seconds), random.Random(seed)
def lines(text): return [json.loads(x) for x in text.splitlines()]
def key(v): return v['switch'], v['seq']
def owed(v): return v.get('reason') == 'owed'
def gist(v): return v['result'], sorted({w['kind'] for w in v.get('violations', [])})
broken = collections.defaultdict(list)
def need(holds, promise, *detail):
    if not holds: broken[promise].append(detail)

N = 10
prefixes = [f'{10 + i * 3}.{i}.0.0/16' for i in range(60)]
def peers(i): return [(i + d) % N for d in (1, -1, 3, -3)]
def route(i, p):
    home = p % N
    far, edge = {home: 0}, [home]
    for a in edge:
        for b in peers(a):
            if b not in far: far[b] = far[a] + 1; edge.append(b)
    action = 'deliver' if i == home else {'ports': [f'p{j}' for j in peers(i) if far[j] < far[i]]}
    return {'op': 'set_route', 'dst': prefixes[p], 'action': action}
def draw(i, r):
    p, x, port = r.randrange(60), r.random(), f'p{r.choice(peers(i))}'
    if x < .60: return [route(i, p)]
    if x < .72: return [{**route(i, p), 'action': {'ports': [port]}}]
    if x < .76: return [{'op': 'delete_route', 'dst': prefixes[p]}]
    if x < .82: return [{'op': 'set_port', 'port': port, 'up': r.random() < .8}]
    if x < .86: return [{'op': 'set_filter', 'id': 'f', 'priority': 1, 'match': {'proto': 6, 'dport': p}, 'action': 'deny'}]
    if x < .92: return [{'op': 'delete_filter', 'id': 'f'}]
    return [route(i, q) for q in r.sample(range(60), 20)]

if shape:
    subprocess.run([binary, 'gen', '--out', folder + '/gen', '--seed', seed, *shape], check=True, capture_output=True)
    network = json.load(open(folder + '/gen/network.json'))
    base, wave = (lines(open(f'{folder}/gen/{n}.jsonl').read()) for n in ('base', 'wave'))
    for c in wave: c.pop('at_us', None)
else:
    network = {'switches': [{'name': f's{i}'} for i in range(N)],
               'links': [[f's{i}', f'p{(i + d) % N}', f's{(i + d) % N}', f'p{i}'] for i in range(N) for d in (1, 3)]}
    base = [{'switch': f's{i}', 'ops': [route(i, p) for p in range(60)]} for i in range(N)]
    wave, seqs = [], collections.Counter()
    for _ in range(int(seconds * 120)):
        i = rng.randrange(1, N); seqs[i] += 1
        wave.append({'switch': f's{i}', 'seq': seqs[i], 'ops': draw(i, rng)})
rig = Rig(binary, network, folder=folder)
rig.load(base)
sent = {key(c): c for c in wave}

class Client:
    def __init__(s, name, *args):
        s.name, s.file = name, f'{folder}/{name}.jsonl'
        s.p = rig.spawn('--json', *args, stdin=subprocess.PIPE, stdout=open(s.file, 'w'), stderr=open(s.file + '.err', 'w'), text=True)
    def got(s): return [json.loads(x) for x in open(s.file) if x.endswith('\n')]
    def end(s, limit):
        try: return s.p.wait(max(.1, limit - time.time()))
        except subprocess.TimeoutExpired: need(False, 'hangs', s.name)

releases = [1, 20, 50, None]
senders = [Client(f'send{n}', 'submit', *(['--release-ms', str(ms)] if ms else []), '-') for n, ms in enumerate(releases)]
watchers = [Client(f'watch{n}', 'watch', '--from', '0') for n in range(2)]
dealt = {name: n % 4 for n, name in enumerate(sorted({c['switch'] for c in wave}))}
gated, regated, barriers, done = [], [], [], threading.Event()
def send(n):
    began = time.time()
    for i, c in enumerate(wave):
        if dealt[c['switch']] != n: continue
        time.sleep(max(0, began + seconds * i / len(wave) - time.time()))
        senders[n].p.stdin.write(jl([c])); senders[n].p.stdin.flush()
    senders[n].p.stdin.close()
def gate():
    r, seq = random.Random(seed + 'g'), 1
    while not done.wait(.1) and not shape and scene != 'restore':
        c = {'switch': 's0', 'seq': seq, 'ops': draw(0, r)}
        args = ['--json', 'submit', '--if-safe', '--release-ms', '1', '-']
        out = rig.run(*args, input=jl([c]))
        if not out.stdout: return need(False, 'gate failed', out.stderr)
        got = lines(out.stdout); gated.extend(got)
        if got[-1].get('recorded') is not False and got[-1]['result'] != 'refused': sent[key(c)] = c; seq += 1
def while_owed():
    """Sends changes that are owed through the gate, and starts a barrier."""
    got = senders[0].got(); settled = {key(v) for v in got if v.get('settles')}
    debts = [v for v in got if owed(v) and key(v) not in settled]
    if not debts or scene == 'restore': return
    c = Client(f'regate{len(regated)}', 'submit', '--if-safe', '--release-ms', '1', '-'); regated.append(c)
    c.p.stdin.write(jl(sent[key(v)] for v in debts[:40])); c.p.stdin.close()
    until = debts[-1]['position']
    barriers.append((until, Client(f'barrier{len(barriers)}', 'watch', '--from', '0', '--until', str(until))))
threads = [threading.Thread(target=send, args=(n,), daemon=True) for n in range(4)] + [threading.Thread(target=gate, daemon=True)]
for t in threads: t.start()

def harm(names, how):
    print(f'{time.time() - began:5.1f}', how, *names)
    for n in names: rig.pause(n) if how == 'pause' else rig.stop(n, signal.SIGKILL if how == 'kill' else signal.SIGTERM)
def mend(names):
    for n in names: rig.resume(n) if n in rig.procs else rig.start(n)
began, kept = time.time(), None
time.sleep(1)
while time.time() < began + seconds - 2:
    down = rng.sample(rig.vers, rng.choice([2, 3, 3]) if scene == 'faults' else 3)
    harm(down, rng.choice(['pause', 'kill'])); time.sleep(rng.uniform(1.3, 2.5)); while_owed()
    if scene == 'restore':
        for t in threads[:4]: t.join()
        time.sleep(1.5)
        kept = [v for s in senders for v in s.got() if 'position' in v]
        r = rig.run('log', 'backup', '--config', rig.cfg, folder + '/backup'); r.returncode and give_up(r.stderr)
        for c in senders + watchers: c.p.kill()
        harm(rig.names, 'kill')
        for n in rig.logs: shutil.rmtree(f'{folder}/{n}')
        r = rig.run('log', 'restore', '--config', rig.cfg, '--name', 'log1', folder + '/backup'); r.returncode and give_up(r.stderr)
        mend(rig.names); break
    others = rig.names if scene == 'stop' else [rig.leader() or 'log1'] + rng.sample(rig.gws, rng.choice([0, 0, 1]))
    harm(others, rng.choice(['kill', 'term'] + ['pause'] * (scene == 'faults'))); time.sleep(rng.uniform(.2, 2))
    first, then = rng.sample([down, others], 2)
    mend(first); time.sleep(rng.uniform(0, 1)); mend(then); time.sleep(rng.uniform(.1, 1)); while_owed()
    if scene == 'faults' and rng.random() < .5:
        leader = [rig.leader() or 'log2']; harm(leader, 'kill'); time.sleep(.3); mend(leader)
    time.sleep(rng.uniform(.5, 2.5))
done.set()
limit = time.time() + 200
for t in threads: t.join(max(.1, limit - time.time()))
if kept is None:
    for c in senders + regated + [b for _, b in barriers]: c.end(limit)
need(rig.whole(30), 'never whole', rig.status())
if kept is not None:
    early = lines(rig.run('--json', 'watch', '--from', '0', '--until', str(max(v['position'] for v in kept))).stdout)
    final = {key(v): v for v in early}
    for v in kept: need(key(v) in final and final[key(v)]['position'] == v['position'] and not owed(final[key(v)]), 'unsettled or lost by a restore', v)

repeat = {key(v): v for v in lines(rig.run('--json', 'submit', '-', input=jl(sent.values())).stdout)}
need(set(repeat) == set(sent) and all('position' in v for v in repeat.values()), 'repeat lacks answers')
order = sorted(sent, key=lambda k: repeat[k]['position'])
last = repeat[order[-1]]['position']
whole = lines(rig.run('--json', 'watch', '--from', '0', '--until', str(last)).stdout)
time.sleep(1.5)
status = rig.status(); need(not rig.deaths, 'a node died', rig.deaths)
rig.close()
open(folder + '/base.jsonl', 'w').write(jl(base))
out = rig.run('--json', 'check', *['--from-scratch'] * (not shape), '--network', folder + '/network.json', '--base', folder + '/base.jsonl', '-', input=jl(sent[k] for k in order), timeout=200)
truth = {key(v): gist(v) for v in lines(out.stdout)}
placed = collections.defaultdict(list)
for k in order: placed[k[0]].append((repeat[k]['position'], k[1]))
for name, row in placed.items(): need([q for _, q in row] == list(range(1, len(row) + 1)), 'SwitchOrder', name)
def check_line(who, v):
    need(v.get('position') == repeat[key(v)]['position'], 'Durable', who, v)
    if owed(v): return need(not v.get('settles'), 'settled by owed', who, v)
    need(gist(v) == truth[key(v)], 'Exact', who, key(v), gist(v), v.get('reason'), truth[key(v)])
    need(gist(v) == gist(repeat[key(v)]) and v.get('expected') == repeat[key(v)].get('expected'), 'Repeat', who, key(v))
    for hop in (h for w in v.get('violations', []) for p in w['paths'] for h in p['hops']):
        seq = max([q for at, q in placed[hop['switch']] if at <= v['position']], default=0)
        need(hop['seq'] == seq, "a witness's seq", who, key(v), hop, seq)
def check_stream(who, got, wanted, watch=False, complete=True):
    first, debts, newest, at = set(), set(), {}, 0
    for v in got:
        k = key(v); check_line(who, v)
        if v.get('settles'):
            need(k in debts, 'settled twice or unowed', who, k); debts.discard(k)
            if watch: need(v['stands_at'] >= max(at, v['position']), 'stands_at', who, k, v['stands_at'], at)
            continue
        need(k not in first and k[1] == newest.get(k[0], 0) + 1, 'ClientOrder', who, k)
        if watch: need(v['position'] > at, 'watch order', who, k)
        first.add(k); newest[k[0]] = k[1]; at = v['position']
        if owed(v): debts.add(k)
    if complete: need(not debts, 'never settled', who, len(debts)); need(first == wanted, 'answers missing', who, len(first), len(wanted))
for v in repeat.values(): check_line('repeat', v); need(not owed(v), 'owed unasked', v)
check_stream('watch', whole, set(sent), True)
for n, c in enumerate(senders):
    got = c.got()
    check_stream(c.name, got, {k for k in sent if dealt.get(k[0]) == n}, complete=kept is None)
    need(releases[n] or not any(map(owed, got)), 'owed unasked', c.name)
    if kept is None: need(c.p.returncode == int(any(v['result'] == 'unsafe' and not v.get('expected') for v in got)), 'exit status', c.name, c.p.returncode)
def brief(got): return [(key(v), gist(v), v.get('stands_at')) for v in got]
for c in watchers:
    check_stream(c.name, c.got(), set(sent), True, kept is None)
    if kept is None: need(brief(c.got()) == brief(whole), 'watchers differ', c.name)
gave_up = 0
for until, c in barriers:
    left = c.p.returncode in (1, 3) and sum(map(owed, c.got())) > sum(bool(v.get('settles')) for v in c.got()); gave_up += left
    check_stream(c.name, c.got(), {k for k in sent if repeat[k]['position'] <= until}, True, not left)
again = [v for c in regated for v in c.got()]
for v in gated + again: need(not owed(v) and not v.get('settles'), 'owed at the gate', v)
for v in again: check_line('regate', v)
passed = [v for v in gated if v.get('recorded') is not False]
for v in passed: check_line('gate', v); need(truth[key(v)][0] == 'safe', 'the gate passed', v)
on_calls = [v for c in senders for v in c.got()]
print(json.dumps({'scene': scene, 'seed': seed, 'changes': len(sent), 'owed on calls': sum(map(owed, on_calls)), 'owed in watch': sum(map(owed, whole)),
    'settled unsafe in watch': sum(v['result'] == 'unsafe' for v in whole if v.get('settles')), 'gated': len(gated), 'passed': len(passed),
    'gated again': len(again), 'barriers': len(barriers), 'barriers that ended owing': gave_up, 'shards': len(status.get('shards', []))}))
for promise, cases in broken.items(): print('BROKEN', promise, len(cases), str(cases[:3])[:900])
sys.exit(bool(broken))
