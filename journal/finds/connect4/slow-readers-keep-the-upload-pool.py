"""Three gRPC clients send large, legal dry runs whole, and then stop reading the answers, as if suspended.
They keep the gateway's 512 MiB for as long as they stay, so all other requests of a few MB there get 503. Needs grpcio and 3 GB.
With --control they read their answers."""
from scene import *
import grpc, hopcheck_pb2 as pb

up()
line = json.dumps({"switch": "leaf1", "ops": [], "meta": "x" * 1_000_000}).encode().ljust(1 << 20)
def requests():
    yield pb.ProposeRequest(options=pb.ProposeOptions(dry_run=True))
    for n in range(170): yield pb.ProposeRequest(changes=[pb.Change(id=n + 1, json=line)])
    yield pb.ProposeRequest(complete=True)
calls = []
for n in range(3):
    channel = grpc.insecure_channel("127.0.0.1:7001", [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)])
    answers = channel.stream_stream("/hopcheck.v1.Hopcheck/Propose", pb.ProposeRequest.SerializeToString, pb.SubmitResponse.FromString)(requests())
    next(answers); calls.append((channel, answers))
    if CONTROL: list(answers)
ops = [route("border", f"20.{n >> 8}.{n & 255}.0/24", ["isp"])["ops"][0] for n in range(60_000)]
code, output, errors = run("--json", "submit", "--server", "127.0.0.1:7001", "-", input=text([{"switch": "border", "seq": 1, "ops": ops}]), timeout=40)
finish([] if code == 0 else [f"submit of a 4.5 MB report {'still waits after 40 s' if code is None else f'ended with {code}'}, and said {output + errors!r}; blind: {blind()}"])
