"""Chats on farming, and the retrieval of doses and codes that are buried in them."""

import json
import random
import re
from dataclasses import dataclass
from pathlib import Path

from tokenizers import Tokenizer

from load_tool.checker import compute_reference_answers
from load_tool.station import get_binary_path, run_command

Turn = tuple[str, str]  # A user's message and its answer.

CROPS = ["maize", "coffee", "cassava", "rice", "beans", "potatoes", "cocoa", "tomatoes"]
QUESTIONS = [
    "How should I prepare the soil for {}?",
    "Which pests attack {}, and what can I do?",
    "The leaves of my {} are turning yellow. Why?",
    "How do I store {} after the harvest?",
    "Write a short radio announcement about the price of {}.",
    "How much water do I need for {} in a dry season?",
    "Compare organic and mineral fertilizer for {}.",
    "Tell me the history of {}.",
]
PRODUCTS = ["Verdanol", "Fumitrex", "Calobran", "Nitrovex", "Solquin", "Brevatox", "Dormalin"]
PRODUCTS += ["Pyrelux", "Zentafol", "Orbamide", "Kelvasure", "Tolmirex"]
SITES = ["north barn", "seed store", "pump house", "cold room", "tool shed", "east gate"]
SITES += ["fuel tank", "greenhouse", "drying hall", "field office", "dairy", "weighbridge"]


@dataclass(frozen=True)
class Fact:
    statement: str
    question: str
    value: str


def sample_turns(model_directory: Path, tokenizer: Tokenizer) -> list[Turn]:
    questions = [question.format(crop) for question in QUESTIONS for crop in CROPS]
    random.Random(1).shuffle(questions)
    bodies = [
        {"messages": [{"role": "user", "content": text}], "max_tokens": 160}
        | {"temperature": 0.7, "seed": seed}
        for seed, text in enumerate(questions)
    ]
    answers = tokenizer.decode_batch(compute_reference_answers(model_directory, bodies))
    return list(zip(questions, answers, strict=True))


def format_chat_text(turns: list[Turn]) -> str:
    """Uses ChatML, the format of SmolLM2 and Qwen."""
    return "".join(
        f"<|im_start|>user\n{question}<|im_end|>\n<|im_start|>assistant\n{answer}<|im_end|>\n"
        for question, answer in turns
    )


def draw_facts(generator: random.Random) -> list[Fact]:
    facts = []
    for product in PRODUCTS:
        dose = f"{generator.randrange(10, 1000)}.{generator.randrange(1, 10)}"
        statement = f"Our dose of {product} is {dose} ml per hectare."
        facts.append(Fact(statement, f"What is our dose of {product}?", dose))
    for site in SITES:
        code = str(generator.randrange(10**5, 10**6))
        statement = f"The code of the lock at the {site} is {code}."
        facts.append(Fact(statement, f"What is the code of the lock at the {site}?", code))
    generator.shuffle(facts)
    return facts


def bury_facts(
    facts: list[Fact], turns: list[Turn], tokenizer: Tokenizer, token_count: int
) -> list[Turn]:
    """Returns a chat of at least `token_count` tokens, with the facts in the user's messages."""
    for turn_count in range(1, len(turns) + 1):
        chat = [
            (" ".join([*(fact.statement for fact in facts[index::turn_count]), question]), answer)
            for index, (question, answer) in enumerate(turns[:turn_count])
        ]
        if len(tokenizer.encode(format_chat_text(chat))) >= token_count:
            return chat
    raise ValueError(f"the {len(turns)} turns have fewer than {token_count} tokens")


def draw_chat(
    turns: list[Turn], tokenizer: Tokenizer, seed: int, token_count: int
) -> tuple[list[Fact], list[Turn]]:
    generator = random.Random(seed)
    facts = draw_facts(generator)
    return facts, bury_facts(facts, generator.sample(turns, len(turns)), tokenizer, token_count)


def compute_value_logprobs(
    model_directory: Path, turns: list[Turn], tokenizer: Tokenizer, seed: int, token_count: int
) -> list[float]:
    """Appends each fact's question and right answer to a chat, and scores the answers' values."""
    facts, chat = draw_chat(turns, tokenizer, seed, token_count)
    random.Random(seed).shuffle(facts)
    value_spans = []
    for fact in facts:
        chat.append((fact.question, fact.statement))
        value_spans.append((format_chat_text(chat).rindex(fact.value), len(fact.value)))
    encoding = tokenizer.encode(format_chat_text(chat))
    output = run_command(
        *(get_binary_path(), "reference", "--model", model_directory, "--perplexity"),
        input_text=json.dumps({"prompt": encoding.ids, "max_tokens": 1}),
    )
    # The first token has no log probability.
    tokens = list(zip(encoding.offsets[1:], json.loads(output)["prompt_logprobs"], strict=True))
    return [
        sum(logprob for (begin, end), logprob in tokens if offset < end and begin < offset + length)
        for offset, length in value_spans
    ]


def check_retrieval(
    model_directory: Path, turns: list[Turn], tokenizer: Tokenizer, seed: int, token_count: int
) -> list[bool]:
    """Returns for each fact of one chat whether the first number of the greedy answer is right."""
    facts, chat = draw_chat(turns, tokenizer, seed, token_count)
    # Small models often evade a question, so each answer begins with the statement.
    prompts = [
        format_chat_text([*chat, (fact.question, fact.statement)]).rpartition(f" {fact.value}")[0]
        for fact in facts
    ]
    bodies = [
        {"prompt": encoding.ids, "max_tokens": 9, "temperature": 0}
        for encoding in tokenizer.encode_batch(prompts)
    ]
    answers = tokenizer.decode_batch(compute_reference_answers(model_directory, bodies))
    return [
        re.findall(r"\d+(?:\.\d+)?", answer)[:1] == [fact.value]
        for fact, answer in zip(facts, answers, strict=True)
    ]
