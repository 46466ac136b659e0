"""A PDF's values arrive as its pages show them, or are marked, in the chat page and the library."""

import zlib

import pytest
from page_support import open_page

from document_files import IMAGE_OPERATORS, make_pdf, make_pdf_stream
from document_readers import print_html, read_with_both, read_with_page
from pdf_generator import (
    format_html,
    format_operators,
    generate_table,
    has_mark,
    list_unmarked_changes,
)

pytestmark = pytest.mark.xdist_group("pdf_text")

SEEDS = range(250)
MAX_MARKED_FRACTION = 0.02
HEADER = ["Crop", "N", "P", "K"]
INTRODUCTION = b"(The spray record of the cooperative for this season) Tj T* "
PROSE = "Spray the lower side of each leaf in dry weather and repeat it after heavy rain. "


def place_rows(rows, top=700, row_height=16):
    return " ".join(
        f"1 0 0 1 {50 + 90 * column_index} {top - row_height * row_index} Tm ({text}) Tj"
        for row_index, row in enumerate(rows)
        for column_index, text in enumerate(row)
    ).encode()


def make_touching_cells(*rows):
    """The second cell of each row ends where the third starts."""
    operators = [
        f"BT /F2 10 Tf {x} {700 - 14 * index} Td ({text}) Tj ET"
        for index, row in enumerate(rows)
        for x, text in zip((50, 150 - 6 * len(row[1]), 150), row, strict=True)
    ]
    return make_pdf([f"ET {' '.join(operators)} BT".encode()])


def make_annotated_pdf(label, *annotations, other_objects=()):
    entries = b"/Annots [%s]" % b" ".join(b"<< %s >>" % entry for entry in annotations)
    return make_pdf([b"(%s) Tj" % label], page_entries=entries, other_objects=other_objects)


def make_font_pdf(encoding):
    font = (
        b"<< /Type /Font /Subtype /Type0 /BaseFont /STSong-Light /Encoding /%s /DescendantFonts "
        b"[<< /Type /Font /Subtype /CIDFontType0 /BaseFont /STSong-Light /DW 500 /FontDescriptor "
        b"<< /FontName /STSong-Light /Flags 6 >> /CIDSystemInfo << /Registry (Adobe) "
        b"/Ordering (%s) /Supplement 0 >> >>] >>"
    ) % (encoding, b"Identity" if encoding == b"Identity-H" else b"GB1")
    text = "0.5 L".encode("utf-16-be").hex().encode()
    return make_pdf([b"(At most ) Tj /F3 12 Tf <%s> Tj" % text], other_objects=[font])


def make_changed_form_pdf():
    """A bit flip changes the dose in a compressed stream, which still decompresses."""
    content = zlib.compress(b"BT /F1 12 Tf 50 600 Td (Apply 2 kg) Tj ET", 0).replace(
        b"2 kg", b"3 kg"
    )
    form = make_pdf_stream(content, b"/Subtype /Form /BBox [0 0 612 792] /Filter /FlateDecode")
    resources = b"/XObject << /X 6 0 R >>"
    return make_pdf([b"(Copper) Tj ET /X Do BT"], resources=resources, other_objects=[form])


FIELD = b"/Subtype /Widget /Rect [110 746 200 762] /T (Text1) "
STALE_APPEARANCE = make_pdf_stream(
    b"BT /F 10 Tf 2 4 Td (5) Tj ET", b"/BBox [0 0 90 16] /Resources << /Font << /F 3 0 R >> >>"
)
# Each file's content, and the expected text of its pages.
OPERATOR_CASES = {
    "sparse": (
        make_pdf(
            [place_rows([["", "N", "P", "K"], ["Maize", 120, "", 40], ["Beans", "", 60, 30]])]
        ),
        ["| N | P | K\nMaize | 120 | | 40\nBeans | | 60 | 30"],
    ),
    "tall-rows": (
        make_pdf([place_rows([HEADER, ["Beans", "", 60, 30]], row_height=45)]),
        ["Crop | N | P | K\nBeans | | 60 | 30"],
    ),
    "second-page": (
        make_pdf([place_rows([HEADER, ["Rice", 1, 2, 3]], 90), place_rows([["Beans", "", 6, 3]])]),
        ["Crop | N | P | K\nRice | 1 | 2 | 3", "Crop | N | P | K\nBeans | | 6 | 3"],
    ),
    "shifted-second-page": (
        make_pdf(
            [
                place_rows([HEADER, ["Rice", 1, 2, 3]], 90),
                b"ET 1 0 0 1 45 0 cm BT " + place_rows([["Beans", "", 6, 3], ["Peas", "", 5, 2]]),
            ]
        ),
        [
            "Crop | N | P | K\nRice | 1 | 2 | 3",
            "Beans | 6 | 3 [columns unclear]\nPeas | 5 | 2 [columns unclear]",
        ],
    ),
    "touching-cells": (
        make_touching_cells(["Crop", "Plots", "kg"], ["Rice", "1", "200"]),
        ["Crop | Plots | kg\nRice | 1 | 200"],
    ),
    "accounts": (
        make_pdf(
            [
                b"ET "
                + b" ".join(
                    b"BT /F2 10 Tf %d %d Td (%s) Tj ET" % (50 + 63 * column_index, top, text)
                    for top, row in (
                        (700, (b"Member", b"Credit", b"Debt")),
                        (686, (b"Ana", b" $   12.5 ", b" $    7.0 ")),
                    )
                    for column_index, text in enumerate(row)
                )
                + b" BT"
            ]
        ),
        ["Member | Credit | Debt\nAna | $ 12.5 | $ 7.0"],
    ),
    "cropped": (
        make_pdf([b"(5 L) Tj 0 -450 Td (2 L) Tj"], page_entries=b"/CropBox [0 0 612 500]"),
        ["2 L"],
    ),
    "hidden-layer": (
        make_pdf(
            [b"/OC /Former BDC (5 L) Tj EMC T* (2 L) Tj"],
            resources=b"/Properties << /Former 6 0 R >>",
            catalog_entries=b"/OCProperties << /OCGs [6 0 R] /D << /OFF [6 0 R] >> >>",
            other_objects=[b"<< /Type /OCG /Name (Former) >>"],
        ),
        ["2 L"],
    ),
    "covered": (
        make_pdf([b"(Use 5 L) Tj ET 1 g 73 745 9 16 re f 0 g BT /F1 12 Tf 74.7 750 Td (2) Tj"]),
        ["Use 2 L"],
    ),
    "invisible": (make_pdf([b"(2 L) Tj T* 3 Tr (5 L) Tj T* 0 Tr 1 g (7 L) Tj"]), ["2 L"]),
    "thick-line": (
        make_pdf([b"ET 16 w 40 754 m 200 754 l S 1 g BT 50 750 Td (2 L) Tj"]),
        ["2 L"],
    ),
    "leaders": (
        make_pdf([place_rows([HEADER, ["Rice ......", 1, 200, ""], ["Oats ......", "", "", 3]])]),
        ["Crop | N | P | K\nRice ...... | 1 | 200 |\nOats ...... | | | 3"],
    ),
    "recognized-scan": (
        make_pdf([b"ET %s BT 3 Tr 60 700 Td %s" % (IMAGE_OPERATORS, INTRODUCTION)]),
        ["The spray record of the cooperative for this season"],
    ),
    "overprinted": (make_pdf([b"(120 kg) Tj 0.3 0 Td (120 kg) Tj"]), ["120 kg"]),
    "spaced-out": (make_pdf([b"3 Tc (120 kg) Tj"]), ["120 kg"]),
    "cut-off": (
        make_pdf([b"ET 0 0 70 792 re W n BT 50 750 Td (1200) Tj"]),
        ["120[unreadable: cut-off text]"],
    ),
    "picture": (
        make_pdf([INTRODUCTION + b"ET " + IMAGE_OPERATORS.replace(b"700", b"200") + b" BT"]),
        ["The spray record of the cooperative for this season\n[unreadable: picture]"],
    ),
    "choice-field": (
        make_annotated_pdf(b"Days:", FIELD + b"/FT /Ch /Ff 131072 /V (2) /Opt [[(2) (14)]]"),
        ["Days: | 14"],
    ),
    "radio-buttons": (
        make_annotated_pdf(
            b"Treated:",
            FIELD
            + b"/FT /Btn /Ff 32768 /Parent << /V /Yes >> /AS /Yes /AP << /N << /Yes 6 0 R >> >>",
            other_objects=[STALE_APPEARANCE],
        ),
        ["Treated: | ☑"],
    ),
    "stale-field": (
        make_annotated_pdf(
            b"Dose:", FIELD + b"/FT /Tx /V (2) /AP << /N 6 0 R >>", other_objects=[STALE_APPEARANCE]
        ),
        ["Dose: | 2 [unreadable: form field with two values]"],
    ),
    "typed-text": (
        make_annotated_pdf(b"Dose:", b"/Subtype /FreeText /Rect [110 746 200 762] /Contents (1.5)"),
        ["Dose: | 1.5"],
    ),
    "strike-annotation": (
        make_annotated_pdf(
            b"Use 5 L",
            b"/Subtype /StrikeOut /Rect [74 746 82 762] /Contents (Now 2) "
            b"/QuadPoints [74 762 82 762 74 746 82 746]",
        ),
        ["Use [struck out: 5] L\n[comment: Now 2]"],
    ),
    "dingbat": (
        make_pdf(
            [b"(Maize ) Tj /F3 12 Tf (3) Tj"],
            other_objects=[b"<< /Type /Font /Subtype /Type1 /BaseFont /ZapfDingbats >>"],
        ),
        ["Maize ✓"],
    ),
    "unicode-cmap": (make_font_pdf(b"UniGB-UCS2-H"), ["At most 0.5 L"]),
    "other-cmap": (make_font_pdf(b"GBK-EUC-H"), ["At most [unreadable: characters]"]),
    "unmapped-font": (make_font_pdf(b"Identity-H"), ["At most [unreadable: characters]"]),
    "zeroed-sector": (
        make_pdf([b"(Apply 2 kg) Tj " + bytes(512)]),
        ["Apply 2 kg\n[unreadable: damaged part of the page]"],
    ),
    "wrong-checksum": (make_changed_form_pdf(), ["Copper\n[unreadable: damaged part of the page]"]),
}
# Each page's HTML, which Chromium prints, and its expected text.
HTML_CASES = {
    "<p>14<sup>1</sup> days<p><sup>1</sup>200 L": "14[footnote 1] days\n[footnote 1] 200 L",
    "<sup>2</sup>200 L": "^(2)200 L",
    "10<sup>\u20136</sup> M, 10<sup>(\u22123)</sup>": "10^\u20136 M, 10^(\u22123)",
    "5 m<sup>2</sup>": "5 m^2",
    "Wheat <span dir=rtl>קמח מלא</span>, 12 kg": "Wheat קמח מלא, 12 kg",
    "P<sub>2</sub>O<sub>5</sub>, LD<sub>50</sub>300": "P2O5, LD_(50)300",
    "1<sup>1</sup>/<sub>2</sub> cups on the 21<sup>st</sup>": "1 1/2 cups on the 21st",
    "Use <s>5 L</s> <u>2 L</u> and <b>1</b>20 kg": "Use [struck out: 5 L] 2 L and 120 kg",
    "<p style='letter-spacing:3pt'>Use 120 kg": "Use 120 kg",
    "<ul><li>4 °C</ul><ol><li>20 minutes</ol>": "• 4 °C\n1. 20 minutes",
    "<table><tr><th>Crop<th>N<th>P<th>K<tr><td>Maize<td>120<td>50<td>40</table>": (
        "Crop | N | P | K\nMaize | 120 | 50 | 40"
    ),
    "<table border><tr><td>Crop<td colspan=2>Dose<tr><td>Rice<td>1<td rowspan=2>21"
    "<tr><td>Oats<td></table>": "Crop | Dose | Dose\nRice | 1 | 21\nOats | | 21",
    "<table border cellspacing=0><tr><td>Alpha<td>Maize<td rowspan=2>0.8<td rowspan=2>21"
    "<tr><td>Beta<td>Rice</table>": "Alpha | Maize | 0.8 | 21\nBeta | Rice | 0.8 | 21",
    "<table border style='word-break:break-all'><tr><td>Rice<td width=21>120<tr><td>Oats<td>1"
    "</table>": "Rice | 12 [unreadable: number that may continue in the next line] 0\nOats | 1",
    "20 <u>+</u> 5 g": "20 ± 5 g",
    "2 L<p style='zoom:0.1'>20 L": "2 L\n20 L[unreadable: tiny text]",
    "<p>Soil test of the northern plot, in March<p style='margin-top:200px'>Zinc "
    "<span style='display:inline-block;width:90px;height:12px;background:red'></span>": (
        "Soil test of the northern plot, in March\nZinc [unreadable: picture]"
    ),
    "<div style='border:1px solid;border-radius:8px;padding:8px;background:#eef'>7 L</div>": "7 L",
    "<h2 style=color:green>Doses</h2>Banned: <font color=red>old oil</font>, 1<mark>20</mark> g "
    "of <a href=http://localhost/>soap</a><ul><li>Lime<li style=color:red>Tar</ul>": (
        "Doses\nBanned: [in red: old oil], [shaded yellow: 120] g of soap\n• Lime\n• [in red: Tar]"
    ),
    "<table border cellspacing=0><tr><td>Crop<td>May<td>June<tr><td>Rice<td bgcolor=green><td>"
    "<tr><td>Oats<td style=color:red>2<td bgcolor=orange>3</table>": (
        "Crop | May | June\nRice | [shaded green] |\nOats | [in red: 2] | [shaded orange: 3]"
    ),
    "<table cellpadding=6 cellspacing=0><tr bgcolor=navy style=color:white><td>Crop<td>N"
    "<tr bgcolor=#ddf><td>Rice<td>1<tr><td>Oats<td>2<tr bgcolor=#ddf><td>Rye<td>3"
    "<tr bgcolor=pink><td>Teff<td>4</table>": (
        "Crop | N\nRice | 1\nOats | 2\nRye | 3\n[shaded light red: Teff] | [shaded light red: 4]"
    ),
}


@pytest.fixture
def chat_page(page, page_station):
    open_page(page, page_station.replicas[0])
    return page


def test_each_construct_arrives_or_is_marked(chat_page, tmp_path):
    contents = {f"{name}.pdf": content for name, (content, _) in OPERATOR_CASES.items()}
    readings = read_with_both(chat_page, tmp_path, contents)
    pages_by_name = {name: readings[f"{name}.pdf"].pages for name in OPERATOR_CASES}
    assert pages_by_name == {name: pages for name, (_, pages) in OPERATOR_CASES.items()}
    for reading in readings.values():
        assert bool(reading.notices) == has_mark("".join(reading.pages))
    assert readings["shifted-second-page.pdf"].notices == ["[columns unclear] on page 2"]


def test_printed_pages_arrive_whole(chat_page, tmp_path):
    html = "".join(f"<div style='break-after:page'>{text}</div>" for text in HTML_CASES)
    columns = f"<div style='columns:2;text-align:justify'>{PROSE * 24}</div>"
    contents = {
        "cases.pdf": print_html(chat_page, html),
        "prose.pdf": print_html(chat_page, columns),
    }
    readings = read_with_both(chat_page, tmp_path, contents)
    assert readings["cases.pdf"].pages == list(HTML_CASES.values())
    assert readings["prose.pdf"].pages[0].split() == PROSE.split() * 24
    assert readings["prose.pdf"].notices == []


def test_next_page_repeats_only_the_headings_that_still_apply(chat_page):
    def format_table(rows):
        lines = (
            "<tr>" + "".join(f"<td width=120>{text}" for text in row.split(",")) for row in rows
        )
        return f"<table border cellspacing=0 style='break-after:page'>{''.join(lines)}</table>"

    header = "Product,kg/ha,Days"
    for first_rows, second_row, expected in (
        ([header, "Coffee,,", "Oil,1,7", "Maize,,", "Soap,2,7"], "Lime,3,7", [header, "Maize,,"]),
        ([header, "Oil,1,7", "Product,g/ha,Days", "Soap,2,7"], "Lime,3,7", ["Product,g/ha,Days"]),
        ([header, "Oil,1,7"], "Bag,25 kg,50 kg", []),
    ):
        html = format_table(first_rows) + format_table([second_row, "Urea,4,9"])
        text = read_with_page(chat_page, "a.pdf", print_html(chat_page, html)).pages[1]
        rows = [",".join(map(str.strip, line.split("|"))) for line in text.splitlines()]
        assert rows == [*expected, second_row, "Urea,4,9"]


def test_rows_that_a_merged_cell_joins_are_marked(chat_page):
    html = (
        "<table rules=rows cellpadding=6><tr><td>Crop<td>Pest<td>Dose<td>Days"
        "<tr><td rowspan=3>Coffee<td>Rust<td>1.5<td rowspan=3>21"
        "<tr><td>Borer<td>2.0<tr><td>Miner<td>0.8</table>"
    )
    assert has_mark(read_with_page(chat_page, "a.pdf", print_html(chat_page, html)).pages[0])


def test_merged_cell_without_borders_is_marked(chat_page):
    header = "<table cellpadding=9 style='break-after:page'><tr><td>Crop<td>Bud<td>Flower<td>Fruit"
    bodies = [
        "<tr><td>Oil<td>1<td>2<td>3<tr><td>Soap<td colspan=3 align=center>No",
        "<tr><td>Oil<td>1<td>2<td rowspan=2>21<tr><td>Soap<td>3<td>4",
        "<tr><td rowspan=2>Oil<td>1<td>2<td rowspan=2>21<tr><td>3<td>4",
        "<tr><td rowspan=3>Oil<td>1<td>2<td rowspan=3>21<tr><td>3<td>4<tr><td>5<td>6",
    ]
    html = "".join(f"{header}{body}<tr><td>Lime<td>7<td>8<td>9</table>" for body in bodies)
    pages = read_with_page(chat_page, "a.pdf", print_html(chat_page, html)).pages
    assert [has_mark(text) for text in pages] == [True] * len(bodies), pages


def test_text_box_interrupts_no_sentence(chat_page):
    note = "40 ml is the most for a knapsack of 15 L"
    for style in ("float:right", "float:left", "float:right;border:1px solid;font-size:13px"):
        html = (
            f"<p>{PROSE * 2}<span style='{style};width:120px;margin:4px'>{note}</span>{PROSE * 6}"
        )
        [text] = read_with_page(chat_page, "a.pdf", print_html(chat_page, html)).pages
        before, box, after = " ".join(text.split()).partition(f"[text box: {note}]")
        assert box and before.endswith(". "), text
        assert (before + after).split() == PROSE.split() * 8


def test_start_of_a_justified_line_is_no_text_box(chat_page):
    """A wide space sets the first words of the second line apart from the others."""
    parts = [
        (110, 700, "Spray the lower side of each leaf with a total"),
        (50, 688, "of 2 L"),
        (130, 688, "for each of the trees and repeat"),
        (50, 676, "it after any heavy rain in the wet season"),
    ]
    operators = [f"1 0 0 1 {x} {y} Tm ({text}) Tj" for x, y, text in parts]
    content = make_pdf([f"/F2 10 Tf {' '.join(operators)}".encode()])
    [text] = read_with_page(chat_page, "a.pdf", content).pages
    assert "text box" not in text and text.index("2 L") < text.index("trees"), text


def test_tight_columns_without_space_glyphs_stay_apart(chat_page):
    """As in TeX, positions separate the words, and the gutter is as wide as two spaces."""
    columns = [["use 2 kg on the", "old and wet soil"], ["use 5 kg on all", "the new fields"]]
    operators = [
        f"1 0 0 1 {50 + 106 * index} {700 - 12 * line_index} Tm "
        f"[({line.ljust(16, 'x').replace(' ', ') -600 (')})] TJ"
        for index, lines in enumerate(columns)
        for line_index, line in enumerate(lines)
    ]
    content = make_pdf([f"/F2 10 Tf {' '.join(operators)}".encode()])
    [text] = read_with_page(chat_page, "a.pdf", content).pages
    assert text.replace("x", "") == " | ".join(map(" ".join, columns))


def test_values_after_a_word_keep_their_header_and_columns(chat_page):
    header = ["Item", "Retail", "Bulk", "Member"]
    for price in ("KSh 100", "R$ 1,50", "max. 2 L"):
        pages = [[header, ["Seed", *[price] * 3]], [["Urea", price, "", price]] * 2]
        content = make_pdf([place_rows(pages[0], 90), place_rows(pages[1])])
        text = read_with_page(chat_page, "a.pdf", content).pages[1]
        assert text.splitlines() == [" | ".join(header), *[f"Urea | {price} | | {price}"] * 2]


def test_generated_tables_have_no_unmarked_change(chat_page, tmp_path):
    tables = [generate_table(seed) for seed in SEEDS]
    contents = {
        "operators.pdf": make_pdf(list(map(format_operators, tables, SEEDS))),
        "printed.pdf": print_html(chat_page, "".join(map(format_html, tables))),
    }
    for name, reading in read_with_both(chat_page, tmp_path, contents).items():
        for seed, table, text in zip(SEEDS, tables, reading.pages, strict=True):
            assert list_unmarked_changes(table, text) == [], (name, seed, text)
        assert sum(map(has_mark, reading.pages)) <= MAX_MARKED_FRACTION * len(tables)


def test_touching_cells_without_other_evidence_are_marked(chat_page):
    [text] = read_with_page(chat_page, "a.pdf", make_touching_cells(["Rice", "1", "200"])).pages
    assert text == "Rice | 1[unreadable: digits that may be in two cells]200"
