"""Finds the throttle with which a station on the `tiny` preset has the pass times of `13b`."""

import random
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from load_tool.errors import LoadToolError
from load_tool.station import LocalStation, start_station
from surge_benchmark.answers import Answer, measure_pass_s, stream_answer
from surge_benchmark.plan import make_throttle
from surge_benchmark.preparation import STATION_LAYOUT, generate_model

BATCH_SIZE = 25
PROMPT_TOKEN_COUNT = 512
MAX_STEP_COUNT = 10
TOLERANCE = 0.04


def _run_answers(station: LocalStation, count: int, prompt_size: int, length: int) -> list[Answer]:
    def run_answer(index: int) -> Answer:
        prompt = random.choices(range(256), k=prompt_size)
        body = {"prompt": prompt, "max_tokens": length, "ignore_eos": True}
        answer = stream_answer(station.replicas[index % len(station.replicas)], body, 600)
        if answer.completion_s is None:
            raise LoadToolError(f"an answer of the calibration failed: {answer.error}")
        return answer

    with ThreadPoolExecutor(count) as executor:
        return list(executor.map(run_answer, range(count)))


def _split_pass(single_s: float, batch_s: float) -> tuple[float, float]:
    """Returns the fixed time of a pass, and the time of each row."""
    row_s = (batch_s - single_s) / (BATCH_SIZE - 1)
    return single_s - row_s, row_s


def calibrate_throttle(single_tokens_per_s: float, batch_tokens_per_s: float) -> str:
    """Returns the options of `prepare` that give these rates for one answer and for BATCH_SIZE."""
    target_times = (1 / single_tokens_per_s, BATCH_SIZE / batch_tokens_per_s)
    target_fixed_s, target_row_s = _split_pass(*target_times)
    if min(target_fixed_s, target_row_s) <= 0:
        raise LoadToolError(f"expected 1 to {BATCH_SIZE} times the rate of one answer for a batch")
    stall_ms, link_mbit_per_s = 8.0, 8.0
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        generate_model(directory / "model")
        options = (*STATION_LAYOUT, "--faulty-devices")
        with start_station(directory / "model", directory / "station", options) as station:
            for _ in range(MAX_STEP_COUNT):
                throttle = make_throttle(stall_ms, link_mbit_per_s)
                station.set_device_fault(station.devices[0], "throttle", throttle)
                times = [measure_pass_s(_run_answers(station, n, 1, 20)) for n in (1, BATCH_SIZE)]
                result = f"--stall-ms {stall_ms:.2f} --link-mbit-per-s {link_mbit_per_s:.2f}"
                print(f"{result}: {1 / times[0]:.1f} and {BATCH_SIZE / times[1]:.1f} tokens/s")
                pairs = zip(times, target_times, strict=True)
                if all(abs(actual / target - 1) < TOLERANCE for actual, target in pairs):
                    [answer] = _run_answers(station, 1, PROMPT_TOKEN_COUNT, 1)
                    print(f"a prompt: {PROMPT_TOKEN_COUNT / answer.token_times_s[0]:.0f} tokens/s")
                    return result
                fixed_s, row_s = _split_pass(*times)
                stall_ms *= target_fixed_s / max(fixed_s, target_fixed_s / 2)
                link_mbit_per_s *= max(row_s / target_row_s, 0.25)
    raise LoadToolError(f"the rates are not within {TOLERANCE:.0%} after {MAX_STEP_COUNT} steps")
