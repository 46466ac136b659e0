"""Browser steps that the tests of all pages share."""

import re

from playwright.sync_api import expect


def open_page(page, replica, path="/"):
    page.goto(f"{replica.url}{path}#key={replica.api_key}")


def assert_no_horizontal_overflow(page):
    assert page.evaluate(
        "[...document.querySelectorAll('html, main, #history')]"
        ".every((element) => element.scrollWidth <= element.clientWidth)"
    )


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
