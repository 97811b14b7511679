"""GEN=wide: few switches with 60 to 700 ports, over 256 lists of filters, rows of over 1,024 filters, ports that come late, edits."""
import random, collections
def parse(x): raise ValueError
def make(seed, size, N):
    r = random.Random(seed); n = r.randint(2, 5); S = [f's{i}' for i in range(n)]
    E = [(S[i], S[r.randrange(i)]) for i in range(1, n)] + [tuple(r.sample(S, 2)) for _ in range(r.randint(0, n))]
    links = []; nb = {s: {} for s in S}; nm = lambda: f'{r.choice("aehpz")}{next(cnt)}'; import itertools; cnt = itertools.count()
    for a, b in E:
        for _ in range(r.choice([1, 1, 2, 3, 40, 70] if r.random() < .97 else [280])): p, q = nm(), nm(); links.append([a, p, b, q]); nb[a][p] = b; nb[b][q] = a
    r.shuffle(links); ed = {s: [nm() for _ in range(r.choice([0, 0, 2, 34, 63, 65, 130, 270, 300]))] for s in S}; ed[S[0]] = ed[S[0]] or [nm()]; ut = r.choice([1, .6, .2])
    net = {'links': links, 'switches': [{'name': s, 'u_turns': r.random() < ut, 'transit': r.random() < .5, 'edge_ports': list(ed[s])} for s in S]}
    K = r.randint(1, 3); pre = lambda k: f'10.{k}.0.0/16'; host = lambda k, j=1: f'10.{k}.{j // 200}.{j % 200}'
    homes = [r.sample(S, r.choice([1, 1, 2])) for _ in range(K)]; rank = []
    for h in homes:
        o = list(h)
        while len(o) < n: o.append(r.choice([b for a in o for b in nb[a].values() if b not in o]))
        rank.append(o)
    def sub(l):
        l = list(l); x = r.random()
        if x < .3: return [r.choice(l)]
        if x < .5: return l
        if x < .7: i = r.randrange(len(l)); return l[i:i + r.choice([2, 10, 64])]
        return r.sample(l, min(len(l), r.choice([2, 2, 3, len(l) // 2 + 1, max(1, len(l) - 1)])))
    RW = r.choice([0, 0, .3])
    def rewrite(s, k): return r.choice([{'set': {'dscp': 1}}, {'decap': True}] + ([{'encap': {'dst': host(k + 1)}}, {'set': {'dst': host(k + 1)}}] * 2 if k + 1 < K else [])) 
    def good(s, k):
        if s in homes[k]: return {'ports': sub(ed[s])} if ed[s] else 'deliver'
        return {'ports': sub([p for p, b in nb[s].items() if rank[k].index(b) < rank[k].index(s)])}
    route = lambda k, a, d=None: {'op': 'set_route', 'dst': d or pre(k), 'action': a}
    def m(k): return {**r.choice([{'dst': pre(k)}] * 3 + [{'dst': host(k, r.randrange(1, 4))}, {}]), **r.choice([{}, {}, {'dport': r.randrange(3)}, {'dport': [0, r.randrange(4)]}, {'src': f'9.0.0.{r.randrange(3)}'}, {'src': '9.0.0.0/24'}])}
    allp = lambda s: list(nb[s]) + ed[s]
    def where(s): return r.choice([None, sub(allp(s)), sub(allp(s)), sub(nb[s]), sub(ed[s] or nb[s]), [r.choice(allp(s))], [r.choice(allp(s)), nm()]])
    def flt(s, id=None):
        k = r.randrange(K); out = r.random() < .35; p = where(s)
        a = r.choice(['deny', 'permit']) if out else r.choice(['deny', 'deny', 'permit', 'discard', good(s, k), good(s, k), {'ports': sub(nb[s])}] + [rewrite(s, k)] * bool(RW))
        return {'op': 'set_filter', 'id': id or f'f{r.randrange(5)}', 'priority': r.choice([0, 90, 150, 300]), 'match': m(k), 'action': a, 'stage': 'out' if out else 'in', **({'ports': p} if p else {})}
    def family(s):
        """One list for each port."""
        k = r.randrange(K); stage = r.choice(['in', 'in', 'out']); ps = r.choice([allp(s), ed[s] or allp(s), list(nb[s])]); x = m(k); a = r.choice(['deny', 'deny', 'permit'] + [good(s, k)] * (stage == 'in')); t = r.randrange(2); pair = r.random() < .3
        ps = r.sample(ps, len(ps) if r.random() < .6 else min(len(ps), r.choice([255, 256, 257, 33])))
        return [{'op': 'set_filter', 'id': f'l{t}{p}', 'priority': 100, 'stage': stage, 'ports': [p] + [ps[i - 1]] * pair, 'match': x, 'action': a} for i, p in enumerate(ps)]
    def row(s):
        k = r.randrange(K); stage = r.choice(['in', 'out']); p = where(s); c = r.choice([1020, 1024, 1030, 1200]); a = r.choice(['deny', 'deny', 'permit']); f = r.choice(['src', 'src', 'dst']); pr = r.choice([50, 120])
        return [{'op': 'set_filter', 'id': f'r{i}', 'priority': pr, 'stage': stage, **({'ports': p} if p else {}), 'action': a, 'match': {'dst': pre(k), 'src': f'9.0.{i >> 8}.{i & 255}'} if f == 'src' else {'dst': host(k, i)}} for i in range(c)]
    B = {s: [route(k, good(s, k)) for k in range(K)] for s in S}; ROWS = r.random() < float(__import__("os").environ.get("ROWS", .15))
    for s in S:
        for _ in range(r.choice([0, 1, 1, 2])): B[s] += family(s)
        if ROWS and r.random() < .4: B[s] += row(s)
        B[s] += [flt(s) for _ in range(r.choice([0, 0, 1]))]
    key = lambda o: ('f', o['id']) if 'id' in o else ('p', o['port']) if 'port' in o else ('r', o['dst'])
    T = {s: {key(o): o for o in B[s]} for s in S}; ch, seq, undo = [], collections.Counter(), []
    for step in range(N):
        if undo and r.random() < .75: lines = undo.pop(); bad = False
        else:
            lines, bad = [], False
            for s in r.sample(S, r.choice([1] * 6 + [2])):
                k, x = r.randrange(K), r.random(); bad |= x > .2; have = [o for o in T[s].values() if o['op'] == 'set_filter']
                if x < .2: ops = [route(k, good(s, k), r.choice([None, None, host(k)]))]
                elif x < .32: ops = [route(k, r.choice([{'ports': sub(nb[s])}] * 4 + [{'ports': sub(allp(s))}, 'deny', 'discard'] + [rewrite(s, k)] * bool(RW)), r.choice([None, host(k)]))]
                elif x < .35: ops = [{'op': 'delete_route', 'dst': pre(k)}]
                elif x < .47: ops = [{'op': 'set_port', 'port': p, 'up': False} for p in sub(r.choice([allp(s), nb[s]] + [o['action']['ports'] for o in T[s].values() if isinstance(o.get('action'), dict) and 'ports' in o['action']]))]
                elif x < .62 and have: ops = [{'op': 'delete_filter', 'id': o['id']} for o in r.sample(have, min(len(have), r.choice([1, 1, 1, 3, 50])))]
                elif x < .74 and have: o = dict(r.choice(have)); g = flt(s); f = r.choice(['ports', 'match', 'priority']); o.pop(f, 0); o.update({f: g[f]} if f in g else {}); ops = [o]
                elif x < .79: ops = family(s); bad = r.random() < .5
                elif x < .8 and ROWS: ops = row(s)
                else: ops = [flt(s)]
                lines.append((s, ops))
        if bad and r.random() < .9: undo.append([(s, [T[s].get(key(o)) or ({'op': 'delete_filter', 'id': o['id']} if 'id' in o else {**o, 'up': True} if 'port' in o else {'op': 'delete_route', 'dst': o['dst']}) for o in ops]) for s, ops in lines])
        for s, ops in lines: seq[s] += 1; ch.append({'switch': s, 'seq': seq[s], 'step': step + 1, 'ops': ops}); T[s].update({key(o): o for o in ops})
    return net, [{'switch': s, 'ops': B[s]} for s in S], ch
