"""Each command is killed before each of its renames and connections in turn, and then repeated."""

import itertools
import shutil
import subprocess

import pytest
from board_network import BACKUP, COORDINATOR_HOSTS, ONE_DEVICE, STATION, UPDATE, requires_root

from interruptions import generate_interruptions
from load_tool.processes import wait_until
from load_tool.station import get_binary_path

pytestmark = [requires_root, pytest.mark.parametrize("syscall", ["/^rename", "connect"])]


@pytest.fixture
def host(network):
    """The only coordinator of a station, which is manually installed."""
    options = ("--coordinator-option", "data_directory=data")
    network.create_station(*ONE_DEVICE, *options, coordinator_count=1)
    host = network.add_board("manual", COORDINATOR_HOSTS[0])
    network.install_node(host, "coordinator", 0)
    wait_until(lambda: any(host.directory.glob("spec-cache/*")), "the store has the spec")
    return host


@pytest.mark.usefixtures("host")
def test_key_change_leaves_exactly_one_valid_key_in_the_directory(network, syscall):
    keys = {network.read_api_key()}
    arguments = (*UPDATE, "--new-api-key", "--directory", STATION)
    for _ in generate_interruptions(network.directory, syscall, arguments):
        network.run_on_station(*UPDATE)
        network.run_on_station("key", "list")
        keys.add(network.read_api_key())
        assert network.fetch_spec()["generation"] == len(keys)
        for key in keys - {network.read_api_key()}:
            network.check_key_is_refused(key, 0)
    assert network.read_api_key() not in keys


def test_export_into_an_old_copy_never_turns_its_file_into_an_edit(network, host, syscall):
    network.back_up_cooperative()
    network.add_option("coordinator", "notice = 'Current'")
    network.run_on_station("enroll")
    network.install_node(host, "coordinator", 0)
    network.wait_for_states({"coordinator-0": "paused", "device-0": "unavailable"})
    network.run_on_station(*UPDATE)
    spec = network.fetch_spec()
    old_copy = shutil.copytree(network.directory / BACKUP, network.directory / "old-copy")

    def restore_old_copy():
        shutil.rmtree(network.directory / BACKUP)
        shutil.copytree(old_copy, network.directory / BACKUP)

    arguments = ("station", "export", "--directory", BACKUP)
    for _ in generate_interruptions(network.directory, syscall, arguments, restore_old_copy):
        update = [get_binary_path(), *UPDATE, "--directory", network.directory / BACKUP]
        result = subprocess.run(update, capture_output=True, text=True)
        assert result.returncode == 0 or "this directory is outdated" in result.stderr
        network.run_codedlm(*arguments)
        assert "Current" in (network.directory / BACKUP / "coordinator-0/station.toml").read_text()
        assert network.fetch_spec() == spec


def test_enrollment_gives_files_that_advance_the_store(network, host, syscall):
    notices = itertools.count()

    def edit_spec():
        network.add_option("coordinator", f"# Edit {next(notices)}")

    arguments = ("enroll", "--directory", STATION)
    for _ in generate_interruptions(network.directory, syscall, arguments, edit_spec):
        network.run_codedlm(*arguments)
    network.install_node(host, "coordinator", 0)
    network.wait_for_states({"coordinator-0": "paused", "device-0": "unavailable"})
    network.run_on_station(*UPDATE)
    spec = network.fetch_spec()
    assert spec["generation"] == 1 + next(notices)
    assert spec["content"]["station_toml"] == (host.directory / "station.toml").read_text()


@pytest.mark.usefixtures("host")
def test_replacement_issues_no_generation_that_the_store_lacks(network, syscall):
    certificate_file = network.directory / STATION / "authority/device-0.pem"
    arguments = ("replace", "--device", 0, "--directory", STATION)
    for _ in generate_interruptions(network.directory, syscall, arguments):
        command = ["openssl", "x509", "-noout", "-subject", "-in", certificate_file]
        subject = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        generation = int(subject.rpartition("-")[2])
        assert generation <= network.fetch_boards()["nodes"][1]["issued_generation"]
