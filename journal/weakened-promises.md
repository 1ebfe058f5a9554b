# The caveats and weakened promises of 0.7.0

A review of the manual listed 29 promises that 0.7.0 weakened or changed (A), and 42 caveats (W). A wrong result, loss or leak under default settings among them is a bug, unless no fix is possible.
A verdict that names no bug rests on reading the manual and the code, and on no new experiment.

| Id | What it allowed | Verdict |
| --- | --- | --- |
| A1 | The README's known issues named no double count | Fixed |
| A2, W30 | A day is signed off without a file that went unseen | Fixed where a watcher could know ([T305](bugs/T305.md), [T306](bugs/T306.md), [D309](bugs/D309.md)). The rest is [J304](bugs/J304.md): the folder looks like a quiet link's |
| A3 | The watcher gives up on a late writer on NFS | Impossible, since an ended writer and a late one leave the same folder. Late packets count in a new version |
| A4, A5, A8, A26 | A rewritten copy, a second tap of one link, a file of an expired one's time and one netsniff-ng format are refused | No fault. Each refusal is told with its remedy, and replaces a possible miscount |
| A6 | An overlapping file is refused whole | Fixed ([J314](bugs/J314.md)) |
| A7, W6, W7 | Copies and overlaps count twice, or keep a whole file out | Fixed for runs within a tap. What is left is in the [known issues](known-issues.md) |
| A9, A22, W1, W5 | Taps upgrade with the cluster, downloads are compressed, a day waits only an hour, and two taps' observations both count | No fault. Each is told, and loses no packet |
| A10, W27 | Full disks, a larger reserve or one large file cost published captures early | Fixed where the room went unused ([C304](bugs/C304.md), [C404](bugs/C404.md)). Otherwise no fault: they go only once their matrices have been read in all copies, and the other choice is to refuse new packets |
| A11 | With two nodes of five up, a new machine doesn't resume uploads | No fault. It is a wait: a join that only two nodes knew could be lost with them, and a restore would then miss the new node |
| A12 | A member that missed a restart doesn't count towards the next | No fault. Its log may hold lost commits. The needless waits are fixed ([J313](bugs/J313.md), [O202](bugs/O202.md)) |
| A13 | Most feeds need a choice of column | No fault. The refusal gives the choice. Its silent cases are fixed ([J306](bugs/J306.md), [R502](bugs/R502.md)) |
| A14 | The refusal of `192.0.2.010` was no longer stated | No fault in the program, which refuses it and has a test. The manual says so again |
| A15 | `hunt` hides what recurs or is common, and compares at most 35 days | No fault. It is asked for what is new. The command and the console count what they hid, `--all` lists it, and a note says when the baseline is cut. Python and `--follow` give no such count |
| A16 | On a large day, `--follow` reports most kinds up to 15 minutes late | No fault. They come late, and aren't lost: a day's newest snapshot still gets a whole hunt |
| A17 | `diff` scales a side of another length | No fault, now that the caveat `scaled` comes with it. A tap's missing days are fixed ([R507](bugs/R507.md)) |
| A18 | `drill` may give null times, and refuses a time outside the selection | No fault. Neither gives a wrong figure |
| A19, A20 | Workers refuse admin calls, and a machine's key lasts ten years | No fault. The first keeps admin tokens from workers. A key can be revoked, which the renewing ones of `ca.key` could not |
| A21, W33 | `--remove-sent` with two writers under an unseen file server | [J303](bugs/J303.md): it looks like one writer's next file |
| A23 | A publication checks only the blobs that it takes over | No fault. The others were synced by that very round, and no capture goes until all copies have been read |
| A24 | A silent node is down only after up to 12 s | No fault. A busy node looks like a paused one, and the wait costs only time. It is now longer still in a backlog ([overload](overload.md)) |
| A25, A27, A28 | More room and CPU, slower targets, and figures that weren't measured again | No fault of correctness. They are costs, and are told |
| A29 | `make test` runs only the quick tests | No fault. `.ci/run` runs all the others too |
| W2 | No caveat shows a lost file that is tiny or beside a quiet one, drops within a file, a short-lived writer or a silent unlisted tap | Impossible from times and counts: a quiet link, a restart or no tap at all gives the same receipts. The drop counters that some formats have give no caveat, and that wasn't tried |
| W3 | A folder's readers, `days`, `status` and `publish` tell of no gaps | Fixed for gaps between two files. Open for those that reach a midnight, and for `days` ([W3](bugs/W3.md)). `status` and `publish` answer no question about traffic |
| W4 | Dashboards, empty JSON lists, piped exports and copied exports lack caveats | Fixed for dashboards ([W4](bugs/W4.md)). Impossible in `[]` or a CSV, where a caveat would pass for a row, so standard error has it. Parquet holds its own. A comment in a Matrix Market file wasn't tried |
| W8 | Damage in a file with no checksum counts as it stands | Impossible: a changed address gives a valid capture of other traffic |
| W9 | A broken `rsync --inplace` mixes two captures | Impossible if the mix is a valid capture. Otherwise it is refused |
| W10 | MPLS and cooked framing is guessed, and a tunnel counts as its ends | Impossible for the framing, which doesn't name its payload. An unconfirmed packet counts as unaddressed. No fault for tunnels, which are told |
| W11 | Appends from before a refusal stay counted | No fault. They were real, and acknowledged |
| W12 | Crafted files can share an identity | No fault in use: it takes a writer who makes both files, and who could as well withhold one |
| W13 | A server with the higher port is filed under its client's, and bytes may be null | No fault: that is the stated meaning of a service, and one packet doesn't say which end serves. A null is no figure |
| W14 | `hunt` misses incidents, joins scans, and calls some floods transfers | Fixed for scans, for incidents that hid each other ([R503](bugs/R503.md) to [R506](bugs/R506.md)) and for floods with one large source. Impossible for floods with long replies, whose counts are those of uploads ([J307](bugs/J307.md)). What is under its stated thresholds is no fault |
| W15 | `--follow` omits a returning scan, can repeat after a crash, and reads its feeds only at start | Fixed for the scan ([R505](bugs/R505.md)) and the feeds. Impossible for the repeat: a crash just before printing and one just after leave the same state, so it repeats under the same id and loses nothing |
| W16 | A list ignores `deny`, takes a first word for a heading, and may be empty | Names above the first address are now told ([W16](bugs/W16.md)). A plain word can't be told from a heading. No fault in the rest: every named address is selected, and commands say when a list is empty |
| W17 | A damaged copy counts as sound until it is read, and `verify --tap` reads no tile | Fixed where `verify --tap` called the day sound ([W17](bugs/W17.md)). The rest is impossible, since only a read shows damage |
| W18 | An error may come under status 200, and a piped export may be partial | Impossible once a reply or a pipe has begun. The body or the exit status says so, and neither call acknowledges a file |
| W19 | A published day that loses a late file takes no later ones | No fault. It needs more losses than the copies allow for. The later files are kept, and a version that lacked the lost one would be wrong |
| W20 | Days of earlier releases keep their counts | No fault where the rule changed, since a version never changes and `older_rule` tells of it. Whether a day with a misread netsniff-ng file always gets that caveat wasn't checked |
| W21 | Windows take a clock that stepped back for two threads | Impossible: both give two files of the same time with different packets |
| W22 | Repair waits 300 s, and three machines of one group can lose data | The wait is a setting, and three losses are past the promise. That load could put repair off without end is fixed ([J312](bugs/J312.md)) |
| W23 | Two copies may share a machine | Fixed for full disks and after a return ([C401](bugs/C401.md), [C403](bugs/C403.md)). While a machine is away, copies may still share the others until an audit moves them |
| W24 | One machine's nodes under different host names pass for several machines | Impossible in general. Two virtual machines on one host look like two machines, and clones on two hosts can share a boot id. `--machine` settles it |
| W25 | One or two nodes keep only that many copies | Impossible: there is no other disk. `status` says how many machines may be lost |
| W26 | Two machines can take a catalog of three control nodes | No fault. The cluster halts, and the journal has three copies. Five control nodes outlast it |
| W28 | Nothing is archived by default, and tiles lost after their captures are gone | Impossible without a place off the site, which only the operator can name. With one, mending is fixed ([O422](bugs/O422.md), [O502](bugs/O502.md), [O508](bugs/O508.md)) |
| W29 | Readers of a replaced version or snapshot fail after a while | No fault. They get an error, and no wrong answer |
| W31 | An old disk can take the catalog backwards, and a drained node can hide a lost end of the journal | Impossible while every witness is off: the disks are those of a sound site ([J4](bugs/J4.md), [J26](bugs/J26.md)). The first witness that returns halts it |
| W32 | On ZFS up to 2.2 the scrub may read the cache | [Impossible for a process](outside-assumptions.md). No wrong bytes come of it |
| W34 | `restore --without` can drop captures and bring tokens back | No fault. It is the operator's word that the only disks which knew are gone, and by default the restore refuses |
| W35 | `delete --give-up` and `discard` are for good, and a repeated `delete` without a stamp takes newer data | No fault. Commands send a stamp, and a request without one looks like a new one |
| W36 | A stolen worker reads, miscounts, halts the cluster and has captures go early | Fixed for halts, and for reports of other nodes, the time and the settings ([J309](bugs/J309.md)). Impossible for the data that it is given to store and add |
| W37 | Nodes with `ca.key` have every right | Impossible, since that key signs any certificate. A new site keeps it off the nodes, and `health` names those that have it |
| W38 | Data lies in clear, tokens don't expire, and `read` gets captures | No fault. A node that starts unattended would keep the key beside the data. Tokens can be revoked, and reading captures is that role's stated right |
| W39 | `curl` gives a whole admin token to any node | Impossible for the cluster: the token is sent before a node can refuse it. Tokens from 0.6.0 must be made anew |
| W40 | A cut-off node takes a revoked token for a minute. An emptied catalog takes the first admin token | Impossible for the first ([D10](bugs/D10.md)). The second is no fault: `cluster.toml` names that token as the one that can always restore, and the manual now says to replace it there if it leaks |
| W41 | The console's link reads all, and the browser keeps a token | No fault. The console says so as it prints the link, which ends with it |
| W42 | Crypto-PAn keeps structure, and `anonymize --json` shows real prefixes | No fault. Both are their purpose, and the second needs the key |

## The contradictions of 0.10.0

A later review found twelve places where the documents contradicted each other or the brief. This is how each stands in 0.11.0, by reading.

| | What was at odds | Now |
| --- | --- | --- |
| 1 | The brief counts each packet once, and the manual counts some twice | A premise, which the promises and the README state: a packet is a record. Two writers' equal bytes [have two right answers](counting-records.md) |
| 2 | The README said that every slice is turned away or told of | The guard now judges a file as a whole, and the README points to the cases that are left |
| 3 | "A lost file never passes for a quiet hour" | The sentence claimed more than its rule, and now gives only the rule. The losses that no gap shows are a premise |
| 4 | The changelog said that interfaces have no files refused | It now says for overlapping. A possible copy is still refused |
| 5 | Two pages set several writers up differently | Only the page on setting a tap up does so now, with `--writers` |
| 6 | Captures outlast any two machines, but copies could share one or lie on a bare mount point | Fixed in the system: [K1011](bugs/K1011.md) and [the rule on folders](empty-disks.md). [N1203](bugs/N1203.md) has the first starts |
| 7 | The changelog said that no restore omits a file untold | That sentence has gone. With every node restarted and one absent, `--without` is the operator's word that no disk is old, as the manual says |
| 8 | A new node gets a silent one's slots "at once", or after `cluster new-disk` | It is the second, on both pages |
| 9 | The brief keeps every capture until publication, but an operator can give a day up | The promise names that exception. Nothing does it unasked |
| 10 | The brief adds windows, and the system adds leaves | The architecture now says so, and why: [one large sort is quicker](addition.md#counting-packets) |
| 11 | The figures were those of 0.7.0 | They are of 0.11.0. No full day has run on over 500 machines, and the README says so |
| 12 | A merge is "left out", or is refused | It is refused, and only the page on captures says what becomes of it |
