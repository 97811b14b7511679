#!/usr/bin/env python3
"""check.py FOLDER [--lie NAME|all]: holds a record made by load.py against the promises. Exits with 1 if one is broken."""
import bisect, collections, datetime, gc, glob, json, pickle, re, sys
import os
_A = pickle.load(open(sys.argv[1] + '/record.pickle', 'rb'))['args']; os.environ.update(REWRITES=str(_A['rewrites']), MORE_LEAVES=str(_A['leaves']))
from world import *
gc.disable()
def read(path):
    try: return [json.loads(x) for x in open(path) if x.endswith('\n')]
    except FileNotFoundError: return []
is_notice = lambda v: 'result' not in v
def kinds(v, field='violations'): return {w['kind'] if w['kind'] != 'intent' else 'intent:' + w['intent'] for w in v.get(field, [])}
def gist(v): return v.get('position'), v['result'], v.get('reason'), sorted(kinds(v)), bool(v.get('expected')), bool(v.get('unchecked'))
is_final = lambda v: v.get('reason') not in ('held', 'deadline')
is_recorded = lambda v: v['result'] != 'refused' and v.get('position') is not None and v.get('recorded') is not False and v.get('reason') != 'held'
mid = lambda v: v['meta'].get('id') or ('undo', v['switch'], v['seq']) if isinstance(v.get('meta'), dict) else None
short = lambda x: json.dumps(x, default=str)[:700]

def check(folder, lie=None):
    R = pickle.load(open(folder + '/record.pickle', 'rb')); A, LINES, FINAL = R['args'], R['lines'], R['final']
    held, broken, seen = collections.Counter(), collections.defaultdict(list), collections.Counter()
    def ok(promise, fine, what='', *about):
        if fine: held[promise] += 1
        else: broken[promise, what].append(about)
        return fine
    calls = sorted((c for c in R['calls'] if c['status'] == 200), key=lambda c: c['t1'])
    watch = read(folder + '/watch-cli.out')
    # The command mentions new intents on standard error only.
    watch += [{'switch': None, 'seq': None, 'position': int(p), 'result': 'safe', 'detail': 'new intents', 'violations': []} for p in re.findall(r'replaced at position (\d+)', open(folder + '/watch-cli.err').read())]
    watch.sort(key=lambda v: v['position'])
    for a in R['admin']:
        if a[0] == 'undo' and ok('H3', a[2] and 'ops' in a[2][0] and a[2][0]['seq'] == a[1]['seq'], 'an undo is not in the history', a): LINES[mid(a[1])] = {'switch': a[1]['switch'], 'seq': a[1]['seq'], 'ops': a[2][0]['ops'], 'meta': {**a[1]['meta'], 'id': mid(a[1])}}
    if lie: LIES[lie](calls, watch)
    for e in R['events']: ok('L2', e[1] not in ('STUCK', 'HARNESS', 'retire failed', 'http watch ended', 'http watch:'), e[1], round(e[0] - R['t0'], 1), e[2:]); seen['fault ' + e[1]] += 1
    ok('L2', not R['deaths'], 'a node stopped by itself', R['deaths'])
    for f in glob.glob(folder + '/*.log'): ok('L2', 'panicked' not in open(f).read(), 'panic', f)
    for c in R['calls']:
        if c['status'] not in (0, 200, 503):
            why = re.sub(r'\d+', 'N', c['ans'][0].get('error', '')); seen[f"error {c['kind']}: {why[:90]}"] += 1
            ok('L2', A['retention'] and 'retained' in why or c['kind'] == 'inverse' or 'never had a switch' in why, 'a call failed', c['kind'], c['q'], c['ans'])
    # The log, as the watch that ran throughout gave it. The other watches must agree.
    notices, verdicts = [v for v in watch if is_notice(v)], [v for v in watch if not is_notice(v)]
    last = FINAL['cut'][0]['position'] if 'cut' in FINAL else 0
    ok('H1', verdicts[-1]['position'] >= last, 'the watch fell short', verdicts[-1]['position'], last, open(folder + '/watch-cli.err').read()[-300:]); last = verdicts[-1]['position']
    for name in ('http', 'final'):
        other = read(f'{folder}/watch-{name}.out'); theirs = [v for v in other if is_notice(v)]; other = [v for v in other if not is_notice(v)]
        inside = lambda ns: [n for n in ns if other and other[0]['position'] <= n['position'] < other[-1]['position']]
        if ok('T12', inside(theirs) == inside(notices), f'the {name} watch has other notices'): held['T12'] += len(inside(theirs))
        mine = verdicts[bisect.bisect_left([v["position"] for v in verdicts], other[0]["position"]):] if other and A['retention'] else verdicts
        if name == 'final': mine = [v for v in mine if v.get('detail') != 'new intents']
        bad = next(((a, b) for a, b in zip(mine, other) if a != b and (gist(a), a['switch'], a['seq'], a.get('meta')) != (gist(b), b['switch'], b['seq'], b.get('meta'))), None)
        if ok('H1' if name == 'http' else 'D2', not bad and (name == 'http' or len(mine) == len(other)), f'the {name} watch differs', bad, len(mine), len(other)): held['H1' if name == 'http' else 'D2'] += len(other)
    edits = {a[1]: a[2] for a in R['admin'] if a[0] == 'edit'}; intents = iter([a[2] for a in R['admin'] if a[0] == 'intents']); waivers = [a[1:] for a in R['admin'] if a[0] == 'waiver']
    mode = {l['meta']['id']: c['kind'] for c in R['calls'] for l in c['lines'] or () if 'meta' in l}
    marks, states, steps, where, by_id, fseq, flooded, at_pos = [0], [first_state()], {}, {}, {}, collections.Counter(), {n: [0] for n in FLOOD}, 0
    history = {n: {0: t} for n, t in states[0].tables.items()}
    for v in verdicts:
        p = v['position']; ok('O1', p in (at_pos, at_pos + 1), 'a gap in positions', at_pos, p); at_pos = p
        if v['switch'] in FLOOD:
            fseq[v['switch']] += 1; flooded[v['switch']].append(p); ok('O2', v['seq'] == fseq[v['switch']], 'seq order', v); ok('V5', v['result'] == ('unsafe' if v['switch'] == 'z' and v['seq'] % 2 else 'safe') or v['switch'] == 'z' and v.get('reason') == 'too_complex', 'ballast has a wrong verdict', v); fseq[v['switch']] = v['seq']
        else: steps.setdefault(p, []).append(v)
    new_at, lines_at = {}, {}
    for p, vs in steps.items():
        a, lines = states[-1], [l for l in edits.get(p, ()) if 'edits' in l]; seqs = dict(a.seqs)
        for v in vs:
            if v['switch'] is None: ok('D4', lines or v.get('detail') == 'new intents', 'a step that nobody was told of', v); continue
            l = LINES.get(mid(v))
            if not ok('D4', l and mode.get(mid(v)) not in ('dry', 'blind') and l['switch'] == v['switch'] and l.get('seq', v['seq']) == v['seq'], 'not submitted', v): continue
            ok('G10' if mode.get(mid(v)) == 'keyed' else 'D4', mid(v) not in by_id, 'recorded twice', v, by_id.get(mid(v))); by_id[mid(v)] = v
            ok('O4' if l.get('resync') else 'O2', v['seq'] == seqs[v['switch']] + 1 or l.get('resync') and v['seq'] > seqs[v['switch']], 'seq order', v)
            for n, q in l.get('after', {}).items(): ok('O3', seqs[n] >= q or any(x['switch'] == n and x['seq'] >= q for x in vs), 'before its after', v, l)
            seqs[v['switch']] = v['seq']; lines.append({**l, 'seq': v['seq']}); where[v['switch'], v['seq']] = (v, l); ok('G7', gist(v) == gist(vs[0]), 'lines of a step differ', vs) if len(vs) > 1 else 0
        try: b = a.then(lines)
        except KeyError as e: ok('D4', 0, 'an edit that does not fit', p, lines); break
        if vs[0].get('detail') == 'new intents':
            b.intents = next(intents, None)
            if not ok('I6', b.intents is not None and vs[0]['result'] == 'safe', 'intents set twice', p): b.intents = a.intents
        for l in lines:
            if 'switch' in l: history[l['switch']][l['seq']] = b.tables[l['switch']]
        marks.append(p); states.append(b); lines_at[p] = lines; new_at[p] = new_findings(a, b, lines) if lines else {}
    state = lambda p: states[bisect.bisect_right(marks, p) - 1]
    # What had been acknowledged by a time, and what can have been placed by then.
    times, floors = [0], [0]
    for c in calls:
        if c['kind'] in ('plain', 'gated', 'keyed', 'edit', 'undo'): times.append(c['t1']); floors.append(max([floors[-1]] + [v['position'] for v in c['ans'] if is_recorded(v)]))
    floor = lambda t: floors[bisect.bisect_left(times, t) - 1]
    first_sent = {}; seen['longest silence: %.1f s, ending at %.1f' % max((b - a, b - R['t0']) for a, b in zip(times[1:], times[2:]))] = 1
    for c in R['calls']:
        for l in c['lines'] or ():
            if 'meta' in l: first_sent[l['meta']['id']] = min(c['first'], first_sent.get(l['meta']['id'], 1e99))
    born = sorted((first_sent[i], v['position']) for i, v in by_id.items() if i in first_sent); ceilings = [last] * (len(born) + 1)
    for i in reversed(range(len(born))): ceilings[i] = min(ceilings[i + 1], born[i][1] - 1)
    ceiling = lambda t: ceilings[bisect.bisect_right(born, (t, 1e99))]
    def waived(p, sent, answered):
        """The waivers that surely, and that perhaps, count for a step after position p."""
        return [e for after, e, t, end in waivers if after < p - 0 and p < floor(t) and answered < t], [e for after, e, t, end in waivers if after <= p and (p <= end or sent < t + 30)]
    def judge(promise, v, a, b, new, lines, p, sent, answered, recorded, seqs=True):
        want, timed = kinds_of(new), A['timed'] and recorded; own = [e for l in lines for e in l.get('expect', [])]
        seen[f"verdict {promise} {v['result']} {v.get('reason', '')}{' expected' * bool(v.get('expected'))}{' unchecked' * bool(v.get('unchecked'))}"] += 1
        if v['result'] == 'unknown':
            ok('V9', v['reason'] == 'too_complex' and (REWRITES or A['slow']) or v['reason'] == 'blind_spot' and not recorded or v['reason'] in ('stale', 'clock') and timed and want, 'groundless unknown', v)
            if timed: ok('T9', kinds(v, 'suspected') <= want, 'suspected kinds', v, want)
            return
        if not ok(promise, v['result'] == ('unsafe' if want else 'safe') and (kinds(v) == want or timed and kinds(v) and kinds(v) | kinds(v, 'suspected') == want), 'wrong verdict', p, want, lines, v): return
        if any('time_us' in l for l in lines): held['T9'] += 1
        if any(k.startswith('intent') for k in want): held['I1'] += 1
        if a.net is not b.net: held['G15'] += 1
        for w in v['violations']: why = witness_problem(b, w, new.get(classify(w['header']), set()), seqs); ok('V6', not why, why, p, w, lines)
        if want:
            sure, maybe = waived(p, sent, answered)
            if recorded: sure, maybe = [e for after, e, t, end in waivers if after <= p and p < floor(t)], [e for after, e, t, end in waivers if after <= p < end]
            ok('V8' if covered(new, own) or not maybe else 'F12', covered(new, own + maybe) if v.get('expected') else not covered(new, own + sure), 'wrong expected', p, sure, maybe, lines, v)
    for p, lines in lines_at.items():
        v = steps[p][0]; judge('V5', v, state(p - 1), state(p), new_at[p], lines, p - 1, 0, 0, True)
        if mode.get(mid(v)) in ('gated', 'keyed'): ok('G1', v['result'] == 'safe' or v.get('expected'), 'the gate passed it', v)
        if mid(v) in first_sent: ok('D3', p > floor(first_sent[mid(v)]), 'placed before an earlier acknowledgement', v)
    by_switch = collections.defaultdict(list)
    for (sw, seq), (v, l) in where.items(): by_switch[sw].append((v['position'], l))
    later = collections.defaultdict(set)
    for n in [n for n in notices if (n['switch'], n['seq']) in where]:
        for v in steps[where[n['switch'], n['seq']][0]['position']]: later[v['switch'], v['seq']] |= {'unsafe', 'unknown'} if n.get('audit') else {'unsafe' if n.get('late') else 'unknown'}
    for v in verdicts: v.get('unchecked') and later[v['switch'], v['seq']].add('unknown')
    firsts, downs, knots = {}, set(), {l['meta']['id']: a[1] for a in R['admin'] if a[0] == 'knot' for l in a[1]}
    mended = collections.defaultdict(list)
    for c in R['calls']: mended[c['lines'][0]['switch']].append(c['first']) if c['kind'] == 'plain' else 0
    def in_cycle(l):
        all = knots.get(l['meta']['id'], []); waits = {(x['switch'], x['seq']): [(x['switch'], x['seq'] - 1), *x.get('after', {}).items()] for x in all}
        return (l['switch'], l['seq']) in closure(waits, waits.get((l['switch'], l['seq']), ()))
    def check_inverse(sw, target, seq, ops):
        """A rule that a later change has written stays. The others go back to what they would be without the undone changes."""
        if not ok('D2', (sw, target) in where, 'what was undone is not in the log', sw, target): return
        h = history[sw]; order = [x for x in sorted(h) if x < seq]; note = lambda x: where[sw, x][1]['meta'].get('undoes') if (sw, x) in where else None; got, now = h[order[-1]].then(ops).rules, h[order[-1]].rules
        def wrote(x):
            w = dict(norm(where[sw, x][1]['ops']))
            if None not in w: return w
            a, b = h[order[bisect.bisect_left(order, x) - 1]].rules, h[x].rules; return {key: b.get(key) for key in {*a, *b} if a.get(key) != b.get(key)}
        ok('G12', all(got.get(key) == now.get(key) for key in {*got, *now} - set(wrote(target))), 'an inverse alters another rule', sw, target, seq, ops)
        if note(target): return      # an undo of an undo has no stated meaning beyond that
        undone = {note(x) for x in order[1:]}; odd = {y for x in order[1:] if note(x) and note(note(x)) for y in (x, note(x), note(note(x)))}
        for key in wrote(target):
            trail = []
            for x in reversed(order[1:]):
                if key in wrote(x):
                    trail.append(x)
                    if x != target and not note(x) and x not in undone: want = wrote(x)[key]; break
            else: want = h[0].rules.get(key)
            if not odd.intersection(trail): ok('G12', got.get(key) == want, 'wrong inverse', sw, target, seq, key, want, got.get(key), [(x, note(x), where[sw, x][1].get('resync'), wrote(x)[key]) for x in trail])
    for (sw, seq), (v, l) in where.items():
        if isinstance(mid(v), tuple): check_inverse(sw, l['meta']['undoes'], seq, l['ops'])
    if A['deploy']:
        real = states[0]      # the switches themselves
        for _, t, l, v in sorted((a for a in R['admin'] if a[0] == 'install'), key=lambda a: a[1]):
            then = real.then([l]); new = new_findings(real, then, [l]); real = then; ok('K1', not new, 'an install made a fault', round(t - R['t0'], 2), v, l, list(new.items())[:1])
        ok('K1', all(real.tables[n].rules == states[-1].tables[n].rules for n in real.tables), 'the record and the switches differ at the end', [(n, set(real.tables[n].rules.items()) ^ set(states[-1].tables[n].rules.items())) for n in real.tables if real.tables[n].rules != states[-1].tables[n].rules])
        ends, taken_back = {}, {(sw, l['meta']['undoes']): v['position'] for (sw, _), (v, l) in where.items() if 'undoes' in l['meta']}
        for c in sorted(R['calls'], key=lambda c: c['t0']):
            if c['kind'] in ('confirm', 'undo'): x = c['q'] or c['lines'][0]; ends.setdefault((x['switch'], x['seq']), c['t0'])
        def overlap(a, b): return any(x['op'] in ('set_port', 'set_group') or y['op'] in ('set_port', 'set_group') or 'dst' in x and 'dst' in y and x.get('vrf') == y.get('vrf') and (x['dst'] in CHAIN[y['dst']] or y['dst'] in CHAIN[x['dst']]) for x in a['ops'] for y in b['ops'] if 'delete_filter' not in (x['op'], y['op']))
        gated = sorted(((v['position'], key, l) for key, (v, l) in where.items() if 'undoes' not in l['meta']), key=lambda x: x[0]); at = [x[0] for x in gated]
        for p, key, l in gated: ok('G10', key in ends, 'recorded, but its sender was never told so', p, key, [(round(c['t1'] - R['t0'], 2), v) for c in calls if c['kind'] == 'keyed' for x, v in zip(c['lines'], c['ans']) if x['meta']['id'] == l['meta']['id']] if key not in ends else 0)
        for c in calls:
            if c['kind'] != 'wait': continue
            x = c['ans'][0]; key = x['switch'], x['seq']; v, l = where[key]; seen['wait ' + x['install'] + re.sub(r'.*which', '', x.get('detail', ''))] += 1; i = bisect.bisect_left(at, v['position'])
            if x['install'] == 'clear':
                for p, other, m in gated[max(0, i - 60):i]:
                    if overlap(l, m) and c['t1'] < first_sent[m['meta']['id']] + 30:
                        ok('K2', ends.get(other, 1e99) < c['t1'], 'clear behind a pending change', key, other, round(c['t1'] - R['t0'], 2))
                        ok('K3', taken_back.get(other, 0) < v['position'], 'clear, though what it counted on was undone', key, other, round(c['t1'] - R['t0'], 2))
            elif x['install'] != 'gate_again': ok('K2', x['install'] != 'refused' and (ends.get(key, 1e99) < c['t1'] or c['t1'] > first_sent[mid(v)] + 30), 'not pending too soon', x, round(c['t1'] - R['t0'], 2))
    if A['truth']:
        true = sorted((l for v, l in where.values()), key=lambda l: l['time_us']); truths, index = [states[0]], {(l['switch'], l['seq']): i + 1 for i, l in enumerate(true)}; told = collections.defaultdict(list)
        for l in true: truths.append(truths[-1].then([l]))
        for n in notices + [v for v, l in where.values()]: told[n['switch'], n['seq']].append(n)
        for key, i in index.items():
            for n in told[key]:
                for w in n.get('violations', []):
                    h = classify(w['header']); near = sorted(range(len(truths)), key=lambda j: abs(j - i)) if witness_problem(truths[i], w, truths[i].survey(h)[0], paths=False) else [i]
                    ok('T2', any(not witness_problem(truths[j], w, truths[j].survey(h)[0], paths=False) for j in near[:1500]), 'a phantom', round(true[i - 1]['time_us'] / 1e6 - R['t0'], 2), n)
            new = new_findings(truths[i - 1], truths[i], [true[i - 1]])
            for kind in kinds_of(new) - {k for n in told[key] for k in kinds(n)}:
                others = any(w['kind'] == kind and not witness_problem(truths[i], w, new.get(classify(w['header']), set()), paths=False) for l in true[max(0, i - 400):i + 400] for n in told[l['switch'], l['seq']] for w in n.get('violations', []))
                excused = any(n.get('unchecked') or n.get('expired') for n in told[key]) or any(n.get('others') for n in notices) or any(v.get('unchecked') and index[k] < i and v['position'] > where[key][0]['position'] for k, (v, l) in where.items()); seen['a true fault is ' + ('blamed on another change' if others else 'only unchecked' if excused else 'missed')] += 1
                ok('T3', others or excused, 'a fault was missed', round(true[i - 1]['time_us'] / 1e6 - R['t0'], 2), kind, true[i - 1], told[key], [(h, [f for f in n if f[0] == kind][:3]) for h, n in new.items()][:3])
            held['T3'] += bool(new)
    for c in calls:
        k, q, ans, lines = c['kind'], c['q'], c['ans'], c['lines']
        if k in ('plain', 'gated', 'keyed', 'dry'):
            if c['gw'] == 'cli':
                finals = collections.defaultdict(list)
                for v in ans:
                    if is_recorded(v) and k != 'dry' and first_sent.get(mid(v)) == c['t0']: finals[v['switch']].append(v['seq'])
                ok('O7', all(x == sorted(x) for x in finals.values()), 'verdicts out of order', finals)
                want = 2 if any(v['result'] == 'refused' or v.get('undone') for v in ans) else 1 if any(v['result'] == 'unsafe' and not v.get('expected') for v in ans) else 3 if any(v['result'] == 'unknown' or v.get('unchecked') for v in ans) else 0
                ok('C1', c['exit'] == want, 'exit status', c['exit'], want, c['err'], q)
                rest = [v for v in ans if mid(v) is None]; ids = {mid(v): v for v in ans}; ans = [ids.get(l['meta']['id']) or rest and rest.pop(0) for l in lines]
                if not ok('L2', all(ans) and len(c['ans']) == len(lines), 'a line has no answer, or two', q, c['err'], lines, c['ans']): continue
            elif not ok('C14' if c['gw'] == 'python' else 'C11', len(ans) == len(lines) and all(mid(v) in (None, l['meta']['id']) and v['switch'] == l['switch'] for v, l in zip(ans, lines)), 'not one answer a line, in order', q, lines, ans): continue
        if k == 'dry':
            if any(v['result'] == 'refused' for v in ans): seen['dry refused'] += 1; ok('G8', all('port' in v['reason'] for v in ans if v['result'] == 'refused'), 'groundless refusal', ans); continue
            p = ans[0]['position']
            if not ok('G6', all(v['position'] == p and v['recorded'] is False for v in ans) and floor(c['t0']) <= p <= ceiling(c['t1']), 'the cut of a dry run', floor(c['t0']), ceiling(c['t1']), ans): continue
            a = state(p)
            for step, v in [(lines, ans[0])] if q.get('atomic') else [([l], v) for l, v in zip(lines, ans)]:
                b = a.then(step); judge('G6', v, a, b, new_findings(a, b, step), step, p, c['t0'], c['t1'], False, False); a = b
        elif k == 'edit':
            v = ans[0]; ok('G15', v['result'] != 'refused' or q.get('dry_run'), 'edit refused', q, lines, v)
            ok('O5', gist(firsts.setdefault(('e', q['attempt']), v)) == gist(v) or q.get('dry_run'), 'an edit got two answers', v, firsts['e', q['attempt']])
            if is_recorded(v): ok('D2', v['position'] in steps and gist(v) == gist(steps[v['position']][0]), 'an edit moved', v); ok('G1', not q.get('if_safe') or v['result'] == 'safe' or v.get('expected'), 'the gate passed an edit', v)
            elif v['result'] != 'refused' and c['first'] + .01 > c['t0'] and floor(c['t0']) <= v['position']:
                a = state(v['position']); b = a.then(lines); judge('G1', v, a, b, new_findings(a, b, lines), lines, v['position'], c['first'], c['t1'], False, False)
        elif k in ('plain', 'gated', 'keyed'):
            if q.get('atomic') and all(map(is_final, ans)): ok('G7', len({(v.get('position'), v['result'], v.get('recorded')) for v in ans}) == 1, 'lines of a step differ', q, ans)
            for index, (l, v) in enumerate(zip(lines, ans)):
                i = l['meta']['id']; group = lines if q.get('atomic') else [l]
                if v.get('reason') == 'deadline': ok('V9', 'deadline_ms' in q, 'deadline without one', v)
                if not is_final(v):
                    seen[f"{k} {v['reason']}"] += 1
                    if v.get('position') and i in by_id: ok('D2', by_id[i]['position'] == v['position'], 'acknowledged elsewhere', v)
                    continue
                if v.get('reason') == 'not_retained': ok('O14', A['retention'] and k == 'plain', 'not retained', q, v); continue
                is_forgotten = A['retention'] and v['result'] == 'refused' and 'retained' in v['reason']
                if k != 'plain': ok('G4', 'recorded' in v or is_forgotten, 'no recorded', v)
                def undone(until):
                    """Whether a foreign change through `until` (may have, surely has) replaced what the step wrote."""
                    may = must = False
                    for sw in {x['switch'] for x in group}:
                        own = [x for x in group if x['switch'] == sw]
                        if not all(x['meta']['id'] in by_id for x in own): return False, False
                        p = by_id[own[0]['meta']['id']]['position']; wrote = dict(norm([o for x in own for o in x['ops']])); later = {x['meta']['id'] for x in lines[index:]}; now = {}; behind = dict(norm([o for x in lines[index:] if x['switch'] == sw for o in x['ops']]))
                        for at, x in by_switch[sw][bisect.bisect_left(by_switch[sw], (p + 1,)):]:
                            if at > until: break
                            for key, value in norm(x['ops']):
                                if key in wrote: now[key] = x['meta']['id'] not in later and value != wrote[key]; may |= now[key]
                                may |= key in behind and x['meta']['id'] not in later and bool(now)      # a later line that has fallen excuses nothing
                        must |= any(now.values())
                    return may, must
                if v['result'] == 'refused':
                    why = re.sub(r'\d+', 'N', re.sub(r'^.*?line \d+: ', '', v['reason'])); seen[f'refused {k}: {re.sub("[ls]N", "SW", why)[:70]}'] += 1
                    if 'undone' in why: ok('G11', 'key' in q and (k == 'gated' and i not in by_id or undone(ceiling(c['t1']))[0]), 'refused as undone, but is not', q, l, v); continue
                    if A['retention'] and 'retain' in why: continue
                    if 'skipped' in why: ok('O4', (l['switch'], l['seq']) not in where, 'refused as skipped, but its seq is recorded', l, v)
                    if 'cycle' in why or 'each other' in why:
                        ok('O3', in_cycle(l), 'refused for a cycle that it is not in', l, v)
                        ok('D5', i not in by_id, 'refused for a cycle, but recorded', l, v)
                        continue
                    ok('D5', i not in by_id, 'refused, but recorded', k, q, l, v, by_id.get(i))
                    ok('L5', re.search('other op|skipped|nonsense|used up|no port|port "', why), 'groundless refusal', k, q, l, v)
                    if k == 'keyed': ok('G10', firsts.setdefault(i, v)['result'] == 'refused', 'a retry got another answer', q, v, firsts[i])
                    if 'other op' in why: ok('O6', (l['switch'], l['seq']) not in where or norm(where[l['switch'], l['seq']][1]['ops']) != norm(l['ops']), 'refused, with the same ops', l, v)
                    continue
                if k != 'plain':
                    f = firsts.setdefault(i, v)
                    if f is not v: ok('G10' if 'key' in q else 'G3', gist(f) == gist(v) and f['recorded'] == v['recorded'] and f['seq'] == v['seq'], 'a retry got another answer', q, f, v)
                if is_recorded(v):
                    e = where.get((v['switch'], v['seq']))
                    if ok('D2', e and norm(e[1]['ops']) == norm(l['ops']) and (k != 'keyed' or e[1] is l), 'acknowledged, but not in the log', q, l, v): ok('O5', gist(e[0]) == gist(v), 'the answer differs from the watch', v, e[0])
                    if 'key' in q and e and e[1] is l: ok('G11', not undone(floor(c['t0']))[1], 'undone, but its retry passes', q, l, v)
                    if e and k == 'keyed' and index: ok('G9', all(x['seq'] < v['seq'] for x in ans[:index] if x['switch'] == v['switch'] and is_recorded(x) and is_final(x)), 'numbered out of order', q, ans)
                else:
                    ok('G3', i not in by_id, 'turned down, but recorded', q, l, v, by_id.get(i)); downs.add(i); p = v['position']
                    ok('D3', floor(first_sent[i]) <= p <= ceiling(c['t1']), 'judged on an old cut', floor(first_sent[i]), v)
                    ok('G1', v['result'] != 'safe' and not v.get('expected'), 'a safe change was turned down', v)
                    if firsts[i] is v and l is group[0]:
                        a = state(p); b = a.then(group); judge('G1', v, a, b, new_findings(a, b, group), group, p, first_sent[i], c['t1'], False)
                        if 'seq' in l: ok('G5', a.seqs[l['switch']] + 1 == l['seq'], 'judged on a cut without its predecessor', l, v)
        elif k == 'blind': ok('S5', ans[0].get('reason') == 'blind_spot', 'a dry run on a blind switch', round(c['t0'] - R['t0'], 2), lines, ans) if c['t1'] < min(t for t in mended[lines[0]['switch']] + [1e99] if t > c['first']) else 0
        elif k == 'cut_at':
            t = datetime.datetime.fromisoformat(q['position']).timestamp(); ok('H6', floor(t) <= ans[0]['position'] <= ceiling(t), 'wrong position for a time', q, floor(t), ceiling(t), ans[0]['position'])
        elif k == 'cut':
            p = ans[0]['position']; ok('O1', q.get('position', p) == p and (q or p >= floor(c['t0'])), 'wrong position', q, ans)
            want = state(p).seqs | {n: bisect.bisect_right(flooded[n], p) - 1 for n in FLOOD}
            if p <= last: ok('O1', all(want[n] == ans[0]['seqs'].get(n, 0) for n in want), 'wrong cut', ans, want)
        elif k == 'tables':
            lo, hi = (q['position'],) * 2 if 'position' in q else (floor(c['t0']), ceiling(c['t1'])); got = Table({}).then([o for x in ans for o in x['ops']]).rules
            ok('V20', any(s.tables[q['switch']].rules == got for s in states[bisect.bisect_right(marks, lo) - 1:bisect.bisect_right(marks, hi)]), 'wrong tables', q, ans)
        elif k == 'trace':
            t = ans[0]; s, h = state(t['position']), classify(t['header'])
            def count(path): return sum(1 if w[1] or w[2] in path else count(path + [w[2]]) for w in s.ways(path[-1]))
            why = next(filter(None, (path_problem(s, h, x) for x in t['paths'])), None)
            ok('V18', not why and t['position'] >= q.get('position', floor(c['t0'])) and (not t['complete'] or REWRITES or count([(q['switch'], None, (h,))]) == len(t['paths'])), 'wrong trace', why, q, t)
        elif k == 'inverse':
            sw, change = q['switch'], ans[0]['change']; h = history[sw]; order = sorted(h)
            if change['seq'] - 1 in h and q['seq'] in h:
                check_inverse(sw, q['seq'], change['seq'], change['ops'])
        elif k == 'slow': ok('O5', gist(ans[0]) == gist(next(v for v in verdicts if (v['switch'], v['seq']) == ('z', ans[0]['seq']))), 'a slow step got two answers', ans); seen['slow step %s, %.0f s' % (ans[0]['result'], c['t1'] - c['t0'])] += 1
        elif k == 'undo':
            v = ans[0]; f = firsts.setdefault(('u', q['attempt']), v); ok('C13', gist(f) == gist(v) and f['seq'] == v['seq'], 'an undo got two answers', f, v)
            if ok('G12', v['result'] != 'refused' or A['retention'], 'an undo was refused', q, v) and v['result'] != 'refused': ok('D2', (v['switch'], v['seq']) in where and gist(where[v['switch'], v['seq']][0]) == gist(v) and v['meta']['undoes'] == q['seq'], 'an undo moved', v)
        elif k == 'history':
            found = [x for x in ans if 'result' in x]; cut_short = c['more'] or len(found) < len(ans)
            def picks(v, l, loosely=True):
                named = [d for o in l['ops'] if (d := o.get('dst') or o.get('match', {}).get('dst'))]
                return q.get('switch', v['switch']) == v['switch'] and (not q.get('result') or ({v['result']} | (later[v['switch'], v['seq']] if loosely else set())) & set(q['result'].split(',')) and (loosely or not later[v['switch'], v['seq']])) and ('prefix' not in q or any(d == q['prefix'] or not q.get('exact') and (d in CHAIN[q['prefix']] or q['prefix'] in CHAIN[d]) for d in named))
            for x in found: ok('H5', mid(x) in LINES and norm(x['ops']) == norm(LINES[mid(x)]['ops']), 'wrong ops', q, x)
            if q.get('turned_down'): ok('H4', all(picks(x, LINES[mid(x)]) and mid(x) not in by_id for x in found), 'not turned down', q, found); continue
            lo, hi = q.get('from', 0), q.get('until', max([floor(c['t0'])] + [x['position'] for x in found]))
            if cut_short: lo = max(lo, found[-1]['position'] + 1 if c['more'] and found else hi + 1 if c['more'] else ans[-1]['retained_from'])
            want = {(v['switch'], v['seq']) for p in marks[bisect.bisect_left(marks, max(lo, 1)):bisect.bisect_right(marks, hi)] for v in steps[p] if v['switch'] and picks(v, LINES[mid(v)], False)}
            got = [(x['switch'], x['seq']) for x in found]; ps = [x['position'] for x in found]
            ok('H3', want <= set(got) and len(set(got)) == len(got) and ps == sorted(ps, reverse=True) and all(g in where and picks(*where[g]) for g in got), 'wrong search', q, sorted(want - set(got))[:5], got[:5], ans[-1:])
            for x in found:
                if is_final(x) and (x['switch'], x['seq']) in where: ok('H5', gist(x) == gist(where[x['switch'], x['seq']][0]), 'history differs from the watch', x)
                if x.get('standing') and (x['switch'], x['seq']) in where:
                    own = [n for n in notices if where.get((n['switch'], n['seq']), [{}])[0].get('position') == x['position']]; due = [n for n in own if n['position'] < floor(c['t0'])]
                    ok('H7', len(due) <= len(x.get('late_findings', []) + x.get('notices', [])) <= len(own) and (x['standing'] != 'safe' or x['result'] == 'safe' and not any(n.get('late') or n.get('unchecked') for n in due)), 'wrong standing or notices', x, own)
                if not is_final(x): seen['history without a verdict'] += 1
        elif k in ('audit', 'faults'):
            listed = [x for x in ans if 'kind' in x and x['paths'][0]['hops'][0]['switch'] != 'z']; found = [x for x in listed if not x.get('beyond_audit')]; hops = {(h['switch'], h['seq']) for x in found for p in x['paths'] for h in p['hops']}; why = 'no cut fits the hops'
            window = states[bisect.bisect_right(marks, floor(c['t0'])) - 1:bisect.bisect_right(marks, ceiling(c['t1']))]
            for s in [s for s in window if all(s.seqs[n] == x for n, x in hops)]:
                standing = {h: s.standing(h) for h in s.headers()}
                why = next(filter(None, (witness_problem(s, w, standing.get(classify(w['header']), set())) for w in found)), None) or kinds_of(standing) != kinds({'violations': found}) and f'kinds {kinds_of(standing)}'
                if not why: break
            ok('V12' if k == 'audit' else 'F1', not why, 'wrong ' + k, why, round(c['t0'] - R['t0'], 1), round(c['t1'] - R['t0'], 1), floor(c['t0']), ceiling(c['t1']), sorted(hops))
            for w in [x for x in listed if x.get('beyond_audit')]:
                h = classify(w['header']); ok('F1', any(not witness_problem(s, w, s.survey(h)[0], paths=False) for s in window), 'a fault beyond the audit does not stand', floor(c['t0']), ceiling(c['t1']), w)
            for x in found:
                if (o := x.get('opened', {})).get('switch') and o['switch'] not in FLOOD: ok('F2', any((v['switch'], v['seq']) == (o['switch'], o['seq']) for v in steps.get(o['position'], ())), 'opened by no such step', o)
    if 'turned_down' in FINAL:
        listed = collections.Counter(mid(x) for x in FINAL['turned_down'] if 'result' in x)
        for i in downs if not A['retention'] else (): ok('H4', listed[i] == 1, 'turned down, but not listed once', listed[i], LINES[i])
        'faults' in FINAL and ok('F1', sorted(x.get('cause', '') for x in FINAL['audit']) == sorted(x.get('cause', '') for x in FINAL['faults'] if not x.get('beyond_audit')), 'faults and audit differ')
        st = FINAL['status'][0]; ok('S1', (A['retention'] or not st['blind_spots']) and not st['held_count'], 'still blind or held at the end', st['blind_spots'], st['held']); ok('L2', st['redundant'], 'not redundant')
    def null_route_stands(s, sw, prefix, vrf):
        for h in [(vrf, c, p) for c in UNDER[prefix] for p in (0, 6)]:
            if sw in s.net.switches and next((p for p in CHAIN[h[1]] if ('r', vrf, p) in s.tables[sw].rules), None) == prefix and s.tables[sw].rules['r', vrf, prefix] == 'discard' and s.survey(h)[1]:
                todo = [(*e, (h,)) for e in s.net.entries]; reached = set(todo)
                while todo: new = {w[2] for w in s.ways(todo.pop()) if w[2]} - reached; reached |= new; todo += new
                if any(p[0] == sw and next((f[2] for f in s.tables[sw].sig(h)[1] if f[0] == 'in' and (f[1] is None or p[1] in f[1])), 'permit') == 'permit' for p in reached): return True
        return False
    for x in FINAL.get('cleared', []) + FINAL.get('faults', []):
        if m := not REWRITES and not x.get('beyond_audit') and re.fullmatch(r'(\w+) has a null route for (\S+) in (\w+)', x.get('cause', '')):
            for field, before, after in (('opened', False, True), ('cleared', True, False)):
                if (o := x.get(field)) and not o.get('unsure') and not o.get('or_before') and 0 < o['position'] <= last:
                    got = [null_route_stands(state(p), *m.groups()) for p in (o['position'] - 1, o['position'])]
                    ok('F2', got == [before, after], f'wrong `{field}`', x['cause'], o, got, lines_at.get(o['position']))
                elif o: seen['a fault date is unsure'] += 1
    if 'restored' in FINAL:
        began, st = FINAL['restored']; kept = [v for v in read(folder + '/watch-restored.out') if not is_notice(v)]; same = lambda v: (gist(v), v['switch'], v['seq'], v.get('meta'))
        ok('R1', st['position'] >= floor(began), 'a backup lacks acknowledged changes', st['position'], floor(began))
        mine = [v for v in verdicts if kept and kept[0]['position'] <= v['position'] <= st['position'] and v.get('detail') != 'new intents']; bad = [(a, b) for a, b in zip(mine, kept) if same(a) != same(b) and a['position'] <= st['restores'][-1]['kept_through']]      # later verdicts are void
        if ok('R2', kept and len(mine) == len(kept) and not bad, 'the restored history differs', len(mine), len(kept), st['position'], len(bad), *bad[:1]): held['R2'] += len(kept)
        ok('S4', {x['switch'] for x in st['blind_spots']} >= set(state(st['position']).net.switches), 'not blind after a restore', st['blind_spots'])
    for a in R['admin']:
        if a[0] == 'flood':
            out = read(f'{folder}/flood-{a[1]}.out'); fine = a[3] == 0 and len(out) == a[2] and all(v['seq'] == i + 1 and v['result'] == 'safe' and flooded[a[1]][i + 1:i + 2] == [v['position']] for i, v in enumerate(out))
            if ok('O7', fine, 'a long submit went wrong', a, len(out), open(f'{folder}/flood-{a[1]}.err').read()[-300:]): held['O7'] += len(out); held['L5'] += len(out)
    ended = {(n['switch'], n['seq']) for n in notices}
    for n in [n for n in notices if n['switch'] not in FLOOD]:
        seen['notice ' + next(k for k in ('late', 'withdrawn', 'unchecked', 'restored') if k in n) + ' expired' * ('expired' in n) + ' audit' * ('audit' in n)] += 1
        if n.get('late'):
            why = 'no such cut'; seqs = {sw: n['seqs'].get(sw, 0) for sw in history}; p = where.get((n['switch'], n['seq']), ({'position': n['position']},))[0]['position']
            if all(q in history[sw] for sw, q in seqs.items()):
                for net in {id(s.net): s.net for s in states[bisect.bisect_right(marks, p - 30000) - 1 if p > 30000 else 0:bisect.bisect_right(marks, n['position'])]}.values():
                    why = next(filter(None, (witness_problem(State(net, {sw: history[sw][q] for sw, q in seqs.items()}, seqs, []), w, None) for w in n['violations'])), None)
                    if not why: break
            ok('T12', not why, 'a late finding is untrue on its cut', why, n)
    for key, (v, l) in where.items():
        if v.get('suspected') and (v.get('reason') in ('stale', 'clock') or not REWRITES and not A['slow']): ok('T10', any((x['switch'], x['seq']) in ended for x in steps[v['position']]), 'a suspicion never ended', v['position'], key, v.get('reason'), kinds(v, 'suspected'))
        if 'time_us' in l and not A['retention'] and not A['rewind']: ok('T13', not v.get('unchecked'), 'unchecked, but not old', v)
    return held, broken, seen

def pick(calls, kind, test): return next(v for c in calls[len(calls) // 3:] if c['kind'] == kind for v in c['ans'] if test(v))
def lose(calls, watch): watch.remove(next(v for v in watch[len(watch) // 2:] if mid(v)))
def all_say_safe(calls, watch):
    v = next(v for v in watch if v.get('result') == 'unsafe' and mid(v))
    for x in [v] + [x for c in calls for x in c['ans'] if x.get('position') == v['position'] and x.get('result') == 'unsafe']: x.update(result='safe', violations=[]); x.pop('expected', 0)
LIES = {'lose': lose, 'all_say_safe': all_say_safe,
  'moved': lambda c, w: pick(c, 'plain', is_recorded).update(position=1),
  'refused': lambda c, w: pick(c, 'plain', is_recorded).update(result='refused', reason='other operations'),
  'turned_down': lambda c, w: pick(c, 'keyed', lambda v: v.get('recorded')).update(recorded=False),
  'dry': lambda c, w: pick(c, 'dry', lambda v: v['result'] == 'unsafe').update(result='safe', violations=[]),
  'witness': lambda c, w: next(v for v in w if v.get('result') == 'unsafe')['violations'][0]['paths'][0]['hops'][0].update(seq=10**6),
  'cut': lambda c, w: pick(c, 'cut', bool)['seqs'].update(l0=10**6),
  'tables': lambda c, w: pick(c, 'tables', bool)['ops'].pop(),
  'history': lambda c, w: next(x for x in c if x['kind'] == 'history' and len(x['ans']) > 5 and not x['q'].get('turned_down'))['ans'].pop(0 + 2),
  'inverse': lambda c, w: pick(c, 'inverse', lambda v: v['change']['ops'])['change']['ops'].clear(),
  'clear': lambda c, w: [v.update(install='clear') for x in c if x['kind'] == 'wait' for v in x['ans']],
  'silence': lambda c, w: [w.remove(n) for n in list(w) if n.get('late')],
  'audit': lambda c, w: next(x for x in c if x['kind'] == 'audit' and len(x['ans']) > 1)['ans'].clear()}
if __name__ == '__main__':
    if '--lie' in sys.argv:
        plain = {k: len(v) for k, v in check(sys.argv[1])[1].items()}; missed = 0
        for lie in [x for x in LIES if x not in ('clear', 'silence')] if sys.argv[-1] == 'all' else sys.argv[-1:]:
            caught = sorted(f'{p} ({w})' for (p, w), v in check(sys.argv[1], lie)[1].items() if len(v) > plain.get((p, w), 0)); missed += not caught
            print(f'{lie}:', 'caught by ' + ', '.join(caught) if caught else 'MISSED')
        sys.exit(bool(missed))
    held, broken, seen = check(sys.argv[1]); json.dump({'held': held, 'seen': seen, 'broken': {f'{p} {w}': len(v) for (p, w), v in broken.items()}}, open(sys.argv[1] + '/result.json', 'w'))
    if '-v' in sys.argv: [print(f'{n:8} {k}') for k, n in sorted(seen.items())]
    print('held:', ' '.join(f'{p}={n}' for p, n in sorted(held.items())))
    for (p, what), cases in broken.items():
        print(f'BROKEN {p}: {what} ({len(cases)} times)')
        for case in cases[:2]: print('   ', ' | '.join(map(short, case)))
    sys.exit(bool(broken))
