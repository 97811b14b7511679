"""Generator for the engine tester's fuzz.py (GEN=edges): small healthy networks, dual stack, with a few rewrites, and rule families just past the
limits that changed since 62fe8025 (17+ losses, 17+ range cuts, shuffled ACL runs, 257+ overridden flows, covering `out` filters, joined `expect`s)."""
import random, itertools, collections
def parse(x): raise ValueError
def make(seed, size, N):
    r = random.Random(seed); n = r.randint(3, 7); S = [f's{i}' for i in range(n)]; V = ['default', 'red'][:r.choice([1, 2])]
    E = [(S[i], S[r.randrange(i)]) for i in range(1, n)] + [tuple(r.sample(S, 2)) for _ in range(r.randint(1, n + 2))]
    links = [[a, f'p{i}', b, f'q{i}'] for i, (a, b) in enumerate(E)]; nb = collections.defaultdict(dict)
    for a, p, b, q in links: nb[a][p] = b; nb[b][q] = a
    edge = [s for s in S if r.random() < .6] or S[:1]; ut = r.choice([1, .7, .3])
    net = {'vrfs': V, 'links': links, 'switches': [{'name': s, 'u_turns': r.random() < ut, 'transit': r.random() < (.3 if s in edge else .9), 'edge_ports': ['h', 'g'] * (s in edge)} for s in S]}
    K = r.randint(2, 5); six = r.choice([0, .4, 1]); fam = [r.random() < six for _ in range(K)]; vr = [r.choice(V) for _ in range(K)]
    host = lambda k, j=1: f'2001:db8:{k}::{j}' if fam[k] else f'10.{k}.0.{j}'
    pre = lambda k: f'2001:db8:{k}::/48' if fam[k] else f'10.{k}.0.0/16'
    homes = [r.sample(S, r.choice([1, 1, 2, 2, 3])) for _ in range(K)]; rank = []
    for h in homes:
        o = list(h)
        while len(o) < n: o.append(r.choice([b for a in o for b in nb[a].values() if b not in o]))
        rank.append(o)
    sub = lambda l: r.sample(l, r.randint(1, len(l)))
    def rewrite(s, k):
        t = r.randrange(k + 1, K) if k + 1 < K and r.random() < .95 else None; f = lambda: r.choice([{}, {}, {'dscp': r.randrange(3)}, {'dport': r.randrange(40)}, {'src': r.choice(['9.0.0.1', '9::1'])}])
        if t is None or r.random() < .25: a = {'decap': True, **r.choice([{}] * 5 + [{'lookup': r.choice(V)}, {'set': {'dscp': 1}}, {'set': {'dst': host(K - 1)}}])}
        else:
            o = lambda t: {'vrf': vr[t], 'dst': host(t, r.choice([1, 1, 2])), **{k: v for k, v in f().items() if k != 'src'}}
            a = r.choice([{'encap': o(t)}] * 3 + [{'encap': [o(t), o(r.randrange(k + 1, K))]}, {'encap': o(t), 'set': {'dscp': 2}}] + [{'lookup': vr[t], 'set': {'dst': host(t), **f()}}] * 4 * (fam[t] == fam[k]))
        return {**a, 'ports': sub(list(nb[s]))[:2]} if r.random() < .15 else a
    def end(s, k): return rewrite(s, k) if r.random() < RW else {'ports': sub(['h', 'g'])} if s in edge else 'deliver'
    RW = r.choice([0, 0, .4, .8]); same = {}
    def good(s, k):
        if s in homes[k]:
            a = end(s, k)
            return same.setdefault(k, a) if 'ports' not in a and r.random() < .6 else a
        return {'ports': sub([p for p, b in nb[s].items() if rank[k].index(b) < rank[k].index(s)])}
    route = lambda k, a, d=None: {'op': 'set_route', 'vrf': vr[k], 'dst': d or pre(k), 'action': a}
    def dst(k): return r.choice([{'vrf': vr[k], 'dst': pre(k)}] * 3 + [{}, {'dst': host(k)}, {'dst': f'2001:db8::1/ffff:ffff::1' if fam[k] else '10.0.0.1/255.0.0.1'}])
    def m(k): a = r.randrange(40); return {**dst(k), **r.choice([{}, {'dscp': r.randrange(3)}, {'dport': a}, {'dport': [a, a + r.randrange(30)]}, {'sport': [0, a]}])}
    def acl():
        k = r.randrange(K); d = dst(k); c = r.choice([2, 5, 20, 30, 55]); w = r.choice([1, 2]); f = r.choice(['dport', 'dport', 'sport']); act = r.choice(['deny', 'permit'])
        run = [({**d, f: [i * w, i * w + w - 1 + (i % 3 == 0 and r.random() < .3)]}, act) for i in range(c)] + [({**d, f: [c * w, 65535]}, act)] * (r.random() < .5)
        return [[(m(k), r.choice(['deny', 'permit']))] * r.randrange(2), run, [(d, 'deny')] * (act == 'permit'), [(m(k), 'deny')] * r.randrange(2)]
    A = [acl() for _ in range(r.choice([0, 1, 1, 2]) if RW else 2)]; have = collections.defaultdict(dict)
    def bind(s, j, stage, ports):
        es = [e for run in A[j] for e in r.sample(run, len(run))]
        if r.random() < .25: es.pop(r.randrange(len(es)))
        return [{'op': 'delete_filter', 'id': i} for i in have[s] if i.startswith(f'a{j}{stage}')] + [{'op': 'set_filter', 'id': f'a{j}{stage}{i}', 'priority': 100 - i, 'stage': stage, 'match': x, 'action': a, **({'ports': ports} if ports else {})} for i, (x, a) in enumerate(es)]
    where = lambda s: r.choice([None, None, list(nb[s]), sub(list(nb[s]))] + [['h', 'g'], ['h']] * (s in edge))
    def flt(s):
        k = r.randrange(K); out = r.random() < .25; p = where(s)
        a = r.choice(['deny', 'permit']) if out else r.choice(['deny', 'permit', good(s, k), good(s, k), {'ports': [r.choice(list(nb[s]))]}] + [{'set': {r.choice(['dscp', 'dport']): r.randrange(3)}}, rewrite(s, k)] * bool(RW))
        return {'op': 'set_filter', 'id': f'f{r.randrange(3)}', 'priority': r.choice([0, 90, 150, 300]), 'match': m(k), 'action': a, 'stage': 'out' if out else 'in', **({'ports': p} if p else {})}
    B = {s: [route(k, good(s, k)) for k in range(K) if r.random() < .97] for s in S}
    for k in range(K - 1):      # tunnels that come out where the inner header has an exit
        if r.random() < RW: s = r.choice(S); B[s].append(route(k, rewrite(s, k)))
    for j in range(len(A)):
        stage, mode = r.choice(['in', 'out']), r.randrange(3)
        for s in edge if mode == 0 else sub(S): B[s] += bind(s, j, stage, ['h', 'g'] if mode == 0 else list(nb[s]) if mode == 1 else where(s))
    if r.random() < .12:
        k = r.randrange(K); s = r.choice(S); path = []
        for _ in range(r.randint(0, 2)): p = r.choice(list(nb[s])); path.append((s, {'ports': [p]})); s = nb[s][p]
        for s, a in path + [(s, {'ports': ['h']} if s in edge else 'deliver')]: B[s] += [{'op': 'set_filter', 'id': f'w{i}', 'priority': 200, 'match': {'vrf': vr[k], 'dst': host(k), 'dport': 2 * i}, 'action': a} for i in range(260)]
    for s in S: B[s] += [flt(s) for _ in range(r.choice([0, 0, 0, 1]))]; have[s] = {o['id']: 1 for o in B[s] if 'id' in o}
    key = lambda o: o.get('id') or o.get('port') or (o['vrf'], o['dst'])
    T = {s: {key(o): o for o in B[s]} for s in S}; ch, seq, undo = [], collections.Counter(), []
    for step in range(N):
        if undo and r.random() < .8: lines = undo.pop(); bad = False
        else:
            lines, bad = [], False
            for s in r.sample(S, r.choice([1] * 6 + [2, 3])):
                k, x = r.randrange(K), r.random(); bad |= x > .5
                if x < .42: ops = [route(k, good(s, k), r.choice([None, None, None, host(k)]))]
                elif x < .5 and A: j = r.randrange(len(A)); old = [o for i, o in T[s].items() if i[:2] == f'a{j}' and 'stage' in o]; ops = bind(s, j, old[0]['stage'], old[0].get('ports')) if old else []
                elif x < .6: ops = [route(k, r.choice([{'ports': sub(list(nb[s]))}] * 4 + [end(s, k), 'deny', 'discard']), r.choice([None, host(k)]))]
                elif x < .65: ops = [{'op': 'delete_route', 'vrf': vr[k], 'dst': d} for d in [pre(k)] + [host(k, j) for j in range(1, r.choice([1, 20]))]]
                elif x < .67: a = good(s, k); ops = [route(k, a, host(k, j)) for j in range(1, 20)] if 'encap' not in a else []; bad = False
                elif x < .75: ops = [{'op': 'set_port', 'port': r.choice(list(nb[s]) + ['h'] * (s in edge)), 'up': False}]
                elif x < .83 and have[s]: ops = [{'op': 'delete_filter', 'id': r.choice(list(have[s]))}]
                else: ops = [flt(s)]
                lines.append((s, ops))
        if bad: undo.append([(s, [T[s].get(key(o)) or ({'op': 'delete_filter', 'id': o['id']} if 'id' in o else {**o, 'up': True} if 'port' in o else {'op': 'delete_route', 'vrf': o['vrf'], 'dst': o['dst']}) for o in ops]) for s, ops in lines]) if r.random() < .93 else 0
        for i, (s, ops) in enumerate(lines):
            seq[s] += 1; ch.append({'switch': s, 'seq': seq[s], 'step': step + 1, 'ops': ops}); T[s].update({key(o): o for o in ops}); have[s].update({o['id']: 1 for o in ops if 'id' in o})
            if not i and r.random() < .1:
                f = r.choice(['dport', 'sport']); rs = [[j * 2, j * 2 + 1 + (r.random() < .4)] for j in range(24)] + [[48, 65535]]; r.shuffle(rs)
                ch[-1]['expect'] = [{'kind': kind, 'match': {f: x}} for x in rs[r.randrange(2):] for kind in ('loop', 'black_hole', 'inconsistent')]
    return net, [{'switch': s, 'ops': B[s]} for s in S], ch
