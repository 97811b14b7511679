#!/usr/bin/env python3
"""A gated line that was recorded, and is sent again once retention has dropped it, is answered `"recorded": false`, though the record has it
and later verdicts count on it. G3. `max_mib = 1`, `rewind_s = 1`. The control sends it again before it is dropped."""
import sys; sys.dont_write_bytecode = True
from scene import *
def play():
    s = Scene('[time]\nrewind_s = 1\n[log]\nsnapshot_after_kib = 256\n[retention]\nmax_mib = 1\n'); seq, end = 0, time.time() + 60
    calls = [('changes?if_safe=true&key=A', [{'switch': 'border', 'ops': [route('rack')]}]), ('changes?if_safe=true&key=B', [{'switch': 'spine', 'seq': 1, 'ops': [route('border')]}])]
    all(s.ask(*c).get('recorded') for c in calls) or give_up('not recorded')
    while not CONTROL and 'retained' not in s.ask('cut?position=2').get('error', ''):
        time.time() < end or give_up('it is never dropped')
        s.ask('changes', [{'switch': 'other', 'seq': seq + i + 1, 'meta': os.urandom(200).hex(), 'ops': [{'op': 'set_route', 'dst': '11.0.0.1', 'action': 'deny'}]} for i in range(500)]); seq += 500; time.sleep(.5)
    answers = [s.ask(*c) for c in calls]; print(*answers, s.ask('tables?switch=border'), sep='\n')
    return any(v.get('recorded') is False for v in answers)
main(play)
