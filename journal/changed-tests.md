# Changed tests

An independent review read every change to a test of 0.5.0, up to 81ea3a4. It asked whether the test is as strict as before, or was wrong and has been replaced by one as strict.
No seed, workload or limit of a fault test was eased. Changes that only follow a new name or signature, or add cases, are left out here.

## Loosened, and made strict again

`test_a_cut_is_not_mistaken_for_damage`, in `capture/test_formats.py`, had lost the file headers from the capture that its cut packet carries. With them the file is refused, where 0.5.0 counted it.
The same bytes are a capture that was appended after a cut with an earlier clock, and to count them would drop its packets unseen. So the refusal is right, at a cost to such sound files.
But no test had that input any more. A new one demands the exact count or the exact refusal at each byte.

## Stricter

| Test | Change |
| --- | --- |
| `faults/bundles.py` | Any file may be spoiled again, also one that ends inside a record |
| `simulation/sets.py`, `simulation/restores.py` | The operator overrides only after a refusal, and a day may be marked only after an override. The excused rollback is 0.5 s, not 2 s. One excuse is new: two spoiled control disks of a tiny cluster, where a restore that didn't refuse was [O20](bugs/O20.md). Everything must still come back |
| `capture/counting.py`, `capture/fuzz.py` | They compare more fields, and draw more inputs |

## The old test asserted the bug

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `capture/test_compression.py`, `capture/test_handover.py` | A bomb is refused by the whole file's size, and the test's is 30 GB, not 1 TB | The early refusal depended on the reader ([P4](bugs/P4.md)). The exact offset is demanded, on both sides of the limit. It no longer shows that a refusal is quick, which is that fix's cost |
| `capture/test_endings.py` | A last record that ends in zeros may count | Its cells must be the true ones, and the identity before it exact |
| `capture/test_formats.py` | A file of zeros is cut short, so the one that is no capture ends otherwise | Files of zeros have tests of their own |
| `capture/test_count.py`, `capture/test_identity.py` | A record waits for the next header | The position is still exact |
| `store/test_blobs.py` | The blob that is set aside is damaged, not unreadable | An unreadable one may be the last copy. `store/test_bad_disks.py` demands that it is kept and doesn't count |
| `simulation/test_old_catalogs.py` | A day is doubtful while a control node is given up on | The mark must also go when that node returns |
| `placement/test_machines.py` | `health` also says that copies are uncounted | The whole answer is still compared |
| `ops/test_maintenance.py` | An analyst's token that went with the catalog is told to wait | The same message is demanded |

## Fair for another reason

| Test | Change | Why |
| --- | --- | --- |
| `placement/test_bad_disks.py` | A refused upload's room may take 2 simulated seconds to reach zero | The sum includes the journal's own writes. Claims don't lapse, so a leak still fails |
| `ops/test_catalog.py` | The same records are written in two commits each | The largest commit is smaller. The read, which it tests, is unchanged |
| `ops/test_access.py` | A tap may call `get-stamp` | The route is new, and the list is still exact |
| `client/test_live.py` | Appends without records aren't listed as sent | They only ask for a confirmation |
| `client/test_live.py` | The compressor also holds its input open | So does `gzip`. A compressed file that merely arrives must hold its day ([T44](bugs/T44.md)) |
| `client/test_docs.py` | `cluster found` isn't run from the manual | It follows `cluster init`, which isn't either. `ops/test_local.py` runs both |
| `records/test_forks.py` | It drives the new end of a restore | The packets, the copy and the doubt are demanded as before |

## Changed by the review itself

The `emptied` scenario failed, since an overridden restore keeps the data that it can't explain. Its operator now runs `discard` after sending everything again, as the manual says.
It still demands that nothing outlives every day, and the days must stay whole without that data.

## A second review

Another reader checked the first one's own changes, and every change to an existing test from 81ea3a4 to 24a8282.

| Change | Verdict |
| --- | --- |
| The `emptied` operator runs `discard` | Fair. It runs only after an override, once every day is published again, so the later reads show that it took nothing that was needed. It would also remove garbage that this restore had wrongly called unexplained, which this scenario can't tell |
| The simulated operator waits for an owed rebuild before `delete` | As strict. The wait lies inside the same limit for recovery, so a rebuild that never ends still fails. A new test demands the refusal |
| A scenario replaced seed 30046 of `losses` | The scenario is stricter, since it must fail without the guard. But there was no reason to drop the seed, so it runs again, and passes |
| Two planted bugs search 200 seeds for their complaint | Looser alone, since another complaint may come first. As strict with their scenarios, which demand the exact first complaint, and none without the plant. One pattern is narrower than it was |
| `placement/test_room.py`: the tests of a stuck move and a shrunken disk changed their workloads along with their fixes | Stricter. The stuck move times out on the code before its fix. The shrunken disk's first workload never stopped the uploads, so it could not show the loss. With the guard taken out, the new one loses three days' captures |
| `placement/test_room.py`: `test_captures_stay_if_another_day_keeps_the_file_that_would_make_room` is new | It passes on the code before 41cbdda too, so it is no evidence for that change |
| `simulation/test_lost_appends.py`: the test of a holder that restarts was rewritten along with its fix | Fair. It loses the shard before and after the holder answers. The second case fails on the code before the fix |
| `calls/test_late_calls.py`: other tries wait while the first reply is being lost | As strict. It makes sure that the repeat comes after the deletion |
| `client/spools.py`: the stand-in cluster gives stamps | It follows a new call, and notes the same sign-offs |

The checks that had been loosened before 0.5.0 are in `bugs/`, from [J34](bugs/J34.md) on.

## A third review

A third reader checked every change to an existing test from 21cf84e to 970c0b4. Each test whose expected failure of 21cf84e was taken off fails on that commit, and the deleted scripts of O39, T38 and T46 pass.

| Change | Verdict |
| --- | --- |
| The simulation's judge put back the name of a receipt that had been renamed | Looser, and it crashed ([J76](bugs/J76.md)). It is as it was |
| S6's expected failure gave way to a bound on the number of versions | Looser. So the old test is back beside the new one, and passes since [S6](bugs/S6.md) was fixed |
| C36's large case became one smaller file | Looser. Both files are back. The old test was wrong to expect that one day makes room for both, so it now says what each may cost |
| O24's expected failure first runs a restore | It then failed by repeating that call for ever. It now fails at its assertion |
| O37: a restore from old disks must be refused, where a marked day would also do | Stricter. The test of a second halt now has to override, so it also demands that this first override marks no day |
| O39's tests give the judge the true packets of a salvage | Fair, since they come from the file, and every cell is still compared. The second test ignored the judge's complaints, and now demands none |
| O48's test also makes the cluster as 0.5.0 did | Fair. The old one had a withdrawal of 0.5.0 after the upgrade, which can't happen. The case that [remains](bugs/O48.md) now has an expected failure |
| O49's new token begins with `new-` | As strict, since the old test's token did too, and that test passes unchanged. The fix depends on that beginning, which the manual asks for |
| C19's test also loses both new copies | Stricter. The old one passes unchanged |
| C19's test of a lost early copy gives the silent node up after 20 s | It had failed for another reason: a copy that may be on a silent node has no stand-in. It now also checks the shares, and loses both new copies |
| `salvage_patiently` ends each schedule of `losses` | Stricter. It comes after all the earlier checks, and must leave out exactly the lost capture |
| Six inputs of `analysis/test_lists.py` | The old tests asserted [R60](bugs/R60.md) and [R61](bugs/R61.md). `test_list_extents.py` demands the new outcome for such headings, and the new inputs keep the old checks |
| `guest_from,guest_to` is refused again, and two refusals of lists have other messages | The old test asserted [R80](bugs/R80.md). Each input is still there, and demands its refusal |
| The test that a second refusal makes more room is gone | It asserted [C90](bugs/C90.md). Its successor demands that no capture goes |
| `faults/disks.py` excuses a failed listing | Fair, since it does so only if the day was deleted meanwhile. The other changes in `faults/` add scenarios and checks, and ease no limit, workload or seed |
| `placement/site.py` counts held files and shared disks as used | Fair, since a real file system does |

## A fourth review

A fourth reader checked every change to an existing test from 970c0b4 to 993ae85. No limit, workload or seed of a fault test was eased.
The fixes of some forty recent bugs were undone, one commit or one guard at a time, and their tests failed each time.

| Change | Verdict |
| --- | --- |
| [J86](bugs/J86.md): the probes of the disks run in a process of their own | As strict. They list the same blobs and excuse the same one failure, within the same limits |
| [J87](bugs/J87.md): an outage asks for a publication after 20 s without one | As strict. The answer is due within the same 40 s. The day that it asks for may be one that was left to its taps, as in the episode of full disks |
| [J88](bugs/J88.md): the short fault run is marked as slow | It is unchanged, and `.ci/run` runs it. It is not shown to pass on two cores beside another test |
| J88: R20's test has five nodes | Looser, since it doesn't always give both bad disks a job. `kept/test_jobs.py` now demands that two are passed over. It failed four times of four without R20's fix |
| C19's test lost the case of an early copy from the other tap | Looser. It is back, and passes |
| P6's expected failure has another input | The old input passes now, so it is back as an ordinary case |
| Two tests of quotas also lower `keep_captures_s` | It follows [C110](bugs/C110.md). But a quota below what the disks hold, which nobody meant, had lost its test. That case is back |
| The tests of one small disk and of control nodes on a shared disk no longer shrink a disk by much, and two expect another message | They follow [the rule](lack-of-room.md) that compares a disk with its own best. The old test of one small disk loses no capture either, and only its message differs |
| O99's test holds rounds back while a late file comes | It makes sure of the compaction that it then asserts. Its demands are unchanged |
| An original after a shorter copy that dates packets 1970 is refused, as is a copy of a copy | It follows [P90](bugs/P90.md) and [P6](bugs/P6.md). The totals are still exact. The test of a deleted day's untimed packets went with the shared receipts that it needed |
| A `grb` of 0.4.0 needs its rest named, `#old,…` needs a space, and names on NFS need a counter | They follow [R24](bugs/R24.md), [R130](bugs/R130.md) and [T190](bugs/T190.md), which record these costs |
| A reader may call `get-stamp` | The manual says so, and the list is still exact |
| The simulation's judge reads the shelves of versions, and a planted bug is a coroutine | They follow the product. The same calls are judged, and the plant is still caught |
| 23 deleted scripts of fixed bugs were run again | All but two pass. [R124](bugs/R124.md)'s expects the manual's old rule. [T81](bugs/T81.md)'s doesn't run rsync again after the renaming, which its fix needs |
| `kept/test_jobs.py` had a stand-in without `scratch_room` | It failed, and is mended with the same numbers |

A further independent reviewer checked the changes from 993ae85 to 6aebfea.

| Change | Verdict |
| --- | --- |
| O99's test holds rounds off for 5 s | As strict. The old set-up counted on a compaction in a published day, whose last appends may stay as they are. Its seed and demands are unchanged |
| `test_room.py` expects "has been lowered" for quotas, and tries one that is meant and one that isn't | As strict, or stricter |
| The small disk of `test_room.py` has lost nothing, and `test_shared_disks.py` has its other files from the start | Fair. A loss of room now has another outcome on purpose, which `test_lasting_data.py` tests |
| `test_watcher_troubles.py` brings the real folder back with its disk | Stricter. The old one took an empty folder for the disk, which is [T140](bugs/T140.md) |
| `test_watch.py` names its files on NFS `1.pcap` and `2.pcap` | The same demand, for fewer names. [T190](bugs/T190.md) records that cost |
| `test_shared_folder.py` no longer has one writer named `23.pcap`, `east1`, `trace1.pcap` or `20270105-1.pcap` sign off, and a stopped writer holds later days too. `test_watch.py` uses `a.pcap` and `a.pcap1` | Fair, since those names could be two writers'. They follow the stricter rule of [T190](bugs/T190.md), which records the cost. Of the old file's cases only these fail, each for a sign-off that now waits, and the expected failure, which now passes |
| `signs_off` in `test_sign_off.py` waits 500 s of the test's clock, and not 200 s | Stricter where a refusal is demanded, and 300 s looser where a sign-off is. That is the cost of [T141](bugs/T141.md). With the old wait only the test of a corrected file fails |

## A review by planted faults

Another independent reviewer ran three changes to the fault tests, with and without the fault that each check is for.

| Change | Verdict |
| --- | --- |
| The planted `give-up-unchecked` no longer patches `_require_loss` (6982bcb) | As strict. A give-up reaches that guard only through `_require_stuck`, which is still patched out, so only `salvage` has its guard back. Seed 3 of `losses` is the first to fail, with "P1 … was given up, though it could be published". Seeds 0 to 3 pass without the plant |
| [J86](bugs/J86.md): the probes of the disks run in a process of their own | As strict. On six nodes under load, with repairs turned off, they named a missing copy of a capture, a tile, a page, a manifest and the journal, each in turn. They also named a copy with flipped bits, and a blob that outlived every day. They found nothing before those faults, or after the repairs |
| [J87](bugs/J87.md): an outage asks for a publication after 20 s without one | As strict. With the load's own publisher turned off, the outage of one worker passed. With every round made to fail as well, it failed with "no publication in 40 s", which was the run's only violation |

An independent tester of the taps checked one more.

| Change | Verdict |
| --- | --- |
| [J89](bugs/J89.md): libfaketime runs with `FAKETIME_FORCE_MONOTONIC_FIX=0` | As strict. A process with a node's environment, and its forks, started 26 hours behind or 3 ahead. Each jump to -9, +9 and 0 hours showed within the fault's 2.5 s, with the setting and without it, and timed waits kept their length. Four counting threads took 0.9 s with it, and 3.2 s without |

An independent tester of the operator's tools checked two more.

| Change | Verdict |
| --- | --- |
| `promised` in `placement/disks.py` lists the journal's blobs last (cc59fea) | As strict, and it hides no fault. Nothing is awaited between that list and the look at the disks, so each blob that a restore would then read must be there. A blob leaves the list only after the checkpoint that replaces it is saved. With the janitor made to forget the journal's first blob, the test of two turnovers fails and names it. The old order's failure didn't recur in that test or in the storm's four seeds |
| [C19](bugs/C19.md)'s expected failure is now a test of 20,000 changed shares (b78081e) | Fair, since the limit that the old one lowered is gone. The new one fails if a limit comes back, or if all shares go into one key. It calls the index alone, so the whole round rests on the test of a lost early copy, which now has one share to a key, and fails without the change in `expiry.py`. On three real nodes with one off, a rebuild that changed 1,200 shares ended and was exact |

The tests of [O140](bugs/O140.md), [O141](bugs/O141.md), [O165](bugs/O165.md) and of C19's restore each fail without their fix. But the last one still passes if `_Version.sound` ignores a missing key of shares.

An independent tester of storage checked one more.

| Change | Verdict |
| --- | --- |
| [C171](bugs/C171.md): `placement/site.py` has disks that were all made smaller pass for ones that were always so small (d5f929c) | As strict. It is the rule that the product had, with the same threshold, and no assertion changed. It forgives no quota, and no other files unless every disk shrinks too. It also keeps the tests of kept captures from passing merely because their disks had shrunk. Two faults were planted: the loss to other files ignored, and every loss taken as meant. Each fails the same four tests of `test_lasting_data.py` before and after, and the new one too. Only that file was run. It is on by default, so a test of a shrunken disk must turn `sizes_late` off, and only the new one does |

An independent tester of the readers checked three more.

| Change | Verdict |
| --- | --- |
| [C174](bugs/C174.md): the planted `give-up-unchecked` returns no receipts (a347aa1) | As strict. It still takes out the whole judgement, now both times, and the search still catches it with "P1 … was given up" |
| A deposed coordinator gets one more second to notice, in `test_one_way_links.py` (a347aa1) | Looser by that simulated second, and fair. The old bound was only the time that a send happened to take. One of the four faults needs 0.4 s, and the others none. There must still be exactly one successor when the send ends, the same one alone a minute later, and no broken promise |
| [R173](bugs/R173.md): `test_forks.py` no longer has a fork wait for a thread in a library (a420801) | Fair, but it leaves gaps. The known issue covers SQLite, OpenSSL and imports, and the expected failure covers imports. Only R173's own file names the pipe of `subprocess`. Two things that are still claimed have no test now. One is that a child gets a new lock for a scan's cells ([R166](bugs/R166.md)): with a plain lock in `scan.py`, the whole file passes. The other is that ordinary questions import nothing late, which held for seven questions to a folder |

With the source of aafba5c, the three cases of `test_a_thread_that_waits_holds_up_neither_other_threads_nor_a_fork` hang, and 17 of the 18 new cases of `test_dead_tap.py` fail.
The other, a day of strays among an office's sound days (`days11`), passes there too, and with 20 packets an hour for its strays it is a case of [R193](bugs/R193.md).
So another has taken its place: a backup that is missing after two days of strays. It fails if `tap_days` keeps such days.

An independent tester of the taps checked the change that came with [T168](bugs/T168.md).

| Change | Verdict |
| --- | --- |
| `test_a_time_from_before_a_files_first_packet_does_not_let_its_day_go` adds a corrected file before it expects the sign-off (df046f1) | Fair for `bad.pcap`, and a little weaker for `b.pcap.part`. The check that it is named for is unchanged: with `Unfinished.holds` made to trust such a time, both cases fail there. A refused file that is removed now holds its day, as the manual says, so `bad.pcap` needs the new line, and `test_a_refused_file_that_goes_holds_its_day_until_it_is_corrected` checks that rule. `b.pcap.part` passes without the line, and with it no longer shows that removing an abandoned partial copy is enough. The line should be for `bad.pcap` alone |

An independent tester of captures checked three changes to `tests/client/test_copy_histories.py` (23c6cc5, 18b7824).

| Change | Verdict |
| --- | --- |
| [P122](bugs/P122.md): the test of a cut expects "No cut" once the other file has gone | Fair. A cut now needs that file's last packets, the manual says so, and the kept case still demands `OUT 1-300`. A real cluster gave both answers. But the refusal's advice to "send that file again" doesn't help there: the file is a duplicate, its bytes stay gone, and the copy's last 100 packets are refused as before |
| The random histories let a new boot be refused after appends, a deletion and an expiry | Wider than the manual, but no fault was found behind it. It excuses every tap and the deletion of any day, where only a boot in 1970 whose first day was deleted needs it. Narrowed to that, all 33 taps pass their 15 seeds, so it has been narrowed. With 100 seeds one history failed, with either condition and with no deletion: [P145](bugs/P145.md) |
| [P123](bugs/P123.md): each deletion also takes the wrapped time's day, and 0.5.0 takes no file with an impossible time | Fair, as open cases that are listed. With 60 seeds, one of the three taps counts packets twice without the first change, and all three without the second. Each first failure is a case that P123 names. Only the first kind has an expected failure, so the one of 0.5.0 has no test |

The random histories passed in spite of [P127](bugs/P127.md), which takes a copy, two particular deletions and appends across midnight.

An independent reviewer checked two more.

| Change | Verdict |
| --- | --- |
| [J92](bugs/J92.md): `spoil` appends its impossible header twice if the first would complete a cut packet (6368b82) | As strict. Of 356 files, with three kinds of last packet cut at every byte, only the six that lacked exactly 16 bytes changed. The others have the same bytes as before. In the old form of those six, `tcpdump` and the product both read 81 packets and no impossible header. They were sound but cut short, since the appended records end with the same cut, so `tcpdump` still exits 1, with "truncated dump file". The product rightly takes such files. It refuses all 356 in the new form. Seed 302 wasn't run again |
| The test of a lagging member and an old disk, in `test_onlookers.py`, waits until both members have recorded that they need workers (815a6f5) | Fair. No assertion changed, and it still fails with `awaits_workers` made to say no. The wait steps around a narrow gap in [J4](bugs/J4.md)'s fix, which J4 doesn't name. The gate believes only the folder with the highest revision, and the first one at a tie, while each member looks at the workers every 2 s. So if the lagging member stops within about 2 s of the cluster's coming to need workers, and the image is no newer, the two don't wait for workers. The gate's function shows that, and it wasn't tried on real nodes. The cost is J4's needless halt. Believing any folder with the highest revision would settle the tie |

[O146](bugs/O146.md)'s names of partial starts were tried once on three real nodes, after 0.5.0 had made a partial start that one member missed.
The cluster came through the upgrade, partial starts of the two other pairs, a kill of all nodes, a restart of each in turn and a clean restart, with no operator and an exact matrix.

A refusal in `simulation/test_present_state.py` was asked for through a random node, and only the last reason was compared. With one node killed on purpose, a sixth of all schedules ended on its silence, and the latest fixes of storage shifted seed 0 to such a schedule. It now asks each living node in turn, with the same seed, count and pace.

An independent tester of the taps checked that change, and one that came with [T220](bugs/T220.md).

| Change | Verdict |
| --- | --- |
| `is_refused` in `simulation/test_present_state.py` asks each living node in turn (f3d7732d) | Fair, and a little stricter. The old form fails in both cases with a killed node, on the harness's own "no answer" for that node, which the product never sees. It also counted that answer as a refusal. The seed, the ten calls and their pace are the same, and now every call reaches a node. In those two cases all ten refusals name the silent node. As before, only the last reason is compared |
| Four passing cases of `test_a_run_that_overlaps_the_next_has_a_gap_only_if_it_lacks_a_file` are expected to fail (403655e9) | Fair as the record of an open bug, but not as strict: [T203](bugs/T203.md) is back, and nothing demands that sign-off. Inputs and assertion are unchanged, the mark is strict, and all four fail on T203's false gap. The four cases with a missing file still pass, but now prove little, since the day is held with or without that file. The names 4, 1, 5, 2 do fit both histories, so to hold the day is the safe choice |

An independent tester judged the two values that [O170](bugs/O170.md)'s fix changed in `records/test_merged_deletions.py` (92c13812) fair, and as strict. The old ones encoded the bug, and the old merging fails both new ones.
A further case there has three histories that deleted just the files that they shared.

With the fix of [O176](bugs/O176.md) undone for [O201](bugs/O201.md), one case of its test in `simulation/test_journal_gaps.py` is expected to fail. Its inputs and assertions are unchanged. No independent tester has judged that.

An independent tester of the operator's tools has since checked that change, and one that came with [T252](bugs/T252.md).

| Change | Verdict |
| --- | --- |
| [O176](bugs/O176.md): the case with every node up is expected to fail (2387f734) | Fair as the record of an open bug, but not as strict, since nothing demands that restore now. Inputs and assertions are unchanged, the mark is strict, and the case fails on O176's own refusal. With the old fix put back it passes, and O201's case with a worker that returns fails, so that fix did trade a refusal for a silent loss. The mark takes any `HypersumError`, but the case with the worker off shares nearly all of the set-up. That case passes with or without the fix |
| [T222](bugs/T222.md): `test_an_exports_disk_is_not_asked_since_it_may_hang` replaces the test that a disk is asked at most once (6bda5f37) | Fair. The old test was wrong: it demanded that a link be followed only once, and that code fails all four cases of T252's test. For read-only exports the new test is as strict, and fails on the code from before T222's fix. For writable ones it is weaker, as a strict expected failure that the known issues list. The old check of the resolved folder is now in T252's test. The writable case has its path in both tables, so the code that caused T252 passes it, and only T252's test guards against that. It also forbids any `realpath`, so a fix that follows links in another thread would need a new test |

An independent tester of windows and diffs checked the tests that changed with them. None is a fault test.

| Change | Verdict |
| --- | --- |
| `kept/test_order.py` compares with a merge by time, and replaces the third case of [R5](bugs/R5.md)'s script | It tests the documented rule, but was not as strict: it passed when a file's receipts weren't joined. [Two added cases](window-order.md#what-a-test-found) now fail then |
| Two `--against-hour`s give their mean, in `analysis/test_options.py` | The documented rule on the same input, and as strict |
| `kept/test_kept.py` takes a window's nine quantities from the end of its row | As strict |

An independent tester of the taps checked the changes that came with keeping [each writer's latest file](writers-by-time.md).

| Change | Verdict |
| --- | --- |
| `test_tap_faults.py` and `test_tcpdump.py` wait for one file and all packets, not for an empty folder | As strict. The faults, the workload and the comparison of cells are unchanged, and exactly one capture must be left |
| `test_file_histories.py` demands a hold only for files that the watcher saw | Looser, by a documented rule. Its one writer's unseen files are left to `test_unseen_files.py` |
| The fixture `as_if_rotated` turns the rule off in 37 tests | Fair. It takes away only the new guard, so that the older ones are still tested alone. It can't show how the two act together, which rests on `test_rotations.py`. The other quick tests of the files that use `remove_sent` were run with the rule off too: 252 pass both ways, and 14 need it |
| `test_a_file_is_kept_once_an_exports_path_leads_to_its_folder` is unchanged | It now passes only because its lone file is the latest, since links in exports are no longer followed. The manual now says so |
| The scripts of T3, T10, T16, T31 and T32 add a later file, or allow the latest | As strict. Each demands the same packets or sign-off, and T10 and T31 name what must be left |

An independent tester of [placement over machines](machines.md) checked the tests that it changed (af72f91e). No fault test's inputs, limits or assertions changed. The stand-ins for `volume_of` take its new argument and return what they did, so all are as strict as before.

An independent tester of silences, drains, restores and cold starts checked the tests that changed with them.

| Change | Verdict |
| --- | --- |
| `lose_the_catalog` in `simulation/restores.py` begins its minute at a coordinator's first answer | The old judge was wrong to take a minute without an answer for a catalog that lacked nothing. But the new one was not as strict: it waited for that answer for ever. It now fails the schedule after `RECOVERY_S`, the limit of every other recovery |
| [O201](bugs/O201.md)'s test demands the second file only if it was acknowledged | The documented rule on the same input. All four cases fail if a copy counts on any node, as do both of the test that uploads resume |
| In `..._only_later_nodes_know`, two old nodes stop after the joins | Fair. The new rule forbids the old order, the same nodes are off when the file is sent, and the assertions are unchanged |
| [O176](bugs/O176.md) and [C231](bugs/C231.md) are no longer expected to fail | Stricter. C231's test now also has a damaged inode and a folder that can't be listed, before and after a probe |
| In `ops/test_etcd_gate.py`, a member that missed a partial start makes no majority, and gives way. `ops/test_etcd_member.py` expects the new reason | The documented rule on the same inputs. A start with the members that took part is still demanded |
| `cluster/test_state.py` has a heartbeat each second in place of one jump | As strict, with the same limits. A jump now means a coordinator that stood still, which has its own test |
| [J5](bugs/J5.md)'s expected failure is deleted | Fair. It could never pass, the limit is stated, and the next test still demands that `health` gives the true age of the last read |

An independent tester of [gaps](coverage.md) checked the tests that changed with them. None is a fault test or a simulation.

| Change | Verdict |
| --- | --- |
| `console/test_standing.py` and `kept/conftest.py` allow their taps a day's silence, and `kept/test_kept.py` expects one caveat | The documented rule on the same packets. The other assertions are unchanged |
| `ops/test_restore.py` and `releases/test_migration.py` look for the caveat of lost records, and not for any | Stricter where it must be there, since a gap would otherwise pass for it. As strict about lost records where it must not |

## The rule on shared packets

An independent reviewer checked the judges and property tests that changed with [that rule](shared-packets.md). No seed, workload or limit was eased. Nobody else has yet checked the stricter ones.

| Change | Verdict |
| --- | --- |
| The fault judge allowed a refusal on any day with an expired capture, and of any fork without a shared beginning | Looser than the rule. `faults/judge_copies.py` now takes the receipt that a refusal names, and works out the share from the packets' times. It also reports forks that both count, which nothing did. A false refusal is planted in each run. It can't tell whether the samples should have spared a reading of an expired file |
| The simulation's judge allowed half in common with any file that could be sent, and a fork at a last packet with other days | Looser, and the second excuse hid the bug below. It now holds the named receipt to the rule, and each snapshot too. Two new plants show both sides: no comparison, and a threshold of one half |
| `records/test_rule.py` allowed the refusal of a fork at a last packet | It hid a bug: a file that crossed midnight was refused beside its copy with a spoiled last packet. That is fixed, and the test is as it was |
| `test_copy_histories.py` forked no file of a tap whose packets a conversion changes, and excused refusals broadly after an expiry | Looser. It forks them again, and leaves out only a fork in another form with under three quarters in common. Each refusal now needs a file that it may repeat, or a gone one of its time, which is stricter than in 0.6.0 |
| `test_followed_copies.py` skipped uploads that end with the first changed packet, and let any chain of some copies end | Looser. They are sent again, and only that one frame may count twice. A chain may end only at an append that is days from its parent, and two watchers of one form are never refused |
| `test_rewritten_copies.py` allowed one packet more after any try that ended with the changed frame, and either of two totals in another test | Looser. Both totals are exact now, and an original is never refused for originals |
| The plant "growing file counted again" also turns the new comparison off | Fair, since that would refuse the file, and leave no double count to find |
| `test_live.py`: a closed file that was changed in the middle is refused and kept | The documented rule, on the same input |

The stricter tests met three limits, of which the manual stated only the last in full.

- Files with 67% and 71% in common were refused, since a sample estimates the share. The simulation allows 15 points either way, and none if both files are wholly sampled.
- The share is taken after a shared beginning, or every spoiled copy would be refused. So a converted fork with 83% in common, but 70% after that beginning, counts those 70% twice.
- A fork of two packets was taken beside a long file, as an unsampled overlap of up to 2 s.

The simulation's judge also found a bug, in seed 13 of `drains`: a file was refused for one that "has been counted", whose receipt was not yet committed. The coordinator now waits for its journal before that refusal, and before it asks for a reading.
`send` of 16 threads with 4 idle, which needs readings, took 7.7, 7.9 and 8.3 s on a busy machine, and 6.7, 8.1 and 8.2 s with 0.6.0.

`cluster/test_two_machines.py` failed once in three runs, since it demanded that `health` still say 0 machines just after `status` had. It said 1, and the disks showed why: the repairs took 0.5 s, and every capture was on two machines.
The test now looks at the disks after that answer. It demands 0 while any capture is on one machine, and never allows more than they show.

Four fault tests on real processes failed for another reason. Their probe cached snapshots by the coordinator's answer, which had gained a dictionary and couldn't be hashed. The key is now the snapshot's place and digest, and the probe lists the same blobs.

## The scripts of earlier bugs and studies, on 0.7.0

An independent tester ran the 188 scripts that showed the bugs of 0.5.0, and the 35 checks of the studies of 0.6.0. Each ran on `ac0ef5b6`, `52707c40` or `defde3dd`. None showed a loss or a wrong answer.
176 scripts were right as they stand, and so were 29 checks. Six of those scripts needed a second run, with more cores. In the first, six scripts shared three cores: J1a, J1b, C16, C19 and H7 failed before their verdicts, and G14's appends came later than its 10 s.
S6 is right, but gets to 103 of its 450 versions, since they are paced. The rest meet a documented change, and a copy of each is right:

| Script | What changed | The copy |
| --- | --- | --- |
| C18, and the study's slow leader of etcd | etcd has [certificates of its own](machine-keys.md) | Uses the node's `for-etcd.pem` and `for-etcd-ca.pem`, and demands the same |
| T3, T10, T16, T31, T32 | A watcher keeps [each writer's latest file](writers-by-time.md) | Adds a later file, or demands that exactly the latest is left |
| T19 | Its disk is too small for bytes and services | Gives `--packets-only` |
| R5 | Files of the same time are [merged](window-order.md) | Works out its third case by a merge |
| R15 | A rise on one link is a [`transfer`](hunt-history.md#checks-that-changed) | Demands that, with both hosts |
| R16 | A child that was forked during a call [raises](request-threads.md) | Demands that error, and no hang |
| S3 | Its 700 files [share their packets](shared-packets.md), so it passed with only one acknowledged | Sends them as separate observations |
| The spoiled copy in a folder (T38) | It is still refused, and the refusal names `delete` | Runs that, and then demands all 3,000 packets |
| Two machines lost | `health` says more than `ok` until machines are enrolled, so its set-up waited for ever | Allows that one line |
| The floor of `hunt` | Its constant is gone | Demands four findings on the small day. `test_the_least_size_is_the_same_on_a_day_of_60_billion_packets` has the full day |

Three more copies are **not as strict**, since what their scripts ask for was not built:

| Script | What it asks for | The copy demands |
| --- | --- | --- |
| [O24](bugs/O24.md), which is open | That three nodes migrate with one off | That `health` names that node, and that every cell is right once it starts with an empty folder |
| [J5](bugs/J5.md) | That `health` knows of damage which nobody has read | That it says that some copies are unread |
| The report on netsniff-ng's own format | Its true addresses | [The refusal by name](outside-assumptions.md). The other 16 reports are right as they stand |

The console's study has no script. `tests/console/` has its faults, in Chromium, but for the slow page after a node's death.
On an earlier commit C4 had failed, since a rebuild's packets fitted and its bytes didn't. [That is mended](lack-of-room.md#room-for-what-the-captures-wait-for).

## Two tests of room

A second reader checked these, and the tests that changed with passes.

| Change | Verdict |
| --- | --- |
| `test_days_that_free_nothing...` waits for garbage to go before it sizes its disks | As strict. Its limit and assertion stand, and it fails if days expire one at a time |
| `test_uploads_get_the_room_of_added_copies...` asked for 12 files in place of 14, and as many as with no added copies | Looser, and that comparison failed for two of six seeds. It asks for 14 again, on the 545 kB disks that it had when it passed. It fails if added copies stay |
| `simulation/test_table_steps.py` fails passes in `Pass.run`, and finds tiles by a manifest's new name | As strict. Every pass still fails, and the same tiles are lost |
| `matrix/fuzz.py` and `test_tile.py` cover services too, and C232's expected failure is gone | Stricter |

Fifteen files had fitted, and 13 did now. One was lost because the first files fell more evenly, so that disks sized by the fullest shrank to 520 kB.
The other is a real cost of cheaper passes. A late file's bytes and services now stay beside their tiles, as its packets do, until there are 16 additions. That is 5 kB of the 77 that each file takes here.
With merging forced, 14 fit on the smaller disks. On the old ones 14 fit without it, for each of four seeds, so the passes stay as they are.

## Set-ups that went by the order of tasks

No limit, seed or assertion was eased. A second reader found these four as strict as before.

| Test | Change |
| --- | --- |
| `test_room_is_made_though_a_move_has_lost...` | It swaps two nodes' slots itself, since the balancer may plan no move. Both cases time out if a move without room counts as one that will end |
| `test_a_rebuild_that_cannot_fit...` | It first demands the new refusal, and then switches that off, to demand all that it did before |
| `test_moves_keep_to_their_rate...` | It adds the node once every day has its bytes. Half of what it had counted as moves were new blobs of passes |
| `test_a_delete_of_captures_that_is_repeated...` | Its first deletion is repeated while the cluster is busy, as a client would repeat it |

A second reader checked two later changes. `test_uploads_get_the_room_of_added_copies…` asks for its 14 files again, on disks of the size that it used to compute.
`test_a_days_record_stays_small…` slept 5 s for a pass in its set-up, and now waits for that pass for up to 15 s. It asserts the same about the record, and nothing about the pass's speed.
The two tests of searches that changed when a followed file's every append was compared again were read too. One tested the skip that was deleted, and the other asserts the same of another packet.

## The last changes of 0.7.0

A reader who wrote none of them checked every change to an existing test from 7c1ca101 to d49e5a2b. Only the old and new tests of leases were run for this. No test was changed back.

| Change | Verdict |
| --- | --- |
| Two tests of `ops/test_etcd_membership.py` cut the power only once the new member's progress is recorded | **Weaker.** One had failed, and the fault was moved past the moment that the product gets wrong. That wait is now a [known issue](known-issues.md), without a test. The old tests met it only by chance. What they demand about addresses is unchanged |
| `cluster/test_children.py` and `test_limits.py` wait for `/ready` after a restart | As strict. The manual allows 503 until then, the wait has a limit, and the assertions stand |
| The `today` fixture waits out a day's last three minutes | As strict. These tests assume one date, and none was about midnight |
| `make` fixes the hash seed, and hypothesis always has its `ci` profile | As strict in one run, but **weaker** over many, which no longer try new orders or examples. Hypothesis already chose that profile in CI. `PYTHONHASHSEED=random` still explores orders |
| The test of leases in `simulation/test_backlogs.py` | Stricter about order, repeats and time. It fails if the coordinator takes its newest waiting call first, and if it places one call twice. **Weaker** in its load: 1,000 senders for 2,000, and none gives up and asks again. The old test fails on this code: senders that drop their call after `CALL_S` don't all have leases within its 36 simulated seconds. A node now keeps hypersum's own senders waiting, which `upload/test_lease_turns.py` shows with stand-ins. The rest is a known issue |
| [C162](bugs/C162.md)'s expected failure now asserts the wait | **Weaker**, since it no longer asks for room on that input. But no expiry could have made any, and the wait is a known issue. It now also demands that no capture goes, and that larger disks end the wait. The fix's own test has days that were sized to fit the new reserve |
| `faults/test_monitoring.py` takes a scrape only when no node is slow or mute, and no link, process or disk is in trouble | Slightly **weaker**: a false report that comes and goes would pass. One that lasts still fails, and the alerts are compared exactly. The old test was wrong to stretch a moment to 40 minutes |
| `faults/analysts.py` starts GraphBLAS through the product's lock | As strict. The race was the test's own. `exports/test_forks.py` now races five ways in, not one |
| `console/test_hunting.py` waits for a download's content | As strict. An empty one still fails |
| `make test` leaves the files of `tests/long.txt` to `make test-slow` | As strict together, and `.ci/run` needs both to pass. Stricter in that `tests/build` is now collected |
| The other changes in `faults/` and elsewhere | They add cases or follow moved names, and ease no limit, workload or seed. `test_bad_requests.py` tries the same calls |

The copies of [the earlier scripts](#the-scripts-of-earlier-bugs-and-studies-on-070) differ from their originals as listed there. Besides O24, J5 and netsniff-ng, four ask for less, each after a documented change.
R16 takes an error for the answer, the spoiled copy needs a `delete`, and T19 no longer builds with the defaults. The floor of `hunt` leaves the full day to another test.

## The first changes after 0.7.0

A reader who wrote none of them checked every change to a test or benchmark of 0.7.0, up to d3192845. Those that only add cases, or follow a new name, field or route, are left out.
The fault runs' judges and the simulation's are as they were in 0.7.0.

**The old test of leases is back,** word for word, beside its replacement. So is C162's expected failure.

### Eased, and made strict again

| Change | Verdict |
| --- | --- |
| `faults/judge_copies.py` left out stray runs (e9c90d18) | Needless, and reverted. The forks that it had reported have no strays, so the fault was the system's. It also excused hours that are stray in only one file, which the rule doesn't. The old judge and the mended system agree on all 753 pairs drawn as the fault runs' forks of 1 or 99 packets are, in one process |
| Two tests of followed files repeat every second packet, not an exact run | An exact run is no longer refused, but nothing had those inputs any more. `client/test_followed_overlaps.py` sends them again, and demands each accepted frame exactly once |
| `is_refused` matched the last of ten refusals that wasn't about an owed audit | The old one was wrong: an audit can be owed at the tenth. But the new one passed a reason that came once and then gave way for good. It now asks up to five times more, and matches the last |
| `test_room_for_spreading.py` asked for 8 files, not 10 | Nine fit, so it asks for 9. **Still lower than before,** since files past those had lain on two machines ([C403](bugs/C403.md)). Five other seeds give 12 to 17. The two arms are compared as before |

### Weaker, as the cost of a fix

| Change | Verdict |
| --- | --- |
| Threads with many of the same packets need `--separate` | 0.7.0 took these sound files. They can't be told from two filters of one capture, which counted twice ([J302](bugs/J302.md)). The exact total is demanded with the option |
| Rotations may be read if they touch, or beside receipts without samples | Five files may cost six searches, where they cost none, since an overlap can lie within one tick. The test had set no limit, and now has that one. They must still be taken though the others have gone |

### As strict, or stricter

| Change | Why |
| --- | --- |
| Exact runs within a tap count once, and copies that arrive together count as their union | The old tests demanded a refusal. The new ones demand the exact count, and still the refusal across taps |
| The next boot is taken beside a file that has gone | The old test asserted [P302](bugs/P302.md). A true short copy must now be refused |
| A full machine stops the uploads | The old test asserted C403. The new one demands that no capture goes, and that uploads go on with room |
| A capture that is lost before its pass, and a day that came back from an archive | The old tests asserted C303 and O407. The new ones demand the capture's name, and one entry with no blob |
| `faults/test_monitoring.py` keeps the reports that it waits out | It takes the same scrapes. Its new test is an expected failure that isn't strict, so a passing false report is shown but still can't fail a run ([K3](bugs/K3.md)) |
| `faults/lifetimes.py` asks every question after the faults, and `bench/crowd.py` lists no taps | Stricter |
| Tests of archives give `--expire-here`, and room for the archive's id | They follow documented changes, and the run still fails after two blobs |
| `test_one_machine_costs_no_capture` fills its disks evenly first | `health` gives the same reasons in all three cases with either set-up, so the padding isn't what keeps the captures. The old set-up passes again, for four seeds |
| `test_lasting.py` lets its nodes join before the first data | Without that they can count as added, and are rightly evened out. The assertions stand |
| The mock of a close begins only one | A second one never ended, so no pass could have gone on. The assertions stand |
| Mocked snapshots have version 0 | So have real ones |

### Changed by the review itself

[The next review](#the-later-changes-for-080) checked these, and `is_refused` above.

| Change | Why |
| --- | --- |
| `test_new_nodes_take_a_drain…` shrinks its old disks before the new nodes join | It measured them first and shrank them afterwards. A join writes a checkpoint, so one disk began at 108% of its size, and at 100% in 0.7.0. The checkpoint must now find room on full disks. The seed, limits and assertions stand, and nine seeds pass |
| The benchmarks' made-up files have the same times in their hours as in their samples | The hours put every packet in one second. Comparisons now go by both, and asked for a reading that no stand-in answers |

## The later changes for 0.8.0

A reader who wrote none of them checked every change to an existing test or benchmark from 94fcd04a to 7f66c0bb, and four earlier ones. Those that only add cases, take off an expected failure, or follow a name are left out.
The limits, workloads and seeds in `faults/` are unchanged. A verdict comes from reading, unless it says that a test passes or fails. Each such test was run with the hash seed 0.

### Weaker

| Change | Verdict |
| --- | --- |
| [T423](bugs/T423.md)'s expected failure no longer asks for a sign-off once the deleted file is back | Weaker. Notes of 0.7.0 can't tell that file from another with its filler, so the old test asked too much. The day must be held and `--done` named. A file without a filler must still sign off |
| `test_a_few_strays_get_no_file_refused`, which is newer than 94fcd04a, became an expected failure | Weaker. Its rule let merged files count twice ([J460](bugs/J460.md)). Only strays within 2 s must pass now, and [P303](bugs/P303.md) is open |
| P303's tests of strays that wait in an expired day are gone | Weaker. They went with a fix that was undone. The new test demands a refusal, and the exact count once the day is back |
| [J309](bugs/J309.md)'s expected failure now has nodes with keys | Narrower. The old test asked nodes that have every right to distrust each other. Without keys, a false claim still halts a cluster. The new one tries four false proofs |
| [O130](bugs/O130.md)'s expected failure stops the journal's timer, where it made every checkpoint hang | An easier fault, but the old test was wrong, since the fix must wait for a checkpoint. It also makes one call to have the joins written. Without that, the stopped timer leaves them unwritten and the upload waits. The assertions stand |
| `faults/panels.py` ignores the caveats of the console's comparison, except `scaled` | Slightly weaker. That answer now has caveats, so the old check was wrong. The figures must be exact as before, but a false or missing caveat there passes |
| `is_refused` asks up to 15 times, not 10 | The right reason may come 5 simulated seconds later than in 0.7.0, but only while an audit is owed. Each try must still be refused. The file's 18 tests pass with 10 too, but that goes by the schedule |
| The new random writers of `client/test_real_writers.py` drop no frames of a flood, and space them out | It was narrowed because it failed. One such drop is an expected failure ([P442](bugs/P442.md)) |

### As strict, or stricter

| Change | Why |
| --- | --- |
| `Fork.true_history` publishes shared files on three of the five old nodes | It changed after failures, but the old set-up was wrong: it left to luck whether the node in both histories had a copy. Two tests that were tried with it never end, and log that no copy can be reached. Both pass when the schedule shifts. Seeds and assertions stand |
| `test_health_names_a_node_that_is_switched_off…` waits for the first audit | The old test fails only because `health` then gives another true reason for uncounted copies. The whole answer is still compared |
| `site/test_day_life.py` has three more steps | Its two seeds now run other orders. The old orders still pass |
| An overlap with a dropped packet counts, in two tests | They demanded a refusal, and now demand the exact frames |
| [J316](bugs/J316.md)'s test has a second case, and may fill the disks again | The old case stays an expected failure. The new one must store its bytes after the first filling, and then expire |
| `wait_for_room` gets its request from a node's trial | A sender's own word was [C404](bugs/C404.md). The assertions stand |
| The scripts of C204, C404 and P442 to P444 gave way to tests | They demand the same outcomes. Those of C204, P443 and P444 no longer use real nodes, and C204's has no `verify --deep` |
| `test_all_readers_agree…` leaves out the time of publication | The old test failed if two stores published in different minutes. All else is compared |
| `test_a_bucket_answers…` waits for the day's bytes | They could come between the two runs, and the second would rightly copy them. The assertions stand |
| The rig for etcd waits for a killed member's threads, and asks again while there is no leader | Both were faults of the rig. Two waits that avoided J313 are gone, which is stricter |
| A quiet tap has one finding for each stretch | The hours are the same, and a repeated finding now fails. The test cuts the stretches with the product's own `episodes`, so it doesn't check that rule |
| `analysis/test_one_version.py` has each day in one file | Its two files had a true gap, which `test_caveats.py` now tests. The assertions stand |
| O421's doubt has an id | So has a real one. The test demands more, and the case that remains is an expected failure |
| `make` takes the hash seed from a checksum of the source | Stricter over many changes. But any edit of the source draws a new order, so a passing run speaks only for that exact source |
| The local benchmark starts each machine in its own session, and `bench/overload.py` gives each file its own packets | Their checks stand. The senders' share of the cores and their work differ, so times can't be compared with earlier ones |
| `simulation/rounds.py` can search its captures (ee6f05c6) | It calls the product's search on the real bytes, and excuses nothing |
| `test_new_nodes_take_a_drain…` shrinks its disks first (bd9e3b2b) | The old test was wrong to begin with a disk over its size. The disks are still 91% full, and the old order passes today too |
| The made-up files' hours have their samples' times (0101072d) | So have real files' |

`test_a_file_that_only_its_small_node_cannot_hold_costs_no_capture` failed once a schedule had shifted. The small node's captures were moved to emptier disks, after which it rightly took the file. Its padding alone now leaves it too little room, and the assertions stand. A second reader found the old test wrong and the new one as strict.

## The last changes for 0.8.0

A reader who wrote none of them checked every change to an existing test, the Makefile and `.ci/run` from 1413a7aa to 083b3a15. Nothing in `faults/` changed, and the benchmarks' stand-ins only gained a field. Changes that only add cases, take off an expected failure, or follow a name are left out.

### Weaker

All but the last three rows belong to [K9](bugs/K9.md). Those tests were wrong, since they failed on right answers after a stall.

| Change | Verdict |
| --- | --- |
| Plain requests are repeated after 429 or 503, for up to 60 s | A needless refusal now passes, unless it names a node's limit. The final status is checked as before |
| Four tests wait for the answer of `health`, `status` or the metrics | A wrong first answer passes. One check was put back: `health` must tell at once of a node that its coordinator calls down |
| `stalled_s` excuses a new coordinator, a repeated request or walk, or a use of the client file | As strict in a run without a stall of a second. After one, three of the five tests drop that check. Counts are always compared |
| A revoked token's upload may get the 503 of a node that stood still | Slightly weaker. It must still leave no receipt |
| Two tests of connections call `get-roster`, and compare only the status | The limits stand, but those calls no longer reach the coordinator |
| Longer limits: 500 s for 399 publications (was 120), 60 s for idle connections to close (10), an answer's time for a page (60), and 600 s for a follower's hunt (5) | A slowdown within them passes. None is a promised time |
| CI keeps the files of tests that aren't marked slow in memory | They no longer meet a real disk's syncs or reused inodes. The slow tests do, and so does a plain `make test` |
| Rounds in memory run on virtual time | The assertions stand, but the machine no longer varies their schedule |
| [P443](bugs/P443.md)'s expected failure demanded that an overlap count once unaided | Its replacement demands a stop, and the exact frames after a re-send or `--separate`. That asks less, but the old records can't say which is right |
| `silent_links` and `but_gaps` hide a partial folder's gaps | Those gaps are true, so the old tests were wrong. A false gap would pass there. `test_caveats.py` compares gaps exactly |
| A file with a stray time in an expired day is counted in its other days | The test follows a changed promise: the file used to be refused whole. It still demands no acknowledgement and exact counts, and now that the file is kept |

### As strict, or stricter

| Change | Why |
| --- | --- |
| `test_appends_go_on…` may wait a minute | It had also gained 60 of the watcher's seconds. The limit is 100 again |
| `test_copies_are_shown_beside_a_round…` gives its simulated threads their mean delay, with no random stalls | Its timing changed after a failure, but the old test was wrong. A stall of up to 1.5 s could take its round of 1 s past the 2 s after which copies must be shown again. Both cases and their assertion stand |
| `waking_patience`, and virtual time in `test_cancelling.py` | The limits stand, on a clock that leaves stalls out |
| tcpdump has a larger buffer, and is asked for its count | Every packet must still count once |
| Tests of shards hide a spare's copy too | The fault is the same or harder |
| Another folder takes its own tap's holds | The old test asserted [J651](bugs/J651.md). Both outcomes are checked now |
| A list's unnamed heading is refused | Two inputs that passed as empty must now fail |
| Tests of partial folders expect their gaps | They compare the lines or the kinds whole |
| The scripts of H602, H605, H607, O526, O529, O621, O622, P522, P523, P526, P528, P621 to P623, R523, R530 and R605 gave way to tests | Each test has its script's case, but only those of O526 and O621 use real nodes, and O622's doesn't run the old sender. The old scripts of P522 to P528, R523 and R530 still pass |

One new test depended on the order. `test_a_stray_packet_signs_no_day_off` sends a file three days after its own day, which was the next test's day on the same cluster. `past_day` now leaves each test four days.

## The changes for 0.9.0

A reader who wrote none of them checked every change to an existing test since 33942b14. Nothing in `faults/` changed. Changes that only add cases or assertions, take off an expected failure, or follow a name are left out.

| Change | Verdict |
| --- | --- |
| `test_another_taps_copy_hides_no_overlap` passed over any refusal | Weaker, since a needless refusal of the copy passed. Only the order that is expected to fail may be refused now |
| `test_nor_does_it_go_through_many_files_under_two_names` pauses its link at each rotation | It follows a changed promise: the old files are refused at the sixth ([J501](bugs/J501.md)). Both limits stand, and two new tests hold the old kind of files to the new limit |
| The other watcher starts in `test_a_reboot_makes_no_watcher_wait…` | The old test was wrong, since it asserted [T708](bugs/T708.md). Its history is now a test that demands the hold, and is expected to fail |
| Two tests of mending poll through `is_mended` | As strict. They relied on [O701](bugs/O701.md)'s false success, and accept only the error that replaced it. The later assertions stand |
| The expected failures of H505, H606, J301, J305, O421, O624, P525, R623, R624 and T142 | Each old case now passes, with the same assertion or a stricter one. Most have a narrower expected failure beside them |
| `Days.send` passes an acknowledgement's runs on | A watcher does so too. No expectation changed |
| `test_screening_changes_no_decision` expects no refusal in its new case of one tap | The old case is unchanged, and each decision is compared in both |
| `test_a_restores_doubt_reaches_the_archive…` waits until the node's label knows of the last upload | It failed in two of five runs, since it raced with a heartbeat. Its assertions stand. The race is a bug, [O761](bugs/O761.md), with an expected failure of its own. This reader made that change, so another checked it. It waits for just what `falls_short` reads, and passed five of five runs. The quick stop that it leaves out is O761's test |
| `test_a_large_clusters_coordinator_asks_for_a_versions_blobs_through_relays` counts requests, and no longer replies | As strict. The old test was wrong, since a coordinator that holds a blob replies to a relay. The new one passed under 76 hash seeds, and fails if `require_whole` asks directly |
| The plant `salvage-drops-receipts` is sought until it breaks P1 or an invariant | Slightly weaker, since that need no longer be the first complaint. The old test was wrong, as the first depends on the schedule. The pattern and the 200 seeds stand |
| New tests of [R705](bugs/R705.md), [T702](bugs/T702.md), [T708](bugs/T708.md), [J651](bugs/J651.md) and [H604](bugs/H604.md) became expected failures, wholly or in part | Weaker, but true: those fixes caused worse bugs, and were undone or narrowed. Inputs and final assertions stand, and each mark is strict. H604's old cases with two listed taps now list one, and its order `copy old new` with both is the expected failure |
| O705's expected failure demands a refusal, and then the right matrix from the home | Stricter. `take_in` and `Days` only gained a field each |
| The scripts of H601, H603, H604, H702, O623, O701 to O710, O721, P701 to P704, P706, P731, P732, R701 to R706, R724, T701 to T708, T721 to T723, T725 and T726 gave way to tests, as those of O624, P521, P524, P525 and R531 had | Each test has its script's case. Those of P706, T702, T703, T708 and T726 are expected failures. T723's notes which paths are touched, with no hung server. O721's imitates the late file in the cluster's answer. Only those of O623, O701, O704 to O707, O710, O721, T705 and T707 use real nodes, and H603's brings the lost file back without an upload |
| The scripts of P733 to P735 gave way to tests in one process | Each has its script's case, and fails with the same numbers under the rule that was undone. P733's imitates the watcher's appends. Their writer says so, and nobody else checked them |

## The changes for 0.10.0

A reader who wrote none of them read every change in `faults/`, `simulation/`, `placement/`, `ops/` and `cluster/` from ee06403b up to 7fba2d83, but for b4f77149, which only moved code. Changes that only add cases or assertions, take off an expected failure, or follow a name or a message are left out.
That reader made the changes in the first table's last column, and nobody else has checked them.

### Loosened, and made strict again

| Change | What could pass | Now |
| --- | --- | --- |
| `Wire.command` took status 3 for an empty answer | Any command could end with it, `send` and `cluster restore` too. With `--json`, whatever it had printed became `[]` | Only a reading command may, and its JSON must be caveats and nothing else |
| `judge_copies` excused a part that counts after its source, if the source had expired by the end of the run | A part that lost the race and counted anyway. All 498 captures of one run had expired by its end. With every pair of relatives taken for a file and its part, the judge objected to 184 of 368, and now does to all | It is not excused if any listing has the part while its source is kept |
| The simulation's check for copies moved from each snapshot to each commit, and was switched off for a restore's | A restore that brought a file and its part together | It runs over every day once the restored catalog is loaded |
| `test_a_restarted_writers_file_gets_room…` asked that one day expire | The newer day going before the older | It names the older. The file needs no comparison with that one any more |
| `test_a_tap_gets_room_for_a_new_file…` expected 99 packets | Nothing: it was a slip, and the test failed | 26,000 again |

### Weaker, because the promise changed

| Change | Verdict |
| --- | --- |
| `copied.py`, `judge_copies` and the simulation's judge let overlapping files both count, and also a copy with shorter frames, or one that is sent at the same time as its source | They follow [the contract](counting-records.md). Each cell must equal the acknowledged records, and a refusal must have the proof that it claims, which is stricter than three quarters in common |
| `test_a_followed_file_that_goes_back_to_repeat_another…` lets the appends within the other file's first second count | The old test was wrong under the contract: an append with one record of its own counts whole, and one in that second doesn't cross. The workload is the same. It demands exact records, and now also the refusal, which the old one only allowed |
| The plant `sound-fork-refused` makes any record pass for any other, and may be caught as a false copy or a false merge | It is a cruder bug than a lower threshold, but no threshold is left. Both complaints are false refusals |
| `lifetimes.py` uploads its part by the library | The same refusal is demanded, but `send`'s handling of a copy is no longer tried under faults |
| `test_lost_overlaps.py` and `test_racing_uploads.py` have other files, as do four tests of `test_room_unused.py` and one of `test_quotas.py` | The old files are no longer refused, or need no reading. Each new one reaches the same step, with exact counts |
| `test_access.py` lets a `read` token call `note-run` | The route is new, and is documented so |

### As strict

| Change | Why |
| --- | --- |
| An emptied disk is declared new, in `Machine.wipe`, the simulated disks, `placement/site.py` and four tests | The fault and the assertions are the same. An old disk gets no word. Nodes without one are in `test_empty_disks.py`, a new node too |
| `test_an_old_catalogs_checkpoint_leaves_no_gap…` copies checkpoints to a new node | Its fault was eased after a failure, but the old test was wrong: it could lose all three copies of a blob and still demand a whole restore ([O761](bugs/O761.md)). The assertions stand |
| `test_a_holder_that_restarts_during_an_upload…` picks its holder from the upload's own list | A holder of a surplus shard is rightly not asked. The fault now always strikes one that matters |
| `test_a_disk_that_is_started_under_another_id…` first waits for surplus shards to go | Every shard that the disk should have must still keep its inode |
| `test_etcd_program.py` tries a step down in place of one to 3.7 | `test_etcd_steps.py` has both, and every other pair |
| `Tap.twins` races a part with its source, and `sets` has a file and a part | Harder. The seeds are the same numbers, but draw other histories |
| The simulation no longer fixes `PYTHONHASHSEED`, and its trace sorts the watermark | A new test demands one trace under two hash seeds. Sorted bytes could hide only a difference in the watermark's own order |

### Changed tests: full disks that depended on one schedule

Sorted sets and other sizes of receipts moved the seeded schedules, and four tests failed. The system did right in each. No second reader has checked these changes yet.

| Test | Cause | Change | Seeds |
| --- | --- | --- | --- |
| [C162](bugs/C162.md)'s expected failure, and `test_captures_stay_while_no_disk_has_room_for_one_blob…` | They always lost node 3, which need not hold the day's largest blob, its receipts of 7.6 kB. If it doesn't, the repair fits and captures rightly go. That was so with two seeds of three | They lose a holder of that blob, which may be a control node. They assert that it exceeds the free room of the one other disk, and never arrives there. The other assertions stand, and C162 remains | 0 to 7 |
| `test_a_quota_that_is_too_low_on_most_nodes…` | A move was under way, so the captures had four copies. Once the quota was meant, the surplus went and made the room. No capture had to go | The first half is the same. In the second, an upload must now be taken. The demand that captures go within 60 s is in the new `test_a_low_quota_that_is_then_meant…`, which holds the slots still and asserts that no piece has a surplus copy | 0 to 4 (the case of seven nodes is unchanged) |
| `test_uploads_get_the_room_that_they_would_have_had…` | It counted the file that waited for the first expiry, if one did. So two runs that had stored the same bytes of captures at that moment could differ by one, either way: 12 and 12, 15 and 16, 11 and 12, 11 and 10 | It counts the files that had been taken when the first capture went. The comparison and the floors stand. The count is never above the old one, so the floors are as strict or stricter, also in `test_uploads_get_the_room_of_added_copies…`, which shares it | 0 to 3, with equal counts in both runs: 10, 11, 12 and 15 |

### A second reading of the first table, and of three later changes

By a reader who wrote none of them.

| Change | Verdict |
| --- | --- |
| `Wire.command` | Stricter, and right. Its list lacks `host`, whose status 3 would fail a run and hide nothing |
| `judge_copies` | Stricter, and right: the old excuse is still needed, and a listing can now void it. A race that no listing saw is still excused |
| `restores.py` | Stricter, and right: every pair of every day's receipts is checked after a restore |
| `test_room_unused.py` | Stricter: the one day that expires is named |
| `test_quotas.py` | Right: the file is `capture(DAY, 26)`, and all of it is new |
| `test_evidence.py` | As strict. Its wrapper passes on the new keyword arguments |
| `kept/test_threads.py` | The expected windows are the same. The tap now declares its four writers and signs off, as the manual asks, so windows over undeclared writers are no longer tried here |
| `bench/day/analysts.py` | The same values are compared. It drops every caveat of the first row, and not only the overlap's |


### Scripts of the bugs of 0.5.0 and 0.7.0

Only 36 were run: P1 to P8 and P10 to P19, P301 to P308, J301, C301 to C306 and O301. All but these were right. The others have not been run on 0.10.0.

| Script | On 0.9.0 | Now | Why |
| --- | --- | --- | --- |
| P6 | Right: refused | An `editcap` copy counts twice | [The contract](counting-records.md) counts a copy with other times or rewritten headers. Of 20,000 binary times, `editcap` moves 13 by a microsecond. The first is record 1,186, and the beginning before it counts once, which gives 38,815. In big-endian NFLOG it rewrites every header |
| J301 | Right | 500 packets count twice, and the reader is told | The same contract: a restart's overlap is two writers' records |
| C305 | Right when it was released | Its set-up fails | It removes three disks and restores without [declaring them new](empty-disks.md), which is now refused |

### The last readings

| Change | Verdict of a second reader |
| --- | --- |
| The four room tests of c30fb435 | The old ones were wrong, and the new ones are as strict. Expiry after a meant quota is now demanded only with the balancer off |
| `bench/day/analysts.py` dropped every caveat of a top list | Weaker. It now drops only the note on overlaps |
| `tests/kept/test_threads.py` declared its writers | Weaker. The folder's test now runs with and without |
| `bench/rough_taps.py` sent no beginning that left a file only a copy | Weaker, since it changed the workload. That is undone, and [the truth is mended](counting-records.md#a-rough-day-on-200-nodes) |
| fc47959f: the test of deleted days, and the simulation's judge | As strict, and stricter |
| fc47959f: the model in `support/client/contract.py` | Stricter on strays and shared beginnings. Weaker in one case: after A, the file A + sorted(A + B) was a merge, and then counted A twice, as it did in the guard. Both [now refuse it](counting-records.md#what-operators-mistakes-then-showed), and the scenes have such a family |
| `faults/wire.py` crashed on `send --json` of a copy, which prints no acknowledgement. It now records that as it does the command's refusals | Not yet read by a second reader |

## The fault tests and simulations, from b86cec88 on

A second reader, who wrote none of the changes, read `tests/faults`, `tests/simulation`, `tests/support/simulation` and `tests/site/test_day_life.py`. No seed or time limit was eased. Changes of names, and new cases, are left out.

| Change | Verdict |
| --- | --- |
| The simulation's judge compares the table | Stricter in its columns. But it passed over a whole table that had no root, and believed its `after`, where the old judge had compared whatever it found. Both are now checked |
| It lets a thinned table's quiet minute be short | Weaker than it had to be: with fewer packets, any bytes, opens and accepts passed. Each sum must now be within the true one |
| It lets a file that another day counts fill a deleted day beside its source | The old judge was wrong, and the excuse is that of `guard._is_held_elsewhere`. The file was judged when it came to that other day, and a restore's judge has no such excuse |
| `test_day_life.py`: a take-back may be refused for a retraction | Weaker: after any retraction every take-back might be refused, and one might bring the file back. Unless the site has gone back, a refusal now needs a retraction since that copy, and no retracted file may return |
| Its new step | Each seed draws another history. That is a new workload, with as many steps |
| `test_a_crowd_has_at_most_two_hundred_offers…` | As strict for offers of full size, and it now has four batches at once. The product's bound is in bytes, so nothing limits small offers to 200 any more |
| `test_a_step_gives_way_again_once_its_reader_has_gone` | Its workload changed from a busy node to a coordinator that stands back, and with the old one it fails. The promise changed: [a step no longer waits for a pause in a node's work](table-rounds.md). Its times and assertions are the same |
| "No pass begins in a backlog", the compaction across a pass, the sizes of steps, and the four tests that went | They follow that same change of design. Each new test has exact expectations, and `test_a_holder_that_fails…` waits 10 s where it waited 60 |
| `filling` in `test_table_steps.py` | The file comes after 30 of its 35 s. A reader's limits are the same |
| A step that a power loss ends need not be cancelled | Right, since it now runs on the machine that died. The table must still be whole in 20 s |
| `test_lost_pages_are_reported` has two pages | Right: a day has two manifests |
| `Live.append`, `probes.py`, `flows.py`, `questions.py`, `lifetimes.py` | Stricter. The truth of packets and bytes is the same. `Lifetime` draws one of three questions where it had two, so a seed's timing differs |
| `ask_once` of a node that has yet to start, `test_few_copies.py`, `MemoryBlobs.put_all` | As strict. No simulation runs the real `put_all`, so its order of syncs is left to `tests/store` and the runs with power losses |

That reader changed these tests. Only the second has had a second reading.

| Test | Cause | Change |
| --- | --- | --- |
| The run `site`, seed 9101 | Its nodes' disks were first copied before they had run. So an "old disk" in the first episode was a blank folder without the operator's word, and its node rightly waited until the run was given up | A blank copy is dropped, and the first episode takes a real one. The draws are the same |
| `test_one_workers_proof_of_a_lost_commit_halts_the_cluster` | It kept the first label that had changed, which may be a late save of a commit that the catalog still has. Of 24 schedules, the one that didn't halt had commit 24 beside a catalog at 25. All 23 with a later commit halted | It keeps the first label that has a later commit |
| The simulation's judge, on a refusal "a copy outside" a deleted day (`live` 10 at an earlier commit) | It wanted all of the file in the other. The refusal claims that only for the days that weren't deleted, [as documented](../docs/captures.md#copies-and-merges). The file had one packet before midnight, in a beginning of 50 that it shared | Such a refusal is due only if its days were deleted, and the named file has all the rest |
| The same judge, on a short part (`drafts` 93002) | The source crossed midnight, and after a deletion another tap had sent it to one day. A file of under 100 packets is compared only with its own tap's, so the part's 20 packets counted again, as documented | A short file must be turned away only if its own tap has the source in each of its days. The plants of a copy that counts and of a false refusal are still noticed |

A further reader agrees with the second of these. On the schedule that had failed, the kept label went from commit 22 to 25 beside a catalog at 25, so nothing was lost and nothing had to halt. But the change asked the cluster a question first, which moved the schedule, and a blob of the journal was still chosen for being new. The test now reads the catalog's last commit from its store, and chooses a blob by its commit too. It passes on that very schedule and on 40 seeds for each sign, and all three cases fail if proofs are ignored.

### Changed tests: a table that two histories share

`test_appends_that_the_old_catalog_has_compacted_and_let_go…` never ended on some schedules, such as seed 2 at d5e95d17. The day's table falls due 20 s after its snapshot, which is about when the histories part. If its step came first, two of its three copies could lie on the four nodes that then stay away for good. The deletion of the captures rightly waited for those, and the test asked for ever.

The set-up now settles which comes first, and tries both: the table is whole before the four nodes start, or no step begins until the histories have parted. The seed, files, waits and assertions are the same.

`test_a_lost_older_version_does_not_stop_housekeeping_for_ever` is unchanged. It failed from 224b259e to 6c569324, while even tiny days were thinned. The snapshot that a thinning replaces stays for its readers for `keep_snapshots_s`, which is 120 s, and the test waits 60. With thinning forced, it went after 118 to 120 s on all 18 seeds, so housekeeping had not stopped. Without, 172 seeds end within 12 s.

## The last changes for 0.10.0

A reader who wrote none of them went through every change to an existing test since 9359717f, and some earlier ones that had had no second reading. No limit, seed or workload of a fault test was eased.

### Narrower, for a reason

| Test | What it no longer shows | Why it stands |
| --- | --- | --- |
| A large file's count of compressions | That real nodes keep it under 1.2 for each frame | A late node has frames made again, so that count depended on speed. The same bound now holds on virtual time, for three speeds. The real nodes still show the cells, the memory and that nothing is read ahead |
| `kept/test_lost_sums.py` | A read that begins while the node is only quiet | It met that case by chance, and the product then waits as long as the test's limit. The limit and the assertions are the same |
| The scan of every port, from [the table's mends](changed-tests-table.md) | The old limit of 4 bytes a packet | The product misses it. It is a strict expected failure, beside a case that holds today's 6.5 |
| The model in `records/world.py` | A table that lags, since it gains one after each round | Without a table it compacted nothing. A test of its own holds that a run waits for the table |
| `test_captures_expire_during_a_long_move` | That the move begins within 60 simulated seconds | That wait only sets the scene. The 120 s for the expiry are the same |

### As strict, or stricter

| Test | Verdict |
| --- | --- |
| The judge's `is_outlived` | As strict: the new words are those of the one error that the old word matched. As before, it goes by the words alone, which a lost blob has too |
| The seeded draws of `tests/faults` | As strict. The distributions are the same, and every run now draws what its seed says |
| `faults/readers.py` also ignores the warning of packets that may count twice | As strict. No warning fails a run, and the judge compares the cells |
| `faults/fleet.py` | Stricter. It gained a revocation and a deletion within bundles, and reads for the judge. The last deletion still has to succeed, and must now leave no receipt |
| `console_minutes` | A new check, of each tap's packets in each minute. It compares no bytes, and would miss a row that came twice |
| `test_few_copies.py` | As strict: it reads what a real `Commits` has staged, with the same bound. The test of a credit is new |
| The 36 files of `test_shapes.py` | Stricter. The 18 no longer made the four levels that it demands, and every cell is still compared |
| The other mends of the table's tests | Each keeps its old case, or its old number of trials, beside the new. The restore's test lets a manifest gain a table in one case, and demands equality in the other |
| The tests of aging | As strict. They sign off the later days, as the rule now asks, and the same days must go. The clock's test gains stray days and a jumped date |
| Hunt's tests | Stricter, since most expected failures must now pass. Two expect another exact answer: a slow sweep's 68 peers include its 20 old ones, and a crowd of 150 is a flood beside its transfers |
| `ops/test_local.py`, `ops/test_many_disks.py`, `placement/site.py`, and those that follow a moved or deleted name | No assertion changed |

### What the reading of the source found

- **A loss.** A run of `archive` took its new entry away after any failure to confirm it, a timeout too. A second run could meanwhile have let the day expire into that entry. Now only a finding takes it away. It still could if a third run, of another site, is deleting that day just then.
- **A refusal.** A drill by service, opens or accepts failed if a late file replaced its version before the table came. So did any drill or `--tap` on a day with expired captures. They now read the later version.

## Ten eased checks, read again

A reader who had changed none of them read today's tests. Only the new test was tried with a planted fault. No fault run was changed.

| Check | Verdict |
| --- | --- |
| The model of the counting rule | Strict again. It searches the rest of a file that begins with a counted one, so [K1020](bugs/K1020.md) can't pass |
| `judge_copies` | Still weaker. A part that counts after its source passes if the source has expired, and no listing showed it kept beside the part. The history has no time of the expiry to go by |
| `faults/lifetimes.py`, `faults/wire.py` | `wire.py` is sound: a copy that `send` turns away is a failure, and never an acknowledgement. Still weaker: the deliberate slices and merges go by the library, so only tests without faults demand that `send` leaves them out |
| `faults/panels.py`, `silent_links`, `but_gaps` | Those still ignore caveats. `test_a_comparison_has_just_the_caveats_of_its_two_sides` now compares the console's exactly, without faults, and fails if one side's are dropped. `test_caveats.py` compares a folder's gaps exactly |
| Repeats after 429 or 503, and waits for `health` | Still weaker. A needless refusal or a wrong first answer passes, unless it names a node's limit. The old checks failed on right answers after a stall |
| `stalled_s`, and 500 s for 399 publications | As strict in a run without a stall of a second. Of its six uses, four drop their check after one, and two allow a term for each stalled second. The 500 s stand, and are no promised time |
| Ten minutes for a command | That was a tester's own recorded check. `faults/wire.py` has allowed 180 s since it was written |
| Quick tests' files in memory | Still so. Slow tests, and a plain `make test`, use a real disk |
| Unmounted disks, and systemd | Partly restored. Some tests and fault runs now make real mounts where they may, and the others move folders. `systemd-analyze` reads the units, but no systemd has run them |
| J309's test | Still narrower. A false claim by a key that has never followed the catalog is a strict expected failure, and without enrolled keys one still halts a cluster |

## The later fixes of 0.11.0

Each change had a second reader, who read the diff and planted no faults.

| Change | Verdict |
| --- | --- |
| `test_many_files.py` counts listings of the captures' folder by either call ([F26](bugs/F26.md)) | As strict |
| `test_stalls.py` counts only the links' leaves as fetched ([F27](bugs/F27.md)) | Fair, since the table's are never pushed |
| In `test_reopening.py` and `test_declared_writers.py`, a silent writer's file now stays | The old tests asserted the guesses of [J303](bugs/J303.md) and [N1302](bugs/N1302.md) |
| A flood's sources leave out two visitors, `--known` reads UTF-16, and both early versions have their caveat | The old tests asserted the bugs. Each answer is still exact |
| `test_retractions.py` has a judge that follows both histories, where it had none | Stricter |
| The tests of a swap of slots share a set-up, and [C180](bugs/C180.md)'s passes | As strict. One now checks the fallback, with the fix patched off |
| [H703](bugs/H703.md)'s script has given way to a test of etcd's members | It covers more restarts, but **nothing now checks that a whole cluster answers within 20 s** |
| [J1303](bugs/J1303.md)'s new test of five real members is an expected failure that isn't strict, beside one on a mock | Its assertions are unchanged, but **a timeout there can't fail CI** |
| `test_whole_files.py` sent a file again after any refused append, the model's `search` ignored deleted captures, `test_odd_appends.py` had no closed file's last append, and [C1201](bugs/C1201.md)'s first case had gone | Each was weaker. The first now demands that the parent was compacted, and the others have their checks and cases back |
