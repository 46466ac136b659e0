"""The chat page and `codedlm library add` must read the same values from a file."""

import subprocess

from page_support import complete_turn, download_json, fix_answer_length, open_page
from playwright.sync_api import expect

from audit_support import PROMPT_MISMATCH, run_verify
from cooperative_support import run_cooperative_command
from document_files import make_docx, make_pdf, make_stamped_scan
from docx_markup import make_package, make_paragraph, make_run
from health_support import SMALL_STATION
from library_support import run_library_command
from load_tool.station import get_binary_path, run_command, start_station

RAISED = "<w:position w:val='8'/>"  # LibreOffice writes an exponent from a web page like this.
SUPERSCRIPT = "<w:vertAlign w:val='superscript'/>"
SYMBOL_FONT = "<w:rFonts w:ascii='Symbol' w:hAnsi='Symbol'/>"


def make_row(texts, row_properties="", first_cell_properties=""):
    cells = [
        f"<w:tc><w:tcPr>{first_cell_properties * (index == 0)}</w:tcPr>"
        f"{make_paragraph(make_run(text))}</w:tc>"
        for index, text in enumerate(texts)
    ]
    return f"<w:tr><w:trPr>{row_properties}</w:trPr>{''.join(cells)}</w:tr>"


def make_pdf_table(rows):
    """Each row maps horizontal positions to texts."""
    return " ".join(
        f"1 0 0 1 {left} {700 - 16 * index} Tm ({text}) Tj"
        for index, row in enumerate(rows)
        for left, text in row.items()
    ).encode()


DOCX_LINES = {
    "10^9 spores": make_paragraph("10", make_run(9, RAISED), " ", "spores"),
    "10^-12 M": make_paragraph("10", *(make_run(text, SUPERSCRIPT) for text in "-12"), " M"),
    "120 kg": make_paragraph("1", make_run(20, "<w:position w:val='1'/>"), " kg"),
    "[struck out: 15]2 L": make_paragraph(*(make_run(text, "<w:strike/>") for text in "15"), "2 L"),
    "3 L": make_paragraph(make_run(3, "<w:strike w:val='0'/>"), " L"),
    "50 µg ±2": make_paragraph(
        "50 ", make_run("m", SYMBOL_FONT), "g ", make_run("\uf0b12", SYMBOL_FONT)
    ),
    "5 µL": make_paragraph("5 ", "<w:r><w:sym w:font='Symbol' w:char='F06D'/></w:r>", "L"),
    "pH <b> & é": make_paragraph("pH &lt;b&gt; &amp; &#233;"),
    "Wait 7": make_paragraph(
        "Wait ", f"<w:del>{make_run(1)}</w:del>", make_run(2, "<w:vanish/>"), "7"
    ),
    "Crop | N | K\nRice | Rice | 3\n| 1 | 2": "<w:tbl>"
    + make_row(["Crop", "N", "K"])
    + make_row(["Rice", "3"], first_cell_properties="<w:gridSpan w:val='2'/>")
    + make_row(["Oats", "9", "9"], "<w:del/>")
    + make_row(["1", "2"], "<w:gridBefore w:val='1'/>")
    + "</w:tbl>",
}
NOTE_BODY = make_paragraph("21", "<w:r><w:footnoteReference w:id='2'/></w:r>", " days") + (
    "<w:sectPr><w:titlePg/><w:headerReference w:type='first' r:id='header1'/>"
    "<w:headerReference w:type='default' r:id='header2'/></w:sectPr>"
)
NOTE_PARTS = {
    "footnotes": f"<w:footnote w:id='2'>{make_paragraph('Before harvest')}</w:footnote>",
    "header1": make_paragraph("Bulletin"),
    "header2": make_paragraph("Bulletin"),
}
PDF_TABLE = [
    {150: "Nitrogen", 250: "Lime", 350: "Potash"},
    {50: "Rice", 150: "1", 250: "200", 350: "3"},
    {50: "Maize", 150: "120", 350: "40"},
    {50: "Beans", 215: "60"},
]
TEXTS_BY_FILE = {
    "plots.csv": ("plot;maíz\r\nNorte;2,5\r\n".encode("utf-16"), "plot;maíz\nNorte;2,5"),
    "doses.docx": (make_docx("".join(DOCX_LINES.values())), "\n".join(DOCX_LINES)),
    "notes.docx": (
        make_package(NOTE_BODY, **NOTE_PARTS),
        "Bulletin\n21[footnote 1] days\n[footnote 1] Before harvest",
    ),
    "table.pdf": (
        make_pdf([make_pdf_table(PDF_TABLE), make_stamped_scan("Scanned by ScanApp")]),
        "| Nitrogen | Lime | Potash\nRice | 1 | 200 | 3\nMaize | 120 |  | 40\n"
        "Beans | 60 [columns unclear]",
    ),
}


def test_page_and_library_read_the_same_values(page, tiny_model, tmp_path):
    directory = tmp_path / "cooperative"
    run_command(get_binary_path(), "cooperative", "init", "--directory", directory)
    with start_station(tiny_model, directory / "stations/north", SMALL_STATION) as station:
        run_cooperative_command(directory, "cooperative", "sync")
        paths = [tmp_path / name for name in TEXTS_BY_FILE]
        for path in paths:
            path.write_bytes(TEXTS_BY_FILE[path.name][0])
        output = run_library_command(directory, "add", *paths).stdout
        assert "Added doses.docx: no page numbers" in output
        assert "Added table.pdf: 2 pages. Pages without readable text: 2." in output
        for name, (_, text) in TEXTS_BY_FILE.items():
            query = {"query": name.split(".")[0]}
            [passage] = station.replicas[0].fetch_json("/v1/library/search", "POST", query)[
                "passages"
            ]
            assert passage["text"] == text.replace("  ", " ")
            assert passage["page"] == (1 if name == "table.pdf" else None)
        ask = [get_binary_path(), "ask", "--max-tokens=1", "--directory", station.directory, "days"]
        result = subprocess.run(ask, capture_output=True, check=True)
        assert b"notes.docx:\n  Bulletin" in result.stdout + result.stderr

        open_page(page, station.replicas[0])
        expect(page.get_by_label("Search the library")).to_be_checked()
        page.locator("#files").set_input_files(paths)
        expect(page.locator("#attachments li")).to_have_count(len(paths))
        expect(page.locator("#attachments")).not_to_contain_text("Reading ")
        fix_answer_length(page, 8)
        content = complete_turn(page, "How many days?")["messages"][0]["content"]
        assert "\n\n[notes.docx]\nBulletin\n" in content
        expect(page.locator(".passages summary")).to_have_text(["notes.docx"])
        expect(page.get_by_role("button", name="Receipt")).to_be_visible()
        export = download_json(page, "Export")
    [turn] = export["turns"]
    for attachment in turn["attachments"]:
        lines = [line.strip() for line in attachment["text"].split("\n") if line]
        assert TEXTS_BY_FILE[attachment["name"]][1] in "\n".join(lines)
    assert run_verify(export, tiny_model, tmp_path).returncode == 0
    result = run_verify(export | {"turns": [turn | {"passages": []}]}, tiny_model, tmp_path)
    assert (result.returncode, PROMPT_MISMATCH in result.stdout) == (1, True)
