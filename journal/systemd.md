# Following the guide under systemd

## The problem

`cluster init` wrote a unit that no systemd had read. A test ran its command line, and nothing more.

## Method

Five Debian 12 guests under QEMU, on a network of their own: three control machines, a worker, and a desk with the clients and Prometheus 2.42.
We followed the guide from wheels, and made a newcomer's mistakes on purpose. Two taps sent 800 files meanwhile, through restarts,
a reboot, a power-off of one guest and then of all four nodes, an upgrade from 0.2.0, a drain, and the loss of the whole catalog.
Both days then equalled `build`'s, cell for cell, once the sends that had failed were repeated. The guests were emulated, so there are no timings.
Their power-off loses the guest's page cache, but not writes that its virtual disk had taken.

## What misled

| Seen | Options | Chosen |
| --- | --- | --- |
| With no etcd installed, `systemctl enable --now` succeeded, and the status was "active (running)" through 16 restarts | A checking command in `ExecStartPre` would repeat the start-up, and miss a busy port | `Type=notify`, sent once the node listens. It can't wait for the cluster, since the first control node must start before the others |
| Without `node.env`, control machine `ctl3.example` took the address `ctl3:7400` and ran as a worker. The others waited for ever | Comparing first labels would confuse `ctl.a.example` with `ctl.b.example`. Comparing resolved addresses fails where a machine's own name is 127.0.1.1. A trial bind succeeds for any address under `ip_nonlocal_bind` | Refuse to be a worker if a control node's address would arrive at this socket, which a UDP socket's choice of source shows |
| The waiting members said only that they needed "the other two" | | They name each that doesn't answer, and the error |
| With the catalog lost, Prometheus's token is refused, so `HypersumHalted` can't fire | Metrics without a token would show the taps' names | The alert that does fire, for no coordinator, names both causes |
| In the same state `send --watch` was denied, exited, and stayed down after the restore | | A tap is told to try again |
| `cluster backup site/client.toml` replaced the admin's token with the backup | | It replaces only a backup |

## A wrong guess

etcd takes 1.0 to 1.1 s to exit on SIGTERM, and its node kills it after 1.0. We took that to mean that a leader never handed over, and
raised the limit to 3 s. `python -m experiments.etcd_faults stop --count 8` then showed no difference: the longest wait for a commit had a median of 0.03 s with either.
By its source, etcd hands over and closes its files first, and spends the last second on its peers' idle connections. The limit stays.
