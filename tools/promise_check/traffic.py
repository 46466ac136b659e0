"""Draws uneven requests: Zipf-distributed prefixes, log-normal lengths and follow-ups."""

import math
import random
from dataclasses import dataclass
from enum import Enum

from promise_check.record import MESSAGES_PATH, RESPONSES_PATH, Json

PREFIX_COUNT = 4
FOLLOW_UP_PROBABILITY = 0.25
# A request has each of these with this probability. The penalties and the validation depend on
# the answer so far, so a new owner must restore their state.
OPTIONAL_PARAMETER_PROBABILITY = 0.15
OPTIONAL_PARAMETERS: list[Json] = [
    {"top_k": 20},
    {"min_p": 0.05},
    {"repetition_penalty": 1.3, "repeat_last_n": 32},
    {"frequency_penalty": 0.5, "presence_penalty": -0.25},
    {"logit_bias": {"100": 4, "101": -100}},
    {"logprobs": 2},
    # Random weights write no JSON, so the biases make a preset write digits and then its end token.
    {
        "response_format": {"type": "json_object", "schema": {"type": "integer"}},
        "logit_bias": {"55": 100, "256": 50},
        "frequency_penalty": 0.5,
        "ignore_eos": False,
        "stop": None,
    },
]
# Chats consist of these words, so a library whose documents have them returns passages.
CHAT_WORDS = ("rust", "aphid", "maize", "drought", "nitrogen", "harvest", "coffee", "irrigation")
END_USER_COUNT = 3


class Behavior(Enum):
    STREAM = "stream"  # Reads the stream to its end.
    BLOCKING = "blocking"  # Submits without streaming.
    RESUME = "resume"  # Disconnects repeatedly, and resumes on another replica.
    DUPLICATE = "duplicate"  # Submits one idempotency key to all replicas concurrently.
    CONFLICT = "conflict"  # Repeats an acknowledged key with another body on another replica.
    POLL = "poll"  # Disconnects at the acknowledgement, and polls the request's state.
    CANCEL = "cancel"  # Cancels on another replica partway through the answer.
    UNREAD = "unread"  # Disconnects until the request counts as unread, and then resumes it.


BEHAVIOR_WEIGHTS = dict.fromkeys(Behavior, 1) | {Behavior.STREAM: 4, Behavior.RESUME: 2}


@dataclass(frozen=True)
class TrafficOptions:
    """Token counts are medians. `length_sigma` is the standard deviation of their logarithm.

    `chat_client_count` further clients search the library and use the Responses and Messages APIs.
    `batch_count` batches of `batch_line_count` lines are created at equal intervals. P4 and P6 do
    not apply to flex requests and required audits, whose fractions must then be 0.
    """

    seed: int
    client_count: int = 25
    prefix_tokens: int = 256
    question_tokens: int = 40
    answer_tokens: int = 80
    length_sigma: float = 0.8
    mean_think_time_s: float = 0.5
    chat_client_count: int = 0
    batch_count: int = 0
    batch_line_count: int = 20
    flex_fraction: float = 0.0
    required_audit_fraction: float = 0.0


class RequestGenerator:
    """The requests of one client. Generators with equal `options` share their prefixes."""

    def __init__(self, options: TrafficOptions, model: Json, client_index: int) -> None:
        self._options = options
        self._vocabulary_size: int = model["vocabulary_size"]
        self._max_prompt_tokens: int = model["context_length"] * 3 // 4
        self._max_answer_tokens: int = model["context_length"] // 8
        self._random = random.Random(options.seed)
        self._prefixes = [self._draw_tokens(options.prefix_tokens) for _ in range(PREFIX_COUNT)]
        self._random = random.Random(f"{options.seed}/{client_index}")

    def draw_behavior(self) -> Behavior:
        return self._random.choices(list(BEHAVIOR_WEIGHTS), list(BEHAVIOR_WEIGHTS.values()))[0]

    def draw_think_time_s(self) -> float:
        return self._random.expovariate(1.0) * self._options.mean_think_time_s

    def draw_body(self, previous_conversation: list[int]) -> Json:
        """`previous_conversation` is the prompt and answer of the client's last request."""
        prefix = self._random.choices(
            self._prefixes, [1 / rank for rank in range(1, PREFIX_COUNT + 1)]
        )[0]
        if self._random.random() < FOLLOW_UP_PROBABILITY:
            prefix = previous_conversation
        prompt = prefix + self._draw_tokens(self._options.question_tokens)
        answer_length = self._draw_length(self._options.answer_tokens)
        body: Json = {
            "prompt": prompt[: self._max_prompt_tokens],
            "max_tokens": min(answer_length, self._max_answer_tokens),
            "temperature": self._random.choice([0, 0.7, 1.0]),
            "top_p": self._random.choice([0.9, 1.0]),
            "ignore_eos": self._random.random() < 0.8,
            "return_token_ids": True,
        }
        if self._random.random() < 0.8:
            body["seed"] = self._random.getrandbits(31)
        if self._random.random() < 0.2:
            body["stop"] = ["a ba", "i z"]  # Each spans tokens, so that text is held back.
        for parameters in OPTIONAL_PARAMETERS:
            if self._random.random() < OPTIONAL_PARAMETER_PROBABILITY:
                body |= parameters
        flex_fraction = self._options.flex_fraction
        if flex_fraction and self._random.random() < flex_fraction:
            body["service_tier"] = "flex"
        audit_fraction = self._options.required_audit_fraction
        if audit_fraction and self._random.random() < audit_fraction:
            body["require_audit"] = True
        return body

    def draw_query(self) -> str:
        weights = [1 / rank for rank in range(1, len(CHAT_WORDS) + 1)]
        return self._random.choices(CHAT_WORDS, weights)[0]

    def draw_chat(self, prompt_prefix: str) -> tuple[str, Json]:
        """Returns the path and the body of a request of the Responses or the Messages API."""
        word_count = 1 + self._draw_length(self._options.question_tokens) // 8
        text = prompt_prefix + " ".join(self._random.choices(CHAT_WORDS, k=word_count))
        max_tokens = min(self._draw_length(self._options.answer_tokens), self._max_answer_tokens)
        user = f"user-{self._random.randrange(END_USER_COUNT)}"
        body: Json = {
            "temperature": self._random.choice([0, 0.7, 1.0]),
            "seed": self._random.getrandbits(31),
            "stream": self._random.random() < 0.8,
        }
        if self._random.random() < 0.5:
            body |= {"input": text, "max_output_tokens": max_tokens, "user": user}
            return RESPONSES_PATH, body
        body |= {"messages": [{"role": "user", "content": text}], "max_tokens": max_tokens}
        return MESSAGES_PATH, body | {"metadata": {"user_id": user}}

    def draw_batch_lines(self) -> list[Json]:
        lines = []
        for index in range(self._options.batch_line_count):
            body = self.draw_body([]) | {"seed": self._random.getrandbits(31)}
            body.pop("require_audit", None)
            lines.append({"custom_id": f"line-{index}", "body": body})
        return lines

    def _draw_length(self, median: int) -> int:
        return math.ceil(median * self._random.lognormvariate(0, self._options.length_sigma))

    def _draw_tokens(self, median_length: int) -> list[int]:
        length = self._draw_length(median_length)
        return [self._random.randrange(self._vocabulary_size) for _ in range(length)]
