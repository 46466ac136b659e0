"""The measures. Each takes a request count, and returns its figures as text."""

from collections.abc import Callable

from benchmark_tool import audits, decode_window, figures, lone_question, rooflines, shared_station
from benchmark_tool.limits import run_mixed_load, run_prompts
from benchmark_tool.lone_question import LONG_PROMPT_TOKEN_COUNT, QUESTION_TOKEN_COUNT
from benchmark_tool.station_driver import SESSION_COUNT, StationDriver
from load_tool import generators
from load_tool.errors import LoadToolError
from load_tool.history import ClientHistory
from load_tool.report import summarize_history
from load_tool.runner import RunOptions
from load_tool.workload import JsonObject

PEAK_REQUEST_COUNT = 100
# Of the tokens. By then nearly every prompt of a burst is prefilled.
LEADER_FAULT_FRACTION = 0.6
SLOW_LEADER_CPU_FRACTION = 0.06


def measure_prefill(driver: StationDriver, request_count: int) -> str:
    driver.warm_up(has_faults=driver.options.has_faults)
    requests = driver.make_requests(request_count, 4 * driver.options.answer_token_count, 1)
    history, limits = run_prompts(driver, requests)
    token_rate = summarize_history(history)["prompt_tokens"] / history.duration_s
    return f"{token_rate:.1f} tokens/s, {figures.format_load(history)}{limits}"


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
    history, limits = run_mixed_load(driver, document)
    return figures.format_latencies(history, document) + limits


def measure_fault_cost(driver: StationDriver, request_count: int) -> str:
    """Runs `peak` without faults and then with them. The second run includes finding the liars."""
    driver.warm_up(has_faults=False)
    documents = [driver.make_peak(request_count, has_faults=value) for value in (False, True)]
    histories = [driver.run_document(document) for document in documents]
    base_s, faulty_s = (summarize_history(history)["completion_s"]["p99"] for history in histories)
    without_faults, with_faults = map(figures.format_latencies, histories, documents)
    ratio = f"{faulty_s / base_s:.2f}" if base_s and faulty_s else "n/a"
    return f"p99 ratio {ratio}\n  no faults: {without_faults}\n  faults: {with_faults}"


def measure_slow_device(driver: StationDriver, request_count: int) -> str:
    """Measures decode while one honest device computes at half speed."""
    options = driver.options
    driver.warm_up(has_faults=options.has_faults)
    name = driver.choose_honest_device().name
    faults = [
        generators.make_fault("throttle", name, 0, cpu_fraction=0.5),
        generators.make_fault("throttle", name, 1, cpu_fraction=1),
    ]
    requests = driver.make_requests(request_count, 1, options.answer_token_count)
    document = {"requests": requests, "faults": faults}
    return f"{name}, {decode_window.run_answers(driver, document).text}"


def measure_leader_loss(driver: StationDriver, request_count: int) -> str:
    """Runs `peak` with a SIGKILL of the leader, which is restarted only after the last token."""
    return _measure_leader_fault(
        driver,
        request_count,
        generators.make_fault("kill", "coordinator:leader", LEADER_FAULT_FRACTION),
        generators.make_fault("restart", "coordinator:stopped", 1),
    )


def measure_slow_leader(driver: StationDriver, request_count: int) -> str:
    fault = generators.make_fault(
        "throttle",
        "coordinator:leader",
        LEADER_FAULT_FRACTION,
        cpu_fraction=SLOW_LEADER_CPU_FRACTION,
    )
    return _measure_leader_fault(driver, request_count, fault)


def measure_paused_store(driver: StationDriver, request_count: int) -> str:
    fault = generators.make_fault("pause_store_member", "coordinator:leader", LEADER_FAULT_FRACTION)
    return _measure_leader_fault(driver, request_count, fault)


def measure_one_way_link(driver: StationDriver, request_count: int) -> str:
    """Runs `peak` while the leader's packets do not reach one follower."""
    return _measure_leader_fault(
        driver,
        request_count,
        generators.make_fault(
            "partition",
            "coordinator:leader",
            LEADER_FAULT_FRACTION,
            peers="coordinator:follower",
            one_way=True,
        ),
        generators.make_fault("heal", "all", 1),
    )


def measure_slow_port(driver: StationDriver, request_count: int) -> str:
    """Runs `peak` while the leader's port has a tenth of the station's link rate."""
    rate = driver.station.cluster.get("link_mbit_per_s")
    if rate is None:
        raise LoadToolError("slow-port needs a variant with --link-mbit-per-s")
    return _measure_leader_fault(
        driver,
        request_count,
        generators.make_fault(
            "throttle", "coordinator:leader", LEADER_FAULT_FRACTION, link_mbit_per_s=rate / 10
        ),
        generators.make_fault("throttle", "coordinator:all", 1, link_mbit_per_s=rate),
    )


def _measure_leader_fault(driver: StationDriver, request_count: int, *faults: JsonObject) -> str:
    has_faults = driver.options.has_faults
    driver.warm_up(has_faults=has_faults)
    document = driver.make_peak(request_count, has_faults=has_faults)
    document["faults"] += faults
    history = driver.run_document(document)
    fault_s = next(event.time_s for event in history.events if "coordinator" in event.description)
    failover = figures.format_failover(history, fault_s)
    return f"{figures.format_latencies(history, document)}\n  {failover}"


def measure_rooflines(driver: StationDriver, core_count: int) -> str:
    return rooflines.measure_rooflines(driver.station, core_count)


# The function of each measure, and its default count.
MEASURES: dict[str, tuple[Callable[[StationDriver, int], str], int]] = {
    "decode": (decode_window.measure_decode, SESSION_COUNT),
    "single": (decode_window.measure_decode, 1),
    "context": (decode_window.measure_context, SESSION_COUNT),
    "sessions": (decode_window.measure_sessions, SESSION_COUNT),
    "rebuild": (decode_window.measure_rebuild, SESSION_COUNT),
    "owner-loss": (decode_window.measure_owner_loss, SESSION_COUNT),
    "prefill": (measure_prefill, 6),
    "interference": (measure_interference, SESSION_COUNT),
    "prompt": (lone_question.measure_prompt, QUESTION_TOKEN_COUNT),
    "question": (lone_question.measure_question, QUESTION_TOKEN_COUNT),
    "audit": (audits.measure_audit, QUESTION_TOKEN_COUNT),
    "long-prompt": (lone_question.measure_long_prompt, 6),
    "beside-batch": (shared_station.measure_beside_batch, 2000),
    "beside-user": (shared_station.measure_beside_user, 64),
    "burst": (measure_peak, SESSION_COUNT),
    "peak": (measure_peak, PEAK_REQUEST_COUNT),
    "fault-cost": (measure_fault_cost, PEAK_REQUEST_COUNT),
    "slow-device": (measure_slow_device, SESSION_COUNT),
    "leader-loss": (measure_leader_loss, SESSION_COUNT),
    "slow-leader": (measure_slow_leader, SESSION_COUNT),
    "paused-store": (measure_paused_store, SESSION_COUNT),
    "one-way-link": (measure_one_way_link, SESSION_COUNT),
    "slow-port": (measure_slow_port, SESSION_COUNT),
    "rooflines": (measure_rooflines, 12),
}
# The measures that run `peak`, and so need its shared prefixes in the station's configuration.
PEAK_MEASURE_NAMES = frozenset(
    (
        "burst",
        "peak",
        "fault-cost",
        "leader-loss",
        "slow-leader",
        "paused-store",
        "one-way-link",
        "slow-port",
    )
)
