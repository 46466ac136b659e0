"""The chat page's stored conversations, their export, and histories that exceed the context."""

import json

import pytest
from page_support import (
    ask_question,
    assert_no_horizontal_overflow,
    click_button,
    complete_turn,
    fill_storage,
    fix_answer_length,
    fix_answer_text,
    make_answer_bias,
    open_page,
    wait_for_outcome,
    wait_for_text,
)
from playwright.sync_api import expect

from load_tool.checker import compute_reference_answers
from load_tool.processes import wait_until

pytestmark = pytest.mark.xdist_group("conversations")


@pytest.fixture
def replica(page, page_station):
    open_page(page, page_station.replicas[0])
    return page_station.replicas[0]


def export_turns(page):
    with page.expect_download() as download:
        click_button(page, "Export")
    return json.loads(download.value.path().read_text())["turns"]


def list_contents(body):
    return [message["content"] for message in body["messages"]]


def test_conversations_are_separate_and_deleting_one_cancels_its_answer(page, replica):
    fix_answer_text(page, "In April")
    complete_turn(page, "Barley?")
    click_button(page, "New chat")
    fix_answer_length(page, 7000)
    long_title = "<b>Wheat</b>" * 20
    submission = ask_question(page, long_title)
    assert list_contents(submission.request.post_data_json) == [long_title]
    wait_for_text(page)

    click_button(page, "Chats")
    expect(page.locator("#chat-list .title")).to_have_text([long_title[:80], "Barley?"])
    expect(page.get_by_role("button", name="Delete").first).to_be_in_viewport(ratio=1)
    click_button(page, "Barley?")
    page.reload()
    fix_answer_text(page, "3 cm")
    assert list_contents(complete_turn(page, "Depth?")) == ["Barley?", "In April", "Depth?"]
    assert_no_horizontal_overflow(page)

    page.on("dialog", lambda dialog: dialog.accept())
    click_button(page, "Chats")
    click_button(page, "Delete")
    path = "/v1/requests/" + submission.headers["x-request-id"]

    def is_cancelled():
        page.wait_for_timeout(10)  # Playwright forwards the page's requests only during its calls.
        return replica.fetch_json(path)["state"] == "cancelled"

    wait_until(is_cancelled, "the deleted conversation's request is cancelled")
    page.reload()
    click_button(page, "Chats")
    expect(page.locator("#chat-list .title")).to_have_text(["Barley?"])


def test_two_tabs_keep_each_others_turns(page, replica):
    fix_answer_text(page, "one")
    complete_turn(page, "first")
    other_page = page.context.new_page()
    other_page.goto(replica.url)
    for tab, question, answer in [(other_page, "second", "two"), (page, "third", "three")]:
        fix_answer_text(page, answer)
        fix_answer_text(other_page, answer)
        complete_turn(tab, question)
        for shown_tab in (page, other_page):
            expect(shown_tab.locator(".answer-text").last).to_have_text(answer)
    page.reload()
    expect(page.locator(".answer-text")).to_have_text(["one", "two", "three"])


def open_blocked_tab(page, replica):
    """Returns a second tab, once `page` shows a dialog in the middle of an answer."""
    dialogs = []
    page.on("dialog", lambda dialog: dialogs.append(dialog))
    fix_answer_length(page, 200)
    ask_question(page, "first")
    wait_for_text(page)
    other_page = page.context.new_page()
    page.evaluate("setTimeout(() => document.getElementById('sign-out').click())")
    wait_until(lambda: other_page.evaluate("true") and dialogs, "the dialog is shown")
    open_page(other_page, replica)
    wait_for_outcome(other_page)
    return other_page, dialogs[0]


def test_blocked_tab_overwrites_no_later_turn(page, replica):
    other_page, dialog = open_blocked_tab(page, replica)
    fix_answer_length(other_page, 4)
    complete_turn(other_page, "second")
    other_page.close()
    dialog.dismiss()
    questions = page.locator(".question > .question-text")
    expect(questions).to_have_text(["first", "second"])
    page.reload()
    expect(questions).to_have_text(["first", "second"])


def test_blocked_tab_restores_no_deleted_chat(page, replica):
    other_page, dialog = open_blocked_tab(page, replica)
    other_page.on("dialog", lambda confirmation: confirmation.accept())
    for name in ("Chats", "Delete"):
        click_button(other_page, name)
    expect(other_page.locator("#no-chats")).to_be_visible()
    other_page.close()
    dialog.dismiss()
    expect(page.locator("#welcome")).to_be_visible()
    assert "first" not in page.evaluate("JSON.stringify(localStorage)")


def test_sign_out_deletes_the_receipts(page, replica):
    fix_answer_length(page, 4)
    request_id = ask_question(page, "private").headers["x-request-id"]
    expect(page.get_by_role("button", name="Receipt")).to_be_visible()
    load_receipt = """async (id) => {
        const url = new URL("receipt_store.js", document.querySelector("script[type=module]").src);
        return (await import(url)).loadReceipt(id);
    }"""
    assert "private" in page.evaluate(load_receipt, request_id)
    page.on("dialog", lambda dialog: dialog.accept())
    click_button(page, "Sign out")
    expect(page.get_by_role("heading", name="Sign in")).to_be_visible()
    assert page.evaluate(load_receipt, request_id) is None


def test_export_identifies_each_request_and_the_reference_replays_it(page, replica, page_model):
    fix_answer_length(page, 20)
    complete_turn(page, "Hello")
    click_button(page, "Continue")
    wait_for_outcome(page, "40 tokens")
    expect(page.locator(".audit")).to_have_text("Audit passed")
    [turn] = export_turns(page)
    requests = turn["requests"]
    replays = compute_reference_answers(page_model, [request["request"] for request in requests])
    assert replays == [request["token_ids"] for request in requests]
    assert bytes(replays[0] + replays[1]).decode() == turn["answer"]

    page.context.set_offline(True)
    [offline_turn] = export_turns(page)
    assert offline_turn["requests"] == [
        request | {"request": None, "token_ids": None} for request in requests
    ]
    for request in requests:
        record = replica.fetch_json("/v1/requests/" + request["id"])
        assert (request["seed"], request["model_digest"]) == (
            record["seed"],
            record["model_digest"],
        )


def test_conversation_in_the_first_storage_format_is_migrated_and_resumed(page, replica):
    body = {
        "messages": [{"role": "user", "content": "Depth?"}],
        "logit_bias": make_answer_bias("3 cm"),
    }
    completion = replica.fetch_json("/v1/chat/completions", "POST", body)
    names = ["question", "answer", "idempotencyKey", "requestId", "tokenCount", "outcome"]
    rows = [
        ("Barley?", "In April", "1", "expired", 3, "stop"),
        ("Depth?", "", "2", completion["id"], 0, None),
    ]
    turns = [dict(zip(names, row, strict=True), notice="", isStopRequested=False) for row in rows]
    page.evaluate("(text) => localStorage.setItem('codedlm.turns.v1', text)", json.dumps(turns))
    for _ in range(2):
        page.reload()
        wait_for_outcome(page)
        expect(page.locator(".answer-text")).to_have_text(["In April", "3 cm"])
    assert page.evaluate("localStorage.getItem('codedlm.turns.v1')") is None
    requests = [request for turn in export_turns(page) for request in turn["requests"]]
    assert [(request["id"], request["seed"]) for request in requests] == [
        ("expired", None),
        (completion["id"], completion["seed"]),
    ]


def test_full_storage_is_reported_until_a_write_succeeds(page, replica):
    fix_answer_text(page, "Yes")
    complete_turn(page, "first")
    fill_storage(page)
    page.get_by_label("Your question").fill("second")
    click_button(page, "Send")
    expect(page.get_by_text("storage is full")).to_be_visible()
    page.evaluate("localStorage.removeItem('filler')")
    complete_turn(page, "second")
    expect(page.get_by_text("storage is full")).to_be_hidden()
    page.reload()
    expect(page.locator(".question")).to_have_text(["first", "second"])


def test_oldest_turns_are_dropped_when_the_prompt_exceeds_the_context(page, replica):
    # Computing 8,000 tokens of history would be slow, so the test supplies their answers.
    choice = {"delta": {"content": "Noted"}, "finish_reason": "stop"}
    event = f"id: 1\ndata: {json.dumps({'choices': [choice]})}\n\n"
    page.route("**/v1/chat/completions", lambda route: route.fulfill(body=event))
    for question in ("a" * 8000, "b" * 300):
        complete_turn(page, question)

    fix_answer_text(page, "Hello")
    complete_turn(page, "Hi")
    expect(page.locator(".answer-text").last).to_have_text("Hello")
    expect(page.get_by_text("the oldest turn was dropped")).to_be_in_viewport()
    # A question that is too long by itself does not cost the history.
    ask_question(page, "c" * 9000)
    wait_for_outcome(page, "maximum context length")
    assert list_contents(complete_turn(page, "Again")) == [
        "b" * 300,
        "Noted",
        "Hi",
        "Hello",
        "Again",
    ]


def test_answer_that_reaches_the_end_of_the_context_goes_on_without_the_oldest_turn(page, replica):
    fix_answer_text(page, "Noted")
    complete_turn(page, "first")
    fix_answer_length(page, 7)  # As if the context left 7 tokens.
    complete_turn(page, "second")
    wait_for_outcome(page, "Cut off at 14 tokens")
    expect(page.get_by_text("the oldest turn was dropped")).to_be_visible()
    turn = export_turns(page)[1]
    prompts = ["".join(map(chr, request["request"]["prompt"])) for request in turn["requests"]]
    assert ["first" in prompt for prompt in prompts] == [True, False]
    assert prompts[1].endswith(turn["answer"][:7])
