"""Hosts that the operator installs from a node's directory, in a station of a cooperative."""

import shutil

import pytest
from board_network import (
    BACKUP,
    COORDINATOR_HOSTS,
    ONE_DEVICE,
    SMALL_CODE,
    STATION,
    UPDATE,
    requires_root,
)
from test_certificates import fetch_expiry_time

from clock_offset import make_clock_launcher
from load_tool.api_client import HttpStatusError
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = requires_root

RELATIVE_DATA = ("--coordinator-option", "data_directory=data")
RELATIVE_DEVICE_DATA = ("--device-option", "data_directory=data")


def check_manual_device_is_refused(network):
    host = network.add_board("manual")
    network.install_node(host, "device", 0)
    wait_until(
        lambda: any(text in host.read_log() for text in ("revoked", "serving slot")),
        "the coordinator accepts or refuses the host",
    )
    assert "serving slot" not in host.read_log()


def test_replacement_of_a_coordinator_outranks_an_approved_board(network):
    network.create_station(*ONE_DEVICE, *RELATIVE_DATA, coordinator_count=2)
    first_board = [network.add_board(serial).switch_on() for serial in "abc"][1]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b")
    for serial in ("spare-1", "spare-2"):
        (network.boards[-1] if serial == "spare-2" else first_board).cut_power()
        network.add_board(serial).switch_on()
        network.wait_for_states({"coordinator-1": "unavailable"})
        network.wait_for_pending(serial)
        network.run_on_station("board", "approve", serial, "--coordinator", 1, "--yes")
        network.wait_for_states()
    network.boards[-1].cut_power()
    network.wait_for_states({"coordinator-1": "unavailable"})
    assert "(generation 3)" in network.run_on_station("replace", "--coordinator", 1)
    network.install_node(network.add_board("manual", COORDINATOR_HOSTS[1]), "coordinator", 1)
    network.wait_for_states()


def test_renewed_certificate_outlasts_the_data_directory(network):
    network.create_station(*ONE_DEVICE, *RELATIVE_DATA, *RELATIVE_DEVICE_DATA)
    station = network.directory / STATION
    run_command(
        *make_clock_launcher(days=-300), get_binary_path(), "enroll", "--directory", station
    )
    hosts = [network.add_board("manual", address) for address in COORDINATOR_HOSTS]
    for node_id, host in enumerate(hosts):
        network.install_node(host, "coordinator", node_id)
    network.install_node(network.add_board("manual"), "device", 0)
    hosts[0].wait_for_log("serves the API")
    network.wait_for_states()
    client = network.connect_client()
    installed_expiry_time = fetch_expiry_time(client)
    network.run_codedlm("cooperative", "renew", "--cooperative", "cooperative")
    expiry_time = fetch_expiry_time(client)
    assert expiry_time > installed_expiry_time

    hosts[0].switch_off()
    for name in ("data", "spec-cache"):
        shutil.rmtree(hosts[0].directory / name)
    network.install_node(hosts[0], "coordinator", 0)
    network.wait_for_states()
    wait_until(lambda: fetch_expiry_time(client) == expiry_time, "the renewal is restored")

    # A newly installed chain takes precedence over the stored renewal of the former one.
    run_command(
        *make_clock_launcher(days=-100), get_binary_path(), "enroll", "--directory", station
    )
    network.install_node(hosts[0], "coordinator", 0)
    network.wait_for_states()
    network.check_answer()
    assert installed_expiry_time < fetch_expiry_time(client) < expiry_time


def test_renewed_certificate_outlasts_the_data_directory_of_the_only_coordinator(network):
    network.create_station(*ONE_DEVICE, *RELATIVE_DATA, coordinator_count=1)
    station = network.directory / STATION
    run_command(
        *make_clock_launcher(days=-300), get_binary_path(), "enroll", "--directory", station
    )
    host = network.add_board("manual", COORDINATOR_HOSTS[0])
    network.install_node(host, "coordinator", 0)
    wait_until(lambda: any(host.directory.glob("spec-cache/*")), "the store has the spec")
    network.run_codedlm("cooperative", "renew", "--cooperative", "cooperative")
    expiry_time = fetch_expiry_time(network.connect_client())
    host.switch_off()
    (host.directory / "data").rename(host.directory / "lost-data")
    network.install_node(host, "coordinator", 0)
    wait_until(lambda: host.read_log().count("serves the API") == 2, "the coordinator restarts")
    assert fetch_expiry_time(network.connect_client()) == expiry_time


def start_manual_station(network):
    """Returns the hosts of the three coordinators."""
    network.create_station(*ONE_DEVICE, *RELATIVE_DATA, *RELATIVE_DEVICE_DATA)
    hosts = [network.add_board("manual", address) for address in COORDINATOR_HOSTS]
    for node_id, host in enumerate(hosts):
        network.install_node(host, "coordinator", node_id)
    network.install_node(network.add_board("manual"), "device", 0)
    for host in hosts:
        host.wait_for_log("serves the API")
    network.wait_for_states()
    return hosts


def test_restored_renewal_yields_to_a_later_one_in_the_store(network):
    hosts = start_manual_station(network)
    client = network.connect_client()

    def renew_certificates(offset_days):
        arguments = ("cooperative", "renew", "--cooperative", network.directory / "cooperative")
        run_command(*make_clock_launcher(days=offset_days), get_binary_path(), *arguments)
        return fetch_expiry_time(client)

    def restart_coordinator():
        network.install_node(hosts[0], "coordinator", 0)
        network.wait_for_states()
        network.check_answer()

    renew_certificates(-300)
    [renewal_file] = (hosts[0].directory / "spec-cache").glob("https-chain-*.pem")
    backup_chain = renewal_file.read_text()
    expiry_time = renew_certificates(-1)
    latest_chain = renewal_file.read_text()
    hosts[0].switch_off()
    renewal_file.write_text(backup_chain)
    restart_coordinator()
    wait_until(lambda: fetch_expiry_time(client) == expiry_time, "the later renewal is restored")
    assert renewal_file.read_text() == latest_chain

    # A new renewal counts even if it expires earlier, as after the correction of a clock.
    corrected_expiry_time = renew_certificates(-100)
    assert corrected_expiry_time < expiry_time
    restart_coordinator()
    assert fetch_expiry_time(client) == corrected_expiry_time

    # Without the store, the command fails and no coordinator serves a chain that could be lost.
    for host in hosts[1:]:
        host.switch_off()
    wait_until(lambda: not client.fetch_json("/v1/spec")["has_store"], "the store is unavailable")
    with pytest.raises(LoadToolError, match="3 of 3 certificates were not renewed"):
        renew_certificates(-200)
    assert fetch_expiry_time(client) == corrected_expiry_time


def test_no_generation_of_a_coordinator_is_issued_twice(network):
    network.create_station(*ONE_DEVICE, coordinator_count=2)
    boards = [network.add_board(serial).switch_on() for serial in "abc"]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b")
    station = network.directory / STATION
    backup = shutil.copytree(station, network.directory / "backup")
    boards[1].cut_power()
    network.wait_for_states({"coordinator-1": "unavailable"})
    for generation in (1, 2):
        report = network.run_on_station("replace", "--coordinator", 1)
        assert f"(generation {generation})" in report
        shutil.copytree(backup, station, dirs_exist_ok=True)
    network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    report = network.run_on_station("board", "approve", "spare", "--coordinator", 1, "--yes")
    assert "generation 3" in report
    network.wait_for_states()

    for body in ({"generation": 1}, {"device": 0}, {"device": 1, "generation": 1}):
        with pytest.raises(HttpStatusError, match="HTTP 400"):
            network.connect_client().fetch_json("/v1/boards/generations", "POST", body)


def test_replacement_of_a_device_needs_the_store_and_an_approval_revokes_it(network):
    network.create_station(*ONE_DEVICE, *RELATIVE_DEVICE_DATA, coordinator_count=1)
    coordinator, device = (network.add_board(serial).switch_on() for serial in "ab")
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a")
    device.switch_off()
    coordinator.switch_off()
    certificate_file = network.directory / STATION / "device-0/certificate.pem"
    certificate = certificate_file.read_text()
    with pytest.raises(LoadToolError, match="the station must record the device's new generation"):
        network.run_on_station("replace", "--device", 0)
    assert certificate_file.read_text() == certificate

    coordinator.switch_on()
    network.wait_for_states({"coordinator-0": "paused", "device-0": "unavailable"})
    for _ in range(2):
        network.run_on_station("replace", "--device", 0)
    spare = network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    # As the station page does, but with a token, because no device has confirmed the store.
    client = network.connect_client(key=network.sign_operator_token())
    client.fetch_json("/v1/boards/spare/approve", "POST", {"device": 0})
    network.wait_for_states()
    spare.switch_off()
    network.wait_for_states({"coordinator-0": "paused", "device-0": "unavailable"})
    check_manual_device_is_refused(network)


def test_renewal_needs_more_descriptors_than_the_soft_limit(network):
    start_manual_station(network)
    command = ("cooperative", "renew", "--cooperative", network.directory / "cooperative")
    assert run_command("prlimit", "--nofile=8:", get_binary_path(), *command).count("valid") == 3


def set_up_manual_device(network):
    """The coordinator is a board."""
    network.create_station(*ONE_DEVICE, *RELATIVE_DEVICE_DATA, coordinator_count=1)
    _, device = (network.add_board(serial).switch_on() for serial in "ab")
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a")
    network.back_up_cooperative()
    device.write_blank_image()
    network.run_on_station("replace", "--device", 0)
    network.install_node(device, "device", 0)
    device.wait_for_log("serving slot")
    network.wait_for_states()
    return device


def test_enroll_in_a_backup_writes_no_revoked_generation(network):
    set_up_manual_device(network)
    for selection in (("--device", 0), ()):
        with pytest.raises(LoadToolError, match=r"generation 1 of device-0.*replace --device 0"):
            network.run_codedlm("enroll", *selection, "--directory", BACKUP)
        network.run_on_station("enroll", *selection)


def test_enroll_accepts_the_certificate_of_a_reinstated_device(network):
    network.create_station(*SMALL_CODE, *RELATIVE_DATA, *RELATIVE_DEVICE_DATA, coordinator_count=1)
    network.run_on_station("enroll")
    network.install_node(network.add_board("manual", COORDINATOR_HOSTS[0]), "coordinator", 0)
    hosts = [network.add_board("manual") for _ in range(4)]
    for slot, host in enumerate(hosts):
        network.install_node(host, "device", slot)
    network.wait_for_states()
    hosts[1].start_lying("device.toml", "data")

    def is_excluded_after_answer():
        network.check_answer()
        return network.connect_client().fetch_json("/v1/status")["exclusions"]

    wait_until(is_excluded_after_answer, "device 1 is excluded")
    network.install_node(hosts[1], "device", 1)
    network.run_on_station("board", "reinstate", "--device", 1, "--reason", "it had overheated")
    assert "device-1 (generation 0)" in network.run_on_station("enroll")
    network.install_node(hosts[1], "device", 1)
    network.wait_for_states()


def fetch_device_config_state(network):
    nodes = network.connect_client().fetch_json("/v1/spec")["nodes"]
    [node] = (node for node in nodes if node["node"] == "device-0")
    assert not node["has_board"]
    return node["config"]


def test_repeated_update_fails_while_a_manual_device_lacks_the_change(network):
    device = set_up_manual_device(network)
    network.add_option("device", "thread_count = 1")
    for _ in range(2):
        with pytest.raises(LoadToolError, match="device-0, which lacks the change"):
            network.run_on_station(*UPDATE, "--all-at-once")
    network.install_node(device, "device", 0)
    wait_until(lambda: fetch_device_config_state(network) == "current", "the device has the change")
    assert "device-0" not in network.run_on_station(*UPDATE, "--all-at-once").splitlines()[-1]


def test_device_without_its_agent_reports_its_relocated_config_as_current(network):
    network.create_station(*ONE_DEVICE, coordinator_count=1)
    coordinator, device = (network.add_board(serial).switch_on() for serial in "ab")
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a")
    device.switch_off()
    coordinator.switch_off()  # This empties its list of boards.
    coordinator.switch_on()
    config_file = device.directory / "device/device.toml"
    assert str(device.directory) in config_file.read_text()
    device.start_program(get_binary_path(), "device", "--config", config_file)
    network.wait_for_states()
    assert fetch_device_config_state(network) == "current"


def test_hosts_get_a_key_from_the_store_and_options_from_their_directories(network):
    hosts = start_manual_station(network)
    network.back_up_cooperative()
    previous_key = network.read_api_key()
    network.run_on_station(*UPDATE, "--new-api-key")
    for node_id, host in enumerate(hosts):
        network.check_key_is_refused(previous_key, node_id)
        assert host.read_log().count("serves the API") == 1

    network.add_option("coordinator", "notice = 'Frost'")
    network.run_on_station("enroll")
    network.install_node(hosts[0], "coordinator", 0)
    network.wait_for_states()
    wait_until(lambda: "Frost" in network.fetch_spec(1)["content"]["station_toml"], "it is stored")
    with pytest.raises(LoadToolError, match="coordinator-1, which lacks the change"):
        network.run_on_station(*UPDATE)
    for node_id in (1, 2):
        network.install_node(hosts[node_id], "coordinator", node_id)
    network.wait_for_states()
    assert "has generation 3 " in network.run_on_station(*UPDATE)

    # `enroll` in a backup cannot ask the station, and its files then change nothing in the store.
    spec = network.fetch_spec()
    for host in hosts:
        host.switch_off()
    for count in range(1, 4):
        network.add_option("coordinator", f"# Edit {count}", BACKUP)
        network.run_codedlm("enroll", "--directory", BACKUP)
    for node_id, host in enumerate(hosts):
        shutil.rmtree(host.directory / "spec-cache")
        network.install_node(host, "coordinator", node_id, BACKUP)
    network.wait_for_states()
    for node_id in range(3):
        network.check_key_is_refused(previous_key, node_id)
        assert network.fetch_spec(node_id) == spec


def test_files_without_a_record_give_the_first_generation_of_most_voters(network):
    """Up to version 0.4.0 there is no spec.json, and a coordinator can have a replaced key."""
    network.create_station(*ONE_DEVICE, *RELATIVE_DATA, *RELATIVE_DEVICE_DATA)
    station = network.directory / STATION
    for path in list(station.rglob("spec.json")):
        path.unlink()
    replaced_key = "sk-" + "0" * 64
    (station / "coordinator-1/api-key").write_text(replaced_key)
    hosts = [network.add_board("manual", address) for address in COORDINATOR_HOSTS]
    for node_id in (1, 2, 0):
        network.install_node(hosts[node_id], "coordinator", node_id)
        hosts[node_id].wait_for_log("serves the API")
    network.install_node(network.add_board("manual"), "device", 0)
    network.wait_for_states(client=network.connect_client(1))
    network.check_key_is_refused(replaced_key, 1)
    network.add_option("coordinator", "notice = 'Frost'")
    network.run_on_station("enroll")  # This fails unless the directory has the station's revision.
    assert network.fetch_spec(1)["generation"] == 1
