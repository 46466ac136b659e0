"""Reads and signals Linux processes."""

import os
import signal
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from load_tool.errors import LoadToolError

T = TypeVar("T")
THROTTLE_PERIOD_S = 0.1


def wait_until(get_result: Callable[[], T | None], description: str, timeout_s: float = 300) -> T:
    """Polls `get_result` and returns its first true value."""
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise LoadToolError(f"timeout after {timeout_s} s waiting until {description}")
        time.sleep(0.02)
    return result


def _read_stat_fields(pid: int) -> list[str] | None:
    """Returns /proc/PID/stat, indexed by the field numbers of proc(5)."""
    try:
        return ["", "", "", *Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()]
    except OSError:
        return None


@dataclass(frozen=True)
class Process:
    """Identifies a process by pid and start time, so that a reused pid is never signalled."""

    pid: int
    start_time: str | None

    def _read_live_fields(self) -> list[str] | None:
        fields = _read_stat_fields(self.pid)
        if fields is None or fields[22] != self.start_time:
            return None
        # The main thread becomes a zombie before the other threads have closed the files.
        return None if fields[3] in "ZX" and fields[20] == "1" else fields

    def is_running(self) -> bool:
        return self._read_live_fields() is not None

    def is_paused(self) -> bool:
        fields = self._read_live_fields()
        return fields is not None and fields[3] == "T"

    def send_signal(self, signal_number: signal.Signals) -> None:
        if self.is_running():
            with suppress(ProcessLookupError):
                os.kill(self.pid, signal_number)

    def read_cpu_s(self) -> float | None:
        fields = self._read_live_fields()
        return (int(fields[14]) + int(fields[15])) / os.sysconf("SC_CLK_TCK") if fields else None

    def read_memory_bytes(self, key: str) -> int:
        """Returns a size in /proc/PID/status, such as VmRSS, or 0 if the process has ended."""
        return int(self._read_status().get(key, "0").split()[0]) * 1024

    def handles_signal(self, signal_number: signal.Signals) -> bool:
        status = self._read_status()
        masks = (int(status.get(key, "0"), 16) for key in ("SigCgt", "SigIgn", "SigBlk"))
        return any(mask >> (signal_number - 1) & 1 for mask in masks)

    def _read_status(self) -> dict[str, str]:
        try:
            lines = Path(f"/proc/{self.pid}/status").read_text().splitlines()
        except OSError:
            return {}
        return dict(line.split(":", 1) for line in lines)


def find_process(pid: int) -> Process:
    fields = _read_stat_fields(pid)
    return Process(pid, fields[22] if fields else None)


def find_children(parents: Iterable[Process]) -> dict[Process, Process]:
    """Returns the parent of each child process of `parents`."""
    parent_by_pid = {parent.pid: parent for parent in parents if parent.is_running()}
    parent_by_child = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        fields = _read_stat_fields(int(name))
        if fields and int(fields[4]) in parent_by_pid:
            parent_by_child[Process(int(name), fields[22])] = parent_by_pid[int(fields[4])]
    return parent_by_child


def find_descendants(pid: int) -> list[Process]:
    """Reads only the files of those processes, so it is quick enough to precede a timed signal."""
    child_pids: list[int] = []
    with suppress(OSError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                text = Path(f"/proc/{pid}/task/{thread_id}/children").read_text()
                child_pids += map(int, text.split())
    return [
        each for child in child_pids for each in (find_process(child), *find_descendants(child))
    ]


class ProcessThrottle:
    """Lets `processes` run for `cpu_fraction` of each period, by SIGSTOP and SIGCONT.

    A `cpu_fraction` of 0 repeats SIGSTOP, which outlasts a SIGCONT from another process.
    """

    def __init__(self, processes: list[Process], cpu_fraction: float) -> None:
        self._is_released = threading.Event()
        self._thread = threading.Thread(target=self._run_periods, args=(processes, cpu_fraction))
        self._thread.start()

    def release_processes(self) -> None:
        self._is_released.set()
        self._thread.join()

    def _run_periods(self, processes: list[Process], cpu_fraction: float) -> None:
        phases = ((signal.SIGSTOP, 1 - cpu_fraction), (signal.SIGCONT, cpu_fraction))
        while not self._is_released.is_set():
            for signal_number, fraction in phases:
                for process in processes if fraction > 0 else []:
                    process.send_signal(signal_number)
                self._is_released.wait(fraction * THROTTLE_PERIOD_S)
        for process in processes:
            process.send_signal(signal.SIGCONT)
