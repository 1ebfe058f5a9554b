# Alerts

**The problem.** `hunt --follow` could only post JSON, with no header. A chat that wants `text` took none of 150 posts, and a SIEM that wants a password was shut out. It also hunted snapshots before they had their minutes, so a flood of one minute could hide in its hour.

| Question | Chosen | The other way, and why it lost |
| --- | --- | --- |
| How do chat, mail and syslog get a finding? | `--notify`, with Apprise's URLs | A format of our own for each would need upkeep |
| Does `--webhook` go through Apprise too? | No | Apprise wraps the finding in JSON of its own, so today's receivers would break |
| Where do findings wait? | In a queue for each channel, with a thread | With one loop, a server that doesn't answer adds its timeout to every alert |
| What names a queue? | The service, and the URL's place among that service's | By its URL, correcting a token would strand what had waited for it |
| How is a failure told? | By Apprise's first warning, less every word of the URL | Its warnings may quote a token. Without any, nobody could tell a refusal from an outage |
| How long does a turn wait for a table? | 10 s, after which it hunts the links | A reader's 10 minutes would silence all alerts in a backlog |

Redirects are off, since a POST that is redirected becomes a GET, which then seems to succeed.

## The delay

`python -m bench.hunt_alerts DIR --packets 1e6 --background 6e6` had three nodes, a week of earlier days, four taps under `send --watch` and the follower on three cores, which other work shared.
Eight floods of 2,000 packets a second reached the webhook 11.4, 5.7, 5.4, 5.5, 6.4, 5.2, 7.5 and 8.6 s after their first packets. The first began as the senders and the follower started.

It was not run at the large site, where a packet is older when it reaches a snapshot. A follower makes the table keep up with every snapshot, and what that costs a busy cluster was not measured.
