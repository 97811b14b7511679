#!/usr/bin/env python3
"""A new leader forgets a change that is clear and unconfirmed, if retention has dropped its step. It never becomes overdue, and 30 s later a
change that counts on it is `clear`. The switches loop, and every verdict was `safe`. K1, K2, B9.

A's install is slow, so its sender waits again, as docs/gate.md says. Other reports push it out of the history (`max_mib = 1`, `rewind_s = 1`).
The leader is restarted, and A is never installed. The control leaves the restart out."""
import sys; sys.dont_write_bytecode = True
from scene import *
def play():
    s = Scene('[time]\nrewind_s = 1\n[log]\nsnapshot_after_kib = 256\n[retention]\nchanges = 1000\nhours = 0\nmax_mib = 1\n'); seq = 0
    a = s.gate('border', route('rack')); end = time.time() + 60
    while 'retained' not in s.ask('cut?position=1').get('error', ''):
        s.ask('wait', [a]).get('install') == 'clear' and time.time() < end or give_up('A is not clear, or is never dropped')
        s.ask('changes', [{'switch': 'other', 'seq': seq + i + 1, 'meta': os.urandom(200).hex(), 'ops': [{'op': 'set_route', 'dst': '11.0.0.1', 'action': 'deny'}]} for i in range(500)]); seq += 500; time.sleep(.5)
    s.wait(a) == 'clear' or give_up('A is not clear')
    if not CONTROL: s.fail_over()
    time.sleep(33); print('overdue:', s.overdue())
    b = s.gate('spine', route('border')); answer = s.wait(b); s.wait(a)
    print('undo of A:', s.ask('undo?switch=border&seq=1&attempt=7', method='POST'))
    return answer == 'clear'
main(play)
