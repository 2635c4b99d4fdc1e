"""An exhaustive search of fresh-cut rounds while one voter restarts, with and without its voucher.

    python3 rounds.py VOTERS [RULE TO LEAVE OUT]

The ledger is taken as safe, which votes.cpp checks: it is a list of committed entries, and a
process's view is a prefix of it, kept in memory. Voter 0 starts again and again. A start with no voucher may
leave its predecessor running. One gateway collects replies, one at a time, until a majority knows a
cut. That cut is then confirmed, and from then on no majority may be able to answer with less.
"""
import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

VOTERS, WITHOUT = int(sys.argv[1]), (sys.argv[2:] or [""])[0]
MAJORITY, CUTS, STARTS = VOTERS // 2 + 1, 3 if VOTERS == 5 else 4, 3


class Process(NamedTuple):
    """A start of voter 0."""

    runs: bool = True
    view: int = 0
    registered: int | None = None
    counts: bool = False
    # The registrations that its voucher names: one that counted, and those of the starts that followed it.
    vouched: frozenset[int] = frozenset()
    # The other voters that know of its registration.
    aware: frozenset[int] = frozenset()


class State(NamedTuple):
    # Whether each entry is a registration.
    log: tuple[bool, ...]
    processes: tuple[Process, ...]
    others: tuple[int, ...]
    asked: int = 0
    # The voter and the registration of each reply that has shown the cut `asked`.
    heard: frozenset[tuple[int, int]] = frozenset()
    confirmed: int = 0


Steps = Iterator[tuple[str, State]]


def newest(log: tuple[bool, ...], cut: int) -> int:
    """The cut of voter 0's last registration in a view. The first process has cut 0."""
    return max([0] + [at + 1 for at in range(cut) if log[at]])


def with_process(s: State, i: int, p: Process) -> State:
    return s._replace(processes=s.processes[:i] + (p,) + s.processes[i + 1:])


def process_steps(s: State, i: int, p: Process) -> Steps:
    ended = with_process(s, i, Process(runs=False))
    if len(s.processes) < STARTS:
        own = frozenset([] if p.registered is None else [p.registered])
        vouched = own if p.counts or WITHOUT == "voucher-after-probation" else p.vouched and p.vouched | own
        yield "restarts with its voucher", ended._replace(processes=ended.processes + (Process(vouched=vouched),))
    if p.registered is None:
        if len(s.log) < CUTS:
            cut = len(s.log) + 1
            follows = newest(s.log, len(s.log)) in p.vouched or WITHOUT == "same-predecessor"
            after = p._replace(registered=cut, view=cut, vouched=p.vouched if follows else frozenset())
            yield "is registered", with_process(s, i, after)._replace(log=s.log + (True,))
        if WITHOUT == "registration" and p.vouched:
            yield "counts on its voucher alone", with_process(s, i, p._replace(registered=max(p.vouched), counts=True))
        return
    if p.view < len(s.log):
        if s.log[p.view]:
            yield "learns that it is over", ended
        else:
            yield "learns a cut", with_process(s, i, p._replace(view=p.view + 1))
    if p.counts:
        return
    counting = Process(view=p.view, registered=p.registered, counts=True)
    if p.vouched or WITHOUT == "probation":
        yield "skips its probation", with_process(s, i, counting)
    for j, view in enumerate(s.others):
        if j not in p.aware and view >= p.registered:
            over = VOTERS - 1 - len(p.aware) < MAJORITY
            yield "is known to another voter", with_process(s, i, counting if over else p._replace(aware=p.aware | {j}))


def gateway_steps(s: State) -> Steps:
    if not s.asked:
        for cut in range(s.confirmed + 1, len(s.log) + 1):
            yield f"the gateway asks for cut {cut}", s._replace(asked=cut)
        return
    replies = [(j + 1, 0, view) for j, view in enumerate(s.others)]
    replies += [(0, p.registered or 0, p.view) for p in s.processes if p.counts]
    for voter, registered, view in replies:
        if view >= s.asked:
            # The gateway learns the reply's cut, and forgets the replies of a process that is over.
            heard = frozenset(h for h in s.heard | {(voter, registered)} if h[0] or h[1] >= newest(s.log, view))
            done = len({h[0] for h in heard}) >= MAJORITY
            after = s._replace(asked=0, heard=frozenset(), confirmed=s.asked) if done else s._replace(heard=heard)
            yield "another voter replies" if voter else "voter 0 replies", after


def steps(s: State) -> Steps:
    if len(s.log) < CUTS:
        yield "a write is committed", s._replace(log=s.log + (False,))
    for j, view in enumerate(s.others):
        if view < len(s.log):
            yield "another voter learns a cut", s._replace(others=s.others[:j] + (view + 1,) + s.others[j + 1:])
    if len(s.processes) < STARTS:
        yield "a process starts with no voucher", s._replace(processes=s.processes + (Process(),))
    for i, p in enumerate(s.processes):
        if p.runs:
            yield from ((f"process {i} {what}", after) for what, after in process_steps(s, i, p))
    yield from gateway_steps(s)


def is_stale(s: State) -> bool:
    behind = [view for view in s.others if view < s.confirmed]
    return len(behind) >= MAJORITY or any(
        p.counts and p.view < s.confirmed
        and sum(newest(s.log, view) <= (p.registered or 0) for view in behind) + 1 >= MAJORITY
        for p in s.processes)


def sort_others(s: State) -> State:
    """The other voters are alike, so one order of them stands for all."""
    order = sorted(range(VOTERS - 1), key=lambda j: (s.others[j], (j + 1, 0) in s.heard, [j in p.aware for p in s.processes]))
    return s._replace(
        others=tuple(s.others[j] for j in order),
        heard=frozenset((voter and order.index(voter - 1) + 1, registered) for voter, registered in s.heard),
        processes=tuple(p._replace(aware=frozenset(map(order.index, p.aware))) for p in s.processes))


def search() -> int:
    first = State((), (Process(registered=0, counts=True),), (0,) * (VOTERS - 1))
    parents: dict[State, tuple[str, State] | None] = {first: None}
    queue = deque([first])
    while queue:
        state = queue.popleft()
        if is_stale(state):
            print(f"VIOLATION after {len(parents)} states: a majority can answer below a confirmed cut")
            trace = []
            while parent := parents[state]:
                what, state = parent
                trace.append("    " + what)
            print("\n".join(reversed(trace)))
            return 1
        for what, after in steps(state):
            after = sort_others(after)
            if after not in parents:
                parents[after] = what, state
                queue.append(after)
    print(f"holds in {len(parents)} states")
    return 0


sys.exit(search())
