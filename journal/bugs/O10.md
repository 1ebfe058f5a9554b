# O10: when a replaced control machine returned, coordinators were deposed without end

- **Found by** an independent tester of the operator's tools.
- **How it showed:** 53 terms began in 35 s.
- **Cause:** A node took over at once from a head with its own id, and a coordinator admits itself. The old machine also moved the etcd member back to its own address.
- **Fix:** The head names its writer's disk and address. No node begins a term, or moves an etcd member, while the machine that has its place answers.
- **Cost:** A control node with a new disk or address waits 2 s before it takes over from its earlier self.
- **Test:** `test_a_replaced_control_machine_that_returns_takes_no_term`, in `tests/simulation/test_membership.py`. Also `test_a_replaced_machine_that_returns_takes_nothing_from_its_replacement`, in `tests/ops/test_etcd_membership.py`.
- **Script:** It was rerun with `cluster found` after `cluster init`, and is otherwise unchanged.
