"""The scenarios of the promise check. Each takes minutes, so `./test` does not run them.

    PROMISE_SEED=1 .venv/bin/pytest -s tests/tools/check_promises.py -k SCENARIO

They need root, for network namespaces. Each prints its report, and a failed one keeps its record
and its faults file. PROMISE_MODEL names a model directory to use in place of `tiny`.
"""

import json
import os
import random
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import asdict
from pathlib import Path

import pytest

from audit_support import start_miscomputing
from boards.board_network import COORDINATOR_HOSTS, open_board_network
from cooperative_support import run_cooperative_command, wait_for_peers
from library_support import run_library_command
from load_tool.api_client import CONNECTION_ERRORS
from load_tool.bit_flips import flip_bits
from load_tool.network_faults import NetworkFaults
from load_tool.processes import ProcessThrottle, find_children, wait_until
from load_tool.station import get_binary_path, get_excluded_devices, run_command, start_station
from promise_check.api_client import StationAddress
from promise_check.checks import find_violations
from promise_check.faults import (
    DeviceFaultInterval,
    InjectedFaults,
    Isolation,
    Liar,
    Outage,
    Slowdown,
)
from promise_check.recorder import Timeouts, record_station
from promise_check.report import format_report, load_check_input
from promise_check.traffic import CHAT_WORDS, TrafficOptions

SEED = int(os.environ.get("PROMISE_SEED", "1"))
BOARD_STATION = ("--devices", 11, "-k", 6, "-f", 2, "--faulty-devices")
SEVEN_DEVICES = ("--devices", 7, "-k", 4, "-f", 1, "--faulty-devices")
LIE_MODES = ("off_by_one", "zero_sum", "high_bit_flip", "random_in_range", "swap_rows")
REPORTED_METRICS = ("restored_blocks", "cached_tokens", "takeovers", "slice_tokens")
MAX_TOKEN_GAP_S = 2.0
MIN_DURATION_S = 40


def get_address(station, peer=None):
    urls = [replica.url for replica in station.replicas]
    return StationAddress(urls, station.cluster["api_key"], peer=peer and get_address(peer))


def have_nodes_joined(station, nodes):
    """Unlike `has_joined`, this accepts a device on probation and a coordinator in quarantine."""
    statuses = station.fetch_statuses()
    absent_states = ("unavailable", "rebuilding", "recovering")
    return len(statuses) == len(station.get_responsive_replicas()) and not any(
        status[f"{node.kind}s"][node.id]["state"] in absent_states
        for status in statuses
        for node in nodes
    )


class Scenario:
    """Records traffic while the test injects faults, and then checks the record."""

    def __init__(self, model, directory):
        self.model, self.directory = model, directory
        self.faults = InjectedFaults()
        self.random = random.Random(SEED)

    @contextmanager
    def record_traffic(self, address, audit_result_s=240, **traffic_options):
        defaults = {"client_count": 8, "chat_client_count": 3, "prefix_tokens": 150}
        traffic = TrafficOptions(SEED, **(defaults | traffic_options))
        timeouts = Timeouts(MIN_DURATION_S, drain_s=400, socket_s=5, audit_result_s=audit_result_s)
        arguments = (get_binary_path(), address, traffic, timeouts, self.directory / "recording")
        have_faults_ended = threading.Event()
        with ThreadPoolExecutor(1) as executor:
            recording = executor.submit(
                record_station, *arguments, lambda: not have_faults_ended.is_set()
            )
            try:
                time.sleep(3)
                yield
            finally:
                have_faults_ended.set()
            recording.result()
        (self.directory / "faults.json").write_text(json.dumps(asdict(self.faults)))

    def check_record(self):
        directory = self.directory / "recording"
        check_input = load_check_input(get_binary_path(), self.model, directory, self.faults)
        violations = find_violations(check_input)
        print(format_report(check_input, violations))
        assert list(violations) == []

    def sleep_randomly(self, min_s=2, max_s=5):
        time.sleep(self.random.uniform(min_s, max_s))

    def start_liars(self, station, device_ids, probability=0.02):
        for device_id in device_ids:
            mode = self.random.choice(LIE_MODES)
            lie = {"mode": mode, "probability": probability, "seed": SEED}
            station.set_device_fault(station.devices[device_id], "lie", lie)
            self.faults.liars.append(Liar(device_id))

    def restart_nodes(self, station, nodes, *, change_disk=None, down_s=1):
        station.kill_nodes(nodes, with_store_members=True)
        for node in nodes if change_disk else []:
            change_disk(node)
        time.sleep(down_s)
        for node in nodes:
            station.start_node(node)
        wait_until(lambda: have_nodes_joined(station, nodes), "the nodes have joined")
        self.sleep_randomly()

    def damage_disk_cache(self, node):
        """Leaves the files as unsynced writes can be after a power cut."""
        for path in sorted((node.data_directory / "disk-cache").rglob("*")):
            if path.is_file() and self.random.random() < 0.15:
                content = path.read_bytes()
                prefix = content[: self.random.randint(0, len(content))]
                path.write_bytes(self.random.choice([prefix, prefix.ljust(len(content), b"\0")]))


def report_station(station):
    texts = []
    for replica in station.replicas:
        with suppress(*CONNECTION_ERRORS):
            texts.append(replica.fetch_text("/metrics"))
    for name in REPORTED_METRICS:
        values = re.findall(rf"^codedlm_{name}_total (\S+)", "".join(texts), re.MULTILINE)
        print(f"{name} since the last start: {values}")
    assert station.list_crashed_nodes() == []


def wait_for_status(station, condition, description):
    wait_until(lambda: any(map(condition, station.fetch_statuses())), description, timeout_s=120)


@contextmanager
def start_library_stations(scenario, arguments, names):
    """Yields the stations of a cooperative whose library has a document for each chat word."""
    directory = scenario.directory / "cooperative"
    run_command(get_binary_path(), "cooperative", "init", "--directory", directory)
    with ExitStack() as stack:
        paths = [directory / "stations" / name for name in names]
        stations = [
            stack.enter_context(start_station(scenario.model, path, arguments)) for path in paths
        ]
        run_cooperative_command(directory, "cooperative", "sync")
        wait_for_peers(stations)
        add_library(directory, scenario.random)
        yield stations


def add_library(directory, generator):
    paths = [directory.parent / f"{word}.txt" for word in CHAT_WORDS]
    for path in paths:
        numbers = " ".join(str(generator.randrange(1000)) for _ in range(40))
        path.write_text(f"The {path.stem} table is {numbers}.")
    result = run_library_command(directory, "add", *paths)
    assert result.returncode == 0, result.stderr


@pytest.fixture
def scenario(tiny_model, tmp_path):
    return Scenario(Path(os.environ.get("PROMISE_MODEL", tiny_model)), tmp_path)


def reinstate_liars(scenario, station):
    """Lets the excluded liars lie again, each in its next generation."""
    replica = station.replicas[0]
    for device in replica.fetch_json("/v1/status")["devices"]:
        if device["state"] == "excluded":
            liar = Liar(device["id"], device["generation"] + 1, must_be_excluded=False)
            scenario.faults.liars.append(liar)
            path = f"/v1/devices/{liar.device}/reinstate"
            replica.fetch_json(path, "POST", {"reason": f"generation {liar.generation}"})


def inject_device_faults(scenario, station, duration_s, *, reinstates_liars=False):
    """Beside two liars and stalls, one further device at a time is paused, killed or wiped."""
    start_s = time.time()
    scenario.start_liars(station, [3, 9], probability=0.5 if reinstates_liars else 0.02)
    for device in station.devices:
        station.set_device_fault(device, "throttle", {"stall_probability": 0.001, "seed": SEED})
    while time.time() < start_s + duration_s:
        device = scenario.random.choice(station.devices[4:9])
        station.signal_nodes([device], signal.SIGSTOP, with_store_members=False)
        scenario.sleep_randomly(0.3, 4)
        station.signal_nodes([device], signal.SIGCONT, with_store_members=False)
        change_disk = scenario.random.choice([None, lambda node: station.replace_disk(node, None)])
        scenario.restart_nodes(station, [device], change_disk=change_disk)
        if reinstates_liars:
            reinstate_liars(scenario, station)
    interval = DeviceFaultInterval(start_s, time.time(), MAX_TOKEN_GAP_S)
    scenario.faults.device_fault_intervals.append(interval)


def test_devices(scenario, tmp_path):
    arguments = (*BOARD_STATION, "--coordinator-option", "refusal_timeout_seconds=15")
    arguments += ("--resident-cache-bytes", 0)
    with start_station(scenario.model, tmp_path / "station", arguments) as station:
        with scenario.record_traffic(get_address(station)):
            inject_device_faults(scenario, station, 25)
            devices = station.devices[4:9]
            station.kill_nodes(devices)
            start_s = time.time()
            time.sleep(25)
            scenario.faults.outages.append(Outage(start_s, time.time()))
            scenario.restart_nodes(station, devices, down_s=0)
        report_station(station)
    scenario.check_record()


def test_long_contexts(scenario, tmp_path):
    """Devices rebuild their shares of 25 sessions of about 4,000 tokens. Audits would take long."""
    arguments = (*BOARD_STATION, "--coordinator-option", "audit=off")
    traffic = {"client_count": 25, "chat_client_count": 0, "prefix_tokens": 3700}
    traffic |= {"question_tokens": 200, "answer_tokens": 400, "length_sigma": 0.1}
    with start_station(scenario.model, tmp_path / "station", arguments) as station:
        with scenario.record_traffic(get_address(station), audit_result_s=0, **traffic):
            wait_for_status(
                station,
                lambda status: sum(c["generated_tokens"] for c in status["coordinators"]) > 1000,
                "the answers have started",
            )
            inject_device_faults(scenario, station, 25)
        report_station(station)
    scenario.check_record()


def test_power_cuts(scenario, tmp_path):
    with start_library_stations(scenario, BOARD_STATION, ["north"]) as [station]:
        first, second, third = scenario.random.sample(station.coordinators, 3)
        with scenario.record_traffic(get_address(station), batch_count=2, flex_fraction=0.03):
            scenario.start_liars(station, [3, 9])
            scenario.sleep_randomly()
            station.copy_disk(first, tmp_path / "snapshot")
            scenario.restart_nodes(station, station.nodes, change_disk=scenario.damage_disk_cache)
            scenario.restart_nodes(
                station, [second], change_disk=lambda node: station.replace_disk(node, None)
            )
            scenario.restart_nodes(
                station,
                [first],
                change_disk=lambda node: station.replace_disk(node, tmp_path / "snapshot"),
            )
            scenario.restart_nodes(station, [third, *station.devices[:2]])
            scenario.restart_nodes(station, station.nodes, change_disk=scenario.damage_disk_cache)
        report_station(station)
    scenario.check_record()


def test_background_work(scenario, tmp_path):
    """The station is often idle, so the faults hit batches, flex requests and audits."""
    traffic = {"client_count": 3, "chat_client_count": 1, "mean_think_time_s": 6}
    traffic |= {"batch_count": 4, "flex_fraction": 0.6, "required_audit_fraction": 0.3}
    with start_station(scenario.model, tmp_path / "station", SEVEN_DEVICES) as station:
        with scenario.record_traffic(get_address(station), **traffic):
            scenario.start_liars(station, [3])
            scenario.restart_nodes(station, [station.find_leader()])
            scenario.restart_nodes(
                station,
                [station.find_leader()],
                change_disk=lambda node: station.replace_disk(node, None),
            )
            scenario.restart_nodes(station, station.nodes, change_disk=scenario.damage_disk_cache)
            leader = station.find_leader()
            station.signal_nodes([leader], signal.SIGSTOP, with_store_members=False)
            scenario.sleep_randomly(4, 6)
            station.signal_nodes([leader], signal.SIGCONT, with_store_members=False)
            scenario.restart_nodes(station, station.coordinators)
        report_station(station)
    scenario.check_record()


@pytest.mark.parametrize("kind", ["always", "rare", "cache-blocks"])
def test_miscomputation(scenario, tmp_path, kind):
    traffic = {"client_count": 5, "chat_client_count": 2, "mean_think_time_s": 2}
    traffic |= {"batch_count": 2, "batch_line_count": 10, "required_audit_fraction": 0.3}
    with start_station(scenario.model, tmp_path / "station", SEVEN_DEVICES) as station:
        faulty, *others = scenario.random.sample(station.coordinators, 3)
        start_miscomputing(station, faulty.id, kind)
        scenario.faults.miscomputing_coordinators.append(faulty.id)
        with scenario.record_traffic(get_address(station), **traffic):
            scenario.restart_nodes(station, station.devices[:1])
            scenario.restart_nodes(station, others[:1])
            scenario.restart_nodes(station, station.nodes)
        report_station(station)
    scenario.check_record()


def test_sick_coordinators(scenario, tmp_path):
    arguments = (*SEVEN_DEVICES, "--link-mbit-per-s", 1000)
    with start_station(scenario.model, tmp_path / "station", arguments) as station:
        network = NetworkFaults(station)

        @contextmanager
        def record_fault(intervals, interval_class, node):
            start_s = time.time()
            yield
            intervals.append(interval_class(node.id, start_s, time.time()))

        def wait_until_ready():
            wait_for_status(
                station,
                lambda status: {node["state"] for node in status["coordinators"]} == {"ready"},
                "all coordinators are ready",
            )
            scenario.sleep_randomly()

        with scenario.record_traffic(get_address(station)):
            scenario.start_liars(station, [3])
            second, third = scenario.random.sample(station.coordinators, 2)
            network.add_partition([third], station.coordinators, is_one_way=False)
            with record_fault(scenario.faults.isolations, Isolation, third):
                time.sleep(7)
            network.heal_partitions([third])
            wait_until_ready()
            leader = station.find_leader()
            throttle = ProcessThrottle([leader.process, *find_children([leader.process])], 0.05)
            with record_fault(scenario.faults.slowdowns, Slowdown, leader):
                time.sleep(9)
            throttle.release_processes()
            wait_until_ready()
            network.set_packet_loss([second], 0.2)
            with record_fault(scenario.faults.slowdowns, Slowdown, second):
                time.sleep(9)
            network.set_packet_loss([second], 0)
            wait_until_ready()
            network.add_partition([station.find_leader()], station.devices, is_one_way=True)
            time.sleep(6)
            network.heal_partitions(station.coordinators)
            wait_until_ready()
            # Repeated damage impairs a coordinator for 10 minutes, so this fault is the last.
            wait_until(
                lambda: flip_bits(second.process, "cache", 200, scenario.random),
                "the coordinator has cache blocks",
            )
            scenario.faults.damaged_coordinators.append(second.id)
        report_station(station)
    scenario.check_record()


def test_reencoding_and_probation(scenario, tmp_path):
    arguments = (*SEVEN_DEVICES, "--coordinator-option", "board_failure_timeout_seconds=3")
    scenario.faults.expected_actions.extend(["probation", "reencoding"])
    with start_station(scenario.model, tmp_path / "station", arguments) as station:
        with scenario.record_traffic(get_address(station)):
            for device in station.devices[:2]:
                scenario.start_liars(station, [device.id], probability=1)
                wait_until(
                    lambda device=device: (
                        device.id in get_excluded_devices(station.fetch_statuses())
                    ),
                    f"{device.name} is excluded",
                )
                station.set_device_fault(device, "lie", {"mode": "none"})
            station.kill_nodes(station.devices[6:])
            wait_for_status(
                station,
                lambda status: "probation" in [device["state"] for device in status["devices"]],
                "a device is on probation",
            )
            scenario.sleep_randomly()
            station.kill_nodes(station.devices[4:6])
            wait_for_status(station, lambda status: status["code"]["k"] < 4, "k is reduced")
            scenario.sleep_randomly(0, 1)
            scenario.restart_nodes(station, [*station.coordinators, *station.devices[:4]])
            station.set_device_fault(station.devices[0], "lie", {"mode": "off_by_one"})
            scenario.faults.liars.append(Liar(0, generation=1))
            scenario.sleep_randomly()
            scenario.restart_nodes(station, station.devices[4:], down_s=0)
            scenario.restart_nodes(station, [station.find_leader()])
        report_station(station)
    scenario.check_record()


def test_spares(scenario, tmp_path):
    scenario.faults.expected_actions.append("takeover")
    with open_board_network(tmp_path, scenario.model) as network:
        option = ("--coordinator-option", "board_failure_timeout_seconds=16")
        network.create_station("--devices", 5, "-k", 2, "-f", 1, *option)
        boards = [network.add_board(f"board-{index}").switch_on() for index in range(8)]
        serials = ",".join(board.serial for board in boards[:3])
        network.run_on_station("station", "setup", "--yes", "--coordinator-boards", serials)
        network.wait_for_states()
        spare_serials = ["plain-1", "plain-2", "secured"]
        for serial in spare_serials:
            network.add_board(serial).switch_on()
        network.wait_for_pending(*spare_serials)
        network.run_on_station("board", "spare", "plain-1")
        network.run_on_station("board", "spare", "plain-2")
        network.run_on_station("board", "spare", "secured", "--secured", "--yes")

        def count_spares():
            with suppress(*CONNECTION_ERRORS):
                return len(network.fetch_boards()["spares"])

        urls = [f"https://{host}:8443" for host in COORDINATOR_HOSTS]
        address = StationAddress(urls, network.read_api_key(), tmp_path / "cooperative/root-ca.pem")
        with scenario.record_traffic(address, batch_count=1):
            boards[2].break_down()
            boards[3].break_down()
            wait_until(lambda: count_spares() == 1, "two spares have taken over")
            network.wait_for_states()
            boards[4].start_lying()
            scenario.faults.liars.append(Liar(1))
            wait_until(lambda: count_spares() == 0, "the liar is replaced")
            network.wait_for_states()
            boards[1].cut_power()
            scenario.sleep_randomly(1, 2)
            boards[1].switch_on()
    scenario.check_record()


def test_dark_station(scenario):
    options = ("--devices", 4, "-k", 2, "-f", 1, "--faulty-devices")
    with start_library_stations(scenario, options, ["north", "south"]) as [home, peer]:
        with scenario.record_traffic(get_address(home, peer), answer_tokens=250):
            scenario.start_liars(home, [3])
            peer.set_device_fault(peer.devices[0], "lie", {"mode": "zero_sum"})
            scenario.sleep_randomly()
            scenario.restart_nodes(home, home.nodes, down_s=8)
            home.kill_nodes(home.nodes, with_store_members=True)
            scenario.sleep_randomly(1, 2)
            scenario.restart_nodes(peer, [peer.find_leader()])
            scenario.restart_nodes(home, home.nodes, down_s=0)
            scenario.restart_nodes(home, home.devices, down_s=6)
        report_station(home)
        report_station(peer)
    scenario.check_record()


@pytest.mark.parametrize("version", [2, 3], ids=["version2", "version3"])
def test_wide_model(scenario, tmp_path, version):
    """A hidden size of at least 2,048 enables merged lanes."""
    scenario.model = tmp_path / "model"
    run_command(
        *(get_binary_path(), "model", "generate", "--preset", "13b", "--layer-count", 1),
        *("--vocabulary-size", 512, "--seed", SEED, "--output", scenario.model),
        *("--arithmetic-version", version),
    )
    traffic = {"client_count": 14, "chat_client_count": 0, "prefix_tokens": 8}
    traffic |= {"question_tokens": 4, "answer_tokens": 50, "length_sigma": 0.5}
    with start_station(scenario.model, tmp_path / "station", BOARD_STATION) as station:
        with scenario.record_traffic(get_address(station), **traffic):
            inject_device_faults(scenario, station, 25, reinstates_liars=True)
            follower = scenario.random.choice(station.coordinators)
            station.signal_nodes([follower], signal.SIGSTOP, with_store_members=False)
            scenario.sleep_randomly()
            station.signal_nodes([follower], signal.SIGCONT, with_store_members=False)
            scenario.restart_nodes(station, [station.find_leader()])
        report_station(station)
    scenario.check_record()


def test_random_faults(scenario):
    """Many short requests and searches meet faults that follow each other within seconds."""
    traffic = {"client_count": 4, "chat_client_count": 6, "answer_tokens": 15}
    traffic |= {"mean_think_time_s": 0.2, "batch_count": 3, "batch_line_count": 5}
    traffic |= {"required_audit_fraction": 0.3}
    with start_library_stations(scenario, SEVEN_DEVICES, ["north"]) as [station]:
        with scenario.record_traffic(get_address(station), **traffic):
            scenario.start_liars(station, [3])
            for index in range(10):
                node = scenario.random.choice(station.coordinators)
                snapshot = scenario.directory / f"snapshot-{index}"
                station.copy_disk(node, snapshot)
                station.signal_nodes([node], signal.SIGSTOP, with_store_members=index % 2 == 0)
                scenario.sleep_randomly(0, 2)
                station.signal_nodes([node], signal.SIGCONT, with_store_members=True)
                scenario.sleep_randomly(0, 1)
                station.kill_nodes([node], with_store_members=True)
                station.replace_disk(node, scenario.random.choice([None, snapshot]))
                station.start_node(node)
                wait_until(lambda node=node: station.has_joined(node), f"{node.name} has joined")
        report_station(station)
    scenario.check_record()
