"""The gate's wait: clock offsets of the reporter, backlogs, and needless unknowns beside a fast clock."""
from scene import *
def play():
    nets = [f'10.0.{i}.0/24' for i in range(250)]; s = Scene(); it = iter(nets); bad = 0
    for ahead, idle in [(0, 30), (0, 49), (0, 300), (10, 0), (40, 0), (60, 0), (100, 30), (200, 0), (900, 0), (5000, 0), (-30, 0), (-200, 0)]:
        s.delay_us['a'], s.delay_us['idle'] = -ahead * 1000, idle * 1000; time.sleep(.4); out = collections.Counter(); took = []
        for i in range(6):
            d = next(it); r = s.timed('a', route('b', d)); r['time_us'] += ahead * 1000; t = aside(s.ask, 'changes', [r]); time.sleep(.012); t0 = time.time()
            v = s.ask('changes?' + ('dry_run' if i % 2 else 'if_safe') + f'=true&attempt={now()}', [{'switch': 'b', 'ops': [route('a', d)]}])[0]
            took.append(int(1e3 * (time.time() - t0))); out[v['result'], v.get('reason')] += 1; t.join()
            if v.get('recorded'): s.seq['b'] = v['seq']; s.ask('confirm', [v])
        stop = []
        def stream():
            while not stop: r = s.timed('a', route('h', '10.9.0.0/24')); r['time_us'] += ahead * 1000; aside(s.ask, 'changes', [r]); time.sleep(.02)
        t = aside(stream); other = collections.Counter(); took2 = []
        for i in range(8):
            t0 = time.time(); v = s.ask('changes?dry_run=true', [{'switch': 'b', 'ops': [route('c', '10.8.0.0/24')]}])[0]; took2.append(int(1e3 * (time.time() - t0))); other[v['result'], v.get('reason')] += 1
        stop.append(1); t.join(); time.sleep(.3)
        print(ahead, idle, dict(out), took, 'harmless:', dict(other), took2, flush=True)
main(play)
