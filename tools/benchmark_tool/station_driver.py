"""Builds the traffic and faults of the measures, and runs them on one station."""

import random
import secrets
from dataclasses import dataclass

from load_tool import generators
from load_tool.errors import LoadToolError
from load_tool.history import RunHistory
from load_tool.processes import wait_until
from load_tool.runner import RunOptions, run_workload
from load_tool.station import LocalStation
from load_tool.workload import JsonObject, parse_workload

SESSION_COUNT = 25


@dataclass(frozen=True)
class TrafficOptions:
    preset: str
    seed: int
    answer_token_count: int
    prompt_scale: float
    window_s: float
    has_faults: bool


class StationDriver:
    """Every prompt has new tokens, so no run finds the blocks of an earlier run in the cache."""

    def __init__(self, station: LocalStation, options: TrafficOptions) -> None:
        self.station = station
        self.options = options
        self.histories: list[RunHistory] = []
        self._generator = random.Random(secrets.randbits(64))
        self._is_warm = False

    def warm_up(self, *, has_faults: bool) -> None:
        """Touches the memory. With `has_faults`, also starts the liars and stalls of `peak`."""
        devices = self.station.devices
        is_faulty = any(self.station.read_device_faults(device) for device in devices)
        if is_faulty and not has_faults:
            raise LoadToolError(
                "a run without faults needs a station that has had none: "
                "use a new --directory, and list fault-cost first"
            )
        burst = self._generate_peak(SESSION_COUNT, has_faults)
        excluded_ids = self.station.fetch_excluded_devices()
        if not set(excluded_ids) <= set(burst["expect"].get("excluded_devices", [])):
            raise LoadToolError(
                f"devices {excluded_ids} are excluded, and are not the liars of seed "
                f"{self.options.seed}: use a new --directory"
            )
        if not self._is_warm or is_faulty != has_faults:
            initial_faults = [fault for fault in burst["faults"] if fault["at_fraction"] == 0]
            self.run_requests(self.make_requests(SESSION_COUNT, 4, 4), initial_faults)
            self._is_warm = True

    def make_requests(self, count: int, prompt_tokens: int, max_tokens: int) -> list[JsonObject]:
        return [
            generators.make_request(
                self._generator, f"r{index}", prompt_tokens=prompt_tokens, max_tokens=max_tokens
            )
            for index in range(count)
        ]

    def make_peak(self, request_count: int, *, has_faults: bool) -> JsonObject:
        """Returns `peak` with the lengths and faults of the seed, and new tokens."""
        document = self._generate_peak(request_count, has_faults)
        scale = self.options.prompt_scale
        for prefix in document["prefixes"].values():
            prefix["seed"] = self._generator.getrandbits(48)
            prefix["tokens"] = round(prefix["tokens"] * scale)
        for request in document["requests"]:
            request["prompt_seed"] = self._generator.getrandbits(48)
            request["prompt_tokens"] = max(round(request["prompt_tokens"] * scale), 1)
        return document

    def run_requests(
        self,
        requests: list[JsonObject],
        faults: list[JsonObject] | None = None,
        run_options: RunOptions | None = None,
    ) -> RunHistory:
        return self.run_document({"requests": requests, "faults": faults or []}, run_options)

    def run_document(
        self, document: JsonObject, run_options: RunOptions | None = None
    ) -> RunHistory:
        """Returns once the nodes that the faults restarted have joined again."""
        self.histories.append(run_workload(parse_workload(document), self.station, run_options))
        if any(fault["action"] == "restart" for fault in document["faults"]):
            wait_until(
                lambda: all(self.station.has_joined(node) for node in self.station.nodes),
                "every node has joined",
            )
        return self.histories[-1]

    def _generate_peak(self, request_count: int, has_faults: bool) -> JsonObject:
        """The faults are those of the 25-request burst, so every run has the same two liars."""

        def generate_document(count: int) -> JsonObject:
            return generators.generate_peak_workload(
                self.options.seed,
                self.options.preset,
                has_faults=has_faults,
                request_count=count,
                max_tokens=self.options.answer_token_count,
                device_count=len(self.station.devices),
            )

        document, burst = generate_document(request_count), generate_document(SESSION_COUNT)
        document["faults"] = burst["faults"]
        if has_faults:
            document["expect"]["excluded_devices"] = burst["expect"]["excluded_devices"]
        return document
