"""`codedlm station update` either applies a change fully, or leaves the station as it was."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from board_network import BACKUP, COORDINATOR_HOSTS, STATION, UPDATE, requires_root

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from maintenance_load import run_checked_load

pytestmark = requires_root

ALL_AT_ONCE = (*UPDATE, "--all-at-once")
BROKEN_DEVICE_OPTION = "memory_bytes = 900000000000000"
BROKEN_COORDINATOR_OPTION = "etcd_executable = 'absent'"
ERROR_GRACE_S = 5  # ConfigTrial::kErrorGraceDuration.


def read_board_configs(network):
    return [path.read_text() for path in sorted(network.directory.glob("board-*/[cd]*/*.toml"))]


def check_failed_update(network, command, expected_error):
    """Afterwards restores station.toml to the station's spec."""
    configs = read_board_configs(network)
    assert len(configs) >= len(network.connect_client().fetch_json("/v1/spec")["nodes"])
    with pytest.raises(LoadToolError, match=expected_error):
        network.run_on_station(*command)
    assert read_board_configs(network) == configs
    network.wait_for_states()
    assert "drained" not in network.run_on_station("status")
    assert "previous station.toml" in network.run_on_station("station", "export")


def interrupt_update(network, command, has_reached_step):
    arguments = [get_binary_path(), *command, "--directory", network.directory / STATION]
    with subprocess.Popen(arguments) as process:
        try:
            wait_until(lambda: process.poll() is not None or has_reached_step(), "the step")
        finally:
            process.kill()
    assert process.returncode == -signal.SIGKILL


def test_invalid_change_reaches_no_board(network):
    network.set_up_minimal_station(3)
    options = "[coordinator_options]\n"
    for old_text, new_text, expected_error in (
        ("device_count = 1", "device_count = 2", "n, k or f needs --all-at-once"),
        ("192.168.1.11", "192.168.1.21", "host or ports needs --all-at-once"),
        ("192.168.1.11", network.boards[-1].address, "which another board has now"),
        *(
            (options, f"{options}{line}\n", expected_error)
            for line, expected_error in (
                ("""request_defaults = '{"temprature": 0.2}'""", "request_defaults.*temprature"),
                ("memory_bytes = 900000000000000", "physical memory"),
                ("device_memory_bytes = 1000000", "memory"),
            )
        ),
    ):
        network.edit_spec(old_text, new_text)
        check_failed_update(network, UPDATE, f"no board was changed.*{expected_error}")
    network.edit_spec("codedlm/coordinator", "codedlm/moved")
    check_failed_update(network, ALL_AT_ONCE, "no board was changed.*outdated or empty store")
    assert network.fetch_spec()["generation"] == 1
    assert not any("exited" in board.read_log() for board in network.boards)

    client = network.connect_client(1)
    client.fetch_json("/v1/maintenance/drains/coordinator", "POST")
    network.run_on_station(*ALL_AT_ONCE, "--new-api-key")
    assert network.connect_client(1).fetch_json("/v1/maintenance")["is_coordinator_drained"]
    network.run_on_station("resume")

    network.add_option("device", "thread_count = 1")
    command = (*UPDATE, "--timeout-seconds", 20)
    check_failed_update(network, command, "rolled back.*without a node to spare")


@pytest.mark.starts_first
def test_station_finishes_an_interrupted_rollout_and_rolls_back_a_broken_one_under_load(network):
    coordinators, devices = network.set_up_redundant_station()
    clients = [network.connect_client(index) for index in range(3)]
    with run_checked_load(clients, [network.model], reconnects=True, client_count=2):
        network.add_option("device", "thread_count = 1")
        network.edit_spec("codedlm/coordinator", "codedlm/moved")
        interrupt_update(network, UPDATE, lambda: network.fetch_spec(2)["generation"] == 2)
        network.back_up_cooperative()
        for board in devices:
            wait_until(
                lambda board=board: "thread_count = 1" in board.read_config("device"),
                f"{board.serial} has the change",
            )
        assert "has generation 2 " in network.run_on_station(*UPDATE)
        assert all((board.directory / "data/moved/store").exists() for board in coordinators)

        network.add_option("device", BROKEN_DEVICE_OPTION)
        check_failed_update(network, UPDATE, "was rolled back.*device exited")

    # A copy from during the first update has no state that could undo it.
    assert "has generation 4 " in network.run_codedlm(*UPDATE, "--directory", BACKUP)
    assert "thread_count = 1" in devices[0].read_config("device")


def test_boards_revert_a_spec_that_stops_the_store_but_keep_its_key(network):
    coordinators = network.set_up_minimal_station(3)
    previous_key = network.read_api_key()
    configs = read_board_configs(network)
    network.add_option("coordinator", BROKEN_COORDINATOR_OPTION)
    interrupt_update(
        network,
        (*ALL_AT_ONCE, "--new-api-key"),
        lambda: all("absent" in board.read_config("coordinator") for board in coordinators[:2]),
    )
    coordinators[0].switch_on()  # A power loss during the trial.
    wait_until(lambda: read_board_configs(network) == configs, "the boards have reverted")
    network.wait_for_states()
    wait_until(lambda: "exited" in network.fetch_spec()["rollback_reason"], "the rollback")
    network.check_answer()  # The drain ends without the command.
    for coordinator_id in range(3):
        network.check_key_is_refused(previous_key, coordinator_id)
    check_failed_update(network, UPDATE, "was rolled back.*coordinator exited")


def test_rollback_beside_a_broken_coordinator_resumes_the_station(network):
    broken = network.set_up_minimal_station(3)[2]
    broken.switch_off()
    data_directory = broken.directory / "data/coordinator"
    data_directory.rename(broken.directory / "lost-data")
    data_directory.touch()  # The coordinator then exits at each start.
    broken.switch_on()

    def count_exits():
        return broken.read_log().split("reverting")[-1].count("exited with code 1\n")

    wait_until(lambda: count_exits() > 3, "the coordinator keeps exiting")
    network.wait_for_states({"coordinator-2": "unavailable"})
    network.add_option("coordinator", "notice = 'Frost'")
    with pytest.raises(LoadToolError, match="board of coordinator-2 keeps its previous files"):
        network.run_on_station(*ALL_AT_ONCE, "--timeout-seconds", 3600)
    wait_until(lambda: count_exits() > 3, "it does so with its previous files")
    network.edit_spec("Frost", "Hail")
    network.add_option("device", BROKEN_DEVICE_OPTION)
    with pytest.raises(LoadToolError, match=r"was rolled back.*device exited"):
        network.run_on_station(*ALL_AT_ONCE, "--timeout-seconds", 3600)
    assert network.connect_client().fetch_json("/v1/status")["notice"] == "Frost"
    network.check_answer()


def test_update_continues_if_its_rollout_stops_the_coordinator_before_the_reply(network):
    coordinators = network.set_up_minimal_station(3)
    coordinators[2].switch_off()
    # Without the third voter, the reply to a write waits for this witness.
    device = network.boards[-1]
    device.switch_off()
    network.add_option("coordinator", "notice = 'Frost'")
    with ThreadPoolExecutor() as pool:
        update = pool.submit(network.run_on_station, *ALL_AT_ONCE)
        wait_until(
            lambda: update.done() or "Frost" in coordinators[0].read_config("coordinator"),
            "coordinator 0 has the change",
        )
        device.switch_on()
        coordinators[2].switch_on()
        assert "has generation 2" in update.result()
    network.wait_for_states()
    network.check_answer()


def test_board_that_missed_a_change_pulls_it_when_it_reports_again(network):
    _, devices = network.set_up_redundant_station()
    network.edit_spec("max_faulty_count = 1", "max_faulty_count = 0")
    check_failed_update(network, ALL_AT_ONCE, "from 1 to 0.*--allow-unsafe-layout")
    devices[3].block_reports()
    devices[4].switch_off()
    network.wait_for_states({"device-4": "unavailable"})
    wait_until(
        lambda: not network.connect_client().fetch_json("/v1/spec")["nodes"][6]["has_board"],
        "the last report of device 3 has expired",
    )
    network.add_option("device", "thread_count = 1")
    with pytest.raises(LoadToolError, match=r"(?s)device-3, which lacks.*device-4 does not run"):
        network.run_on_station(*ALL_AT_ONCE)
    devices[3].unblock_reports()
    devices[4].switch_on()
    wait_until(
        lambda: all("thread_count = 1" in board.read_config("device") for board in devices),
        "all boards have the change",
    )
    network.wait_for_states()
    network.check_answer()


@pytest.mark.starts_first
def test_addresses_change_despite_an_interruption_and_a_taken_one_is_rolled_back(network):
    coordinators = network.set_up_minimal_station(3)
    request_id = network.check_answer()
    printer = network.add_board("printer", "192.168.1.211")
    network.edit_spec("192.168.1.1", "192.168.1.21")
    check_failed_update(network, ALL_AT_ONCE, "rolled back.*another machine")
    printer.set_link("down")

    network.edit_spec("192.168.1.1", "192.168.1.21")
    interrupt_update(
        network,
        ALL_AT_ONCE,
        lambda: any("192.168.1.210" in board.read_config("coordinator") for board in coordinators),
    )
    network.run_on_station(*ALL_AT_ONCE)
    network.coordinator_hosts = [f"192.168.1.21{index}" for index in range(3)]
    for index, board in enumerate(coordinators):
        assert board.list_addresses() == {board.address, network.coordinator_hosts[index]}
        client = network.connect_client(index)
        assert client.fetch_json(f"/v1/requests/{request_id}")["id"] == request_id
        network.check_answer(client)


def move_to_another_subnet(network):
    script = "address flush dev switch\naddress add 10.9.0.2/24 dev switch\n"
    run_command("ip", "-batch", "-", input_text=script)
    for board in network.boards:
        board.change_address(board.address.replace("192.168.1.", "10.9.0."))
    network.edit_spec("192.168.1.", "10.9.0.")
    network.coordinator_hosts = [
        host.replace("192.168.1.", "10.9.0.") for host in COORDINATOR_HOSTS
    ]


def test_station_follows_its_boards_into_another_subnet(network):
    coordinators = network.set_up_minimal_station(3)
    request_id = network.check_answer()
    move_to_another_subnet(network)
    with pytest.raises(LoadToolError, match=r"no coordinator answers, so .* --all-at-once"):
        network.run_on_station(*UPDATE)
    network.run_on_station(*ALL_AT_ONCE)
    assert not any((board.directory / "trial").exists() for board in coordinators)
    network.wait_for_states()
    assert network.connect_client(1).fetch_json(f"/v1/requests/{request_id}")["id"] == request_id
    network.check_answer()


def test_rollback_of_a_move_without_the_store_keeps_the_new_addresses(network):
    network.set_up_minimal_station(1)
    move_to_another_subnet(network)
    network.add_option("device", BROKEN_DEVICE_OPTION)
    with pytest.raises(LoadToolError, match=r"was rolled back.*device exited"):
        network.run_on_station(*ALL_AT_ONCE)
    network.wait_for_states()
    network.check_answer()


def test_trial_survives_a_boot_with_a_late_dhcp_lease(network):
    [board] = network.set_up_minimal_station(1)
    network.add_option("coordinator", "notice = 'Frost'")
    interrupt_update(network, ALL_AT_ONCE, lambda: "Frost" in board.read_config("coordinator"))
    board.switch_off()
    assert (board.directory / "trial").exists()
    board.run_program("ip", "address", "flush", "dev", "eth0")
    board.switch_on().wait_for_log("no interface is in its network")
    time.sleep(ERROR_GRACE_S + 1)
    board.run_program("ip", "address", "add", f"{board.address}/24", "dev", "eth0")
    network.wait_for_states()
    assert "reverting" not in board.read_log()
    assert network.connect_client().fetch_json("/v1/status")["notice"] == "Frost"


def test_update_uses_a_store_that_returns_during_its_discovery(network):
    _, *others = network.set_up_minimal_station(3)
    for board in others:
        board.switch_off()
    client = network.connect_client()
    wait_until(lambda: not client.fetch_json("/spec-revision")["has_store"], "the store stops")
    network.add_option("coordinator", "device_memory_bytes = 1000000")
    arguments = [get_binary_path(), *ALL_AT_ONCE, "--directory", network.directory / STATION]
    with subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True) as process:
        wait_until(
            lambda: process.poll() is not None or run_command("ss", "-Hltn", "sport = 7400"),
            "the discovery starts",
        )
        assert process.returncode is None, process.stderr.read()
        process.send_signal(signal.SIGSTOP)
        try:
            for board in others:
                board.switch_on()
            network.wait_for_states()
        finally:
            process.send_signal(signal.SIGCONT)
        assert "no board was changed" in process.stderr.read()


def test_enrolled_edit_is_rolled_back_or_applied_without_the_store(network):
    [coordinator] = network.set_up_minimal_station(1)
    network.back_up_cooperative()
    network.add_option("coordinator", "notice = 'Frost'")
    network.run_on_station(*ALL_AT_ONCE)
    config_file = coordinator.directory / "coordinator/coordinator.toml"
    coordinator.switch_off()
    config_file.write_text(f"{BROKEN_COORDINATOR_OPTION}\n{config_file.read_text()}")
    coordinator.switch_on().wait_for_log("exited")

    network.add_option("coordinator", "thread_count = 1", BACKUP)
    with pytest.raises(LoadToolError, match="this directory is outdated"):
        network.run_codedlm(*ALL_AT_ONCE, "--directory", BACKUP)
    with pytest.raises(LoadToolError, match="gives none of them new files"):
        network.run_on_station(*ALL_AT_ONCE, "--new-api-key")

    network.edit_spec("Frost", "Hail")
    network.add_option("device", BROKEN_DEVICE_OPTION)
    network.run_on_station("enroll")
    with pytest.raises(LoadToolError, match=r"was rolled back.*device exited"):
        network.run_on_station(*ALL_AT_ONCE)
    network.wait_for_states()
    assert network.connect_client().fetch_json("/v1/status")["notice"] == "Frost"
    network.check_answer()


def test_update_without_the_store_is_rolled_back_when_the_store_returns(network):
    first, *others = network.set_up_minimal_station(3)
    for board in others:
        board.switch_off()
    client = network.connect_client()
    wait_until(
        lambda: not client.fetch_json("/spec-revision")["has_store"], "the store has stopped"
    )
    network.add_option("coordinator", BROKEN_COORDINATOR_OPTION)
    interrupt_update(network, ALL_AT_ONCE, lambda: "absent" in first.read_config("coordinator"))
    first.wait_for_log("reverting")
    for board in others:
        board.switch_on()
    network.wait_for_states()
    wait_until(lambda: "exited" in network.fetch_spec()["rollback_reason"], "the rollback")
    assert BROKEN_COORDINATOR_OPTION not in network.fetch_spec()["content"]["station_toml"]


def test_update_delivers_a_new_name_also_to_a_coordinator_that_was_off(network):
    _, non_voter = network.set_up_minimal_station(2)
    cooperative = ("--cooperative", "cooperative")
    output = network.run_codedlm("key", "create", "Ana", *cooperative)
    key = next(word for word in output.split() if word.startswith("cdlm-"))
    administrator_client = network.connect_client(1)
    non_voter.switch_off()
    network.run_codedlm("cooperative", "remove", "north", "--yes", *cooperative)
    renamed = (network.directory / STATION).rename(network.directory / "cooperative/stations/east")
    for command in (("enroll",), ALL_AT_ONCE):
        network.run_codedlm(*command, "--directory", renamed)
    non_voter.switch_on()
    name_file = non_voter.directory / "coordinator/station-name"
    wait_until(lambda: name_file.read_text() == "east\n", "coordinator 1 has the name")
    network.wait_for_states(client=administrator_client)
    network.run_codedlm("cooperative", "sync", *cooperative)
    for coordinator_id in range(2):
        assert network.connect_client(coordinator_id, key=key).fetch_json("/v1/models")["data"]
