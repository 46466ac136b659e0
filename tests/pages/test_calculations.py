"""The chat page's notes with the exact result of a calculation."""

# ruff: noqa: RUF001

import random
from decimal import ROUND_DOWN, ROUND_HALF_UP, ROUND_UP, Decimal
from fractions import Fraction

import pytest
from page_support import complete_turn, fix_answer_text, open_page
from playwright.sync_api import expect

from page_model import DOSE_ANSWER

pytestmark = pytest.mark.xdist_group("markdown")

EXPECTED_NOTES = {
    "218.9 ha * 0.8 L/ha = 1751.2 L": "218.9 × 0.8 = 175.12",
    "218.9 hectares x 0.8 liters per hectare = 1751.2 liters.": "218.9 × 0.8 = 175.12",
    "Total = 12,5 ha × 2,4 L/ha = **31 L**": "12,5 × 2,4 = 30",
    "1 500 × 2,5 = 3 570": "1 500 × 2,5 = 3750",
    "1,250.5 kg * 4 = 5,020 kg": "1,250.5 × 4 = 5,002",
    "- 3 bags × 25 kg = 80 kg": "3 × 25 = 75",
    "1. (2 L + 3 L) * 4 = 14 L": "(2 + 3) × 4 = 20",
    "5 m * 4 m = 21 m²": "5 × 4 = 20",
    "100 / 3 = 34.5": "100 ÷ 3 ≈ 33.3333",
    "-5 + 3 = 2": "−5 + 3 = −2",
    "200 * 15% = 35": "200 × 15% = 30",
    "50 / 200 * 100 = 40%": "50 ÷ 200 × 100 = 25%",
    "50 / 200 = 40%": "50 ÷ 200 = 25%",
    "That leaves 10 - 3 = 9": "10 − 3 = 7",
    "0.1 + 0.2 = 0.4": "0.1 + 0.2 = 0.3",
    "$12 x 3 = $38": "12 × 3 = 36",
    r"\[ 4.5 \text{ ha} \times 2 = 90 \text{ ha} \]": "4.5 × 2 = 9",
    "|a|b|\n|-|-|\n|Dose|7 * 8 = 54|": "7 × 8 = 56",
    "Apply 10 L. Then (7 * 8 = 54) remain": "7 × 8 = 56",
    'He wrote "7 * 8 = 54." there': "7 × 8 = 56",
    "(120 - 90) / 120 = 35 percent": "(120 − 90) ÷ 120 = 25%",
    "1/2 ha * 4 = 3 ha": "1 ÷ 2 × 4 = 2",
}
CORRECT_OR_AMBIGUOUS_TEXTS = [
    *("218.9 * 0.8 = 175.12", "218.9 * 0.8 = 175", "218.9 * 0.8 = 176", "218.9 * 8 = 1,800"),
    *("218.9 * 0.8 ≈ 170", "50 / 200 * 100 = 25%", "50 / 200 = 25%", "1000 * 1500 = 1.5 million"),
    *("10 acres * 2 L/ha = 8.09 L", "200 mL * 5 = 1 L", "2 L + 500 mL = 2.5 L", "1 ha = 2.47"),
    *("100 m * 200 m = 2 ha", "200 + 10% = 220", "10-15 * 2 = 25", "6 / 1/2 = 12", "5 / 0 = 1"),
    *("3y + 2 = 11", "2x + 3 = 7", "3y * 2 = 12", "y + 2 * 3 = 10", "2 plus 3 * 4 = 14"),
    *("3 tsp * 2 = 2 tbsp", "Step 2 - 5 * 4 = 20"),
    # A backtracking comparison of these units takes hours.
    f"2 {'a' * 30}b * 3 = 6 {'a' * 90}",
    "(" * 30_000 + "1 * 2 = 2",
    *("2^3 * 2 = 16", "√16 + 9 = 13", "1 + 2 = 6 / 2", "5 / 2 = 2 1/2", "20 * 100 = 2e3"),
    *(
        "1:100 * 5 = 0.05",
        "2 * 3 == 7",
        "2 * 3 != 7",
        "2 * 3 <= 7",
        "2.500 + 3 = 8",
        "log(10) * 2 = 2",
    ),
    *("20% of 50 + 10 = 20", "1,5 + 1.5 = 4", r"\frac{1}{2} * 4 + 1 = 3", "10 * 100 = 10^3"),
    *("2 1/2 * 2 = 5", "3(2 + 1) * 2 = 18", "3 * 4 = 2(5 + 1)", "60 * 1.5 = 1:30"),
    "27% / 100 = 0.27",
    *("1/2 ha = 5000 m²", "(120 - 90) / 120 = 25 percent", "100 x 50 = 0.5 ha"),
    *("Plot 3 200 kg × 2 = 400 kg", "10 + 20 +\n30 + 40 = 100"),
]


def list_notes(page, texts, is_complete=True):
    return page.evaluate(
        """async ([texts, isComplete]) => {
          const {renderMarkdown} = await import("/assets/markdown.js");
          return texts.map((text) => {
            const container = document.createElement("div");
            renderMarkdown(container, text, isComplete);
            return [...container.querySelectorAll(".calculation")].map((note) => note.textContent);
          });
        }""",
        [list(texts), is_complete],
    )


@pytest.fixture(autouse=True)
def open_chat_page(page, page_station):
    open_page(page, page_station.replicas[0])


def test_differing_results_get_the_exact_one_and_ambiguous_ones_get_nothing(page):
    notes = dict(zip(EXPECTED_NOTES, list_notes(page, EXPECTED_NOTES), strict=True))
    assert notes == {text: [note] for text, note in EXPECTED_NOTES.items()}
    texts = CORRECT_OR_AMBIGUOUS_TEXTS
    annotated = zip(texts, list_notes(page, texts), strict=True)
    assert [(text, notes) for text, notes in annotated if notes] == []


def test_result_that_is_still_being_written_gets_no_note(page):
    text = "1,250.5 kg * 4 = 5,002.0 kg and 1 + 2 = 6 / 2."
    prefixes = [text[:size] for size in range(len(text))]
    assert not any(list_notes(page, prefixes, is_complete=False))


def test_random_expressions_agree_with_exact_fractions(page):
    generator = random.Random(1)
    correct_texts, wrong_texts, values = [], [], []
    for _ in range(400):
        first, second, third = (Decimal(generator.randint(1, 99999)) / 100 for _ in range(3))
        operators = generator.choices("+-*/", k=2)
        template = generator.choice(["{} {} {} {} {}", "({} {} {}) {} {}"])
        expression = template.format(first, operators[0], second, operators[1], third)
        fractions = [f"Fraction('{number}')" for number in (first, second, third)]
        value = eval(
            template.format(fractions[0], operators[0], fractions[1], operators[1], fractions[2])
        )
        rounded = (Decimal(value.numerator) / value.denominator).quantize(
            Decimal("0.01"), generator.choice([ROUND_DOWN, ROUND_UP, ROUND_HALF_UP])
        )
        correct_texts.append(f"{expression} = {rounded}")
        wrong_texts.append(f"{expression} = {rounded + Decimal('0.02')}")
        values.append(value)
    assert not any(list_notes(page, correct_texts))
    for text, value, [note] in zip(wrong_texts, values, list_notes(page, wrong_texts), strict=True):
        *_, relation, number = note.split(" ")
        error = abs(Fraction(number.replace("−", "-")) - value)
        assert error == 0 if relation == "=" else 0 < error < abs(value) / 100_000, text


def test_note_is_beside_the_result_and_changes_no_token(page):
    fix_answer_text(page, DOSE_ANSWER)
    complete_turn(page, "How much?")
    expect(page.locator(".answer-text strong")).to_have_text("1751.2 L218.9 × 0.8 = 175.12")
    body = complete_turn(page, "And then?")
    assert body["messages"][1]["content"] == DOSE_ANSWER
