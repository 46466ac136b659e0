"""Devices whose boards have less memory than the configuration assumes."""

from api_support import make_request, post_completion
from load_tool.processes import wait_until


def test_unlimited_max_tokens_shrink_to_the_memory_that_the_devices_report(launch_station):
    station = launch_station(
        *("--coordinators", "1", "--devices", "4", "-k", "2", "-f", "1"),
        *("--coordinator-option", "device_memory_bytes=201000000"),
        *("--device-option", "memory_bytes=200800000"),
    )
    replica = station.replicas[0]
    wait_until(
        lambda: all(
            device["memory_bytes"] for device in replica.fetch_json("/v1/status")["devices"]
        ),
        "all devices have reported their memory",
    )
    # The first token is a stop token, so an accepted request ends at once.
    body = make_request(max_tokens=-1, logit_bias={"5": 100}, stop_token_ids=[5])
    reply = post_completion(replica, body)
    assert reply.status == 200, reply.body
