"""Kills a command at each of its steps in turn."""

import itertools
import math
import os
import signal
import subprocess

from load_tool.station import get_binary_path

# A file changes at its rename, and each call to a station has a connection of its own.
STEP_SYSCALLS = ("/^rename", "fsync", "connect", "/^(recv|write$)")


# The library of kill_at_call.c, which `./test interruptions` builds.
KILL_LIBRARY = os.environ.get("CODEDLM_KILL_LIBRARY")
FUNCTIONS_BY_SYSCALLS = {"/^rename": "rename", "connect": "connect"}


def make_kill_launcher(syscalls, step_number):
    """strace counts each thread's calls separately, so it skips some steps of a later thread."""
    if KILL_LIBRARY and (function := FUNCTIONS_BY_SYSCALLS.get(syscalls)):
        variables = (f"KILL_FUNCTION={function}", f"KILL_CALL_NUMBER={step_number}")
        return ("env", f"LD_PRELOAD={KILL_LIBRARY}", *variables)
    injection = f"--inject={syscalls}:signal=KILL:when={step_number}"
    tracer = ("strace", "--follow-forks", "--output=/dev/null", f"--trace={syscalls}", injection)
    # LeakSanitizer does not run under ptrace.
    return (*tracer, "--env=LSAN_OPTIONS=detect_leaks=0")


def run_until_step(syscalls, step_number, *arguments, cwd=None):
    """Kills codedlm when it starts its call number `step_number` of one of `syscalls`."""
    command = (*make_kill_launcher(syscalls, step_number), get_binary_path(), *arguments)
    result = subprocess.run(
        list(map(str, command)), cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
    assert result.returncode in (0, -signal.SIGKILL), result.stderr
    return result


def generate_step_numbers(first_poll_number):
    """A command that waits repeats one read, so the numbers double from `first_poll_number`."""
    step_number = 1
    while True:
        yield step_number
        step_number += step_number if step_number >= first_poll_number else 1


def check_each_step(check_step, step_syscalls=STEP_SYSCALLS, cwd=None, first_poll_number=math.inf):
    """Calls `check_step(run, index)`, which must return the result of one call of `run`."""
    indexes, kill_count = itertools.count(), 0
    for syscalls in step_syscalls:
        for step_number in generate_step_numbers(first_poll_number):

            def run(*arguments, step=(syscalls, step_number)):
                return run_until_step(*step, *arguments, cwd=cwd)

            if check_step(run, next(indexes)).returncode == 0:
                break
            kill_count += 1
    print(f"{kill_count} interruptions at {step_syscalls}")
    assert kill_count >= 2


def generate_interruptions(directory, syscall, arguments, prepare_run=lambda: None):
    """Yields after each killed run, and ends with the first run that reaches its end."""
    for step_number in itertools.count(1):
        prepare_run()
        if run_until_step(syscall, step_number, *arguments, cwd=directory).returncode == 0:
            assert step_number > 1
            return
        yield
