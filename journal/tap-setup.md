# A first set-up that can't go wrong

## The problem

The manual's line for tcpdump named files by local time. When a made-up zone left summer time, about 100 of 160 packets remained. Its line for dumpcap recorded the tap's own uploads, and made 407 MB of 1 MB in 56 s.
With offloading on, 13,950 segments counted as 319 packets. And now that two writers' records of one frame both count, nothing stopped a second writer.

## Options

| Question | Options that lost | Chosen |
| --- | --- | --- |
| What the unit runs | `flock -F ... tcpdump` itself. A path would pass through systemd's, a shell's and strftime's quoting, and the recipe without systemd would be a second copy | `tap record`, which locks and then becomes tcpdump. Both recipes are that one command |
| One writer | The unit alone doesn't stop a start by hand. A supervising parent can die before its tcpdump | `flock` on files that tcpdump inherits: one for the interface, and one for the folder |
| Where the locks lie | On the folder itself, or an abstract socket. AppArmor closes inherited descriptors that a profile doesn't allow, and anybody can take a socket's name | In `/run`, for root alone, with names that end in `.pcap`, which Debian's profile allows |
| Names | UTC alone repeats at a restart within a second, or after the clock is set back. systemd's invocation id is empty by hand | UTC, and 48 random bits for each start. Within one run tcpdump's names only rise |
| Own uploads | `not tcp port 7400` gives everybody a port to hide on. The nodes' addresses change, and the client file names only some | The nodes' ports, with this machine's addresses at each start. If an address changes later, the snap length still bounds the echo |
| The ports | Read from the client file at each start, so that a damaged file would stop the recording | Written into the unit |
| Offloading | Only a line in the manual, but the setting is lost at each boot | `ExecStartPre`, whose failure stops nothing |
| The watcher's notes | A `StateDirectory`, which `send` by hand wouldn't share, and an upgraded tap would start without its notes | The user's home, as before |

## Two losses that a later trial found

- **A folder that was left to root.** tcpdump makes its first file before it gives up root, so the set-up seemed to work. It then ended at each rotation with "Permission denied", and every restart lost packets. The folder must now be its user's, which also stops most recordings into a bare mount point.
- **Frames that end before their ports.** A filter that reads past the end drops the frame, even under `not`. All 1,000 such TCP frames to the tap's own address were lost, and 500 of them had Ethernet's full 60 bytes, with a header length of 15 words. The filter now looks at the lengths first.

## What was checked

`tests/ops/test_tap_setup.py` has systemd 252 parse the units, with `%`, `$`, quotes and backslashes in the names, and runs the commands that it dumps. They run with tcpdump 4.99.3 on a veth, against a real node.
Without the filter, the zone or the random word, a test fails. Under faketime, with the clock set back in a run and between two, all 14 packets remained.
Once by hand, the watcher ran as the unprivileged user and removed the sent files, and the manual's line for dumpcap refused a second start.

The two scripts that showed the problem have the old recipes written into them. With only that line replaced by `tap record`, the made-up zone keeps 160 of 160 packets, and 1 MB of traffic leaves 0.1 MB after 60 s.

**Not checked:** the units under a running systemd, an enforcing AppArmor or SELinux, and offloading on a real card.
Two containers with a `/run` each don't share the locks. Nor can a lock tell that two interfaces, such as a bond and its member, carry the same frames.
