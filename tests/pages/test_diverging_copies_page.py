"""The chat page compares its tokens with those of the copy at which it resumes."""

import socket

import pytest
from page_support import ask_question, open_page
from playwright.sync_api import expect

from diverging_streams import format_first_stream, format_refused_stream, format_resumed_stream


@pytest.mark.parametrize("has_ticket", [True, False])
@pytest.mark.parametrize(("resumed_ids", "text"), [([1, 2, 3], "ab"), ([1, 7, 3], "a")])
def test_page_resumes_only_a_copy_that_has_its_tokens(
    page, shared_station, resumed_ids, text, has_ticket
):
    headers = {"Content-Type": "text/event-stream", "X-Request-Id": "first"}
    bodies = {
        "**/v1/chat/completions": format_first_stream(),
        "**/v1/requests/first/stream": format_resumed_stream(resumed_ids, has_ticket),
    }
    for pattern, body in bodies.items():
        page.route(pattern, lambda route, _, body=body: route.fulfill(headers=headers, body=body))
    open_page(page, shared_station.replicas[0])
    ask_question(page, "Frost?")
    if text == "a":
        expect(page.get_by_text("Two stations have computed different answers")).to_be_visible()
        expect(page.get_by_text("Audit failed")).to_be_visible()
        expect(page.get_by_role("button", name="Continue")).to_be_hidden()
    expect(page.locator(".answer-text")).to_have_text(text)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no audit follows different tokens")
def test_page_follows_the_correction_of_a_diverged_copy(page, shared_station):
    headers = {"Content-Type": "text/event-stream", "X-Request-Id": "first"}
    headers |= {"Access-Control-Allow-Origin": "*", "Access-Control-Expose-Headers": "*"}
    bodies = {
        "**/v1/chat/completions": format_first_stream(),
        "**/v1/requests/first/stream": format_resumed_stream([1, 7, 3]),
    }
    for pattern, body in bodies.items():
        page.route(pattern, lambda route, _, body=body: route.fulfill(headers=headers, body=body))
    record = {"audit": "failed", "correction": "second", "state": "completed"}
    page.route("**/v1/requests/first", lambda route: route.fulfill(json=record))
    page.route("**/v1/requests/second", lambda route: route.fulfill(json={"state": "running"}))
    open_page(page, shared_station.replicas[0])
    ask_question(page, "Frost?")
    expect(page.get_by_text("The right answer is being computed")).to_be_visible(timeout=10_000)


def test_page_without_peers_requests_updates_at_a_resumption(page, shared_station):
    headers = {"Content-Type": "text/event-stream", "X-Request-Id": "first"}
    page.route(
        "**/v1/chat/completions",
        lambda route: route.fulfill(headers=headers, body=format_first_stream()),
    )
    open_page(page, shared_station.replicas[0])
    with page.expect_request("**/v1/requests/first/stream") as resumption:
        ask_question(page, "Frost?")
    assert resumption.value.headers.get("x-continuation") == "1"


@pytest.fixture
def peer_url():
    """Its port refuses each call that the test does not intercept."""
    with socket.socket() as reserved_socket:
        reserved_socket.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{reserved_socket.getsockname()[1]}"


@pytest.mark.parametrize(
    "refusal",
    [{"status": 400, "json": {"error": {"message": "too few"}}}, {"body": format_refused_stream()}],
    ids=["status", "event"],
)
def test_refused_home_copy_does_not_end_a_stream_that_a_peer_has(
    page, shared_station, peer_url, refusal
):
    peers = {"peers": [{"name": "peer", "urls": [peer_url], "accepts_key": True}]}
    headers = {"Content-Type": "text/event-stream", "X-Request-Id": "first"}
    headers |= {"Access-Control-Allow-Origin": "*", "Access-Control-Expose-Headers": "*"}
    peer_bodies = [": running\n", format_resumed_stream([1, 2])]
    home_refusals = []

    def resume_stream(route):
        is_at_peer = route.request.url.startswith(peer_url)
        has_peer_streamed = len(peer_bodies) == 1
        if is_at_peer and (home_refusals or not has_peer_streamed):
            route.fulfill(headers=headers, body=peer_bodies.pop(0))
        elif not is_at_peer and has_peer_streamed:
            home_refusals.append(route.request.url)
            route.fulfill(headers=headers, **refusal)
        else:
            route.abort()

    page.route("**/v1/peers", lambda route: route.fulfill(json=peers))
    page.route("**/v1/requests/first/stream", resume_stream)
    page.route(
        "**/v1/chat/completions",
        lambda route: route.fulfill(headers=headers, body=format_first_stream()),
    )
    open_page(page, shared_station.replicas[0])
    ask_question(page, "Frost?")
    expect(page.locator(".answer-text")).to_have_text("ab")
