"""The chat page with a coordinator that miscomputes."""

from page_support import (
    assert_no_horizontal_overflow,
    complete_turn,
    download_json,
    fix_answer_length,
    open_page,
)
from playwright.sync_api import expect

from audit_support import PROMPT_MISMATCH, run_verify, start_miscomputing
from health_support import SMALL_STATION


def test_failed_answer_is_shown_beside_the_right_one_with_its_receipt(
    page, launch_station, tiny_model, tmp_path
):
    station = launch_station(*SMALL_STATION)
    start_miscomputing(station, 0, "always")  # It gets the first request of an idle station.
    replica = station.replicas[1]
    open_page(page, replica)
    fix_answer_length(page, 200)
    # The page must not learn the result of the audit before its reload.
    page.route("**/v1/requests/*", lambda route: route.abort())
    complete_turn(page, "Never spray at noon")
    expect(page.locator(".audit")).to_have_text("Audit pending")
    wrong_answer = page.locator(".answer-text").inner_text()
    unaudited_export = download_json(page, "Export")

    page.unroute("**/v1/requests/*")
    page.reload()
    expect(page.locator(".audit")).to_have_text(
        "Corrected: the first answer failed its audit. Audit passed"
    )
    expect(page.locator(".failed-answers div")).to_have_text(wrong_answer)
    assert_no_horizontal_overflow(page)

    page.context.set_offline(True)
    receipt = download_json(page, "Receipt")
    assert receipt["text"] == page.locator(".answer-text").inner_text() != wrong_answer
    export = download_json(page, "Export")
    assert run_verify(receipt, tiny_model, tmp_path).returncode == 0
    assert run_verify(export, tiny_model, tmp_path).returncode == 0
    [request] = export["turns"][0]["requests"]
    for edit, cause in [
        ({"answer": wrong_answer}, "'answer' differs"),
        ({"question": "Goodbye"}, PROMPT_MISMATCH),
        ({"question": "spray at noon"}, PROMPT_MISMATCH),
        ({"question": "Never spray"}, PROMPT_MISMATCH),
        ({"requests": [request | {"token_ids": [1]}]}, "'token_ids' differs"),
        (unaudited_export["turns"][0], "has no receipt"),
    ]:
        result = run_verify(export | {"turns": [export["turns"][0] | edit]}, tiny_model, tmp_path)
        assert (result.returncode, cause in result.stdout) == (1, True)


def test_export_with_an_attachment_is_verified(page, launch_station, tiny_model, tmp_path):
    open_page(page, launch_station(*SMALL_STATION).replicas[0])
    fix_answer_length(page, 8)
    plots = {"name": "plots.csv", "mimeType": "", "buffer": b"North,2 ha"}
    page.locator("#files").set_input_files(plots)
    expect(page.locator("#attachments span")).to_have_text("plots.csv")
    complete_turn(page, "Area?")
    expect(page.get_by_role("button", name="Receipt")).to_be_visible()
    export = download_json(page, "Export")
    assert run_verify(export, tiny_model, tmp_path).returncode == 0
    for edit in [
        {"attachments": [{"name": "plots.csv", "text": "North,3 ha"}]},
        {"passages": [{"document": "a.pdf", "page": 1, "text": "2 ha"}]},
    ]:
        result = run_verify(export | {"turns": [export["turns"][0] | edit]}, tiny_model, tmp_path)
        assert (result.returncode, PROMPT_MISMATCH in result.stdout) == (1, True)
