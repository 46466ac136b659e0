"""Kills each command at each write to a file or a socket, and repeats it, also from a backup."""

import shutil
import subprocess

import pytest
from test_member_keys import (
    ONE_COORDINATOR,
    create_cooperative,
    is_key_accepted,
    parse_keys,
    run_key_command,
)

from interruptions import check_each_step
from load_tool.station import get_binary_path, run_command, start_station

LOOPBACK_LAYOUT = ("--coordinator=127.0.0.1", "--allow-unsafe-layout")


@pytest.fixture
def cooperative(tmp_path):
    return create_cooperative(tmp_path / "cooperative")


@pytest.fixture
def station(cooperative, tiny_model):
    with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR) as station:
        yield station


def export_keys(cooperative):
    return parse_keys(run_key_command(cooperative, "export"))


def test_interrupted_member_commands_lose_nothing(cooperative, station, tmp_path):
    option = ("--cooperative", cooperative)
    registry_file = cooperative / "registry"
    backup = registry_file.read_bytes()
    list_file = tmp_path / "members.csv"

    def check_import(run, index):
        name, output_file = f"Imported {index}", tmp_path / f"keys-{index}.csv"
        list_file.write_text(f"name\n{name}\n")
        command = ("key", "import", list_file, "--output", output_file, *option)
        result = run(*command)
        if not output_file.exists() or output_file.stat().st_size == 0:
            assert result.returncode != 0
            run_command(get_binary_path(), *command)
        written_keys = parse_keys(output_file.read_text(encoding="utf-8-sig"))
        keys = export_keys(cooperative)
        assert written_keys.items() <= keys.items()
        assert is_key_accepted(station, keys[name])
        return result

    def check_creation(run, index):
        name = f"Created {index}"
        result = run("key", "create", name, *option)
        key = export_keys(cooperative).get(name)
        assert result.stdout.strip() in ("", key)
        assert is_key_accepted(station, key or run_key_command(cooperative, "create", name))
        return result

    def check_revocation(run, index, uses_backup):
        name = f"Revoked {index} {uses_backup}"
        key = run_key_command(cooperative, "create", name)
        if uses_backup:
            registry_file.write_bytes(backup)
        result = run("key", "revoke", name, *option)
        if result.returncode != 0:
            run_key_command(cooperative, "revoke", name)
        assert not is_key_accepted(station, key)
        return result

    def check_synchronization(run, _index):
        registry_file.write_bytes(backup)
        result = run("cooperative", "sync", *option)
        if result.returncode != 0:
            run_command(get_binary_path(), "cooperative", "sync", *option)
        assert run_key_command(cooperative, "list") == expected_list
        return result

    check_each_step(check_import)
    check_each_step(check_creation)
    expected_keys = export_keys(cooperative)
    check_each_step(lambda run, index: check_revocation(run, index, uses_backup=False))
    check_each_step(lambda run, index: check_revocation(run, index, uses_backup=True))
    expected_list = run_key_command(cooperative, "list")
    check_each_step(check_synchronization)
    registry_file.write_bytes(backup)
    assert export_keys(cooperative) == expected_keys


def test_interrupted_station_key_commands_can_be_repeated(station):
    option = ("--directory", station.directory)

    def revoke_key(user):
        """Returns the error. The killed command's write may cause one conflict, if it is late."""
        command = (get_binary_path(), "key", "revoke", user, *option)
        error = subprocess.run(command, capture_output=True, text=True).stderr
        if "another command has followed its expected revision" in error:
            error = subprocess.run(command, capture_output=True, text=True).stderr
        return error

    def check_step(run, index):
        user = f"user-{index}"
        creation = run("key", "create", user, *option)
        if creation.returncode != 0:
            # The key may exist although nobody has it, and the revocation fences a late creation.
            assert (error := revoke_key(user)) == "" or "has no key" in error
            key = run_command(get_binary_path(), "key", "create", user, *option).strip()
        else:
            key = creation.stdout.strip()
        assert is_key_accepted(station, key)
        revocation = run("key", "revoke", user, *option)
        if revocation.returncode != 0:
            assert revoke_key(user) == ""
        assert not is_key_accepted(station, key)
        return creation if creation.returncode != 0 else revocation

    check_each_step(check_step)


def test_interrupted_removal_is_finished_by_a_repetition_from_a_backup(tiny_model, tmp_path):
    def check_step(run, index):
        cooperative = create_cooperative(tmp_path / f"cooperative-{index}")
        key = run_key_command(cooperative, "create", "Ana")
        removal = ("cooperative", "remove", "north", "--yes", "--cooperative", cooperative)
        with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR) as station:
            backup = (cooperative / "registry").read_bytes()
            result = run(*removal)
            assert result.returncode != 0 or not is_key_accepted(station, key)
            if index % 2 == 0:
                (cooperative / "registry").write_bytes(backup)
            run_command(get_binary_path(), *removal)
            assert not is_key_accepted(station, key)
        shutil.rmtree(cooperative)
        return result

    check_each_step(check_step)


def test_interrupted_initialization_can_be_repeated(tmp_path):
    def check_step(run, index):
        directory = tmp_path / f"cooperative-{index}"
        result = run("cooperative", "init", "--directory", directory)
        if not (directory / "root-ca.pem").exists():
            assert result.returncode != 0
            create_cooperative(directory)
        key = run_key_command(directory, "create", "Ana")
        repetition = (get_binary_path(), "cooperative", "init", "--directory", directory)
        assert subprocess.run(repetition, capture_output=True).returncode == 1
        assert export_keys(directory) == {"Ana": key}
        return result

    check_each_step(check_step)


def test_interrupted_erasure_mark_and_export_can_be_repeated(cooperative, tmp_path):
    option = ("--cooperative", cooperative)
    expected_keys = {"Ana": run_key_command(cooperative, "create", "Ana")}
    directory = cooperative / "stations/south"
    run_command(get_binary_path(), "init", "--directory", directory, *LOOPBACK_LAYOUT)
    (directory / "station.toml").unlink()  # No command can then connect to the station.
    removal = (get_binary_path(), "cooperative", "remove", "south", "--yes", *option)
    assert subprocess.run(removal, capture_output=True).returncode == 1

    def check_mark(run, _index):
        (directory / "erased").unlink(missing_ok=True)
        command = ("cooperative", "sync", "--erased", "south", *option)
        result = run(*command)
        if result.returncode != 0:
            run_command(get_binary_path(), *command)
        run_command(get_binary_path(), "cooperative", "sync", *option)
        return result

    def check_export(run, index):
        output_file = tmp_path / f"keys-{index}.csv"
        result = run("key", "export", "--output", output_file, *option)
        if not output_file.exists() or output_file.stat().st_size == 0:
            assert result.returncode != 0
            run_key_command(cooperative, "export", "--output", output_file)
        assert parse_keys(output_file.read_text(encoding="utf-8-sig")) == expected_keys
        return result

    check_each_step(check_mark, ["/^rename", "fsync"])
    check_each_step(check_export, ["/^rename", "fsync"])
