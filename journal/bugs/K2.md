# K2: tests were eased where they had shown a fault

Status: the tests show the faults again. Two of the three faults are open.

- **Found by** a review of the project's own records.
- **Two tests were moved past the moment of [J313](J313.md)** (0801c987). They keep their wait. `test_a_majority_restarts_though_its_new_member_had_yet_to_record_that_it_served` now meets that moment in every run, and is expected to fail.
- **The test of leases was halved, and lost its repeats.** `test_more_senders_than_the_coordinator_can_answer_in_time_all_get_their_leases` is back unchanged, and [J311](J311.md) is fixed.
- **The test of [C162](C162.md) asserted the wait.** `test_room_is_made_though_the_only_published_matrix_has_no_room_for_its_copies` is back as it was, and is expected to fail.
