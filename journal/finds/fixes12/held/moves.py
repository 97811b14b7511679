"""script BINARY [--tls] [--gated] [--kill] [--resync]: a backlog beside gateways that are paused in turn. Every line must get one verdict, in order."""
import sys; sys.dont_write_bytecode = True
from rig import *
import threading, random
enter_namespace(); A = sys.argv; GATED = '--gated' in A
names = [f's{i}' for i in range(8)]
s = Rig(A[1], {'switches': [{'name': n, 'edge_ports': ['h']} for n in names], 'links': []}, 3, 2, 3, tls='--tls' in A, top='tls = "tls"' * ('--tls' in A), threads=1); s.load([])
p = s.spawn('submit', '--json', *['--if-safe'] * GATED, '-', stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True); got, n, stop, gaps = [], [0], [], []
def feed():
    while not stop:
        for _ in range(500):
            i = n[0]; n[0] += 1; re = '--resync' in A and i % 30011 == 0
            p.stdin.write(jl([{'switch': names[i % 8], **({} if GATED else {'seq': i // 8 + 1}), **({'resync': True} if re else {}), 'ops': [{'op': 'clear'}] * re + [{'op': 'set_route', 'dst': f'10.{i % 200}.{i // 200 % 200}.0/24', 'action': {'ports': ['h']}}]}]))
        while n[0] - len(got) > 20000 and not stop: time.sleep(.01)
    p.stdin.close()
def read():
    last = time.time()
    for l in p.stdout: v = json.loads(l); got.append((v.get('switch'), v.get('seq'), v.get('position'), v.get('result'))); gaps.append(time.time() - last); last = time.time()
ts = [threading.Thread(target=f, daemon=True) for f in (feed, read)]; [t.start() for t in ts]; time.sleep(1); rate = []
for k in range(9):
    two = [g for g in s.gws if g != s.gws[k % 3]]; a = len(got)
    [(s.stop if '--kill' in A and k % 2 else s.pause)(g) for g in two]; time.sleep(1.5); rate.append(len(got) - a); s.revive(); [(s.start(g), s.resume(g)) for g in two]; time.sleep(.3)
stop.append(1); code = p.wait(60); ts[1].join(); nxt = {}; bad = 0
for sw, seq, pos, res in got: bad += seq != nxt.get(sw, 1) or res != 'safe'; nxt[sw] = (seq or 0) + 1
print(code, 'sent', n[0], 'got', len(got), 'bad', bad, 'position', s.http('cut')[1][0]['position'], 'rates', rate, 'gaps', [round(g, 2) for g in sorted(gaps)[-5:]])
sys.exit(int(bool(bad or len(got) != n[0])))
