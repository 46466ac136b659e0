"""Stations that copies of a cooperative's directory create under one name."""

import re
import shutil
import subprocess

import pytest
from test_member_keys import ONE_COORDINATOR, create_cooperative, is_key_accepted, run_key_command

from clock_offset import make_clock_launcher
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command, start_station


@pytest.fixture
def office(tmp_path):
    return create_cooperative(tmp_path / "office")


def run_cooperative_command(directory, *arguments):
    command = (get_binary_path(), "cooperative", *arguments, "--cooperative", directory)
    return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)


def init_south(directory, launcher=()):
    arguments = ("--directory", directory / "stations/south", "--coordinator=127.0.0.1")
    run_command(*launcher, get_binary_path(), "init", *arguments, "--allow-unsafe-layout")


def enroll_south(directory):
    run_command(get_binary_path(), "enroll", "--directory", directory / "stations/south")


def merge_registry(source, target):
    """Does what an exchange with a station that has the records of `source` does."""
    records = [
        record
        for directory in (target, source)
        for record in (directory / "registry").read_text().split()[2:]
    ]
    (target / "registry").write_text("\n".join(["codedlm-registry-1", str(len(records)), *records]))


def test_backup_cannot_enroll_the_first_of_two_removed_stations(office, tmp_path):
    init_south(office)
    backup = shutil.copytree(office, tmp_path / "backup")
    shutil.rmtree(office / "stations/south")
    run_cooperative_command(office, "remove", "south", "--yes")
    init_south(office)
    shutil.rmtree(office / "stations/south")
    run_cooperative_command(office, "remove", "south", "--yes")
    merge_registry(office, backup)
    with pytest.raises(LoadToolError, match="station south was removed"):
        enroll_south(backup)


@pytest.mark.parametrize("is_first_removed", [False, True])
def test_station_that_lost_its_name_is_reported_until_it_is_enrolled_or_removed(
    office, tiny_model, tmp_path, is_first_removed
):
    laptop = shutil.copytree(office, tmp_path / "laptop")
    init_south(office, launcher=make_clock_launcher(hours=-1))
    shutil.rmtree(office / "stations/south")
    if is_first_removed:
        run_cooperative_command(office, "remove", "south", "--yes")
    key = run_key_command(laptop, "create", "Ana")
    with start_station(tiny_model, laptop / "stations/south", ONE_COORDINATOR) as station:
        merge_registry(office, laptop)
        for _ in range(2):
            sync = run_cooperative_command(laptop, "sync")
            assert sync.returncode == 1
        [name] = re.findall(r"Station (south#\w+) gets no revocations", sync.stderr)
        if is_first_removed:
            assert "was removed" not in run_cooperative_command(laptop, "renew").stderr
            enroll_south(laptop)
        else:
            assert run_cooperative_command(laptop, "remove", name, "--yes").returncode == 0
        assert run_cooperative_command(laptop, "sync").returncode == 0
        assert is_key_accepted(station, key)
        run_key_command(laptop, "revoke", "Ana")
        assert not is_key_accepted(station, key)


def test_displaced_station_is_reported_after_a_sync_that_could_not_save(
    office, tiny_model, tmp_path
):
    with start_station(tiny_model, office / "stations/north", ONE_COORDINATOR):
        laptop = shutil.copytree(office, tmp_path / "laptop", ignore=shutil.ignore_patterns("data"))
        init_south(office, launcher=make_clock_launcher(hours=-1))
        assert "1 of 2 stations" in run_cooperative_command(office, "sync").stderr
        init_south(laptop)
        command = (get_binary_path(), "cooperative", "sync", "--cooperative", laptop)
        saved_registry = (laptop / "registry").read_bytes()
        with pytest.raises(LoadToolError):
            run_command("prlimit", "--fsize=0", "--core=0", *command)
        assert (laptop / "registry").read_bytes() == saved_registry
        assert "gets no revocations" in run_cooperative_command(laptop, "sync").stderr


@pytest.mark.parametrize("has_successor", [False, True])
def test_removal_reaches_a_station_whose_directory_was_renamed(
    office, tiny_model, tmp_path, has_successor
):
    key = run_key_command(office, "create", "Ana")
    with start_station(tiny_model, office / "stations/south", ONE_COORDINATOR) as station:
        coordinator = station.coordinators[0]
        station.kill_nodes([coordinator])
        laptop = shutil.copytree(office, tmp_path / "laptop", ignore=shutil.ignore_patterns("data"))
        assert run_cooperative_command(laptop, "remove", "south", "--yes").returncode == 1
        (laptop / "stations/south").rename(laptop / "stations/south-old")
        if has_successor:
            init_south(laptop)
            shutil.rmtree(laptop / "stations/south")
        sync = run_cooperative_command(laptop, "sync")
        assert sync.returncode == 1
        assert "removed station south-old still accepts" in sync.stderr

        station.start_node(coordinator)
        wait_until(lambda: station.has_joined(coordinator), "the coordinator serves again")
        assert is_key_accepted(station, key)
        assert "still accepts" not in run_cooperative_command(laptop, "sync").stderr
        assert not is_key_accepted(station, key)
        station.kill_nodes([coordinator])
        assert "still accepts" not in run_cooperative_command(laptop, "sync").stderr


@pytest.mark.parametrize("has_signed_removal", [True, False])
def test_first_confirmation_does_not_cover_a_second_removal(
    office, tiny_model, tmp_path, has_signed_removal
):
    key = run_key_command(office, "create", "Ana")
    with start_station(tiny_model, office / "stations/east", ONE_COORDINATOR):
        assert run_cooperative_command(office, "remove", "east", "--yes").returncode == 0
    (office / "stations/east").rename(office / "stations/south")
    enroll_south(office)
    with start_station(tiny_model, office / "stations/south", ONE_COORDINATOR) as station:
        assert is_key_accepted(station, key)
        laptop = shutil.copytree(office, tmp_path / "laptop", ignore=shutil.ignore_patterns("data"))
        station_directory = (laptop / "stations/south").rename(tmp_path / "south")
        assert run_cooperative_command(laptop, "remove", "south", "--yes").returncode == 1
        if not has_signed_removal:
            init_south(laptop)
            shutil.rmtree(laptop / "stations/south")
        station_directory.rename(laptop / "stations/south-old")
        sync = run_cooperative_command(laptop, "sync")
        assert "still accepts" not in sync.stderr
        assert not is_key_accepted(station, key)
        station.kill_nodes(station.coordinators)
        final_sync = run_cooperative_command(laptop, "sync")
        assert "still accepts" not in final_sync.stderr
        # Otherwise the successor, which has no directory, is pending.
        if has_signed_removal:
            assert (sync.returncode, final_sync.returncode) == (0, 1)
            assert run_cooperative_command(laptop, "sync", "--erased", "south-old").returncode == 0


@pytest.mark.parametrize("is_successor_at_peer", [False, True])
def test_removal_is_delivered_after_another_copy_created_a_successor(
    office, tiny_model, tmp_path, is_successor_at_peer
):
    key = run_key_command(office, "create", "Ana")
    with (
        start_station(tiny_model, office / "stations/north", ONE_COORDINATOR),
        start_station(tiny_model, office / "stations/south", ONE_COORDINATOR) as station,
    ):
        coordinator = station.coordinators[0]
        station.kill_nodes([coordinator])
        assert run_cooperative_command(office, "remove", "south", "--yes").returncode == 1
        ignore = shutil.ignore_patterns("data", "south")
        laptop = shutil.copytree(office, tmp_path / "laptop", ignore=ignore)
        init_south(laptop)
        if is_successor_at_peer:
            assert "1 of 2 stations" in run_cooperative_command(laptop, "sync").stderr
        else:
            merge_registry(laptop, office)
        assert "station south still accepts" in run_cooperative_command(office, "sync").stderr

        station.start_node(coordinator)
        wait_until(lambda: station.has_joined(coordinator), "the coordinator serves again")
        assert is_key_accepted(station, key)
        assert "still accepts" not in run_cooperative_command(office, "sync").stderr
        assert not is_key_accepted(station, key)


def test_removed_station_without_a_saved_removal_is_reported(office):
    init_south(office)
    (office / "stations/south").rename(office / "stations/south-old")
    run_cooperative_command(office, "remove", "south", "--yes")
    sync = run_cooperative_command(office, "sync")
    assert sync.returncode == 1
    assert "removed station south-old still accepts" in sync.stderr


def test_erasure_mark_needs_a_removal_and_does_not_cover_a_later_one(office):
    init_south(office)
    for name in ("south", "absent"):
        sync = run_cooperative_command(office, "sync", "--erased", name)
        assert (sync.returncode, "not a removed station's directory" in sync.stderr) == (1, True)
    run_cooperative_command(office, "remove", "south", "--yes")
    assert run_cooperative_command(office, "sync", "--erased", "south").returncode == 0
    directory = (office / "stations/south").rename(office / "stations/east")
    assert run_cooperative_command(office, "sync").returncode == 0
    run_command(get_binary_path(), "enroll", "--directory", directory)
    assert "east still accepts" in run_cooperative_command(office, "remove", "east", "--yes").stderr


def test_removal_is_unconfirmed_for_a_directory_without_station_toml(office):
    init_south(office)
    (office / "stations/south/station.toml").unlink()
    removal = run_cooperative_command(office, "remove", "south", "--yes")
    assert "south itself has not confirmed it" in removal.stderr


def test_init_refuses_the_name_of_an_active_station(office):
    init_south(office)
    shutil.rmtree(office / "stations/south")
    with pytest.raises(LoadToolError, match="has another station south"):
        init_south(office)


def test_directory_without_a_record_is_reported(office):
    init_south(office)
    (office / "registry").unlink()
    sync = run_cooperative_command(office, "sync")
    assert sync.returncode == 1
    assert "Station south gets no revocations" in sync.stderr


def test_undelivered_removal_is_reported_after_a_successor_took_the_name(office):
    init_south(office)
    assert run_cooperative_command(office, "remove", "south", "--yes").returncode == 1
    (office / "stations/south").rename(office / "stations/south-old")
    init_south(office)
    sync = run_cooperative_command(office, "sync")
    assert sync.returncode == 1
    assert "south-old still accepts" in sync.stderr


def test_successor_keeps_a_pending_removal(office, tiny_model, tmp_path):
    key = run_key_command(office, "create", "Ana")
    with start_station(tiny_model, office / "stations/south", ONE_COORDINATOR) as station:
        coordinator = station.coordinators[0]
        station.kill_nodes([coordinator])
        laptop = shutil.copytree(office, tmp_path / "laptop", ignore=shutil.ignore_patterns("data"))
        assert run_cooperative_command(laptop, "remove", "south", "--yes").returncode == 1
        (laptop / "stations/south").rename(laptop / "stations/south-old")
        init_south(laptop)
        shutil.rmtree(laptop / "stations/south")

        station.start_node(coordinator)
        wait_until(lambda: station.has_joined(coordinator), "the coordinator serves again")
        assert is_key_accepted(station, key)
        assert "still accepts" not in run_cooperative_command(laptop, "sync").stderr
        assert not is_key_accepted(station, key)


@pytest.mark.parametrize("loses_name_by_removal", [True, False])
def test_backup_does_not_undo_the_removal_of_a_renamed_station(
    office, tiny_model, tmp_path, loses_name_by_removal
):
    key = run_key_command(office, "create", "Ana")
    laptop = shutil.copytree(office, tmp_path / "laptop")
    south, east = office / "stations/south", office / "stations/east"
    with start_station(tiny_model, south, ONE_COORDINATOR):
        backup = shutil.copytree(office, tmp_path / "backup", ignore=shutil.ignore_patterns("data"))
        if loses_name_by_removal:
            assert run_cooperative_command(office, "remove", "south", "--yes").returncode == 0
            merge_registry(office, laptop)
    init_south(laptop, launcher=make_clock_launcher(hours=1))
    merge_registry(laptop, office)
    south.rename(east)
    with start_station(tiny_model, east, ONE_COORDINATOR) as station:
        assert "1 of 2 stations" in run_cooperative_command(office, "sync").stderr
        assert is_key_accepted(station, key)
        assert "is removed" in run_cooperative_command(office, "remove", "east", "--yes").stdout
        assert not is_key_accepted(station, key)

    # The station keeps its store, and gets the files of the backup, in which its name is south.
    shutil.copytree(east, backup / "stations/south", dirs_exist_ok=True)
    with start_station(tiny_model, backup / "stations/south", ONE_COORDINATOR) as station:
        assert not is_key_accepted(station, key)
    merge_registry(office, backup)
    with pytest.raises(LoadToolError, match="station south was removed"):
        enroll_south(backup)
