"""Drives the chat page in headless Chromium against real stations."""

import json
import re
import signal
from contextlib import ExitStack

import pytest
from page_support import (
    ask_question,
    assert_no_horizontal_overflow,
    click_button,
    complete_turn,
    fix_answer_length,
    fix_answer_text,
    open_page,
    wait_for_outcome,
    wait_for_text,
)
from playwright.sync_api import expect

from station_checks import pause_store_member, throttle_devices

pytestmark = pytest.mark.xdist_group("chat_page")

MARKUP = "<img src=x onerror=alert(1)><script>alert(2)</script> &amp; <b>bold</b>"


def assert_answer_is_complete(page, replica, submission):
    wait_for_outcome(page)
    request = replica.fetch_json("/v1/requests/" + submission.headers["x-request-id"])
    assert page.locator(".answer-text").last.text_content() == request["text"]


def signal_devices(station, signal_number):
    station.signal_nodes(station.devices, signal_number, with_store_members=False)


def test_sign_in_rejects_a_wrong_key_and_sign_out_forgets_the_chat(page, page_station):
    replica = page_station.replicas[0]
    fix_answer_length(page, 5)
    page.goto(replica.url)
    page.get_by_label("API key").fill("wrong")
    page.keyboard.press("Enter")
    expect(page.get_by_text("unknown or revoked")).to_be_visible()
    page.get_by_label("API key").fill(replica.api_key)
    page.keyboard.press("Enter")
    assert_answer_is_complete(page, replica, ask_question(page, "Hello"))

    click_button(page, "Sign out")  # Playwright dismisses the confirmation.
    page.reload()
    expect(page.locator(".turn")).to_have_count(1)
    page.on("dialog", lambda dialog: dialog.accept())
    click_button(page, "Sign out")
    expect(page.get_by_label("API key")).to_be_visible()
    assert page.evaluate("localStorage.length") == 0


def test_link_with_another_key_deletes_chats_only_on_request(page, page_station):
    replica = page_station.replicas[0]

    def open_link(user):
        key = replica.fetch_json("/v1/keys", "POST", {"user": user})["key"]
        page.goto(f"{replica.url}/#key={key}")

    def assert_turn_count(turn_count):
        expect(page.locator("#model")).to_contain_text("Model: ")
        assert page.locator(".turn").count() == turn_count

    open_link("ana")
    fix_answer_length(page, 5)
    assert_answer_is_complete(page, replica, ask_question(page, "Hello"))
    page.goto(f"{replica.url}/#key=mistyped")
    expect(page.get_by_text("unknown or revoked")).to_be_visible()
    page.reload()
    assert_turn_count(1)

    replica.fetch_json("/v1/keys/ana", "DELETE")
    page.reload()
    expect(page.get_by_text("unknown or revoked")).to_be_visible()
    open_link("ana")
    expect(page.locator(".turn")).to_have_count(0)
    click_button(page, "Keep the chats")
    assert_turn_count(1)
    complete_turn(page, "Again")

    open_link("ben")
    expect(page.get_by_text("Keep your chats?")).to_be_visible()
    page.reload()  # Leaving the question unanswered changes nothing.
    assert_turn_count(2)
    open_link("cleo")
    click_button(page, "Delete the chats")
    assert_turn_count(0)


@pytest.mark.parametrize("failure_signal", [signal.SIGKILL, signal.SIGSTOP])
def test_address_keeps_working_while_its_coordinator_is_down(
    page, launch_station, page_model, failure_signal
):
    station = launch_station("--no-restart", model=page_model)
    open_page(page, station.replicas[0])
    fix_answer_text(page, "In April")
    complete_turn(page, "Barley?")
    page.evaluate("navigator.serviceWorker.ready")
    page.goto("about:blank")

    station.signal_nodes(station.coordinators[:1], failure_signal, with_store_members=False)
    page.goto(station.replicas[0].url)
    expect(page.locator(".answer-text")).to_have_text(["In April"])
    fix_answer_text(page, "3 cm")
    complete_turn(page, "Depth?")
    page.reload()
    expect(page.locator(".answer-text")).to_have_text(["In April", "3 cm"])
    page.get_by_role("link", name="Station").click()
    expect(page.locator("#coordinators .unavailable h3")).to_contain_text("Coordinator 0")
    station.kill_nodes(station.coordinators[:1])


def test_follow_up_sends_the_history_without_a_stopped_turn(page, page_station):
    replica = page_station.replicas[1]
    open_page(page, replica)
    assert "key" not in page.url
    fix_answer_length(page, 10)
    assert_answer_is_complete(page, replica, ask_question(page, "first"))

    fix_answer_length(page, 7000)
    stopped = ask_question(page, "second")
    page.get_by_role("button", name="Stop").click()
    expect(page.locator(".answer .badge").last).to_contain_text("Incomplete")
    stopped_path = "/v1/requests/" + stopped.headers["x-request-id"]
    assert replica.fetch_json(stopped_path)["state"] == "cancelled"

    messages = ask_question(page, "third").request.post_data_json["messages"]
    first_answer = page.locator(".answer-text").first.text_content()
    assert [message["content"] for message in messages] == ["first", first_answer, "third"]
    page.get_by_role("button", name="Stop").click()
    page.get_by_role("button", name="New chat").click()
    expect(page.locator(".turn")).to_have_count(0)


def test_markup_in_a_question_an_answer_and_an_error_stays_text(page, page_station):
    # Random weights do not write markup, so the test supplies the stream.
    events = (
        f'id: 1\ndata: {{"choices": [{{"delta": {{"content": "{MARKUP}"}}}}]}}\n\n'
        f'id: 1\nevent: error\ndata: {{"error": {{"message": "{MARKUP}"}}}}\n\n'
    )
    page.route("**/v1/chat/completions", lambda route: route.fulfill(body=events))
    open_page(page, page_station.replicas[0])
    ask_question(page, MARKUP + "x" * 200)
    expect(page.locator(".answer .badge")).to_have_text("Incomplete: " + MARKUP)
    page.reload()
    expect(page.locator(".question")).to_contain_text(MARKUP)
    expect(page.locator(".answer-text")).to_have_text(MARKUP)
    expect(page.locator("#turns :is(img, script, b)")).to_have_count(0)
    assert_no_horizontal_overflow(page)


def test_answer_resumes_after_a_reload_and_after_its_coordinator_is_killed(page, launch_station):
    station = launch_station()
    open_page(page, station.replicas[0])
    fix_answer_length(page, 500)
    submission = ask_question(page, "Hello")
    wait_for_text(page)
    signal_devices(station, signal.SIGSTOP)
    with page.expect_response("**/v1/requests/*/stream") as resumption:
        page.reload()
    assert 0 < int(resumption.value.request.headers["last-event-id"]) < 500
    expect(page.locator("#model")).to_contain_text("Model: ")

    station.kill_nodes([station.coordinators[0]])
    signal_devices(station, signal.SIGCONT)
    assert_answer_is_complete(page, station.replicas[1], submission)
    expect(page.locator(".answer .badge")).to_contain_text("500 tokens")


def test_answer_leaves_a_demoted_coordinator_and_the_station_page_names_it(page, launch_station):
    station = launch_station()
    open_page(page, station.replicas[0])
    fix_answer_length(page, 500)
    submission = ask_question(page, "Hello")
    wait_for_text(page)
    signal_devices(station, signal.SIGSTOP)
    with pause_store_member(station.coordinators[0]):
        signal_devices(station, signal.SIGCONT)
        assert_answer_is_complete(page, station.replicas[1], submission)
        expect(page.locator(".answer .badge")).to_contain_text("500 tokens")
        open_page(page, station.replicas[1], "/station")
        expect(page.locator("#coordinators .card").first).to_contain_text(
            "demoted, because its replica of the store has fallen behind"
        )


def test_page_follows_the_answer_after_a_long_paste_until_the_user_scrolls_up(page, page_station):
    open_page(page, page_station.replicas[0])
    badge = page.locator(".answer .badge").last
    ask_question(page, "Too long for the context.\n" * 400)
    wait_for_outcome(page, "maximum context length")
    expect(badge).to_be_in_viewport(ratio=1)
    click_button(page, "Edit")
    expect(page.get_by_label("Your question")).to_have_value("Too long for the context.\n" * 400)

    fix_answer_length(page, 7000)
    ask_question(page, "A label.\n" * 80)
    answer = page.locator(".answer-text").last
    expect(answer).to_have_text(re.compile(r"\w{800}"))
    expect(badge).to_be_in_viewport()
    page.locator("#history").hover()
    page.mouse.wheel(0, -10_000)
    expect(page.locator(".question").first).to_be_in_viewport()
    expect(answer).to_have_text(re.compile(rf"\w{{{len(answer.text_content()) + 100}}}"))
    expect(page.locator(".question").first).to_be_in_viewport()
    click_button(page, "Stop")
    wait_for_outcome(page, "Incomplete")

    question = page.locator(".question").last
    assert question.bounding_box()["height"] < 250
    click_button(page, "Show all")
    assert question.bounding_box()["height"] > 80 * 20
    assert_no_horizontal_overflow(page)


def test_answer_is_continued_copied_and_retried(page, page_station):
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    open_page(page, page_station.replicas[0])
    fix_answer_length(page, 20)
    complete_turn(page, "Hello")
    answer = page.locator(".answer-text")
    first_part = answer.text_content()

    fix_answer_text(page, " **end**")
    with page.expect_response("**/v1/chat/completions") as continuation:
        click_button(page, "Continue")
    body = continuation.value.request.post_data_json
    assert (body["continue_final_message"], body["messages"][-1]["content"]) == (True, first_part)
    wait_for_outcome(page)
    expect(answer).to_have_text(first_part + " end")
    expect(page.get_by_role("button", name="Continue")).to_be_hidden()
    click_button(page, "Copy")
    assert page.evaluate("navigator.clipboard.readText()") == first_part + " **end**"

    fix_answer_text(page, "Another answer")
    with page.expect_response("**/v1/chat/completions") as retry:
        click_button(page, "Retry")
    assert retry.value.request.post_data_json["messages"] == [{"role": "user", "content": "Hello"}]
    expect(answer).to_have_text("Another answer")


def test_reasoning_is_shown_apart_and_is_left_out_of_later_prompts(page, page_station):
    # The preset's chat template has no reasoning, so the test supplies the stream.
    choices = [
        {"delta": {"content": "", "reasoning_content": MARKUP}},
        {"delta": {"content": "27.75"}, "finish_reason": "stop"},
    ]
    events = "".join(
        f"id: {count}\ndata: {json.dumps({'choices': [choice]})}\n\n"
        for count, choice in enumerate(choices, 1)
    )
    page.route("**/v1/chat/completions", lambda route: route.fulfill(body=events))
    open_page(page, page_station.replicas[0])
    complete_turn(page, "first")
    expect(page.locator(".answer-text")).to_have_text("27.75")
    page.get_by_text("Reasoning").click()
    expect(page.locator(".reasoning").get_by_text(MARKUP)).to_be_visible()
    assert complete_turn(page, "second")["messages"][1] == {"role": "assistant", "content": "27.75"}


def test_page_shows_progress_and_uses_the_operators_defaults(page, launch_station):
    options = ["max_jobs_per_owner=1", 'request_defaults={"temperature": 0.25}']
    station = launch_station(
        "--coordinators=1", "--faulty-devices", "--coordinator-option", *options
    )
    throttle_devices(station)
    replica = station.replicas[0]
    open_page(page, replica)
    body = {"prompt": [1], "max_tokens": 8000, "ignore_eos": True, "stream": True}
    with ExitStack() as stack:
        streams = [
            stack.enter_context(replica.send_request("POST", "/v1/completions", body))
            for _ in range(2)
        ]
        submitted_body = ask_question(page, "x" * 7000).request.post_data_json
        assert (submitted_body["temperature"], submitted_body["top_p"]) == (0.25, 0.95)
        badge = page.locator(".answer .badge")
        expect(badge).to_have_text("Position 2 in the queue")
        for stream in streams:
            replica.fetch_json("/v1/requests/" + stream.headers["X-Request-Id"], "DELETE")
    expect(badge).to_have_text(re.compile(r"Reading the prompt: [1-9]\d* of 70\d\d tokens"))
