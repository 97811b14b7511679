#!/usr/bin/env python3
"""script BINARY [--control]: two installed changes are rolled back while a third is pending. The first inverse is safe only thanks to that third, whose install
then fails. The inverse is still told `clear`, and installing it makes a loop, although every verdict was `safe`. In the control the third is installed."""
from scene import *
DST = '10.1.0.0/24'
def play():
    real = {'a': 'b', 'b': 'c', 'c': 'h'}; s = Scene(base=[{'switch': n, 'ops': [route(p, DST)]} for n, p in real.items()], sources=('idle',)); results, loops = [], []
    def noted(what, v): print(what, short(v)); results.append(v['result']); return {'switch': v['switch'], 'seq': v['seq']}
    gate = lambda n, to: noted('gated', s.ask(f'changes?if_safe=true&key={n}{to}', [{'switch': n, 'ops': [route(to, DST)]}])[0])
    undo = lambda it, more='': noted('undo', s.ask(f'undo?switch={it["switch"]}&seq={it["seq"]}{more}', method='POST')[0])
    def wait(it): state = s.ask('wait', [it])[0]['install']; print('wait', it, state); return state == 'clear'
    def install(it, to):
        real[it['switch']] = to; s.ask('confirm', [it]); loops.append('h' not in real.values()); print('    the switches now have', real, 'A LOOP' * loops[-1])
    first = gate('a', 'h'); wait(first) or give_up('not clear'); install(first, 'h')
    second = gate('c', 'a'); wait(second) or give_up('not clear'); install(second, 'a')
    third = gate('b', 'h'); wait(third) or give_up('not clear')
    inverses = [(undo(first), 'b'), (undo(second), 'h')]
    if CONTROL: install(third, 'h')
    else: undo(third, '&not_installed=true' * ('--not-installed' in s.run('undo', '--help').stdout))
    for it, to in inverses:
        if wait(it): install(it, to)
    return any(loops) and set(results) == {'safe'} and all(v.get('result') == 'safe' for v in s.lines())
main(play)
