"""bounce.py SCRIPT MODE [--control]: plays a script of pages5, pages7 or bugs/pages with releases that change in mid-scene.
MODE is a letter for each action of the scene, the last one repeated: N new, O old, L new log with old verifiers, V the reverse; b is O and then N at once."""
import os, sys, time, runpy
script, mode = sys.argv[1:3]
sys.path.insert(0, os.path.dirname(script))
import scene
scene.isolate()
N, O = os.environ["N"], os.environ["O"]
C = scene.Cluster
def binary(name, m): return N if m == "N" or m == "L" and name.startswith("log") or m == "V" and not name.startswith("log") else O
def start(self, name): self.spawn(name, [binary(name, getattr(self, "m", "O")), "node", "--config", "cluster.toml", "--name", name])
def move(self, m):
    if m == "b": move(self, "O"); return move(self, "N")
    old, self.m = getattr(self, "m", "O"), m
    if old == m: return
    self.run("faults"); time.sleep(.3)
    for name in [n for n in self.processes if n != "manager" and binary(n, old) != binary(n, m)]:
        p = self.processes.pop(name); p.terminate(); p.wait(); self.start(name)
    scene.wait(lambda: self.run("faults").returncode != 2, 30); time.sleep(.3)
count = [0]
def wrap(name):
    own = getattr(C, name)
    def it(self, *a, **k):
        move(self, mode[min(count[0], len(mode) - 1)] if mode[min(count[0], len(mode) - 1)] != "b" or count[0] < len(mode) else "N"); count[0] += 1
        out = own(self, *a, **k)
        return out
    setattr(C, name, it)
C.start = start
for name in ("change", "edit", "waive"): wrap(name)
sys.argv = [script, N] + sys.argv[3:]
runpy.run_path(script, run_name="__main__")
