# One look-up for each day of a question

## The problem

A view was pinned, but `--new-since`, `--against`, a hunt's baseline and the console's panels each opened days again.
So one answer could mix two versions ([R303](bugs/R303.md)), and four callers had filters of their own for the caveats.

## The decision

A view keeps what the store said of each day, in `View.found`: the manifest of all taps' packets, or why there was none.
`View.beside` opens any other side from those, and looks up only further days. A wait for bytes that moves a day to a later snapshot moves its earlier hours too.
The console's pin is the same mapping, and its link writes that as runs of days with their versions.

| Option | Result |
| --- | --- |
| Pass the view's own manifests on | Under `--tap` or bytes they are other matrices. Not built |
| Pass its version number on | A snapshot has none. Not built |
| Keep an earlier day's `so_far` line | JSON leaves that kind out by promise, and 30 published days would get a line each. The kind `unfinished` is only for unpublished ones |
| A link with one number for each day, in order | A click on a bar, or another New since, changes the days and keeps the rest of the link. So each number names its days |
| One id for a page's days and its earlier days | Findings are asked for without New since, and would not match it. So the id has two parts |
| Skip a link's expired version, as pages skip missing days | The link would show other cells. It fails, and offers the newest |

A first version gave `unfinished` to any unpublished manifest, whatever the selection. That broke a test of gaps, and no reader gets such a manifest without `so_far`, so it now goes by both.

## The check

`tests/analysis/test_changing_days.py` sends seeded late files to two published days and a filling one. It holds 42 random questions to a plain count, each through the commands, an open Python `Day` and the console.
