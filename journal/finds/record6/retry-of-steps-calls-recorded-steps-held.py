#!/usr/bin/env python3
"""script BINARY [--control]: three gated steps are recorded under a key, and another submission then overwrites the first. The retry rightly refuses
that one. But it calls the other two `held`, behind a step "which wasn't recorded", though all were. In the control the lines have no `step`."""
from scene import *
def play():
    s = Scene(); file = [{'switch': n, 'ops': [route('h', f'10.0.{i}.0/24')], **({} if CONTROL else {'step': i})} for i, n in enumerate('abc', 1)]
    def submit(key, lines): return [json.loads(x) for x in s.run('submit', '--json', '--if-safe', '--key', key, '-', input=jl(lines)).stdout.splitlines()]
    by_switch = lambda said: {v['switch']: v for v in said}
    first = by_switch(submit('mine', file)); other = submit('theirs', [{'switch': 'a', 'ops': [route('b', '10.0.1.0/24')]}])
    if sum(v.get('recorded') is True for v in [*first.values(), *other]) != 4: give_up(f'{first} {other}')
    again = by_switch(submit('mine', file)); [print(short(v)) for v in again.values()]
    return any((again.get(n, {}).get('recorded'), again.get(n, {}).get('seq')) != (True, first[n]['seq']) for n in 'bc')
main(play)
