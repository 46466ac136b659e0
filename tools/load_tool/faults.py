"""Applies a workload's faults to a local station."""

import random
import signal
import tempfile
import threading
from pathlib import Path

from load_tool.bit_flips import flip_bits
from load_tool.errors import LoadToolError
from load_tool.history import Event, RunHistory
from load_tool.network_faults import NetworkFaults
from load_tool.processes import ProcessThrottle, find_children
from load_tool.progress import Progress
from load_tool.station import LocalStation, Node
from load_tool.workload import LINK_PARAMETERS, PROCESSOR_PARAMETERS, Fault, JsonObject

# /v1/status may still describe a device's previous process for this long after a restart.
STATUS_DELAY_S = 0.5


def check_faults_supported(faults: list[Fault], station: LocalStation) -> None:
    for fault in faults:
        if fault.uses_namespaces() and "namespace" not in station.nodes[0].entry:
            raise LoadToolError(f"{fault} needs a station started with --namespaces")
        commands = (" ".join(node.entry["command"]) for node in station.devices)
        if fault.uses_faulty_device() and not all("faulty-device" in line for line in commands):
            raise LoadToolError(f"{fault} needs a station started with --faulty-devices")


class FaultInjector:
    """Each of the apply_faults, take_snapshots and record_rejoins methods has its own thread."""

    def __init__(self, station: LocalStation, progress: Progress) -> None:
        self._events: list[Event] = []
        self._liars = {
            node.id for node in station.devices if _is_lie(station.read_device_faults(node))
        }
        self._station = station
        self._progress = progress
        self._network = NetworkFaults(station)
        self._previous_targets: list[Node] = []
        self._restart_time_by_joining_node: dict[Node, float] = {}
        self._snapshot_directories: dict[float, tempfile.TemporaryDirectory[str]] = {}
        self._throttle_by_coordinator: dict[Node, ProcessThrottle] = {}
        self._lock = threading.Lock()  # Held while processes are signalled or started.

    def apply_faults(self, faults: list[Fault]) -> None:
        for fault in faults:
            self._progress.wait_for_fraction(fault.at_fraction)
            if fault.wait_for_rejoin:
                target = "all" if fault.wait_for_rejoin is True else str(fault.wait_for_rejoin)
                self._wait_for_rejoin(self._resolve_target(target, self._previous_targets))
            self._progress.wait_for_duration(fault.after_s)
            self.apply_fault(fault)

    def take_snapshots(self, faults: list[Fault]) -> None:
        targets_by_fraction: dict[float, set[Node]] = {}
        for fault in faults:
            if fault.action == "restore_old_disk":
                targets = targets_by_fraction.setdefault(
                    fault.params["snapshot_at_fraction"], set()
                )
                targets.update(self._list_possible_targets(fault.target))
        for fraction, targets in sorted(targets_by_fraction.items()):
            self._progress.wait_for_fraction(fraction)
            self.take_snapshot(fraction, list(targets))

    def take_snapshot(self, fraction: float, nodes: list[Node]) -> None:
        """Copies the disks of `nodes` for a restore_old_disk with that snapshot_at_fraction."""
        directory = tempfile.TemporaryDirectory(prefix="snapshot-", dir=self._station.directory)
        with self._lock:
            for node in nodes:
                self._station.copy_disk(node, Path(directory.name) / node.name)
        self._snapshot_directories[fraction] = directory

    def record_rejoins(self) -> None:
        """Records an event for each restarted node that has joined since the last call."""
        for node, restart_time_s in list(self._restart_time_by_joining_node.items()):
            elapsed_s = self._progress.get_time_s() - restart_time_s
            if elapsed_s < STATUS_DELAY_S or not self._station.has_joined(node):
                continue
            with self._lock:
                if self._restart_time_by_joining_node.get(node) == restart_time_s:
                    del self._restart_time_by_joining_node[node]
                    self._record_event(f"rejoin {node.name} after {elapsed_s:.1f} s")

    def list_joining_nodes(self) -> list[Node]:
        return list(self._restart_time_by_joining_node)

    def complete_history(self, history: RunHistory) -> None:
        history.events = sorted(self._events, key=lambda event: event.time_s)
        history.liars = sorted(self._liars.union(history.liars))

    def _wait_for_rejoin(self, nodes: list[Node]) -> None:
        while set(nodes).intersection(self.list_joining_nodes()):
            self._progress.wait_for_duration(0.02)

    def release_resources(self) -> None:
        """Ends the throttling of coordinators, and deletes the snapshots."""
        self._throttle_coordinators(list(self._throttle_by_coordinator), 1)
        while self._snapshot_directories:
            self._snapshot_directories.popitem()[1].cleanup()

    def apply_fault(self, fault: Fault) -> None:
        nodes = self._resolve_target(fault.target, self._previous_targets)
        if fault.action == "power_cut_all":
            nodes = self._station.nodes
        if fault.action == "restore_old_disk":
            while fault.params["snapshot_at_fraction"] not in self._snapshot_directories:
                self._progress.wait_for_duration(0.02)
        self._previous_targets = nodes
        names = fault.target if fault.target.endswith("all") else " ".join(n.name for n in nodes)
        self._record_event(f"{fault.action} {names}")
        with self._lock:
            self._apply_action(fault, nodes)

    def _apply_action(self, fault: Fault, nodes: list[Node]) -> None:
        station, params = self._station, fault.params
        match fault.action:
            case "kill" | "power_cut_all":
                station.kill_nodes(nodes, with_store_members=fault.action == "power_cut_all")
                for node in nodes:
                    self._restart_time_by_joining_node.pop(node, None)
            case "restart":
                self._start_stopped_nodes(nodes)
            case "pause":
                with_members = params.get("with_store_member", False)
                station.signal_nodes(nodes, signal.SIGSTOP, with_store_members=with_members)
            case "pause_store_member":
                self._throttle_coordinators(nodes, 0)
            case "resume":
                self._throttle_coordinators(nodes, 1)
                station.signal_nodes(nodes, signal.SIGCONT, with_store_members=True)
            case "wipe_restart" | "restore_old_disk":
                self._restart_on_other_disks(nodes, params)
            case "partition":
                peers = self._resolve_target(params.get("peers", "all"), nodes)
                self._network.add_partition(nodes, peers, is_one_way=params.get("one_way", False))
            case "heal":
                # A role such as "leader" may have moved since the partition.
                self._network.heal_partitions(self._list_possible_targets(fault.target))
            case "throttle" if fault.throttles_coordinators():
                self._throttle_coordinators(nodes, params["cpu_fraction"])
            case "throttle":
                self._throttle_nodes(nodes, params)
            case "lie":
                self._start_lying(nodes, params)
            case "flip_bits":
                self._flip_bits(nodes, params)

    def _flip_bits(self, nodes: list[Node], params: JsonObject) -> None:
        generator = random.Random(params.get("seed"))
        for node in nodes:
            if node.process.is_running():
                scope, count = params.get("scope", "cache"), params.get("count", 1)
                flipped_count = flip_bits(node.process, scope, count, generator)
                self._record_event(f"flipped {flipped_count} bits of {node.name}")

    def _start_stopped_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            if not node.process.is_running():
                self._station.start_node(node)
                self._restart_time_by_joining_node[node] = self._progress.get_time_s()

    def _restart_on_other_disks(self, nodes: list[Node], params: JsonObject) -> None:
        self._station.kill_nodes(nodes)
        for node in nodes:
            snapshot = None
            if "snapshot_at_fraction" in params:
                directory = self._snapshot_directories[params["snapshot_at_fraction"]]
                snapshot = Path(directory.name) / node.name
            self._station.replace_disk(node, snapshot)
            if params.get("new_identity"):
                self._station.enroll_replacement(node)
                if _is_lie(self._station.read_device_faults(node)):
                    self._station.set_device_fault(node, "lie", {"mode": "none"})
        self._start_stopped_nodes(nodes)

    def _throttle_coordinators(self, nodes: list[Node], cpu_fraction: float) -> None:
        """A `cpu_fraction` of 0 pauses the etcd member only, and one of 1 ends either fault."""
        for node in nodes:
            if throttle := self._throttle_by_coordinator.pop(node, None):
                throttle.release_processes()
            if cpu_fraction < 1:
                members = list(find_children([node.process]))
                processes = [node.process, *members] if cpu_fraction > 0 else members
                self._throttle_by_coordinator[node] = ProcessThrottle(processes, cpu_fraction)

    def _throttle_nodes(self, nodes: list[Node], params: JsonObject) -> None:
        """Changes the given parameters only; empty `params` end a device's stalls."""
        if "packet_loss_fraction" in params:
            self._network.set_packet_loss(nodes, params["packet_loss_fraction"])
        device_params = {key: params[key] for key in params.keys() - LINK_PARAMETERS}
        for node in nodes:
            if "link_mbit_per_s" in params:
                self._network.set_link_rate(node, params["link_mbit_per_s"])
            if node.kind == "device" and (not params or params.keys() & PROCESSOR_PARAMETERS):
                earlier_params = self._station.read_device_faults(node).get("throttle", {})
                merged_params = earlier_params | device_params if params else {}
                self._station.set_device_fault(node, "throttle", merged_params)

    def _start_lying(self, nodes: list[Node], params: JsonObject) -> None:
        if params["mode"] == "alternative_codeword":
            params = {"colluders": [node.id for node in nodes]} | params
        for node in nodes:
            if _is_lie({"lie": params}):
                self._liars.add(node.id)
            self._station.set_device_fault(node, "lie", params)

    def _record_event(self, description: str) -> None:
        self._events.append(Event(self._progress.get_time_s(), description))

    def _list_possible_targets(self, target: str) -> list[Node]:
        """Like _resolve_target, but a role selects every node of its kind."""
        terms = [
            term if term[-1].isdigit() or term == "all" else f"{term.partition(':')[0]}:all"
            for term in target.split()
        ]
        return self._resolve_target(" ".join(terms), [])

    def _resolve_target(self, target: str, reference_nodes: list[Node]) -> list[Node]:
        """`reference_nodes` are the nodes that the selector "others" leaves out."""
        nodes = [n for term in target.split() for n in self._resolve_term(term, reference_nodes)]
        if not nodes:
            raise LoadToolError(f"target {target!r} selects no node")
        return nodes

    def _resolve_term(self, term: str, reference_nodes: list[Node]) -> list[Node]:
        kind, _, selector = term.partition(":")
        candidates = [node for node in self._station.nodes if kind in ("all", node.kind)]
        match selector:
            case "" | "all":
                return candidates
            case "stopped":
                return [node for node in candidates if not node.process.is_running()]
            case "paused":
                return [node for node in candidates if node.process.is_paused()]
            case "others":
                return [node for node in candidates if node not in reference_nodes]
            case "leader":
                return [self._station.find_leader()]
            case "follower":
                leader = self._station.find_leader()
                return [
                    node
                    for node in candidates
                    if node is not leader and node.process.is_running()
                    if not node.process.is_paused()
                ][:1]
        indices = [int(index) for index in selector.split(",")]
        if max(indices) >= len(candidates):
            raise LoadToolError(f"target {term!r} is out of range for {len(candidates)} {kind}s")
        return [candidates[index] for index in indices]


def _is_lie(device_faults: JsonObject) -> bool:
    """Returns whether a device with this fault.json may be excluded."""
    return device_faults.get("lie", {}).get("mode", "none") not in ("none", "malformed_message")
