# Which life of a day an archive's readers get

This is the design of 0.10.0. Its verdicts and its rule for readers stand, but [`delete` now says why a day goes](delete-says-why.md), and nothing is inferred from a `publish` or a sign-off.

## The problem

Up to 0.9.0, readers got the life with the most packets, and a caveat that named the others. That kept one late file from hiding a whole day. But an operator who deleted a day and sent it again without a wrong file had made a smaller life on purpose. A trial of the manual showed it: once that day expired, its only record answered 25,000 packets for 20,000, and said only that it "may be incomplete".

Three histories leave the same two lives in an archive, the second with a subset of the first one's files:

1. The day was deleted, and sent again without a wrong file. The second is right.
2. The day was lost, deleted for that reason, and partly sent again. The first is right.
3. The day was deleted to make room, as `health` advises, and a late file came. The first is right.

So no rule on sizes, dates or files can tell them apart. Only the cluster knows, and only at the time.

## Options

They were weighed by reasoning, and against the histories in `tests/site/`. Only the last was built.

| Option | Where it fails |
| --- | --- |
| The largest (last in ee06403b) | 1, and any later command that takes a file out of a day |
| The newest | 2 and 3, a new cluster's late file, and a site that went back to old disks |
| The first, until somebody says otherwise | 1 in archives of earlier releases. And a small early life would hide a nearly whole one |
| A deletion ends every earlier life of its cluster | A life's name is used again after a site has gone back, so it also ends files that the operator no longer saw. It misses the life in another cluster that the day had been taken from |
| The replacement's entry names what it replaces | A second archive that misses the replacement goes on serving the deleted day. And old archives still need some other way to say it |
| A deletion names the manifests that the cluster still keeps | Versions are kept for an hour, so a nightly archive often has an older one |
| **A deletion names the manifests that archives were told of. A run turns that into verdicts. Without a word or a proof, readers are refused** | Chosen |

## The rule

- The catalog notes the digest of each manifest that it tells a run of, or takes back (`control/state/archive_records.py`). No two matrices share one, in any history or archive.
- `delete` of a day that has lost nothing *discards* those. With `--give-up`, or after a loss, it discards none. That settles 1 and 2.
- They count as *replaced* once the new day is published by `publish`, or signed off by every listed tap, of which there must be one. A day that merely fell due replaces nothing, which settles 3. At first a rebuild counted too, and so did any sign-off where no tap was listed: 10 late packets then replaced 600, with no caveat.
- Once a run has been told of the replacement, that stays so even if the replacement is deleted or given up. Otherwise a second archive went on serving the deleted day.
- Taking the day back undoes the deletion, unless the address names a life. Otherwise a day that was deleted for room and came back from a stale archive would push the home's later version aside. The first design had that fault. Nor does naming a life reject its own later versions.
- Before it copies anything of the day, a run writes a *verdict* on each life that ends with a replaced manifest. So a run that is cut short leaves a refusal, and never the deleted day.
- `archive --choose` writes verdicts too. It needs no cluster, and is what every refusal names.
- Of several lives that stand, readers get one only if it has every file of the others, and no deletion of it can lie in their past. At first that looked only at a life's own number. Then a new cluster that took a replacement back, as life 0, let the deleted day win again, so its origin counts too. So does the other life's: a deleted day that came back from a stale archive had the highest number, and won.

`retract` needs none of this, since its manifest [says what it lacks](retractions.md#archives).

## Costs, and what is left

- Where lives really differ, readers were answered with a caveat and are now refused until somebody chooses. `days` lists such a day with version 0, a caveat and no number of packets. At first it said 0 packets, which a script would have added up.
- It is a premise that an archive knows only what a run has told it: until the first run after the replacement, and for good if the site is lost before that, no program that reads it can know that the day was deleted. A deletion with no replacement never reaches it: to delete old days for room must stay safe. `archive --withdraw` is the word for that.
- An operator who deletes a day for room, and then runs `publish` on a late file of it, has replaced it. The run says so, and `--choose` undoes it.
- A loss that no audit has found yet counts as none. One that had just been mended used to count still, which left readers refused, so a deletion now waits for the audit.
- The catalog has one more key for each archived day, of 16 bytes a version, and at most 64 versions.

## Earlier releases

Release 0.9.0 reads no verdicts, and gave the deleted life. An archive has no version number, and the only one that its reader checks is a manifest's. So each verdict follows a *fence*: an entry that it takes for the largest life, whose manifest has format 7.

| Option | Where it fails |
| --- | --- |
| A newer format for every manifest | It shuts old readers out of all new days, and not out of the deleted life, whose manifest is written already |
| A fence in the deleted life, with its total | `days` goes on showing the deleted total, which looks right |
| An entry that can't be decoded | It stops `days` for the whole archive, by no check and with no advice |
| **A fence in a life of its own, with a total that no day has** | Chosen. 0.9.0's `days` reads only names, so it shows that total, beside the request to upgrade |

## Changed tests

None of these changed a limit, a workload or a seed.

| Test | Change |
| --- | --- |
| `test_a_small_late_day_hides_no_whole_one`, `test_a_site_that_went_back_to_old_disks_hides_nothing_that_it_had_archived`, `test_a_file_hides_no_other_that_begins_with_the_same_packet` | They expected the largest life and a caveat. They now demand a refusal that names each life. The first two still check every cell of both |
| `test_a_withdrawal_that_followed_a_take_back_outlasts_going_back_to_before_the_expiry` | It demands that refusal, and the withdrawal in both lives, where it looked at one |
| `test_a_life_that_was_deleted_does_not_hide_the_one_that_was_taken_back_instead` | It accepted the deleted life with the right one in a caveat. It now demands the right one |
| `test_nor_does_an_expired_day_come_back_as_such_a_matrix[0.8.0]` | It was O705's expected failure, and passes |
| `test_a_day_stays_the_same_day_through_any_order_of_its_life` | It accepted the right files in any life. Now a plain reader must get them, and may be refused only after a roll-back or an undone deletion. It has three more steps, so each seed draws another history: a correction, a word on a tap, and the removal of old ids. It verifies every life at the end, where it verified one. Its seed 10 found that a site which went back to before a deletion served the deleted day while its runs said nothing. They now say so, and the model accepts that only after a deletion and a roll-back |
| `test_a_late_file_replaces_such_a_day_only_on_somebodys_word` | Changed later: its late tap is now listed. The unlisted case is a test of its own, which demands a refusal |

### Second reading

This covers all rows but the last. Each is as strict as before, but for the model of a day's life: where a run said that the cluster's version was set aside, it checked no cell. It now demands that some life has the cluster's files.

Of commit 79ab5a0e's new tests, 46 cases ran against its parent's source, with empty stand-ins for the names that they import, and 38 failed. The 8 that passed guard what held already: 3 in which one life has every file, and 5 settings that don't move a bucket. Several in `test_aging_archives.py` and `test_objects.py` failed only for want of a new name or option, which proves little. The 12 cases of `test_the_place_names_the_server_that_gets_the_requests` were not run there, since the parent might not have kept to their loopback servers.
