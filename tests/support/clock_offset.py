"""Runs programs with an offset on the wall clock."""


def make_clock_launcher(*, days: int = 0, hours: int = 0) -> tuple[str, ...]:
    """Returns the prefix of a command whose wall clock is ahead by `days` and `hours`.

    datefudge passes the offset in the environment. faketime is unsuitable: it creates a semaphore
    and shared memory named by its process id, leaks both when it is killed, and fails when a later
    process has the same id.
    """
    return ("datefudge", f"now {24 * days + hours:+} hours")
