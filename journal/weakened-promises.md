# The caveats and weakened promises of 0.7.0

A review of the manual listed 29 promises that 0.7.0 weakened or changed (A), and 42 caveats (W). A wrong result, loss or leak under default settings among them is a bug, unless no fix is possible.
**Only those below have been gone through so far.**

| Id | What it allowed | Verdict |
| --- | --- | --- |
| A1 | The README's known issues named no double count | Fixed |
| A2, W30 | A day is signed off without a file that went unseen | Fixed where a watcher could know ([T305](bugs/T305.md), [T306](bugs/T306.md), [D309](bugs/D309.md)). The rest is [J304](bugs/J304.md): the folder looks like a quiet link's |
| A3 | The watcher gives up on a late writer on NFS | Impossible, since an ended writer and a late one leave the same folder. Late packets count in a new version |
| A6 | An overlapping file is refused whole | Fixed ([J314](bugs/J314.md)) |
| A7, W6, W7 | Copies and overlaps count twice, or keep a whole file out | Fixed for runs within a tap. What is left is in the [known issues](known-issues.md) |
| A9, A22, W1, W5 | Taps upgrade with the cluster, downloads are compressed, a day waits only an hour, and two taps' observations both count | No fault. Each is told, and loses no packet |
| A21, W33 | `--remove-sent` with two writers under an unseen file server | [J303](bugs/J303.md): it looks like one writer's next file |
| W9 | A broken `rsync --inplace` mixes two captures | Impossible if the mix is a valid capture. Otherwise it is refused |
| W11 | Appends from before a refusal stay counted | No fault. They were real, and acknowledged |
| W14 | `hunt` joins scans, and calls some floods transfers | The scans are fixed, and the floods are open ([J307](bugs/J307.md)) |
| W23 | Two copies may share a machine | Fixed for full disks and after a return ([C401](bugs/C401.md), [C403](bugs/C403.md)). While a machine is away, copies may still share the others until an audit moves them |
