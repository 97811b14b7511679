#!/usr/bin/env python3
"""script BINARY [--control] [--reported]: two installed changes are undone while a third is pending, whose install then fails. The first inverse is safe only thanks to that third.
Its sender installs and confirms it with no `wait`, or with --reported has installed it already and reports it. The switches loop, every verdict is `safe`, and `watch` has no `unchecked` line.
In the control the third is installed."""
from scene import *
DST, REPORTED = '10.1.0.0/24', '--reported' in sys.argv
def play():
    real = {'a': 'b', 'b': 'c', 'c': 'h'}; s = Scene(base=[{'switch': n, 'ops': [route(p, DST)]} for n, p in real.items()], sources=('idle',)); loops = []
    def noted(what, v): print(what, short(v)); return {'switch': v['switch'], 'seq': v['seq']}
    gate = lambda n, to: noted('gated', s.ask(f'changes?if_safe=true&key={n}{to}', [{'switch': n, 'ops': [route(to, DST)]}])[0])
    undo = lambda it, more='': noted('undo', s.ask(f'undo?switch={it["switch"]}&seq={it["seq"]}{more}', method='POST')[0])
    def wait(it): s.ask('wait', [it])[0]['install'] == 'clear' or give_up('not clear')
    def put(n, to): real[n] = to; loops.append('h' not in real.values()); print('    the switches now have', real, 'A LOOP' * loops[-1])
    def install(it, to): put(it['switch'], to); s.ask('confirm', [it])
    def report(it, to): put(it['switch'], to); noted('report', s.ask('changes', [{**it, 'seq': it['seq'] + 1, 'ops': [route(to, DST)], 'meta': {'undoes': it['seq']}}])[0]); time.sleep(.5)
    first = gate('a', 'h'); wait(first); install(first, 'h')
    second = gate('c', 'a'); wait(second); install(second, 'a')
    third = gate('b', 'h'); wait(third); CONTROL and install(third, 'h')
    inverses = [(report(first, 'b'), report(second, 'h')), []][1] if REPORTED else [(undo(first), 'b'), (undo(second), 'h')]
    CONTROL or undo(third, '&not_installed=true')
    for it, to in inverses: install(it, to); time.sleep(.5)
    time.sleep(7); said = [v for v in s.lines() if v.get('result') != 'safe']; print('watch has besides safe:', [short(v) for v in said])
    return any(loops) and not said
main(play)
