"""Layouts whose meaning the readers of PDF and DOCX files must infer."""

import pytest
from page_support import open_page

from document_files import make_pdf
from document_readers import read_with_page
from docx_markup import (
    make_cell,
    make_package,
    make_paragraph,
    make_run,
    make_style,
    make_table,
    make_value,
)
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


def make_striped_table(heading="Product (gray: banned)"):
    rows = [
        [make_cell(text, GRAY_SHADING * (index % 2)) for text in (name, "2 L")]
        for index, name in enumerate(["Oil", "Lead", "Soap", "Arsenic", "Lime", "Mercury"])
    ]
    return make_package(make_table([[heading, "Dose"], *rows]))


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
    "color-like-a-heading": (
        "a.pdf",
        make_pdf(
            [b"(Banned products are in red, as on the poster) Tj T* 1 0 0 rg /F2 16 Tf (Lead) Tj"]
        ),
        "[in red: Lead]",
    ),
    "color-of-a-paragraph-style": (
        "a.docx",
        make_package(
            make_paragraph("Los productos en rojo están prohibidos.")
            + make_paragraph("Plomo", properties=make_value("pStyle", "Red")),
            styles=make_style("Red", "paragraph", "<w:b/>" + make_value("color", "FF0000")),
        ),
        "[in red: Plomo]",
    ),
    # The cell is 100 pt wide, so "9 L" wraps to an invisible line.
    "slight-overflow": (
        "a.docx",
        make_package(make_table([[EXACT_HEIGHT, "Rye", "2 L MAXIMUM, WAS 9 L"]], [2000, 2000])),
        "[unreadable: cut-off text]",
    ),
}


@pytest.mark.parametrize(("name", "content", "expected_text"), CASES.values(), ids=CASES)
def test_estimated_layout_arrives_or_is_marked(page, page_station, name, content, expected_text):
    open_page(page, page_station.replicas[0])
    [text] = read_with_page(page, name, content).pages
    assert expected_text in text or has_mark(text), text


def test_similar_layout_without_that_meaning_has_no_label(page, page_station):
    open_page(page, page_station.replicas[0])
    narrow_run = make_run("2 L MAXIMUM, WAS 9 L", "<w:rFonts w:ascii='Arial Narrow'/>")
    margins = "<w:tblCellMar><w:left w:w='0'/><w:right w:w='0'/></w:tblCellMar>"
    narrow_row = [EXACT_HEIGHT, "Rye", make_cell(make_paragraph(narrow_run))]
    rows = [["Product", "Bud", "Fruit"], ["Oil", 1, 2], ["Soap", "Never", 3], ["Lime", 4]]
    units = [["Plot", "pH", "N", "P"], ["Unit", "", "ppm", "ppm"], ["A", 5, 1, 2], ["B", 6, 3, 4]]
    total = [["Item", "Count", "Price", "Sum"], ["Oil", 2, 1, 2], ["Soap", 1, 4, 4]]
    for name, content in [
        ("a.docx", make_striped_table("Against gray mold in shaded coffee")),
        ("a.docx", make_striped_table("Product that results in gray lesions")),
        ("a.pdf", make_borderless_table(units, [50, 140, 230, 320])),
        ("a.pdf", make_borderless_table([*total, ["", "", "Total", 6]], [50, 140, 230, 320])),
        ("a.docx", make_package(make_table([narrow_row], [2000, 2000], margins))),
        ("a.pdf", make_borderless_table(rows, [50, 140, 230])),
        ("a.pdf", make_borderless_table([["1.", "not", "able"]], [100, 132, 150])),
    ]:
        [text] = read_with_page(page, name, content).pages
        assert "[" not in text


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/pdf-layout-changes-meaning.md"
)
def test_left_aligned_merged_number_arrives_or_is_marked(page, page_station):
    """The 5 spans two columns. Beside an empty cell, it would have the same bytes."""
    open_page(page, page_station.replicas[0])
    rows = [["Product", "Bud", "Fruit"], ["Oil", 1, 2], ["Soap", 5]]
    [text] = read_with_page(page, "a.pdf", make_borderless_table(rows, [50, 140, 230])).pages
    assert "Soap | 5 | 5" in text or has_mark(text), text
