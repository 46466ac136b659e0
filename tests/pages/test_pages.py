"""Drives the chat page and the station page in headless Chromium against real stations."""

import re
import shutil
import signal

import pytest
from playwright.sync_api import expect, sync_playwright

from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = pytest.mark.xdist_group("pages")

MARKUP = "<img src=x onerror=alert(1)><script>alert(2)</script> &amp; <b>bold</b>"
LIE = {"mode": "off_by_one", "scope": "all", "probability": 1.0, "seed": 1}
TIMEOUT_MS = 120_000


@pytest.fixture(scope="module")
def browser():
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser):
    """A phone-sized page, which must raise no error and request nothing beyond loopback."""
    problems = []
    with browser.new_context(viewport={"width": 360, "height": 700}) as context:
        context.set_default_timeout(TIMEOUT_MS)
        new_page = context.new_page()
        new_page.on("pageerror", lambda error: problems.append(error.message))
        new_page.on("request", lambda call: "//127.0.0.1:" in call.url or problems.append(call.url))
        yield new_page
    assert problems == []


def open_page(page, replica, path="/"):
    page.goto(f"{replica.url}{path}#key={replica.api_key}")


def fix_answer_length(page, token_count):
    """Makes the page's submissions long and repeatable; random weights may stop at any token."""

    def rewrite_body(route):
        overrides = {"ignore_eos": True, "max_tokens": token_count, "seed": 1}
        route.continue_(post_data=route.request.post_data_json | overrides)

    page.route("**/v1/chat/completions", rewrite_body)


def ask_question(page, question):
    """Returns the submission's response."""
    expect(page.locator("#model")).to_contain_text("Model: ")
    page.get_by_label("Your question").fill(question)
    with page.expect_response("**/v1/chat/completions") as submission:
        page.get_by_role("button", name="Send").click()
    return submission.value


def wait_for_text(page):
    expect(page.locator(".answer-text").last).to_have_text(re.compile(r"\S"))


def assert_answer_is_complete(page, replica, submission):
    expect(page.locator(".answer .badge").last).to_contain_text("Content not checked")
    request = replica.fetch_json("/v1/requests/" + submission.headers["x-request-id"])
    assert page.locator(".answer-text").last.text_content() == request["text"]


def assert_no_horizontal_overflow(page):
    assert page.evaluate(
        "[...document.querySelectorAll('html, main, #history')]"
        ".every((element) => element.scrollWidth <= element.clientWidth)"
    )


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


def test_pause_is_explained_and_a_refused_answer_is_marked_incomplete(page, launch_station):
    station = launch_station("--coordinator-option", "refusal_timeout_seconds=8")
    open_page(page, station.replicas[0])
    fix_answer_length(page, 7000)
    ask_question(page, "Hello")
    wait_for_text(page)
    station.kill_nodes(station.devices[:7])
    badge = page.locator(".answer .badge")
    expect(badge).to_have_text(re.compile(r"Paused: .*devices"))
    expect(badge).to_contain_text("Incomplete: the request was refused")

    page.get_by_role("link", name="Station").click()
    expect(page.locator("#headline")).to_contain_text("Paused")
    expect(page.locator("#devices .unavailable")).to_have_count(7)


def test_station_page_shows_an_exclusion_with_verifiable_evidence(page, launch_station, tiny_model):
    station = launch_station("--faulty-devices")
    replica = station.replicas[0]
    open_page(page, replica, "/station")
    expect(page.locator("#devices .ready")).to_have_count(14)
    station.set_device_fault(station.devices[5], "lie", LIE)

    def generate_until_plotted():
        replica.fetch_json("/v1/completions", "POST", {"prompt": "a", "ignore_eos": True})
        samples = replica.fetch_json("/v1/status/history")["samples"]
        return station.fetch_excluded_devices() and any(s["generated_per_second"] for s in samples)

    wait_until(generate_until_plotted, "device 5 is excluded and the throughput is sampled")
    expect(page.locator("#devices .excluded h3")).to_have_text("Board 5")
    expect(page.locator("#exclusions code").first).to_contain_text("--device 5")
    answer_line = page.locator("#throughput polyline").first
    expect(answer_line).to_have_attribute("points", re.compile(r",(?!100\b)\d"))
    assert_no_horizontal_overflow(page)
    with page.expect_download() as download:
        page.get_by_role("button", name="Download evidence").click()
    run_command(
        get_binary_path(), "evidence", "verify", download.value.path(), "--model", tiny_model
    )

    station.kill_nodes([station.coordinators[0]])
    expect(page.locator("#coordinators .unavailable h3")).to_contain_text("Coordinator 0")


def test_station_page_creates_and_revokes_a_key(page, shared_station):
    replica = shared_station.replicas[0]
    open_page(page, replica, "/station")
    page.get_by_label("User name").fill("field-7")
    page.get_by_role("button", name="Create key").click()
    headers = {"Authorization": "Bearer " + page.locator("#key-result code").text_content()}
    assert page.request.get(f"{replica.url}/v1/models", headers=headers).status == 200

    page.on("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Revoke").click()
    expect(page.get_by_role("button", name="Revoked")).to_be_disabled()
    assert page.request.get(f"{replica.url}/v1/models", headers=headers).status == 401
