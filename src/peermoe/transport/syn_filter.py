"""Drops connection attempts in the kernel, unanswered, with a socket filter. It needs no privilege."""

import ctypes
import functools
import ipaddress
import operator
import socket
import struct
from collections.abc import Collection

_SO_ATTACH_FILTER = 26
# Opcodes of classic BPF, from linux/filter.h. Offsets are relative to the TCP header.
_LOAD_WORD, _LOAD_BYTE, _COPY_TO_X, _XOR_X, _RETURN = 0x20, 0x30, 0x07, 0xAC, 0x06
_JUMP, _JUMP_IF_EQUAL, _JUMP_IF_SET = 0x05, 0x15, 0x45
_IP_HEADER_OFFSET = 0xFFF00000
_ACCEPT, _DROP = (_RETURN, 0, 0, 0xFFFFFFFF), (_RETURN, 0, 0, 0)
# Two such programs fit in the smallest default of net.core.optmem_max, 20 KiB, while one replaces the other.
MAX_HOST_COUNT = 200


def block_hosts(listener: socket.socket, hosts: Collection[str]) -> None:
    """Replace the blocked IP addresses. Above `MAX_HOST_COUNT` all are blocked. Open connections continue."""
    # A segment without the SYN flag passes. Otherwise the accumulator gets `_fold_address` of its source.
    program = [(_LOAD_BYTE, 0, 0, 13), (_JUMP_IF_SET, 1, 0, 0x02), _ACCEPT]
    ipv6_program = [(_LOAD_WORD, 0, 0, _IP_HEADER_OFFSET + 8)]
    for offset in (12, 16, 20):
        load_word = (_LOAD_WORD, 0, 0, _IP_HEADER_OFFSET + offset)
        ipv6_program += [(_COPY_TO_X, 0, 0, 0), load_word, (_XOR_X, 0, 0, 0)]
    # Bit 0x20 of the first byte is set in version 6, and clear in version 4.
    program += [(_LOAD_BYTE, 0, 0, _IP_HEADER_OFFSET), (_JUMP_IF_SET, 2, 0, 0x20)]
    program += [(_LOAD_WORD, 0, 0, _IP_HEADER_OFFSET + 12), (_JUMP, 0, 0, len(ipv6_program)), *ipv6_program]
    if len(hosts) > MAX_HOST_COUNT:
        program.append(_DROP)
    else:
        for host in hosts:
            program += [(_JUMP_IF_EQUAL, 0, 1, _fold_address(host)), _DROP]
        program.append(_ACCEPT)
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in program))
    listener.setsockopt(
        socket.SOL_SOCKET, _SO_ATTACH_FILTER, struct.pack("HP", len(program), ctypes.addressof(code))
    )


def _fold_address(host: str) -> int:
    """Return the XOR of the address's 32-bit words."""
    address = ipaddress.ip_address(host)
    packed = (getattr(address, "ipv4_mapped", None) or address).packed
    return int(functools.reduce(operator.xor, struct.unpack(f"!{len(packed) // 4}I", packed)))
