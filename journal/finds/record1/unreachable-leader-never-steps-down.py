#!/usr/bin/env python3
"""A leader that no gateway can reach stays in office for good if the one log node that they can reach is cut off from it.

Log nodes L (the leader) and B lose the gateways, and L loses its link to C. C reaches B, so has a majority, and all gateways and verifiers.
A gated change must be answered; the script allows 45 s. --control leaves the link from L to C whole."""
from rig import *
enter_namespace(); rig = Rig(sys.argv[1], {'switches': [{'name': 'a', 'edge_ports': ['h']}], 'links': []}, verifiers=2)
rig.cut([]); [rig.stop(n) for n in rig.names]; [rig.start(n) for n in rig.names]; rig.load([{'switch': 'a', 'ops': []}])
L = rig.leader(); B, C = [n for n in rig.logs if n != L]
pairs = [(n, g) for n in (L, B) for g in rig.gws] + [(L, C)] * ('--control' not in sys.argv)
rig.cut(pairs + [(b, a) for a, b in pairs]); began = time.time(); code = 0
while code != 200 and time.time() < began + 45: code, _ = rig.http('changes?if_safe=true&key=k', [{'switch': 'a', 'ops': []}], timeout=3); time.sleep(.1)
print('answered' if code == 200 else 'no answer', 'after %.1f s' % (time.time() - began)); print(rig.run('log', 'status', '--config', rig.cfg).stdout)
sys.exit(0 if code == 200 else 1)
