"""Which untimed resyncs get a line."""
from scene import *
def play():
    s = Scene(sources=('a', 'b', 'idle')); ops = [{'op': 'clear'}, {'op': 'set_route', 'dst': '0.0.0.0/0', 'action': 'deliver'}]; want = {}
    def resync(name, sw, skip, line, **more):
        q = s.seq[sw] + 1 + skip; v = s.ask('changes' + more.pop('q', ''), [{'switch': sw, 'seq': q, 'resync': True, 'ops': ops, **more}])[0]; s.seq[sw] = q; want[sw, q] = name, line, v['result']
    for sw in 'ab': s.ask('changes', [s.timed(sw, route('h', '10.0.0.0/24'))])
    s.untimed('c', route('h', '10.0.0.0/24'))
    for i in range(3): resync('plain', 'a', 0, 0); resync('skip', 'a', 1, 1); resync('skip again', 'a', 1, 1); resync('no source', 'c', 1, 0); resync('atomic', 'b', 1, 1, q='?atomic=true'); time.sleep(.2)
    s.quiet.add('a'); time.sleep(1); resync('silence', 'a', 0, 1); s.quiet.clear(); time.sleep(.5)
    s.quiet.add('a'); time.sleep(1); s.quiet.clear(); time.sleep(.5); resync('after a silence', 'a', 0, 0)
    for i in range(3):
        l = s.leader(); [s.pause(v) for v in s.vers]; t = aside(resync, 'failover', 'a', 1, 1); s.quiet.add('a'); time.sleep(.3); s.stop(l); [s.resume(v) for v in s.vers]; t.join(); s.quiet.clear(); s.start(l); s.whole(); time.sleep(1)
    time.sleep(3); got = collections.Counter((v.get('switch'), v.get('seq')) for v in s.lines() if v.get('unchecked'))
    [print(k, w, got[k]) for k, w in want.items()]; print(set(got) - set(want))
    return any(bool(got[k]) != bool(w[1]) for k, w in want.items())
main(play)
