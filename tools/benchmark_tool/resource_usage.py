"""Measures what a station's links and nodes do between two moments."""

import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from load_tool.api_client import CONNECTION_ERRORS
from load_tool.monitor import list_station_processes
from load_tool.station import STATUS_TIMEOUT_S, LocalStation, Node


@dataclass(frozen=True)
class ResourceUsage:
    """Totals since the station's start, or the difference of two such samples."""

    time_s: float
    metrics: dict[str, float] = field(default_factory=dict)  # Summed over the coordinators.
    cpu_s: dict[str, float] = field(default_factory=dict)  # By node or etcd member.
    # CPU time without polling, by node. Empty for a version that does not report it.
    busy_s: dict[str, float] = field(default_factory=dict)
    # By "NODE in" and "NODE out". Empty without network namespaces.
    port_bytes: dict[str, float] = field(default_factory=dict)

    def subtract_sample(self, earlier: "ResourceUsage") -> "ResourceUsage":
        def subtract_values(last: dict[str, float], first: dict[str, float]) -> dict[str, float]:
            return {name: value - first.get(name, 0) for name, value in last.items()}

        return ResourceUsage(
            self.time_s - earlier.time_s,
            subtract_values(self.metrics, earlier.metrics),
            subtract_values(self.cpu_s, earlier.cpu_s),
            subtract_values(self.busy_s, earlier.busy_s),
            subtract_values(self.port_bytes, earlier.port_bytes),
        )


def sample_resource_usage(station: LocalStation) -> ResourceUsage:
    processes = list_station_processes(station)
    usage = ResourceUsage(time.monotonic())
    usage.cpu_s.update({name: process.read_cpu_s() or 0 for name, process in processes.items()})
    for node in station.nodes:
        usage.port_bytes.update(_read_port_bytes(node))
    for replica in station.get_responsive_replicas():
        with suppress(*CONNECTION_ERRORS):
            metrics = replica.fetch_metrics(STATUS_TIMEOUT_S)
            for name, value in metrics.items():
                usage.metrics[name] = usage.metrics.get(name, 0) + value
            for node in station.nodes:
                name = f'codedlm_node_busy_seconds_total{{node="{node.kind}-{node.id}"}}'
                if name in metrics:
                    usage.busy_s[node.name] = max(usage.busy_s.get(node.name, 0), metrics[name])
    return usage


def _read_port_bytes(node: Node) -> dict[str, float]:
    if "interface" not in node.entry or not node.process.is_running():
        return {}
    table = Path(f"/proc/{node.process.pid}/net/dev").read_text()
    fields = table.partition(f" {node.entry['interface']}:")[2].split()
    return {f"{node.name} in": int(fields[0]), f"{node.name} out": int(fields[8])}
