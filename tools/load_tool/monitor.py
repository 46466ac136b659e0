"""Samples a station's metrics, exclusions and resource use during a run."""

import time
from collections import defaultdict
from contextlib import suppress

from load_tool.api_client import CONNECTION_ERRORS
from load_tool.history import ProcessUsage, RunHistory
from load_tool.processes import Process, find_children
from load_tool.station import STATUS_TIMEOUT_S, LocalStation, Station, get_excluded_devices

# A coordinator publishes its engine's counters every 100 ms.
COUNTER_DELAY_S = 0.25


class Monitor:
    """Accumulates increases since its construction. What a killed process counted after the last
    sample is lost."""

    def __init__(self, station: Station) -> None:
        self.counters: dict[str, float] = defaultdict(float)
        self.processes: dict[str, ProcessUsage] = defaultdict(ProcessUsage)
        self.excluded_devices: set[int] = set()
        self._station = station
        self._last_counters: dict[tuple[str, str], float] = {}
        self._last_cpu_s: dict[Process, float] = {}
        self.take_sample()
        self.counters.clear()
        self.processes.clear()

    def take_sample(self) -> None:
        self._sample_local_processes()
        self._sample_station()

    def complete_history(self, history: RunHistory) -> None:
        self._sample_local_processes()
        time.sleep(COUNTER_DELAY_S)
        self._sample_station()
        history.counters = dict(self.counters)
        history.processes = dict(self.processes)
        history.excluded_devices = sorted(self.excluded_devices)
        if isinstance(self._station, LocalStation):
            history.crashed_nodes = self._station.list_crashed_nodes()

    def _sample_station(self) -> None:
        self._sample_counters()
        self.excluded_devices.update(get_excluded_devices(self._station.fetch_statuses()))

    def _sample_counters(self) -> None:
        for replica in self._station.get_responsive_replicas():
            with suppress(*CONNECTION_ERRORS):
                for name, value in replica.fetch_metrics(STATUS_TIMEOUT_S).items():
                    if name.endswith("_total"):
                        increase = value - self._last_counters.get((replica.url, name), 0)
                        self.counters[name] += value if increase < 0 else increase  # A restart.
                        self._last_counters[replica.url, name] = value

    def _sample_local_processes(self) -> None:
        if not isinstance(self._station, LocalStation):
            return
        for name, process in list_station_processes(self._station).items():
            cpu_s = process.read_cpu_s()
            if cpu_s is None:
                continue
            usage = self.processes[name]
            usage.cpu_s += cpu_s - self._last_cpu_s.get(process, 0)
            self._last_cpu_s[process] = cpu_s
            peak_bytes = process.read_memory_bytes("VmHWM")
            usage.peak_resident_bytes = max(usage.peak_resident_bytes, peak_bytes)


def list_station_processes(station: LocalStation) -> dict[str, Process]:
    """Returns the nodes and the store members by name."""
    name_by_process = {node.process: node.name for node in station.nodes}
    for member, parent in find_children(list(name_by_process)).items():
        name_by_process[member] = name_by_process[parent].replace("coordinator", "etcd")
    return {name: process for process, name in name_by_process.items()}
