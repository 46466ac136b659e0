"""Runs checkpoints in float32 with transformers, which the `import` stage of ./test installs.

    PYTHONPATH=tools:tests python -m model_import.float_model record
    PYTHONPATH=tools:tests python -m model_import.float_model perplexity SOURCE_DIR TEXT_FILE

`record` rewrites transformers_logprobs.json. `perplexity` compares the imported model with float.
"""

import argparse
import json
import tempfile
from pathlib import Path

import numpy as np
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from model_import.checkpoints import CASES, PROMPT, import_model, run_reference, write_checkpoint


def load_model(directory):
    return AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)


@torch.no_grad()
def compute_logits(model, tokens):
    return model(torch.tensor([tokens])).logits[0]


def compute_logprobs(model, tokens):
    """Returns the log probability of each token after the first."""
    logits = compute_logits(model, tokens)[:-1]
    return (
        -torch.nn.functional.cross_entropy(logits, torch.tensor(tokens[1:]), reduction="none")
    ).numpy()


def compare_perplexity(source_directory, text, window_lengths, token_count):
    """Returns {window length: {"float" | 8 | 5 | 4: perplexity}} over the text's first tokens."""
    tokens = AutoTokenizer.from_pretrained(source_directory)(text, verbose=False).input_ids
    assert len(tokens) >= token_count, f"the text has {len(tokens)} tokens"
    model = load_model(source_directory)
    results = {}
    with tempfile.TemporaryDirectory() as temporary:
        imported = {
            bits: import_model(
                source_directory,
                Path(temporary, str(bits)),
                f"--weight-bits={bits}",
                *(["--max-divergence=10"] if bits < 8 else []),
            )
            for bits in (8, 5, 4)
        }
        for length in window_lengths:
            windows = [tokens[i : i + length] for i in range(0, token_count - length + 1, length)]
            logprobs = {"float": [compute_logprobs(model, window) for window in windows]}
            for bits, directory in imported.items():
                responses = run_reference(directory, windows, "--perplexity")
                logprobs[bits] = [response["prompt_logprobs"] for response in responses]
            results[length] = {key: float(np.exp(-np.mean(rows))) for key, rows in logprobs.items()}
    return results


def record_logprobs():
    lines = []
    with tempfile.TemporaryDirectory() as temporary:
        for name, changes in CASES.items():
            model = load_model(write_checkpoint(Path(temporary, name), changes))
            logprobs = [round(float(value), 3) for value in compute_logprobs(model, PROMPT)]
            lines.append(f"{json.dumps(name)}: {json.dumps(logprobs)}")
    path = Path(__file__).with_name("transformers_logprobs.json")
    path.write_text("{\n" + ",\n".join(lines) + "\n}\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("record")
    perplexity = commands.add_parser("perplexity")
    perplexity.add_argument("source_directory", type=Path)
    perplexity.add_argument("text_file", type=Path)
    perplexity.add_argument("--tokens", type=int, default=8000)
    arguments = parser.parse_args()
    if arguments.command == "record":
        record_logprobs()
        return
    text = arguments.text_file.read_text(encoding="utf-8-sig")
    results = compare_perplexity(arguments.source_directory, text, (250, 4000), arguments.tokens)
    for length, values in results.items():
        columns = [
            f"{bits} bits {values[bits]:.3f} ({values[bits] / values['float'] - 1:+.2%})"
            for bits in (8, 5, 4)
        ]
        print(f"{length} tokens: float {values['float']:.3f}", *columns, sep=", ")


if __name__ == "__main__":
    main()
