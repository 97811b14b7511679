#!/usr/bin/env python3
"""wave.py BINARY FOLDER [options] -- GEN ARGUMENTS: replays a generated wave of hundreds of switches under faults, and checks the record.

The cluster's order is read from `watch`, and judged again in one process with no shards, by `hopcheck check`."""
import argparse, collections, json, os, random, shutil, signal, subprocess, sys, threading, time
from rig import *
ap = argparse.ArgumentParser(); ap.add_argument('binary'); ap.add_argument('folder')
for name, default in dict(seed=1, logs=3, top='', tail='', long=1.0, faults='kill_leader,term_leader,pause_leader,kill_verifiers,pause_verifiers,kill_gateway,pause_gateway,empty_disk,all_logs,isolate_leader').items(): ap.add_argument('--' + name, type=type(default), default=default)
split = sys.argv.index('--'); A = ap.parse_args(sys.argv[1:split]); enter_namespace(); shutil.rmtree(A.folder, ignore_errors=True); D = os.path.abspath(A.folder); G = D + '/gen'
subprocess.run([A.binary, 'gen', '--out', G, '--seed', str(A.seed), *sys.argv[split + 1:]], check=True)
read = lambda f: [json.loads(x) for x in open(f) if x.endswith('\n')]
wave = {(l['switch'], l['seq']): l for l in read(G + '/wave.jsonl')}; labels = {(l['switch'], l['seq']): l for l in read(G + '/labels.jsonl')}; timed = any('time_us' in l for l in wave.values())
rig = Rig(A.binary, json.load(open(G + '/network.json')), A.logs, 3, 2, False, A.top.replace(';', '\n'), A.tail.replace(';', '\n'), D); rig.cut([])
for n in rig.names: rig.stop(n); rig.start(n)
intents = ['--intents', G + '/intents.jsonl'] if os.path.exists(G + '/intents.jsonl') else []
p = rig.run('load', G + '/base.jsonl'); (p.returncode or not rig.whole()) and give_up(p.stderr); intents and rig.run('intents', intents[1])
out = lambda name: dict(stdout=open(f'{D}/{name}.out', 'w'), stderr=open(f'{D}/{name}.err', 'w'))
watch = rig.spawn('watch', '--json', '--from', '0', **out('watch')); replay = rig.spawn('replay', '--json', '--processes', '2', G + '/wave.jsonl', **out('replay'))
T0, r, repeats, broken, held = time.time(), random.Random(A.seed), [], collections.defaultdict(list), collections.Counter(); END = T0 + max(l['at_us'] for l in wave.values()) / 1e6
def ok(promise, fine, *about): held.update([promise]) if fine else broken[promise].append(about)
def repeater(r):
    while time.time() < END:
        time.sleep(.1); code, cut = rig.http('cut', g=r.choice(rig.gws), timeout=1)
        keys = [k for k in cut[0]['seqs'].items() if k in wave] if code == 200 else []
        code, got = rig.http('changes', [{f: wave[k][f] for f in ('switch', 'seq', 'ops')} for k in r.sample(keys, min(20, len(keys)))], r.choice(rig.gws), 3)
        if code == 200: repeats.extend(got)
threading.Thread(target=repeater, args=(random.Random(1),), daemon=True).start()
while time.time() < END - 3:
    time.sleep(r.uniform(1, 3)); f = r.choice(A.faults.split(',')); lead = rig.leader() or rig.logs[0]; rest = r.choice([.2, 1, 2, 5]) * A.long
    if not f: continue
    some = [lead] if 'leader' in f else r.sample(rig.vers, r.randint(1, 3)) if 'verifiers' in f else [r.choice(rig.gws)] if 'gateway' in f else rig.logs if f == 'all_logs' else [r.choice(rig.logs)]
    print(f'{time.time() - T0:5.1f}', f, *some, rest, flush=True)
    if f[0] == 'p': [rig.pause(n) for n in some]; time.sleep(rest); [rig.resume(n) for n in some]
    elif f[0] == 'i': rig.cut([x for n in rig.names if n != lead for x in ((lead, n), (n, lead))]); time.sleep(rest); rig.cut([])
    else: [rig.stop(n, signal.SIGTERM if f[0] == 't' else signal.SIGKILL) for n in some]; f == 'empty_disk' and shutil.rmtree(f'{D}/{some[0]}'); time.sleep(rest); [rig.start(n) for n in some]
    ok('L2 not whole', rig.whole(120))
calm = time.time()
try: replay.wait(150)
except subprocess.TimeoutExpired: ok('L2 replay still waits', 0, rig.status())
print('replay ended %.0f s after the last fault' % (time.time() - calm)); ended = time.time()
while timed and time.time() < ended + 150:
    st = rig.status() or {}; print('%.0f s: open' % (time.time() - ended), st.get('suspicions'), st.get('late_reports'), len(st.get('blind_spots', [])), flush=True); time.sleep(5)
    if st and not st['suspicions'] and not st['late_reports']: break
time.sleep(3); last = rig.http('cut')[1][0]['position']; status = rig.status(10)
rig.spawn('watch', '--json', '--from', '0', '--until', str(last), **out('final')).wait(100); rig.revive(); ok('L2 a node stopped', not rig.deaths, rig.deaths); rig.close()
kinds = lambda v, f='violations': {(w['kind'], w.get('intent')) for w in v.get(f, [])}; key = lambda v: (v['switch'], v['seq'])
gist = lambda v: (v.get('position'), v['result'], v.get('reason'), kinds(v), v.get('expected'), v.get('unchecked'))
seen = read(D + '/watch.out'); log = [v for v in seen if 'result' in v]; by_key = {key(v): v for v in log}; told = collections.defaultdict(list); seqs = collections.Counter()
for n in seen:
    if 'result' not in n: [told[k].append(n) for k in [key(n)] + [key(v) for a, b in n.get('other_positions', []) for v in log[a - log[0]['position']:b + 1 - log[0]['position']]]]
ok('D2 not all recorded once', len(log) == len(by_key) == len(wave), len(log), len(by_key), len(wave), open(D + '/watch.err').read()[-300:])
for name, answers in ('D2 first answer', read(D + '/replay.out')), ('O5 repeat', repeats), ('H1 later watch', read(D + '/final.out')):
    for v in answers:
        if 'result' in v and 'retained' not in v.get('reason', ''): ok(name, key(v) in by_key and gist(v) == gist(by_key[key(v)]), v, by_key.get(key(v)))
with open(D + '/order.jsonl', 'w') as f:
    for v in log:
        l = wave[key(v)]; ok('O2, O3 order', (l['seq'] == seqs[l['switch']] + 1 or l.get('resync')) and all(seqs[n] >= q for n, q in l.get('after', {}).items()), v); seqs[l['switch']] = l['seq']; f.write(json.dumps(l) + '\n')
        for w in v['violations']: ok('V7 hop seqs', all(h['seq'] == seqs[h['switch']] for p in w['paths'] for h in p['hops']), v)
subprocess.run([A.binary, 'check', '--json', '--network', G + '/network.json', '--base', G + '/base.jsonl', *intents, D + '/order.jsonl'], timeout=300, **out('check'))
for want in read(D + '/check.out'):
    v = by_key[key(want)]
    if 'too_complex' not in (v.get('reason'), want.get('reason')): ok('V5 verdict', kinds(v) | kinds(v, 'suspected') == kinds(want) and (v.get('suspected') or gist(v)[1:5] == gist(want)[1:5]), v, want)
    if v.get('suspected') and v.get('reason') != 'too_complex': ok('T10 suspicion', told[key(v)], v)
    if timed:
        true = set(labels[key(v)].get('kinds', [])); said = {k for n in [v] + told[key(v)] if not n.get('audit') for k, _ in kinds(n)}
        ok('T2 alarm with no label', said <= true, labels[key(v)], wave[key(v)], v, told[key(v)])
        if true: ok('T3 missed', true <= said or any(n.get('unchecked') or n.get('expired') for n in [v] + told[key(v)]), labels[key(v)], wave[key(v)], v, told[key(v)])
print(collections.Counter((v['result'], v.get('reason'), v.get('unchecked')) if 'result' in v else tuple(k for k in ('late', 'audit', 'withdrawn', 'expired', 'unchecked', 'others') if k in v) for v in seen)); print('held:', dict(held))
for promise, cases in broken.items():
    print(f'BROKEN {promise} ({len(cases)} times)'); [print('   ', ' | '.join(json.dumps(x)[:500] for x in c)) for c in cases[:2]]
json.dump({'held': held}, open(D + '/result.json', 'w')); broken or os.remove(G + '/base.jsonl'); sys.exit(bool(broken))
