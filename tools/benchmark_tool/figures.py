"""Formats the figures of one run on one short line."""

import math
import statistics
from collections import Counter
from itertools import pairwise

from load_tool.history import ClientHistory, RunHistory
from load_tool.report import summarize_history, summarize_values
from load_tool.workload import JsonObject

BLOCK_TOKEN_COUNT = 64


def list_gaps_s(client: ClientHistory, start_s: float, end_s: float) -> list[float]:
    """Returns the token gaps that end after `start_s` and start before `end_s`."""
    gaps = pairwise(client.token_times_s)
    return [last - first for first, last in gaps if last > start_s and first < end_s]


def format_gaps(gaps_by_answer_s: list[list[float]]) -> str:
    """The worst mean shows the answers of one slow owner, which the median of all gaps hides."""
    gaps_s = [gap_s for answer_gaps_s in gaps_by_answer_s for gap_s in answer_gaps_s]
    if not gaps_s:
        return "no token"
    worst_mean_s = max(statistics.mean(gaps) for gaps in gaps_by_answer_s if gaps)
    percentiles = _format_percentiles(summarize_values(gaps_s), 2, "p50", "p99", "max")
    return f"gap {percentiles} s, worst mean {worst_mean_s:.2f} s"


def format_gap_change(clients: list[ClientHistory], start_s: float, end_s: float) -> str:
    """Compares the token gaps before `start_s` with those from then until `end_s`."""
    # Leaves out the gap that overlaps start_s.
    before = [list_gaps_s(client, 0, start_s)[:-1] for client in clients]
    during = [list_gaps_s(client, start_s, end_s) for client in clients]
    return f"before: {format_gaps(before)}; during: {format_gaps(during)}"


def format_request_times(client: ClientHistory) -> str:
    if not client.token_times_s:
        return client.outcome
    first_s, last_s = (client.token_times_s[index] - client.submitted_s for index in (0, -1))
    return f"first token {first_s:.2f} s, completion {last_s:.2f} s"


def format_throughput(history: RunHistory) -> str:
    summary = summarize_history(history)
    gaps = _format_percentiles(summary["gap_s"], 2, "p50", "p99", "max")
    return f"{summary['tokens_per_s']:.1f} tokens/s, gap {gaps} s, {format_load(history)}"


def format_failover(history: RunHistory, fault_s: float) -> str:
    """`added` is the largest gap after the fault, less the median gap before it."""
    clients = history.clients
    before_s = [gap_s for client in clients for gap_s in list_gaps_s(client, 0, fault_s)[:-1]]
    after_s = [gap_s for client in clients for gap_s in list_gaps_s(client, fault_s, math.inf)]
    added = f"{max(after_s) - statistics.median(before_s):.2f}" if before_s and after_s else "n/a"
    return f"added {added} s, {format_gap_change(clients, fault_s, math.inf)}"


def format_intervals(history: RunHistory) -> str:
    """Returns a line for each interval between two faults or rejoins, except for the first."""
    return "".join(
        f"\n  after {interval['after']}: {interval['duration_s']:.0f} s, "
        f"{interval['tokens_per_s']:.1f} tokens/s, "
        f"gap {_format_percentiles(interval['gap_s'], 2, 'p50', 'p99', 'max')} s"
        for interval in summarize_history(history)["intervals"][1:]
    )


def count_necessary_prompt_tokens(document: JsonObject) -> int:
    """Returns the prompt tokens of `peak` that a station computes if it reuses all that it can."""
    token_count = 0
    cached_prefixes = set()
    for request in document["requests"]:
        token_count += request["prompt_tokens"]
        if "follows" in request:
            token_count += 1  # The last token of the previous answer.
            continue
        prefix = document["prefixes"][request["prefix"]]
        cache_key = (request["prefix"], None if prefix["is_shared"] else request["user"])
        is_cached = cache_key in cached_prefixes
        if not is_cached:
            token_count += prefix["tokens"]
        elif not prefix["is_shared"]:
            token_count += prefix["tokens"] % BLOCK_TOKEN_COUNT
        cached_prefixes.add(cache_key)
    return token_count


def format_latencies(history: RunHistory, document: JsonObject) -> str:
    summary = summarize_history(history)
    prefilled_count = history.counters.get("codedlm_prefilled_tokens_total", 0)
    return (
        f"completion {_format_percentiles(summary['completion_s'], 1, 'p50', 'p99')} s, "
        f"first token {_format_percentiles(summary['first_token_s'], 1, 'p50', 'p99')} s, "
        f"prefilled {prefilled_count:.0f} of {summary['prompt_tokens']} "
        f"(necessary {count_necessary_prompt_tokens(document)}), "
        f"store unavailable {summary['store_unavailable_count']}, "
        f"{format_throughput(history)}"
    )


def format_load(history: RunHistory) -> str:
    """Returns the CPU load of the busiest coordinator and device, the traffic and the hedges."""

    def get_peak_load(kind: str) -> float:
        usages = [usage for name, usage in history.processes.items() if name.startswith(kind)]
        return max(usage.cpu_s for usage in usages) / history.duration_s

    round_count = history.counters.get("codedlm_weight_rounds_total") or 1
    hedge_count = history.counters.get("codedlm_hedged_rounds_total", 0)
    return (
        f"CPU {get_peak_load('coordinator'):.0%}/{get_peak_load('device'):.0%}, "
        f"{summarize_history(history)['bytes_per_computed_token'] / 1e6:.1f} MB, "
        f"hedged {hedge_count / round_count:.0%}"
    )


def format_peak_memory(history: RunHistory) -> str:
    """A coordinator's figure includes its etcd member."""
    bytes_by_node: Counter[str] = Counter()
    for name, usage in history.processes.items():
        bytes_by_node[name.replace("etcd", "coordinator")] += usage.peak_resident_bytes
    coordinator_bytes, device_bytes = (
        max(count for name, count in bytes_by_node.items() if name.startswith(kind))
        for kind in ("coordinator", "device")
    )
    return f"peak memory {coordinator_bytes / 1e6:.0f}/{device_bytes / 1e6:.0f} MB"


def _format_percentiles(values: JsonObject, decimals: int, *names: str) -> str:
    return "/".join("n/a" if values[n] is None else f"{values[n]:.{decimals}f}" for n in names)
