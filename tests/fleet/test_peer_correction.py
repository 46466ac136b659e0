"""The proxy and the correction of an answer that a peer station has served."""

import pytest

from api_support import call_api, start_proxy
from audit_support import start_miscomputing
from cooperative_support import (
    connect_member,
    cut_power,
    restore_power,
    run_cooperative_command,
    start_cooperative,
    wait_for_peers,
)
from load_tool.api_client import ApiClient
from load_tool.processes import wait_until
from load_tool.station import start_station

PEER_OPTIONS = ("--coordinators", 2, "--devices", 1, "-k", 1, "-f", 0)
REQUEST = {"model": "any", "prompt": "Frost?", "max_tokens": 20, "extra_body": {"ignore_eos": True}}


def test_proxy_reads_a_correction_at_a_peer(tiny_model, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    directory = tmp_path / "cooperative"
    with (
        start_cooperative(tiny_model, directory, {"north": ()}) as ([north], key),
        start_station(tiny_model, directory / "stations/south", PEER_OPTIONS) as south,
    ):
        run_cooperative_command(directory, "cooperative", "sync")
        start_miscomputing(south, 0, "always")
        wait_for_peers([north, south])
        with start_proxy(connect_member(north, key)) as proxy:
            cut_power(north)
            client = ApiClient(str(proxy.base_url).removesuffix("/v1/"), key)
            failed_paths = []

            def has_failed_answer():
                answers = [proxy.completions.create(**REQUEST) for _ in range(4)]
                for answer in answers:
                    path = f"/v1/requests/{answer.id}"
                    wait_until(
                        lambda path=path: client.fetch_json(path)["audit"] != "pending",
                        "the audit has ended",
                    )
                    if client.fetch_json(path)["audit"] == "failed":
                        failed_paths.append(path)
                return bool(failed_paths)

            wait_until(has_failed_answer, "an answer has failed its audit")
            [path, *_] = failed_paths
            wait_until(lambda: client.fetch_json(path).get("correction"), "it has a correction")
            restore_power(north)
            correction_id = client.fetch_json(path)["correction"]
            assert call_api(client, "GET", f"/v1/requests/{correction_id}").status == 200


def wait_for_record(client, path):
    """Returns the first record that a station gives after its restart."""

    def fetch_record():
        reply = call_api(client, "GET", path)
        assert reply.status in (200, 503)
        return reply.status == 200 and reply.body

    return wait_until(fetch_record, "the restarted station serves the record")


@pytest.fixture
def continued_answer(tiny_model, tmp_path, monkeypatch):
    """Yields once the home station has its own copy of an answer that its peer has finished."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    options_by_name = {
        "north": ("--faulty-devices", "--coordinator-option", "min_local_job_count=8"),
        "south": (),
    }
    with start_cooperative(tiny_model, tmp_path / "cooperative", options_by_name) as started:
        (north, south), key = started
        stalls = {"stall_probability": 1, "stall_min_ms": 5, "stall_max_ms": 5}
        north.set_device_fault(north.devices[0], "throttle", stalls)
        home = connect_member(north, key)
        with start_proxy(home) as proxy:
            stream = proxy.completions.create(**REQUEST | {"max_tokens": 120}, stream=True)
            chunks = [next(stream) for _ in range(10)]
            cut_power(north)
            chunks += stream
            assert chunks[-1].computed_at == ["north", "south"]
            path = f"/v1/requests/{chunks[0].id}"
            restore_power(north)
            assert wait_for_record(home, path)["computed_at"] == ["north"]
            yield home, south, ApiClient(str(proxy.base_url).removesuffix("/v1/"), key), path


def test_proxy_gives_no_record_of_another_copy(continued_answer):
    _, peer_station, client, path = continued_answer
    cut_power(peer_station)
    assert call_api(client, "GET", path).status == 503
    restore_power(peer_station)
    assert wait_for_record(client, path)["computed_at"] == ["north", "south"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the proxy keeps no durable state")
def test_restarted_proxy_gives_no_record_of_another_copy(continued_answer):
    home, _, _, path = continued_answer
    with start_proxy(home) as proxy:
        record = proxy.get(path.removeprefix("/v1"), cast_to=object)
    assert record["computed_at"] == ["north", "south"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the proxy keeps the peer's name")
def test_proxy_gives_the_record_of_a_copy_that_it_has_replayed(continued_answer):
    _, peer_station, client, path = continued_answer
    cut_power(peer_station)
    with client.send_request("GET", f"{path}/stream") as response:
        response.read()
    assert call_api(client, "GET", path).status == 200
