#!/usr/bin/env python3
"""At the retention limit, verdicts that an outage delayed are dropped within seconds of being stored.

`max_mib = 1` and `rewind_s = 1`, so 16 s are always kept. The verifiers are down for 25 s while reports go on. One report makes a loop, and gets
`deadline`. Its sender asks again every 2 s, and a `watch` runs throughout. The gateways are paused for 6 s as the verifiers return.
Both must get `unsafe`. --control has an outage of 3 s, and the same pause."""
import threading
from rig import *
enter_namespace(); control = '--control' in sys.argv
rig = Rig(sys.argv[1], {'switches': [{'name': 'a', 'edge_ports': ['h']}, {'name': 'b', 'edge_ports': ['h']}, {'name': 'f', 'transit': True}], 'links': [['a', 'b', 'b', 'a']]}, verifiers=2,
    tail='[time]\nrewind_s = 1\n[log]\nsnapshot_after_kib = 256\n[retention]\nmax_mib = 1\n')
route = lambda dst, action: [{'op': 'set_route', 'dst': dst, 'action': action}]; to = lambda port: {'ports': [port]}; sent, seen = 0, []
rig.load([{'switch': 'a', 'ops': route('10.0.0.0/8', to('h'))}, {'switch': 'b', 'ops': route('10.0.0.0/8', to('a'))}])
watch = rig.spawn('watch', '--json', '--from', '0', stdout=subprocess.PIPE, stderr=subprocess.PIPE)
threading.Thread(target=lambda: seen.extend(watch.stdout), daemon=True).start()
def others(seconds):
    global sent; end = time.time() + seconds
    while time.time() < end:
        sent += 1000; rig.http('changes?deadline_ms=200', [{'switch': 'f', 'seq': q + 1, 'ops': route('192.0.2.1', 'deny'), 'meta': os.urandom(50).hex()} for q in range(sent - 1000, sent)]); time.sleep(.1)
others(1); [rig.stop(n) for n in rig.vers]; others(2 if control else 5)
lines = [{'switch': 'a', 'seq': q, 'ops': route('10.1.0.0/24', to(port))} for q, port in ((1, 'b'), (2, 'h'))]
ask = lambda: rig.http('changes?deadline_ms=200', lines)[1][0]
v = ask(); v.get('reason') == 'deadline' or give_up(v)
others(1 if control else 20); [rig.pause(n) for n in rig.gws]; [rig.start(n) for n in rig.vers]; time.sleep(6); [rig.resume(n) for n in rig.gws]
for _ in range(30):
    others(2); v = ask()
    if v.get('reason') != 'deadline': break
time.sleep(3); watched = [x['result'] for x in map(json.loads, seen) if (x['switch'], x['seq']) == ('a', 1)]
print('the sender:', v['result'], v.get('reason', ''), '\nwatch:', watched, len(seen), 'of', sent + 2, 'lines', 'and it ended: %s' % watch.stderr.read()[-200:] if watch.poll() is not None else '', '\nblind:', rig.status()['blind_spots'])
sys.exit(0 if v['result'] == 'unsafe' and watched == ['unsafe'] and watch.poll() is None else 1)
