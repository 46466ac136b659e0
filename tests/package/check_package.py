"""The guides' commands on boards that run the built package. scripts/test-package runs this."""

import re
import shlex
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from systemd_boards import REPOSITORY, SystemdBoard, create_cooperative, create_ssh_command

from boards.board_network import (
    COORDINATOR_HOSTS,
    STATION,
    open_board_network,
    read_guide_commands,
)
from health_support import get_state_ignoring_load
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import Station, get_binary_path, run_command
from maintenance_load import run_checked_load

[PACKAGE] = (REPOSITORY / "build/packages").glob("codedlm_*.deb")
[FAULTY_DEVICE_PACKAGE] = (REPOSITORY / "build/packages").glob("codedlm-faulty-device_*.deb")
VERSION = PACKAGE.name.split("_")[1]
FIRST_PACKAGE = REPOSITORY / "build-released/3606959.deb"
FIRST_BINARY = REPOSITORY / "build-released/3606959.root/usr/bin/codedlm"
PREVIOUS_PACKAGES = {
    "0.2.0": REPOSITORY / "build-released/b24739b.deb",
    "0.3.0": REPOSITORY / "build-released/d6595d2.deb",
}
MAINTENANCE_GUIDE = REPOSITORY / "docs/guide/maintenance.md"
RELEASES = ["bookworm", "trixie", "forky", "sid"]


@pytest.fixture
def network(tmp_path, tiny_model, small_model):
    (tmp_path / "new-model").symlink_to(small_model)
    with open_board_network(tmp_path, tiny_model) as board_network:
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
        states = set(map(get_state_ignoring_load, nodes))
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


def run_upgrade(network, ssh_command=None):
    """By default, logs in as the guide says, but without this machine's own SSH settings."""
    [command] = read_guide_commands("Upgrade", MAINTENANCE_GUIDE)
    command[1] = PACKAGE
    index = command.index("--ssh") + 1
    command[index] += " -F none -o IdentitiesOnly=yes -o UserKnownHostsFile=operator-known-hosts"
    if ssh_command:
        command[index] = shlex.join(ssh_command)
    run_timed_command(network, command)
    assert fetch_versions(network) == {VERSION}


def fetch_versions(network):
    return {node["version"] for node in wait_for_ready_nodes(connect_station(network))}


def relabel_package(directory, version):
    """Returns a copy of PACKAGE that differs only in its version, which must be equally long."""
    run_command("dpkg-deb", "--raw-extract", PACKAGE, directory)
    for path in directory / "DEBIAN/control", directory / "usr/bin/codedlm":
        pattern = rb"(?<![\d.])" + re.escape(VERSION.encode()) + rb"(?=[\0\n])"
        path.write_bytes(re.sub(pattern, version.encode(), path.read_bytes()))
    run_command("dpkg-deb", "-Znone", "--build", directory)
    return directory.with_suffix(".deb")


def set_up_station(network, ssh_command, release, package):
    create_cooperative(network)
    addresses = [f"192.168.1.{100 + index}" for index in range(14)]
    boards = [SystemdBoard(network, ssh_command, release, address) for address in addresses]
    prepare_boards(boards, lambda board: board.write_image(package))
    serials = ",".join(board.serial for board in boards[:3])
    for command in read_guide_commands("Set up a station"):
        arguments = [re.sub(r"^\w{16},\w{16},\w{16}$", serials, word) for word in command]
        if command[0] == "init" and package in PREVIOUS_PACKAGES.values():
            # With this timeout, a request that merely waits for the upgrade would be refused.
            arguments += ["--boards", 14, "--coordinator-option", "refusal_timeout_seconds=30"]
        network.run_codedlm(*arguments, input_text="yes\n")
    return boards


def test_upgrade_with_the_same_protocol_breaks_no_stream(network, ssh_command):
    former_version = re.sub(r"\d", "0", VERSION)
    former_package = relabel_package(network.directory / "former", former_version)
    set_up_station(network, ssh_command, "trixie", former_package)
    assert fetch_versions(network) == {former_version}
    replicas = connect_station(network).replicas
    with run_checked_load(replicas, [network.model], reconnects=True) as load:
        run_upgrade(network)
    assert not any(answer.is_resumed for answer in load.answers)


def check_stored_answers(station, answers):
    for replica in station.replicas:
        for answer in answers:
            stored = replica.fetch_json(f"/v1/requests/{answer.request_id}")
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


@pytest.mark.parametrize("version", PREVIOUS_PACKAGES)
def test_previous_release_is_upgraded_recovered_and_renumbered(network, ssh_command, version):
    package = PREVIOUS_PACKAGES[version]
    network.program = package.with_suffix(".root") / "usr/bin/codedlm"
    boards = set_up_station(network, ssh_command, "bookworm", package)
    network.program = get_binary_path()
    station = connect_station(network)

    boards[-1].run_script("mv .ssh/authorized_keys saved-key")
    with pytest.raises(LoadToolError, match=f"no board was changed.*SSH on {boards[-1].address}"):
        run_upgrade(network)
    assert fetch_versions(network) == {version}
    boards[-1].run_script("mv saved-key .ssh/authorized_keys")
    with run_checked_load(
        station.replicas, [network.model], reconnects=True, client_count=25, has_grammars=True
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


@pytest.mark.parametrize("release", RELEASES)
def test_blank_boards_answer_and_change_their_model(network, ssh_command, release):
    boards = set_up_station(network, ssh_command, release, PACKAGE)
    change_model_under_load(network, connect_station(network))

    boards[-1].run_script("test ! -e /usr/bin/codedlm-faulty-device")
    boards[-1].install_package(FAULTY_DEVICE_PACKAGE)
    boards[-1].run_script("codedlm-faulty-device --help")


@pytest.fixture
def released_boards(network, ssh_command):
    """A station of version 0.1.0, installed as its guide says. The coordinators are first."""
    directory = network.directory / STATION
    hosts = ",".join(COORDINATOR_HOSTS)
    run_command(FIRST_BINARY, "init", "--directory", directory, "--coordinator", hosts)
    names = {host: f"coordinator-{index}" for index, host in enumerate(COORDINATOR_HOSTS)}
    names |= {f"192.168.1.{100 + index}": f"device-{index}" for index in range(14)}

    def install_node(board):
        board.install_package(FIRST_PACKAGE)
        if board.address in COORDINATOR_HOSTS:
            board.copy_files(network.directory / "model")
            board.run_script("mv model /var/lib/codedlm/ && chmod -R a+rX /var/lib/codedlm/model")
        board.copy_files(directory / names[board.address])
        board.run_script(f"codedlm-install-node {names[board.address]}")

    boards = [SystemdBoard(network, ssh_command, "released", address) for address in names]
    prepare_boards(boards, install_node)
    wait_for_ready_nodes(connect_station(network))
    return boards


def test_undrained_upgrade_in_another_order_gives_correct_answers(network, released_boards):
    """Running answers move from a released owner to an upgraded standby."""
    station = connect_station(network)
    coordinators, devices = released_boards[:3], released_boards[3:]
    groups = [devices[:2], coordinators[2:], devices[2:], coordinators[1:2], coordinators[:1]]
    with run_checked_load(station.replicas, [network.model], reconnects=True) as load:
        for group in groups:
            prepare_boards(group, lambda board: board.install_package(PACKAGE))
            load.wait_for_answers(network.model)
    wait_for_ready_nodes(station)


def test_released_station_is_upgraded_under_load(network, ssh_command, released_boards):
    station = connect_station(network)
    with run_checked_load(
        station.replicas, [network.model], reconnects=True, client_count=25
    ) as load:
        run_upgrade(network, ssh_command)

    change_model_under_load(network, station)
    check_stored_answers(station, load.answers)
