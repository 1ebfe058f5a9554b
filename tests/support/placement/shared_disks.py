"""The size and the use of a file system that nodes share."""


def resize(machines, capacity):
    for machine in machines:
        machine.capacity = int(capacity)


def used(machines):
    return sum(machine.used_bytes() for machine in machines)
