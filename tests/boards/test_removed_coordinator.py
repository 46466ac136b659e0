"""A board that keeps a device beside a coordinator that station.toml no longer has."""

from board_network import COORDINATOR_HOSTS, STATION, requires_root

pytestmark = requires_root


def test_device_beside_a_removed_coordinator_gets_updates(network):
    network.run_codedlm("cooperative", "init", "--directory", "cooperative")
    hosts = ",".join([*COORDINATOR_HOSTS, "192.168.1.13"])
    network.run_on_station(
        *("init", "--coordinator", hosts, "--boards", 5, "--devices", 5, "-k", 2, "-f", 1),
        *("--coordinator-option", f"model_directory={network.model}"),
    )
    boards = [network.add_board(serial).switch_on() for serial in "abcde"]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b,c,d")
    network.wait_for_states()
    spec_file = network.directory / STATION / "station.toml"
    spec_file.write_text(spec_file.read_text().rpartition("[[coordinators]]")[0])
    network.edit_spec("shared_board_count = 4", "shared_board_count = 3")
    network.run_on_station("station", "update")

    network.edit_spec("[device_options]\n", "[device_options]\nthread_count = 1\n")
    assert "Boards updated: 5." in network.run_on_station("station", "update")
    for board in boards:
        assert "thread_count = 1" in (board.directory / "device/device.toml").read_text()
    network.wait_for_states()
    assert "192.168.1.13" not in boards[3].list_addresses()
    network.check_answer()
