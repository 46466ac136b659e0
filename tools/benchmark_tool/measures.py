"""The measures. Each takes a request count, and returns its figures as text."""

import random
from collections.abc import Callable

from benchmark_tool import figures, lone_question, rooflines
from benchmark_tool.lone_question import LONG_PROMPT_TOKEN_COUNT, QUESTION_TOKEN_COUNT
from benchmark_tool.station_driver import SESSION_COUNT, StationDriver
from load_tool import generators
from load_tool.history import ClientHistory, RunHistory
from load_tool.report import summarize_history
from load_tool.runner import RunOptions

PEAK_REQUEST_COUNT = 100
# Of the tokens. By then nearly every prompt of a burst is prefilled.
LEADER_KILL_FRACTION = 0.6


def measure_decode(driver: StationDriver, request_count: int) -> str:
    driver.warm_up(has_faults=driver.options.has_faults)
    requests = driver.make_requests(request_count, 1, driver.options.answer_token_count)
    return figures.format_throughput(driver.run_requests(requests))


def measure_prefill(driver: StationDriver, request_count: int) -> str:
    driver.warm_up(has_faults=driver.options.has_faults)
    requests = driver.make_requests(request_count, 4 * driver.options.answer_token_count, 1)
    history = driver.run_requests(requests)
    token_rate = summarize_history(history)["prompt_tokens"] / history.duration_s
    return f"{token_rate:.1f} tokens/s, {figures.format_load(history)}"


def measure_interference(driver: StationDriver, request_count: int) -> str:
    """Compares the token gaps of running answers before and during a long prefill.

    The prompt arrives when the answer `trigger` ends. Everything is cancelled at the prompt's first
    token, or after window_s.
    """
    options = driver.options
    driver.warm_up(has_faults=options.has_faults)
    answers = driver.make_requests(request_count - 1, 1, LONG_PROMPT_TOKEN_COUNT)
    trigger = driver.make_requests(1, 1, options.answer_token_count)[0] | {"id": "trigger"}
    prompt = driver.make_requests(1, LONG_PROMPT_TOKEN_COUNT, 1)[0]
    prompt |= {"id": "prompt", "waits_for": ["trigger"]}

    def is_window_over(clients: list[ClientHistory], time_s: float) -> bool:
        client = clients[-1]
        if client.id != "prompt" or client.request_id is None:
            return False
        return bool(client.token_ids) or time_s > client.submitted_s + options.window_s

    history = driver.run_requests(
        [*answers, trigger, prompt], run_options=RunOptions(should_cancel=is_window_over)
    )
    *answer_clients, _, prompt_client = history.clients
    start_s = prompt_client.submitted_s
    end_s = min([*prompt_client.token_times_s, start_s + options.window_s])
    prefilled_count = history.counters.get("codedlm_prefilled_tokens_total", 0) - request_count
    return (
        f"{figures.format_gap_change(answer_clients, start_s, end_s)}; "
        f"prefilled {prefilled_count:.0f} of {LONG_PROMPT_TOKEN_COUNT} in {end_s - start_s:.0f} s"
    )


def measure_peak(driver: StationDriver, request_count: int) -> str:
    has_faults = driver.options.has_faults
    driver.warm_up(has_faults=has_faults)
    document = driver.make_peak(request_count, has_faults=has_faults)
    return figures.format_latencies(driver.run_document(document))


def measure_fault_cost(driver: StationDriver, request_count: int) -> str:
    """Runs `peak` without faults and then with them. The second run includes finding the liars."""
    driver.warm_up(has_faults=False)
    without_faults, with_faults = (
        driver.run_document(driver.make_peak(request_count, has_faults=has_faults))
        for has_faults in (False, True)
    )
    base_s, faulty_s = (
        summarize_history(history)["completion_s"]["p99"]
        for history in (without_faults, with_faults)
    )
    ratio = f"{faulty_s / base_s:.2f}" if base_s and faulty_s else "n/a"
    return (
        f"p99 ratio {ratio}\n"
        f"  no faults: {figures.format_latencies(without_faults)}\n"
        f"  faults: {figures.format_latencies(with_faults)}"
    )


def measure_slow_device(driver: StationDriver, request_count: int) -> str:
    """Measures decode while one honest device computes at half speed."""
    station, options = driver.station, driver.options
    driver.warm_up(has_faults=options.has_faults)
    excluded_ids = station.fetch_excluded_devices()
    devices = [device for device in station.devices if device.id not in excluded_ids]
    name = random.Random(options.seed).choice(devices).name
    faults = [
        generators.make_fault("throttle", name, 0, cpu_fraction=0.5),
        generators.make_fault("throttle", name, 1, cpu_fraction=1),
    ]
    requests = driver.make_requests(request_count, 1, options.answer_token_count)
    return f"{name}, {figures.format_throughput(driver.run_requests(requests, faults))}"


def measure_leader_loss(driver: StationDriver, request_count: int) -> str:
    """Runs `peak` with a SIGKILL of the leader, which is restarted only after the last token."""
    has_faults = driver.options.has_faults
    driver.warm_up(has_faults=has_faults)
    document = driver.make_peak(request_count, has_faults=has_faults)
    document["faults"] += [
        generators.make_fault("kill", "coordinator:leader", LEADER_KILL_FRACTION),
        generators.make_fault("restart", "coordinator:stopped", 1),
    ]
    history = driver.run_document(document)
    return f"{figures.format_latencies(history)}; after the kill: {_format_failover(history)}"


def _format_failover(history: RunHistory) -> str:
    kill_s = next(e.time_s for e in history.events if e.description.startswith("kill coordinator"))
    return figures.format_gaps(
        [figures.list_gaps_s(client, kill_s, history.duration_s) for client in history.clients]
    )


def measure_rooflines(driver: StationDriver, core_count: int) -> str:
    return rooflines.measure_rooflines(driver.station, core_count)


# The function of each measure, and its default count.
MEASURES: dict[str, tuple[Callable[[StationDriver, int], str], int]] = {
    "decode": (measure_decode, SESSION_COUNT),
    "single": (measure_decode, 1),
    "prefill": (measure_prefill, 6),
    "interference": (measure_interference, SESSION_COUNT),
    "prompt": (lone_question.measure_prompt, QUESTION_TOKEN_COUNT),
    "question": (lone_question.measure_question, QUESTION_TOKEN_COUNT),
    "long-prompt": (lone_question.measure_long_prompt, 6),
    "burst": (measure_peak, SESSION_COUNT),
    "peak": (measure_peak, PEAK_REQUEST_COUNT),
    "fault-cost": (measure_fault_cost, PEAK_REQUEST_COUNT),
    "slow-device": (measure_slow_device, SESSION_COUNT),
    "leader-loss": (measure_leader_loss, SESSION_COUNT),
    "rooflines": (measure_rooflines, 12),
}
