# The scripts of 0.10.0's bugs, on 0.11.0

All 87 scripts ran at `53fbef07`, four at a time on a busy machine. 73 were right as they stand. Their controls weren't run.

| Script | Why the original isn't right | Since |
| --- | --- | --- |
| U1013, U1014, U1015 | The bugs were still there | Fixed, and right |
| K1009, O1004, O1007, R1006 | Their plain `delete` is now [refused](delete-says-why.md) without a home archive | Right with `--unarchived`, which deletes as before |
| O1006 | The same, and it looks for the old words in a message's advice | Right when it follows the new advice, `delete --wrong` |
| O1003 | Release 0.9.0 wasn't installed | Right with that, and with `delete --wrong` for its correction |
| R1008 | The bytes now come before its reader has to wait | Right with a shorter wait, and `delete --wrong` |
| R1003 | Its link is no finding under the new `hunt` | Right with a faster link |
| K1044 | [A quiet link leaves the same files](bugs/K1044.md) | Open |
| V1007 | Without a start time, two files that each state 10 drops may have dropped 20. The script asks for silence | It stays ["up to 20"](bugs/V1007.md) |
| V1008 | 7 to 13 of its 500 packets came while tcpdump was starting again | Readers are told of them, as part of the pause |
