"""The `codedlm key` commands of a cooperative."""

import csv
import os
import re
import shutil
import signal
import stat
import subprocess
import urllib.request
from base64 import b64decode
from contextlib import ExitStack

import openai
import pytest

from clock_offset import make_clock_launcher
from load_tool.api_client import ApiClient, HttpStatusError
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command, start_station

ONE_COORDINATOR = ("--coordinators", 1, "--devices", 1, "-k", 1, "-f", 0)


def create_cooperative(directory):
    run_command(get_binary_path(), "cooperative", "init", "--directory", directory)
    return directory


@pytest.fixture
def cooperative(tmp_path):
    return create_cooperative(tmp_path / "cooperative")


def run_key_command(cooperative, *arguments, input_text=""):
    command = (get_binary_path(), "key", *arguments, "--cooperative", cooperative)
    return run_command(*command, input_text=input_text).strip()


def run_station_command(cooperative, *arguments):
    return run_command(get_binary_path(), *arguments, "--directory", cooperative / "stations/north")


def parse_keys(text):
    return {row["name"]: row["key"] for row in csv.DictReader(text.splitlines())}


def import_names(cooperative, names, *arguments):
    text = "\n".join(["name", *names])
    command = ("import", "/dev/stdin", "--lines", "2-", *arguments)
    return parse_keys(run_key_command(cooperative, *command, input_text=text))


def run_at_terminal(cooperative, *arguments, answer):
    """Runs codedlm with a terminal as its standard input, on which `answer` is typed."""
    keyboard, terminal = os.openpty()
    try:
        os.write(keyboard, f"{answer}\n".encode())
        command = (get_binary_path(), *arguments, "--cooperative", cooperative)
        return subprocess.run(command, stdin=terminal, capture_output=True, text=True)
    finally:
        os.close(keyboard)
        os.close(terminal)


def fetch_models(station, key):
    return ApiClient(station.replicas[0].url, key).fetch_json("/v1/models")


def is_key_accepted(station, key):
    try:
        return bool(fetch_models(station, key)["data"])
    except HttpStatusError as error:
        if "HTTP 401" not in str(error):
            raise
        return False


def fetch_final_status(station, key):
    """Returns the HTTP status of a call with `key`, or None for 503."""
    try:
        fetch_models(station, key)
    except HttpStatusError as error:
        return None if error.status == 503 else error.status
    return 200


def test_second_import_creates_keys_only_for_new_names(cooperative):
    keys = import_names(cooperative, ["José García", "García, Ana", "李娜"])
    run_key_command(cooperative, "revoke", "JOSE\u0301  garcía")
    new_keys = import_names(cooperative, ["José García", "garcía, ana", "Jose Garcia"])
    assert list(new_keys) == ["Jose Garcia"]
    revoked_key = keys.pop("José García")
    assert parse_keys(run_key_command(cooperative, "export")) == keys | new_keys
    assert run_key_command(cooperative, "create", "José García") != revoked_key
    with pytest.raises(LoadToolError, match="already has a key"):
        run_key_command(cooperative, "create", "josé garcía")
    with pytest.raises(LoadToolError, match='no key has the name "José"'):
        run_key_command(cooperative, "revoke", "José")


def test_failed_import_creates_no_key_and_overwrites_no_file(cooperative, tmp_path):
    output_file = tmp_path / "keys.csv"
    import_names(cooperative, ["Ana"], "--output", output_file)
    assert stat.S_IMODE(output_file.stat().st_mode) == 0o600
    with pytest.raises(LoadToolError, match="already exists"):
        import_names(cooperative, ["Li"], "--output", output_file)
    with pytest.raises(LoadToolError, match="line 3"):
        import_names(cooperative, ["Li", "=1+1"])
    with pytest.raises(LoadToolError, match="at most 5000"):
        import_names(cooperative, [f"Member {index}" for index in range(5000)])
    expected_keys = parse_keys(output_file.read_text(encoding="utf-8-sig"))
    assert parse_keys(run_key_command(cooperative, "export")) == expected_keys


def test_ambiguous_list_needs_options_or_a_confirmation(cooperative, tmp_path):
    list_file = tmp_path / "members.csv"
    list_file.write_text("Name;Vorname;ha\nHuber;Eva;4\nMaier;Jan;1\nGesamt;;5\n")
    with pytest.raises(LoadToolError, match=r'(?s)4 +Gesamt.*"Vorname".*--column.*--lines'):
        run_key_command(cooperative, "import", list_file, input_text="y\n")
    declined = run_at_terminal(cooperative, "key", "import", list_file, answer="")
    assert declined.returncode == 1
    assert "[y/N]" in declined.stderr
    assert not parse_keys(run_key_command(cooperative, "export"))

    options = ("--column", "Vorname", "--column", "Name", "--lines", "2-3")
    keys = parse_keys(run_key_command(cooperative, "import", list_file, *options))
    assert list(keys) == ["Eva Huber", "Jan Maier"]
    list_file.write_text("Name;ha\nLi Na;4\n")
    confirmed = run_at_terminal(cooperative, "key", "import", list_file, answer="y")
    assert list(parse_keys(confirmed.stdout)) == ["Li Na"]


def test_directory_from_a_backup_revokes_a_later_key(cooperative, tiny_model, tmp_path):
    with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR) as station:
        backup_file = shutil.copy(cooperative / "registry", tmp_path)
        keys = import_names(cooperative, [f"Member {index}" for index in range(300)])
        run_key_command(cooperative, "revoke", "Member 1")
        shutil.copy(backup_file, cooperative)
        run_key_command(cooperative, "revoke", "Member 2")

        foreign_key = run_key_command(create_cooperative(tmp_path / "other"), "create", "Member 3")
        for key in (keys.pop("Member 1"), keys.pop("Member 2"), foreign_key):
            with pytest.raises(HttpStatusError, match="HTTP 401"):
                fetch_models(station, key)
        assert fetch_models(station, keys["Member 3"])["data"]
        assert parse_keys(run_key_command(cooperative, "export")) == keys
        with pytest.raises(HttpStatusError, match="HTTP 403"):
            ApiClient(station.replicas[0].url, keys["Member 3"]).fetch_json("/v1/keys")


def test_revoked_name_cancels_the_idle_batch_of_an_unlisted_key(cooperative, tiny_model, tmp_path):
    key = run_key_command(shutil.copytree(cooperative, tmp_path / "laptop"), "create", "Li")
    with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR) as station:
        replica = station.replicas[0]
        run_station_command(cooperative, "drain", "--station")
        client = openai.OpenAI(base_url=f"{replica.url}/v1", api_key=key)
        upload = ("a.jsonl", b'{"custom_id": 1, "body": {"prompt": "a", "max_tokens": 1}}')
        batch = client.batches.create(
            input_file_id=client.files.create(file=upload, purpose="batch").id,
            endpoint="/v1/completions",
            completion_window="24h",
        )
        with pytest.raises(LoadToolError, match="it is revoked all the same"):
            run_key_command(cooperative, "revoke", "Li")
        path = f"/v1/batches/{batch.id}"
        wait_until(lambda: replica.fetch_json(path)["status"] == "cancelled", "the batch ends", 30)
        assert replica.fetch_json(path)["errors"]["data"][0]["code"] == "key_revoked"


def test_directory_from_a_backup_issues_no_key_for_a_known_name(cooperative, tiny_model, tmp_path):
    with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR):
        backup_file = shutil.copy(cooperative / "registry", tmp_path)
        import_names(cooperative, ["Ayşe Iş\u0131k", "Li Na"])
        run_key_command(cooperative, "revoke", "Ayşe Iş\u0131k")
        shutil.copy(backup_file, cooperative)
        assert not import_names(cooperative, ["AYŞE IŞIK", "Li Na"])
        shutil.copy(backup_file, cooperative)
        with pytest.raises(LoadToolError, match="already has a key"):
            run_key_command(cooperative, "create", "Li Na")


def test_copy_with_a_wrong_clock_undoes_no_revocation(cooperative, tiny_model, tmp_path):
    laptop = shutil.copytree(cooperative, tmp_path / "laptop")
    launcher = make_clock_launcher(hours=2)
    command = (*launcher, get_binary_path(), "key", "create", "--cooperative", laptop)
    keys = [run_command(*command, name).strip() for name in ("Ana", "Li")]
    with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR) as station:
        run_key_command(cooperative, "revoke", keys[0])
        with pytest.raises(LoadToolError, match="it is revoked all the same"):
            run_key_command(cooperative, "revoke", "Li")
        shutil.copy(laptop / "registry", cooperative)
        run_command(get_binary_path(), "enroll", "--directory", cooperative / "stations/north")
        run_command(get_binary_path(), "cooperative", "sync", "--cooperative", cooperative)
        assert [is_key_accepted(station, key) for key in keys] == [False, False]


def test_name_covers_a_replacement_key_from_a_copy_with_a_wrong_clock(
    cooperative, tiny_model, tmp_path
):
    run_key_command(cooperative, "create", "Ana")
    laptop = shutil.copytree(cooperative, tmp_path / "laptop")
    command = (*make_clock_launcher(hours=2), get_binary_path(), "key")
    run_command(*command, "revoke", "Ana", "--cooperative", laptop)
    key = run_command(*command, "create", "Ana", "--cooperative", laptop).strip()
    with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR) as station:
        run_key_command(cooperative, "revoke", "Ana")
        assert not is_key_accepted(station, key)


def test_revocation_is_confirmed_only_once_it_is_protected(cooperative, tiny_model):
    layout = ("--devices", 4, "-k", 2, "-f", 1, "--no-restart")
    with start_station(tiny_model, cooperative / "stations/north", layout) as station:
        key = run_key_command(cooperative, "create", "Ana")
        station.kill_nodes([station.coordinators[2], *station.devices], with_store_members=True)
        # The second coordinator that the command tries finds the record in its mirror.
        with pytest.raises(LoadToolError, match="saved, but no station has it yet"):
            run_key_command(cooperative, "revoke", key)
        for device in station.devices:
            station.start_node(device)
        sync = (get_binary_path(), "cooperative", "sync", "--cooperative", cooperative)
        wait_until(lambda: subprocess.run(sync).returncode == 0, "the station confirms")
        assert not is_key_accepted(station, key)


def test_renewal_fails_for_a_station_whose_directory_is_missing(cooperative):
    directory = cooperative / "stations/south"
    layout = ("--coordinator=10.2.0.10", "--allow-unsafe-layout")
    run_command(get_binary_path(), "init", "--directory", directory, *layout)
    shutil.rmtree(directory)
    with pytest.raises(LoadToolError, match="1 of 1 certificates were not renewed"):
        run_command(get_binary_path(), "cooperative", "renew", "--cooperative", cooperative)


def test_heading_that_looks_like_a_name_gets_no_key(cooperative):
    text = "name\nRicardo Palma\nAna Ruiz\nEva Huber\n"
    with pytest.raises(LoadToolError, match=r"line 2 has only a name.*--lines"):
        run_key_command(cooperative, "import", "/dev/stdin", input_text=text)
    assert not parse_keys(run_key_command(cooperative, "export"))


def test_revocation_finds_a_name_in_turkish_capitals(cooperative):
    run_key_command(cooperative, "create", "Ayşe Iş\u0131k")
    assert "is revoked" in run_key_command(cooperative, "revoke", "AYŞE IŞIK")
    assert not parse_keys(run_key_command(cooperative, "export"))


def test_sync_revokes_a_concurrent_replacement_key_by_its_own_record(cooperative, tmp_path):
    run_key_command(cooperative, "create", "Ana")
    laptop = shutil.copytree(cooperative, tmp_path / "laptop")
    run_key_command(cooperative, "revoke", "Ana")
    command = (*make_clock_launcher(hours=2), get_binary_path(), "key")
    run_command(*command, "revoke", "Ana", "--cooperative", laptop)
    run_command(*command, "create", "Ana", "--cooperative", laptop)

    def write_registry(records):
        lines = ["codedlm-registry-1", str(len(records)), *records]
        (cooperative / "registry").write_text("\n".join(lines))

    def read_records(directory):
        return (directory / "registry").read_text().split()[2:]

    write_registry(read_records(cooperative) + read_records(laptop))
    run_command(get_binary_path(), "cooperative", "sync", "--cooperative", cooperative)
    records = read_records(cooperative)
    write_registry([text for text in records if b"name-revocation/" not in b64decode(text)])
    assert run_key_command(cooperative, "list").count("revoked") == 2


def test_revocation_without_a_reachable_station_fails_and_is_kept(cooperative, tiny_model):
    with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR) as station:
        key = run_key_command(cooperative, "create", "Ana")
        coordinator = station.coordinators[0]
        station.kill_nodes([coordinator])
        with pytest.raises(LoadToolError, match="saved, but no station has it yet"):
            run_key_command(cooperative, "revoke", "Ana")
        station.start_node(coordinator)
        wait_until(lambda: station.has_joined(coordinator), "the coordinator serves again")
        run_command(get_binary_path(), "cooperative", "sync", "--cooperative", cooperative)
        with pytest.raises(HttpStatusError, match="HTTP 401"):
            fetch_models(station, key)


def test_key_that_a_backup_lacks_is_revoked_by_name_id_or_key(cooperative, tiny_model, tmp_path):
    with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR) as station:
        backup_file = shutil.copy(cooperative / "registry", tmp_path)
        coordinator = station.coordinators[0]
        station.kill_nodes([coordinator])
        keys = import_names(cooperative, ["José", "Ana", "Li", "Eva", "Zoë"])
        ids = dict(re.findall(r"(\w+)#(\w+)", run_key_command(cooperative, "list")))
        shutil.copy(backup_file, cooperative)
        station.start_node(coordinator)
        wait_until(lambda: station.has_joined(coordinator), "the coordinator serves again")

        for name, target in (("José", "JOSÉ"), ("Ana", ids["Ana"]), ("Li", f"Li#{ids['Li']}")):
            assert is_key_accepted(station, keys[name])
            with pytest.raises(LoadToolError, match="it is revoked all the same"):
                run_key_command(cooperative, "revoke", target)
            assert not is_key_accepted(station, keys[name])
        run_key_command(cooperative, "revoke", f"https://north.internal/#key={keys['Eva']}")
        assert not is_key_accepted(station, keys["Eva"])
        for target, message in (
            (keys["Zoë"][:-1], "incomplete"),
            (station.replicas[0].api_key, "--directory"),
        ):
            with pytest.raises(LoadToolError, match=message):
                run_key_command(cooperative, "revoke", target)
        assert is_key_accepted(station, keys["Zoë"])

        assert not import_names(cooperative, ["José"])
        new_key = run_key_command(cooperative, "create", "Eva")
        run_key_command(cooperative, "revoke", f"Eva#{ids['Eva']}")
        assert is_key_accepted(station, new_key)
        assert is_key_accepted(station, run_key_command(cooperative, "create", "José"))
        assert not is_key_accepted(station, keys["José"])

        station_key = run_station_command(cooperative, "key", "create", "li").strip()
        run_station_command(cooperative, "key", "revoke", station_key)
        assert not is_key_accepted(station, station_key)


def test_removed_station_refuses_members_once_a_command_reaches_it(cooperative, tiny_model):
    with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR) as station:
        key = run_key_command(cooperative, "create", "Ana")
        remove = ("cooperative", "remove", "north")
        assert "was not removed" in run_at_terminal(cooperative, *remove, answer="n").stderr
        assert is_key_accepted(station, key)

        coordinator = station.coordinators[0]
        station.kill_nodes([coordinator])
        removal = run_at_terminal(cooperative, *remove, answer="y")
        assert removal.returncode == 1
        assert "removed station north still accepts member keys" in removal.stderr
        sync = (get_binary_path(), "cooperative", "sync", "--cooperative", cooperative)
        with pytest.raises(LoadToolError, match="removed station north"):
            run_command(*sync)

        for command in ((get_binary_path(), "key", "revoke", key, *sync[-2:]), sync):
            station.start_node(coordinator)
            wait_until(lambda: station.has_joined(coordinator), "the coordinator serves again")
            run_command(*command)
            with pytest.raises(HttpStatusError, match="removed from its cooperative"):
                fetch_models(station, key)
            assert is_key_accepted(station, station.replicas[0].api_key)
            station.kill_nodes([coordinator])
        with pytest.raises(LoadToolError, match="north did not confirm its removal again"):
            run_command(*sync)
        run_command(*sync, "--erased", "north")
        run_command(*sync)


def test_renamed_station_gets_its_second_removal(cooperative, tiny_model):
    key = run_key_command(cooperative, "create", "Ana")
    for name in ("south", "east"):
        with start_station(tiny_model, cooperative / "stations" / name, ONE_COORDINATOR) as station:
            assert is_key_accepted(station, key)
            remove = ("cooperative", "remove", name, "--yes", "--cooperative", cooperative)
            run_command(get_binary_path(), *remove)
            assert not is_key_accepted(station, key)
        if name == "south":
            directory = (cooperative / "stations/south").rename(cooperative / "stations/east")
            run_command(get_binary_path(), "enroll", "--directory", directory)


def test_directory_of_a_removed_station_does_not_stand_for_its_successor(cooperative, tiny_model):
    key = run_key_command(cooperative, "create", "Ana")
    directory, options = cooperative / "stations/south", ("--cooperative", cooperative)
    with start_station(tiny_model, directory, ONE_COORDINATOR) as station:
        run_command(get_binary_path(), "cooperative", "remove", "south", "--yes", *options)
        station.signal_nodes(station.nodes, signal.SIGSTOP, with_store_members=True)
        former_directory = directory.rename(cooperative / "former")
        layout = ("--coordinator=127.0.0.1", "--allow-unsafe-layout")
        run_command(get_binary_path(), "init", "--directory", directory, *layout)
        shutil.rmtree(directory)
        former_directory.rename(directory)
        station.signal_nodes(station.nodes, signal.SIGCONT, with_store_members=True)
        with pytest.raises(LoadToolError, match="that of another station"):
            run_command(get_binary_path(), "cooperative", "sync", *options)
        with pytest.raises(LoadToolError, match="station south was removed"):
            run_command(get_binary_path(), "enroll", "--directory", directory)
        # After SIGCONT, the coordinator answers 503 until it has reached its store again.
        assert wait_until(lambda: fetch_final_status(station, key), "the key is checked") == 401


def test_cancel_finds_a_member_by_name_and_fails_for_an_unknown_user(cooperative, tiny_model):
    with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR) as station:
        keys = import_names(cooperative, ["José García", "José García Soto"])
        station.kill_nodes(station.devices)  # So the requests stay active.
        url = station.replicas[0].url
        with ExitStack() as stack:
            for key in keys.values():
                request = urllib.request.Request(
                    f"{url}/v1/completions",
                    b'{"prompt": "Maize", "stream": true}',
                    {"Authorization": f"Bearer {key}"},
                )
                stack.enter_context(urllib.request.urlopen(request))
            cancel = (cooperative, "request", "cancel", "--user")
            with pytest.raises(LoadToolError, match=r'no request of the user "José".*José García#'):
                run_station_command(*cancel, "José")
            assert run_station_command(*cancel, "josé garcía").count("cancelled") == 1
            assert "no active request" in run_station_command(*cancel, "José García")
            assert "José García Soto#" in run_station_command(cooperative, "request", "list")
