# R35: `hunt` reported only some of many carpets, with no note

An independent tester of the clients and connectors found it. Of 140 like carpets, 128 were floods.

Only the 64 largest prefixes of each length were tried, by a limit of their own that had no note.

They have the same limit and note as other findings. A day on which the whole network rises costs up to three times as many tries.

`tests/analysis/test_hunt.py::test_every_carpet_is_a_flood_or_a_note_says_that_there_were_more` shows it.
