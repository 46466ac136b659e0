"""Drives the fleet page against real stations. CODEDLM_FLEET_SIZE sets their number."""

import os
import re

import pytest
from page_support import assert_no_horizontal_overflow, open_page
from playwright.sync_api import expect

from health_support import SMALL_STATION, exclude_liar, restart_with_full_disk
from load_tool.fleet import start_fleet
from station_checks import needs_root

pytestmark = pytest.mark.xdist_group("pages")

STATION_COUNT = int(os.environ.get("CODEDLM_FLEET_SIZE", "3"))


@needs_root
def test_fleet_page_names_the_station_with_a_liar_and_that_with_a_full_disk(
    page, tiny_model, tmp_path
):
    layouts = [(*SMALL_STATION, "--coordinators", 1)] * STATION_COUNT
    with start_fleet(tiny_model, tmp_path, layouts) as stations:
        open_page(page, stations[0].replicas[0], "/station")
        page.get_by_role("link", name="Fleet").click()
        expect(page.locator("#stations .ok")).to_have_count(STATION_COUNT)

        liar_index, full_index = STATION_COUNT // 2, STATION_COUNT - 1
        exclude_liar(stations[liar_index], stations[liar_index].devices[1])
        restart_with_full_disk(stations[full_index], stations[full_index].devices[2])
        expect(page.locator("#stations .card:nth-child(-n + 2)")).to_have_text(
            [
                re.compile(f"^station-{liar_index}degradeddevice 1 is excluded"),
                re.compile(f"^station-{full_index}degradeddevice 2 has a full disk: 0 MiB"),
            ]
        )
        expect(page.locator("#headline")).to_have_text(f"{STATION_COUNT} stations")
        expect(page.locator("#details")).to_have_text(f"2 degraded, {STATION_COUNT - 2} ok")
        assert_no_horizontal_overflow(page)

        replica = stations[full_index].replicas[0]
        link = page.get_by_role("link", name=f"station-{full_index}", exact=True)
        expect(link).to_have_attribute("href", f"{replica.url}/station")
        open_page(page, replica, "/station")
        expect(page.locator("#headline")).to_have_text("Degraded")
        expect(page.locator("#reasons")).to_contain_text("device 2 has a full disk")
        expect(page.locator("#devices .impaired h3")).to_have_text("Board 2")
