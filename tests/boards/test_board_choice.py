"""A set-up or an approval gives a node only to the board that the operator means and may trust."""

import os
import shutil

import pytest
from board_network import STATION, requires_root
from playwright.sync_api import expect

from load_tool.api_client import HttpStatusError
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until

pytestmark = requires_root

SETUP = ("station", "setup", "--yes")


def list_roles(board):
    return [role for role in ("coordinator", "device") if (board.directory / role).exists()]


def test_repeated_setup_and_recovery_of_a_shared_board(network):
    network.create_station("--boards", 2, "--devices", 2, "-k", 1, "-f", 0, coordinator_count=1)
    secured, exposed = (network.add_board(serial).switch_on() for serial in ("secured", "exposed"))
    for board in (secured, exposed):
        board.wait_for_log("is blank")
    # With this timeout the command ends as soon as it has stored its plan.
    with pytest.raises(LoadToolError, match="have not confirmed their files"):
        network.run_on_station(*SETUP, "--coordinator-boards", "exposed", "--timeout-seconds", 0)
    network.run_on_station(*SETUP, "--coordinator-boards", "secured")
    assert [list_roles(secured), list_roles(exposed)] == [["coordinator", "device"], ["device"]]

    # The state after a power loss between the installations of the board's two nodes.
    secured.switch_off()
    shutil.rmtree(secured.directory / "device")
    station = network.directory / STATION
    (station / "first-boards.toml").rename(station / "unfinished-setup.toml")
    secured.switch_on()
    network.run_on_station(*SETUP)
    assert list_roles(secured) == ["coordinator", "device"]

    def fetch_device_board():
        return network.connect_client().fetch_json("/v1/status")["devices"][0]["board"]

    # Drains and updates restart the nodes that have the same board together.
    network.wait_for_states()
    assert fetch_device_board() == "coordinator-0"
    network.add_board("separate").switch_on()
    network.wait_for_pending("separate")
    network.run_on_station("board", "approve", "separate", "--device", 0, "--yes")
    wait_until(
        lambda: all(node["serial"] for node in network.fetch_boards()["nodes"]),
        "the station has recorded its boards",
    )
    assert fetch_device_board() == "device-0"

    secured.switch_off()
    network.add_board("spare").switch_on().wait_for_log("is blank")
    with pytest.raises(LoadToolError, match=r"(?s)store does not run.*revokes device 0.*y/N"):
        network.run_on_station("board", "approve", "spare", "--coordinator", 0)


def test_excluded_board_gets_no_secrets_of_another_station(network):
    liar = network.set_up_small_station()[1]
    network.cause_exclusion(liar, 1)
    liar.write_blank_image()
    liar.switch_on()
    south = ("--directory", "cooperative/stations/south")
    network.run_codedlm(
        *("init", *south, "--coordinator", "192.168.1.20", "--devices", 1, "-k", 1, "-f", 0),
        "--allow-unsafe-layout",
    )
    for serial in ("south-a", "south-b"):
        network.add_board(serial).switch_on()
    setup = (*SETUP, *south, "--device-boards", "south-b", "--coordinator-boards")
    with pytest.raises(LoadToolError, match=r"(?s)served at station north.*was excluded"):
        network.run_codedlm(*setup, liar.serial)
    network.run_codedlm(*setup, "south-a")

    wait_until(lambda: liar.serial in network.run_codedlm("board", "list", *south), "it is pending")
    network.boards[0].switch_off()  # The coordinator of north.
    with pytest.raises(LoadToolError, match=r"(?s)at station north is unknown.*y/N"):
        network.run_codedlm("board", "approve", liar.serial, "--coordinator", 0, *south)
    assert list_roles(liar) == []


def test_page_keeps_the_selected_slot_and_replaces_only_the_device_that_it_shows(network, browser):
    # Chromium aborts a navigation when a new link gets its IPv6 address, so these links come first.
    spares = [network.add_board(serial) for serial in ("spare-a", "spare-b")]
    devices = network.set_up_small_station()
    for board in spares:
        board.switch_on()
    devices[0].switch_off()
    network.wait_for_states({"device-0": "unavailable"})
    network.wait_for_pending("spare-a", "spare-b")
    client = network.connect_client()
    launcher = network.directory / "chromium"
    launcher.write_text(f'#!/bin/sh\nexec nsenter --net --target {os.getpid()} chromium "$@"\n')
    launcher.chmod(0o755)
    with browser.browser_type.launch(executable_path=launcher) as lan_browser:
        page = lan_browser.new_page(ignore_https_errors=True)
        page.goto(f"{client.url}/station#key={client.api_key}")
        first, second = (page.get_by_role("form", name=f"spare-{name}") for name in "ab")
        first.get_by_label("Slot").select_option("1")
        devices[3].switch_off()
        expect(first).to_contain_text("board 3 (unavailable)")
        expect(first.get_by_label("Slot")).to_have_value("1")

        second.get_by_label("Slot").select_option("0")
        page.route("**/v1/boards", lambda route: route.abort())
        expect(page.locator("#admission")).to_contain_text("This list may be outdated")
        client.fetch_json("/v1/boards/spare-a/approve", "POST", {"device": 0})
        second.get_by_role("button").click()
        expect(page.locator("#admission")).to_contain_text("device 0 has changed")
    with pytest.raises(HttpStatusError, match=r"HTTP 409.*device 1 has changed"):
        body = {"device": 1, "expected_generation": 0, "expected_state": "excluded"}
        client.fetch_json("/v1/boards/spare-b/approve", "POST", body)
    network.wait_for_pending("spare-b")
