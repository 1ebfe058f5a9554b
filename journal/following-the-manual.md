# Following the manual

The manual of 0.10.0 had just been shortened, and its test runs only the commands that need one machine and no root. So we tried whether a site can still be set up from its words alone.

A language model played a network engineer who had never seen the code. It used only the README, `docs/`, `--help` and the product's messages. No person has made this trial.

## The trial

The machines were network and mount namespaces on two cores of one host, each with its own `/etc`, `/opt` and `/var`. Three control nodes with etcd 3.4.23 and one worker ran as the user `hypersum`, from wheels. A tap ran tcpdump on a veth.

| Task | Result |
| --- | --- |
| `make demo`, the README's example and the tutorial | All worked. The tutorial's figures were as printed |
| Set up the cluster, tokens and tap | Worked at the first try |
| Send 6,036 made-up frames of 2,780,584 bytes, read them with `--so-far`, and publish | Both sums were exact |
| Kill the coordinator's machine, send 1,200 more, and replace it with an empty one | `health` was ok at the first look after `cluster new-disk` |
| Delete all three copies of the catalog, send 120 frames before and 120 during the outage, and restore with an older backup | 7,476 of 7,476 packets, and all five tokens |
| Drain a dead worker | Worked |
| Retract a file that had been sent under the wrong tap | The day went back to its earlier total |
| Archive to MinIO and to a folder, and take the days into a new cluster | The totals were the same |
| Prometheus, the console in Chromium, a question by `curl`, and exports | Worked |

It did not run systemd, so `systemd-analyze verify` only read the three units. Nor did it cover a midnight, proxies, several disks, Grafana or an upgrade. The console's first page was looked at, but nothing was clicked.

## Stumbles

No command of the manual failed, and no count was wrong. These gaps were mended:

| Page | What was missing |
| --- | --- |
| Operations | Where etcd comes from, which machines to enroll, and what runs as root. The way without systemd stood after the step that needs running nodes. The set-up never mentioned a backup or an archive |
| Operations | Replacing a dead machine was spread over three sections. None said that it needs a key and etcd, and one seemed to ask for a drain first |
| Setting a tap up | What happens next, that the first day always has a gap, and that a pause on the link is reported as one |
| Asking | Where an analyst gets `ca.pem` and a bare token, and that `rates` refuses a day beside `--from` |
| Retracting | What a receipt is, and how to list a day's files |
| Archive | A warning, before the first command, that an admin's first run chooses the home archive |
| Python | How to get the `algebra` extra on a machine that was installed from wheels |

These messages were left as they are, since none hides a wrong result:

- `cluster wait HOST` takes a machine's name only if it has several disks. For any other it says that no such node has joined, and waits for its ten minutes.
- After `cluster new-disk`, the node's last log line is still the error about its empty folder.
- On a silent link, the watcher said that the recorder's empty file "may be written in place", until [T1404](bugs/T1404.md).
- The message about a missing `algebra` extra assumes a clone.
