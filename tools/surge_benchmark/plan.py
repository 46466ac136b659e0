"""What every station of one run does, and when. The same settings always give the same plan."""

import dataclasses
import json
import math
import random
import string
from dataclasses import dataclass
from pathlib import Path

from load_tool.workload import JsonObject

PLAN_FILE_NAME = "plan.json"
BUSY_STATION_INDEX = 0
PREFIX_COUNT = 4


@dataclass(frozen=True)
class Settings:
    """Times are in seconds after the first question can arrive."""

    seed: int = 1
    question_count: int = 300
    busy_question_count: int = 100
    arrival_s: float = 60
    answer_token_count: int = 400
    max_prefix_token_count: int = 1024
    # The throttle of each device, from `calibrate`.
    stall_ms: float = 0
    link_mbit_per_s: float = 0
    slow_station_count: int = 0  # These run at half the speed.
    dark_at_s: float = 0  # The busy station is dark from then on, if dark_for_s is positive.
    dark_for_s: float = 0
    timeout_s: float = 1500
    first_port: int = 7400  # Runs with different ranges of 27 ports can share their hosts.


@dataclass(frozen=True)
class Question:
    station_index: int
    arrival_s: float
    api_key: str
    body: JsonObject


@dataclass(frozen=True)
class Plan:
    settings: Settings
    hosts: list[str]
    questions: list[Question]

    def get_slowness(self, station_index: int) -> int:
        return 2 if 1 <= station_index <= self.settings.slow_station_count else 1


def format_station_name(station_index: int) -> str:
    return f"station-{station_index:03}"


def make_throttle(stall_ms: float, link_mbit_per_s: float) -> JsonObject:
    """The stall is the fixed part of a pass, and the link's rate sets the part for each row."""
    if stall_ms <= 0 or link_mbit_per_s <= 0:
        return {}
    stall = {"stall_probability": 1, "stall_min_ms": stall_ms, "stall_max_ms": stall_ms}
    return stall | {"link_mbit_per_s": link_mbit_per_s}


def _draw_text(generator: random.Random, token_count: int) -> str:
    """A preset's tokenizer has one token for each byte."""
    return "".join(generator.choices(string.ascii_lowercase, k=token_count))


def draw_prefixes(settings: Settings) -> list[str]:
    generator = random.Random(f"prefixes {settings.seed}")
    limit = settings.max_prefix_token_count
    return [
        _draw_text(generator, generator.randint(limit // 4, limit)) for _ in range(PREFIX_COUNT)
    ]


def draw_questions(settings: Settings, station_count: int, api_keys: list[str]) -> list[Question]:
    """The other stations' numbers of questions, and the prefixes, follow a Zipf law."""
    generator = random.Random(f"questions {settings.seed}")
    other_indexes = [index for index in range(station_count) if index != BUSY_STATION_INDEX]
    generator.shuffle(other_indexes)
    station_indexes = [BUSY_STATION_INDEX] * settings.busy_question_count + generator.choices(
        other_indexes,
        [1 / rank for rank in range(1, station_count)],
        k=settings.question_count - settings.busy_question_count,
    )
    prefixes = draw_prefixes(settings)
    questions = []
    for station_index, api_key in zip(station_indexes, api_keys, strict=True):
        [prefix] = generator.choices(prefixes, [1 / rank for rank in range(1, PREFIX_COUNT + 1)])
        mean_length = settings.max_prefix_token_count / 10
        length = min(max(round(generator.lognormvariate(math.log(mean_length), 0.6)), 1), 1024)
        body = {
            "prompt": prefix + _draw_text(generator, length),
            "max_tokens": settings.answer_token_count,
            "ignore_eos": True,
            "temperature": 0.7,
            "top_p": 0.95,
            "seed": generator.getrandbits(31),
        }
        arrival_s = generator.uniform(0, settings.arrival_s)
        questions.append(Question(station_index, arrival_s, api_key, body))
    return questions


def write_plan(plan: Plan, directory: Path) -> None:
    (directory / PLAN_FILE_NAME).write_text(json.dumps(dataclasses.asdict(plan)))


def read_plan(directory: Path) -> Plan:
    document = json.loads((directory / PLAN_FILE_NAME).read_text())
    questions = [Question(**entry) for entry in document["questions"]]
    return Plan(Settings(**document["settings"]), document["hosts"], questions)
