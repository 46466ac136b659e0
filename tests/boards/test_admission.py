"""Blank boards become a station, and no board gets or regains a slot without an approval."""

import subprocess
import time

import pytest
from board_network import COORDINATOR_HOSTS, STATION, read_guide_commands, requires_root

from load_tool.api_client import ApiClient, HttpStatusError
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = requires_root


def list_admissions(network, node_name):
    records = network.fetch_boards()["admissions"]
    return [
        (record["generation"], record["action"], record["serial"], record["reason"])
        for record in records
        if record["node"] == node_name
    ]


def test_the_guide_gives_an_answer_in_five_commands_and_a_swap_in_one(network):
    [create_cooperative] = read_guide_commands("1. Create the cooperative")
    station_commands = read_guide_commands("3. Set up a station")
    [approve_device, approve_coordinator] = read_guide_commands("Swap a board")
    assert len([create_cooperative, *station_commands]) <= 5

    network.run_codedlm(*create_cooperative)
    secured_serials = station_commands[1][-1].split(",")
    coordinators = [network.add_board(serial).switch_on() for serial in secured_serials]
    devices = [network.add_board(f"board-{slot:02}").switch_on() for slot in range(11)]
    outputs = [network.run_codedlm(*command, input_text="y\n") for command in station_commands]
    assert all(board.serial in outputs[1] for board in network.boards)
    assert station_commands[-1][0] == "ask" and outputs[-1].strip()
    network.wait_for_states()
    request_id = network.check_answer()

    devices[4].switch_off()
    spare = network.add_board(approve_device[2]).switch_on()
    network.wait_for_states({"device-4": "unavailable"})
    network.wait_for_pending(spare.serial)
    assert "device-4, generation 1" in network.run_codedlm(*approve_device)
    network.wait_for_states()

    spare = network.add_board(approve_coordinator[2]).switch_on()
    network.wait_for_pending(spare.serial)
    with pytest.raises(LoadToolError, match="coordinator 1 is running"):
        network.run_codedlm(*approve_coordinator)
    coordinators[1].break_down()
    network.wait_for_states({"coordinator-1": "unavailable"})
    assert "coordinator-1, generation 1" in network.run_codedlm(*approve_coordinator)
    network.wait_for_states()
    assert COORDINATOR_HOSTS[1] in spare.list_addresses()
    new_coordinator = network.connect_client(1)
    assert new_coordinator.fetch_json(f"/v1/requests/{request_id}")["id"] == request_id
    network.check_answer(new_coordinator)

    # Replaced boards that return give up their nodes, and become spares.
    devices[4].switch_on()
    coordinators[1].switch_on()
    coordinators[1].set_link("up")
    network.wait_for_pending(devices[4].serial, coordinators[1].serial)
    assert coordinators[1].list_addresses() == {coordinators[1].address}
    assert not list(coordinators[1].directory.rglob("station-secret"))
    network.wait_for_states()
    network.check_answer()

    # Neither question is answered, so nothing changes.
    former_device = ("board", "approve", devices[4].serial)
    with pytest.raises(LoadToolError, match=r"(?s)device-4 +0 +setup.*station's secrets.*y/N"):
        network.run_on_station(*former_device, "--coordinator", 1)
    with pytest.raises(LoadToolError, match=r"(?s)revokes device 1 at .*, which is ready.*y/N"):
        network.run_on_station(*former_device, "--device", 1, input_text="n\n")
    network.wait_for_pending(devices[4].serial, coordinators[1].serial)
    network.run_on_station(*former_device, "--device", 1, input_text="y\n")
    devices[4].wait_for_log("in use as device-1")


def test_a_blank_board_and_an_excluded_board_stay_out_until_approved(network):
    liar = network.set_up_small_station()[1]
    network.cause_exclusion(liar, 1)
    blank_board = network.add_board("blank").switch_on()
    liar.switch_on().wait_for_log("this board is excluded as device-1")
    liar.write_blank_image()
    liar.switch_on()
    pending = network.wait_for_pending(liar.serial, blank_board.serial)
    assert [board["excluded_from_device"] for board in pending] == [None, 1]
    assert "was excluded from slot 1" in network.run_on_station("board", "list")

    administrator = network.connect_client()
    user_key = administrator.fetch_json("/v1/keys", "POST", {"user": "maria"})["key"]
    for key, status in (("", 401), (user_key, 403)):
        client = ApiClient(administrator.url, key, administrator.tls_context)
        for path in ("/v1/boards/blank/approve", "/v1/devices/1/reinstate"):
            with pytest.raises(HttpStatusError, match=f"HTTP {status}"):
                client.fetch_json(path, "POST", {"reason": "test"})
    with pytest.raises(HttpStatusError, match="from slot 1, so its approval needs a reason"):
        administrator.fetch_json(f"/v1/boards/{liar.serial}/approve", "POST", {})
    approval = ("board", "approve", liar.serial)
    for options, message in (
        (("--yes",), r"(?s)device-1 +0 +setup .* excluded.*needs --reason"),
        (("--reason", "new card"), "(?s)has sent a wrong share.*no board was approved"),
        (("--yes", "--reason", "new card", "--coordinator", 0), "cannot become a coordinator"),
    ):
        with pytest.raises(LoadToolError, match=message):
            network.run_on_station(*approval, *options)
    time.sleep(3)  # Each pending board reports several times.
    for board in (liar, blank_board):
        files = {path.name for path in board.directory.iterdir()}
        assert files == {"key.pem", "certificate.pem", "root-ca.pem"}
    assert network.fetch_boards()["nodes"][2]["state"] == "excluded"

    network.run_on_station(*approval, "--reason", "new card, José checked it", input_text="y\n")
    network.wait_for_states()
    network.check_answer()
    network.wait_for_pending(blank_board.serial)

    network.cause_exclusion(liar, 1)
    liar.switch_on().wait_for_log("has excluded this device")
    network.run_on_station("board", "reinstate", "--device", 1, "--reason", "overheated")
    network.wait_for_states()
    network.check_answer()
    assert list_admissions(network, "device-1") == [
        (0, "setup", liar.serial, None),
        (1, "approval", liar.serial, "new card, José checked it"),
        (2, "reinstatement", liar.serial, "overheated"),
    ]
    assert "overheated" in network.run_on_station("board", "history")

    network.cause_exclusion(liar, 1)
    exclusions = administrator.fetch_json("/v1/status")["exclusions"]
    assert [exclusion["generation"] for exclusion in exclusions] == [0, 1, 2]


def test_an_approval_names_one_board_and_refuses_bad_input(network):
    network.set_up_small_station()
    duplicates = [network.add_board("same").switch_on() for _ in range(2)]
    pending = network.wait_for_pending("same", "same")
    [board_id] = [board["id"] for board in pending if board["address"] == duplicates[1].address]
    duplicates[1].wait_for_log(f"pending as {board_id}")
    for path, body, message in (
        ("boards/same/approve", {"device": 0}, "2 pending boards claim to be same"),
        ("boards/absent/approve", {}, "HTTP 404.*no pending board"),
        (f"boards/{board_id}/approve", {}, "no device is excluded or unavailable"),
        (f"boards/{board_id}/approve", {"device": 4}, "HTTP 400.*'device'"),
        (f"boards/{board_id}/approve", {"slot": 1}, "HTTP 400.*'slot'"),
        (f"boards/{board_id}/approve", {"device": 0, "reason": "x" * 501}, "at most 500 bytes"),
        ("devices/0/reinstate", {"reason": "test"}, "device 0 is not excluded"),
        ("devices/0/reinstate", {"reason": " "}, "needs a reason"),
        ("devices/4/reinstate", {"reason": "test"}, "the ids are 0 to 3"),
    ):
        with pytest.raises(HttpStatusError, match=message):
            network.connect_client().fetch_json(f"/v1/{path}", "POST", body)
    with pytest.raises(LoadToolError, match="already set up"):
        network.run_on_station("station", "setup", "--yes")

    network.run_on_station("board", "approve", board_id, "--device", 3, "--yes")
    duplicates[1].wait_for_log("in use as device-3")
    network.wait_for_states()
    assert not (duplicates[0].directory / "device").exists()


def test_setup_approves_only_the_confirmed_boards_of_this_cooperative(network):
    network.create_station("--devices", 1, "-k", 1, "-f", 0, coordinator_count=1)
    network.run_codedlm("cooperative", "init", "--directory", "other")
    foreign_board = network.add_board("foreign")
    foreign_board.join_file = network.directory / "other/join.toml"
    foreign_board.switch_on()
    with pytest.raises(LoadToolError, match=r"only 0 of the station's 2 boards.* join file"):
        network.run_on_station("station", "setup", "--timeout-seconds", 0)

    boards = [network.add_board(serial).switch_on() for serial in ("first", "second", "third")]
    setup = ("station", "setup", "--coordinator-boards", "second", "--spare-boards", "first")
    mistyped = ("--coordinator-boards", "secnod", "--spare-boards", "first")
    with pytest.raises(LoadToolError, match="id secnod; pending boards: second third"):
        network.run_on_station("station", "setup", *mistyped)
    network.edit_spec("192.168.1.10", "192.168.7.10")
    with pytest.raises(LoadToolError, match=r"not in the network of .* 192\.168\.7\.10"):
        network.run_on_station(*setup)
    network.edit_spec("192.168.7.10", "192.168.1.10")
    with pytest.raises(LoadToolError, match="no board was approved"):
        network.run_on_station(*setup, input_text="\n")
    assert not [path for board in boards for path in board.directory.rglob("*.toml")]
    network.run_on_station(*setup, input_text="Yes\r\n")
    network.wait_for_states()
    foreign_board.wait_for_log("the certificate is not trusted")
    network.wait_for_pending("first")
    wait_until(
        lambda: [node["serial"] for node in network.fetch_boards()["nodes"]] == ["second", "third"],
        "the station has recorded its first boards",
    )


def test_boards_with_two_roles_join_and_are_updated_without_broadcast(network):
    network.create_station("--boards", 5, "--devices", 5, "-k", 2, "-f", 1)
    join_file = network.directory / "cooperative/join.toml"
    text = join_file.read_text().replace("addresses = []", f"addresses = {COORDINATOR_HOSTS}")
    join_file.write_bytes(b"\xef\xbb\xbf" + text.replace("\n", "\r\n").encode())  # As Notepad does.
    chains = "".join(
        f"chain {hook} {{\ntype filter hook {hook} priority 0\n"
        "ip daddr { 192.168.1.255, 224.0.0.0/4 } drop\n}\n"
        for hook in ("forward", "output")
    )
    run_command("nft", "-f", "-", input_text=f"table bridge test {{\n{chains}}}\n")
    boards = [network.add_board(f"board-{index}").switch_on() for index in range(5)]
    addresses = ("--board-addresses", ",".join(f"192.168.1.{100 + index}" for index in range(6)))
    with pytest.raises(LoadToolError, match="only 0 of the station's 5 boards"):
        network.run_on_station("station", "setup", "--timeout-seconds", 0)
    network.run_on_station(
        *("station", "setup", "--yes", "--coordinator-boards", "board-0,board-1,board-2"),
        *addresses,
    )
    network.wait_for_states()

    boards[2].break_down()
    network.add_board("spare").switch_on()
    network.wait_for_states({"coordinator-2": "unavailable", "device-2": "unavailable"})
    network.wait_for_pending("spare")
    network.run_on_station("board", "approve", "spare", "--coordinator", 2)
    network.wait_for_states()
    network.check_answer()

    key = network.run_codedlm("key", "create", "José García", "--cooperative", "cooperative")
    spare = network.connect_client(2)
    assert ApiClient(spare.url, key.strip(), spare.tls_context).fetch_json("/v1/models")["data"]
    assert "has generation 1 " in network.run_on_station("station", "update", *addresses)
    network.edit_spec(
        "[coordinator_options]\n", "[coordinator_options]\nnotice = 'Frost tonight'\n"
    )
    assert "has generation 2 " in network.run_on_station("station", "update", *addresses)
    for coordinator_id in range(3):
        status = network.connect_client(coordinator_id).fetch_json("/v1/status")
        assert status["notice"] == "Frost tonight"
    network.check_answer()


def test_an_interrupted_setup_continues_and_an_update_adds_a_slot(network):
    network.create_station("--devices", 1, "-k", 1, "-f", 0, coordinator_count=1)
    address_holder = network.add_board("printer", COORDINATOR_HOSTS[0])
    coordinator, device = (network.add_board(serial).switch_on() for serial in ("a", "b"))
    setup = ("station", "setup", "--coordinator-boards", "a")
    command = [get_binary_path(), *setup, "--directory", network.directory / STATION]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline().startswith(b"NODE")
        device.switch_off()
        process.stdin.write(b"y\n")
        process.stdin.flush()
        coordinator.wait_for_log(f"{COORDINATOR_HOSTS[0]}: another machine has it")
        process.kill()
    assert coordinator.list_addresses() == {coordinator.address}
    address_holder.set_link("down")
    device.switch_on()
    network.run_on_station(*setup, "--yes")
    network.wait_for_states()

    update = ("station", "update", "--all-at-once")
    network.edit_spec("_count = 1", "_count = 2")
    with pytest.raises(
        LoadToolError, match=r"no board was changed.* k \+ f = 2 devices, but 1 run"
    ):
        network.run_on_station(*update)
    network.edit_spec("data_shard_count = 2", "data_shard_count = 1")
    assert "device-1 does not run" in network.run_on_station(*update)
    network.add_board("c").switch_on().wait_for_log("this board is pending")
    network.run_on_station("board", "approve", "c", "--device", 1)
    network.wait_for_states()
    network.edit_spec("data_shard_count = 1", "data_shard_count = 2")
    network.run_on_station(*update)
    assert network.connect_client().fetch_json("/v1/status")["code"] == {"n": 2, "k": 2, "f": 0}
    network.check_answer()


def test_an_exclusion_at_another_station_of_the_cooperative_counts(network):
    liar = network.set_up_small_station()[1]
    network.cause_exclusion(liar, 1)
    liar.write_blank_image()
    south = ("--directory", "cooperative/stations/south")
    network.run_codedlm(
        *("init", *south, "--coordinator", "192.168.1.20", "--devices", 1, "-k", 1, "-f", 0),
        "--allow-unsafe-layout",
    )
    for serial in ("south-a", "south-b"):
        network.add_board(serial).switch_on()
    network.run_codedlm("station", "setup", *south, "--yes", "--coordinator-boards", "south-a")
    liar.switch_on()
    wait_until(lambda: liar.serial in network.run_codedlm("board", "list", *south), "it is pending")
    with pytest.raises(LoadToolError, match=r"(?s)served at station north.*needs --reason"):
        network.run_codedlm("board", "approve", liar.serial, "--device", 0, "--yes", *south)
