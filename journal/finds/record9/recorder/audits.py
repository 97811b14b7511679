"""audits.py BINARY SEED SECONDS SIZES: `audit` against `audit --from-scratch` (kinds, intents, and each switch that loses or loops), and against my own walks (each switch that denies what another path delivers)."""
import sys, time, tempfile, shutil
from nets import *
from walk import Walker
B, seed, end, C, d = sys.argv[1], int(sys.argv[2]), time.time() + float(sys.argv[3]), collections.Counter(), tempfile.mkdtemp()
def audit(ints, *flags):
    p = subprocess.run(['prlimit', '--cpu=3', B, '--json', 'audit', *flags, '--network', d + '/n', '--base', d + '/b', *['--intents', d + '/i'] * bool(ints)], capture_output=True, text=True)
    if p.returncode not in (0, 1, 2, 3, -9, -24): C['BAD'] += 1; print('BAD crash', seed, p.stderr[-300:])
    return [json.loads(x) for x in p.stdout.splitlines()] if p.returncode in (0, 1) and 'incomplete' not in p.stdout else None
def ends(W, T, n, port, h):
    seen, todo, out = set(), [(n, port, [h], False)], set()
    while todo and len(seen) < 500:
        if (k := repr(x := todo.pop())) in seen: continue
        seen.add(k)
        for _, to in W.ways(T, *x): out.add((to, x[0])) if isinstance(to, str) else todo.append(to)
    return out
while time.time() < end or not C:
    seed += 1; r = random.Random(seed); g, net, base, steps = network(seed, r.choice(eval(sys.argv[4])), 48); ints = intents(g, r, r.choice([0, 3, 10])); T, W = tables(base), Walker(net); C['cases'] += 1
    if sum(len(l['ops']) for l in base) > 2500: continue
    for i, s in enumerate(steps):
        put(T, s)
        if i % 8 != 7: continue
        for f, x in ('n', [net]), ('b', as_base(T)), ('i', ints): open(f'{d}/{f}', 'w').write(jl(x))
        if (a := audit(ints)) is None or (b := audit(ints, '--from-scratch')) is None: C['slow'] += 1; break
        C['audits'] += 1; C['lines'] += len(a); of = lambda ws, k: [w for w in ws if w['kind'] == k]; losers = lambda ws: {w['paths'][0]['hops'][-1]['switch'] for w in of(ws, 'black_hole')}
        deniers = {p['hops'][-1]['switch'] for w in of(a, 'inconsistent') for p in w['paths'] if p['end'] == 'denied'}; mine = {}
        for h in list({json.dumps(w['header']): w['header'] for w in of(a + b, 'inconsistent')}.values())[:4]:
            for n, sw in W.sw.items():
                for port in [None] * (not sw['transit']) + sw['edge_ports'][:1]:
                    got = ends(W, T, n, port, h)
                    if any(e == 'delivered' for e, _ in got): mine.update({y: (n, port, h) for e, y in got if e == 'denied'})
        loopers = {w['cause'].split()[-1] for w in of(b, 'loop')} & set(g.sw); named = {h['switch'] for w in of(a, 'loop') for h in w['paths'][0]['hops']} | {y for w in of(a, 'loop') for y in w['cause'].replace(',', ' ').split()}
        wrong = {'kinds': kinds({'violations': a}) ^ kinds({'violations': b}), 'losers missed': losers(b) - losers(a), 'losers extra': losers([w for w in a if w['finding'] != 'dead_end']) - losers(b), 'deniers': {y: mine[y] for y in mine.keys() - deniers}, 'loopers': loopers - named, 'witness': [w for w in a[:20] if w['kind'] != 'intent' and not W.is_true(T, w)]}
        if wrong := {k: v for k, v in wrong.items() if v}:
            C['BAD'] += 1; C.update(list(wrong)); print('BAD', seed, i, len(g.sw), g.on['rew'], str(wrong)[:300], flush=True); shutil.copytree(d, f'{tempfile.gettempdir()}/bad-audit-{seed}', dirs_exist_ok=True); break
shutil.rmtree(d); print('END', seed, dict(C)); sys.exit(bool(C['BAD']))
