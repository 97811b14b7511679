"""Has a BPF program drop all that arrives by the named port, until this process ends.

The second argument is the hook. That of netfilter is for all IPv4 that is forwarded.
With a third, the link is pinned at that path until the parent ends, and the process leaves the namespace.
It keeps the link open, since one that is only pinned counts for every other agent on the machine.
"""

import ctypes
import os
import platform
import signal
import socket
import struct
import sys
import time

PROG_LOAD, OBJ_PIN, LINK_CREATE = 5, 6, 28
CLONE_NEWNET = 0x40000000
HOOKS = {"tcx": (3, 46, 2), "xdp": (6, 37, 1), "netfilter": (32, 45, 0)}
PROGRAM_TYPE, HOOK, DROP = HOOKS[sys.argv[2]]
IPV4, FORWARD, PRIORITY = 2, 2, 7


def bpf(command: int, fields: bytes) -> int:
    number = {"x86_64": 321, "aarch64": 280}[platform.machine()]
    result: int = ctypes.CDLL(None, use_errno=True).syscall(number, command, fields, len(fields))
    assert result >= 0, ctypes.get_errno()
    return result


# r0 = DROP; exit
code = ctypes.create_string_buffer(struct.pack("BBhiBBhi", 0xB7, 0, 0, DROP, 0x95, 0, 0, 0))
licence = ctypes.create_string_buffer(b"MIT")
addresses = ctypes.addressof(code), ctypes.addressof(licence)
program = bpf(PROG_LOAD, struct.pack("IIQQ44xI", PROGRAM_TYPE, 2, *addresses, HOOK))
if sys.argv[2] == "netfilter":
    link = bpf(LINK_CREATE, struct.pack("7I", program, 0, HOOK, 0, IPV4, FORWARD, PRIORITY))
else:
    link = bpf(LINK_CREATE, struct.pack("III", program, socket.if_nametoindex(sys.argv[1]), HOOK))
if len(sys.argv) > 3:
    parent = os.getppid()
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
    path = ctypes.create_string_buffer(sys.argv[3].encode())
    bpf(OBJ_PIN, struct.pack("QI", ctypes.addressof(path), link))
    while os.getppid() == parent:
        time.sleep(0.1)
    os.unlink(sys.argv[3])
    # The kernel lets go of a pin's link a little later.
    time.sleep(5)
else:
    signal.pause()
