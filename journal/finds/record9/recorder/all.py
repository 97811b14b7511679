#!/usr/bin/env python3
"""all.py BINARY [--seconds 45] [--seed 1] [--jobs 3] [--only NAME,...] [--old 0.8.0's BINARY]: runs every recorder and its checker. Exits with 1 if a promise is broken, and keeps those records.
Needs root, unshare, ip, nft, prlimit, and for power cuts /dev/fuse, c++ and libfuse3's headers. Data goes under $TMPDIR."""
import argparse, concurrent.futures, os, re, shutil, subprocess, sys, tempfile
ap = argparse.ArgumentParser(); ap.add_argument('binary')
for k, v in dict(seconds=45, seed=1, jobs=3, only='', old='').items(): ap.add_argument('--' + k, type=type(v), default=v)
A = ap.parse_args(); H, B, S, TOP = os.path.dirname(os.path.abspath(__file__)), os.path.abspath(A.binary), A.seconds, tempfile.mkdtemp(prefix='record-')
# Each node has a group of its own, so the mount must be open to others.
source = open(H + '/../../disks2/powerfs.cc').read().replace('FUSE_ARGS_INIT(1, words);', 'FUSE_ARGS_INIT(0, nullptr); fuse_opt_add_arg(&args, words[0]); fuse_opt_add_arg(&args, "-oallow_other");')
subprocess.run(['c++', '-std=c++17', '-O1', '-o', TOP + '/powerfs', '-xc++', '-', '-I/usr/include/fuse3', '-lfuse3', '-lpthread'], input=source, text=True, check=True)
load = lambda more: ['load.py {B} r --seed {n} --seconds {S} --ballast 4000 ' + more, 'check.py r']; rich = lambda more: ['rich.py {B} --seed {n} --seconds {S} ' + more]
RUNS = {      # With `power`, every stop of a log node is a power cut too.
    'mixed-3-power': load('--timed --rewrites .05'), 'gates-5-power': load('--logs 5 --gates 4 --rewrites .1'), 'retention-5-power': load('--logs 5 --retention 4 --flood 400'),
    'truth-3': load('--truth'), 'installs-3': load('--deploy 5 --rewrites .05'), 'tls-5': load('--logs 5 --tls --shards 0 --flood 400'),
    'rich-power': rich('--sizes 5,8,14,30'), 'rich-truth-power': rich('--truth 1 --mix .03 --stall .2 --sizes 5,8,14 --most 10'), 'rich-removals': rich('--truth 1 --removals 1 --stall .25 --sizes 5,8 --diffs 0 --most 3'), 'rich-narrow': rich('--narrow 1 --sizes 5,8 --faults=---gv --most 3'),
    'rich-premises': rich('--doubts .12 --sizes 5,8 --diffs 0 --most 3'), 'rich-rebuilt': rich('--seconds 1 --each 110 --waste 1 --faults=KP--- --rest 8 --sizes 5,8 --most 3'),
    'brief-5-power': ['brief.py {B} r --seed {n} --seconds {S} --logs 5 --admin .3', 'bcheck.py r'], 'crowds-3': ['cload.py {B} r --seed {n} --seconds {S} --ballast 4000 --truth --without auditor', 'ccheck.py r'],
    'deploys-5-power': ['deploys.py {B} {n} {S} 5 KTPGOSA'], 'wave-5-power': ['wave.py {B} r --logs 5 -- overlay --scale 0.002 --seconds {S} --rate 200 --faults .02 --timed'],
    'intents': ['ifuzz.py {B} {n} {S} [4,5,6,8,14]'], 'audits': ['audits.py {B} {n} {S} [5,8,12,20]'], 'blind': ['blind.py {B} {n} {S} [5,6,8]'], 'plans': ['plans.py {B} {n} {S} [10,14] cluster'],
    'told-3-power': ['told.py {B} {n} {S} 3'], 'told-5-power': ['told.py {B} {n} {S} 5'], 'told-maze': ['told.py {B} {n} {S} 3 maze'], 'confirms-3-power': ['confirms.py {B} {n} 3'], 'confirms-5-power': ['confirms.py {B} {n} 5'], 'resyncs-5-power': ['resyncs.py {B} 5']}
if A.old: RUNS |= {'upgrade-3-power': load('--timed --rewrites .05 --old ' + os.path.abspath(A.old)), 'upgrade-5': load('--logs 5 --gates 4 --old ' + os.path.abspath(A.old))}
def run(name):
    d, text, failed = f'{TOP}/{name}', '', False; os.mkdir(d); env = {**os.environ, 'TMPDIR': d, 'PYTHONDONTWRITEBYTECODE': '1', 'POWERFS': (TOP + '/powerfs') * ('power' in name)}
    for step in RUNS[name]:
        script, *words = [w.format(B=B, S=S, n=A.seed * 100000 + list(RUNS).index(name) * 2001) for w in step.split()]
        p = subprocess.run([sys.executable, f'{H}/{script}', *words], cwd=d, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True); text += p.stdout; failed |= bool(p.returncode)
    failed |= bool(re.search('BAD|BROKEN|HARNESS', text)); open(d + '/output', 'w').write(text); failed or shutil.rmtree(d)
    print(f'FAILED {name}, see {d}:' if failed else f'held   {name}:', *[x[:600] for x in (p.stdout.splitlines()[-8 if failed else -1:])], sep='\n    ', flush=True); return failed
failed = sum(concurrent.futures.ThreadPoolExecutor(A.jobs).map(run, A.only.split(',') if A.only else RUNS)); failed or shutil.rmtree(TOP); print(failed, 'failed'); sys.exit(bool(failed))
