#!/usr/bin/env python3
"""After a failover, a report that overwrites an overdue change sets nobody back, so a change that counted on it is `clear`, and loops. K3, K1, B9.

A is clear, its controller dies, and it becomes overdue. The leader is restarted. B is gated, and is safe only thanks to A.
The border then reports that it still has its old route, and A is ended, as an agent or the proxy does it. B must be told `gate_again`.
With --silent a third change, gated behind B, moves the spine back. Every verdict is then `safe`, so none shows B's loop.
With --late the report comes first, and B shuts the link that only A uses. A's sender then installs it after all, and confirms.
The control leaves the restart out. Default settings."""
import sys; sys.dont_write_bytecode = True
from scene import *
def play():
    s = Scene(); a = s.gate('border', route('rack')); s.wait(a) == 'clear' or give_up('A is not clear')
    for _ in range(90):
        if s.overdue(): break
        time.sleep(.5)
    else: give_up('A is not overdue')
    if not CONTROL: s.fail_over()
    if '--late' in sys.argv:
        s.ask('changes', [{'switch': 'border', 'seq': 2, 'ops': [route('spine')]}])
        b = s.gate('rack', {'op': 'set_port', 'port': 'border', 'up': False}); s.ask('confirm', [a])
        return s.wait(b) == 'clear'
    b = s.gate('spine', route('border'))
    if '--silent' in sys.argv: s.gate('spine', route('rack'))
    print('report of the old route:', s.ask('changes', [{'switch': 'border', 'seq': 2, 'ops': [route('spine')]}])['result'])
    s.ask('confirm', [a])
    return s.wait(b) == 'clear'
main(play)
