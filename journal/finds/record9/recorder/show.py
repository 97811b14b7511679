"""show.py PICKLE INDEX [AROUND]: the lines around one of rich.py --truth, in true order, with all that was said of them."""
import sys, pickle
R = pickle.load(open(sys.argv[1], 'rb')); i = int(sys.argv[2]); k = int((sys.argv[3:] or [5])[0]); T = R['true']; t0 = T[i]['time_us']
def short(n): return {k: [(w['kind'], w.get('finding'), w.get('intent'), {k: x for k, x in w['header'].items() if x}, [' '.join(f"{h['switch']}#{h['seq']}" for h in p['hops']) + ' ' + p['end'] for p in w['paths']]) for w in v] if k in ('violations', 'suspected') else v for k, v in n.items() if v and k not in ('switch', 'seq', 'meta')}
print([(e[0], round(e[1] * 1e3 - t0 / 1e3), e[2]) for e in R['ev']])
for j, l in list(enumerate(T))[max(0, i - k):i + k + 1]:
    if 'intents' in l: print(j, 'intents', l['intents'], (l['time_us'] - t0) // 1000); continue
    own = [n for n in R['W'] if ((n['switch'], n['seq']) == (l['switch'], l['seq']) if 'switch' in l else n.get('edit', 'result' in n and n['position']) == l['position'])]; c = [(round(c[5] * 1e3 - t0 / 1e3), round(c[6] * 1e3 - t0 / 1e3)) for c in R['calls'] if c[0] == 'changes' and l in c[2]]
    print('>>' * (i == j), j, l.get('switch'), l.get('seq'), (l['time_us'] - t0) // 1000, c, own[0]['position'], own[0]['result'], str(l.get('ops') or l.get('edits'))[:250])
    if i == j: [print('      ', short(n)) for n in own]
