"""Random working networks (gen*.py), with many intents that fit them, and edits."""
import random, json, collections, subprocess, gen, gen2, gen3
def key(o): return ('x', o['op'].split('_')[1], o['id']) if o['op'].endswith(('premise', 'unmodelled')) else gen.key(o)
def gone(k): return {'op': 'delete_' + k[1], 'id': k[2]} if k[0] == 'x' else gen.gone(k)
jl = lambda ls: ''.join(json.dumps(x, separators=(',', ':')) + '\n' for x in ls)
def network(seed, size, n, sort=None):
    r = random.Random(seed); g = {'gen': gen.G, 'gen2': gen2.G, 'gen3': gen3.H}[sort or r.choice(['gen2', 'gen2', 'gen3'] if size < 20 else ['gen2'])](seed, size); steps = collections.defaultdict(list)
    for l in g.steps(n): steps[l.pop('step')].append(l); del l['seq']
    return g, {'vrfs': g.vrfs, 'switches': g.switches, 'links': g.links}, g.base, list(steps.values())
def intents(g, r, most, tag='i'):
    out = []; entries = [s for s in g.switches if s['edge_ports'] or not s['transit']]
    def place(s): return {'switch': s['name'], **({'port': r.choice(s['edge_ports'][:3] + ['h*'])} if s['edge_ports'] and r.random() < .5 else {})}
    while len(out) < most:
        v, p, h = g.pick(); must = r.choice(['reach'] * 3 + ['not_reach', 'not_reach', 'pass', 'avoid', 'avoid', 'agree', 'spread']); x = r.random()
        m = {'dst': g.near(p), 'vrf': v} if x < .5 else {'dst': p} if x < .6 else {**g.match(0), 'dst': g.near(p), 'vrf': v} if x < .85 else g.match(.3)
        if ':' in m.get('dst', ''): m.pop('src', 0)
        it = {'must': must, 'match': m}
        if r.random() < .15: it['except'] = [g.match(.6) for _ in range(r.choice([1, 3]))]; it['except'] = [e for e in it['except'] if 'dport' in e and 'dport' not in m and e['dport'] != [0, 65535]] or None
        if must in ('reach', 'pass', 'agree') and r.random() < .6: it['to'] = [{'switch': y} for y in h]
        if must == 'not_reach' and r.random() < .7: it['to'] = [{'switch': y} for y in r.sample(g.sw if r.random() < .3 else g.tors, 1) + g.hotsw[:r.randrange(3)]]
        if must == 'pass': it['via'] = r.choice([[{'switch': y} for y in h], [{'switch': y} for y in {y for z in h for y, _ in g.adj[z].values()}], [{'switch': g.where()[0] + '*'}]])
        if must == 'avoid': it['via'] = [{'switch': r.choice([g.where(), r.choice(g.tors)])}]
        if must == 'spread': it['ports'] = r.choice([1, 2, 2, 3])
        it = {k: x for k, x in it.items() if x is not None}
        for _ in range(r.choice([1, 1, 3, 8])):
            fr = r.choice([[place(r.choice(entries)) for _ in range(2 if must == 'agree' else 1)]] * 6 + [[{'switch': 't*'}], None])
            if must == 'spread': fr = [{'switch': g.where()}]
            out.append({'id': f'{tag}{len(out)}', **it, **({'from': fr} if fr else {})})
    return out
def put(T, lines):
    """Applies lines to tables, and gives the lines that take them back."""
    back = []
    for l in lines:
        t, was = T[l['switch']], {}
        for o in l['ops']:
            for k in [k for k in t if k[0] != 'p'] if o['op'] == 'clear' else [key(o)]: was.setdefault(k, t.pop(k, None))
            if o['op'].startswith('set') and not o.get('up'): t[key(o)] = o
        back.append({'switch': l['switch'], 'ops': [o or gone(k) for k, o in was.items()]})
    return back[::-1]
def tables(base): T = collections.defaultdict(dict); put(T, base); return T
def as_base(T): return [{'switch': n, 'ops': list(t.values())} for n, t in T.items()]
def kinds(v, field='violations'): return {w.get('intent') or w['kind'] for w in v.get(field, [])}
def gist(v): return v['result'], v.get('reason'), sorted(kinds(v)), bool(v.get('expected'))
def offline(binary, d, net, base, ints, steps, flags=('--from-scratch',), timeout=20):
    """The verdict of each step, as far as there was time."""
    seq, lines = collections.Counter(), []
    for i, ls in enumerate(steps):
        for l in ls:
            if 'edits' in l: lines.append({k: l[k] for k in ('edits', 'expect') if k in l}); continue
            seq[l['switch']] += 1; lines.append({**{k: l[k] for k in ('switch', 'ops', 'expect') if k in l}, 'seq': seq[l['switch']], 'step': i + 1, 'meta': i})
    for name, x in ('o-net', [net]), ('o-base', base), ('o-intents', ints), ('o-changes', lines): open(f'{d}/{name}', 'w').write(jl(x))
    try: p = subprocess.run(['prlimit', '--as=5000000000', f'--cpu={int(timeout) + 1}', binary, '--json', 'check', *flags, '--network', d + '/o-net', '--base', d + '/o-base', *['--intents', d + '/o-intents'] * bool(ints), d + '/o-changes'], capture_output=True, timeout=15 * timeout); out = p.stdout
    except subprocess.TimeoutExpired as e: out, p = e.stdout or b'', None
    if p and p.returncode not in (0, 1, 3, -9, -24): raise Exception((p.returncode, p.stderr[:400], [x for x in out.split(b'\n') if b'"refused"' in x][:1]))
    edits = (i for i, ls in enumerate(steps) if 'edits' in ls[0])
    return {v['meta'] if 'meta' in v else next(edits): v for v in map(json.loads, out.split(b'\n')[:-1])}
def an_edit(g, r, off):
    """An edit of links, edge ports or switches. `off` has what takes earlier ones back."""
    if off: return off.pop()
    x = r.random(); a = g.where()
    if x < .4: l = r.choice([l for l in g.links if a in l[::2]]); there, back = [{'op': 'remove_link', 'link': l}], [{'op': 'add_link', 'link': l}]
    elif x < .6: there, back = ([{'op': o + '_edge_port', 'switch': a, 'port': 'nowhere'}] for o in ('add', 'remove'))
    elif x < .7: l = [a, 'nowhere', r.choice(g.sw), 'new']; there, back = [{'op': 'add_link', 'link': l}], [{'op': 'remove_link', 'link': l}]
    elif x < .8: there, back = ([{'op': o + '_vrf', 'vrf': 'fresh'}] for o in ('add', 'remove'))
    else:
        l, m = r.choice([l for l in g.links if a in l[::2]]), r.choice(g.links)
        if l == m: return an_edit(g, r, off)
        swap = lambda old, new: [{'op': 'remove_link', 'link': y} for y in old] + [{'op': 'add_link', 'link': y} for y in new]; crossed = [l[:2] + m[2:], m[:2] + l[2:]]; there, back = swap([l, m], crossed), swap(crossed, [l, m])
    off.append(back); return there
def a_doubt(g, r):
    """A line that sets or deletes a premise or an unmodelled rule."""
    n = r.choice(g.hotsw); v, p, h = g.pick(); x = r.random(); ports = list(g.adj[n]); o = {'id': r.choice('ab'), 'why': 'test'}
    if x < .25: return {'switch': n, 'ops': [{'op': 'delete_' + k, 'id': i} for k in ('premise', 'unmodelled') for i in 'ab']}
    if x < .33: return {'switch': n, 'ops': [{'op': 'set_unmodelled', **o, 'match': {**g.match(1), 'dport': 53}}]}
    if x < .4: return {'switch': n, 'ops': [{'op': 'set_premise', **o, 'port': r.choice(ports), 'up': True, **r.choice([{}, {'multipath': True}])}]}
    way = g.toward(n, h); fit = r.choice([{'never': [y for y in ports if y not in way] or ports[:1], 'unrouted': True}, {'each': [way or g.edges[n] or ports], 'never': []}, {'onward': True}])
    return {'switch': n, 'ops': [{'op': 'set_premise', **o, 'vrf': v, 'dst': p, 'subject': r.choice(['sources', 'sources', 'destinations', 'route', g.pick()[1], r.choice(g.P)[1]]), **fit}]}
class Narrow(gen2.G):
    """No rewrites at first, and filters that name a VRF and a prefix, so that a leader sends each to few shards."""
    def topo(s): s.on.update(rew=False, acl=True, pbr=True, flows=True, wide=False, hair=False, fence=False); super().topo()
    def match(s, pd=.5, rich=False): v, p, _ = s.pick(); return {'vrf': v, 'dst': s.near(p) if s.p(.3) else p, **({'dport': s.r.choice(s.dports)} if s.p(.5) else {})}
    def move(s):
        if s.p(.5): return super().move()
        x = s.r.choice(s.hotsw); i = s.r.choice('abc')
        return [(x, {'op': 'delete_filter', 'id': i} if s.p(.3) else s.F(s.match(), s.r.choice(['deny', 'deny', 'discard', s.action(x)]), id=i))]
def narrow_network(seed, size, n):
    g, out = Narrow(seed, size), []; g.hot = g.r.sample(g.P, min(len(g.P), 6))
    for count in 110, n:
        steps = collections.defaultdict(list)
        for l in g.steps(count): steps[l.pop('step')].append(l); del l['seq']
        base = base if out else g.base; out += steps.values(); g.on['rew'] = True; g.ends = {i: p.split('/')[0] for i, (v, p, h) in enumerate(g.hot)}
    return g, {'vrfs': g.vrfs, 'switches': g.switches, 'links': g.links}, base, out
def switch_back(net, x):
    s = next(s for s in net['switches'] if s['name'] == x)
    return [{'op': 'add_switch', 'switch': x, **{k: v for k, v in s.items() if k != 'name'}}] + [{'op': 'add_link', 'link': l} for l in net['links'] if x in l[::2]]
