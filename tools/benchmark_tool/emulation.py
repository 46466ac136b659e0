"""Makes a running local station resemble boards, with codedlm-emulator.

It changes only the station's links and affinities, so it works with any version of codedlm.
"""

import argparse
import os
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from itertools import cycle, islice
from pathlib import Path

from load_tool.errors import LoadToolError
from load_tool.network_faults import NetworkFaults, list_link_ends
from load_tool.processes import find_children
from load_tool.station import LocalStation, Node, run_command

EMULATOR_PATH = Path(__file__).resolve().parents[2] / "build/bin/codedlm-emulator"
# Each network namespace has its own value.
BRIDGE_FILTER_PATH = Path("/proc/sys/net/bridge/bridge-nf-call-iptables")
SLOW_CORE_COUNT = 4
SLOW_CORE_SPEED = 1 / 3
COMPUTE_THREAD_NAMES = ("engine", "io", "worker")


def add_emulation_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--switch-cores",
        type=int,
        default=3,
        metavar="COUNT",
        help="cores for the switch of capped links; 0 keeps the kernel's token buckets",
    )
    parser.add_argument("--loss-fraction", type=float, default=0, help="of all Ethernet frames")
    parser.add_argument("--delay-us", type=int, default=0, help="added one-way delay")
    parser.add_argument(
        "--slow-cores",
        action="store_true",
        help=f"each coordinator gets {SLOW_CORE_COUNT} cores at a third of the speed",
    )
    parser.add_argument(
        "--slow-device-cores",
        type=int,
        choices=range(1, SLOW_CORE_COUNT + 1),
        metavar="COUNT",
        help=f"each device gets this many such cores; a board has {SLOW_CORE_COUNT}",
    )


def make_thread_options(arguments: argparse.Namespace) -> list[str]:
    """Returns the `up` arguments that give each slow core a thread."""
    options = []
    if arguments.slow_cores:
        options += ["--coordinator-option", f"thread_count={SLOW_CORE_COUNT}"]
    if arguments.slow_device_cores:
        options += ["--device-option", f"thread_count={arguments.slow_device_cores}"]
    return options


def get_node_cores(node: Node) -> list[int]:
    """Returns the cores of a node of `codedlm up --pin-cores`, whether or not it runs."""
    command = node.entry["command"]
    return [int(core) for core in command[command.index("--cpu-list") + 1].split(",")]


@contextmanager
def emulate_hardware(station: LocalStation, arguments: argparse.Namespace) -> Iterator[list[Node]]:
    """Yields the nodes with slow cores. `arguments` are those of add_emulation_arguments."""
    switch_core_count = arguments.switch_cores if "link_mbit_per_s" in station.cluster else 0
    if (arguments.loss_fraction or arguments.delay_us) and switch_core_count <= 0:
        raise LoadToolError("--loss-fraction and --delay-us need --link-mbit-per-s and a switch")
    running_nodes = [node for node in station.nodes if node.process.is_running()]
    node_cores = (os.sched_getaffinity(node.process.pid) for node in running_nodes)
    free_cores = sorted(os.sched_getaffinity(0).difference(*node_cores))
    with ExitStack() as stack:
        if switch_core_count > 0:
            cores = _take_cores(free_cores, switch_core_count, "--switch-cores")
            stack.enter_context(run_switch(station, cores, arguments))
        core_counts = dict.fromkeys(station.coordinators, arguments.slow_cores and SLOW_CORE_COUNT)
        core_counts |= dict.fromkeys(station.devices, arguments.slow_device_cores)
        core_counts = {node: count for node, count in core_counts.items() if count}
        if core_counts:
            stack.enter_context(_slow_down_nodes(core_counts, free_cores))
        yield list(core_counts)


def _take_cores(free_cores: list[int], core_count: int, option: str) -> list[int]:
    if len(free_cores) < core_count:
        raise LoadToolError(
            f"{option} needs {core_count} more cores that no node is pinned to, "
            f"and {len(free_cores)} are left"
        )
    return [free_cores.pop(0) for _ in range(core_count)]


def _format_cores(cores: Sequence[int]) -> str:
    return ",".join(map(str, cores))


@contextmanager
def _run_emulator(*command: object) -> Iterator[None]:
    words = [str(word) for word in command]
    pipe = subprocess.PIPE
    # Closing its standard input ends the emulator, also when this process is killed.
    with subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process:
        assert process.stdout is not None
        if process.stdout.readline() != "ready\n":
            raise LoadToolError(f"codedlm-emulator failed: {process.communicate()[1]}")
        yield


@contextmanager
def run_switch(
    station: LocalStation, cores: Sequence[int], arguments: argparse.Namespace
) -> Iterator[None]:
    """Replaces the bridge and its token buckets between nodes. Clients still use the bridge."""
    namespace, rate = station.cluster["switch_namespace"], station.cluster["link_mbit_per_s"]
    # Two nodes on one board share a port.
    ports = {node.entry["switch_interface"]: node for node in station.nodes}

    def set_port_isolation(state: str) -> None:
        script = "".join(f"link set dev {port} isolated {state}\n" for port in ports)
        run_command("bridge", "-netns", namespace, "-batch", "-", input_text=script)

    # The bridge still sees each packet, and would filter it on the sending node's core.
    if BRIDGE_FILTER_PATH.exists():
        run_command("ip", "netns", "exec", namespace, "tee", BRIDGE_FILTER_PATH, input_text="0")

    def restore_bridge() -> None:
        set_port_isolation("off")
        for node in ports.values():
            NetworkFaults(station).set_link_rate(node, rate)

    with _run_emulator(
        *("ip", "netns", "exec", namespace, EMULATOR_PATH, "switch"),
        *("--cores", _format_cores(cores), "--mbit-per-s", rate, "--ports", *ports),
        *("--loss-fraction", arguments.loss_fraction, "--delay-us", arguments.delay_us),
        *("--multicast-ports", *(node.entry["switch_interface"] for node in station.devices)),
    ):
        try:
            set_port_isolation("on")
            for node in ports.values():
                for end_namespace, interface in list_link_ends(station, node):
                    run_command("tc", "-n", end_namespace, "qdisc", "del", "dev", interface, "root")
            yield
        except BaseException:
            # A terminal's SIGINT also ends `codedlm up`, which deletes the namespaces.
            with suppress(LoadToolError):
                restore_bridge()
            raise
        restore_bridge()


@contextmanager
def _slow_down_nodes(core_counts: dict[Node, int], free_cores: list[int]) -> Iterator[None]:
    added_count = sum(core_counts.values()) - len(core_counts)
    added_cores = iter(_take_cores(free_cores, added_count, "the emulation of slow cores"))
    cores_by_node = {
        node: [*get_node_cores(node), *islice(added_cores, count - 1)]
        for node, count in core_counts.items()
    }
    slow_cores = [core for cores in cores_by_node.values() for core in cores]
    other_cores = sorted(os.sched_getaffinity(0) - set(slow_cores))
    if not other_cores or len(set(slow_cores)) < len(slow_cores):
        raise LoadToolError(
            f"the emulation needs {len(slow_cores)} slow cores and one other core, "
            f"and this process may use {len(os.sched_getaffinity(0))}"
        )
    with ExitStack() as stack:
        for node, cores in cores_by_node.items():
            stack.callback(_move_node, node, cores[:1])
            _move_node(node, other_cores)  # The calibration needs idle cores.
        stack.enter_context(
            _run_emulator(EMULATOR_PATH, "slow-cores", "--cores", _format_cores(slow_cores))
        )
        for node, cores in cores_by_node.items():
            _move_node(node, cores)
            _pin_compute_threads(node, cores)
        yield


def _pin_compute_threads(node: Node, cores: Sequence[int]) -> None:
    """The scheduler sees no throttled core as idle, and would put several threads on one."""
    name_by_thread_id = {
        int(path.name): (path / "comm").read_text().strip()
        for path in Path(f"/proc/{node.process.pid}/task").iterdir()
    }
    thread_ids = [key for key, name in name_by_thread_id.items() if name in COMPUTE_THREAD_NAMES]
    if node.kind == "device":  # It starts its compute threads before all others.
        thread_ids = list(name_by_thread_id)[: len(cores)]
    for thread_id, core in zip(thread_ids, cycle(cores)):
        os.sched_setaffinity(thread_id, [core])


def _move_node(node: Node, cores: Sequence[int]) -> None:
    """Sets the affinity of every thread of the node and its store member, also after a restart."""
    command = node.entry["command"]
    command[command.index("--cpu-list") + 1] = _format_cores(cores)
    if not node.process.is_running():
        return
    for process in (node.process, *find_children([node.process])):
        for thread_path in Path(f"/proc/{process.pid}/task").iterdir():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_path.name), cores)
