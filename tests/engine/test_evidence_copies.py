"""An exclusion's evidence outlives the disk of the coordinator that wrote it (P5)."""

from contextlib import suppress

import pytest

from load_tool.api_client import CONNECTION_ERRORS
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from station_checks import get_model_directory, run_checked_traffic


def test_every_replica_serves_evidence_after_its_writer_is_wiped(launch_station):
    station = launch_station("--faulty-devices")

    def list_exclusions():
        return station.replicas[0].fetch_json("/v1/status")["exclusions"]

    with run_checked_traffic(station, client_count=1) as traffic:
        traffic.apply_fault("lie", "device:2", mode="off_by_one")
        [exclusion] = wait_until(list_exclusions, "device 2 is excluded")
        traffic.apply_fault("wipe_restart", f"coordinator:{exclusion['coordinator']}")
        traffic.wait_for_rejoin()

    def download_all_copies():
        with suppress(*CONNECTION_ERRORS):
            paths = (station.download_evidence(exclusion | {"coordinator": i}) for i in range(3))
            return {path.read_bytes() for path in paths}
        return None

    assert len(wait_until(download_all_copies, "every replica has the evidence")) == 1
    path = station.download_evidence(exclusion)
    model_directory = get_model_directory(station)
    run_command(get_binary_path(), "evidence", "verify", path, "--model", model_directory)


def test_commands_use_neither_a_damaged_copy_nor_a_coordinator_without_the_store(
    launch_station, tmp_path
):
    station = launch_station("--faulty-devices", "--no-restart", "--devices", 4, "-k", 2, "-f", 1)
    station.set_device_fault(station.devices[1], "lie", {"mode": "off_by_one"})

    def generate_and_list_exclusions():
        station.replicas[0].fetch_json("/v1/completions", "POST", {"prompt": "a", "max_tokens": 30})
        return station.replicas[0].fetch_json("/v1/status")["exclusions"]

    name = wait_until(generate_and_list_exclusions, "device 1 is excluded")[0]["evidence_file"]
    paths = [node.data_directory / "evidence" / name for node in station.coordinators]
    wait_until(lambda: all(path.exists() for path in paths), "every coordinator has the file")
    content = paths[0].read_bytes()
    paths[0].write_bytes(content[:100] + bytes([content[100] ^ 1]) + content[101:])
    command = (get_binary_path(), "evidence", "list", "--directory", station.directory)
    run_command(*command, "--download", tmp_path / "download")
    assert (tmp_path / "download" / name).read_bytes() == content
    wait_until(lambda: paths[0].read_bytes() == content, "the copy is replaced")

    station.kill_nodes(station.coordinators, with_store_members=True)
    station.start_node(station.coordinators[0])

    def fetch_status():
        with suppress(*CONNECTION_ERRORS):
            return station.replicas[0].fetch_json("/v1/status")

    wait_until(fetch_status, "coordinator 0 answers")
    with pytest.raises(LoadToolError, match="exclusions may be missing"):
        run_command(*command)
