"""plans.py BINARY SEED SECONDS SIZES [cluster]: every order that a plan allows must be safe (G13), with intents, ACLs and rewrites too."""
from rig import *
from nets import *
import re
enter_namespace(); B, seed, end, C, d = sys.argv[1], int(sys.argv[2]), time.time() + float(sys.argv[3]), collections.Counter(), tempfile.mkdtemp(); CLUSTER = sys.argv[5:]
while time.time() < end or not C:
    seed += 1; r = random.Random(seed); g, net, base, _ = network(seed, r.choice(eval(sys.argv[4])), 0); ints = intents(g, r, r.choice([0, 1, 3, 8])); C['cases'] += 1; T0 = tables(base)
    if sum(len(l['ops']) for l in base) > 2500: continue
    if CLUSTER: rig = Rig(B, net, 1, 1, 1, top='shards = 3\nreplicas = 1'); rig.load(base); ints and rig.http('intents', ints, method='PUT')
    for f, x in ('n', [net]), ('b', base), ('i', ints): open(f'{d}/{f}', 'w').write(jl(x))
    for k in range(8):
        ops = []; g.T = {n: dict(T0[n]) for n in g.sw}
        for _ in range(r.choice([1, 1, 2])):
            v, p, h = g.pick(); g.pthin = r.choice([0, .5, 1]); x = r.random(); q = g.near(p)
            if x < .3: ops += g.announce(v, q, h, r.choice([2, 999]))
            elif x < .55: ops += g.announce(v, q, r.choice([[r.choice(g.tors)], list(dict.fromkeys(h + [r.choice(g.tors)]))]))
            elif x < .65: ops += g.announce(v, f'99.{k}.0.0/24', h)
            elif x < .85:      # other paths to the same place
                order = list(h); far = [n for n in g.sw if n not in h]
                while far: n = r.choice([n for n in far if any(y in order for y, _ in g.adj[n].values())]); ops.append((n, {'op': 'set_route', 'vrf': v, 'dst': q, 'action': {'ports': g.sub([p for p, (y, _) in g.adj[n].items() if y in order])}})); order.append(n); far.remove(n)
            else: ops += g.move()[:30]
        by = collections.defaultdict(list); [by[n].append(o) for n, o in ops]; lines = [{'switch': n, 'ops': os_} for n, os_ in by.items()]
        for l in lines:
            for i, o in enumerate(l['ops']):
                if isinstance(o.get('action'), dict) and o['op'] == 'set_route' and (gid := o['action'].get('group', '')).startswith('gp'): l['ops'][i] = {**o, 'action': {'ports': gid[1:].split('_')}}
            l['ops'] = [o for o in l['ops'] if o['op'] != 'set_group'] or l['ops']
        if not lines: continue
        expect = [{'kind': k} for k in ('black_hole', 'inconsistent', 'intent', 'loop') if r.random() < .4] if r.random() < .5 else []
        lines = [{**l, **({'expect': expect} if expect and r.random() < .93 else {})} for l in lines]; r.shuffle(lines); open(d + '/c', 'w').write(jl(lines))
        p = subprocess.run(['prlimit', '--cpu=5', B, 'plan', '--effort', '3000', *(['--server', rig.env['HOPCHECK_SERVER']] if CLUSTER else ['--network', d + '/n', '--base', d + '/b', *['--intents', d + '/i'] * bool(ints)]), d + '/c'], capture_output=True, text=True); C[f'exit {p.returncode}'] += 1
        if p.returncode not in (0, 1, 2, 3, -9, -24): print('BAD crash', seed, k, p.stderr[-300:]); C['BAD'] += 1
        if p.returncode: continue
        out = [json.loads(x) for x in p.stdout.splitlines()]; rounds = collections.defaultdict(list); [rounds[l['meta']['round']].append(l) for l in out]; C['large rounds'] += sum(len(x) > 8 for x in rounds.values()); T, steps = tables(base), []
        for _ in range(12):
            order = [[l] for x in rounds.values() for l in r.sample(x, len(x))]; steps += [(s, True) for s in order] + [([{k: l[k] for k in ('switch', 'ops')} for l in put(T, [s[0] for s in order])], False)]; put(T, steps[-1][0])
        for flags in (), ('--from-scratch',):
            vs = offline(B, d, net, base, ints, [s for s, _ in steps], flags, 4); wrong = [i for i, v in vs.items() if steps[i][1] and v['result'] == 'unsafe' and not v.get('expected')]; C['steps'] += len(vs)
            if not wrong: break
        else: C['BAD'] += 1; print('BAD', seed, k, wrong[:5], [len(x) for x in rounds.values()], [(w['kind'], w['finding']) for w in vs[wrong[0]]['violations']], str(steps[wrong[0]])[:500], flush=True); shutil.copytree(d, f'{tempfile.gettempdir()}/bad-plan-{seed}', dirs_exist_ok=True); break
    if CLUSTER: rig.close()
shutil.rmtree(d); print('END', seed, dict(C)); sys.exit(bool(C['BAD']))
