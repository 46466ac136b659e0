"""Explains a long token gap with the faults and the nodes' log lines of that time."""

import re
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from load_tool.history import RunHistory

MAX_UNREPORTED_GAP_S = 4
MARGIN_S = 3
MAX_LINE_COUNT = 100
LOG_LINE_PATTERN = re.compile(r"\[(\d{4}-\d\d-\d\d \d\d:\d\d:\d\d\.\d{3})\] (.*)")


def format_gap_report(history: RunHistory, log_paths: dict[str, Path]) -> str:
    """Returns "" unless a gap exceeds MAX_UNREPORTED_GAP_S. `log_paths` is keyed by node name."""
    gaps = [
        (end_s - start_s, start_s, client.id, index + 1)
        for client in history.clients
        for index, (start_s, end_s) in enumerate(pairwise(client.token_times_s))
        if end_s - start_s > MAX_UNREPORTED_GAP_S
    ]
    if not gaps:
        return ""
    length_s, start_s, client_id, token_index = max(gaps)
    events = [(event.time_s, f"fault: {event.description}") for event in history.events]
    client = next(client for client in history.clients if client.id == client_id)
    events += [(event.time_s, f"{client_id}: {event.description}") for event in client.events]
    for name, path in log_paths.items():
        events += [
            (unix_s - history.start_unix_s, f"{name}: {text}") for unix_s, text in read_log(path)
        ]
    lines = [
        f"  {time_s:.3f} {text}\n"
        for time_s, text in sorted(events)
        if start_s - MARGIN_S <= time_s <= start_s + length_s + MARGIN_S
    ]
    return (
        f"largest gap: {length_s:.2f} s from {start_s:.3f} s, before token {token_index} of "
        f"{client_id} ({client.request_id}); {len(gaps)} gaps exceed {MAX_UNREPORTED_GAP_S} s; "
        f"{min(len(lines), MAX_LINE_COUNT)} of {len(lines)} events follow\n"
        + "".join(lines[:MAX_LINE_COUNT])
    )


def read_log(path: Path) -> list[tuple[float, str]]:
    """Returns the Unix time and the text of each line that starts with a local time."""
    lines = path.read_text(errors="replace").splitlines() if path.exists() else []
    matches = filter(None, map(LOG_LINE_PATTERN.match, lines))
    return [(datetime.fromisoformat(match[1]).timestamp(), match[2]) for match in matches]
