"""Files that the chat page reads in the browser, and puts into the prompt."""

import json
import unicodedata

import pytest
from page_support import (
    assert_no_horizontal_overflow,
    click_button,
    complete_turn,
    fix_answer_text,
    open_page,
    wait_for_outcome,
)
from playwright.sync_api import expect

from document_files import SCANNED_PAGE, encrypt_pdf, make_docx, make_pdf, make_zip

pytestmark = pytest.mark.xdist_group("attachments")

CSV_TEXT = "parcela;maíz\nNorte;2,5"
RUN = "<w:r><w:t xml:space='preserve'>{}</w:t></w:r>".format
CELL = "<w:tc><w:p>{}</w:p></w:tc>".format
DOCX_BODY = (
    f"<w:p>{RUN('Apply ')}<w:del><w:r><w:delText>9</w:delText></w:r></w:del>"
    f"<w:ins>{RUN(10)}</w:ins>"
    "<w:r><w:rPr><w:vertAlign w:val='superscript'/></w:rPr><w:t>3</w:t></w:r>"
    f"<w:r><w:rPr><w:vanish/></w:rPr><w:t>hidden</w:t></w:r>{RUN(' spores')}</w:p>"
    f"<w:tbl><w:tr>{CELL(RUN('Maize'))}{CELL('')}{CELL(RUN('2 L'))}</w:tr></w:tbl>"
)


@pytest.fixture
def replica(page, page_station):
    open_page(page, page_station.replicas[0])
    expect(page.locator("#model")).to_contain_text("Model: ")
    fix_answer_text(page, "Noted")
    return page_station.replicas[0]


def attach_file(page, name, content):
    """Returns the file's item, once the page has read it."""
    page.locator("#files").set_input_files({"name": name, "mimeType": "", "buffer": content})
    item = page.locator("#attachments li").last
    expect(item).to_contain_text(name)
    expect(item).not_to_contain_text("Reading ")
    return item


def format_attachment(name, text):
    return f"[File: {name}]\n{text}\n[End of file: {name}]\n\n"


def test_each_format_gives_its_text(page, replica, tmp_path):
    exponent = b"(Use 10) Tj /F1 8 Tf 5 Ts (3) Tj /F1 12 Tf 0 Ts ( spores) Tj"
    table = b"(Maize) Tj 100 0 Td (2) Tj 100 0 Td (5) Tj -200 -14 Td (Rice) Tj 100 0 Td (3) Tj"
    pdf = make_pdf(["Roya del café\n2 L/ha", exponent, table])
    pdf_text = "[Page 1]\nRoya del café\n2 L/ha\n\n[Page 2]\nUse 10^3 spores\n\n"
    pdf_text += "[Page 3]\nMaize | 2 | 5\nRice | 3 |"
    spreadsheet_text = "sep=;\n" + CSV_TEXT + "\n;\n;\n"
    files = [
        ("<b>.pdf", pdf, pdf_text),
        ("restricted.pdf", encrypt_pdf(pdf, tmp_path, ""), pdf_text),
        ("plan.docx", make_docx(DOCX_BODY), "Apply 10^3 spores\nMaize |  | 2 L"),
        ("log.txt", b"\x1b[31mrust\x1b[0m\0" + b"x" * 60, "rust " + "x" * 60),
        ("plain.csv", CSV_TEXT.encode(), CSV_TEXT),
        ("excel.csv", spreadsheet_text.replace("\n", "\r\n").encode("utf-8-sig"), CSV_TEXT),
        ("ansi.csv", CSV_TEXT.encode("cp1252"), CSV_TEXT),
        ("leaders.txt", "maíz…………2,5".encode("cp1252"), "maíz…………2,5"),
        ("unicode.txt", CSV_TEXT.encode("utf-16"), CSV_TEXT),
        ("mac.txt", unicodedata.normalize("NFD", CSV_TEXT).replace("\n", "\r").encode(), CSV_TEXT),
    ]
    assert not page.evaluate("'pdfjsLib' in globalThis")
    for name, content, _ in files:
        expect(attach_file(page, name, content).locator("span")).to_have_text(name)
    expected = "".join(format_attachment(name, text) for name, _, text in files) + "Dose?"
    assert complete_turn(page, "Dose?")["messages"] == [{"role": "user", "content": expected}]
    expect(page.locator("#attachments li")).to_have_count(0)
    expect(page.locator(".question summary")).to_have_text([name for name, _, _ in files])
    assert_no_horizontal_overflow(page)


def test_unusable_file_gets_its_cause_and_blocks_the_question(page, replica, tmp_path):
    pdf, docx = make_pdf(["Rust"]), make_docx(DOCX_BODY)
    encrypted_docx = b"\xd0\xcf\x11\xe0" + "EncryptedPackage".encode("utf-16-le")
    files = [
        ("scan.pdf", make_pdf([SCANNED_PAGE] * 2), "If it is scanned"),
        ("locked.pdf", encrypt_pdf(pdf, tmp_path, "secret"), "is encrypted"),
        ("locked.docx", encrypted_docx, "is encrypted"),
        ("truncated.pdf", pdf[:100], "is damaged"),
        ("download.pdf", b"<html>Not found</html>", "is damaged"),
        ("truncated.docx", docx[:-30], "is damaged"),
        ("flipped.docx", docx[:90] + bytes([docx[90] ^ 1]) + docx[91:], "is damaged"),
        ("sheet.xlsx", make_zip({"xl/workbook.xml": "<a/>"}), "cannot be read"),
        ("photo.txt", b"\x89PNG\r\n\x1a\n\0\0", "cannot be read"),
        ("russian.txt", "пшеница".encode("cp1251"), "encoding is unknown"),
        ("mixed.txt", "≥ 5 kg".encode() + b" ma\xedz", "encoding is unknown"),
        ("empty.txt", b" \n", "has no text"),
        ("long.txt", b"a" * 7000, "has room for 6144"),
        ("longer.docx", make_docx(f"<w:p>{RUN('a' * 60_000_000)}</w:p>"), "too much text"),
    ]
    for name, content, message in files:
        expect(attach_file(page, name, content)).to_contain_text(message)
    (tmp_path / "huge.pdf").write_bytes(bytes(50_000_001))
    page.locator("#files").set_input_files(tmp_path / "huge.pdf")
    expect(page.locator("#attachments li").last).to_contain_text("larger than 50 MB")

    page.get_by_label("Your question").fill("Dose?")
    click_button(page, "Send")
    expect(page.locator("#attachments li").first).to_contain_text("Remove this file to send")
    expect(page.locator(".turn")).to_have_count(0)
    assert_no_horizontal_overflow(page)
    for _ in range(len(files) + 1):
        click_button(page, "Remove")
    assert complete_turn(page, "Dose?")["messages"][0]["content"] == "Dose?"


def test_attachment_stays_when_its_turn_is_dropped(page, replica):
    # Computing 8,000 tokens of history would be slow, so the test supplies that answer.
    choice = {"delta": {"content": "Noted"}, "finish_reason": "stop"}
    event = f"id: 1\ndata: {json.dumps({'choices': [choice]})}\n\n"
    page.route("**/v1/chat/completions", lambda route: route.fulfill(body=event), times=1)
    attach_file(page, "plots.csv", CSV_TEXT.encode())
    complete_turn(page, "a" * 8150)
    page.reload()
    fix_answer_text(page, "Hello")
    complete_turn(page, "Which plot?")
    expect(page.get_by_text("the oldest turn was dropped")).to_be_visible()
    with page.expect_download() as download:
        click_button(page, "Export")
    turns = json.loads(download.value.path().read_text())["turns"]
    assert turns[0]["attachments"] == [{"name": "plots.csv", "text": CSV_TEXT}]
    prompt = bytes(turns[1]["requests"][0]["request"]["prompt"]).decode()
    assert format_attachment("plots.csv", CSV_TEXT) + "Which plot?" in prompt
    assert "aaa" not in prompt


def test_pdf_is_attached_after_the_pages_coordinator_is_killed(page, launch_station, page_model):
    station = launch_station(model=page_model)
    open_page(page, station.replicas[0])
    expect(page.locator("#model")).to_contain_text("Model: ")
    station.kill_nodes([station.coordinators[0]])
    pdf = make_pdf(["Rust", SCANNED_PAGE, SCANNED_PAGE, "Blight", SCANNED_PAGE])
    expect(attach_file(page, "bulletin.pdf", pdf)).to_contain_text("readable text: pages 2-3, 5")
    fix_answer_text(page, "Noted")
    content = complete_turn(page, "Summary?")["messages"][0]["content"]
    assert "[Page 3]\n(no readable text)\n\n[Page 4]\nBlight" in content
    with page.expect_request("**/v1/chat/completions") as retry:
        click_button(page, "Retry")
    assert retry.value.post_data_json["messages"][0]["content"] == content
    wait_for_outcome(page)
