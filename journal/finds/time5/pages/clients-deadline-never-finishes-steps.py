"""Python's `submit` of a gated file of safe steps, with a deadline of 200 ms, sent again under its key. Needs the `hopcheck` package.
--cli: the command. --control: no deadline."""
from scene import *
def scene(c):
    import hopcheck
    c.start()
    lines = [{"switch": "spine1", "step": n, "ops": [route(f"10.77.{n // 256}.{n % 256}/32", ["eth3"])]} for n in range(1, 3001)]
    client = hopcheck.Client(c.server)
    for _ in range(25):
        if "--cli" in sys.argv: all = [it["result"] for it in c.cli("submit", "--if-safe", "--key", "k", *([] if CONTROL else ["--deadline-ms", "200"]), "-", stdin=jl(lines))[1]]
        else: all = [it.result for it in client.submit(lines, if_safe=True, key="k", deadline_ms=None if CONTROL else 200)]
        print(f"{all.count('safe')}/{c.status()['position']}", end=" " if _ % 25 < 24 else "\n", flush=True)
        if all.count("safe") == len(lines): return True
main(scene)
