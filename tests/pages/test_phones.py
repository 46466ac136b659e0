"""The chat page on a phone: in the browser's language, and behind a lock screen."""

import re
import signal
from pathlib import Path

import pytest
from page_support import (
    ask_question,
    assert_no_horizontal_overflow,
    fix_answer_length,
    fix_answer_text,
    open_page,
    wait_for_outcome,
    wait_for_text,
)
from playwright.sync_api import expect

from load_tool.processes import wait_until

pytestmark = pytest.mark.xdist_group("phones")

PAGES_DIRECTORY = Path(__file__).parents[2] / "src/api/pages"
PHONE_VIEWPORT = {"width": 360, "height": 640}


def list_english_texts():
    scripts = "".join(path.read_text() for path in PAGES_DIRECTORY.glob("*.js"))
    scripts = re.sub(r"^//.*", "", scripts, flags=re.MULTILINE)
    literals = re.findall(r"translate`(.*?)`", scripts)
    html = (PAGES_DIRECTORY / "chat.html").read_text()
    static_texts = re.findall(r">([^<]*)<", html)
    static_texts += re.findall(r'(?:placeholder|aria-label)="(.*?)"', html)
    texts = {re.sub(r"\$\{.*?\}", "{}", literal) for literal in literals}
    return (texts | {" ".join(text.split()) for text in static_texts}) - {"", "codedlm"}


def test_every_text_has_three_translations_with_its_values(page, page_station):
    open_page(page, page_station.replicas[0])
    translations = page.evaluate("import('/assets/translations.js').then((m) => m.TRANSLATIONS)")
    assert set(translations) == list_english_texts()
    for text, translated_texts in translations.items():
        assert [other.count("{}") for other in translated_texts] == [text.count("{}")] * 3, text


@pytest.mark.parametrize(
    ("locale", "language", "caution", "badge"),
    [
        ("es-MX", "es", "El modelo puede equivocarse", "Contenido no verificado"),
        ("pt-BR", "pt", "O modelo pode errar", "Conteúdo não verificado"),
        ("fr", "fr", "Le modèle peut se tromper", "Contenu non vérifié"),
        ("de-DE", "en", "The model can be wrong", "Content not checked"),
    ],
)
def test_page_follows_the_browsers_language(page, page_station, locale, language, caution, badge):
    with page.context.browser.new_page(locale=locale, viewport=PHONE_VIEWPORT) as phone:
        open_page(phone, page_station.replicas[0])
        expect(phone.locator("html")).to_have_attribute("lang", language)
        expect(phone.locator("#caution")).to_contain_text(caution)
        fix_answer_text(phone, "Hello")
        phone.locator("#question").fill("Send")
        phone.locator("#send").click()
        wait_for_outcome(phone, badge)
        expect(phone.locator(".question")).to_have_text("Send")
        assert_no_horizontal_overflow(phone)


def test_request_of_a_locked_phone_stays_read_and_survives_a_failover(page, launch_station):
    station = launch_station()
    replica = station.replicas[1]
    open_page(page, station.replicas[0])
    fix_answer_length(page, 1000)
    station.signal_nodes(station.devices, signal.SIGSTOP, with_store_members=False)
    request_id = ask_question(page, "Hello").headers["x-request-id"]
    page.goto("about:blank")
    # A client without the page's header leaves later, so its request shows when the timeout ends.
    body = {"prompt": "a", "max_tokens": 1000, "ignore_eos": True, "stream": True}
    with replica.send_request("POST", "/v1/completions", body) as response:
        assert response.status == 200

    def list_active_requests():
        return replica.fetch_json("/v1/requests?active=true")["data"]

    wait_until(lambda: list_active_requests()[-1]["is_unread"], "the later request is unread")
    assert [request["is_unread"] for request in list_active_requests()] == [False, True]
    station.signal_nodes(station.devices, signal.SIGCONT, with_store_members=False)
    station.kill_nodes([station.coordinators[2]])
    wait_until(lambda: not list_active_requests(), "both requests have ended")

    open_page(page, station.replicas[0])
    wait_for_text(page)
    wait_for_outcome(page, "Cut off at 1000 tokens")
    text = replica.fetch_json(f"/v1/requests/{request_id}")["text"]
    expect(page.locator(".answer-text")).to_have_text(text)
