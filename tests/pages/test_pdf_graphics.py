"""A PDF's lines, dots and partial borders keep the meaning that they give to its text."""

import pytest
from page_support import open_page

from document_files import make_pdf, make_pdf_stream
from document_readers import print_html, read_with_both

pytestmark = pytest.mark.xdist_group("pdf_graphics")

DOSES = [["Crop", "N", "P"], ["Maize", "120", "40"], ["Beans", "", "30"], ["Rice", "90", ""]]
DOSE_TEXT = "Crop | N | P\nMaize | 120 | 40\nBeans | | 30\nRice | 90 |"


def format_dose_table(get_sides):
    """`get_sides` returns the sides with a border for the indexes of a row and a column."""
    html = "<table style='border-collapse:collapse;line-height:1' cellpadding=1>"
    for row_index, row in enumerate(DOSES):
        html += "<tr>"
        for column_index, text in enumerate(row):
            sides = get_sides(row_index, column_index).split()
            style = "".join(f"border-{side}:1px solid;" for side in sides)
            html += f"<td width=90 style='{style}'>{text}"
    return html + "</table>"


def format_dot_row(*styles):
    dot = "display:inline-block;width:9px;height:9px;border-radius:50%"
    cells = "".join(f"<td width=60><i style='{dot};{style}'></i>" for style in styles)
    return f"<table border cellspacing=0><tr><td>Product<td>Oil<td>Lime<tr><td>Tin{cells}</table>"


def format_item_row(dose):
    return (
        "<table border cellspacing=0><tr><td>Crop<td width=200>Product<td>Dose"
        f"<tr valign=top><td>Rice<td>Urea<br>DAP<td>{dose}</table>"
    )


def format_sheet(*rows):
    """As a spreadsheet, it paints row by row. A cell that starts with "~" has no borders."""

    def format_cell(text):
        border = "" if text.startswith("~") else "border:1px solid"
        return f"<td width=90 style='{border}'>{text.removeprefix('~')}"

    body = "<tr>".join("".join(map(format_cell, row.split("|"))) for row in rows)
    return f"<table style='border-collapse:collapse;line-height:1'><tr>{body}</table>"


def make_bitmap_font_pdf(codes):
    """As pdfTeX, the font names each glyph by its code, and has no Unicode map."""
    font = (
        b"<< /Type /Font /Subtype /Type3 /FontBBox [0 0 500 700] /FontMatrix [.001 0 0 .001 0 0] "
        b"/FirstChar 0 /LastChar 255 /Widths [%s] /CharProcs << %s >> "
        b"/Encoding << /Differences [%s] >> >>"
    ) % (
        b"500 " * 256,
        b" ".join(b"/a%d 7 0 R" % code for code in set(codes)),
        b" ".join(b"%d /a%d" % (code, code) for code in sorted(set(codes))),
    )
    operators = b"(Frost at ) Tj /F3 12 Tf <%s> Tj /F1 12 Tf (3) Tj" % codes.hex().encode()
    return make_pdf([operators], other_objects=[font, make_pdf_stream(b"500 0 d0")])


ALL_SIDES = "top right bottom left"
HTML_CASES = {
    **{
        f"Dose: <s style='text-decoration-style:{style}'>8 L</s> 4 L": "Dose: [struck out: 8 L] 4 L"
        for style in ("dotted", "wavy")
    },
    "Dose: <u style='text-decoration-style:wavy'>8 L</u>": "Dose: 8 L",
    format_dot_row("background:green", "background:red"): (
        "Product | Oil | Lime\nTin | [in green: •] | [in red: •]"
    ),
    format_dot_row("background:black", "border:1px solid"): "Product | Oil | Lime\nTin | • | ◦",
    "Level <span style='background:red;border-radius:8px;padding:2px 8px'>12</span>": (
        "Level [shaded red: 12]"
    ),
    format_item_row("80"): "Crop | Product | Dose\nRice | Urea; DAP | 80",
    format_item_row("<br>80"): "Crop | Product | Dose\nRice | Urea; DAP | 80 [rows unclear]",
    format_item_row("80").replace("valign=top", "valign=bottom"): (
        "Crop | Product | Dose\nRice | Urea; DAP | 80"
    ),
    format_sheet("Oil|L|~|Salt|kg", "Neem|1|~|Urea|31", "Soy|2|~|Lime|9"): (
        "Oil | L\nNeem | 1\nSoy | 2\nSalt | kg\nUrea | 31\nLime | 9"
    ),
    format_sheet("Oil|L|~|Salt|kg", "Neem|1|~|Urea|31", "Soy|2|~|Lime|9", "Tar|3"): (
        "Oil | L\nNeem | 1\nSoy | 2\nTar | 3\nSalt | kg\nUrea | 31\nLime | 9"
    ),
    format_sheet("Plot|N|~|P|K", "East|1|~|2|3", "West|4|~|5|6"): (
        "Plot | N | P | K\nEast | 1 | 2 | 3\nWest | 4 | 5 | 6"
    ),
    format_sheet("Oil|L|~|Use|Day", "Neem|1|~|Yes|3", "Tar|2|~|No|9").replace(
        "width=90 style=''", "width=4"
    ): "Oil | L | Use | Day\nNeem | 1 | Yes | 3\nTar | 2 | No | 9",
    format_sheet("~|~Dose: L|~Wait: days", "Neem|2|3", "Soap|4|0"): (
        "| Dose: L | Wait: days\nNeem | 2 | 3\nSoap | 4 | 0"
    ),
    format_sheet("Crop|Product|Dose|Time", "|Urea<br>DAP|<br>80|<br>May").replace("=90", "=140"): (
        "Crop | Product | Dose | Time\n| Urea; DAP | 80 | May [rows unclear]"
    ),
    format_sheet("Crop|Oil|L", "Tea|Neem|1|~ask Ana", "Soy|2").replace(">Tea", " rowspan=2>Tea"): (
        "Crop | Oil | L |\nTea | Neem | 1 | ask Ana\nTea | Soy | 2 |"
    ),
    format_sheet("~Farm: Sol|~|~Day: 12", "Crop|Oil|L", "Tea|Neem|1"): (
        "Farm: Sol | Day: 12\nCrop | Oil | L\nTea | Neem | 1"
    ),
    format_dose_table(lambda row, column: ALL_SIDES if column else ""): DOSE_TEXT,
    format_dose_table(lambda row, column: ALL_SIDES if row else ""): DOSE_TEXT,
    format_dose_table(lambda row, column: ALL_SIDES if column or not row else "left"): DOSE_TEXT,
    format_dose_table(lambda row, column: "top bottom right" if column else "top bottom left"): (
        DOSE_TEXT
    ),
}


def test_graphics_keep_their_meaning(page, page_station, tmp_path):
    open_page(page, page_station.replicas[0])
    html = "".join(f"<div style='break-after:page'>{text}</div>" for text in HTML_CASES)
    contents = {
        "cases.pdf": print_html(page, html),
        "symbols.pdf": make_bitmap_font_pdf(b"="),  # The minus sign of TS1.
        "range.pdf": make_bitmap_font_pdf(b"2\x15"),
        "text.pdf": make_bitmap_font_pdf(b"t=\xbf"),
    }
    readings = read_with_both(page, tmp_path, contents)
    assert readings["cases.pdf"].pages == list(HTML_CASES.values())
    assert readings["symbols.pdf"].pages == ["Frost at [unreadable: characters]3"]
    assert readings["range.pdf"].pages == ["Frost at 2\N{EN DASH}3"]
    assert readings["text.pdf"].pages == ["Frost at t=£3"]
