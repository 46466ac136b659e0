"""Estimates the cycles of AArch64 instruction traces on a Cortex-A76, with llvm-mca.

The model is that of the Neoverse N1, which has the same pipeline. Every load hits the L1 cache and
every branch is predicted, so the result is a lower bound.
"""

import re
import statistics
from collections.abc import Sequence

from load_tool.station import run_command

LLVM_VERSION = 19
TARGET_OPTIONS = ("-mcpu=neoverse-n1",)
DECODED_INSTRUCTIONS_PER_CYCLE = 4
PIPELINE_FILL_CYCLES = 10
NEUTRAL_INSTRUCTION = "mov x18, #0"
# Instructions that llvm-mca would misjudge, and equivalents with their real cost.
REWRITE_RULES = (
    # The core forwards an accumulator in one cycle, and the model charges the whole latency.
    (r"^([su]?)ml[as](l2?)\s+(?=v)", r"\1mul\2 "),
    (r"^ml[as]\s+(?=v)", "mul "),
    (r"^([su])adalp\s", r"\1addlp "),
    # The model has no multiplication by a vector element.
    (r"^(?P<start>(?:[su]?mull?2?|sqr?dmulh)\s+\S+ v\d+(?P<lanes>\.\w+), v\d+)\.\w\[\d+\]$",
     r"\g<start>\g<lanes>"),
    # It charges 100 cycles for a call, and the trace already contains the callee.
    (r"^bl(r?)\s", r"b\1 "),
    (r"^ret\b.*", "br x30"),
    # It treats these as barriers.
    (r"^prfu?m\s+\w+,", "ldr xzr,"),
    (r"^(hint|nop|bti|paci|auti|mrs|dc|dmb|svc|ldar|stlr|cas|swp|ld(add|clr|set)).*",
     NEUTRAL_INSTRUCTION),
    # It delays the address increment of a store until the stored value is ready.
    (r"^(st\w+\s.*\[(x\d+)\]), #.*", r"\1; add \2, \2, #16"),
)  # fmt: skip


def rewrite_instruction(instruction: str) -> str:
    for pattern, replacement in REWRITE_RULES:
        instruction = re.sub(pattern, replacement, instruction)
    return instruction


def disassemble_words(words: Sequence[int]) -> list[str]:
    text = "".join(f"{' '.join(map(hex, word.to_bytes(4, 'little')))}\n" for word in words)
    output = run_command(
        *(f"llvm-mc-{LLVM_VERSION}", "--disassemble", "-triple=aarch64", *TARGET_OPTIONS),
        input_text=text,
    )
    lines = (" ".join(line.partition("//")[0].split()) for line in output.splitlines())
    return [line for line in lines if line and not line.startswith(".")]


def estimate_cycles_per_instruction(windows: Sequence[Sequence[int]]) -> float:
    """Returns the mean over `windows`, each of which has consecutively executed words."""
    words = sorted({word for window in windows for word in window})
    instructions = dict(zip(words, map(rewrite_instruction, disassemble_words(words)), strict=True))
    regions = (
        "\n".join(
            ["# LLVM-MCA-BEGIN", *(instructions[word] for word in window), "# LLVM-MCA-END\n"]
        )
        for window in windows
    )
    report = run_command(
        *(f"llvm-mca-{LLVM_VERSION}", "-mtriple=aarch64", *TARGET_OPTIONS),
        *("-iterations=1", "-all-views=false", "-summary-view"),
        input_text="".join(regions),
    )
    cycle_counts = map(int, re.findall(r"^Total Cycles:\s+(\d+)", report, re.MULTILINE))
    return statistics.mean(
        max((count - PIPELINE_FILL_CYCLES) / len(window), 1 / DECODED_INSTRUCTIONS_PER_CYCLE)
        for count, window in zip(cycle_counts, windows, strict=True)
    )
