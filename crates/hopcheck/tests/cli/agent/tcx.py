"""Has a BPF program drop all that arrives by the named port, until this process ends.

It is attached to `tcx`, or with a second argument to XDP.
"""

import ctypes
import platform
import signal
import socket
import struct
import sys

PROG_LOAD, LINK_CREATE = 5, 28
PROGRAM_TYPE, HOOK, DROP = (6, 37, 1) if sys.argv[2:] else (3, 46, 2)


def bpf(command: int, fields: bytes) -> int:
    number = {"x86_64": 321, "aarch64": 280}[platform.machine()]
    result: int = ctypes.CDLL(None, use_errno=True).syscall(number, command, fields, len(fields))
    assert result >= 0, ctypes.get_errno()
    return result


# r0 = DROP; exit
code = ctypes.create_string_buffer(struct.pack("BBhiBBhi", 0xB7, 0, 0, DROP, 0x95, 0, 0, 0))
licence = ctypes.create_string_buffer(b"MIT")
addresses = ctypes.addressof(code), ctypes.addressof(licence)
program = bpf(PROG_LOAD, struct.pack("IIQQ", PROGRAM_TYPE, 2, *addresses))
bpf(LINK_CREATE, struct.pack("III", program, socket.if_nametoindex(sys.argv[1]), HOOK))
signal.pause()
