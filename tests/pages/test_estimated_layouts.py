"""Layouts whose meaning the readers of PDF and DOCX files cannot infer."""

import pytest
from page_support import open_page

from document_files import make_pdf
from document_readers import read_with_page
from docx_markup import make_cell, make_package, make_table
from pdf_generator import has_mark

pytestmark = pytest.mark.xdist_group("estimated_layouts")

EXACT_HEIGHT = "<w:trPr><w:trHeight w:val='300' w:hRule='exact'/></w:trPr>"
GRAY_SHADING = "<w:shd w:val='clear' w:fill='F2F2F2'/>"


def make_borderless_table(rows, left_edges):
    """Each character is 6 pt wide."""
    operators = [
        f"BT /F2 10 Tf {x} {700 - 14 * index} Td ({text}) Tj ET"
        for index, row in enumerate(rows)
        for x, text in zip(left_edges, row, strict=False)
    ]
    return make_pdf([f"ET {' '.join(operators)} BT".encode()])


def make_striped_table():
    """The legend gives the gray rows a meaning."""
    rows = [
        [make_cell(text, GRAY_SHADING * (index % 2)) for text in (name, "2 L")]
        for index, name in enumerate(["Oil", "Lead", "Soap", "Arsenic", "Lime", "Mercury"])
    ]
    return make_package(make_table([["Product (gray: banned)", "Dose"], *rows]))


# Each file's name and content, and a text that a correct reading without a mark has.
CASES = {
    "touching-words": (
        "a.pdf",
        make_borderless_table([["Rice", "not", "able"]], [50, 132, 150]),
        "not | able",
    ),
    # "Never" spans the last three columns.
    "left-aligned-merged-cell": (
        "a.pdf",
        make_borderless_table(
            [["Product", "Bud", "Flower", "Fruit"], ["Oil", 1, 2, 3], ["Soap", "Never"]],
            [50, 140, 230, 320],
        ),
        "Soap | Never | Never | Never",
    ),
    "color-like-stripes": ("a.docx", make_striped_table(), "gray: Lead]"),
    # The cell is 100 pt wide, so "9 L" wraps to an invisible line.
    "slight-overflow": (
        "a.docx",
        make_package(make_table([[EXACT_HEIGHT, "Rye", "2 L MAXIMUM, WAS 9 L"]], [2000, 2000])),
        "[unreadable: cut-off text]",
    ),
}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/pdf-layout-changes-meaning.md"
)
@pytest.mark.parametrize(("name", "content", "expected_text"), CASES.values(), ids=CASES)
def test_estimated_layout_arrives_or_is_marked(page, page_station, name, content, expected_text):
    open_page(page, page_station.replicas[0])
    [text] = read_with_page(page, name, content).pages
    assert expected_text in text or has_mark(text), text
