"""P4Runtime switches that delay, reorder and fail updates, and record each in its true order."""

import asyncio
from ipaddress import ip_network
from pathlib import Path

import fabric
import finsy
import grpc
from finsy.proto import p4r, p4r_grpc, rpc_status

EXAMPLE = Path(__file__).resolve().parents[2] / "examples/p4runtime"
SCHEMA = finsy.P4Schema(EXAMPLE / "router.p4info.txtpb")
Code = finsy.GRPCStatusCode


def route(dst, port, tag=0):
    """The tag names the update that carries the entry."""
    match, action = finsy.P4TableMatch(dst=dst), finsy.P4TableAction("forward", port=port)
    return finsy.P4TableEntry("routes", match=match, action=action, metadata=b"%d" % tag)


class Switches(p4r_grpc.P4RuntimeServicer):
    def __init__(self, rng, record):
        self.rng, self.record = rng, record
        self.tables = fabric.first_tables()
        self.are_flawed = True

    async def StreamChannel(self, requests, context):
        async for request in requests:
            request.arbitration.status.code = Code.OK
            yield p4r.StreamMessageResponse(arbitration=request.arbitration)

    async def Capabilities(self, request, context):
        return p4r.CapabilitiesResponse(p4runtime_api_version="1.4.1")

    async def GetForwardingPipelineConfig(self, request, context):
        return p4r.GetForwardingPipelineConfigResponse(config=SCHEMA.get_pipeline_config())

    async def Read(self, request, context):
        routes = self.tables[request.device_id - 1].items()
        yield p4r.ReadResponse(entities=[route(*it).encode(SCHEMA) for it in routes])

    async def Write(self, request, context):
        # A write goes on when its sender has died.
        codes = await asyncio.shield(self.write(request.device_id - 1, request.updates))
        if self.are_flawed and self.rng.random() < 0.01:
            await context.abort(grpc.StatusCode.UNKNOWN, "the outcome is lost")
        if any(codes):
            status = rpc_status.Status(code=Code.UNKNOWN)
            for code in codes:
                status.details.add().Pack(p4r.Error(canonical_code=code))
            details = (("grpc-status-details-bin", status.SerializeToString()),)
            await context.abort(grpc.StatusCode.UNKNOWN, "some updates failed", details)
        return p4r.WriteResponse()

    async def write(self, switch, updates):
        return await asyncio.gather(*(self.install(switch, update) for update in updates))

    async def install(self, switch, update):
        if self.are_flawed:
            await asyncio.sleep(self.rng.choice([0, 0.005, 0.03, 0.2]) * self.rng.random())
            if self.rng.random() < 0.1:
                return Code.RESOURCE_EXHAUSTED
        entry, table = update.entity.table_entry, self.tables[switch]
        lpm = entry.match[0].lpm
        dst = ip_network((int.from_bytes(lpm.value, "big"), lpm.prefix_len))
        if (dst in table) == (update.type == p4r.Update.INSERT):
            return Code.ALREADY_EXISTS if dst in table else Code.NOT_FOUND
        if update.type == p4r.Update.DELETE:
            del table[dst]
        else:
            table[dst] = int.from_bytes(entry.action.action.params[0].value, "big")
        tag = int(entry.metadata)
        self.record.note("installed", tag=tag, switch=switch, dst=dst, port=table.get(dst))
        return Code.OK
