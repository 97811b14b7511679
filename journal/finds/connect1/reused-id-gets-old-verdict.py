"""A stock gRPC client keeps one gated Submit open, gives no `attempt` or `key`, and leaves each `id` at 0. A line is turned down.
Another client's acknowledged change makes it safe. Sent again, it gets the old `unsafe`, from a cut that lacks that change. --control: ids count up."""
from rig import *
import hopcheck_pb2 as pb

up(TRIANGLE, [rule("a", RACK, ["to-b"]), rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
requests, channel = queue.Queue(), grpc.insecure_channel("127.0.0.1:11800", OPTIONS)
call = channel.stream_stream("/hopcheck.v1.Hopcheck/Submit", wire, pb.SubmitResponse.FromString)(iter(requests.get, None))


def gated(number):
    change = pb.Change(id=number * CONTROL, json=json.dumps(rule("b", RACK, ["to-a"]) | {"seq": 1}).encode())
    requests.put(pb.SubmitRequest(options={"if_safe": True}, changes=[change]))
    return json.loads(next(it for it in call if it.verdicts).verdicts[0].json)


need(gated(1)["result"] == "unsafe", "it passed")
print("acknowledged:", brief(run("submit", lines=[rule("a", RACK, ["to-c"]) | {"seq": 1}])[1][0]))
print("gated again:", brief(again := gated(2)))
verdict(again["result"] == "unsafe", "a safe change was turned down on an older cut")
