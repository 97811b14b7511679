"""Power cuts under load, with a checker: python3 soak.py PATH/TO/hopcheck [NAME=VALUE ...]. See README.md."""
import os, sys
S = dict(seed=1, seconds=120, logs=3, model="journal", snapshot_kib=64, max_mib=0, upkeep=1)
S.update({k: type(S[k])(v) for k, v in (word.split("=") for word in sys.argv[2:])})
os.environ["RIG_SECONDS"] = str(S["seconds"] + 300)
from power import *
import collections

random.seed(S["seed"])
retention = f"[retention]\nmax_mib = {S['max_mib']}\n[time]\nrewind_s = 1\n" if S["max_mib"] else ""
c = PowerCluster(S["model"], logs=S["logs"], extra=f"[log]\nsnapshot_after_kib = {S['snapshot_kib']}\nscrub_every_s = 1\n{retention}").begin()
SWITCHES, acked, counts, wrong = ["leaf1", "leaf2", "border"], {}, collections.Counter(), []
sending = True


def change(switch, seq):
    ports = ["isp" if switch == "border" else "hosts"]
    line = route(switch, f"172.{16 + SWITCHES.index(switch)}.{seq % 997 // 250}.{seq % 997 % 250}/32", ports if seq // 997 % 2 else "discard", seq)
    return {**line, "meta": {"pad": random.Random(seq).randbytes(150).hex()}}


def send(switch):
    seq, dice = 1, random.Random(switch)
    while sending:
        code, body = c.http("POST", "/v1/changes", [change(switch, seq + n) for n in range(dice.choice([1, 1, 5, 30]))], seconds=8)
        for it in map(json.loads, body.splitlines() if code == 200 else []):
            if it.get("result") in ("safe", "unsafe"):
                if acked.setdefault((switch, it["seq"]), (it["position"], it["result"])) != (it["position"], it["result"]):
                    wrong.append(f"a resend has another answer: {it}")
        while (switch, seq) in acked:
            seq += 1
        time.sleep(0.01 if code == 200 else 0.1)


def last_acked():
    return max(((position, key) for key, (position, _) in list(acked.items())), default=(0, None))


def has(name, position, key):
    """Whether a disk that is off holds this change."""
    shutil.copytree(c.disks[name].image + "/log", "look")
    lines = c.json("log", "lost", "look", "--after", position - 1)
    shutil.rmtree("look")
    return any((it["switch"], it["seq"]) == key for line in lines[:1] for it in line.get("changes", []))


def fail(what):
    say(c.run("log", "status", "--config", "cluster.toml")[1], *(f"\n{name}: {c.tail(name, 6)}" for name in c.logs))
    finish(True, f"{what}; {S}, {dict(counts)}")


def check():
    before = len(acked)
    c.whole(45) and until(lambda: len(acked) > before or not sending, 30) or fail("the cluster didn't resume")
    known = dict(acked)
    seqs = c.cut().get("seqs", {})
    lost = [key for key in known if seqs.get(key[0], 0) < key[1]]
    for name in c.logs:
        wrong.extend(f"{name}: {line}" for line in open(name + ".out") if "damaged" in line or "rolled back" in line)
    if lost or wrong or c.panics():
        fail(f"lost {lost[:5]}, wrong {wrong[:3]}, panics {c.panics()}")


def arm(name, most=40):
    pattern = random.choice(["", "", "sync:", "snapshots", "remove:", "rename:", "create:", "link:", "ledger", "remove:/log/segments", "create:/log/segments"])
    c.disks[name].order("keep " + random.choice(["none", "some", "some", "some"]))
    c.disks[name].order(f"arm {random.randint(1, 2 if 'segments' in pattern else 4 if 'rename' in pattern else most)} {pattern}")


def await_cut(names, seconds=4):
    until(lambda: any(c.disks[name].is_cut.is_set() for name in names), seconds, 0.001)


def cut_all(others):
    chosen = random.choice(c.logs)
    arm(chosen)
    await_cut([chosen])
    c.power_off(*c.logs, *others)
    time.sleep(0.05)
    position, key = last_acked()
    holders = [name for name in c.logs if has(name, position, key)]
    if 2 * len(holders) <= len(c.logs):
        fail(f"position {position} was acknowledged, and is only on {holders}")


def all_nodes():
    others = random.choice([[], c.verifiers + c.gateways])
    cut_all(others)
    for _ in range(random.choice([0, 1, 3])):  # Again, while they start.
        for name in c.logs:
            c.disks[name].on()
            arm(name, 25)
        c.start(*c.logs)
        await_cut(c.logs, 1)
        c.power_off(*c.logs)
        counts["during a start"] += 1
    c.start(*c.logs, *others)


def one_node():
    name = random.choice([c.leader() or "log1", random.choice(c.logs)])
    arm(name)
    await_cut([name])
    c.power_off(name)
    if len(c.logs) > 1 and random.random() < 0.3:
        shutil.rmtree(c.disks[name].image)
        os.mkdir(c.disks[name].image)
    time.sleep(random.choice([0, 1.5]))
    for _ in range(random.choice([1, 3])):  # Again, while it takes in a snapshot.
        c.disks[name].on()
        arm(name, 120)
        c.start(name)
        await_cut([name], 1.5)
        c.power_off(name)
        counts["while catching up"] += 1
    c.start(name)


def kill_then_cut():
    c.kill(*c.logs)
    c.start(*c.logs)
    check()
    cut_all([])
    c.start(*c.logs)


def failing():
    some = random.choice([c.logs, c.logs, random.sample(c.logs, 1)]); code = random.choice([28, 28, 5])
    def revive():
        for name in c.logs: c.is_running(name) or c.start(name)
    for _ in range(random.choice([1, 3, 6])):
        for name in some: c.disks[name].order(f"fail {code}")
        time.sleep(random.choice([.02, .2, .7]))
        random.random() < .5 and c.write_out()
        for _ in range(random.choice([0, 1, 2])):
            c.kill(*some); revive(); time.sleep(random.random() * .5)
        for name in some: c.disks[name].order("fail 0")
        revive(); time.sleep(random.choice([.01, .05, .3]))
    for _ in range(8): time.sleep(.2); revive()
    check()
    cut_all([]); c.start(*c.logs)


def cut_command(disk, most, *words):
    disk.on()
    disk.order(f"arm {random.randint(1, most)}")
    child = spawn([c.bin, *words], "upkeep.out")
    until(lambda: disk.is_cut.is_set() or child.poll() is not None, 60, 0.002)
    status = child.poll()
    disk.off(child)
    disk.on()
    return status


def backup():
    """A backup that was reported done survives. So does its restore, which may first be cut short."""
    position, number = last_acked()[0], next(numbers)
    store, drill = Disk(f"store{number}", S["model"]), Disk(f"drill{number}", S["model"])
    c.must("log", "backup", "--config", "cluster.toml", store.path + "/b")
    store.off()
    rows = open("cluster.toml").read().replace('data_dir = "log1"', f'data_dir = "{drill.path}"').replace("127.0.0.1:7", "127.0.0.1:8")
    open("drill.toml", "w").write(rows)
    words = ["log", "restore", "--config", "drill.toml", "--name", "log1", "--drill", store.image + "/b"]
    if cut_command(drill, 30 + 4 * len(os.listdir(store.image + "/b/files")), *words) != 0:
        status, out = c.run("--json", *words)
        if "holds a log already" in out:
            counts["restores that refused a second run"] += 1
        elif status != 0 or json.loads(out.splitlines()[-1])["kept_through"] < position:
            fail(f"a restore through {position} gave: {out}")
    drill.off()
    if not c.json("log", "lost", drill.image + "/log", "--after", position - 1):
        fail(f"a restored disk lacks position {position}")
    shutil.rmtree(store.image), shutil.rmtree(drill.image)


def recover():
    """From a disk that has all that was acknowledged, so nothing may be lost."""
    cut_all([])
    name = next(name for name in c.logs if has(name, *last_acked()))
    words = ["log", "recover", "--config", "cluster.toml", "--name", name, "--give-up", ",".join(c.logs)]
    if cut_command(c.disks[name], 30, *words) != 0:
        status, out = c.run(*words)
        status == 0 or fail("a second `log recover` gave: " + out)
        c.disks[name].off()
    for _ in range(random.choice([0, 1, 2])):
        for other in c.logs:
            c.disks[other].on()
            arm(other, 150)
        c.start(*c.logs)
        await_cut(c.logs, 1.5)
        c.power_off(*c.logs)
    c.start(*c.logs)
    check()
    for other in c.logs:
        for aside in (it for it in os.listdir(other + "/log") if it.startswith("set-aside")):
            shutil.rmtree(f"{other}/log/{aside}")


numbers, senders = itertools.count(), [threading.Thread(target=send, args=[switch], daemon=True) for switch in SWITCHES]
for sender in senders:
    sender.start()
check()
end = time.time() + S["seconds"]
while time.time() < end:
    for disk in c.disks.values():
        disk.slow(random.choice([0, 1, 3, 10]))
    time.sleep(random.random())
    act = random.choice([all_nodes] * 2 + [one_node] * 2 + [failing] * 5 + [kill_then_cut] + [backup, recover] * S["upkeep"])
    counts[act.__name__] += 1
    say(time.strftime("%T"), act.__name__, len(acked))
    act()
    check()
sending = False
for sender in senders:
    sender.join()
check()
history = {(it["switch"], it["seq"]): (it["position"], it.get("result")) for it in c.json("history", "--limit", 0, seconds=120) if it.get("switch")}
oldest = min(position for position, _ in history.values())
moved = [(key, it, history.get(key)) for key, it in acked.items() if (it[0] >= oldest or not S["max_mib"]) and history.get(key) != it]
moved and fail(f"{len(moved)} changes differ in the history: {moved[:3]}")
for switch, last in c.cut()["seqs"].items():
    if switch in SWITCHES:
        ops = (change(switch, seq)["ops"][0] for seq in range(max(1, last - 996), last + 1))
        shown = {op["dst"]: op["action"] for line in c.json("show", switch) for op in line.get("ops", []) if op.get("dst", "").startswith("172.")}
        shown == {op["dst"]: op["action"] for op in ops} or fail(f"the tables of {switch} are wrong")
finish(False, f"{len(acked)} acknowledged changes, retained from {oldest}; {dict(counts)}")
