"""The parts of scripts/arm-cost that need neither a cross build nor llvm-mca."""

import pytest

from arm_cost.cycle_model import rewrite_instruction
from arm_cost.station_estimate import STEPS, estimate_station
from load_tool.station import get_binary_path, run_command


@pytest.mark.parametrize(
    ("instruction", "expected"),
    [
        ("smlal2 v1.4s, v2.8h, v3.h[5]", "smull2 v1.4s, v2.8h, v3.8h"),
        ("mls v1.8h, v2.8h, v3.8h", "mul v1.8h, v2.8h, v3.8h"),
        ("blr x8", "br x8"),
        ("str q0, [x1], #16", "str q0, [x1]; add x1, x1, #16"),
        ("sdot v0.4s, v1.16b, v2.4b[1]", "sdot v0.4s, v1.16b, v2.4b[1]"),
        ("b.lo #-32", "b.lo #-32"),
    ],
)
def test_only_misjudged_instructions_are_rewritten(instruction, expected):
    assert rewrite_instruction(instruction) == expected


@pytest.mark.parametrize("step", STEPS.values())
def test_each_step_names_a_benchmark(step):
    program, _, name = step.partition(":")
    path = get_binary_path().with_name(program)
    if not path.exists():
        pytest.skip(f"{program} is not built")
    assert name in run_command(path, "--benchmark_list_tests").splitlines()


def test_slow_attention_makes_the_owners_the_limit_of_long_contexts_only():
    times_s = dict.fromkeys(STEPS, 0.5e-3) | {"attention, 4000 positions": 50e-3}
    short, long = (estimate_station(times_s, 25, count) for count in (930, 4000))
    assert min(long.limits, key=long.limits.get) == "owners"
    assert min(short.limits, key=short.limits.get) != "owners"
    assert long.serial_rate < long.overlapped_rate < long.limits["owners"] < short.serial_rate
