# The coordinator's state as events and effects

## The problem

In 0.4.0, 14 of the coordinator's 17 modules changed one `State` between their awaits, and each had to look again after every wait.
The first rewrite made them go through methods, but the decisions stayed in the callers: ten modules still had 34 calls that changed it.

## The options

| Option | Verdict |
| --- | --- |
| Keep the methods, and document who may call which | It was the state of things, and it hid the fault below |
| One pure machine for everything, rounds and audits included | Rounds and audits are long conversations with nodes. As a machine each needs a stored continuation for every await, and their decisions are already pure (`plan/schedule.py`, `control/audit.py`, `control/balance.py`) |
| One pure machine for what the tasks share. They read it, and send it events | Chosen |

`State.apply(event, time)` returns effects, and `Term` performs them. The tables are typed as read-only, so mypy refuses a change from outside, and a test of the layers refuses an assignment.
The checks that callers made after their awaits (is the catalog halted, has this group moved, has that node come back) are now made once, as the event is applied.
The days stay in `store/index.py`, whose changes are single steps over pure values.

## What it showed

- A migration cleared the halt when it ended, whatever the halt then was. If the catalog was found to be an old one during the migration's last step, it served until the next heartbeat halted it again. `Resumed` now names the halt that it ends.
- A member whose address or disk a new node had taken was retired even if it had answered again while a second such member was being waited for.

## A wrong guess

The alarm "the catalog has gone backwards" was first made an effect like any other line of the log. Two of 200 simulated schedules then raised it falsely.
A coordinator that has been replaced also sees nodes that are ahead of it, and only its next commit tells it which case it is in. So that line is logged after the commit.
