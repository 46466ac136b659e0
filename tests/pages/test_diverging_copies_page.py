"""The chat page compares its tokens with those of the copy at which it resumes."""

import pytest
from page_support import ask_question, open_page
from playwright.sync_api import expect

from diverging_streams import format_first_stream, format_resumed_stream


@pytest.mark.parametrize(("resumed_ids", "text"), [([1, 2, 3], "ab"), ([1, 7, 3], "a")])
def test_page_resumes_only_a_copy_that_has_its_tokens(page, shared_station, resumed_ids, text):
    headers = {"Content-Type": "text/event-stream", "X-Request-Id": "first"}
    bodies = {
        "**/v1/chat/completions": format_first_stream(),
        "**/v1/requests/first/stream": format_resumed_stream(resumed_ids),
    }
    for pattern, body in bodies.items():
        page.route(pattern, lambda route, _, body=body: route.fulfill(headers=headers, body=body))
    open_page(page, shared_station.replicas[0])
    ask_question(page, "Frost?")
    if text == "a":
        expect(page.get_by_text("Two stations have computed different answers")).to_be_visible()
    expect(page.locator(".answer-text")).to_have_text(text)
