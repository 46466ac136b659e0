"""Drives the chat page in headless Chromium against real stations."""

import signal

import pytest
from page_support import (
    ask_question,
    assert_no_horizontal_overflow,
    fix_answer_length,
    open_page,
    wait_for_text,
)
from playwright.sync_api import expect

pytestmark = pytest.mark.xdist_group("chat_page")

MARKUP = "<img src=x onerror=alert(1)><script>alert(2)</script> &amp; <b>bold</b>"


def assert_answer_is_complete(page, replica, submission):
    expect(page.locator(".answer .badge").last).to_contain_text("Content not checked")
    request = replica.fetch_json("/v1/requests/" + submission.headers["x-request-id"])
    assert page.locator(".answer-text").last.text_content() == request["text"]


def signal_devices(station, signal_number):
    station.signal_nodes(station.devices, signal_number, with_store_members=False)


def test_sign_in_rejects_a_wrong_key_and_sign_out_forgets_the_chat(page, shared_station):
    replica = shared_station.replicas[0]
    fix_answer_length(page, 5)
    page.goto(replica.url)
    page.get_by_label("API key").fill("wrong")
    page.keyboard.press("Enter")
    expect(page.get_by_text("unknown or revoked")).to_be_visible()
    page.get_by_label("API key").fill(replica.api_key)
    page.keyboard.press("Enter")
    assert_answer_is_complete(page, replica, ask_question(page, "Hello"))

    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("API key")).to_be_visible()
    assert page.evaluate("localStorage.length") == 0


def test_another_key_does_not_see_the_previous_chat(page, launch_station):
    replica = launch_station().replicas[0]
    user_key = replica.fetch_json("/v1/keys", "POST", {"user": "next-user"})["key"]
    open_page(page, replica)
    fix_answer_length(page, 5)
    assert_answer_is_complete(page, replica, ask_question(page, "Hello"))

    for key, turn_count in [(replica.api_key, 1), (user_key, 0)]:
        page.goto("about:blank")
        page.goto(f"{replica.url}/#key={key}")
        expect(page.locator("#model")).to_contain_text("Model: ")
        assert page.locator(".turn").count() == turn_count


def test_follow_up_sends_the_history_without_a_stopped_turn(page, shared_station):
    replica = shared_station.replicas[1]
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


def test_markup_in_a_question_an_answer_and_an_error_stays_text(page, shared_station):
    # Random weights do not write markup, so the test supplies the stream.
    events = (
        f'id: 1\ndata: {{"choices": [{{"delta": {{"content": "{MARKUP}"}}}}]}}\n\n'
        f'id: 1\nevent: error\ndata: {{"error": {{"message": "{MARKUP}"}}}}\n\n'
    )
    page.route("**/v1/chat/completions", lambda route: route.fulfill(body=events))
    open_page(page, shared_station.replicas[0])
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
