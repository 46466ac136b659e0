"""Layouts whose meaning the readers of PDF and DOCX files must infer."""

import pytest
from page_support import open_page

from document_files import make_pdf
from document_readers import print_html, read_with_page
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
    # Each word spans two columns, so they are no units.
    "merged-cells-below-the-header": (
        "a.pdf",
        make_borderless_table(
            [
                ["Product", "May", "June", "July", "August"],
                ["Tar", "Never", "", "Ask"],
                ["Oil", 1, 2, 3, 4],
            ],
            [50, 140, 230, 320, 410],
        ),
        "Tar | Never | Never | Ask | Ask",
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


def format_grid(*rows):
    """A cell that starts with "~" has no borders."""

    def format_cell(text):
        border = "" if text.startswith("~") else "border:1px solid"
        return f"<td width=90 style='{border}'>{text.removeprefix('~')}"

    body = "<tr>".join("".join(map(format_cell, row.split("|"))) for row in rows)
    style = "border-collapse:collapse;line-height:1;break-after:page"
    return f"<table style='{style}'><tr>{body}</table>"


LETTERHEAD = "<div style='display:flex;gap:450px'><span>Farm Sol</span><span>12 May</span></div>"


def format_sections(heading="<h3>{}</h3>", letterhead=LETTERHEAD):
    prose = "Use {} kg of urea per hectare at sowing and never apply any more of it in one season."
    sections = "".join(
        f"<div style='width:300px'>{heading.format(crop)}{prose.format(dose)}</div>"
        for crop, dose in [("Maize", 120), ("Beans", 20)]
    )
    return f"{letterhead}<div style='display:flex;gap:30px'>{sections}</div>"


def make_fraction_pdf(texts, bars):
    """`texts` has each part's x, y, text and any size, and `bars` each rule's x, y and width."""
    operators = [
        f"BT /F2 {size[0] if size else 10} Tf {x} {y} Td ({text}) Tj ET"
        for x, y, text, *size in texts
    ]
    operators += [f"{x} {y} {width} 0.4 re f" for x, y, width in bars]
    return make_pdf([f"ET {' '.join(operators)} BT".encode()])


def make_overflowing_row(text="2 L maximum, was 9 L", font="Arial", width=2300):
    """In bold type, the last word wraps to an invisible line. In regular type it fits."""
    run = make_run(text, f"<w:rFonts w:ascii='{font}'/><w:b/><w:sz w:val='20'/>")
    return make_package(
        make_table([[EXACT_HEIGHT, "Rye", make_cell(make_paragraph(run))]], [2000, width])
    )


DOSE_GRID = ["Crop|Urea|DAP|Lime", "Maize|120|40|500", "Rice|90|30|400"]
NEIGHBOR_GRIDS = format_grid("Plot|Urea|~|Plot|DAP", "North|1|~|East|3", "South|2|~|West|4")
RULED_TABLE = (
    "<style>td,th {{border-bottom:1px solid;padding:6px 20px}}</style>"
    "<table style='border-collapse:collapse;font:14px Arial'>{}<tr><th>Product<th>Dose<th>Days"
    "<tr><td>Urea<td>120<td>7<tr><td>Lime<td>500<td>30</table>"
)

# As CASES, but the content may be HTML to print.
AMBIGUOUS_CASES = {
    "heading-alone-in-its-line": (
        "a.pdf",
        make_borderless_table(
            [["", "", "Max"], ["Product", "Days", "dose"], ["Oil", 1, 2], ["Soap", 3, 4]],
            [50, 140, 230],
        ),
        "| Max",
    ),
    "nested-fraction": (
        "a.pdf",
        make_fraction_pdf(
            [(50, 700, "y ="), (80, 719, 1), (80, 705, 2), (80, 693, 3)],
            [(80, 714.5, 6), (78, 702.3, 10)],
        ),
        "(1/2)/(3)",
    ),
    "fraction-of-words-after-a-label": (
        "a.pdf",
        make_fraction_pdf(
            [(50, 730, "Yield:"), (100, 707.5, "Weight"), (106, 692.5, "Area")], [(100, 702.3, 36)]
        ),
        "(Weight)/(Area)",
    ),
    "incomplete-header-above-text": (
        "a.pdf",
        format_grid("~Product|~Coffee|~|~Maize", "Neem|yes|dusk|no", "Soap|no|dawn|yes"),
        "Coffee | | Maize",
    ),
    "next-page-after-a-bold-header": (
        "a.pdf",
        format_grid("<b>Product</b>|<b>Use</b>", "Neem|Dusk", "Oil|Dawn")
        + format_grid("Tar|Never", "Ash|Noon"),
        "Product | Use\nTar",
    ),
    "overflow-in-bold-type": ("a.docx", make_overflowing_row(), "[unreadable: cut-off text]"),
    "fraction-in-a-denominator": (
        "a.pdf",
        make_fraction_pdf(
            [(50, 700, "y ="), (80, 706, 1), (80, 694, 2), (80, 683, 3)],
            [(78, 702.3, 10), (80, 692, 6)],
        ),
        "(1)/(2/3)",
    ),
    "next-page-that-starts-without-numbers": (
        "a.pdf",
        format_grid("<b>Product</b>|<b>Dose</b>", "Neem|1", "Oil|2")
        + format_grid("Tar|Never", "Ash|3"),
        "Product | Dose\nTar",
    ),
    "next-page-after-a-plain-header": (
        "a.pdf",
        format_grid("Product|Dose", "Neem|1", "Oil|2") + format_grid("Tar|banned", "Ash|3"),
        "Product | Dose\nTar",
    ),
    "next-page-of-two-neighbor-tables": (
        "a.pdf",
        NEIGHBOR_GRIDS + format_grid("Hill|5|~|Lake|7", "Ford|6|~|Pond|8"),
        "Plot | Urea\nHill",
    ),
    "borderless-row-below-a-grid": (
        "a.pdf",
        format_grid(*DOSE_GRID, "~Beans|~|~60|~300"),
        "Beans | | 60",
    ),
    "borderless-headings-above-a-grid": (
        "a.pdf",
        format_grid("~|~Dry|~|~Wet", *DOSE_GRID),
        "Dry | | Wet",
    ),
    "borderless-heading-above-a-grid": (
        "a.pdf",
        format_grid("~|~|~|~Organic", *DOSE_GRID),
        "| Organic",
    ),
    "caption-after-another-table": (
        "a.pdf",
        RULED_TABLE.format("") + "<h2>Next</h2>" + RULED_TABLE.format("<caption>Maize</caption>"),
        "Maize\nProduct | Dose",
    ),
    "wide-fraction": (
        "a.pdf",
        make_fraction_pdf(
            [(50, 700, "y ="), (80, 707, "x" * 40), (191, 693, 600)], [(80, 702.3, 240)]
        ),
        "/(600)",
    ),
    "fraction-with-a-high-exponent": (
        "a.pdf",
        make_fraction_pdf(
            [(50, 700, "y ="), (80, 707, "m"), (86, 712, 2, 7), (82, 693, 9)], [(80, 702.3, 10.2)]
        ),
        "(m^2)/(9)",
    ),
    "fraction-in-an-exponent": (
        "a.pdf",
        make_fraction_pdf([(50, 700, 16), (63, 706.5, 1, 5), (63, 701.5, 2, 5)], [(63, 705.2, 3)]),
        "16^(1/2)",
    ),
    "underlined-heading-above-its-unit": (
        "a.pdf",
        "<style>body{font:14px Arial} td{padding:2px 20px}</style><table><tr><td>Crop"
        "<td align=center><u>Nitrogen</u><br>kg/ha<tr><td>Maize<td>120<tr><td>Rice<td>90</table>",
        "Nitrogen kg/ha",
    ),
    "overlined-letter": (
        "a.pdf",
        make_fraction_pdf([(50, 700, "x = y")], [(74, 705.5, 6)]),
        "y\u0305",
    ),
}

MISREAD_CASES = {
    "two-borderless-headings-above-three-columns": (
        "a.pdf",
        format_grid("~Product|~|~Maize", "Neem|yes|no", "Soap|no|yes"),
        "Product | | Maize",
    ),
    "merged-borderless-heading-above-a-grid": (
        "a.pdf",
        format_grid("~Crop|~Dry|~Wet", *DOSE_GRID).replace("''>Dry", "'' colspan=2>Dry"),
        "Dry | Dry | Wet",
    ),
    "overflow-in-narrow-bold-type": (
        "a.docx",
        make_overflowing_row("Maximum dose per hectare", "Arial Narrow", 2211),
        "[unreadable: cut-off text]",
    ),
    "fraction-of-words": (
        "a.pdf",
        make_fraction_pdf([(100, 707.5, "Weight"), (106, 692.5, "Area")], [(100, 702.3, 36)]),
        "(Weight)/(Area)",
    ),
    "empty-column-before-text": (
        "a.pdf",
        format_grid("Product|L|~|Status|Days", "Neem|1|~|Allowed|3", "Tar|2|~|Banned|9"),
        "2 | Banned",
    ),
    "next-page-that-starts-with-capitalized-words": (
        "a.pdf",
        format_grid("Product|Dose", "Neem|1", "Oil|2") + format_grid("Tar|Banned", "Ash|3"),
        "Product | Dose\nTar",
    ),
    "borderless-table-below-a-wider-one": (
        "a.pdf",
        make_borderless_table(
            [
                ["Product", "Days", "Dose"],
                ["Oil", 1, 2],
                ["Soap", 3, 4],
                [],
                ["Prices"],
                ["Bag", "", 30],
                ["Can", "", 45],
            ],
            [50, 140, 230],
        ),
        "Bag | 30",
    ),
    "text-box-of-two-words": (
        "a.pdf",
        make_fraction_pdf(
            [
                (50, 700, "Spray the leaves with no more than"),
                (50, 688, "two liters of oil in each of the"),
                (50, 676, "weeks before the trees start to flower in spring."),
                (290, 700, "Never"),
                (290, 688, "Paraquat"),
            ],
            [],
        ),
        "more than\ntwo liters",
    ),
    "tabbed-value-that-wraps-to-the-margin": (
        "a.pdf",
        make_borderless_table(
            [
                ["Crop:", "Maize"],
                ["Dose:", "Use two liters of oil but"],
                ["never in flower"],
                ["Days:", "Seven"],
            ],
            [50, 140],
        ),
        "but never in flower",
    ),
    # The 5 spans two columns. Beside an empty cell, it would have the same bytes.
    "left-aligned-merged-number": (
        "a.pdf",
        make_borderless_table(
            [["Product", "Bud", "Fruit"], ["Oil", 1, 2], ["Soap", 5]], [50, 140, 230]
        ),
        "Soap | 5 | 5",
    ),
    "next-page-without-numbers": (
        "a.pdf",
        format_grid("Product|Use", "Neem|Dusk", "Oil|Dawn") + format_grid("Tar|Never", "Ash|Noon"),
        "Product | Use\nTar",
    ),
    "stripes-without-a-legend": ("a.docx", make_striped_table("Product"), "gray: Lead]"),
    "red-first-row": (
        "a.pdf",
        format_grid(
            "Lead|Seeds", "Oil|Leaves", "Soap|Stems", "Neem oil|Roots and all leaves"
        ).replace("<tr>", "<tr style=color:red>", 1),
        "[in red: Lead]",
    ),
    "borderless-table-beside-a-grid": (
        "a.pdf",
        format_grid("Oil|L|~|~Salt|~kg", "Neem|1|~|~Urea|~31", "Soy|2|~|~Lime|~9"),
        "Neem | 1 | | Urea",
    ),
    "short-columns-with-plain-headings": (
        "a.pdf",
        format_sections("<div>{}</div>", ""),
        "Beans\nUse 20 kg",
    ),
    "stacked-symbols-outside-tex": (
        "a.pdf",
        make_fraction_pdf([(50, 700, "y = \\("), (82, 707, 5), (82, 693, 2), (90, 700, "\\)")], []),
        "y = (5 2)",
    ),
}

TEXT_TABLE = format_grid("<b>Product</b>|<b>Use</b>", "Neem|Dusk", "Oil|Dawn")
DOSE_ROWS = [["Product", "Days", "Maximum"], ["Oil", 1, 2], ["Soap", 3, 4]]

# Each file's name, and its content or the HTML to print. A correct reading has no label or mark.
ORDINARY_CASES = {
    "shading-as-a-quantity": ("a.docx", make_striped_table("Product (shading: 40%)")),
    "repeated-header": ("a.pdf", TEXT_TABLE * 2),
    "next-page-with-another-header": (
        "a.pdf",
        TEXT_TABLE + format_grid("<b>Pest</b>|<b>Sign</b>", "Rust|Spots"),
    ),
    "title-above-a-table": (
        "a.pdf",
        make_borderless_table([["Doses"], *DOSE_ROWS], [50, 140, 230]),
    ),
    "date-above-the-last-column": (
        "a.pdf",
        make_borderless_table(
            [["", "", "12 May 2026"], ["Product", "Days", "Maximum dose"], *DOSE_ROWS[1:]],
            [50, 140, 230],
        ),
    ),
    "title-and-date-around-a-grid": (
        "a.pdf",
        format_grid("~Doses", *DOSE_GRID, "~Ana|~|~|~12 May 2026"),
    ),
    "next-page-with-another-plain-header": (
        "a.pdf",
        format_grid("Product|Dose", "Neem|1", "Oil|2") + format_grid("Pest|Days", "Rust|3"),
    ),
    "invoice-totals": (
        "a.pdf",
        format_grid("Item|Count|Price|Sum", "Oil|2|30|60", "Soap|1|40|40", "~|~|~Total|~100"),
    ),
    "signature-line": (
        "a.pdf",
        make_fraction_pdf(
            [(50, 730, "Apply lime."), (100, 707.5, "Ana Lopez"), (106, 692.5, "Advisor")],
            [(100, 702.3, 54)],
        ),
    ),
    "centered-title": (
        "a.pdf",
        make_borderless_table([["", "Dosages"], *DOSE_ROWS], [50, 140, 230]),
    ),
}

NEEDLESSLY_MARKED_CASES = {
    "page-number-directly-below-a-grid": ("a.pdf", format_grid(*DOSE_GRID, "~|~|~|~1 / 3")),
    "title-in-the-second-column": (
        "a.pdf",
        make_borderless_table([["", "Soil"], *DOSE_ROWS], [50, 140, 230]),
    ),
    "nested-bullets-in-two-colors": (
        "a.pdf",
        "<style>li::marker {color:green} li li::marker {color:blue}</style>"
        "<ul><li>Prune the trees<ul><li>Burn the branches</ul><li>Spray copper</ul>",
    ),
    "sections-below-a-letterhead": ("a.pdf", format_sections()),
}

is_known_issue = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/pdf-layout-changes-meaning.md"
)


def read_source(page, name, source):
    content = print_html(page, source) if isinstance(source, str) else source
    return "\n".join(read_with_page(page, name, content).pages)


def list_parameters(cases, open_cases):
    return [
        pytest.param(*case, id=name, marks=[is_known_issue] * (name in open_cases))
        for name, case in (cases | open_cases).items()
    ]


@pytest.mark.parametrize(
    ("name", "source", "expected_text"), list_parameters(AMBIGUOUS_CASES, MISREAD_CASES)
)
def test_ambiguous_layout_arrives_or_is_marked(page, page_station, name, source, expected_text):
    open_page(page, page_station.replicas[0])
    text = read_source(page, name, source)
    assert expected_text in text or has_mark(text), text


@pytest.mark.parametrize(
    ("name", "source"), list_parameters(ORDINARY_CASES, NEEDLESSLY_MARKED_CASES)
)
def test_ordinary_layout_has_no_label_or_mark(page, page_station, name, source):
    open_page(page, page_station.replicas[0])
    text = read_source(page, name, source)
    assert "[" not in text, text


def test_neighbor_table_keeps_its_own_header_and_note(page, page_station):
    open_page(page, page_station.replicas[0])
    next_page = format_grid("~|~|~|Lake|7", "~|~|~|Pond|8")
    assert "Plot | DAP\nLake | 7" in read_source(page, "a.pdf", NEIGHBOR_GRIDS + next_page)
    grids = format_grid("Oil|L|~|Salt|kg", "Neem|1|~|Tar|3|~banned", "Soy|2|~|Lime|9")
    assert "Tar | 3 | banned" in read_source(page, "a.pdf", grids)


def test_title_of_two_cells_gets_no_column_of_its_grid(page, page_station):
    open_page(page, page_station.replicas[0])
    grid = format_grid("~Spray list|~|~Season 2026", "Product|Dose|Days", "Oil|1|2", "Soap|3|4")
    assert "Spray list | Season 2026\n" in read_source(page, "a.pdf", grid)


def test_title_with_a_tab_stays_above_its_grid(page, page_station):
    open_page(page, page_station.replicas[0])
    source = "".join(
        f"<p style='margin:8px 0'>Farm: {farm}<span style='position:absolute;left:180px'>"
        "Date: 12 May</span></p>"
        + format_grid("Product|Dose|Days", f"Urea|{dose}|7").replace("break-after:page", "")
        for farm, dose in [("Kibo", 120), ("Meru", 80)]
    )
    text = read_source(page, "a.pdf", source)
    assert text.index("Kibo") < text.index("120") < text.index("Meru") < text.index("80"), text


def test_title_with_a_gap_stays_above_a_grid_of_two_columns(page, page_station):
    open_page(page, page_station.replicas[0])
    source = "".join(
        f"<p style='display:flex;gap:150px'><span>Farm: {farm}</span><span>Date: 12 May</span></p>"
        + format_grid("Product|Dose", f"Urea|{dose}", "Lime|9").replace("break-after:page", "")
        for farm, dose in [("Kibo", 120), ("Meru", 80)]
    )
    text = read_source(page, "a.pdf", source)
    assert text.index("Kibo") < text.index("120") < text.index("Meru") < text.index("80"), text


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/pdf-mathml-radicand-struck-out.md"
)
def test_mathml_radicand_is_not_struck_out(page, page_station):
    open_page(page, page_station.replicas[0])
    formula = "<mi>S</mi><mo>=</mo><mfrac><mn>12</mn><msqrt><mi>n</mi></msqrt></mfrac>"
    math = f"<math display=block style='font-family: Liberation Serif'>{formula}</math>"
    source = f"<p>The standard error is</p>{math}<p>for each plot."
    assert "struck out" not in read_source(page, "a.pdf", source)
