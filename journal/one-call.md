# One call for questions

## The problem

A client planned its own jobs. So `top` failed in both directions between 0.7.0 and 0.9.0, and behind a plain balancer. The log could only search opaque jobs for a tag, and every reader could read every tap's packets.

## Where a question runs

| Option | Verdict |
| --- | --- |
| On a thread of the node | The reader's end of `hunt` or `drill` holds the interpreter and up to 1 GB. It would delay heartbeats, and could be neither limited nor stopped |
| A console on each node | Its calls follow its pages, and it keeps state between them |
| **A process for each question, which runs the command with `--json`** | Chosen. The kernel gives it less CPU, limits its memory and ends it with its node. Its options and answers are already documented and kept stable, and there is no second copy of any question |

The price is the start of Python and NumPy. Through HAProxy, on a day of 20 million packets and three busy cores, `days` took 0.55 s, `top` 0.67, a day's minutes by tap 0.60 and `hunt` 3.4. A process that is started ahead would save about 0.4 s, and cost every node its memory. It isn't built.
A `drill` of four fields met the limit of 400 MiB and got status 400 after 2.3 s. A whole day's `query` met the limit on answers after 0.7 s.

With 30 callers asking different questions without pause, three nodes and the tap on three cores took 3.6 to 5.1 s to send and publish two million packets, against 2.6 to 3.5 s alone, in four alternating runs. No node was called down, and all 188 questions were answered.
That is about 40% more, where the target for a large cluster is a fifth.

## Rules

- **Options are listed, not excluded.** A new option that names a file is thus off until somebody lists it.
- **The process gets a pass,** which is the token's digest under the cluster's seal. With the token itself, the role `ask` would need the right to send jobs, and could then ask what it liked unlogged. A pass only reads, and ends with its token.
- **Captures are refused where they are read,** and not by a list of questions. `drill` and `--tap` read them only for some days.
- **No padding while it works.** The status then says whether there is an answer, which curl and Grafana rely on. Balancers need a long timeout instead.

## Rates

The taps' minutes answer for all packets, so a week's graph reads no link. I first gave a service's minutes by counting its port in the captures. The test's plain count showed up to 39% too many packets, because a service leaves out a client's port. That question is now refused, and names `--proto` and `--port`.

Neither Debian nor conda-forge has Grafana, so the dashboards have never been opened. The tests put each traffic panel's body to a node, and check each health panel with `promtool` and against the metrics that are served.
A Prometheus-like API would have needed no plugin, but it would promise a query language.
