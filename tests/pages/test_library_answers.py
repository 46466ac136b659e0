"""An answer with passages keeps them while its coordinator fails and its document changes."""

from page_support import (
    ask_question,
    click_button,
    download_json,
    fix_answer_length,
    open_page,
    wait_for_outcome,
    wait_for_text,
)
from playwright.sync_api import expect

from audit_support import run_verify
from cooperative_support import run_cooperative_command
from health_support import SMALL_STATION
from library_support import list_pages, run_library_command
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command, start_station


def test_answer_outlives_its_coordinator_and_its_document(page, tiny_model, tmp_path):
    directory, path = tmp_path / "cooperative", tmp_path / "<i>rust.txt"
    run_command(get_binary_path(), "cooperative", "init", "--directory", directory)
    with start_station(tiny_model, directory / "stations/north", SMALL_STATION) as station:
        run_cooperative_command(directory, "cooperative", "sync")
        path.write_text("Rust: 9 L <img src=x>")
        assert run_library_command(directory, "add", path).returncode == 0
        wait_until(
            lambda: all(list_pages(replica, "rust") for replica in station.replicas),
            "every coordinator has the document",
        )
        open_page(page, station.replicas[0])
        expect(page.get_by_label("Search the library")).to_be_checked()
        fix_answer_length(page, 100)
        ask_question(page, "Rust?")
        wait_for_text(page)
        station.kill_nodes([station.coordinators[0]], with_store_members=True)
        path.write_text("\fRust: 2 L")
        assert run_library_command(directory, "add", path).returncode == 0
        wait_for_outcome(page)
        with page.expect_response("**/v1/chat/completions"):
            click_button(page, "Continue")
        wait_for_outcome(page)
        expect(page.locator(".passages summary")).to_have_text(["<i>rust.txt, page 1"])
        expect(page.get_by_role("button", name="Receipt")).to_be_visible()
        export = download_json(page, "Export")
        assert run_verify(export, tiny_model, tmp_path).returncode == 0
        for request in export["turns"][0]["requests"]:
            assert "9 L <img src=x>" in request["receipt"]["prompt"]

        wait_until(
            lambda: all(
                list_pages(replica, "rust") == [(path.name, 2)] for replica in station.replicas[1:]
            ),
            "the replacement is indexed",
        )
        click_button(page, "Retry")
        expect(page.locator(".passages summary")).to_have_text(["<i>rust.txt, page 2"])
