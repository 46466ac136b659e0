"""The chat page in a browser whose storage is full."""

import uuid

import pytest
from page_support import click_button, complete_turn, fill_storage, fix_answer_text, open_page
from playwright.sync_api import expect

from load_tool.api_client import ApiClient

pytestmark = pytest.mark.xdist_group("full_storage")


@pytest.fixture
def replica(page, page_station):
    """Signs in with a key that is shorter than the administrator's, and fills the storage."""
    replica = page_station.replicas[0]
    key = replica.fetch_json("/v1/keys", "POST", {"user": uuid.uuid4().hex})["key"]
    assert len(key) < len(replica.api_key)
    open_page(page, ApiClient(replica.url, key))
    fix_answer_text(page, "Yes")
    complete_turn(page, "first")
    fill_storage(page)
    return replica


def test_longer_key_signs_in(page, replica):
    open_page(page, replica)
    click_button(page, "Keep the chats")
    expect(page.locator(".question")).to_have_text(["first"])


@pytest.mark.parametrize("free_length", [0, 1000])
def test_question_that_could_not_be_saved_is_not_sent(page, replica, free_length):
    page.evaluate(
        "(length) => localStorage.filler = localStorage.filler.slice(length)", free_length
    )
    page.get_by_label("Your question").fill("second")
    click_button(page, "Send")
    expect(page.get_by_text("storage is full")).to_be_visible()
    expect(page.locator(".question")).to_have_text(["first"])
    expect(page.get_by_label("Your question")).to_have_value("second")


def test_answer_that_outgrows_the_storage_is_read_again_after_a_reload(page, replica):
    page.evaluate("localStorage.removeItem('filler')")
    routes = []
    page.route("**/v1/chat/completions", lambda route: routes.append(route), times=1)
    page.get_by_label("Your question").fill("second")
    with page.expect_request("**/v1/chat/completions"):
        click_button(page, "Send")
    fill_storage(page)
    routes[0].fallback()
    expect(page.locator(".answer-text")).to_have_text(["Yes", "Yes"])
    expect(page.get_by_text("storage is full")).to_be_visible()

    with page.expect_event("dialog") as dialog:
        page.evaluate("setTimeout(() => location.reload())")
    assert dialog.value.type == "beforeunload"
    with page.expect_event("load"):
        dialog.value.accept()
    expect(page.locator(".question")).to_have_text(["first", "second"])
    expect(page.locator(".answer-text")).to_have_text(["Yes", "Yes"])
