"""Formats the coordinators' counters of the phases of their weight rounds."""

import re
from collections import defaultdict


def format_round_times(metrics: dict[str, float]) -> list[str]:
    """Returns a table for each kind of pass that has had rounds."""
    return [line for name in ("answers", "prompts") for line in _format_pass(metrics, name)]


def _format_pass(metrics: dict[str, float], pass_name: str) -> list[str]:
    """The rows have mean milliseconds per round, and the last one each phase's share of all."""

    def select_series(name: str) -> list[tuple[list[str], float]]:
        prefix = f'codedlm_round_{name}_total{{pass="{pass_name}",'
        return [
            (re.findall(r'"([^"]*)"', series.removeprefix(prefix)), value)
            for series, value in metrics.items()
            if series.startswith(prefix)
        ]

    counts = {matrix: count for (matrix,), count in select_series("count") if count > 0}
    times_s: dict[str, dict[str, float]] = defaultdict(dict)  # By phase, and then by matrix.
    for (matrix, phase), time_s in select_series("seconds"):
        times_s[phase][matrix] = time_s
    phase_totals_s = [sum(column.values()) for column in times_s.values()]
    total_s = sum(phase_totals_s)
    if total_s == 0:
        return []
    lines = [_format_row(f"{pass_name}, ms", [*times_s, "sum", "rounds"])]
    for matrix, count in counts.items():
        means_ms = [1000 * column[matrix] / count for column in times_s.values()]
        cells = [f"{value:.3f}" for value in (*means_ms, sum(means_ms))]
        lines.append(_format_row(matrix, [*cells, f"{count:.0f}"]))
    lines.append(_format_row("all", [f"{time_s / total_s:.1%}" for time_s in phase_totals_s]))
    tails = (f"{cause} {t / total_s:.1%}" for (cause,), t in select_series("tail_seconds"))
    return [*lines, f"tail by cause: {', '.join(tails)}"]


def _format_row(label: str, cells: list[str]) -> str:
    return f"{label:<12}" + "".join(f"{cell:>12}" for cell in cells)
