"""A gated file of 1,000 safe steps with --deadline-ms 200 is sent again under its key, as O9 says. It never gets further.
--reports: steps of reports over HTTP. --control: no deadline."""
from scene import *

def scene(c):
    c.start()
    lines = [{"switch": "spine1", "step": n, "ops": [route(f"10.77.{n // 256}.{n % 256}/32", ["eth3"])]} for n in range(1, 3001)]
    for _ in range(30):
        if "--reports" in sys.argv:
            all = c.http("/v1/changes" + ("" if CONTROL else "?deadline_ms=200"), [{**it, "seq": it["step"]} for it in lines])
        else:
            all = c.cli("submit", "--if-safe", "--key", "k", *([] if CONTROL else ["--deadline-ms", "200"]), "-", stdin=jl(lines[:1000]))[1]
        print(sum(it["result"] == "safe" for it in all), end=" ")
        if len(all) >= 1000 and all[-1]["result"] == "safe": return True
    c.say("blind:", c.status()["blind_spots"])
main(scene)
