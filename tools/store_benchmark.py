"""Measures the store's disk writes, and how it behaves when disks stall or its leader fails.

Needs root: each coordinator gets an ext4 file system on a loop device.
"""

import argparse
import json
import random
import ssl
import tempfile
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import pairwise
from pathlib import Path

from load_tool.api_client import ApiClient
from load_tool.checker import find_violations
from load_tool.errors import LoadToolError
from load_tool.station import LocalStation, Node, get_binary_path, run_command, start_station
from load_tool.traffic import Traffic, start_traffic

STALL_S = 1.5
UP_ARGUMENTS = ("--devices", 4, "-k", 2, "-f", 1, "--faulty-devices")


class LoopDisk:
    """The image is on a second file system, so freezing that one stalls the block device."""

    def __init__(self, stack: ExitStack, directory: Path, mount_point: Path) -> None:
        self._backing_directory = directory
        self._mount_image(stack, directory.with_suffix(".image"), "3G", directory)
        self._mount_image(stack, directory / "image", "2G", mount_point)
        device = Path(run_command("findmnt", "-no", "SOURCE", mount_point).strip())
        self._statistics_path = Path("/sys/block") / device.name / "stat"

    @staticmethod
    def _mount_image(stack: ExitStack, image: Path, size: str, mount_point: Path) -> None:
        run_command("mkfs.ext4", "-E", "lazy_itable_init=0,lazy_journal_init=0", image, size)
        run_command("mount", "--mkdir", "-o", "loop,noatime", image, mount_point)
        stack.callback(run_command, "umount", "--lazy", mount_point)

    def count_written_bytes(self) -> int:
        return 512 * int(self._statistics_path.read_text().split()[6])

    @contextmanager
    def stall_writes(self) -> Iterator[None]:
        run_command("fsfreeze", "--freeze", self._backing_directory)
        try:
            yield
        finally:
            run_command("fsfreeze", "--unfreeze", self._backing_directory)


def fetch_raft_term(node: Node) -> int:
    config_path = Path(node.entry["command"][-1])
    config = tomllib.loads(config_path.read_text())
    directory = config_path.parent
    context = ssl.create_default_context(cafile=directory / "coordinator-ca.pem")
    context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    url = f"https://127.0.0.1:{config['coordinators'][node.id]['etcd_client_port']}"
    status = ApiClient(url, "", context).fetch_json("/v3/maintenance/status", "POST", {})
    return int(status["raftTerm"])


def stall_randomly(disk: LoopDisk, seed: str, options: argparse.Namespace) -> None:
    generator = random.Random(seed)
    remaining_s = options.seconds
    while (delay_s := generator.expovariate(1 / options.stall_gap_s)) + STALL_S < remaining_s:
        remaining_s -= delay_s + STALL_S
        time.sleep(delay_s)
        with disk.stall_writes():
            time.sleep(STALL_S)


def measure_traffic(
    station: LocalStation, traffic: Traffic, disks: list[LoopDisk], options: argparse.Namespace
) -> dict[str, float]:
    leader = station.find_leader()
    observer = next(node for node in station.coordinators if node is not leader)
    start_term, start_s = fetch_raft_term(observer), traffic.progress.get_time_s()
    start_bytes = disks[observer.id].count_written_bytes()
    with ThreadPoolExecutor() as executor:
        stalls = [
            executor.submit(stall_randomly, disk, f"{options.seed}-{index}", options)
            for index, disk in enumerate(disks)
            if options.stall_gap_s and (index == leader.id or not options.stall_leader_only)
        ]
        if options.kill_leader:
            traffic.apply_fault("kill", leader.name)
        time.sleep(options.seconds)
    for stall in stalls:
        stall.result()
    traffic.wait_for_tokens(1)  # Ends the gaps that are still open.
    duration_s = traffic.progress.get_time_s() - start_s
    written_bytes = disks[observer.id].count_written_bytes() - start_bytes
    gaps_s = sorted(
        later_s - earlier_s
        for client in list(traffic.history.clients)
        for earlier_s, later_s in pairwise(list(client.token_times_s))
        if later_s > start_s
    )
    return {
        "tokens_per_s": len(gaps_s) / duration_s,
        "written_gb_per_day": written_bytes / duration_s * 86400 / 1e9,
        "elections": fetch_raft_term(observer) - start_term,
        "p99_gap_s": gaps_s[len(gaps_s) * 99 // 100],
        "largest_gap_s": gaps_s[-1],
    }


def run_benchmark(stack: ExitStack, options: argparse.Namespace) -> dict[str, float]:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    model = directory / "model"
    run_command(
        get_binary_path(), "model", "generate", "--preset", "tiny", "--seed", 1, "--output", model
    )
    with start_station(model, directory / "station", UP_ARGUMENTS) as first_run:
        mount_points = [node.data_directory for node in first_run.coordinators]
    run_command("rm", "-r", directory / "station")
    disks = [
        LoopDisk(stack, directory / f"disk-{index}", mount_point)
        for index, mount_point in enumerate(mount_points)
    ]
    station = stack.enter_context(start_station(model, directory / "station", UP_ARGUMENTS))
    throttle = {"link_mbit_per_s": options.link_mbit_per_s}
    with start_traffic(station, options.clients, 8, 400, options.seed) as traffic:
        time.sleep(options.warm_up_seconds)
        for device in station.devices:
            station.set_device_fault(device, "throttle", throttle)
        traffic.wait_for_tokens(5)
        time.sleep(2)  # Until the tokens of the warm-up are committed.
        result = measure_traffic(station, traffic, disks, options)
    if violations := find_violations(traffic.history, model):
        raise LoadToolError(f"the run violates promises: {violations}")
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument(
        "--warm-up-seconds",
        type=float,
        default=0,
        help="at full speed; 150 exhausts the commit budget",
    )
    parser.add_argument("--clients", type=int, default=25)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--link-mbit-per-s", type=float, default=4, help="slows tiny to about the speed of 13b"
    )
    parser.add_argument("--stall-gap-s", type=float, help="mean time between a disk's stalls")
    parser.add_argument("--stall-leader-only", action="store_true")
    parser.add_argument("--kill-leader", action="store_true")
    with ExitStack() as stack:
        result = run_benchmark(stack, parser.parse_args())
    print(json.dumps({name: round(value, 2) for name, value in result.items()}))


if __name__ == "__main__":
    main()
