"""Runs all stations of a plan on this machine, each in a network namespace. It needs root."""

import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import time
from collections import deque
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from ipaddress import IPv4Address
from pathlib import Path

from load_tool.errors import LoadToolError
from load_tool.station import run_command
from surge_benchmark.plan import read_plan
from surge_benchmark.station_run import get_result_path

# From <linux/if_tun.h>.
TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000
DESTINATION_ADDRESS = slice(16, 20)  # Of an IPv4 header.
RESULT_POLL_PERIOD_S = 0.5


@dataclass(frozen=True)
class NetworkSettings:
    round_trip_ms: float = 80
    loss_percent: float = 1  # Each way.
    # For this long, the last quarter of the stations reaches none of the others.
    partition_at_s: float = 0
    partition_for_s: float = 0


def list_hosts(station_count: int) -> list[str]:
    return [f"10.200.0.{index + 1}" for index in range(station_count)]


class WideAreaNetwork:
    """Forwards packets between the stations' TUN devices, because some kernels lack netem."""

    def __init__(self, hosts: list[str], settings: NetworkSettings, stack: ExitStack) -> None:
        self._settings = settings
        self._index_by_address = {IPv4Address(host).packed: n for n, host in enumerate(hosts)}
        self._delayed_packets: deque[tuple[float, int, bytes]] = deque()
        self.namespaces = [f"surge{os.getpid()}-{index}" for index in range(len(hosts))]
        self._devices = [
            self._create_link(namespace, host, stack)
            for namespace, host in zip(self.namespaces, hosts, strict=True)
        ]

    @staticmethod
    def _create_link(namespace: str, host: str, stack: ExitStack) -> int:
        run_command("ip", "netns", "add", namespace)
        stack.callback(run_command, "ip", "netns", "delete", namespace)
        device = os.open("/dev/net/tun", os.O_RDWR)
        stack.callback(os.close, device)
        name = namespace.removeprefix("sur")  # An interface's name has at most 15 characters.
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN | IFF_NO_PI))
        run_command("ip", "link", "set", name, "netns", namespace)
        script = f"link set lo up\naddress add {host}/24 dev {name}\nlink set {name} up\n"
        run_command("ip", "-netns", namespace, "-batch", "-", input_text=script)
        return device

    def _is_cut(self, source: int, destination: int, elapsed_s: float) -> bool:
        first_cut_index = len(self._devices) - max(1, len(self._devices) // 4)
        is_active = 0 <= elapsed_s - self._settings.partition_at_s < self._settings.partition_for_s
        return is_active and (source >= first_cut_index) != (destination >= first_cut_index)

    def forward_packets(self, duration_s: float, start_time: float) -> None:
        end_time = time.time() + duration_s
        while (now := time.time()) < end_time:
            while self._delayed_packets and self._delayed_packets[0][0] <= now:
                _, device, packet = self._delayed_packets.popleft()
                os.write(device, packet)
            next_time = self._delayed_packets[0][0] if self._delayed_packets else end_time
            for device in select.select(self._devices, [], [], next_time - now)[0]:
                packet = os.read(device, 65536)
                destination = self._index_by_address.get(packet[DESTINATION_ADDRESS])
                if (
                    destination is not None
                    and random.uniform(0, 100) >= self._settings.loss_percent
                    and not self._is_cut(self._devices.index(device), destination, now - start_time)
                ):
                    delivery_time = time.time() + self._settings.round_trip_ms / 2000
                    self._delayed_packets.append(
                        (delivery_time, self._devices[destination], packet)
                    )


def _stop_process(process: subprocess.Popen[bytes]) -> None:
    with suppress(ProcessLookupError):
        process.terminate()
    process.wait()


def rehearse_run(directory: Path, settings: NetworkSettings, start_delay_s: float) -> Path:
    """Returns the directory of the results and the logs."""
    hosts = read_plan(directory).hosts
    output_directory = directory / "results"
    start_time = time.time() + start_delay_s
    with ExitStack() as stack:
        network = WideAreaNetwork(hosts, settings, stack)
        processes = []
        for index, namespace in enumerate(network.namespaces):
            command = ["ip", "netns", "exec", namespace, sys.executable, "-m", "surge_benchmark"]
            command += ["station", f"--directory={directory}", f"--index={index}"]
            command += [f"--data-directory={directory / 'data'}", f"--start-time={start_time}"]
            environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
            command += [f"--output-directory={output_directory}"]
            processes.append(subprocess.Popen(command, env=environment))
            stack.callback(_stop_process, processes[-1])
        while not all(get_result_path(output_directory, n).exists() for n in range(len(hosts))):
            if any(process.poll() for process in processes):
                raise LoadToolError(f"a station has failed; see the logs in {output_directory}")
            network.forward_packets(RESULT_POLL_PERIOD_S, start_time)
    return output_directory
