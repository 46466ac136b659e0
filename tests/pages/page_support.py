"""Browser steps that the tests of all pages share."""

import json
import re
import string

from playwright.sync_api import expect

from page_model import PAGE_MODEL, PAGE_SCRIPTS

LETTER_BIASES = {ord(letter): 100 for letter in string.ascii_lowercase}


def open_page(page, replica, path="/"):
    page.goto(f"{replica.url}{path}#key={replica.api_key}")


def assert_no_horizontal_overflow(page):
    assert page.evaluate(
        "[...document.querySelectorAll('html, main, #history')]"
        ".every((element) => element.scrollWidth <= element.clientWidth)"
    )


def override_parameters(page, **overrides):
    def rewrite_body(route):
        route.continue_(post_data=route.request.post_data_json | overrides)

    page.route("**/v1/chat/completions", rewrite_body)


def fix_answer_length(page, token_count):
    """Makes each answer `token_count` letters, which Markdown leaves unchanged, and cuts it off."""
    override_parameters(page, max_tokens=token_count, logit_bias=LETTER_BIASES)


def make_answer_bias(text):
    """Returns the `logit_bias` with which `page_model` writes `text` and stops."""
    return PAGE_MODEL.make_bias(PAGE_SCRIPTS[text])


def fix_answer_text(page, text):
    override_parameters(page, logit_bias=make_answer_bias(text))


def fill_storage(page):
    page.evaluate("""() => {
      let filler = "";
      for (let size = 1 << 23; size > 0; size >>= 1) {
        try {
          localStorage.setItem("filler", filler + "x".repeat(size));
          filler += "x".repeat(size);
        } catch {}
      }
    }""")


def ask_question(page, question):
    """Returns the submission's response."""
    expect(page.locator("#model")).to_contain_text("Model: ")
    page.get_by_label("Your question").fill(question)
    with page.expect_response("**/v1/chat/completions") as submission:
        page.get_by_role("button", name="Send").click()
    return submission.value


def wait_for_text(page):
    expect(page.locator(".answer-text").last).to_have_text(re.compile(r"\S"))


def click_button(page, name):
    page.get_by_role("button", name=name, exact=True).last.click()


def download_json(page, button_name):
    with page.expect_download() as download:
        click_button(page, button_name)
    return json.loads(download.value.path().read_text())


def wait_for_outcome(page, text="Content not checked"):
    expect(page.locator(".answer .badge").last).to_contain_text(text)


def complete_turn(page, question):
    """Returns the body of the first submission."""
    submission = ask_question(page, question)
    wait_for_outcome(page)
    return submission.request.post_data_json
