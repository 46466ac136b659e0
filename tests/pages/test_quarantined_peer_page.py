"""The chat page and a peer station that is put in quarantine after it has answered."""

from concurrent.futures import ThreadPoolExecutor

from page_support import download_json, fix_answer_length, open_page, wait_for_outcome

from audit_support import start_miscomputing
from cooperative_support import (
    connect_member,
    cut_power,
    restore_power,
    run_cooperative_command,
    start_cooperative,
    wait_for_peers,
)
from load_tool.processes import wait_until
from load_tool.station import start_station

HOME_OPTIONS = (
    *("--coordinators", 2, "--devices", 1, "-k", 1, "-f", 0),
    *("--coordinator-option", "min_local_job_count=0"),  # An idle peer gets a part of each burst.
)
BODY = {"max_tokens": 20, "ignore_eos": True}
PREFIX = "The plots by the river. " * 12
BODIES = [BODY | {"prompt": f"{PREFIX}Plot {index}", "seed": index} for index in range(8)]


def test_page_reads_its_record_at_a_quarantined_peer(page, tiny_model, tmp_path):
    directory = tmp_path / "cooperative"
    with (
        start_cooperative(tiny_model, directory, {"south": ()}) as ([south], key),
        start_station(tiny_model, directory / "stations/north", HOME_OPTIONS) as north,
    ):
        run_cooperative_command(directory, "cooperative", "sync")
        wait_for_peers([north, south])
        home = connect_member(north, key)
        fix_answer_length(page, 8)
        open_page(page, home)
        page.wait_for_function("() => localStorage.getItem('codedlm.peers')")
        cut_power(north)
        page.get_by_label("Your question").fill("Will it freeze?")
        page.get_by_role("button", name="Send").click()
        wait_for_outcome(page, "computed at south.")
        page.goto("about:blank")
        restore_power(north)
        start_miscomputing(south, 0, "always")
        wait_for_peers([north, south])

        def has_peer_job():
            with ThreadPoolExecutor(len(BODIES)) as pool:
                answers = pool.map(
                    lambda body: home.fetch_json("/v1/completions", "POST", body), BODIES
                )
                return ["south"] in [answer["computed_at"] for answer in answers]

        wait_until(has_peer_job, "south computes an answer")
        wait_until(
            lambda: north.fetch_statuses()[0]["peers"][0]["state"] == "quarantined",
            "south is in quarantine",
        )
        open_page(page, home)
        # The export reads the record in the same way as the polls of its audit.
        [request] = download_json(page, "Export")["turns"][0]["requests"]
        assert request["token_ids"] is not None
