"""A cooperative of small local stations, and the steps of a station's outage."""

from contextlib import ExitStack, contextmanager

from load_tool.api_client import ApiClient
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command, start_station

SMALLEST_STATION = ("--coordinators", 1, "--devices", 1, "-k", 1, "-f", 0)


def run_cooperative_command(directory, *arguments):
    return run_command(get_binary_path(), *arguments, "--cooperative", directory).strip()


@contextmanager
def start_cooperative(model, directory, options_by_name):
    """Yields the stations and a member's key, once each station has the others as ready peers."""
    run_command(get_binary_path(), "cooperative", "init", "--directory", directory)
    with ExitStack() as stack:
        stations = [
            stack.enter_context(
                start_station(model, directory / "stations" / name, (*SMALLEST_STATION, *options))
            )
            for name, options in options_by_name.items()
        ]
        run_cooperative_command(directory, "cooperative", "sync")
        wait_for_peers(stations)
        yield stations, run_cooperative_command(directory, "key", "create", "Ana")


def wait_for_peers(stations):
    def is_connected(replica):
        states = [peer["state"] for peer in replica.fetch_json("/v1/status")["peers"]]
        members = replica.fetch_json("/v1/fleet")["stations"]
        return states == ["ready"] * (len(stations) - 1) and all(entry["url"] for entry in members)

    wait_until(lambda: all(is_connected(s.replicas[0]) for s in stations), "all are peers")


def connect_member(station, key):
    return ApiClient(station.replicas[0].url, key)


def cut_power(station):
    station.kill_nodes(station.nodes, with_store_members=True)


def restore_power(station):
    for node in station.nodes:
        station.start_node(node)
    wait_until(lambda: all(map(station.has_joined, station.nodes)), "the station is back")
