"""Flips bits in the memory of a local station's coordinator, through /proc/PID/mem."""

import os
import random
import re
import signal
import struct
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from load_tool.errors import LoadToolError
from load_tool.processes import Process, wait_until

PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
# What std::make_shared<const Bytes> allocates in libstdc++, after its vtable pointer: the use
# count, the weak count, and the vector's begin, end and capacity.
SHARED_BUFFER_HEADER = struct.Struct("<IIQQQ")
LIVE_COUNTS_PATTERN = re.compile(rb"[\x01-\x20]\0\0\0\x01\0\0\0")
BUFFER_ALIGNMENT = 64
MIN_BUFFER_BYTES = 4096
# A buffer that exists unchanged at both ends of this interval is not that of one round.
MIN_BUFFER_AGE_S = 0.5


@dataclass(frozen=True, order=True)
class _SharedBuffer:
    header_address: int
    begin: int
    end: int
    first_bytes: bytes


def _list_resident_ranges(pid: int) -> Iterator[range]:
    """Yields the runs of resident pages in the process's writable anonymous memory."""
    with Path(f"/proc/{pid}/pagemap").open("rb", buffering=0) as pagemap:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            addresses, permissions, _, _, inode, *_ = line.split()
            begin, end = (int(address, 16) for address in addresses.split("-"))
            # A sanitizer maps terabytes of shadow memory.
            if permissions != "rw-p" or inode != "0" or end - begin > 1 << 34:
                continue
            entries = os.pread(
                pagemap.fileno(), (end - begin) // PAGE_BYTES * 8, begin // PAGE_BYTES * 8
            )
            # The top bit of an entry says whether the page is present.
            for run in re.finditer(rb"[\x80-\xff]+", entries[7::8]):
                yield range(begin + run.start() * PAGE_BYTES, begin + run.end() * PAGE_BYTES)


def _read_memory(memory: int, address: int, size: int) -> bytes:
    """Returns no bytes if the range is not mapped any more."""
    try:
        return os.pread(memory, size, address)
    except (OSError, OverflowError):
        return b""


def _read_shared_buffer(memory: int, address: int) -> _SharedBuffer | None:
    header = _read_memory(memory, address, SHARED_BUFFER_HEADER.size)
    if len(header) < SHARED_BUFFER_HEADER.size or not LIVE_COUNTS_PATTERN.match(header):
        return None
    _, _, begin, end, capacity = SHARED_BUFFER_HEADER.unpack(header)
    if begin % BUFFER_ALIGNMENT or not begin + MIN_BUFFER_BYTES <= end == capacity < begin + 2**30:
        return None
    first_bytes = _read_memory(memory, begin, BUFFER_ALIGNMENT)
    return _SharedBuffer(address, begin, end, first_bytes) if first_bytes else None


def _find_shared_buffers(pid: int, memory: int) -> Iterator[_SharedBuffer]:
    for addresses in _list_resident_ranges(pid):
        content = _read_memory(memory, addresses.start, len(addresses))
        for match in LIVE_COUNTS_PATTERN.finditer(content):
            is_aligned = match.start() % 16 == 8
            if is_aligned and (buffer := _read_shared_buffer(memory, addresses[match.start()])):
                yield buffer


def _select_main_type(memory: int, buffers: list[_SharedBuffer]) -> list[_SharedBuffer]:
    """Drops the objects of other types whose members look like a buffer's."""
    buffers_by_vtable = defaultdict(list)
    for buffer in buffers:
        buffers_by_vtable[_read_memory(memory, buffer.header_address - 8, 8)].append(buffer)
    return max(buffers_by_vtable.values(), key=len, default=[])


def flip_bits(process: Process, scope: str, count: int, generator: random.Random) -> int:
    """Flips `count` bits, drawn uniformly from `scope`. Returns `count`, or 0 if that is empty.

    The scope "cache" selects the long-lived shared buffers, which are mostly resident blocks and
    block metadata. The scope "all" selects all resident anonymous memory.
    """
    try:
        with Path(f"/proc/{process.pid}/mem").open("r+b", buffering=0) as file:
            return _flip_bits(process, file.fileno(), scope, count, generator)
    except OSError as error:
        raise LoadToolError(f"cannot change the memory of pid {process.pid}: {error}") from error


def _flip_bits(
    process: Process, memory: int, scope: str, count: int, generator: random.Random
) -> int:
    buffers = list(_find_shared_buffers(process.pid, memory)) if scope == "cache" else []
    buffers = _select_main_type(memory, buffers)
    time.sleep(MIN_BUFFER_AGE_S if buffers else 0)
    was_paused = process.is_paused()
    process.send_signal(signal.SIGSTOP)  # So that nothing is freed before its bit is flipped.
    try:
        wait_until(process.is_paused, f"pid {process.pid} has stopped", timeout_s=10)
        ranges = [
            range(buffer.begin, buffer.end)
            for buffer in buffers
            if _read_shared_buffer(memory, buffer.header_address) == buffer
        ]
        if scope == "all":
            ranges = list(_list_resident_ranges(process.pid))
        if not ranges:
            return 0  # The coordinator has no cache block yet.
        for addresses in generator.choices(ranges, [len(item) for item in ranges], k=count):
            address = generator.choice(addresses)
            value = os.pread(memory, 1, address)[0] ^ 1 << generator.randrange(8)
            os.pwrite(memory, bytes([value]), address)
        return count
    finally:
        if not was_paused:
            process.send_signal(signal.SIGCONT)


def flip_text_bits(process: Process, text: bytes) -> int:
    """Flips one bit in each copy of ASCII `text` in anonymous memory. Returns their number.

    Consecutive copies get different flips.
    """
    with Path(f"/proc/{process.pid}/mem").open("r+b", buffering=0) as file:
        addresses = [
            pages.start + match.start()
            for pages in _list_resident_ranges(process.pid)
            for match in re.finditer(
                re.escape(text), _read_memory(file.fileno(), pages.start, len(pages))
            )
        ]
        for index, address in enumerate(addresses):
            bit, offset = divmod(index % (5 * len(text)), len(text))
            os.pwrite(file.fileno(), bytes([text[offset] ^ 1 << bit]), address + offset)
    return len(addresses)
