"""Checks the results of all stations against the reference, and prints the run's figures."""

import json
import math
import os
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

from load_tool.checker import compute_reference_answers
from load_tool.workload import JsonObject
from surge_benchmark.plan import BUSY_STATION_INDEX, Plan, format_station_name, read_plan

MAX_REFERENCE_PROCESS_COUNT = 8


def _compute_references(model_directory: Path, plan: Plan) -> list[list[int]]:
    process_count = min(len(os.sched_getaffinity(0)), MAX_REFERENCE_PROCESS_COUNT)
    bodies = [question.body for question in plan.questions]
    size = math.ceil(len(bodies) / process_count)
    parts = [bodies[start : start + size] for start in range(0, len(bodies), size)]
    with ThreadPoolExecutor(process_count) as executor:
        results = executor.map(compute_reference_answers, [model_directory] * len(parts), parts)
        return [answer for part in results for answer in part]


def _may_lack_home_copy(plan: Plan, question_index: int, answer: JsonObject) -> bool:
    """Whether a peer may have acknowledged the request, because its own station was dark."""
    question, settings = plan.questions[question_index], plan.settings
    is_dark = question.station_index == BUSY_STATION_INDEX and settings.dark_for_s > 0
    return is_dark and bool(question.arrival_s + answer["acknowledgement_s"] >= settings.dark_at_s)


def find_violations(
    plan: Plan, answers: dict[int, JsonObject], references: list[list[int]]
) -> Iterator[str]:
    for index, expected in enumerate(references):
        answer = answers.get(index)
        if answer is None:
            yield f"question {index}: its station wrote no result"
        elif answer["token_ids"] != expected[: len(answer["token_ids"])]:
            yield f"question {index}: a token differs from the reference"
        elif answer["completion_s"] is None or answer["token_ids"] != expected:
            yield f"question {index}: {len(answer['token_ids'])} tokens, then {answer['error']}"
        elif answer["home_copy"] != expected and not (
            answer["home_copy"] == "absent" and _may_lack_home_copy(plan, index, answer)
        ):
            yield f"question {index}: its station's copy is {str(answer['home_copy'])[:40]}"


def _format_percentiles(values: list[float | None]) -> str:
    """A missing value counts as infinite."""
    ordered = sorted(math.inf if value is None else value for value in values)
    p50, p99 = (ordered[math.ceil(len(ordered) * fraction) - 1] for fraction in (0.5, 0.99))
    return f"p50 {p50:.1f} s, p99 {p99:.1f} s, largest {ordered[-1]:.1f} s"


def _print_figures(title: str, answers: list[JsonObject | None]) -> None:
    times: list[list[float]] = [answer["token_times_s"] if answer else [] for answer in answers]
    gaps = [max((b - a for a, b in pairwise(each)), default=None) for each in times]
    completions = [answer["completion_s"] if answer else None for answer in answers]
    print(f"{title}: {len(answers)} questions")
    print("  completion:", _format_percentiles(completions))
    print("  first token:", _format_percentiles([t[0] if t else None for t in times]))
    print("  an answer's largest token gap:", _format_percentiles(gaps))


def report_run(directory: Path, result_directory: Path) -> bool:
    """Returns whether every answer is complete and correct, at its user and at its station."""
    plan = read_plan(directory)
    paths = sorted(result_directory.rglob("station-*.json"))
    results = [json.loads(path.read_text()) for path in paths]
    answers = {entry["question_index"]: entry for each in results for entry in each["answers"]}
    print(f"{len(results)} of {len(plan.hosts)} stations; {plan.settings}")
    rates = sorted(round(1 / result["pass_s"], 1) for result in results)
    print(f"tokens/s of a single answer before the surge, by station: {rates}")
    _print_figures("all stations", [answers.get(n) for n in range(len(plan.questions))])
    stations = [question.station_index for question in plan.questions]
    busy_indexes = [n for n, station in enumerate(stations) if station == BUSY_STATION_INDEX]
    _print_figures(format_station_name(BUSY_STATION_INDEX), [answers.get(n) for n in busy_indexes])
    counts = Counter(name for answer in answers.values() for name in answer["station_names"][-1:])
    print(f"answers by the station of their last token: {dict(sorted(counts.items()))}")
    references = _compute_references(directory / "model", plan)
    violations = list(find_violations(plan, answers, references))
    token_count = sum(len(answer["token_ids"]) for answer in answers.values())
    print(f"{token_count} tokens checked, {len(violations)} violations", *violations[:20], sep="\n")
    return not violations
