"""Measures the accuracy of imports of one checkpoint with `codedlm reference`."""

import argparse
import json
from pathlib import Path

import numpy as np
from tokenizers import Tokenizer

from accuracy_benchmark.chats import (
    Turn,
    check_retrieval,
    compute_value_logprobs,
    format_chat_text,
    sample_turns,
)
from accuracy_benchmark.divergence import format_mean, report_divergences


def read_turns(path: Path) -> list[Turn]:
    return [(question, answer) for question, answer in json.loads(path.read_text("utf-8-sig"))]


def write_chats(arguments: argparse.Namespace, tokenizer: Tokenizer) -> None:
    arguments.text_file.write_text(json.dumps(sample_turns(arguments.models[0], tokenizer)))


def print_divergences(arguments: argparse.Namespace, tokenizer: Tokenizer) -> None:
    path, length = arguments.text_file, arguments.window_length
    is_chat = path.suffix == ".json"
    text = format_chat_text(read_turns(path)) if is_chat else path.read_text("utf-8-sig")
    token_count = length * arguments.window_count
    tokens = tokenizer.encode(text).ids[-token_count:]
    if len(tokens) < token_count:
        raise SystemExit(f"{path} has {len(tokens)} tokens, and the windows need {token_count}")
    windows = [tokens[begin : begin + length] for begin in range(0, token_count, length)]
    for line in report_divergences(arguments.source, arguments.models, windows, arguments.stride):
        print(line)


def print_retrieval(arguments: argparse.Namespace, tokenizer: Tokenizer) -> None:
    turns = read_turns(arguments.text_file)
    results = []
    for directory in arguments.models:
        chats = [
            check_retrieval(directory, turns, tokenizer, seed, arguments.window_length)
            for seed in range(arguments.window_count)
        ]
        results.append(np.concatenate(chats))
        first, last = results[0], results[-1]
        print(
            f"{directory}: {last.sum()} of {last.size} right; against the first model, "
            f"{(last & ~first).sum()} gained and {(first & ~last).sum()} lost",
            flush=True,
        )


def print_likelihoods(arguments: argparse.Namespace, tokenizer: Tokenizer) -> None:
    turns = read_turns(arguments.text_file)
    print("Probability of the right value; less the first model's; its log; less the first model's")
    results = []
    for directory in arguments.models:
        chats = [
            compute_value_logprobs(directory, turns, tokenizer, seed, arguments.window_length)
            for seed in range(arguments.window_count)
        ]
        results.append(np.concatenate(chats))
        first, last = results[0], results[-1]
        columns = [np.exp(last), np.exp(last) - np.exp(first), last, last - first]
        print(f"{directory}: {'; '.join(map(format_mean, columns))}", flush=True)


COMMANDS = {
    "chats": write_chats,
    "divergence": print_divergences,
    "retrieval": print_retrieval,
    "likelihood": print_likelihoods,
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="accuracy_benchmark", description=__doc__)
    parser.add_argument("command", choices=COMMANDS)
    parser.add_argument("source", type=Path, help="the Hugging Face directory")
    parser.add_argument(
        "text_file",
        type=Path,
        help="the .json file that `chats` writes; `divergence` also reads plain text",
    )
    parser.add_argument("models", type=Path, nargs="+", help="model directories")
    parser.add_argument("--window-length", type=int, default=3000, help="tokens of a text or chat")
    parser.add_argument("--window-count", type=int, default=3, help="number of texts or chats")
    parser.add_argument("--stride", type=int, default=5, help="distance between compared positions")
    arguments = parser.parse_args()
    tokenizer = Tokenizer.from_file(str(arguments.source / "tokenizer.json"))
    COMMANDS[arguments.command](arguments, tokenizer)


if __name__ == "__main__":
    main()
