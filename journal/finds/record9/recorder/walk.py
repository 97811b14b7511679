"""Follows a witness's path on tables of my own, through rewrites too. It shares no code with hopcheck."""
import functools, ipaddress
@functools.cache
def span(p):
    a, _, m = p.partition('/'); a = ipaddress.ip_address(a); w = a.max_prefixlen; m = int(ipaddress.ip_address(m)) if '.' in m else (1 << w) - (1 << w - int(m or w)); return a.version, int(a) & m, m
def inside(a, p): f, b, m = span(p); g, x, _ = span(a); return f == g and x & m == b
def holds(m, h): return all(inside(h[k], x) if k in ('dst', 'src') else x[0] <= h[k] <= x[1] if isinstance(x, list) else x == h[k] for k, x in m.items())
def outer(e):
    h = {'vrf': 'default', 'src': '::' if ':' in e['dst'] else '0.0.0.0', 'proto': 0, 'sport': 0, 'dport': 0, 'dscp': 0, **{'vxlan': {'proto': 17, 'dport': 4789}, 'ipip': {'proto': 4}}.get(e.get('type'), {}), **e}; h.pop('type', 0); return h
class Walker:
    def __init__(s, net): s.peer = {(a, p): (b, q) for l in net['links'] for a, p, b, q in (l, l[2:] + l[:2])}; s.sw = {x['name']: x for x in net['switches']}
    def ways(s, T, n, port, stack, is_fib):
        """(port that it leaves by, its end or next state)"""
        t, h = T[n], stack[0]
        def best(stage, port, h): return min((o for k, o in t.items() if k[0] == 'f' and o.get('stage', 'in') == stage and ('ports' not in o or port in o['ports']) and holds(o.get('match', {}), h)), key=lambda o: (-o['priority'], o['id']), default={'action': 'permit'})['action']
        a = 'permit' if is_fib else best('in', port, h)
        if a == 'permit': a = max((o for k, o in t.items() if k[0] == 'r' and k[1] == h['vrf'] and inside(h['dst'], k[2])), key=lambda o: span(o['dst'])[2], default={'action': 'none'})['action']
        if a == 'decap': a = {'decap': True}
        if isinstance(a, str): return [(None, {'none': 'no_route', 'deny': 'denied', 'deliver': 'delivered', 'discard': 'discard'}[a])]
        if a.get('decap') and not (stack := stack[1:]): return [(None, 'delivered')]
        h = {**stack[0], **({'vrf': a['lookup']} if 'lookup' in a else {}), **{k: x for k, x in a.get('set', {}).items() if k not in ('dst', 'src') or span(x)[0] == span(stack[0]['dst'])[0]}}; stacks = [[h] + stack[1:]]
        if e := a.get('encap'): stacks = [[outer(x)] + stacks[0] for x in (e if isinstance(e, list) else [e])]
        if len(stacks[0]) > 5: return [(None, 'loop')]
        if 'ports' not in a and 'group' not in a: return [(None, (n, None, x, True)) for x in stacks]
        up = lambda n, p: ('p', p) not in T[n]
        live = [p for p in a.get('ports', t.get(('g', a.get('group')), {}).get('ports', [])) if up(n, p) and ((n, p) not in s.peer or up(*s.peer[n, p])) and (s.sw[n].get('u_turns', True) or p != port)]
        return [(p, 'denied' if best('out', p, x[0]) == 'deny' else 'delivered' if p in s.sw[n]['edge_ports'] else (*s.peer[n, p], x, False) if (n, p) in s.peer else 'unlinked_port') for p in live for x in stacks] or [(None, 'no_live_port')]
    def is_true(s, T, w):
        for path in w['paths']:
            hops = path['hops']; runs = [[(hops[0]['switch'], hops[0]['in'], [w['header']], False)]]
            for i, x in enumerate(hops[:-1]): runs = [r + [to] for r in runs for p, to in s.ways(T, *r[-1]) if p == x['out'] and to[:2] == (hops[i + 1]['switch'], hops[i + 1]['in'])][:50]
            if not any(path['end'] == 'loop' and any(y[:3] == r[-1][:3] for y in r[:-1]) or (hops[-1]['out'], path['end']) in s.ways(T, *r[-1]) for r in runs): return False
        return True
    def reaches(s, T, n, port, h):
        seen, todo = set(), [(n, port, [h], False)]
        while todo and len(seen) < 3000:
            if (k := repr(x := todo.pop())) in seen: continue
            seen.add(k); ends = [to for _, to in s.ways(T, *x)]; todo += [to for to in ends if not isinstance(to, str)]
            if 'delivered' in ends: return True
        return False
