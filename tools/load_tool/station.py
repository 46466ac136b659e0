"""Starts a station or attaches to one, and controls its processes."""

import json
import os
import shutil
import signal
import ssl
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from load_tool.api_client import CONNECTION_ERRORS, ApiClient, check_response_status
from load_tool.errors import LoadToolError
from load_tool.processes import Process, find_children, find_process, wait_until
from load_tool.workload import JsonObject, read_json_file

STATUS_TIMEOUT_S = 2


def get_binary_path() -> Path:
    default_path = Path(__file__).resolve().parents[2] / "build/bin/codedlm"
    return Path(os.environ.get("CODEDLM_BINARY", default_path))


def run_command(*arguments: object, input_text: str = "") -> str:
    """Runs a program and returns its standard output."""
    command = [str(argument) for argument in arguments]
    try:
        result = subprocess.run(command, input=input_text, capture_output=True, text=True)
    except OSError as error:
        raise LoadToolError(f"cannot run {command[0]}: {error}") from error
    if result.returncode != 0:
        raise LoadToolError(f"{' '.join(command)} exited with {result.returncode}: {result.stderr}")
    return result.stdout


@dataclass(eq=False)
class Node:
    kind: str  # "coordinator" or "device".
    entry: JsonObject  # This node's object in cluster.json.
    process: Process

    @property
    def id(self) -> int:
        return int(self.entry["id"])

    @property
    def name(self) -> str:
        return f"{self.kind}:{self.id}"

    @property
    def data_directory(self) -> Path:
        return Path(self.entry["data_directory"])


class Station:
    """A station that is reached only through its API."""

    def __init__(self, urls: Sequence[str], api_key: str, ca_file: str | None = None) -> None:
        uses_tls = any(url.startswith("https:") for url in urls)
        tls_context = ssl.create_default_context(cafile=ca_file) if uses_tls else None
        self.replicas = [ApiClient(url, api_key, tls_context) for url in urls]

    def get_responsive_replicas(self) -> list[ApiClient]:
        """Leaves out the replicas that are known to be stopped or paused."""
        return self.replicas

    def fetch_statuses(self) -> list[JsonObject]:
        """Returns /v1/status of each replica that answers."""
        statuses = []
        for replica in self.get_responsive_replicas():
            with suppress(*CONNECTION_ERRORS):
                statuses.append(replica.fetch_json("/v1/status", timeout_s=STATUS_TIMEOUT_S))
        return statuses

    def fetch_excluded_devices(self) -> list[int]:
        return get_excluded_devices(wait_until(self.fetch_statuses, "a replica reports status"))

    def fetch_vocabulary_size(self) -> int:
        for replica in self.get_responsive_replicas():
            with suppress(*CONNECTION_ERRORS):
                return int(replica.fetch_json("/v1/models")["data"][0]["vocabulary_size"])
        urls = [replica.url for replica in self.replicas]
        raise LoadToolError(f"none of {urls} answers GET /v1/models; check the URLs and API key")


def get_excluded_devices(statuses: list[JsonObject]) -> list[int]:
    devices = (device for status in statuses for device in status["devices"])
    return sorted({device["id"] for device in devices if device["state"] == "excluded"})


class LocalStation(Station):
    """A station that `codedlm up` runs on this machine."""

    def __init__(self, cluster_path: Path) -> None:
        self.directory = cluster_path.parent
        self._cluster_path = cluster_path
        self.cluster: JsonObject = read_json_file(cluster_path)
        self.coordinators, self.devices = (
            [Node(kind, entry, find_process(entry["pid"])) for entry in self.cluster[f"{kind}s"]]
            for kind in ("coordinator", "device")
        )
        self.nodes = self.coordinators + self.devices
        self._killed_nodes = {node for node in self.nodes if not node.process.is_running()}
        self._crashed_names: list[str] = []
        self._restarted_processes: list[subprocess.Popen[bytes]] = []
        urls = [node.entry["url"] for node in self.coordinators]
        super().__init__(urls, self.cluster["api_key"], self.cluster.get("ca_file"))

    def get_responsive_replicas(self) -> list[ApiClient]:
        return [
            replica
            for node, replica in zip(self.coordinators, self.replicas, strict=True)
            if node.process.is_running() and not node.process.is_paused()
        ]

    def find_leader(self) -> Node:
        """Waits until a coordinator reports itself as the leader."""

        def find_current_leader() -> Node | None:
            for replica in self.get_responsive_replicas():
                node = self.coordinators[self.replicas.index(replica)]
                with suppress(*CONNECTION_ERRORS):
                    status = replica.fetch_json("/v1/status", timeout_s=STATUS_TIMEOUT_S)
                    if status["coordinators"][node.id]["is_leader"]:
                        return node
            return None

        return wait_until(find_current_leader, "the station has a leader")

    def has_joined(self, node: Node) -> bool:
        """Returns whether a coordinator serves requests, or a device needs no further repair."""
        if node.kind == "coordinator":
            with suppress(*CONNECTION_ERRORS):
                self.replicas[node.id].fetch_text("/healthz", timeout_s=STATUS_TIMEOUT_S)
                return True
            return False
        states = {status["devices"][node.id]["state"] for status in self.fetch_statuses()}
        return bool(states) and states <= {"ready", "excluded"}

    def download_evidence(self, exclusion: JsonObject) -> Path:
        """Saves the file that an entry of /v1/status "exclusions" names, and returns its path."""
        path = self.directory / Path(exclusion["evidence_file"]).name
        replica = self.replicas[exclusion["coordinator"]]
        with replica.send_request("GET", f"/v1/evidence/{path.name}") as response:
            check_response_status(response)
            path.write_bytes(response.read())
        return path

    def kill_nodes(
        self,
        nodes: list[Node],
        *,
        with_store_members: bool = False,
        signal_number: signal.Signals = signal.SIGKILL,
    ) -> None:
        """Sends the signal, and waits until the nodes and their store members have ended."""
        self._record_crashes()
        self._killed_nodes.update(nodes)
        parents = [node.process for node in nodes]
        processes = parents + list(find_children(parents))
        for process in processes if with_store_members else parents:
            process.send_signal(signal_number)
        wait_until(
            lambda: not any(process.is_running() for process in processes),
            f"the processes of {[node.name for node in nodes]} end",
        )

    def signal_nodes(
        self, nodes: list[Node], signal_number: signal.Signals, *, with_store_members: bool
    ) -> None:
        parents = [node.process for node in nodes]
        for process in parents + (list(find_children(parents)) if with_store_members else []):
            process.send_signal(signal_number)

    def start_node(self, node: Node) -> None:
        """Runs the node's command, and stores its new pid in cluster.json."""
        self._record_crashes()
        with (self.directory / f"{node.kind}-{node.id}.restarted.log").open("ab") as log:
            child = subprocess.Popen(
                node.entry["command"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._restarted_processes.append(child)
        node.process = find_process(child.pid)
        node.entry["pid"] = child.pid
        self._killed_nodes.discard(node)
        _write_json_atomically(self._cluster_path, self.cluster)

    def list_crashed_nodes(self) -> list[str]:
        """Returns the names of the nodes that have ended without a call to kill_nodes."""
        self._record_crashes()
        return list(self._crashed_names)

    def _record_crashes(self) -> None:
        for node in self.nodes:
            if node not in self._killed_nodes and not node.process.is_running():
                self._crashed_names.append(node.name)
                self._killed_nodes.add(node)

    def stop_restarted_nodes(self) -> None:
        self.kill_nodes(
            [
                node
                for node in self.nodes
                if any(child.pid == node.process.pid for child in self._restarted_processes)
            ],
            with_store_members=True,
        )
        for child in self._restarted_processes:
            child.wait()

    def replace_disk(self, node: Node, snapshot: Path | None) -> None:
        """Empties the data directory of a stopped node, or restores it from `snapshot`.

        A device keeps its current fault.json, which describes the board and not the disk.
        """
        device_faults = self.read_device_faults(node)
        shutil.rmtree(node.data_directory)
        if snapshot is None:
            node.data_directory.mkdir()
        else:
            run_command("cp", "--archive", snapshot, node.data_directory)
        if device_faults:
            _write_json_atomically(node.data_directory / "fault.json", device_faults)

    def copy_disk(self, node: Node, snapshot: Path) -> None:
        """Copies the data directory while the node is paused, as a block-level snapshot would."""
        was_paused = node.process.is_paused()
        self.signal_nodes([node], signal.SIGSTOP, with_store_members=True)
        try:
            run_command("cp", "--archive", "--sparse=always", node.data_directory, snapshot)
        finally:
            self.signal_nodes([node], signal.SIGCONT, with_store_members=True)
            if was_paused:
                node.process.send_signal(signal.SIGSTOP)

    def enroll_replacement(self, node: Node) -> None:
        run_command(
            get_binary_path(), "replace", "--directory", self.directory, f"--{node.kind}", node.id
        )

    def read_device_faults(self, node: Node) -> JsonObject:
        path = node.data_directory / "fault.json"
        return read_json_file(path) if path.exists() else {}

    def set_device_fault(self, node: Node, key: str, parameters: JsonObject) -> None:
        """Sets the `lie` or `throttle` parameters of a codedlm-faulty-device."""
        device_faults = self.read_device_faults(node) | {key: parameters}
        _write_json_atomically(node.data_directory / "fault.json", device_faults)
        process = node.process
        wait_until(
            lambda: process.handles_signal(signal.SIGHUP) or not process.is_running(),
            f"{node.name} handles SIGHUP",
        )
        process.send_signal(signal.SIGHUP)


def _write_json_atomically(path: Path, document: JsonObject) -> None:
    temporary_path = path.with_suffix(".new")
    temporary_path.touch(mode=0o600)  # cluster.json holds the API key.
    temporary_path.write_text(json.dumps(document, indent=1))
    temporary_path.replace(path)


@contextmanager
def start_station(
    model_directory: Path, directory: Path, up_arguments: Sequence[object] = ()
) -> Iterator[LocalStation]:
    """Runs `codedlm up --no-restart`, and stops every node on exit. The log is up.log."""
    directory.mkdir(parents=True, exist_ok=True)
    cluster_path, log_path = directory / "cluster.json", directory / "up.log"
    cluster_path.unlink(missing_ok=True)
    command = [get_binary_path(), "up", "--model", model_directory, "--directory", directory]
    with log_path.open("ab") as log:
        supervisor = subprocess.Popen(
            [str(argument) for argument in (*command, "--no-restart", *up_arguments)],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
    station = None
    try:
        wait_until(
            lambda: cluster_path.exists() or supervisor.poll() is not None,
            f"the station is ready (see {log_path})",
            timeout_s=3600,
        )
        if not cluster_path.exists():
            raise LoadToolError(f"codedlm up failed:\n{log_path.read_text(errors='replace')}")
        station = LocalStation(cluster_path)
        yield station
    finally:
        try:
            if station is not None:
                station.signal_nodes(station.nodes, signal.SIGCONT, with_store_members=True)
                station.stop_restarted_nodes()
        finally:
            supervisor.terminate()
            supervisor.wait()
