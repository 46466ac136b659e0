"""Drives the station page in headless Chromium against real stations."""

import re

import pytest
from page_support import (
    ask_question,
    assert_no_horizontal_overflow,
    fix_answer_length,
    open_page,
    wait_for_text,
)
from playwright.sync_api import expect

from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = pytest.mark.xdist_group("pages")

LIE = {"mode": "off_by_one", "scope": "all", "probability": 1.0, "seed": 1}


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
    expect(page.locator("#actions li")).to_contain_text("the station excluded device 5")
    expect(page.locator("#reserve")).to_contain_text("k = 1, 11 more boards may fail")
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


def test_station_page_lists_requests_by_user_and_cancels_one_after_a_failover(page, launch_station):
    station = launch_station()
    replica = station.replicas[1]
    key = replica.fetch_json("/v1/keys", "POST", {"user": "field-7"})["key"]
    station.kill_nodes(station.devices[:7])
    chat_page = page.context.browser.new_page(ignore_https_errors=True)
    chat_page.goto(f"{replica.url}/#key={key}")
    request_id = ask_question(chat_page, "Hello").headers["x-request-id"]
    open_page(page, station.replicas[0], "/station")
    expect(page.locator("#requests h3")).to_have_text(re.compile("field-7: . running, . queued"))
    assert_no_horizontal_overflow(page)

    station.kill_nodes([station.coordinators[0]])
    expect(page.locator("#coordinators .unavailable h3")).to_contain_text("Coordinator 0")
    page.on("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Cancel").click()
    expect(page.locator("#queue-notice")).to_have_text("No request is running or waiting.")
    assert replica.fetch_json(f"/v1/requests/{request_id}")["state"] == "cancelled"
    chat_page.close()
