"""64 unrelated sources fall silent together, so a's report waits in a backlog. A gated change loops with it."""
from scene import *
def play():
    idle = [f'i{i}' for i in range(64)]; init = Rig.__init__
    Rig.__init__ = lambda s, b, n, *a, **k: init(s, b, {**n, 'switches': n['switches'] + [{'name': it, 'transit': True} for it in idle]}, *a, **k)
    s = Scene(sources=('a', 'idle', *idle)); bad = 0
    for i, pause in enumerate([.01, .04, .1, .5, .01, .1]):
        s.quiet = set(idle); time.sleep(.2 * (i > 3)); d = f'10.0.{i}.0/24'; r = s.timed('a', route('b', d)); t = aside(s.ask, 'changes', [r]); time.sleep(pause); t0 = time.time(); w = t.is_alive()
        v = s.ask(f'changes?if_safe=true&deadline_ms=3000&attempt={now()}', [{'switch': 'b', 'ops': [route('a', d)]}])[0]; print(pause, w, t.is_alive(), v['result'], v.get('reason'), f'{time.time() - t0:.2f}'); bad |= bool(v.get('recorded'))
        s.quiet = set(); t.join(); time.sleep(1)
    return bad
main(play)
