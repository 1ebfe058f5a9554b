# What is assumed of ZFS, aiohttp and other recorders

## The scrub and ZFS's cache

The scrub, and the check before a tap removes a file, read with `O_DIRECT`. ZFS accepted that flag and ignored it until 2.3 (openzfs/zfs pull requests 7823 and 10018), so such a read may come from its own cache, the ARC.
No ZFS was at hand, so all of this is from reading.

| Way | Result |
| --- | --- |
| `posix_fadvise(DONTNEED)` first | It empties only Linux's page cache. ZFS took it up in 2026, and then only for a small cache in front of the ARC (pull request 18399) |
| Notice that the flag was ignored | The call succeeds, and gives the same bytes |
| Refuse ZFS | It would stop sound clusters, on a file system that has checksums of its own |
| `primarycache=metadata`, or `zpool scrub` | The first keeps files' data out of the ARC, and the second checks every block on the disks. Only the operator can do either |

So a process can't decide it. What is left is safe in that it gives no wrong bytes: ZFS checks each block that it does read, and a copy that can't be read counts as missing.
Damage under a cached block is found later than elsewhere, and until then that copy counts as sound, like any that the scrub has yet to reach. The manual states the limit and both remedies.

## aiohttp

`server/door.py` overrides `handle_error` and `finish_response`, which aiohttp doesn't document. In 3.14.5 a head that can't be parsed is answered without the application, so no middleware sees it,
and aiohttp's own reply quotes the line, which may hold a token. Its signal for a response comes before that is written, too early to take the socket from TLS ([limits](limits.md)).
So both stay. The pin lets in every fix of the 3.14 series. Without it, a later series could ignore both overrides silently.
`tests/upload/test_door.py` fails with either one taken out, and `pyproject.toml` says what to run before raising the pin.

## Mirrors and recorders

Geneve, GRE with Ethernet inside, and HP ERM are four more rows of the walk's table of tunnels, so it does no more work and counts as before.
A `build` of 2^24 packets on one core of a busy machine took 2.3 to 3.1 s of user time, against 2.3 to 2.8 for 0.6.0, in six turns each.

Stenographer's files are refused by name. So are new files from `netsniff-ng -w -T 0xa1e2cb12`, which claim cooked headers and keep those fields in their records.
0.6.0 counted their packets, as unaddressed or under false addresses. Counting them right would change stored captures on a rebuild, or need a new counting rule, which marks every stored day as older.
Refusing them in the walk would make those captures unreadable. So the walk reads them as before and names the form, and only a new upload is refused.

An independent tester looked for a short way to count them, and found none. Reading them as raw IP changes the link type, which is part of a capture's identity, so a stored one would no longer be known when it is sent again.
Changing only the keys would set `verify --deep` and `drill` against the stored matrix, unless a mark of the old reading went with each capture into every recount.
One cost remains: a file that 0.6.0 stored is refused too when it is given again, so a second `build` of its folder needs `--skip-refused`. That is rare, and loses nothing.
