"""A PDF's formulas, short columns and rows that a page break splits keep their meaning."""

import pytest
from page_support import open_page

from document_files import make_pdf
from document_readers import print_html, read_with_page

pytestmark = pytest.mark.xdist_group("pdf_flow")

SYMBOL_FONT = b"<< /Type /Font /Subtype /Type1 /BaseFont /Symbol >>"
HEADER = "Product | Dose | Remarks"


@pytest.fixture
def read_pdf(page, page_station):
    """Returns a function from a PDF, or the HTML to print, to the lines of each page."""
    open_page(page, page_station.replicas[0])

    def read_lines(source):
        content = print_html(page, source) if isinstance(source, str) else source
        return [text.splitlines() for text in read_with_page(page, "a.pdf", content).pages]

    return read_lines


def make_formula_pdf(texts, rule):
    """Each character of /F2 is 6 pt wide, and /F3 is Symbol. `rule` is a rectangle."""

    def format_text(font, x, y, text, size=10):
        return f"/{font} {size} Tf 1 0 0 1 {x} {y} Tm ({text}) Tj"

    operators = " ".join(format_text(*text) for text in texts)
    return make_pdf([f"{operators} ET {rule} re f BT".encode()], other_objects=[SYMBOL_FONT])


def format_table(*rows, style="break-after:page"):
    cells = ("".join(f"<td width=90>{text}" for text in row.split("|")) for row in rows)
    body = "<tr>".join(cells)
    return f"<table border cellspacing=0 style='{style};font-size:9px'><tr>{body}</table>"


def test_radical_encloses_the_text_under_its_bar(read_pdf):
    texts = [("F2", 50, 700, "Use"), ("F3", 74, 708, r"\326"), ("F2", 79.5, 700, "9+7+2 m")]
    assert read_pdf(make_formula_pdf(texts, "79.5 708 18 0.4")) == [["Use √(9+7)+2 m"]]


def test_radical_keeps_its_index(read_pdf):
    texts = [("F2", 50, 700, "Use"), ("F2", 77, 704, "3", 5), ("F3", 76, 708, r"\326")]
    pdf = make_formula_pdf([*texts, ("F2", 81.5, 700, "8 m")], "81.5 708 6 0.4")
    assert read_pdf(pdf) == [["Use (8)^(1/3) m"]]


def test_exponent_applies_to_a_whole_root(read_pdf):
    texts = [("F2", 77, 704, "3", 5), ("F3", 76, 708, r"\326"), ("F2", 81.5, 700, "8")]
    pdf = make_formula_pdf([*texts, ("F2", 87.5, 705, "2", 7)], "81.5 708 6 0.4")
    assert read_pdf(pdf) == [["((8)^(1/3))^2"]]


def test_large_bracket_of_tex_is_marked(read_pdf):
    font = SYMBOL_FONT.replace(b"/Symbol", b"/CMEX10 /Encoding /WinAnsiEncoding")
    operators = rb"/F2 10 Tf (Use 2) Tj /F3 10 Tf 36 8 Td (\() Tj /F2 10 Tf 5 -8 Td (3 + 4) Tj"
    [lines] = read_pdf(make_pdf([operators], other_objects=[font]))
    assert "([unreadable: large symbol]" in "".join(lines)


def test_overline_that_starts_a_text_object_has_no_mark(read_pdf):
    operators = b"ET BT /F2 10 Tf 50 700 Td (Oil) Tj 90 0 Td (0.1) Tj ET 158 707.7 6 0.4 re f"
    pdf = make_pdf([operators + b" BT /F2 10 Tf 158 700 Td (6) Tj"])
    assert read_pdf(pdf) == [["Oil | 0.16\u0305"]]


def test_radical_and_fraction_enclose_each_other(read_pdf):
    texts = [("F2", 68, 700, "2"), ("F3", 74, 715, r"\326"), ("F2", 81, 707, "9")]
    pdf = make_formula_pdf([*texts, ("F2", 81, 693, "4")], "79.5 715 9 0.4 re 81 702.5 6 0.4")
    assert read_pdf(pdf) == [["2√(9/4)"]]
    texts = [("F2", 50, 700, "y ="), ("F3", 74, 717, r"\326"), ("F2", 79.5, 707, "b")]
    texts += [("F2", 85.5, 710, "2", 7), ("F2", 79, 693, "4")]
    pdf = make_formula_pdf(texts, "79.5 717 10.2 0.4 re 74 702.5 15.7 0.4")
    assert read_pdf(pdf) == [["y = (√(b^2))/(4)"]]


def test_repeating_decimal_keeps_its_overline(read_pdf):
    pdf = make_formula_pdf([("F2", 50, 700, "0.163 L")], "68 707.7 12 0.4")
    assert read_pdf(pdf) == [["0.16\u03053\u0305 L"]]


def test_underlined_words_are_no_numerator(read_pdf):
    texts = [("F2", 100, 706, "Dosage"), ("F2", 109, 694, "2 L")]
    assert read_pdf(make_formula_pdf(texts, "100 702.3 36 0.4")) == [["Dosage", "2 L"]]
    texts = [("F2", 100, 706.77, "Weight"), ("F2", 106, 693.14, "Area")]
    assert read_pdf(make_formula_pdf(texts, "100 702.3 36 0.4")) == [["(Weight)/(Area)"]]
    # A tall denominator is lower.
    texts = [("F2", 100, 706.77, "Weight"), ("F2", 106, 692.5, "Area")]
    assert read_pdf(make_formula_pdf(texts, "100 702.3 36 0.4")) == [["(Weight)/(Area)"]]


def test_displayed_fraction_is_one_value_and_a_sum_is_none(read_pdf):
    texts = [("F2", 50, 730, "Urea"), ("F2", 100, 707, "120"), ("F2", 103, 693, "46")]
    assert read_pdf(make_formula_pdf(texts, "100 702.5 18 0.4")) == [["Urea", "120/46"]]
    assert read_pdf(make_formula_pdf(texts, "100 705 18 0.4")) == [["Urea", "120", "46"]]


def test_exponent_that_may_be_the_only_reference_of_a_note_is_marked(read_pdf):
    note = "<p><sup>2</sup>Half in dry years"
    [lines] = read_pdf(f"<p>Use 10<sup>2</sup> kg{note}")
    assert lines[0] == "Use 10^2[unreadable: exponent or footnote] kg"
    [lines] = read_pdf(f"<p>Use 10<sup>2</sup> kg of lime<sup>2</sup>{note}")
    assert lines[0] == "Use 10^2 kg of lime[footnote 2]"
    [lines] = read_pdf(f"<p>Use 10<sup>2</sup> kg of lime<sup>1,2</sup>{note}")
    assert lines[0] == "Use 10^2 kg of lime^1,2"


def test_sections_side_by_side_keep_their_headings(read_pdf):
    prose = "Use {} kg of urea per hectare at sowing and never apply any more of it in one season."
    for bodies, texts in (
        ([prose.format(120), prose.format(20)],) * 2,
        (
            [format_table("Stage|N", f"Sowing|{dose}", style="") for dose in (120, 20)],
            [f"Stage | N Sowing | {dose}" for dose in (120, 20)],
        ),
    ):
        sections = (
            f"<div style=flex:1><b>{crop}</b><div>{body}</div></div>"
            for crop, body in zip(("Maize", "Beans"), bodies, strict=True)
        )
        [lines] = read_pdf(f"<div style='display:flex;gap:30px'>{''.join(sections)}</div>")
        assert " ".join(lines) == f"Maize {texts[0]} Beans {texts[1]}"


def test_cells_with_headings_stay_under_their_header(read_pdf):
    prose = "Use {} kg of urea per hectare at sowing and never apply any more of it in one season."
    cells = "".join(f"<td width=250><b>Urea</b><br>{prose.format(dose)}" for dose in (120, 20))
    assert read_pdf(f"<table cellpadding=6><tr><th>Maize<th>Beans<tr>{cells}</table>") == [
        ["Maize | Beans", f"Urea {prose.format(120)} | Urea {prose.format(20)}"]
    ]


@pytest.mark.parametrize("remark", ["Any time but", "Any time of the day but"])
@pytest.mark.parametrize(
    ("next_rows", "expected_last_row", "expected_first_row"),
    [
        (["||not in bloom"], *["Oil | 2 kg | {} not in bloom"] * 2),
        ([HEADER, "||not in bloom"], *["Oil | 2 kg | {} not in bloom"] * 2),
        (["||Not May"], "Oil | 2 kg | {} [rows unclear]", "| | Not May [rows unclear]"),
        (["Neem|4 L|Nursery"], "Oil | 2 kg | {}", "Neem | 4 L | Nursery"),
    ],
)
def test_next_page_has_the_header_and_the_whole_row(
    read_pdf, remark, next_rows, expected_last_row, expected_first_row
):
    html = format_table(HEADER, f"Oil|2 kg|{remark}") + format_table(*next_rows, "Soap|9 kg|Dusk")
    assert read_pdf(html) == [
        [HEADER, expected_last_row.format(remark)],
        [HEADER, expected_first_row.format(remark), "Soap | 9 kg | Dusk"],
    ]


@pytest.mark.parametrize(
    ("earlier_rows", "treatment", "mark"),
    [
        (["Tea|Rust|Oil", "|Scale|Soap"], "chlorpyrifos", " [rows unclear]"),
        (["Tea|Rust|Oil", "|Scale|Soap"], "Set traps", ""),
        ([], "chlorpyrifos", " [rows unclear]"),
        pytest.param(
            [],
            "Set traps",
            "",
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="journal/bugs/documents-exemptions-hide-changes.md",
            ),
        ),
    ],
)
def test_whole_row_with_an_empty_first_cell_is_not_joined(read_pdf, earlier_rows, treatment, mark):
    header = "Crop|Pest|Treatment"
    html = format_table(header, *earlier_rows, "Coffee|A mite|Lime and copper sulfate")
    pages = read_pdf(html + format_table(header, f"|Berry borer|{treatment}", "Tea|Mite|Oil"))
    assert pages[0][-1] == f"Coffee | A mite | Lime and copper sulfate{mark}"
    assert pages[1][1] == f"| Berry borer | {treatment}{mark}"


def test_row_that_is_split_between_paragraphs_is_marked(read_pdf):
    html = format_table(HEADER, "Tar|Soil only|Wear gloves") + format_table(
        "|Once|Toxic", "Oil|2|3"
    )
    assert "| Once | Toxic [rows unclear]" in read_pdf(html)[1]


def test_next_page_has_the_header_of_a_table_with_a_note(read_pdf):
    html = format_table(HEADER, "Oil|1|2|NOTE", "Tar|3|4", "Ash|5|6") + format_table(
        "Soap|7|8", "Lime|9|0"
    )
    borders = "<style>td {border:1px solid} table {border-collapse:collapse}</style>"
    html = html.replace(" border ", " ").replace(">NOTE", " style='border:0'>ask Ana")
    assert read_pdf(borders + html)[1][:2] == [f"{HEADER} |", "Soap | 7 | 8"]


def test_rows_in_lower_case_are_never_joined(read_pdf):
    first_page = format_table("Product|Pest", "neem oil|leaf rust")
    pages = read_pdf(first_page + format_table("lime|berry borer", "soap|aphids"))
    assert pages[0][-1] == "neem oil | leaf rust"
    assert "lime | berry borer" in pages[1]
    pages = read_pdf(first_page + format_table("|berry borer", "soap|aphids"))
    assert pages[0][-1] == "neem oil | leaf rust [rows unclear]"


def test_narrow_justified_prose_has_no_cells(read_pdf):
    prose = (
        "Use 2 L of water with chlorantraniliprole per hectare in intercropping recommendations. "
    )
    [lines] = read_pdf(f"<p style='width:190px;text-align:justify'>{prose * 5}")
    assert " ".join(lines) == (prose * 5).strip()


def test_centered_heading_reaches_each_of_its_columns(read_pdf):
    body = "<tr><td>Crop<td>Minimum dose<td>Max<td>Days<tr><td>Rice<td>120<td>140<td>7"
    for cells, expected in (
        ("<td><td colspan=2 align=center>N<td>Wait", "| N | N | Wait"),
        ("<td><td align=center>N<td><td>Wait", "| N | | Wait"),
    ):
        [lines] = read_pdf(f"<table cellpadding=6><tr>{cells}{body}</table>")
        assert lines[0] == expected


def test_red_first_and_last_rows_keep_their_color(read_pdf):
    rows = "<tr><td>Oil<td>Leaves<tr><td>Soap<td>Stems<tr style=color:red><td>Tar<td>Roots"
    first_row = "<table border cellspacing=0><tr style='{}'><td>Lead<td>Seeds"
    for style, expected in (("color:red", "[in red: Lead]"), ("background:pink", "Lead")):
        [lines] = read_pdf(first_row.format(style) + rows)
        assert [line.split(" | ")[0] for line in lines] == [
            expected,
            "Oil",
            "Soap",
            "[in red: Tar]",
        ]


def test_fraction_of_two_roots_is_marked(read_pdf):
    texts = [("F2", 50, 700, "y ="), ("F3", 74, 715, r"\326"), ("F2", 79.5, 707, "4")]
    texts += [("F3", 74, 700.5, r"\326"), ("F2", 79.5, 692.5, "9")]
    bars = "79.5 715 6 0.4 re 74 702.5 11.5 0.4 re 79.5 700.5 6 0.4"
    [lines] = read_pdf(make_formula_pdf(texts, bars))
    assert "√(9)[unreadable: fraction or underline]" in "".join(lines), lines
