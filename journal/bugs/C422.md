# C422: A full machine stops the uploads even when it is down

- **Found by** an independent tester of the storage fixes. It came with the fix of [C403](C403.md).
- **How it showed:** Three machines have two, two and one nodes, and the last fills up. It is killed and marked down. `send` still fails with "too many disks are full", while `health` names no full disk.
- **Cause:** `Slots._lacks_room` believed the last report of a node that is down.
- **Fix:** A node that is down is away, whatever it last reported, so copies share the other machines. If too few nodes are left, the refusal blames full disks only if one of those is up. docs/architecture.md no longer says that a full disk stops no more than its node being off.
- **Cost:** Captures from that time lie on fewer machines, as in any outage. If the machine comes back still full, they move apart only once it has room.
- **Test:** `test_a_full_machine_that_is_down_stops_no_upload` in `tests/placement/test_captures_stay_apart.py`.
