from scene import *
def play():
    D = [f'10.{i}.0.0/24' for i in range(1, 9)]
    s = Scene(base=[{'switch': n, 'ops': [route(p, d) for d in D]} for n, p in {'a': 'b', 'b': 'c', 'c': 'h'}.items()], sources=('idle',))
    k = lambda v: {'switch': v['switch'], 'seq': v['seq']}
    gate = lambda n, to, d: k(s.ask(f'changes?if_safe=true&key={now()}', [{'switch': n, 'ops': [route(to, d)]}])[0])
    undo = lambda it, more='': k(s.ask(f'undo?switch={it["switch"]}&seq={it["seq"]}{more}', method='POST')[0])
    wait = lambda it: s.ask('wait', [it])[0]['install']
    def do(it): r = wait(it); s.ask('confirm', [it]); return r
    def notices(what): time.sleep(1); print(what, [short(v) for v in s.lines() if v.get('result') != 'safe' or v.get('unchecked')])
    def failover(): l = s.leader(); s.stop(l); s.start(l); time.sleep(1); s.whole()
    def setup(d):
        f = gate('a', 'h', d); do(f); g = gate('c', 'a', d); do(g); t = gate('b', 'h', d); wait(t); return t, undo(f), undo(g)
    t, i, j = setup(D[0]); s.ask('confirm', [t]); u = undo(t); failover(); notices('confirmed, undone, failover: none due'); print(do(i), do(j), do(u))
    t, i, j = setup(D[1]); print(i); undo(t, '&not_installed=true'); notices('plain'); failover(); notices('after failover: still one'); print(do(i), do(j))
    print([short(json.loads(x)) for x in s.run('history', '--json', '--switch', 'a', '--limit', '1').stdout.splitlines()])
    t, i, j = setup(D[2]); print(i); failover(); undo(t, '&not_installed=true'); notices('failover first'); print(do(i), do(j))
    t, i, j = setup(D[3]); print(i); u = undo(t); notices('undo with no flag'); print(do(i), do(j), do(u))
    t, i, j = setup(D[4]); print(i); s.ask('changes', [{'switch': 'b', 'seq': t['seq'] + 1, 'ops': [route('c', D[4])]}]); notices('own report'); print(do(i), do(j))
    t, i, j = setup(D[5]); print(i); s.ask('changes', [{'switch': 'b', 'seq': t['seq'] + 1, 'resync': True, 'ops': [{'op': 'clear'}, route('h', '0.0.0.0/0')] + [route('c', d) for d in D]}]); print(s.ask('wait', [i], timeout=50)); notices('resync'); print(do(i), do(j))
    # retries
    file = [{'switch': n, 'ops': [route('h', f'10.20.{i}.0/24')], 'step': i} for i, n in enumerate('abc', 1)]
    sub = lambda key, lines: [print('  ', key, short(json.loads(x))) or json.loads(x) for x in s.run('submit', '--json', '--if-safe', '--key', key, '-', input=jl(lines)).stdout.splitlines()]
    v = sub('k', file[:1]); undo(v[0]); sub('k', file[:1]); sub('k', file); print(s.ask('changes?if_safe=true&key=k', file))
    one = [{'switch': 'a', 'ops': [route('h', '10.21.0.0/24')]}]; undo(sub('m', one)[0]); sub('m', one); print(s.ask('changes?if_safe=true&key=m', one), s.ask('changes?if_safe=true&key=m&acks=true', one))
main(play)
