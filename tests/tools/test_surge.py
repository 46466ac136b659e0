"""The plan and the checks of scripts/surge."""

import pytest

from surge_benchmark.plan import Plan, Settings, draw_prefixes, draw_questions
from surge_benchmark.report import find_violations

SETTINGS = Settings(dark_at_s=1000, dark_for_s=10)
PLAN = Plan(SETTINGS, ["host"] * 40, draw_questions(SETTINGS, 40, ["key"] * 300))
CORRECT_ANSWER = {
    "token_ids": [1, 2],
    "home_copy": [1, 2],
    "acknowledgement_s": 0.1,
    "completion_s": 1,
    "error": None,
}


def test_plan_has_the_surge_of_the_target():
    indexes = [question.station_index for question in PLAN.questions]
    assert (len(indexes), indexes.count(0)) == (300, 100)
    assert max(indexes.count(index) for index in range(1, 40)) > 25
    assert all(0 <= question.arrival_s <= 60 for question in PLAN.questions)
    prefixes = tuple(draw_prefixes(SETTINGS))
    assert all(question.body["prompt"].startswith(prefixes) for question in PLAN.questions)
    assert PLAN.questions == draw_questions(SETTINGS, 40, ["key"] * 300)


@pytest.mark.parametrize(
    ("change", "violation_count"),
    [
        ({}, 0),
        ({"home_copy": "absent", "acknowledgement_s": 1001}, 0),
        ({"home_copy": "absent"}, 1),
        ({"home_copy": [1, 3]}, 1),
        ({"token_ids": [1, 3]}, 1),
        ({"token_ids": [1, 2, 2]}, 1),
        ({"token_ids": [1]}, 1),
        ({"completion_s": None}, 1),
    ],
)
def test_report_finds_wrong_and_lost_answers(change, violation_count):
    answers = {0: CORRECT_ANSWER | change}
    assert len(list(find_violations(PLAN, answers, [[1, 2]]))) == violation_count


def test_report_finds_a_missing_station():
    assert list(find_violations(PLAN, {}, [[1]])) == ["question 0: its station wrote no result"]
