# C161: the repairs of old matrices took the room that making room needs

- **Found by** a developer who tried what [C131](C131.md) had left.
- **How it showed:** In the simulation, a node of a full cluster was drained and switched off. Twelve days had only their matrices, and one had its captures too. Uploads were refused for good, and `health` didn't say why no capture went.
- **Cause:** Every matrix's repair could use the quarter of the reserve that C131 set aside. Matrices are kept for good, so most belong to days with no captures to give up.
- **Fix:** That quarter is for one matrix at a time, which is that of the oldest day whose published captures wait for it (`Redundancy.next_matrix`). `health` names that day while no other's captures can go.
- **Cost:** On full disks, other matrices wait for their copies until captures have gone, or an operator makes room. [C162](C162.md) is left.
- **Test:** `test_the_repairs_of_old_matrices_leave_room_for_the_one_whose_captures_go_next`, in `tests/placement/test_room_for_repairs.py`.
