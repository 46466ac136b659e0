"""Builds the traffic and faults of the measures, and runs them on one station."""

import math
import random
import secrets
import sys
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from pathlib import Path

from benchmark_tool.gap_report import format_gap_report
from benchmark_tool.model_shape import read_model_shape
from benchmark_tool.timed_stalls import StallSchedule, stall_devices
from load_tool import generators
from load_tool.errors import LoadToolError
from load_tool.history import RunHistory
from load_tool.processes import wait_until
from load_tool.runner import RunOptions, run_workload
from load_tool.station import LocalStation, Node
from load_tool.workload import JsonObject, Prefix, parse_workload

SESSION_COUNT = 25
MAX_SHARED_PREFIX_COUNT = 16
STALL_MODES = ("per-round", "per-second", "none")


@dataclass(frozen=True)
class TrafficOptions:
    preset: str
    seed: int
    answer_token_count: int
    settling_token_count: int
    prompt_scale: float
    window_s: float
    has_faults: bool
    has_liars: bool
    sharing: str
    stalls: str  # One of STALL_MODES.
    stalls_per_s: float


def draw_shared_prefixes(options: TrafficOptions) -> list[Prefix]:
    """Returns what a new station lists in shared_prefixes. A run uses the starts of four."""
    token_count = math.ceil(generators.MAX_PREFIX_TOKEN_COUNT * options.prompt_scale)
    count = MAX_SHARED_PREFIX_COUNT if options.sharing == "listed" else 0
    return [Prefix(secrets.randbits(48), token_count, is_shared=True) for _ in range(count)]


class StationDriver:
    """Prompts have new tokens, so only runs of long sessions find an earlier run's blocks."""

    def __init__(
        self,
        station: LocalStation,
        options: TrafficOptions,
        shared_prefixes: list[Prefix],
        slow_nodes: list[Node],
    ) -> None:
        self.model = read_model_shape(Path(station.cluster["model_directory"]))
        self.slow_nodes = slow_nodes
        # Measured multiply-adds per second, by cores and batch size.
        self.kernel_rates: dict[tuple[tuple[int, ...], int], float] = {}
        self.station = station
        self.options = options
        self.histories: list[RunHistory] = []
        self._unused_prefixes = list(shared_prefixes)
        self._generator = random.Random(secrets.randbits(64))
        self._session_seed = self._generator.getrandbits(47)
        self._is_warm = False
        self._is_faulty = False
        self._has_stalls = False

    def warm_up(self, *, has_faults: bool) -> None:
        """Touches the memory. With `has_faults`, also starts the liars and stalls of `peak`."""
        if self._is_faulty and not has_faults:
            raise LoadToolError(
                "a run without faults needs a station that has had none: list fault-cost first"
            )
        if not self._is_warm or self._is_faulty != has_faults:
            faults = self._generate_peak(SESSION_COUNT, has_faults)["faults"]
            initial_faults = [fault for fault in faults if fault["at_fraction"] == 0]
            self.run_requests(self.make_requests(SESSION_COUNT, 4, 4), initial_faults)
            self._is_warm, self._is_faulty = True, has_faults

    def choose_honest_device(self) -> Node:
        excluded_ids = self.station.fetch_excluded_devices()
        devices = [device for device in self.station.devices if device.id not in excluded_ids]
        return random.Random(self.options.seed).choice(devices)

    def make_prefix(self, token_count: int) -> JsonObject:
        return {"seed": self._generator.getrandbits(48), "tokens": token_count}

    def make_session_prefixes(self, count: int, token_count: int) -> list[JsonObject]:
        """Returns distinct prefixes, which start with the same tokens in every call."""
        return [{"seed": self._session_seed + i, "tokens": token_count} for i in range(count)]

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
            prefix |= self.make_prefix(round(prefix["tokens"] * scale))
            if prefix["is_shared"]:
                if not self._unused_prefixes:
                    raise LoadToolError(
                        f"the runs of peak have used all {MAX_SHARED_PREFIX_COUNT} shared "
                        "prefixes of this station; repeat --variant for more runs"
                    )
                prefix["seed"] = self._unused_prefixes.pop().seed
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
        stalls = [f for f in document["faults"] if "stall_probability" in f["params"]]
        self._has_stalls |= bool(stalls)
        if self.options.stalls != "per-round":
            document = document | {"faults": [f for f in document["faults"] if f not in stalls]}
        with self._apply_timed_stalls():
            history = run_workload(parse_workload(document), self.station, run_options)
        self.histories.append(history)
        log_paths = {node.name: Path(node.entry["log_file"]) for node in self.station.nodes}
        print(format_gap_report(history, log_paths), end="", file=sys.stderr, flush=True)
        if any(fault["action"] == "restart" for fault in document["faults"]):
            wait_until(
                lambda: all(self.station.has_joined(node) for node in self.station.nodes),
                "every node has joined",
            )
        return history

    def _apply_timed_stalls(self) -> AbstractContextManager[None]:
        """The seed and the run's index choose the stalls, so equal commands get equal ones."""
        options = self.options
        if not self._has_stalls or options.stalls != "per-second":
            return nullcontext()
        min_ms, max_ms = generators.STALL_RANGE_MS_BY_PRESET[options.preset]
        seed = f"{options.seed}:{len(self.histories)}"
        schedule = StallSchedule(options.stalls_per_s, min_ms / 1000, max_ms / 1000, seed)
        return stall_devices(self.station.devices, schedule)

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
                sharing=self.options.sharing,
            )

        document, burst = generate_document(request_count), generate_document(SESSION_COUNT)
        has_liars = self.options.has_liars
        document["faults"] = [f for f in burst["faults"] if has_liars or f["action"] != "lie"]
        liars = burst["expect"].get("excluded_devices", [])
        document["expect"]["excluded_devices"] = liars if has_liars else []
        return document
