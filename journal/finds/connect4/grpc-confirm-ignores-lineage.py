"""Over gRPC, `waits` and `installed` ignore the header `hopcheck-lineage`. After a restore, a confirmation that names the old
log confirms another's uninstalled change, and the change behind that is told `clear` into a loop. Needs grpcio.

With --wait the old sender waits instead, and is told `clear` for a change that the log no longer has.
--control makes the same call over HTTP, which gets 409."""
from scene import *
import grpc, hopcheck_pb2 as pb

up(); must("log", "backup", "--config", "cluster.toml", "backup")

def submit(request, *metadata):
    with grpc.insecure_channel("127.0.0.1:7001", [("grpc.enable_http_proxy", 0)]) as channel:
        answers = channel.stream_stream("/hopcheck.v1.Hopcheck/Submit", pb.SubmitRequest.SerializeToString, pb.SubmitResponse.FromString)(
            iter([request]), metadata=metadata, timeout=20)
        return list(answers), dict(answers.initial_metadata())

def gate(change):
    return objects(must("--json", "submit", "--if-safe", "-", input=text([change])))[0]

must("submit", "-", input=text([route("leaf2", "10.6.0.0/24", ["up"], 1)]))
line = json.dumps(route("leaf2", "10.7.0.0/24", ["up"], 2)).encode()
log = submit(pb.SubmitRequest(options=pb.SubmitOptions(if_safe=True), changes=[pb.Change(id=1, json=line)]))[1]["hopcheck-lineage"]
for name in ("log1", "log2", "log3"): kill(name); shutil.rmtree(name)
must("log", "restore", "--config", "cluster.toml", "--name", "log1", "backup")
for name in ("log1", "log2", "log3"): start(name)
time.sleep(1); await_gateways()
must("submit", "-", input=text({"switch": s, "seq": 1, "resync": True, "ops": [{"op": "clear"}] + [op for it in BASE if it["switch"] == s for op in it["ops"]]} for s in seqs()))
# Another controller moves a prefix to leaf2. If the spine installs first, it loops.
first, second = gate(route("leaf2", "10.1.1.0/25", ["hosts"])), gate(route("spine", "10.1.1.0/25", ["eth2"]))
if first["seq"] != 2: give_up(first)
is_wait, problems = "--wait" in sys.argv, []
if CONTROL:
    print(call("POST", "/v1/wait" if is_wait else "/v1/confirm", text([{"switch": "leaf2", "seq": 2}]), headers={"hopcheck-lineage": log}))
else:
    try:
        answers, heads = submit(pb.SubmitRequest(**{"waits" if is_wait else "installed": [pb.Install(id=1, switch="leaf2", seq=2)]}), ("hopcheck-lineage", log))
        states = [pb.InstallState.Name(it.state) for a in answers for it in a.installs]
        print(f"a call for the log {log} got {states} from the log {heads.get('hopcheck-lineage')}")
        if "INSTALL_STATE_CLEAR" in states: problems.append("a change that the restore lost is clear to install")
    except grpc.RpcError as error: print(error.code())
code, out, _ = run("wait", "spine", second["seq"], timeout=4)
if code == 0: problems.append(f"leaf2's route isn't installed, but: {out.strip()}")
finish(problems)
