"""Kills a command at each of its steps in turn."""

import itertools
import signal
import subprocess

from load_tool.station import get_binary_path

# A file changes at its rename, and each call to a station has a connection of its own.
STEP_SYSCALLS = ("/^rename", "fsync", "connect", "/^(recv|write$)")


def run_until_step(syscalls, step_number, *arguments, cwd=None):
    """Kills codedlm when a thread starts its call number `step_number` of one of `syscalls`."""
    injection = f"--inject={syscalls}:signal=KILL:when={step_number}"
    tracer = ("strace", "--follow-forks", "--output=/dev/null", f"--trace={syscalls}", injection)
    # LeakSanitizer does not run under ptrace.
    command = (*tracer, "--env=LSAN_OPTIONS=detect_leaks=0", get_binary_path(), *arguments)
    result = subprocess.run(
        list(map(str, command)), cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
    assert result.returncode in (0, -signal.SIGKILL), result.stderr
    return result


def check_each_step(check_step, step_syscalls=STEP_SYSCALLS, cwd=None):
    """Calls `check_step(run, index)`, which must return the result of one call of `run`."""
    indexes, kill_count = itertools.count(), 0
    for syscalls in step_syscalls:
        for step_number in itertools.count(1):

            def run(*arguments, step=(syscalls, step_number)):
                return run_until_step(*step, *arguments, cwd=cwd)

            if check_step(run, next(indexes)).returncode == 0:
                break
            kill_count += 1
    assert kill_count >= 2


def generate_interruptions(directory, syscall, arguments, prepare_run=lambda: None):
    """Yields after each killed run, and ends with the first run that reaches its end."""
    for step_number in itertools.count(1):
        prepare_run()
        if run_until_step(syscall, step_number, *arguments, cwd=directory).returncode == 0:
            assert step_number > 1
            return
        yield
