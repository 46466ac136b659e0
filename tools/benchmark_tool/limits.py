"""Computes the rooflines of a run: the token rate at which each resource would be saturated."""

import statistics
from collections.abc import Iterator, Sequence

from benchmark_tool import rooflines
from benchmark_tool.emulation import SLOW_CORE_SPEED, get_node_cores
from benchmark_tool.resource_usage import ResourceUsage, sample_resource_usage
from benchmark_tool.round_times import format_round_times
from benchmark_tool.station_driver import SESSION_COUNT, StationDriver
from load_tool.history import RunHistory
from load_tool.station import Node
from load_tool.workload import JsonObject

# The share of a link's bits that TCP carries in full frames.
PAYLOAD_FRACTION = 0.941
PROMPT_BATCH_SIZE = 128


def run_prompts(driver: StationDriver, requests: list[JsonObject]) -> tuple[RunHistory, str]:
    """Runs requests of one answer token, and also returns the rooflines of their prompts."""
    start = sample_resource_usage(driver.station)
    history = driver.run_requests(requests)
    usage = sample_resource_usage(driver.station).subtract_sample(start)
    token_count = sum(request["prompt_tokens"] for request in requests)
    rate = token_count / history.duration_s
    batch_size = min(token_count, PROMPT_BATCH_SIZE)
    return history, format_limits(driver, usage, token_count, rate, SESSION_COUNT, batch_size)


def run_mixed_load(driver: StationDriver, document: JsonObject) -> tuple[RunHistory, str]:
    """Runs prompts and answers, and also returns the rooflines of all their computed tokens."""
    start = sample_resource_usage(driver.station)
    history = driver.run_document(document)
    usage = sample_resource_usage(driver.station).subtract_sample(start)
    token_count = sum(
        history.counters.get(f"codedlm_{kind}_tokens_total", 0)
        for kind in ("prefilled", "generated")
    )
    rate = token_count / history.duration_s
    limits = format_limits(driver, usage, token_count, rate, SESSION_COUNT, SESSION_COUNT)
    return history, f"\n  {token_count:.0f} computed tokens in {history.duration_s:.1f} s{limits}"


def format_limits(
    driver: StationDriver,
    usage: ResourceUsage,
    token_count: float,
    tokens_per_s: float,
    row_count: int,
    batch_size: int,
) -> str:
    """`usage` is that of `token_count` tokens. The times are for a layer of `row_count` rows."""
    excluded_ids = driver.station.fetch_excluded_devices()
    devices = [
        node
        for node in driver.station.devices
        if node.id not in excluded_ids and node.process.is_running()
    ]
    times_s = [
        ("measured", token_count / tokens_per_s),
        *_list_link_times(driver, usage),
        *_list_kernel_times(driver, devices, token_count, batch_size),
        *_list_busy_times(driver, usage, devices),
    ]
    lines = [f"{'roofline':<40}tokens/s   used  ms per layer of {row_count} rows"]
    for label, time_s in times_s:
        if time_s > 0:
            rate = token_count / time_s
            layer_ms = 1000 * row_count / rate / driver.model.layer_count
            lines.append(f"{label:<40}{rate:8.1f}{tokens_per_s / rate:7.0%}{layer_ms:8.2f}")
    return "".join(f"\n  {line}" for line in [*lines, *format_round_times(usage.metrics)])


def _list_link_times(driver: StationDriver, usage: ResourceUsage) -> Iterator[tuple[str, float]]:
    if "link_mbit_per_s" not in driver.station.cluster:
        return
    bytes_per_s = driver.station.cluster["link_mbit_per_s"] * 1e6 / 8 * PAYLOAD_FRACTION
    for kind in ("coordinator", "device"):
        byte_count, port = max((v, k) for k, v in usage.port_bytes.items() if k.startswith(kind))
        yield f"link of {port}", byte_count / bytes_per_s


def _list_kernel_times(
    driver: StationDriver, devices: Sequence[Node], token_count: float, batch_size: int
) -> Iterator[tuple[str, float]]:
    """The least work is each product once, with all rows that run together in one batch."""
    if rooflines.KERNEL_BENCHMARK_PATH.exists():
        cores = tuple(sorted({core for node in devices for core in get_node_cores(node)}))
        batch_size = rooflines.round_batch_size(batch_size)
        rate = driver.kernel_rates.get((cores, batch_size)) or rooflines.measure_shard_rate(
            cores, driver.options.preset, batch_size
        )
        driver.kernel_rates[cores, batch_size] = rate
        label = f"kernels of {len(devices)} devices, batch {batch_size}"
        yield label, token_count * driver.model.weight_count / rate


def _list_busy_times(
    driver: StationDriver, usage: ResourceUsage, devices: Sequence[Node]
) -> Iterator[tuple[str, float]]:
    def get_busy_s(node: Node) -> float:
        """A coordinator shares its cores with its etcd member."""
        busy_s = usage.busy_s.get(node.name, usage.cpu_s.get(node.name, 0))
        if node.kind == "coordinator":
            busy_s += usage.cpu_s.get(f"etcd:{node.id}", 0)
        speed = SLOW_CORE_SPEED if node in driver.slow_nodes else 1
        return busy_s / (speed * len(get_node_cores(node)))

    note = "" if usage.busy_s else ", with polling"
    yield f"CPU of the mean device{note}", statistics.mean(map(get_busy_s, devices))
    yield f"CPU of the busiest owner{note}", max(map(get_busy_s, driver.station.coordinators))
