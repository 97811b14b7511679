from lab import *
RACK = "10.1.2.0/24"
fabric(); cluster(); agents("leaf1")
for flags in ([], ["--not-installed"]) * 3:
    t = time.time(); n = 0
    while not (v := gate("leaf1", route(RACK, "up2"))).get("recorded") and time.time() < t + 40: n += 1
    print(flags, n, "refusals", round(time.time() - t, 2)); hc("wait", "leaf1", str(v["seq"])); time.sleep(.3)
    hc("undo", *flags, "leaf1", str(v["seq"]))
time.sleep(1)
y = passed("spine1", route(RACK, "dn2")); t = time.time(); print(hc("wait", "spine1", str(y)).stdout, time.time() - t)
