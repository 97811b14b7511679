"""ifuzz.py BINARY SEED SECONDS SIZES: `check` against `check --from-scratch`, with many intents and with edits."""
import sys, time, tempfile, shutil
from nets import *
B, seed, end, C, d = sys.argv[1], int(sys.argv[2]), time.time() + float(sys.argv[3]), collections.Counter(), tempfile.mkdtemp()
while time.time() < end or not C:
    seed += 1; r = random.Random(seed); size = r.choice(eval(sys.argv[4])); g, net, base, steps = network(seed, size, 80); ints = intents(g, r, r.choice([1, 3, 10, 30, 100])); off = []
    steps = [x for s in steps for x in ([[{'edits': an_edit(g, r, off)}], s] if r.random() < (.3 if off else .06) else [s])]
    for i in (60, 35, 10) if seed % 2 else ():      # A switch or a VRF goes, and comes back.
        x, v, j = g.where(), r.choice(g.used), i + r.randint(0, 6); there, back = r.choice([([{'op': 'remove_switch', 'switch': x}], switch_back(net, x))] + [([{'op': 'remove_vrf', 'vrf': v}], [{'op': 'add_vrf', 'vrf': v}])] * (v != 'default'))
        steps = [s for s in steps if 'edits' not in s[0] or i != 60]; word = json.dumps(there[0].get('switch', v)); steps[i:j] = [[{'edits': there}]] + [s for s in ([l for l in s if word not in json.dumps(l)] for s in steps[i:j]) if s] + [[{'edits': back}]]
    try: a = offline(B, d, net, base, ints, steps, (), 6); b = offline(B, d, net, base, ints, steps, timeout=2 + size / 25)
    except Exception as e: C['error'] += 1; print('error', seed, size, str(e)[:200], flush=True); continue
    C['cases'] += 1; C['slow engine'] += len(a) < len(steps); wrong = [i for i in b if i in a and b[i]['result'] != 'unknown' and gist(a[i]) != gist(b[i])]; C['steps'] += len(b); C['intent alarms'] += sum(k[0] == 'i' and k != 'inconsistent' for v in b.values() for k in kinds(v))
    if len(a) < len(steps): print('slow', seed, size, len(a), len(b), flush=True)
    if wrong: i = wrong[0]; C['BAD'] += 1; print('BAD', seed, size, wrong, gist(a[i])[:2], gist(b[i])[:2], 'missed', kinds(b[i]) - kinds(a[i]), 'extra', kinds(a[i]) - kinds(b[i]), flush=True); shutil.copytree(d, f'{tempfile.gettempdir()}/bad-{seed}', dirs_exist_ok=True)
shutil.rmtree(d); print('END', seed, dict(C)); sys.exit(bool(C['BAD']))
