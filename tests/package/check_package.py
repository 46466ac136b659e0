"""The guides' commands on boards that run the built package. scripts/test-package runs this."""

import re
import shlex
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from legacy_release import LEGACY_BINARY, LEGACY_PACKAGE, LEGACY_VERSION, UpgradeLoad
from systemd_boards import REPOSITORY, SystemdBoard, create_cooperative, create_ssh_command

from boards.board_network import (
    COORDINATOR_HOSTS,
    SMALL_CODE,
    STATION,
    open_board_network,
    read_guide_commands,
    read_guide_lines,
)
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import Station, get_binary_path, run_command
from maintenance_load import run_checked_load

[PACKAGE] = (REPOSITORY / "build/packages").glob("codedlm_*.deb")
[FAULTY_DEVICE_PACKAGE] = (REPOSITORY / "build/packages").glob("codedlm-faulty-device_*.deb")
VERSION = PACKAGE.name.split("_")[1]
MAINTENANCE_GUIDE = REPOSITORY / "docs/guide/maintenance.md"
RELEASES = ["bookworm", "trixie", "forky", "sid"]


@pytest.fixture
def network(tmp_path, legacy_model, small_model):
    (tmp_path / "new-model").symlink_to(small_model)
    with open_board_network(tmp_path, legacy_model) as board_network:
        yield board_network


@pytest.fixture
def ssh_command(tmp_path):
    return create_ssh_command(tmp_path)


def prepare_boards(boards, prepare_board):
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(SystemdBoard.wait_for_boot, boards))
        list(pool.map(prepare_board, boards))


def connect_station(network):
    authority = network.directory / STATION / "authority"
    urls = [f"https://{host}:8443" for host in network.coordinator_hosts]
    key = (authority / "api-key").read_text().strip()
    return Station(urls, key, authority / "coordinator-ca.pem")


def wait_for_ready_nodes(station):
    def list_ready_nodes():
        statuses = station.fetch_statuses()
        nodes = [node for status in statuses for node in status["coordinators"] + status["devices"]]
        states = {node["state"] for node in nodes}
        return len(statuses) == 3 and states == {"ready"} and nodes

    return wait_until(list_ready_nodes, "every node is ready")


def run_timed_command(network, arguments, input_text=""):
    start_time = time.monotonic()
    script = f"{shlex.join(map(str, [get_binary_path(), *arguments]))} 2>&1 | tee /dev/stderr"
    shell = ("env", "--chdir", network.directory, "bash", "-o", "pipefail", "-c", script)
    print(run_command(*shell, input_text=input_text))
    print(f"'{shlex.join(map(str, arguments[:2]))}' took {time.monotonic() - start_time:.0f} s")


def change_model_under_load(network, station):
    [command] = read_guide_commands("Change the model", MAINTENANCE_GUIDE)
    with run_checked_load(station.replicas, [network.model, network.directory / "new-model"]):
        run_timed_command(network, command)
    wait_for_ready_nodes(station)


def run_upgrade(network):
    """Logs in as the guide says, but without this machine's own SSH settings."""
    [command] = read_guide_commands("Upgrade", MAINTENANCE_GUIDE)
    command[1] = PACKAGE
    index = command.index("--ssh") + 1
    command[index] += " -F none -o IdentitiesOnly=yes -o UserKnownHostsFile=operator-known-hosts"
    run_timed_command(network, command)
    assert fetch_versions(network) == {VERSION}


def fetch_versions(network):
    return {node["version"] for node in wait_for_ready_nodes(connect_station(network))}


def set_up_station(network, ssh_command, release, package):
    create_cooperative(network)
    addresses = [f"192.168.1.{100 + index}" for index in range(14)]
    boards = [SystemdBoard(network, ssh_command, release, address) for address in addresses]
    prepare_boards(boards, lambda board: board.write_image(package))
    serials = ",".join(board.serial for board in boards[:3])
    for command in read_guide_commands("Set up a station"):
        arguments = [re.sub(r"^\w{16},\w{16},\w{16}$", serials, word) for word in command]
        if command[0] == "init" and package == LEGACY_PACKAGE:
            # With this timeout, a request that merely waits for the upgrade would be refused.
            arguments += ["--boards", 14, "--coordinator-option", "refusal_timeout_seconds=30"]
        network.run_codedlm(*arguments, input_text="yes\n")
    return boards


def check_stored_answers(station, answers):
    for replica in station.replicas:
        paths = [f"/v1/requests/{answer.request_id}" for answer in answers]
        with ThreadPoolExecutor(8) as pool:
            for answer, stored in zip(answers, pool.map(replica.fetch_json, paths), strict=True):
                assert stored["token_ids"] == answer.token_ids
        assert replica.fetch_json("/v1/status")["exclusions"] == []


def replace_two_coordinators(network, ssh_command, boards):
    addresses = ["192.168.1.120", "192.168.1.121"]
    spares = [SystemdBoard(network, ssh_command, "bookworm", address) for address in addresses]
    prepare_boards(spares, lambda board: board.write_image(PACKAGE))
    prepare_boards(boards[1:3], SystemdBoard.switch_off)
    commands = read_guide_commands("Recover from two broken coordinators")
    for command, spare in zip(commands, spares, strict=True):
        command[2] = spare.serial
        run_timed_command(network, command, input_text="y\n")


def test_previous_release_is_upgraded_recovered_and_renumbered(network, ssh_command):
    network.program = LEGACY_BINARY
    boards = set_up_station(network, ssh_command, "bookworm", LEGACY_PACKAGE)
    network.program = get_binary_path()
    station = connect_station(network)

    boards[-1].run_script("mv .ssh/authorized_keys saved-key")
    with pytest.raises(LoadToolError, match=f"no board was changed.*SSH on {boards[-1].address}"):
        run_upgrade(network)
    assert fetch_versions(network) == {LEGACY_VERSION}
    boards[-1].run_script("mv saved-key .ssh/authorized_keys")
    with run_checked_load(
        station.replicas, [network.model], reconnects=True, client_count=25, load_class=UpgradeLoad
    ) as load:
        run_upgrade(network)
    check_stored_answers(station, load.answers)

    replace_two_coordinators(network, ssh_command, boards)
    wait_for_ready_nodes(station)
    check_stored_answers(station, load.answers)

    network.edit_spec("192.168.1.1", "192.168.1.3")
    for command in read_guide_commands("Change the addresses"):
        run_timed_command(network, command)
    network.coordinator_hosts = [f"192.168.1.3{index}" for index in range(3)]
    station = connect_station(network)
    wait_for_ready_nodes(station)
    check_stored_answers(station, load.answers)
    network.check_answer()


def restart_with_read_only_temporary_directories(board, station):
    def has_unavailable_device():
        statuses = station.fetch_statuses()
        return any(node["state"] != "ready" for status in statuses for node in status["devices"])

    board.run_script("systemctl stop codedlm-board")
    wait_until(has_unavailable_device, "the board's device is unavailable")
    board.run_script(
        "for path in /tmp /var/tmp; do mount -t tmpfs -o ro tmpfs $path; done\n"
        "systemctl start codedlm-board"
    )
    wait_for_ready_nodes(station)


@pytest.mark.parametrize("release", RELEASES)
def test_blank_boards_answer_and_change_their_model(network, ssh_command, release):
    boards = set_up_station(network, ssh_command, release, PACKAGE)
    change_model_under_load(network, connect_station(network))

    boards[-1].run_script("test ! -e /usr/bin/codedlm-faulty-device")
    boards[-1].install_package(FAULTY_DEVICE_PACKAGE)
    boards[-1].run_script("codedlm-faulty-device --help")
    restart_with_read_only_temporary_directories(boards[-1], connect_station(network))


def test_manual_hosts_are_upgraded_by_a_stop_and_a_start(network, ssh_command):
    """Runs the guide's steps for a release before 0.5.0, whose data tests/releases opens."""
    directory = network.directory / STATION
    hosts = ",".join(COORDINATOR_HOSTS)
    run_command(
        LEGACY_BINARY, "init", "--directory", directory, "--coordinator", hosts, *SMALL_CODE
    )
    names = {host: f"coordinator-{index}" for index, host in enumerate(COORDINATOR_HOSTS)}
    names |= {f"192.168.1.{100 + index}": f"device-{index}" for index in range(4)}

    def install_node(board):
        board.install_package(LEGACY_PACKAGE)
        board.copy_files(directory / names[board.address])
        board.run_script(f"codedlm-install-node {names[board.address]}")

    boards = [SystemdBoard(network, ssh_command, "bookworm", address) for address in names]
    prepare_boards(boards, install_node)
    run_command(LEGACY_BINARY, "model", "install", network.model, "--directory", directory)
    station = connect_station(network)
    with run_checked_load(station.replicas, [network.model]) as load:
        pass

    stop, _, start = read_guide_lines("From version 0.4.0 or earlier", "sudo", MAINTENANCE_GUIDE)
    prepare_boards(boards, lambda board: board.run_script(stop))
    prepare_boards(boards, lambda board: board.install_package(PACKAGE))
    prepare_boards(boards, lambda board: board.run_script(start))
    assert fetch_versions(network) == {VERSION}
    check_stored_answers(station, load.answers)
    change_model_under_load(network, station)
