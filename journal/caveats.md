# The caveats of 0.5.0, and what became of them

A review of 0.5.0 listed 30 places where the documents weakened a promise or admitted a wrong result (W1 to W30), and four groups of limits that had entered them after a failure (J46 to J49).
Each was compared with the documents, the code and the [bugs](bugs) of 0.6.0. A caveat goes only when a fix has outdated it. One that describes a bug stays, and that bug is a known issue too.

## Wrong answers

| | The caveat | Outcome |
| --- | --- | --- |
| W1 | A day is published without every sign-off, and only a note says so | It holds, by design. The README's limits now say it, and the page on exports says that only Parquet records the note |
| W2 | `restore --without` can lose acknowledged captures | Narrower. It deletes no data, says beforehand which days lose their records, and marks the days ([O1](bugs/O1.md), [O6](bugs/O6.md), [J2](bugs/J2.md)). Records that only lost disks had are still lost |
| W3 | Packets count twice from two taps, a file's middle or a filtered copy | It holds, since those can't be told from two observations. The table in the guide to taps and the README lacked filtered copies, and now have them. Converted copies are mended in part ([P6](bugs/P6.md)) |
| W4 | A copy of a file that expired under 0.4.0 may count again, and a real capture may be refused | Narrower, since cells are compared too. The guide now states both of the remaining errors, and [J10](bugs/J10.md) is open in part |
| W5 | Damage can go unnoticed, and a fault run counted two false packets | The false packets and the appended pcap are mended ([P9](bugs/P9.md), [P11](bugs/P11.md), [P15](bugs/P15.md)). A changed address in a file with no checksum still can't be noticed, which the README's limits now say |
| W6 | A last record that ends in zeros is dropped, framing is guessed, and a mirror tunnel counts as its ends | The first is mended, but for a last frame that its own headers contradict ([P8](bugs/P8.md), [P12](bugs/P12.md)). The guesses have exact rules ([P7](bugs/P7.md), [P16](bugs/P16.md)). Tunnels are the counting rule |
| W7 | Identities and fingerprints don't resist a writer | It holds, as written. They guard against accidents |
| W8 | Appends from before a refusal stay counted | It holds, since they were acknowledged. The page on captures gives it as the exception to "whole or refused" |
| W9 | A published day that loses a late file stays at its version | It holds, since a later version would be incomplete. Sending the file again heals it |
| W10 | A migrated day whose captures have expired keeps its old counts | It holds, since nothing is left to count. Readers are told |
| W11 | `verify` reads one copy, and `taps` sees only some gaps | It holds, as written. That a damaged copy counts as sound until it is read is [J5](bugs/J5.md), and the table of what is tolerated now says so |
| W12 | `hunt` misses events, and failed a benchmark's check | The failed check is mended and tested ([J54](bugs/J54.md)), so the benchmarks no longer tell of it. Some misses are mended ([J12](bugs/J12.md)). The limits on beacons and on `--follow` hold, as written |
| W13 | A piped export can be partial, `recount` can fail with status 200, and a bare page's counts are upper bounds | All three hold, as written, and each says how a caller can tell |

## Lost data

| | The caveat | Outcome |
| --- | --- | --- |
| W14 | Three machines of one group can lose data | It holds, and is beyond the two that are promised. The architecture now says it beside what is tolerated |
| W15 | `delete --give-up` deletes acknowledged captures | It holds, as an operator's act, and promise P1 names it. It now refuses a day that can still be completed ([J1](bugs/J1.md), [J77](bugs/J77.md)) |
| W16 | Full disks expire published captures and old versions early | Narrower. They go only if the cluster [stays out of room](lack-of-room.md) with every machine in its place ([C1](bugs/C1.md), [O3](bugs/O3.md)). The rest holds, as written |
| W17 | Readers of an old version fail once it has expired | It holds, and promise P3 names it. They get an error, and never a mix |
| W18 | A new catalog waits only 8 s for objections, and a majority's restart can go backwards | The first is removed ([J6](bugs/J6.md)). The second holds only while no worker is up, which is [J4](bugs/J4.md) |
| W19 | tcpdump overwrites files whose names repeat, and on NFS a file counts as closed once a newer one exists | The first holds, and is tcpdump's. **The second hid a bug,** which is [T190](bugs/T190.md) |
| W20 | Torn writes and real disk caches are untested, and the runs on 111 machines read no disks | Torn writes have a scenario ([J60](bugs/J60.md)). The rest holds, and the benchmarks say so |
| W21 | Any machine's files let their reader act as a node, revoked tokens work in two cases, and Crypto-PAn keeps structure | The first is [J13](bugs/J13.md), which is open. An emptied catalog still takes the first admin token, but only for its status and the restore, which keeps no token that is known to be revoked ([G1](bugs/G1.md), [G4](bugs/G4.md)). The minute on a node that is cut off holds, and is a bound but for [D10](bugs/D10.md). The last is Crypto-PAn's purpose |

## Stopped or slow service

| | The caveat | Outcome |
| --- | --- | --- |
| W22 | Service needs a majority of control nodes, and a small cluster needs more | It holds, as the price of exact answers. The wait after a restart now has its own section |
| W23 | A lost catalog halts the cluster, and sound disks can block the restore | The halt holds, by design. Sound disks look old only after a power cut, which is [J26](bugs/J26.md). The limit at etcd's quota holds, with its remedy |
| W24 | An upgrade stops the cluster, can wait for a node, and can't be undone | It holds. The guide said that it can't be undone only of 0.4.0, and now says it of every upgrade. A cluster of three that waits is [O24](bugs/O24.md) |
| W25 | Nothing falls due without agreeing clocks, and no node is given up on while most are silent | It holds, as written. Both keep one machine from causing a deletion |
| W26 | A tap must reach every node, one with no packets doesn't sign off, and some files are refused whole | It holds. The guide now gives `send --done` as the remedy for the second |
| W27 | The code has run on 120 machines, and failed on 959 | That was 0.5.0 and an earlier commit. The README and the benchmarks say that 0.6.0 has run on one machine only ([J17](bugs/J17.md)) |
| W28 | Some sizes and benchmarks weren't run | It holds. The benchmarks list them |
| W29 | Most speed targets are missed, service was slow under faults, and a node passed its memory limit | The figures are marked as those of 0.5.0. The likely causes of the slow service are mended ([J15](bugs/J15.md), [J16](bugs/J16.md)), but that load has not been run again. The memory is [J22](bugs/J22.md), which is open |
| W30 | A rebuild deposed the coordinator, background rounds may wait, and a watcher has a top rate | A rebuild now outlasts its coordinators ([J18](bugs/J18.md)), though only in simulation at that size. The wait holds. The rate is marked as that of 0.5.0 |

## Limits that followed a failure

| | The caveat | Outcome |
| --- | --- | --- |
| J46 | A short rollback can make sound disks look old | It holds only after a power cut, as the guide now says. It is the known issue [J26](bugs/J26.md) |
| J47 | One timeout bears on an invariant, the catalog may go backwards, and a small cluster must hear all its control nodes | These are W18 and W22 |
| J48 | Control nodes need several cores in a large cluster, and failures are noticed later in a backlog | The advice and the timeouts hold. What they answered is among the known issues, as [J17](bugs/J17.md), [J19](bugs/J19.md) and [J32](bugs/J32.md) |
| J49 | The README's limits followed missed runs, and a general sentence excused false packets | The times of closes and drills are now among the README's figures of 0.5.0, and the live lag is [J31](bugs/J31.md). The excuse is gone with its bug ([J33](bugs/J33.md)), and so is the claim that no packet ever counts twice |

## Unclear or contradictory wording

The same review listed 17 places where the documents of 0.5.0 were unclear, or disagreed with each other. Each was compared with the documents and the code of 0.6.0.

| | What was unclear | Outcome |
| --- | --- | --- |
| U1 | "Never counts a packet twice or loses one" | The README says what holds for an acknowledged capture, and links the exceptions |
| U2 | A day that lacks a capture "is never published" | A day that is known to lack one gets no new version. Readers are told of the other cases, which are W1, W2 and W10 |
| U3 | Serving while a control majority is up | The README tells keeping data from serving, and names the wait after a restart |
| U4 | A file is "counted whole or refused whole" | Acknowledged appends are given as the exception |
| U5 | Sending again after `delete`, or a shorter copy after expiry | The table in the guide to taps has both. The first counts again, as was tried, and the second is refused |
| U6 | A beginning of 50 packets fitted two rules | A file that is a beginning is dropped at any length. The 100 packets apply to files that part. Both were tried with 50 |
| U7 | How long a reader stays on its version | Promise P3 says that it fails once the version is no longer kept, and links the settings |
| U8 | "All calls repeat safely" | Stamps make that true. The page on the API says what each repeat gets, and what one without a stamp can do. Repeats of `rebuild`, `delete` and `publish` were tried |
| U9 | Exit statuses, and a missing token | Status 2 is for a malformed command line and 1 for any other failure, as 23 wrong commands showed. A missing token gets 403, as written |
| U10 | Whether a majority is enough after a restart | These are two waits, each with its section: the catalog needs a majority, and the cluster must then hear enough nodes. The migration has its own table |
| U11 | "Hundreds of days" against 400 | They are two limits, and the page on captures has both |
| U12 | When a sender gives up, and a day with no listed taps | Only the watcher never gives up. With no listed tap, only the clock or `publish` publishes a day |
| U13 | When captures go early | The page on placement has the only statement of the rule, and the settings link it |
| U14 | Whether an unaddressed packet has a cell | It has one in the stored matrix and in exports, and none in a Python array. The page on Python says both |
| U15 | The README's prerequisites | It lists the `venv` module, the headers and etcd |
| U16 | The 7.8 s close, and readers who "don't hold a close up" | The figure is given with its 12% of a day. The architecture says that readers can double a close, which is [J29](bugs/J29.md) |
| U17 | What `restore --without` does to deletions and revocations | They are undone if no remaining disk knows of them, as a simulation showed, and the guide says so. No restore can do better without a record |
