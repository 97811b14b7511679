"""Timed switches a and b, with reports up to 30 ms late, and the untimed switch c. Each prefix's changes are 25 ms or more apart. --fail kills leaders. --old=BINARY makes log1 and ver1 run that."""
from scene import *
import random
OLD = next((it[6:] for it in sys.argv if it.startswith('--old=')), None)
class Mixed(Scene):
    def start(s, n):
        own = s.bin; s.bin = OLD if OLD and n in ('log1', 'ver1') else own; super().start(n); s.bin = own
def play():
    s = Mixed(sources=('a', 'b', 'idle')); s.delay_us['idle'] = 20_000; end = time.time() + 20; truth = {}; ts = []; cl = threading.Lock(); numbers = itertools.count(); slow = set()
    def loops(st):
        for x in 'abc':
            for _ in range(4): x = st.get(x, 'h')
            if x != 'h': return True
    def run():
        while time.time() < end:
            n = next(numbers); d = f'10.{n // 250}.{n % 250}.0/24'; st = {}; truth[d] = False
            for _ in range(4):
                x = random.choice('abc'); st[x] = random.choice([it for it in 'abc' if it != x] * 2 + ['h']); truth[d] |= bool(loops(st))
                if x == 'c':
                    with cl: s.untimed('c', route(st[x], d), meta=d)
                else:
                    r = s.timed(x, route(st[x], d), meta=d); ts.append(aside(lambda r=r: (time.sleep(random.random() * .03), s.ask('changes', [r]))))
                time.sleep(.025 + random.random() * .05)
    rs = [aside(run) for _ in range(3)]
    while '--fail' in sys.argv and time.time() < end - 5:
        time.sleep(3); l = s.leader()
        if l: s.stop(l); time.sleep(1); s.start(l); print('killed', l, flush=True)
    [it.join() for it in rs]; [it.join() for it in ts]; time.sleep(5); lines = s.lines()
    metas = {(v['switch'], v['seq']): v.get('meta') for v in lines if 'result' in v}
    told = {w['header']['dst'].rsplit('.', 1)[0] + '.0/24' for v in lines for w in v['violations']}
    doubted = {metas.get((v.get('switch'), v.get('seq'))) for v in lines if v.get('unchecked') or v.get('expired')}
    phantoms, missed = [d for d in told if not truth[d]], [d for d in truth if truth[d] and d not in told | doubted]
    print(len(truth), 'prefixes,', sum(truth.values()), 'loop; phantoms', phantoms, 'missed', missed, 'doubted', len(doubted), collections.Counter((v.get('result'), v.get('reason'), v.get('late'), bool(v.get('withdrawn'))) for v in lines), 'deaths', s.deaths)
    for d in (phantoms + missed)[:2]: [print(short(v)) for v in lines if metas.get((v.get('switch'), v.get('seq'))) == d]
    return phantoms or missed
main(play)
