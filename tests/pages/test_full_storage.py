"""The chat page in a browser whose storage is full."""

import pytest
from page_support import click_button, complete_turn, fill_storage, fix_answer_text, open_page
from playwright.sync_api import expect

from load_tool.api_client import ApiClient

pytestmark = pytest.mark.xdist_group("full_storage")


@pytest.fixture
def replica(page, shared_station, request):
    """Signs in with a key that is shorter than the administrator's, and fills the storage."""
    replica = shared_station.replicas[0]
    key = replica.fetch_json("/v1/keys", "POST", {"user": request.node.originalname[:60]})["key"]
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


def test_page_asks_before_it_discards_unsaved_turns(page, replica):
    complete_turn(page, "second")
    with page.expect_event("dialog") as dialog:
        page.evaluate("setTimeout(() => location.reload())")
    assert dialog.value.type == "beforeunload"
    dialog.value.dismiss()
    expect(page.locator(".question")).to_have_text(["first", "second"])


@pytest.mark.xfail(reason="the page has no second store", raises=AssertionError, strict=True)
def test_unsaved_turn_survives_a_reload(page, replica):
    complete_turn(page, "second")
    page.reload()
    page.get_by_text("Model: ").wait_for(state="attached")
    assert page.locator(".question").all_inner_texts() == ["first", "second"]
