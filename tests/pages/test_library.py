"""The cooperative's library: its commands, its copies, and its passages in answers."""

import json
import subprocess

import pytest
from page_support import assert_no_horizontal_overflow, complete_turn, fix_answer_length
from playwright.sync_api import expect

from cooperative_support import (
    cut_power,
    restore_power,
    run_cooperative_command,
    start_cooperative,
)
from document_files import (
    SCANNED_PAGE,
    encrypt_pdf,
    make_docx,
    make_pdf,
    make_stamped_scan,
    make_zip,
)
from library_support import list_pages, run_library_command
from load_tool.api_client import ApiClient
from load_tool.checker import compute_reference_answers
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command, start_station

RUST_TEXT = "Coffee rust: spray <b>copper</b> at 2.5 kg/ha\nbefore the first rains."
EXPONENT_PAGE = b"(Use 10) Tj /F1 8 Tf 3 Ts (3) Tj /F1 12 Tf 0 Ts ( spores) Tj"


def count_cached_tokens(client, content):
    body = {"messages": [{"role": "user", "content": content}], "max_tokens": 1}
    usage = client.fetch_json("/v1/chat/completions", "POST", body)["usage"]
    return usage["prompt_tokens_details"]["cached_tokens"]


@pytest.fixture
def cooperative(tmp_path):
    run_command(get_binary_path(), "cooperative", "init", "--directory", tmp_path / "cooperative")
    return tmp_path / "cooperative"


def test_unusable_files_are_named_and_change_nothing(cooperative, tmp_path):
    pdf, docx = make_pdf([RUST_TEXT]), make_docx("<w:p><w:r><w:t>Rust</w:t></w:r></w:p>")
    files = {
        "scan.pdf": (make_pdf([SCANNED_PAGE]), "text recognition"),
        "locked.pdf": (encrypt_pdf(pdf, tmp_path, "secret"), "is encrypted"),
        "truncated.pdf": (pdf[:100], "is damaged"),
        "stamped.pdf": (make_pdf([make_stamped_scan("Scanned by ScanApp")]), "text recognition"),
        "download.pdf": (b"<html>Not found</html>", "is damaged"),
        "empty.docx": (make_docx(""), "has no text"),
        "truncated.docx": (docx[:-30], "is damaged"),
        "flipped.docx": (docx[:90] + bytes([docx[90] ^ 1]) + docx[91:], "is damaged"),
        "unclosed.docx": (make_docx("<w:p>"), "XML is invalid"),
        "nested.docx": (make_docx("<w:p a='/>'><!-- </w:p> -->" * 100_000), "200 levels"),
        "long.docx": (make_docx("a" * 50_000_000), "over 50000000 bytes"),
        "locked.docx": (b"\xd0\xcf\x11\xe0\0", "is encrypted"),
        "sheet.xlsx": (make_zip({"xl/workbook.xml": "<a/>"}), "save it as a PDF"),
        "ansi.txt": ("maíz".encode("cp1252"), "--encoding windows-1252"),
        "good.pdf": (pdf, None),
    }
    for name, (content, _) in files.items():
        (tmp_path / name).write_bytes(content)
    result = run_library_command(cooperative, "add", *(tmp_path / name for name in files))
    assert result.returncode == 1
    assert f"{len(files) - 1} of {len(files)} files cannot be read" in result.stderr
    for name, (_, message) in list(files.items())[:-1]:
        assert message in result.stderr.split(f"/{name}: ")[1].split("\n")[0]
    assert run_library_command(cooperative, "list").stdout.endswith("Revision 0\n")

    run_library_command(cooperative, "add", tmp_path / "ansi.txt", "--encoding", "windows-1252")
    assert "ansi.txt" in run_library_command(cooperative, "list").stdout
    assert "has no document" in run_library_command(cooperative, "remove", "other.txt").stderr


def test_library_reaches_every_coordinator_and_serves_through_failures(
    page, cooperative, tiny_model, tmp_path
):
    small_options = ("--coordinators", 1, "--devices", 1, "-k", 1, "-f", 0)
    with (
        start_station(tiny_model, cooperative / "stations/north", ()) as north,
        start_station(tiny_model, cooperative / "stations/south", small_options) as south,
    ):
        run_cooperative_command(cooperative, "cooperative", "sync")
        key, other_key = (
            run_cooperative_command(cooperative, "key", "create", name) for name in ("Ana", "Rui")
        )
        assert list_pages(north.replicas[0], "rust") == []
        (tmp_path / "old.txt").write_text("Rust needs no treatment.")
        assert "2 of 2" in run_library_command(cooperative, "add", tmp_path / "old.txt").stdout
        run_command("cp", "-a", cooperative / "library", tmp_path / "backup")

        cut_power(south)
        north.kill_nodes([north.coordinators[2]])
        (tmp_path / "guía.pdf").write_bytes(make_pdf([EXPONENT_PAGE, SCANNED_PAGE, RUST_TEXT]))
        output = run_library_command(cooperative, "add", tmp_path / "guía.pdf").stdout
        assert "Pages without readable text: 2." in output
        assert "Pending at south" in output
        # A directory from a backup first takes the stations' revision, and so keeps guía.pdf.
        (cooperative / "library").rename(tmp_path / "lost")
        (tmp_path / "backup").rename(cooperative / "library")
        assert run_library_command(cooperative, "remove", "old.txt").returncode == 0
        restore_power(south)
        north.start_node(north.coordinators[2])
        replicas = [*north.replicas, *south.replicas]
        wait_until(
            lambda: all(list_pages(replica, "rust") == [("guía.pdf", 3)] for replica in replicas),
            "every coordinator has the last revision",
        )

        ana, rui = (ApiClient(north.replicas[0].url, member) for member in (key, other_key))
        result = ana.fetch_json("/v1/library/search", "POST", {"query": "spore"})
        assert result["passages"] == [
            {"document": "guía.pdf", "page": 1, "text": "Use 10^3 spores"}
        ]
        prefix = ana.fetch_json("/v1/library/search", "POST", {"query": "rust"})["prompt_prefix"]
        private_text = "[guía.pdf, page 4]\n" + "My own plot has rust. " * 10 + "\n\nWhy?"
        assert count_cached_tokens(ana, prefix + private_text) == 0
        size = len(prefix.encode())
        # Whole blocks of 64 tokens are shared, and the chat template adds fewer than 32.
        assert size - 64 < count_cached_tokens(rui, prefix + private_text) < size + 32

        page.goto(f"{north.replicas[0].url}/#key={key}")
        expect(page.get_by_label("Search the library")).to_be_checked()
        expect(page.locator("#model")).to_contain_text("Model: ")
        north.kill_nodes([north.coordinators[0]])
        fix_answer_length(page, 8)
        question = 'How do I treat "rust" NEAR(*)?'
        assert complete_turn(page, question)["messages"][0]["content"] == prefix + question
        page.get_by_text("guía.pdf, page 3").click()
        expect(page.locator(".passages .question-text")).to_have_text(RUST_TEXT)
        assert_no_horizontal_overflow(page)
        page.get_by_label("Search the library").uncheck()
        messages = complete_turn(page, "And rust on wheat?")["messages"]
        assert [message["content"] for message in messages[::2]] == [
            prefix + question,
            "And rust on wheat?",
        ]

        ask = [
            get_binary_path(),
            "ask",
            "--json",
            "--max-tokens=8",
            "--directory",
            cooperative / "stations/north",
        ]
        result = subprocess.run([*ask, question], capture_output=True, text=True, check=True)
        assert "guía.pdf, page 3:\n  Coffee rust" in result.stderr
        record = json.loads(result.stdout)
        assert prefix + question in bytes(record["request"]["prompt"]).decode()
        assert compute_reference_answers(tiny_model, [record["request"]]) == [record["token_ids"]]
        record = json.loads(run_command(*ask, "--no-library", question))
        assert b"copper" not in bytes(record["request"]["prompt"])


def test_page_of_a_dark_station_uses_a_peer_for_passages_and_files(page, tiny_model, tmp_path):
    directory = tmp_path / "cooperative"
    with start_cooperative(tiny_model, directory, {"north": (), "south": ()}) as ((north, _), key):
        (tmp_path / "rust.txt").write_text(RUST_TEXT)
        assert run_library_command(directory, "add", tmp_path / "rust.txt").returncode == 0
        page.goto(f"{north.replicas[0].url}/#key={key}")
        expect(page.locator("#model")).to_contain_text("Model: ")
        cut_power(north)
        plots = {"name": "plots.pdf", "mimeType": "", "buffer": make_pdf(["North, 2 ha"])}
        page.locator("#files").set_input_files(plots)
        expect(page.locator("#attachments span")).to_have_text("plots.pdf")
        fix_answer_length(page, 8)
        content = complete_turn(page, "Rust?")["messages"][0]["content"]
        assert content.index(RUST_TEXT) < content.index("North, 2 ha") < content.index("Rust?")
        restore_power(north)
