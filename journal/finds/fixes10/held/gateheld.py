"""The report that the gate should see is itself held behind one that waits for its turn."""
from scene import *
def play():
    s = Scene(); it = (f'10.0.{i}.0/24' for i in range(250)); s.delay_us['idle'] = 42_000; time.sleep(.3); bad = 0
    for case in ['timed', 'timed after', 'untimed after', 'untimed seq', 'atomic seq', 'atomic after', 'edit']:
        out = collections.Counter()
        for i in range(6):
            d = next(it); first = s.timed('c' if 'after' in case else 'a', route('h', '10.9.0.0/24')); ts = [aside(s.ask, 'changes', [first])]; time.sleep(.002)
            r = s.timed('a', route('b', d), **({'after': {'c': first['seq']}} if 'after' in case else {})); 'untimed' in case and r.pop('time_us')
            ts.append(aside(s.ask, 'changes' + '?atomic=true' * ('atomic' in case), [r])); time.sleep(.012)
            v = s.ask('changes?' + ('dry_run' if i % 2 else 'if_safe') + f'=true&attempt={now()}', [{'switch': 'b', 'ops': [route('a', d)]}])[0]
            out[v['result'], v.get('reason')] += 1; [t.join() for t in ts]
            if v.get('recorded'): s.seq['b'] = v['seq']; s.ask('confirm', [v])
            time.sleep(.15)
        print(case, dict(out), flush=True)
main(play)
