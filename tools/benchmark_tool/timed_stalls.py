"""Stalls devices at a fixed rate per second, with SIGSTOP and SIGCONT.

The stalls depend neither on the rounds nor on the program, so two versions get the same ones.
"""

import random
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

from load_tool.station import Node

# What version 0.4.0 draws per round at 47 tokens/s for 25 answers; see journal/comparable-runs.md.
DEFAULT_STALLS_PER_S = 0.8


@dataclass(frozen=True)
class StallSchedule:
    """A Poisson process over the time in which a device runs. The lengths are log-uniform."""

    stalls_per_s: float
    min_duration_s: float
    max_duration_s: float
    seed: str

    def generate_stalls(self, device_id: int) -> Iterator[tuple[float, float]]:
        """Yields the start and the end of each stall, in seconds."""
        generator = random.Random(f"{self.seed}:{device_id}")
        ratio = self.max_duration_s / self.min_duration_s
        end_s = 0.0
        while True:
            start_s = end_s + generator.expovariate(self.stalls_per_s)
            end_s = start_s + self.min_duration_s * ratio ** generator.random()
            yield start_s, end_s


@contextmanager
def stall_devices(devices: Sequence[Node], schedule: StallSchedule) -> Iterator[None]:
    """Applies `schedule` from now until the exit, also to a device that restarts meanwhile."""
    start_time = time.monotonic()
    has_ended = threading.Event()

    def stall_device(device: Node) -> None:
        for start_s, end_s in schedule.generate_stalls(device.id):
            if has_ended.wait(start_time + start_s - time.monotonic()):
                return
            process = device.process
            process.send_signal(signal.SIGSTOP)
            has_ended.wait(end_s - start_s)
            process.send_signal(signal.SIGCONT)

    threads = [threading.Thread(target=stall_device, args=(device,)) for device in devices]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        has_ended.set()
        for thread in threads:
            thread.join()
