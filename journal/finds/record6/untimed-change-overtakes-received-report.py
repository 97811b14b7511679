#!/usr/bin/env python3
"""script BINARY [--control] [--missed] [--step]: a's timed report is sent at once, and waits for the progress of an unrelated switch, which is slow but not stale.
An untimed change of b is sent 20 ms later. It is dated before a's, so it is `unsafe` for a loop that never was, and that is never withdrawn.
With --missed, a's report makes a loop and b's change ends it: both are `safe`, and watch says nothing. In the control, b's change has a `time_us`.
With --step it has one too, but comes as an atomic step."""
from scene import *
MISSED = '--missed' in sys.argv
def play():
    nets = [f'10.0.{i}.0/24' for i in range(10)]; sw, to = ('b', 'a') if MISSED else ('a', 'b')
    s = Scene(base=[{'switch': sw, 'ops': [route(to, d) for d in nets]}]); s.delay_us['idle'] = 30_000
    for d in nets:
        first = s.timed('a', route('b' if MISSED else 'h', d), meta=d); t = aside(s.ask, 'changes', [first]); time.sleep(.02); op = route('h' if MISSED else 'a', d)
        s.ask('changes' + '?atomic=true' * (not CONTROL), [s.timed('b', op, meta=d)]) if CONTROL or '--step' in sys.argv else s.untimed('b', op, meta=d)
        t.join(); time.sleep(.3)
    time.sleep(2); lines = s.lines(); [print(short(v)) for v in lines[:4]]
    told = {w['header']['dst'] for v in lines for w in v['violations']}; doubts = sum(bool(v.get('unchecked') or v.get('expired') or v.get('withdrawn')) for v in lines)
    print(f'{10 * MISSED} true loops, {len(told)} with alarms, {doubts} lines that withdraw or say unchecked')
    return (10 - len(told) if MISSED else len(told)) > (doubts if not CONTROL or MISSED else 0)
main(play)
