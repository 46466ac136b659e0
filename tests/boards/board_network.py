"""A LAN of boards, each in its own network namespace. The test is the operator's computer on it."""

import ctypes
import json
import os
import re
import shlex
import shutil
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from load_tool.api_client import CONNECTION_ERRORS, HttpStatusError
from load_tool.checker import compute_reference_answers
from load_tool.processes import find_descendants, wait_until
from load_tool.station import Station, get_binary_path, run_command

CLONE_NEWNET = 0x40000000
GUIDE = Path(__file__).parents[2] / "docs/guide/deployment.md"
SMALL_CODE = ("--devices", 4, "-k", 2, "-f", 1)
STATION = "cooperative/stations/north"
COORDINATOR_HOSTS = ["192.168.1.10", "192.168.1.11", "192.168.1.12"]
BACKUP = "backup/stations/north"
ONE_DEVICE = ("--devices", 1, "-k", 1, "-f", 0)
UPDATE = ("station", "update")
APPROVAL = ("board", "approve", "spare", "--yes", "--coordinator")
# Each changes the state directory "$0" in the mount namespace of one agent.
CARD_SCRIPTS = {
    "read-only": 'mount --bind "$0" "$0"; mount -o remount,bind,ro "$0"',
    # A node would free the space of its disk cache.
    "full": """mount -t tmpfs -o size=32m card "$0"; cp -a . "$0"; rm -rf "$0"/data/*/disk-cache
        ! cat /dev/zero > "$0"/filler""",
    # Writes fail, but a recent kernel still reports the mount as writable.
    "ext4-error": """truncate -s 1G "$0".img; mkfs.ext4 -qF -J size=4 -d "$0" "$0".img
        mount -o loop,errors=remount-ro "$0".img "$0"
        echo test > /sys/fs/ext4/$(basename $(findmnt -no SOURCE "$0"))/trigger_fs_error""",
}

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


def read_guide_lines(heading, program, guide=GUIDE):
    """Returns the lines that run `program` in the code blocks of one section of the guide."""
    section = guide.read_text().split(f" {heading}\n")[1].split("\n#")[0].replace("\\\n", "")
    return re.findall(rf"^{program} .*", section, re.MULTILINE)


def read_guide_commands(heading, guide=GUIDE):
    """Returns the arguments of each `codedlm` command of one section of the guide."""
    lines = read_guide_lines(heading, "codedlm", guide)
    return [shlex.split(line, comments=True)[1:] for line in lines]


class Board:
    def __init__(self, network, serial, address):
        self.serial, self.address = serial, address
        self.directory = network.directory / f"board-{address}"
        self.join_file = network.directory / "cooperative/join.toml"
        self._log_file = network.directory / f"board-{address}.log"
        self._process = None
        holder = network.stack.enter_context(
            subprocess.Popen(
                ["unshare", "--net", "sh", "-c", "echo; exec cat"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
        )
        holder.stdout.readline()
        network.stack.callback(self.switch_off)
        self._prefix = ["nsenter", "--net", "--target", str(holder.pid)]
        self.port = f"port{address.split('.')[-1]}"
        run_command(
            *("ip", "link", "add", self.port, "up", "master", "switch"),
            *("type", "veth", "peer", "name", "eth0", "netns", holder.pid),
        )
        script = f"link set lo up\nlink set eth0 up\naddress add {address}/24 dev eth0\n"
        run_command(*self._prefix, "ip", "-batch", "-", input_text=script)

    def start_program(self, *command):
        self.switch_off()
        with self._log_file.open("ab") as log:
            prefix = [*self._prefix, "setpriv", "--pdeathsig", "KILL"]
            self._process = subprocess.Popen([*prefix, *command], stderr=log)

    def run_program(self, *command):
        return run_command(*self._prefix, *command)

    def switch_on(self, card_state=None):
        """`card_state` is a key of CARD_SCRIPTS, and lasts until the board is switched off."""
        prefix = ()
        if card_state:
            script = f'set -e; cd "$0"; {CARD_SCRIPTS[card_state]}; exec "$@"'
            prefix = ("unshare", "--mount", "sh", "-c", script, self.directory)
        self.start_program(
            *prefix,
            *(get_binary_path(), "board", "run", "--serial", self.serial),
            *("--join-file", self.join_file, "--state-directory", self.directory),
        )
        return self

    def switch_off(self):
        """Also waits for the nodes and etcd, which hold ports and write files until they end."""
        if self._process is None or self._process.poll() is not None:
            return
        descendants = find_descendants(self._process.pid)
        self._process.kill()
        self._process.wait()
        wait_until(
            lambda: not any(process.is_running() for process in descendants),
            f"the processes of board {self.serial} end",
        )

    def cut_power(self):
        """Stops the board, and removes the coordinator's address that its agent has added."""
        self.switch_off()
        script = f"address flush dev eth0\naddress add {self.address}/24 dev eth0\n"
        run_command(*self._prefix, "ip", "-batch", "-", input_text=script)

    def block_reports(self):
        """The agent then reaches no enrollment server, and so keeps its files."""
        chain = "chain output { type filter hook output priority 0; tcp dport 7400 reject; }"
        self.run_program("nft", f"table ip reports {{ {chain}; }}")

    def unblock_reports(self):
        self.run_program("nft", "delete", "table", "ip", "reports")

    def read_config(self, role):
        return (self.directory / role / f"{role}.toml").read_text()

    def set_link(self, state):
        run_command("ip", "link", "set", self.port, state)

    def break_down(self):
        self.switch_off()
        self.set_link("down")

    def change_address(self, address):
        """As a reboot in a network with another DHCP range."""
        self.address = address
        self.cut_power()
        self.switch_on()

    def write_blank_image(self):
        self.switch_off()
        shutil.move(self.directory, f"{self.directory}-erased")

    def start_lying(self, config_file="device/device.toml", data_directory="data/device"):
        fault = {"lie": {"mode": "off_by_one", "scope": "all", "probability": 1.0, "seed": 1}}
        (self.directory / data_directory / "fault.json").write_text(json.dumps(fault))
        program = get_binary_path().with_name("codedlm-faulty-device")
        self.start_program(program, "--config", self.directory / config_file)

    def list_addresses(self):
        links = json.loads(
            run_command(*self._prefix, "ip", "-4", "-json", "address", "show", "eth0")
        )
        return {entry["local"] for link in links for entry in link.get("addr_info", ())}

    def read_log(self):
        return self._log_file.read_text()

    def wait_for_log(self, text):
        wait_until(lambda: text in self.read_log(), f"board {self.serial} logs {text!r}")


class BoardNetwork:
    def __init__(self, directory, model, stack):
        self.directory, self.model, self.stack = directory, model, stack
        self.boards = []
        self.coordinator_hosts = COORDINATOR_HOSTS
        self.program = get_binary_path()  # The operator's.
        (directory / "model").symlink_to(model)

    def add_board(self, serial, address=None):
        """The default address stands for one from DHCP."""
        self.boards.append(Board(self, serial, address or f"192.168.1.{100 + len(self.boards)}"))
        return self.boards[-1]

    def run_codedlm(self, *arguments, input_text=""):
        command = ("env", "--chdir", self.directory, self.program, *arguments)
        return run_command(*command, input_text=input_text)

    def run_on_station(self, *arguments, input_text=""):
        return self.run_codedlm(*arguments, "--directory", STATION, input_text=input_text)

    def create_station(self, *init_arguments, coordinator_count=3):
        self.run_codedlm("cooperative", "init", "--directory", "cooperative")
        self.run_on_station(
            *("init", "--coordinator", ",".join(self.coordinator_hosts[:coordinator_count])),
            "--allow-unsafe-layout",
            *("--coordinator-option", f"model_directory={self.model}", *init_arguments),
        )

    def set_up_redundant_station(self):
        """Returns three coordinators and five devices, of which one may be down."""
        self.run_codedlm("cooperative", "init", "--directory", "cooperative")
        hosts = ",".join(COORDINATOR_HOSTS)
        self.run_on_station("init", "--coordinator", hosts, "--devices", 5, "-k", 2, "-f", 1)
        boards = [self.add_board(f"board-{index}").switch_on() for index in range(8)]
        serials = ",".join(board.serial for board in boards[:3])
        self.run_on_station("station", "setup", "--yes", "--coordinator-boards", serials)
        self.run_on_station("model", "install", "model")
        self.wait_for_states()
        return boards[:3], boards[3:]

    def set_up_minimal_station(self, coordinator_count):
        """Returns the coordinators' boards. The device's board is the last of `boards`."""
        self.create_station(*ONE_DEVICE, coordinator_count=coordinator_count)
        serials = "abcd"[:coordinator_count]
        boards = [self.add_board(serial).switch_on() for serial in serials]
        self.add_board("device").switch_on()
        self.run_on_station("station", "setup", "--yes", "--coordinator-boards", ",".join(serials))
        self.wait_for_states()
        return boards

    def install_node(self, host, role, node_id, station=STATION):
        """Starts a node from its directory, as on a manually installed host."""
        source = self.directory / station / f"{role}-{node_id}"
        shutil.copytree(source, host.directory, dirs_exist_ok=True)
        host.start_program(get_binary_path(), role, "--config", host.directory / f"{role}.toml")

    def back_up_cooperative(self):
        shutil.copytree(self.directory / "cooperative", self.directory / "backup")

    def read_api_key(self, station=STATION):
        return (self.directory / station / "authority/api-key").read_text().strip()

    def check_key_is_refused(self, key, coordinator_id):
        with pytest.raises(HttpStatusError, match="HTTP 401"):
            self.connect_client(coordinator_id, key=key).fetch_json("/v1/keys")

    def fetch_spec(self, coordinator_id=0):
        return self.connect_client(coordinator_id).fetch_json("/v1/spec")["spec"]

    def add_option(self, role, line, station=STATION):
        self.edit_spec(f"[{role}_options]\n", f"[{role}_options]\n{line}\n", station)

    def edit_spec(self, old_text, new_text, station=STATION):
        path = self.directory / station / "station.toml"
        assert old_text in path.read_text()
        path.write_text(path.read_text().replace(old_text, new_text))

    def set_up_small_station(self):
        """Returns the devices. The only coordinator has its address from the start."""
        self.create_station(*SMALL_CODE, coordinator_count=1)
        self.add_board("secured", COORDINATOR_HOSTS[0]).switch_on()
        devices = [self.add_board(f"board-{slot}").switch_on() for slot in range(4)]
        self.run_on_station("station", "setup", "--yes")
        self.wait_for_states()
        return devices

    def connect_client(self, coordinator_id=0, ca_file="cooperative/root-ca.pem", key=None):
        """By default, the client trusts only what a phone trusts."""
        key = key or self.read_api_key()
        url = f"https://{self.coordinator_hosts[coordinator_id]}:8443"
        return Station([url], key, self.directory / ca_file).replicas[0]

    def sign_operator_token(self):
        revision = self.connect_client().fetch_json("/spec-revision")["revision"]
        key_file = self.directory / STATION / "authority/coordinator-ca-key.pem"
        signature = subprocess.check_output(
            ["openssl", "dgst", "-sha256", "-sign", key_file],
            input=f"codedlm operator token\n{revision}".encode(),
        )
        return f"cdlm-operator-{signature.hex()}"

    def fetch_boards(self):
        """As a command does, it signs the call if no devices have confirmed the store."""
        try:
            return self.connect_client().fetch_json("/v1/boards")
        except HttpStatusError as error:
            if "until the devices have confirmed" not in str(error):
                raise
        return self.connect_client(key=self.sign_operator_token()).fetch_json("/v1/boards")

    def wait_for_pending(self, *serials):
        def fetch_matching_list():
            try:
                pending = self.fetch_boards()["pending"]
            except CONNECTION_ERRORS:  # The store may still be starting.
                return None
            return [board["serial"] for board in pending] == sorted(serials) and [pending]

        return wait_until(fetch_matching_list, f"exactly {serials} are pending")[0]

    def wait_for_states(self, exceptions=None, client=None):
        """Waits until every node is ready, but for `exceptions`, which has states by node name."""

        def fetch_exceptions():
            replica = client or self.connect_client()
            try:
                # These fail without the store, and the key also until devices have confirmed it.
                if client is None and (exceptions or {}).get("device-0") == "unavailable":
                    self.fetch_boards()
                else:
                    replica.fetch_json("/v1/boards")
                status = replica.fetch_json("/v1/status")
            except CONNECTION_ERRORS:
                return None
            states = {
                f"{role}-{node['id']}": node["state"]
                for role in ("coordinator", "device")
                for node in status[f"{role}s"]
            }
            return {name: state for name, state in states.items() if state != "ready"}

        wait_until(lambda: fetch_exceptions() == (exceptions or {}), f"ready but for {exceptions}")

    def check_answer(self, client=None):
        request = {"prompt": "Maize", "max_tokens": 16, "seed": 1, "return_token_ids": True}
        answer = (client or self.connect_client()).fetch_json("/v1/completions", "POST", request)
        [expected_tokens] = compute_reference_answers(self.model, [request])
        assert answer["choices"][0]["token_ids"] == expected_tokens
        return answer["id"]

    def cause_exclusion(self, board, slot):
        def is_excluded_after_answer():
            self.check_answer()
            devices = self.connect_client().fetch_json("/v1/status")["devices"]
            return devices[slot]["state"] == "excluded"

        wait_until(
            lambda: board.serial in [node["serial"] for node in self.fetch_boards()["nodes"]],
            "the station has recorded the board",
        )
        board.start_lying()
        wait_until(is_excluded_after_answer, f"device {slot} is excluded")


@contextmanager
def open_board_network(directory, model):
    """Moves this thread, and so the programs that it starts, into a new network namespace."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original_namespace, ExitStack() as stack:
        assert libc.unshare(CLONE_NEWNET) == 0
        stack.callback(libc.setns, original_namespace.fileno(), CLONE_NEWNET)
        script = (
            "link set lo up\nlink add switch up address 02:00:00:00:00:01 type bridge\n"
            "address add 192.168.1.2/24 dev switch\n"
        )
        run_command("ip", "-batch", "-", input_text=script)
        yield BoardNetwork(directory, model, stack)
