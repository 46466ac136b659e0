"""The chat page loses no text and no cancellation when a turn is cut off or read by two tabs."""

import json

import pytest
from page_support import (
    ask_question,
    click_button,
    complete_turn,
    fix_answer_text,
    make_answer_bias,
    open_page,
    override_parameters,
    wait_for_outcome,
    wait_for_text,
)
from playwright.sync_api import expect

pytestmark = pytest.mark.xdist_group("interrupted_turns")

STREAM_PATTERN = "**/v1/requests/*/stream"
RESPONSE_HEADERS = {"X-Request-Id": "r", "Access-Control-Expose-Headers": "*"}


@pytest.fixture
def replica(page, page_station):
    open_page(page, page_station.replicas[0])
    return page_station.replicas[0]


def format_event(token_count, content, finish_reason=None):
    choice = {"delta": {"content": content}, "finish_reason": finish_reason}
    return f"id: {token_count}\ndata: {json.dumps({'choices': [choice]})}\n\n"


def test_continuation_writes_a_cut_character_again(page, replica):
    override_parameters(page, logit_bias=make_answer_bias("A小麦"), max_tokens=5)
    complete_turn(page, "Wheat?")
    expect(page.locator(".answer-text")).to_have_text("A小\ufffd")
    fix_answer_text(page, "麦")
    with page.expect_request("**/v1/chat/completions") as submission:
        click_button(page, "Continue")
    assert submission.value.post_data_json["messages"][-1]["content"] == "A小"
    wait_for_outcome(page, "9 tokens")
    expect(page.locator(".answer-text")).to_have_text("A小麦")


@pytest.mark.parametrize("finish_reason", ["stop", None])
def test_tab_that_lags_does_not_overwrite_the_saved_answer(page, replica, finish_reason):
    def expire_request(route):
        route.fulfill(status=404, json={"error": {"message": "there is no request"}})

    # The first tab gets one token, and then no response until the request has expired.
    page.route(
        "**/v1/chat/completions",
        lambda route: route.fulfill(body=format_event(1, "5"), headers=RESPONSE_HEADERS),
    )
    page.route(STREAM_PATTERN, lambda route: route.abort())
    ask_question(page, "Dose?")
    wait_for_text(page)

    other_page = page.context.new_page()
    other_page.route(STREAM_PATTERN, lambda route: route.abort())
    other_page.route(
        STREAM_PATTERN,
        lambda route: route.fulfill(
            body=format_event(2, "0 kg", finish_reason), headers=RESPONSE_HEADERS
        ),
        times=1,
    )
    other_page.goto(replica.url)
    expect(other_page.locator(".answer-text")).to_have_text("50 kg")
    other_page.close()

    page.route(STREAM_PATTERN, expire_request)
    for _ in range(2):
        wait_for_outcome(page, "2 tokens" if finish_reason else "there is no request")
        expect(page.locator(".answer-text")).to_have_text("50 kg")
        page.reload()


def test_stop_during_an_outage_cancels_the_request_afterwards(page, replica):
    page.route(
        "**/v1/chat/completions",
        lambda route: route.fulfill(body=format_event(1, "a"), headers=RESPONSE_HEADERS),
    )
    page.route("**/v1/requests/**", lambda route: route.abort())
    ask_question(page, "Dose?")
    wait_for_outcome(page, "Reconnecting")
    click_button(page, "Stop")
    wait_for_outcome(page, "Incomplete")
    with page.expect_request_finished(lambda request: request.method == "DELETE") as cancellation:
        page.unroute("**/v1/requests/**")
    assert cancellation.value.url.endswith("/v1/requests/r")


def test_reload_before_the_acknowledgement_repeats_the_same_body(page, replica):
    held_routes = []
    page.route("**/v1/chat/completions", lambda route: held_routes.append(route))
    expect(page.locator("#model")).to_contain_text("Model: ")
    page.get_by_label("Your question").fill("Frost?")
    with page.expect_request("**/v1/chat/completions") as first:
        click_button(page, "Send")
    model = {"id": "other", "request_defaults": {"temperature": 0.1}}
    page.route("**/v1/models", lambda route: route.fulfill(json={"data": [model]}))
    with page.expect_request("**/v1/chat/completions") as second:
        page.reload()
    assert second.value.headers["idempotency-key"] == first.value.headers["idempotency-key"]
    assert second.value.post_data_json == first.value.post_data_json


def test_server_error_leaves_an_audit_pending(page, replica):
    error = {"error": {"message": "internal error"}}
    page.route("**/v1/requests/*", lambda route: route.fulfill(status=500, json=error), times=1)
    override_parameters(page, max_tokens=3)
    complete_turn(page, "Frost?")
    expect(page.locator(".answer .audit")).to_have_text("Audit passed")
