"""Prints where a step's time went: when machines finished each phase, and what they did until then."""

from collections import Counter
from collections.abc import Iterable, Iterator
from statistics import median

from bench.day import watched
from bench.day.judge import Step
from bench.day.reports import Ended, Published, Sent, Spent

LEAST_SHARE = 0.015  # Smaller ones aren't shown.
MOST_KINDS = 14


def _spent(machines: Iterable[Spent], from_s: float, until_s: float) -> Counter[str]:
    total: Counter[str] = Counter()
    for machine in machines:
        for sample in machine.samples:
            if from_s < sample.until_s <= until_s:
                total.update(sample.ms)
    return total


def _shares(spent: Counter[str]) -> str:
    whole = spent.total() or 1
    return ", ".join(
        f"{name} {ms / whole:.0%}" for name, ms in spent.most_common() if ms / whole >= LEAST_SHARE
    )


def _computing_ms(machine: Spent, from_s: float, until_s: float) -> int:
    return sum(ms for name, ms in _spent([machine], from_s, until_s).items() if name.endswith("computes"))


def _phase(step: Step, name: str, from_s: float, ends: dict[int, float]) -> Iterator[str]:
    """`ends` says when each machine finished. The last tenth of them are the tail."""
    spent = {machine.machine: machine for machine in step.all(Spent)}
    if not (order := [spent[index] for index in sorted(ends, key=ends.__getitem__) if index in spent]):
        return
    half, most, last = (ends[order[int(share * (len(order) - 1))].machine] for share in (0.5, 0.9, 1))
    times = (f"{at_s - step.at_s:.2f}" for at_s in (from_s, half, most, last))
    yield "{}, {} machines: from {}, half {}, 90% {}, last {}".format(name, len(order), *times)
    yield f"    until 90%: {_shares(_spent(order, from_s, most))}"
    speed_ms = median(machine.speed_ms for machine in order)
    usual_ms = median(_computing_ms(machine, from_s, last) for machine in order) or 1
    tail = order[int(0.9 * (len(order) - 1)) + 1 :]
    for label, machines in ("the tail", tail), (f"the last, {order[-1].machine}", order[-1:]):
        if machines:
            slowness = median(machine.speed_ms for machine in machines) / speed_ms
            work = median(_computing_ms(machine, from_s, last) for machine in machines) / usual_ms
            shares = _shares(sum((_spent([m], from_s, ends[m.machine]) for m in machines), Counter()))
            yield f"    {label}: {slowness:.2f} times as slow, {work:.2f} times the CPU; {shares}"


def _ends(step: Step, kind: str, from_s: float, until_s: float) -> dict[int, float]:
    """Return when each worker last finished serving a request of a kind."""
    return {
        machine.machine: sample.until_s
        for machine in step.all(Spent)
        for sample in machine.samples
        if machine.machine in step.job.workers and from_s < sample.until_s <= until_s
        if any(kind == ended.split()[-1] for ended in sample.ended)
    }


def _requests(step: Step) -> Iterator[str]:
    kinds: dict[str, Counter[int]] = {}
    for machine in step.all(Spent):
        for kind, buckets in machine.served.items():
            kinds.setdefault(kind, Counter()).update(buckets)
    for kind in sorted(kinds, key=lambda kind: -kinds[kind].total())[:MOST_KINDS]:
        order = sorted(kinds[kind].elements())
        times = (watched.seconds_of(order[int(share * (len(order) - 1))]) for share in (0.5, 0.99, 1))
        yield "    {}: {:,}, typical {:.3f} s, 99% {:.3f}, worst {:.3f}".format(kind, len(order), *times)


def describe(step: Step) -> Iterator[str]:
    acks = {
        sent.machine: sent.acknowledged_s for sent in sorted(step.all(Sent), key=lambda s: s.acknowledged_s)
    }
    acknowledged_s, ended_s = max(acks.values(), default=step.at_s), step.all(Ended)[0].at_s
    published_s = max((one.published_s for one in step.all(Published)), default=ended_s)
    yield from _phase(step, "sending", step.at_s, acks)
    if acks and step.job.workers[0] not in acks:
        yield from _phase(step, "counting", step.at_s, _ends(step, "shards", step.at_s, ended_s))
    if step.name != "backlog":
        yield from _phase(step, "adding", acknowledged_s, _ends(step, "add", acknowledged_s, published_s))
    workers = [machine for machine in step.all(Spent) if machine.machine in step.job.workers]
    yield f"all workers, the whole step: {_shares(_spent(workers, step.at_s, ended_s))}"
    controls = [machine for machine in step.all(Spent) if machine.machine < step.job.controls]
    busiest = max(controls, key=lambda machine: _computing_ms(machine, step.at_s, ended_s))
    cores = _computing_ms(busiest, step.at_s, ended_s) / 1000 / (ended_s - step.at_s)
    yield f"the busiest control node, {busiest.machine}: {cores:.2f} cores"
    yield "requests that nodes served:"
    yield from _requests(step)
