"""What a planted fault is."""
from typing import NamedTuple


class Tests(NamedTuple):
    """Go tests that .ci/run runs: those of a package under internal whose names match a pattern."""

    package: str
    pattern: str = ""


class Fault(NamedTuple):
    """A text that occurs once in a file under internal, and what replaces it. One of the tests must then fail.

    They are tried in order. A fault that names none takes the TESTS of its module.
    """

    name: str
    file: str
    old: str
    new: str
    tests: tuple[Tests, ...] = ()


def sim(pattern: str) -> Tests:
    return Tests("testing/sim", pattern)


# Seeds are left out on purpose: any change gives them other histories, so they pin nothing.
STORIES = sim("^(TestStories|TestSeedsThatOnceFailed)$")
