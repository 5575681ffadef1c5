"""Runs the tests that have deadlines, each lane on cores and in a network that no other uses."""

from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, replace

from .steps import Step

# The cores of each lane, in the order in which lanes start: the longest first. The numbers come from
# journal/tests-in-lanes.md. `benches` runs one bench for every five of its cores.
CORES = {
    "programs": 12,
    "clients": 10,
    "arbiter": 6,
    "narrow": 2,
    "rehearsal": 4,
    "daemons": 4,
    "sockets": 8,
    "end_to_end": 6,
    "rest": 4,
    # These hold nodes to promised deadlines, which one stall of half a second can break, and lanes share the
    # kernel's locks. So on up to 32 cores each runs alone.
    "benches": 32,
    "timed": 32,
    "audit": 32,
}

# Tests that leave their binary's lane for another: the lane that they leave, what their names contain, and
# the lane that they join. The first entry that fits a test decides.
APART = [
    ("clients", "[timed]", "timed"),
    ("programs", "_in_time", "timed"),
    ("end_to_end", "_in_time", "timed"),
    # Even another bench's start can stall it.
    ("benches", "campaigns::service_is_back_within_five_seconds_of_healing", "timed"),
    # They use the cores that shorter lanes leave.
    ("programs", "sockets::", "sockets"),
    # For two minutes its wire is a thread of the test's own process.
    ("clients", "networks::a_large_write_and_a_move_share_a_narrow_link", "narrow"),
]


@dataclass(frozen=True)
class Lane:
    cores: int
    steps: list[Step]


def lane_of(target: str) -> str:
    """A test binary runs in the lane of its name, or else in `rest`."""
    return target if target in CORES else "rest"


def run_side_by_side(
    lanes: Sequence[Lane], cores: Sequence[int], run: Callable[[Step, list[int]], object]
) -> None:
    """Starts each lane when enough cores are free. One that wants more than there are gets all."""

    def run_lane(lane: Lane, own: list[int]) -> list[int]:
        for step in lane.steps:
            run(step, own)
        return own

    waiting, free = list(lanes), sorted(cores)
    running: set[Future[list[int]]] = set()
    with ThreadPoolExecutor(len(cores)) as pool:
        while waiting or running:
            for lane in list(waiting):
                wanted = min(lane.cores, len(cores))
                if wanted <= len(free):
                    waiting.remove(lane)
                    running.add(pool.submit(run_lane, lane, free[:wanted]))
                    free = free[wanted:]
            ended, running = wait(running, return_when=FIRST_COMPLETED)
            free = sorted(free + [core for it in ended for core in it.result()])


def confined(step: Step, cores: list[int]) -> Step:
    """The same step on these cores alone, in a new network with only loopback. It needs root."""
    pinned = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    apart = ["unshare", "--net", "bash", "-c", 'ip link set lo up && exec "$@"', "lane"]
    # The kernel may share the CPU out by session, and each stage has its own. Lanes in one session
    # would lose weight against their own stages whenever another lane is busy.
    return replace(step, command=[*pinned, *apart, *step.command], own_session=True)
