"""Streams of gated lines beside a stream of timed reports: order, needless unknowns, and time."""
from scene import *
def play():
    s = Scene(sources=('a', 'idle')); s.delay_us['idle'] = 15_000; stop = []; bad = 0
    def stream():
        while not stop: aside(s.ask, 'changes', [s.timed('a', route('h', '10.0.0.0/24'))]); time.sleep(.008)
    aside(stream); time.sleep(.3)
    for case, pause in [('bare', 0), ('bare', .003), ('seq', .003), ('seq', 0), ('key', .003), ('steps', 0), ('overlap', .003)]:
        p = s.spawn('submit', '--if-safe', '--json', *['--key', 'k'] * (case == 'key'), '-', stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True); t0 = time.time()
        for i in range(200):
            sw = 'bc'[i % 2]; line = {'switch': sw, 'ops': [route('h', f'10.{int(case != "overlap")}.{0 if case == "overlap" else i}.0/24')], 'meta': i}
            if case == 'seq': s.seq[sw] += 1; line['seq'] = s.seq[sw]
            if case == 'steps': line['step'] = i // 2
            p.stdin.write(jl([line])); p.stdin.flush(); time.sleep(pause)
        vs = [json.loads(x) for x in p.communicate()[0].splitlines()]; vs.sort(key=lambda v: v.get('meta', -1)); ps = [v['position'] for v in vs if v.get('recorded')]
        for v in vs:
            if v.get('recorded'): s.seq[v['switch']] = v['seq']
        print(case, pause, f'{time.time() - t0:.1f} s', collections.Counter((v['result'], v.get('reason')) for v in vs), 'in order:', ps == sorted(ps), flush=True); bad |= ps != sorted(ps)
    stop.append(1); time.sleep(2); print(collections.Counter(bool(v.get('unchecked')) for v in s.lines()))
    return bad
main(play)
