"""Other projects' P4Runtime clients, which have the real messages, against `hopcheck proxy`."""

import asyncio
import contextlib
import os
import queue
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest
from conftest import HOPCHECK, PATIENCE_S, PORTS, ROOT, Cluster, eventually, free_ports
from test_tutorial import commands, headlines

from hopcheck import Client

finsy = pytest.importorskip("finsy")

EXAMPLE = ROOT / "examples/p4runtime"
SAI = ROOT.parent / "shared/real/sai/middleblock.p4info.pb.txt"
SHELL = Path(os.environ.get("P4RUNTIME_SHELL_PYTHON", ROOT / "target/p4runtime-shell/bin/python"))


@contextlib.contextmanager
def proxy_of_spine1(
    cluster: Cluster, settings: str, own: str = "", *, has_p4runtime: bool = True
) -> Iterator[str]:
    listen, switch = (f"127.0.0.1:{cluster.port + PORTS - it}" for it in (1, 2))
    address = f'address = "{switch}"' if has_p4runtime else ""
    (cluster.folder / "proxy.toml").write_text(f"""
        listen = "{listen}"
        mode = "enforce"
        late_write_ms = 0
        {settings}
        [[switches]]
        name = "spine1"
        {address}
        device_id = 1
        {own}
        ports = {{ 1 = "t1", 2 = "t2", Ethernet2 = "t2" }}
    """)
    # A simulated switch replaces no real one's rules.
    submit = [HOPCHECK, "submit", "--server", cluster.server, "-"]
    clear = b'{"switch": "spine1", "seq": 1, "ops": [{"op": "clear"}]}'
    assert subprocess.run(submit, input=clear, capture_output=True).returncode == 1
    simulate = ["--simulate"] if has_p4runtime else []
    command = [HOPCHECK, "proxy", "--server", cluster.server, *simulate, "proxy.toml"]
    with subprocess.Popen(command, cwd=cluster.folder, stderr=subprocess.PIPE, text=True) as proxy:
        try:
            assert proxy.stderr is not None
            assert "ready\n" in proxy.stderr
            yield listen
        finally:
            proxy.kill()


def test_the_demo_prints_what_the_manual_shows(tmp_path: Path) -> None:
    [(command, shown)] = commands((ROOT / "docs/proxy.md").read_text())
    (tmp_path / "hopcheck").symlink_to(Path(HOPCHECK).resolve())
    env = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    demo = [sys.executable, str(ROOT / command), str(free_ports())]
    printed = subprocess.check_output(demo, env=env, text=True, timeout=PATIENCE_S)
    assert headlines(printed) == headlines(shown)
    assert "loop for traffic from" in printed


@pytest.mark.skipif(not SHELL.exists(), reason="p4runtime-shell isn't installed")
def test_p4runtime_shell_shows_the_witness(cluster: Cluster) -> None:
    with proxy_of_spine1(cluster, f'mapping = "{EXAMPLE}/mapping.toml"') as address:
        script = f"""if True:
            import p4runtime_sh.shell as sh
            config = sh.FwdPipeConfig("{EXAMPLE}/router.p4info.txtpb", "/dev/null")
            sh.setup(device_id=1, grpc_addr="{address}", config=config, verbose=False)
            entry = sh.TableEntry("routes")(action="forward")
            entry.match["dst"] = "10.1.2.0/24"
            entry.action["port"] = "2"
            try:
                entry.insert()
                entry.action["port"] = "1"
                entry.modify()
            finally:
                entries = sh.TableEntry("routes").read()
                print("port", [it.action["port"].value[-1] for it in entries])
                sh.teardown()
        """
        shell = subprocess.run(
            [SHELL, "-c", script], capture_output=True, text=True, timeout=PATIENCE_S
        )
    assert "FAILED_PRECONDITION" in shell.stderr
    assert "loop for traffic from tor1" in shell.stderr
    assert "port [2]" in shell.stdout


def test_ports_follow_gnmi_and_are_in_doubt_without_it(cluster: Cluster, client: Client) -> None:
    grpc, gnmi = pytest.importorskip("grpc"), finsy.proto.gnmi
    responses: queue.Queue[Any] = queue.Queue()
    asked = []

    def subscribe(requests: Any, _: object) -> Iterator[bytes]:
        asked.append(gnmi.SubscribeRequest.FromString(next(requests)).subscribe)
        yield from (it.SerializeToString() for it in iter(responses.get, None))

    def path(name: str, leaf: str = "/state/oper-status") -> Any:
        return finsy.GNMIPath(f"interfaces/interface[name={name}]{leaf}").path

    def tell(name: str, **value: object) -> None:
        update = gnmi.Update(path=path(name), val=gnmi.TypedValue(**value))
        responses.put(gnmi.SubscribeResponse(update=gnmi.Notification(update=[update])))

    def recorded(down: set[str], doubted: set[str]) -> bool:
        ops: list[Any] = client.show("spine1")
        doubts = {it for op in ops if op["op"] == "set_unmodelled" for it in op["ports"]}
        return ({op["port"] for op in ops if op["op"] == "set_port"}, doubts) == (down, doubted)

    handlers = {"Subscribe": grpc.stream_stream_rpc_method_handler(subscribe)}
    service = grpc.method_handlers_generic_handler("gnmi.gNMI", handlers)
    server = grpc.server(ThreadPoolExecutor(1), [service])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    with proxy_of_spine1(cluster, "", f'gnmi = "127.0.0.1:{port}"'):
        try:
            eventually(lambda: recorded(set(), {"t1", "t2"}))
            tell("t1", string_val="UP")
            tell("Ethernet2", json_ietf_val=b'"LOWER_LAYER_DOWN"')
            responses.put(gnmi.SubscribeResponse(sync_response=True))
            eventually(lambda: recorded({"t2"}, set()))
            responses.put(gnmi.SubscribeResponse(update=gnmi.Notification(delete=[path("t1", "")])))
            eventually(lambda: recorded({"t2"}, {"t1"}))
        finally:
            server.stop(None)
            responses.put(None)
        eventually(lambda: recorded(set(), {"t1", "t2"}))
    own = path("*", "/subinterfaces/subinterface[index=*]/state/oper-status")
    subscriptions = [(it.path, it.mode) for it in asked[0].subscription]
    assert subscriptions == [(path("*"), gnmi.ON_CHANGE), (own, gnmi.ON_CHANGE)]
    assert asked[0].prefix.origin == "openconfig"


def test_forwarding_tables_follow_gnmi_with_a_login(cluster: Cluster, client: Client) -> None:
    grpc, gnmi, folder = pytest.importorskip("grpc"), finsy.proto.gnmi, cluster.folder
    afts = "network-instances/network-instance[name=default]/afts"
    entries: list[tuple[str, str, dict[str, object]]] = [
        ("ipv4-unicast/ipv4-entry[prefix=10.1.2.0/24]", "state/next-hop-group", {"uint_val": 0}),
        (
            "next-hop-groups/next-hop-group[id=0]",
            "next-hops/next-hop[index=5]/state/index",
            {"uint_val": 5},
        ),
        (
            "next-hops/next-hop[index=5]",
            "interface-ref/state/interface",
            {"string_val": "Ethernet2"},
        ),
        ("state-synced", "state/ipv4-unicast", {"bool_val": True}),
    ]

    def subscribe(requests: Any, context: Any) -> Iterator[bytes]:
        assert {("username", "ann"), ("password", "secret")} <= set(context.invocation_metadata())
        if b"global-decap-policy" in next(requests):
            context.abort(grpc.StatusCode.UNIMPLEMENTED, "this switch's model is older")
        for prefix, leaf, value in entries:
            update = gnmi.Update(path=finsy.GNMIPath(leaf).path, val=gnmi.TypedValue(**value))
            told = gnmi.Notification(
                prefix=finsy.GNMIPath(f"{afts}/{prefix}").path, update=[update], atomic=True
            )
            yield gnmi.SubscribeResponse(update=told).SerializeToString()
        yield gnmi.SubscribeResponse(sync_response=True).SerializeToString()
        list(requests)

    handlers = {
        "Subscribe": grpc.stream_stream_rpc_method_handler(subscribe),
        "Capabilities": grpc.unary_unary_rpc_method_handler(lambda *_: b""),
    }
    service = grpc.method_handlers_generic_handler("gnmi.gNMI", handlers)
    server = grpc.server(ThreadPoolExecutor(2), [service])
    certify_own(folder)
    own = [tuple((folder / it).read_bytes() for it in ("own.key", "own.crt"))]
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials(own))
    server.start()
    (folder / "password").write_text("secret\n")
    settings = """
        switch_tls = { authority = "ca.crt", certificate = "own.crt", key = "own.key" }
        gnmi_login = { username = "ann", password_file = "password" }
    """
    with proxy_of_spine1(cluster, settings, f'gnmi = "127.0.0.1:{port}"', has_p4runtime=False):
        group = {"op": "set_group", "id": "default group 0", "ports": ["t2"]}
        eventually(lambda: any(op.items() == group.items() for op in client.show("spine1")))
    server.stop(None)
    ops: list[Any] = client.show("spine1")
    routes = [(op["dst"], op["action"]) for op in ops if op["op"] == "set_route"]
    assert routes == [("10.1.2.0/24", {"group": "default group 0"})]
    assert {op["id"] for op in ops if op["op"] == "set_unmodelled"} == {"ports in", "ports out"}


def certify_own(folder: Path) -> None:
    certify(folder, "ca")
    leaf = ["-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1"]
    certify(folder, "own", "-CA", "ca.crt", "-CAkey", "ca.key", *leaf)


def certify(folder: Path, name: str, *flags: str) -> None:
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    files = ["-keyout", f"{name}.key", "-out", f"{name}.crt", "-subj", f"/CN={name}"]
    command = ["openssl", "req", "-x509", *key, *files, *flags]
    subprocess.run(command, cwd=folder, check=True, capture_output=True)


def entry(table: str, action: Any, priority: int = 0, **match: object) -> Any:
    matching = finsy.P4TableMatch(**match)
    return finsy.P4TableEntry(table, match=matching, action=action, priority=priority)


@pytest.mark.skipif(not SAI.exists(), reason="there is no shared folder with SAI's P4Info")
def test_finsy_programs_sai_over_tls(cluster: Cluster, client: Client) -> None:
    folder, action = cluster.folder, finsy.P4TableAction
    certify_own(folder)
    certify(folder, "stranger")
    settings = """
        vrfs.main = "default"
        controller_tls = { authority = "ca.crt", certificate = "own.crt", key = "own.key" }
    """

    def group(port: str) -> Any:
        members = finsy.P4IndirectAction([(1, action("set_nexthop_id", nexthop_id=port))])
        return entry("wcmp_group_table", members, wcmp_group_id="down")

    to_group = action("set_wcmp_group_id", wcmp_group_id="down")
    to_tor1 = action("set_nexthop_id", nexthop_id="1")
    entries = [
        entry("acl_pre_ingress_table", action("set_vrf", vrf_id="main"), 1, is_ip=1),
        entry("acl_ingress_table", action("acl_drop"), 9, is_ipv4=1, l4_dst_port=23),
        entry("acl_ingress_table", action("acl_trap", qos_queue="0"), 10, ttl=1),
        entry("acl_egress_table", action("acl_drop"), 1, ip_protocol=47, out_port="2"),
        entry("ipv4_table", to_group, vrf_id="main", ipv4_dst="10.1.2.0/24"),
        entry("ipv4_table", to_tor1, vrf_id="main", ipv4_dst="10.1.1.0/24"),
        entry("ipv6_table", action("drop"), vrf_id="main", ipv6_dst="2001:db8::/32"),
        group("2"),
    ]
    for port in "12":
        neighbour = {"router_interface_id": port, "neighbor_id": "fe80::1"}
        interface = action("set_port_and_src_mac", port=port, src_mac=1)
        entries += [
            entry("nexthop_table", action("set_ip_nexthop", **neighbour), nexthop_id=port),
            entry("neighbor_table", action("set_dst_mac", dst_mac=2), 0, **neighbour),
            entry("router_interface_table", interface, router_interface_id=port),
        ]

    async def control(address: str, name: str) -> None:
        files = {"cert": folder / f"{name}.crt", "private_key": folder / f"{name}.key"}
        tls = finsy.GRPCCredentialsTLS(cacert=folder / "ca.crt", **files)
        options = finsy.SwitchOptions(p4info=SAI, p4blob=b"none", channel_credentials=tls)
        async with finsy.Switch("spine1", address, options) as switch:
            await switch.insert(entries)
            with pytest.raises(finsy.P4ClientError, match="loop for traffic from tor1"):
                await switch.modify([group("1")])

    client.waive({"kind": "inconsistent"}, reason="ACLs on one spine", duration=timedelta(hours=1))
    with proxy_of_spine1(cluster, settings) as address:
        with pytest.raises(finsy.P4ClientError, match="UNAVAILABLE"):
            asyncio.run(control(address, "stranger"))
        asyncio.run(control(address, "own"))

    def end(**header: Any) -> str:
        return client.trace("spine1", "10.1.2.1", **header).paths[0].end

    assert [end(dport=22), end(dport=23), end(proto=47)] == ["delivered", "denied", "denied"]
    null_route = {"op": "set_route", "dst": "2001:db8::/32", "action": "discard"}
    assert any(null_route.items() <= op.items() for op in client.show("spine1"))
