"""resyncs.py BINARY LOGS: after a restore only a resync that is dated after it ends a blind spot, by `submit` or HTTP, and that outlasts leaders and restarts."""
from rig import *
enter_namespace(); B, LOGS, BAD = sys.argv[1], int(sys.argv[2]), []; now = lambda: int(time.time() * 1e6)
SW = ['untimed', 'old', 'cli', 'atomic', 'http', 'http_only', 'after_failover', 'untimed_then_timed']; ops = [{'op': 'set_route', 'dst': '0.0.0.0/0', 'action': {'ports': ['h']}}]
rig = Rig(B, {'switches': [{'name': n, 'edge_ports': ['h']} for n in SW], 'links': []}, LOGS, 2, 2); rig.load([{'switch': n, 'ops': ops} for n in SW])
def must(p): p.returncode and give_up(p.stderr + p.stdout)
def resync(n, seq=5, **time): return [{'switch': n, 'seq': seq, 'resync': True, 'ops': [{'op': 'clear'}, *ops], **time}]
def submit(lines, *flags): must(rig.run('submit', *flags, '-', input=jl(lines)))
def again(some): [rig.stop(x) for x in some]; [rig.start(x) for x in some]; rig.whole() or give_up('not whole')
def expect(when, blind):
    spots = {x['switch']: x['cause'] for x in rig.status(20)['blind_spots']}; print(when, spots)
    for n in SW:
        v = rig.http('changes?dry_run=true', [{'switch': n, 'ops': [{**ops[0], 'dst': '10.0.0.0/8'}]}])[1][0]
        if (n in spots) != (n in blind) or (v['result'] == 'safe') == (n in blind): BAD.append(n); print('BAD', when, n, spots.get(n), v)
must(rig.run('log', 'backup', '--config', rig.cfg, rig.dir + '/backup')); before = now(); time.sleep(2.2); [rig.stop(n) for n in rig.logs]; shutil.rmtree(f'{rig.dir}/log1')
must(rig.run('log', 'restore', '--config', rig.cfg, '--name', 'log1', '--take-over', rig.dir + '/backup')); again(rig.logs); expect('restored', SW)
submit(resync('untimed')); submit(resync('untimed_then_timed')); submit(resync('old', time_us=before))
submit(resync('cli', time_us=now())); submit(resync('atomic', time_us=now()), '--atomic'); read = now()
rig.http('changes', resync('http', time_us=now())); rig.http('progress', [{'switch': 'http', 'seq': 5, 'time_us': now(), 'sign_off': True}]); rig.http('changes', resync('http_only', time_us=now()))
time.sleep(3); expect('resynced', ['untimed', 'old', 'after_failover', 'untimed_then_timed'])
again([rig.leader()]); submit(resync('after_failover', time_us=read)); submit(resync('untimed_then_timed', 6, time_us=now())); time.sleep(3); expect('next leader', SW[:2])
again(rig.names); time.sleep(3); expect('restarted', SW[:2]); print('END', len(BAD), 'wrong'); sys.exit(bool(BAD))
