"""blind.py BINARY SEED SECONDS SIZES: what a dry run passes beside blind switches must pass with any tables on those (S12). Half the steps expect their witnesses' destinations."""
from rig import *
from nets import *
enter_namespace(); B, seed, end, C, d = sys.argv[1], int(sys.argv[2]), time.time() + float(sys.argv[3]), collections.Counter(), tempfile.mkdtemp()
while time.time() < end or not C:
    seed += 1; r = random.Random(seed); g, net, base, steps = network(seed, r.choice(eval(sys.argv[4])), 120); ints = intents(g, r, r.choice([0, 0, 1, 4])); C['cases'] += 1
    if sum(len(l['ops']) for l in base) > 2500: continue
    blind = r.sample(g.sw, r.choice([1, 1, 1, 2])); steps = [s for s in ([l for l in s if l['switch'] not in blind] for s in steps) if s]; off = []
    steps = [x for s in steps for x in ([[{'edits': an_edit(g, r, off)}], s] if r.random() < (.3 if off else .04) else [s])]
    for s in steps:
        if r.random() < .4: s[0]['expect'] = [{'kind': k, **({'match': {'dst': g.near(g.pick()[1])}} if r.random() < .3 else {})} for k in r.sample(['loop', 'black_hole', 'inconsistent', 'intent'], r.choice([1, 2, 3]))]
    rig = Rig(B, net, 1, 1, 1, top=f'shards = {r.choice([1, 2, 3])}\nreplicas = 1'); rig.load(base); ints and rig.http('intents', ints, method='PUT'); rig.http('changes', [{'switch': n, 'seq': 1, 'ops': [{'op': 'nonsense'}]} for n in blind]); seq, passed = collections.Counter(), []
    for i, s in enumerate(steps):
        path = 'edits?' if 'edits' in s[0] else 'changes?atomic=true&'; v = rig.http(path + 'dry_run=true', s, timeout=60)[1][0]; C[f"{v.get('result')} {v.get('reason', '')[:10]}"] += 1
        if v.get('result') == 'safe' or v.get('expected'): passed.append(i)
        if 'switch' in s[0]: seq.update(l['switch'] for l in s); s = [{**l, 'seq': seq[l['switch']]} for l in s]
        if rig.http(path[:-1], s, timeout=60)[1][0].get('result') in (None, 'refused'): C['cut short'] += 1; break
    rig.close(); has_rewrites = any(x in jl(base) for x in ('encap', 'decap', '"lookup"', '"set"')); g.on['rew'] = False
    for k in range(8):
        T = tables(base); rewrites = has_rewrites and k % 2
        for n in blind:
            ports = list(g.adj[n]); x = r.random()
            act = lambda: g.rewrite(n) if rewrites and r.random() < .5 else r.choice(['deliver', 'deny', 'discard', 'decap' if rewrites else 'deliver'] + [{'ports': g.sub(ports + g.edges[n][:1])}] * 3 + [{'ports': ports}])
            if x < .5: T[n] = {}
            put(T, [{'switch': n, 'ops': [{'op': 'set_route', 'vrf': v, 'dst': p, 'action': act()} for v, p in ([(v, p) for v in g.vrfs for p in ('0.0.0.0/0', '::/0')] + [(v, g.near(p)) for v, p, _ in g.hot + g.P[:20] if r.random() < x])]
                + [g.F(g.match(.7), act(), ports=g.sub(ports)) for _ in range(r.choice([0, 0, 3]))] + [{'op': 'set_port', 'port': p, 'up': r.random() < .85} for p in ports]}])
        for flags in (), ('--from-scratch',):
            vs = offline(B, d, net, as_base(T), ints, steps, flags, 3); unexpected = lambda i: {w['kind'] for w in vs[i]['violations']} - {'intent'} - {e['kind'] for e in steps[i][0].get('expect', [])}
            wrong = [i for i in passed if i in vs and vs[i]['result'] == 'unsafe' and not vs[i].get('expected') and (not rewrites or unexpected(i))]; C['compared'] += len(passed)
            if not wrong: break
        else: C['BAD'] += 1; print('BAD', seed, k, blind, wrong, has_rewrites, [(w['kind'], w['finding']) for w in vs[wrong[0]]['violations']], str(steps[wrong[0]])[:500], flush=True); shutil.copytree(d, f'{tempfile.gettempdir()}/bad-blind-{seed}', dirs_exist_ok=True); break
shutil.rmtree(d); print('END', seed, dict(C)); sys.exit(bool(C['BAD']))
