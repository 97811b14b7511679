"""Leaders are paused until the timeout has grown. Then: a dry run at a cut-off leader's side must not miss an acknowledged change, and a killed leader is soon replaced."""
from rig import *
cluster(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
def post(g, path, line, t=15):
    try: return json.loads(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{11800+g}/v1/{path}", json.dumps(line).encode(), t).read())
    except OSError as e: return {"result": str(e)}
seq = 0
def write(port, g=1):
    global seq; seq += 1; t = time.time()
    while "position" not in post(g, "changes", {**rule("b", RACK, [port]), "seq": seq}): time.sleep(.02)
    return round(time.time() - t, 2)
def storm():
    for i in range(9):
        l = NODES[status()["leader"]]; l.send_signal(signal.SIGSTOP); print("pause", write("to-c"), end="; "); l.send_signal(signal.SIGCONT); time.sleep(.7)
storm(); l = status()["leader"]; others = [it for it in LOGS if it != l]
for it in others: stop(it); start(it); until(is_whole, 10)
l2 = status()["leader"]; print("\nleader", l, l2); others = [it for it in LOGS if it != l2]
cut([l2, "gateway1", "verifier1"], others + ["gateway2", "verifier2"]); print("cut", write("to-a"))
v = post(0, "changes?dry_run=true", rule("a", RACK, ["to-b"]), 8); print("dry run", brief(v))
cut([l2, "gateway1", "verifier1"], others + ["gateway2", "verifier2"], False); until(is_whole, 20)
storm(); stop(status()["leader"]); t = write("to-c"); print("\nkill", t)
verdict(v["result"] == "safe" or t > 3, "see above")
