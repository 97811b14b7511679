#!/usr/bin/env python3
"""script.py BINARY [--control]: all log nodes lose power twice in a timed wave of 200 changes a second, and with it their unsynced file `time`.
40 s after the wave, no suspicion and no backlog of late reports may still wait for a rewind. The control only kills them. It takes 65 s."""
import sys; sys.dont_write_bytecode = True
from rig import *
enter_namespace(); G = tempfile.mkdtemp(); atexit.register(shutil.rmtree, G, True)
subprocess.run([sys.argv[1], 'gen', '--out', G, '--seed', '1', *'overlay --scale 0.002 --seconds 18 --rate 200 --faults .02 --timed'.split()], capture_output=True).returncode and give_up('gen')
rig = Rig(sys.argv[1], json.load(open(G + '/network.json')), 3, 3, 2); rig.status(20); (rig.run('load', G + '/base.jsonl').returncode or not rig.whole()) and give_up('load')
replay = rig.spawn('replay', '--json', '--processes', '2', G + '/wave.jsonl', stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL); began = time.time()
for at, outage in (5, .2), (15, 1):
    time.sleep(max(0, began + at - time.time())); [rig.procs[n].kill() for n in rig.logs]; [rig.procs.pop(n).wait() for n in rig.logs]
    if '--control' not in sys.argv: [os.remove(f) for n in rig.logs if os.path.exists(f := f'{rig.dir}/{n}/time')]
    time.sleep(outage); [rig.start(n) for n in rig.logs]; rig.whole() or give_up('not whole')
replay.wait(60); ended = time.time(); cpu = lambda: [sum(map(int, open(f'/proc/{rig.procs[n].pid}/stat').read().split()[13:15])) // 100 for n in rig.vers]
while time.time() < ended + 35:
    time.sleep(10); st = rig.status(10) or give_up('no status'); print(f"{time.time() - ended:.0f} s: {st['suspicions']} suspicions and {st['late_reports']} late reports wait; the verifiers have used {cpu()} s", flush=True)
    if not st['suspicions'] and st['late_reports'] < 100: print('right'); sys.exit(0)
print('THE BUG SHOWS'); sys.exit(1)
