"""The measures of decoding, which count only the time in which all answers run."""

import bisect
import math
import statistics
import sys
from collections.abc import Sequence
from dataclasses import dataclass

from benchmark_tool import figures
from benchmark_tool.limits import format_limits
from benchmark_tool.resource_usage import ResourceUsage, sample_resource_usage
from benchmark_tool.station_driver import StationDriver
from load_tool.generators import make_fault
from load_tool.history import ClientHistory, RunHistory
from load_tool.runner import RunOptions
from load_tool.workload import JsonObject

CONTEXT_TOKEN_COUNT = 900
SESSION_TOKEN_COUNT = 4000
QUESTION_TOKEN_COUNT = 4
# An answer may get this many further tokens while it waits for the others to start.
SPARE_TOKEN_COUNT = 64


@dataclass(frozen=True)
class DecodeResult:
    history: RunHistory
    text: str
    tokens_per_s: float | None = None  # None if the answers never ran all at once.


def count_tokens_until(token_times_s: Sequence[float], time_s: float) -> float:
    """Interpolates, because the tokens of a pass arrive together."""
    index = bisect.bisect_right(token_times_s, time_s)
    if index in (0, len(token_times_s)):
        return index
    previous_s, next_s = token_times_s[index - 1 : index + 1]
    return index + (time_s - previous_s) / (next_s - previous_s)


def find_common_window(
    clients: Sequence[ClientHistory], settling_count: int = 0
) -> tuple[float, float] | None:
    """Returns the interval in which all answers run, once one has over `settling_count` tokens."""
    if not all(client.token_times_s for client in clients):
        return None
    start_s = max(client.token_times_s[0] for client in clients)
    settled_times_s = (t for client in clients for t in client.token_times_s[settling_count:])
    start_s = max(start_s, min(settled_times_s, default=math.inf))
    end_s = min(client.token_times_s[-1] for client in clients)
    return (start_s, end_s) if start_s < end_s else None


class _WindowSampler:
    """Samples the station at both ends of the interval of find_common_window.

    With `token_count`, it ends the run once the mean answer has that many tokens in the window.
    """

    def __init__(
        self, driver: StationDriver, answer_count: int, token_count: int | None, settling_count: int
    ) -> None:
        self.samples: list[ResourceUsage] = []
        self._station = driver.station
        self._answer_count = answer_count
        self._token_count = token_count
        self._settling_count = settling_count
        self._start_count = 0.0

    def should_cancel(self, clients: list[ClientHistory], time_s: float) -> bool:
        counts = [len(client.token_ids) for client in clients]
        mean_count = statistics.fmean(counts)
        do_all_run = len(counts) == self._answer_count and min(counts) > 0
        if not self.samples and do_all_run and max(counts) > self._settling_count:
            self._start_count = mean_count
            self.samples.append(sample_resource_usage(self._station))
        elif len(self.samples) == 1 and (
            any(client.outcome != "unfinished" for client in clients)
            or (self._token_count and mean_count - self._start_count >= self._token_count)
        ):
            self.samples.append(sample_resource_usage(self._station))
        return self._token_count is not None and len(self.samples) == 2


def run_answers(
    driver: StationDriver,
    document: JsonObject,
    window_token_count: int | None = None,
    settling_count: int = 0,
) -> DecodeResult:
    answer_count = len(document["requests"])
    sampler = _WindowSampler(driver, answer_count, window_token_count, settling_count)
    history = driver.run_document(document, RunOptions(should_cancel=sampler.should_cancel))
    overall = f"overall {figures.format_throughput(history)}"
    window = find_common_window(history.clients, settling_count)
    if window is None:
        return DecodeResult(history, f"the {answer_count} answers never all ran; {overall}")
    start_s, end_s = window
    first_count, last_count = (
        sum(count_tokens_until(client.token_times_s, time_s) for client in history.clients)
        for time_s in window
    )
    rate = (last_count - first_count) / (end_s - start_s)
    prompt_count = sum(len(client.body["prompt"]) for client in history.clients)
    position = (prompt_count + (first_count + last_count) / 2) / answer_count
    text = (
        f"{rate:.1f} tokens/s while all {answer_count} run "
        f"({end_s - start_s:.1f} s, mean position {position:.0f}); {overall}"
    )
    if len(sampler.samples) == 2:
        usage = sampler.samples[1].subtract_sample(sampler.samples[0])
        text += _format_cache_use(sampler.samples[1], usage)
        text += format_limits(driver, usage, rate * usage.time_s, rate, answer_count, answer_count)
    return DecodeResult(history, text, rate)


def _format_cache_use(end: ResourceUsage, usage: ResourceUsage) -> str:
    def get_increase(name: str) -> float:
        return usage.metrics.get(f"codedlm_{name}_total", 0)

    return (
        f"\n  meanwhile: {get_increase('weight_rounds') / usage.time_s:.0f} weight rounds/s, "
        f"{get_increase('cache_rounds') / usage.time_s:.0f} cache rounds/s, "
        f"{get_increase('prefilled_tokens'):.0f} prompt tokens, "
        f"{end.metrics.get('codedlm_resident_cache_bytes', 0) / 1e6:.0f} MB resident"
    )


def measure_decode(driver: StationDriver, request_count: int) -> str:
    driver.warm_up(has_faults=driver.options.has_faults)
    requests = driver.make_requests(request_count, 1, driver.options.answer_token_count)
    return run_answers(driver, {"requests": requests, "faults": []}).text


def measure_context(driver: StationDriver, request_count: int) -> str:
    """Measures decode at contexts that are one cached prefix and 4 distinct tokens each."""
    token_count = round(CONTEXT_TOKEN_COUNT * driver.options.prompt_scale) - QUESTION_TOKEN_COUNT
    return _run_cached_contexts(driver, [driver.make_prefix(token_count)] * request_count).text


def measure_sessions(driver: StationDriver, request_count: int) -> str:
    """Compares decode at distinct long contexts with decode at short ones."""
    options = driver.options
    settling_count = round(options.settling_token_count * options.prompt_scale)
    max_tokens = settling_count + options.answer_token_count + SPARE_TOKEN_COUNT
    short = _run_cached_contexts(driver, [driver.make_prefix(1) for _ in range(request_count)])
    prefixes = _make_session_prefixes(driver, request_count, max_tokens)
    long = _run_cached_contexts(driver, prefixes, settling_count)
    ratio = "n/a"
    if short.tokens_per_s and long.tokens_per_s:
        ratio = f"{long.tokens_per_s / short.tokens_per_s:.0%}"
    return (
        f"{ratio} of the short-context rate, {figures.format_peak_memory(long.history)}"
        f"\n short: {short.text}\n long: {long.text}"
    )


def measure_rebuild(driver: StationDriver, request_count: int) -> str:
    """Reboots a device under distinct contexts, because it rebuilds a shared block only once."""
    driver.warm_up(has_faults=driver.options.has_faults)
    name = driver.choose_honest_device().name
    faults = [make_fault("kill", name, 0.25), make_fault("restart", name, 0.25)]
    return f"{name}, {_run_sessions_with_faults(driver, request_count, faults)}"


def measure_owner_loss(driver: StationDriver, request_count: int) -> str:
    """Kills the leader under long contexts. The interval after the second mark is steady."""
    faults = [
        make_fault("kill", "coordinator:leader", 0.25),
        make_fault("mark", "all", 0.5),
        make_fault("mark", "all", 0.75),
        make_fault("restart", "coordinator:stopped", 1),
    ]
    return _run_sessions_with_faults(driver, request_count, faults)


def _run_sessions_with_faults(
    driver: StationDriver, request_count: int, faults: list[JsonObject]
) -> str:
    max_tokens = driver.options.answer_token_count
    prefixes = _make_session_prefixes(driver, request_count, max_tokens)
    _cache_prefixes(driver, prefixes)
    document = _make_document(driver, prefixes, max_tokens)
    history = driver.run_document(document | {"faults": [make_fault("mark", "all", 0.05), *faults]})
    return figures.format_peak_memory(history) + figures.format_intervals(history)


def _make_session_prefixes(driver: StationDriver, count: int, max_tokens: int) -> list[JsonObject]:
    """Admission reserves memory for the prompt and `max_tokens`, which total a session's length."""
    session_token_count = round(SESSION_TOKEN_COUNT * driver.options.prompt_scale)
    token_count = max(session_token_count - max_tokens - QUESTION_TOKEN_COUNT, 1)
    return driver.make_session_prefixes(count, token_count)


def _make_document(
    driver: StationDriver, prefixes: list[JsonObject], max_tokens: int
) -> JsonObject:
    requests = driver.make_requests(len(prefixes), QUESTION_TOKEN_COUNT, max_tokens)
    names = [str(prefix["seed"]) for prefix in prefixes]
    return {
        "prefixes": dict(zip(names, prefixes, strict=True)),
        "requests": [r | {"prefix": name} for r, name in zip(requests, names, strict=True)],
        "faults": [],
    }


def _cache_prefixes(driver: StationDriver, prefixes: list[JsonObject]) -> None:
    driver.warm_up(has_faults=driver.options.has_faults)
    # A few answer tokens also make a shared prefix resident on every owner.
    history = driver.run_document(_make_document(driver, prefixes, 8))
    computed_count = history.counters.get("codedlm_prefilled_tokens_total", 0)
    print(f"cached {computed_count:.0f} tokens in {history.duration_s:.0f} s", file=sys.stderr)


def _run_cached_contexts(
    driver: StationDriver, prefixes: list[JsonObject], settling_count: int = 0
) -> DecodeResult:
    """Runs one answer for each element of `prefixes`, after a run that has cached them."""
    _cache_prefixes(driver, prefixes)
    token_count = driver.options.answer_token_count
    document = _make_document(driver, prefixes, settling_count + token_count + SPARE_TOKEN_COUNT)
    return run_answers(driver, document, token_count, settling_count)
