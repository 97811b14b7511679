#!/usr/bin/env python3
"""script BINARY [--control] [--missed] [--after]: an unrelated switch's progress is 30 ms slow, but not stale. a's timed report waits for its turn.
An untimed change is sent 3 ms later, and is held behind it: by `seq`, or with --after by `after`. 12 ms after the leader has it, b installs a change, and reports it with a time.
The untimed change is dated when it is released, so a rewind puts b's first, and confirms a loop that never was. With --missed a real loop is hidden.
In the control the held change has a `time_us`."""
from scene import *
MISSED, AFTER = '--missed' in sys.argv, '--after' in sys.argv
def play():
    nets = [f'10.0.{i}.0/24' for i in range(10)]; own = 'c' if AFTER else 'a'; sw, to = ('b', own) if MISSED else (own, 'b')
    s = Scene(base=[{'switch': sw, 'ops': [route(to, d) for d in nets]}], sources=('a', 'b', 'idle') + ('c',) * CONTROL)
    for i, d in enumerate(nets):
        s.delay_us['idle'] = 30_000; time.sleep(.1); first = s.timed('a', route('h', f'10.7.{i}.0/24')); t = [aside(s.ask, 'changes', [first])]; time.sleep(.003)
        second = s.timed(own, route('b' if MISSED else 'h', d), meta=d, **({'after': {'a': first['seq']}} if AFTER else {}))
        CONTROL or second.pop('time_us')
        t.append(aside(s.ask, 'changes', [second])); time.sleep(.012)
        s.ask('changes', [s.timed('b', route('h' if MISSED else own, d), meta=d)]); [it.join() for it in t]; s.delay_us['idle'] = 0; time.sleep(.3)
    time.sleep(2); lines = s.lines(); [print(short(v)) for v in lines[:6]]
    told = {w['header']['dst'] for v in lines for w in v['violations']}; doubts = sum(bool(v.get('unchecked') or v.get('expired') or v.get('withdrawn')) for v in lines)
    print(f'{10 * MISSED} true loops, {len(told)} with alarms, {doubts} lines that withdraw or say unchecked')
    return (10 - len(told) if MISSED else len(told)) > 3
main(play)
