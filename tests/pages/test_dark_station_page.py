"""The chat page continues at a peer station when its own has lost power."""

from page_support import (
    ask_question,
    download_json,
    fix_answer_length,
    open_page,
    wait_for_outcome,
    wait_for_text,
)
from playwright.sync_api import expect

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

# An answer takes at least 6 s at the home station.
SLOW_DEVICE = {"stall_probability": 1, "stall_min_ms": 3, "stall_max_ms": 3}


def test_answer_and_next_question_move_to_a_peer(page, tiny_model, tmp_path):
    options_by_name = {"north": ("--faulty-devices",), "south": ()}
    with start_cooperative(tiny_model, tmp_path / "cooperative", options_by_name) as started:
        (north, south), key = started
        north.set_device_fault(north.devices[0], "throttle", SLOW_DEVICE)
        home = connect_member(north, key)
        fix_answer_length(page, 120)
        open_page(page, home)
        path = "/v1/requests/" + ask_question(page, "Will it freeze?").headers["x-request-id"]
        wait_for_text(page)
        cut_power(north)
        wait_for_outcome(page, "120 tokens, computed at north, south.")
        text = page.locator(".answer-text").inner_text()
        assert "ticket" not in page.evaluate("JSON.stringify(localStorage)")

        page.get_by_label("Your question").fill("And tomorrow?")
        page.get_by_role("button", name="Send").click()
        expect(page.locator(".answer .badge").last).to_contain_text("computed at south.")
        restore_power(north)
        wait_until(lambda: home.fetch_json(path)["state"] == "completed", "the home copy is done")
        assert home.fetch_json(path)["text"] == text

        # The export asks each request's station for its record, but only a listed peer.
        urls = []
        page.on("request", lambda request: urls.append(request.url))
        wait_for_peers([north, south])
        page.reload()
        download_json(page, "Export")
        assert any(url.startswith(south.replicas[0].url) for url in urls)
        page.goto("about:blank")
        run_cooperative_command(tmp_path / "cooperative", "cooperative", "remove", "south", "--yes")
        wait_until(lambda: home.fetch_json("/v1/peers")["peers"] == [], "south is not listed")
        urls.clear()
        open_page(page, home)
        assert len(download_json(page, "Export")["turns"]) == 2
        assert not any(url.startswith(south.replicas[0].url) for url in urls)


def test_audit_at_a_peer_survives_its_serving_coordinator(page, tiny_model, tmp_path):
    directory = tmp_path / "cooperative"
    peer_arguments = ("--devices", 4, "-k", 2, "-f", 1)
    with (
        start_cooperative(tiny_model, directory, {"north": ()}) as ([north], key),
        start_station(tiny_model, directory / "stations/south", peer_arguments) as south,
    ):
        run_cooperative_command(directory, "cooperative", "sync")
        wait_for_peers([north, south])
        fix_answer_length(page, 8)
        open_page(page, connect_member(north, key))
        page.wait_for_function("() => localStorage.getItem('codedlm.peers')")
        cut_power(north)

        def is_submission(response):
            return response.url.endswith("/v1/chat/completions") and response.ok

        # The page reaches no record until the serving coordinator is down.
        page.route("**/v1/requests/**", lambda route: route.abort())
        page.get_by_label("Your question").fill("Will it freeze?")
        with page.expect_response(is_submission) as submission:
            page.get_by_role("button", name="Send").click()
        wait_for_outcome(page, "computed at south.")
        [index] = [
            index
            for index, replica in enumerate(south.replicas)
            if submission.value.url.startswith(f"{replica.url}/")
        ]
        south.kill_nodes([south.coordinators[index]], with_store_members=True)
        page.unroute("**/v1/requests/**")
        expect(page.locator(".audit")).to_have_text("Audit passed")
        [request] = download_json(page, "Export")["turns"][0]["requests"]
        assert len(request["token_ids"]) == 8
        assert request["receipt"]["token_ids"] == request["token_ids"]
