"""What a round's faults add up to: which nodes were out, and which pairs had no path, direct or through a third."""

import collections
import itertools
import math

from .machines import MEMBERS, NODES

#: A pause or a cut that is shorter than this must cause no error.
HARMLESS = 1.5
#: Two faults with less than this between them count as one, since no heartbeat need have crossed.
_RESPITE = 1.0

#: One node that was dead or could reach no other, or two that could reach others but not each other.
#: The size from which a write surely cannot cross a cut of that kind. Older records say "tcp" for "links".
STOPPED_BYTES = {"links": 0, "tcp": 0, "large": 1500}
#: It may have been so from `began` to `ended`. The promised five seconds run from `struck`.
Outage = collections.namedtuple("Outage", "nodes began struck ended dead")


class Timeline:
    def __init__(self, faults):
        self._faults = faults
        self._maybe = _stretches(faults, lambda it: (it.began, it.ended))
        whole = [it for it in faults if it.only is None]
        self._sure = _stretches(whole, lambda it: (it.struck, it.healing))
        self._sure_for_data = _stretches(
            [it for it in faults if it.only in (None, *STOPPED_BYTES)], lambda it: (it.struck, it.healing)
        )
        #: All that may cost a stream. A cut with a way round is not among them.
        self.outages = [
            Outage({node}, it.began, it.struck, it.ended, True)
            for it in faults
            for node in set(it.dead) & set(NODES)
        ]
        for node in NODES:
            self._add({node}, [it for it in self._maybe if node in it.alone - it.dead])
        singles = list(self.outages)
        for pair in map(frozenset, itertools.combinations(NODES, 2)):
            own = [it for it in singles if it.nodes <= pair]
            is_own = lambda stretch: any(it.began <= stretch.began < it.ended for it in own)
            self._add(pair, [it for it in self._maybe if pair in it.parted and not is_own(it)])
        self.outages.sort(key=lambda it: it.began)

    def among(self, nodes, since, until):
        return [it for it in self.outages if it.nodes <= nodes and it.began < until and since < it.ended]

    def surely_parts(self, here, there, since, until, *, data_only=False):
        """Whether no node of `here` had a path to one of `there`, at any moment of that time."""
        pairs = {frozenset((a, b)) for a in here for b in there}
        stretches = self._sure_for_data if data_only else self._sure
        return not pairs or _covers([it for it in stretches if pairs <= it.parted], since, until)

    def is_surely_alone(self, nodes, since, until):
        return _covers([it for it in self._sure if nodes <= it.alone], since, until)

    def keeps_from_arbiter(self, node, since, until):
        stretches = (it for it in self._maybe if it.began < until and since < it.ended)
        return any(
            sum(frozenset((node, member)) in it.cut for member in MEMBERS) > len(MEMBERS) // 2
            for it in stretches
        )

    def arbiter_may_have_forgotten(self, since: float, until: float) -> bool:
        stretches = (it for it in self._maybe if it.began < until and since < it.ended)
        return any(len(it.dead & set(MEMBERS)) > len(MEMBERS) // 2 for it in stretches)

    def has_arbiter_again(self, node, since, until):
        """The end of the last fault that kept a living node from the arbiter in that time."""
        faults = (it for it in self._faults if it.began < until and since < it.ended and node not in it.dead)
        ends = (
            it.ended
            for it in faults
            if self.keeps_from_arbiter(node, max(since, it.began), min(until, it.ended))
        )
        return max(ends, default=-math.inf)

    def disturbs(self, nodes, since, until):
        """Whether any fault, however brief or easy to go round, struck one of these or the hop between two."""
        pairs = set(map(frozenset, itertools.combinations(nodes, 2)))
        stretches = (it for it in self._maybe if it.began < until and since < it.ended)
        return any(nodes & it.alone or pairs & it.cut for it in stretches)

    def _add(self, nodes, stretches):
        runs = []
        for it in stretches:
            if not runs or it.began - runs[-1][-1].ended >= _RESPITE:
                runs.append([])
            runs[-1].append(it)
        for run in runs:
            if sum(it.ended - it.began for it in run) >= HARMLESS:
                began = run[0].began
                struck = max((it.struck for it in self._faults if it.began == began), default=began)
                self.outages.append(Outage(set(nodes), began, struck, run[-1].ended, False))


class _Stretch:
    """A time in which the same faults were in force."""

    def __init__(self, began, ended, faults):
        self.began, self.ended = began, ended
        self.dead = {node for it in faults for node in it.dead}
        self.cut = set().union(*(it.cut for it in faults))
        is_cut = lambda a, b: frozenset((a, b)) in self.cut
        self.parted = {
            frozenset((a, b))
            for a, b in itertools.combinations(NODES, 2)
            if is_cut(a, b) and all(is_cut(a, c) or is_cut(c, b) for c in NODES if c not in (a, b))
        }
        self.alone = {a for a in NODES if all(is_cut(a, b) for b in NODES if b != a)}


def _stretches(faults, span):
    moments = sorted({t for it in faults for t in span(it)})
    return [
        _Stretch(began, ended, [it for it in faults if span(it)[0] <= began < span(it)[1]])
        for began, ended in itertools.pairwise(moments)
    ]


def _covers(stretches, since, until):
    for it in stretches:
        if it.began <= since < it.ended:
            if until <= it.ended:
                return True
            since = it.ended
    return False
