# N1304: An open file that began with a stray passed for a second writer

Status: fixed, before any release.

- **Found by** an independent tester of the fix to [J303](J303.md).
- **How it showed:** With two declared writers, the silent one's file was removed when the other's open file began with a packet that was hours early.
- **Cause:** An open file was taken to cover the time from its first packet, and so its own writer's earlier files.
- **Fix:** Only acknowledged times count, which leave strays out. An idle open file that has none counts as an empty one does ([H1308](H1308.md)).
- **Left:** A wrong time that is too near to be called a stray shows a second writer, as it does to readers, who are told of an overlap. This was reasoned.
- **Test:** `test_an_open_file_shows_a_writer_only_for_its_real_times` in `tests/client/test_declared_writers.py`.
