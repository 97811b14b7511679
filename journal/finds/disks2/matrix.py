from mixed import *
HOW = os.environ["HOW"]
ch = lambda a, b: [route("leaf1", f"10.1.1.{s}/32", ["hosts"], s) for s in range(a, b)]
big = BASE + [{"switch": "leaf1", "ops": [{"op": "set_filter", "id": f"{j}-{i}" + os.urandom(20).hex(), "priority": 1, "match": {"dst": f"172.{j}.{i//250}.{i%250}"}, "action": "deny"} for i in range(1000)]} for j in range(40 * (HOW == "midcopy"))]
c = Mixed(binary=OLD if HOW == "backups" else BIN).begin(big); c.submit(ch(1, 21))
L = lambda *w: (lambda r: (say(w, r[0], r[1][:130 if r[0] == 0 and w[0] != "status" else 900]), r[0])[1])(c.run("log", *w, "--config", "cluster.toml"))
def state(what, s=6): until(c.leader, s); say("==", what, c.leader() and c.cut(3).get("position")); c.leader() or L("status")
def keep(*names, s=3):
    for _ in range(s * 5): [c.is_running(n) or c.start(n) for n in names]; time.sleep(.2)
L("backup", "b0"); c.submit(ch(21, 31)); c.stop(*c.logs)
if HOW == "backups":
    def restore(binary, b):
        c.stop(); c.bin = binary; [shutil.rmtree(n, ignore_errors=True) for n in c.logs]
        if L("restore", "--name", "log1", b) == 0: c.start(); c.whole(); state(binary + b); say(len(c.json("history", "--limit", 0)), [v.get("position") for v in c.submit(ch(18, 23))])
    restore(BIN, "b0"); L("backup", "b1"); L("raise-format"); L("backup", "b2"); restore(OLD, "b1"); restore(OLD, "b2"); restore(BIN, "b2")
    c.stop(*c.logs); shutil.rmtree("log1"); L("restore", "--name", "log1", "b0"); keep(*c.logs); state("old backup after raise"); say(c.status().get("format"))
    for n in ("verifier1", "log2", "gateway1", "log1", "log3", "verifier2"): c.stop(n); c.bins[n] = OLD; c.start(n); say("back", n, bool(c.whole(10)))
if HOW == "again":
    shutil.rmtree("log1"); L("restore", "--name", "log1", "b0"); keep("log1", "log2"); state("no give-up", 1)
    c.stop("log1"); L("recover", "--name", "log1", "--give-up", "log3"); L("restore", "--name", "log1", "--give-up", "log3", "b0"); keep("log1", "log2"); state("given up"); keep(*c.logs); say(c.whole())
if HOW == "recover":
    shutil.rmtree("log2"); L("recover", "--name", "log1", "--give-up", "log2,log3"); keep("log1", "log2"); state("both given up", 1)
    c.stop("log1"); L("recover", "--name", "log1", "--give-up", "log3"); keep("log1", "log2"); state("again"); say(c.run("status")[1]); keep(*c.logs); say(c.whole())
if HOW == "midcopy":
    shutil.rmtree("log1"); shutil.rmtree("log2"); L("restore", "--name", "log1", "--give-up", "log3", "b0"); c.start("log1", "log2")
    import glob
    say(until(lambda: glob.glob("log2/log/snapshots/*"), 15, .0005)); c.kill("log2"); keep("log1", "log2"); state("peer restarted", 10)
    if not c.leader():
        c.stop("log1"); L("restore", "--name", "log1", "--give-up", "log3", "b0"); L("recover", "--name", "log1", "--give-up", "log3"); keep("log1", "log2"); state("recovered")
say(c.panics())
