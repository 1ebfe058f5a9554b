# A stored capture is read by the rule that it was taken under

Rule 3 reads some spoiled files otherwise than rule 2, and refuses others. But a receipt names each piece's packets and identity, and rounds, `rebuild`, `verify --deep`, `drill` and comparisons all read the piece again and demand the same.

So every reader of a stored piece passes its census's rule to `first_carry`, and the carry takes it from piece to piece. Under rule 2 or before (`TRUSTING_RULE`), no record waits, no end is questioned, and no limit on expansion applies. Carries that 0.5.0 stored still serve.
Only the keys are today's, so `rebuild` mends MPLS and cooked captures. `drill` therefore doesn't compare a selection with a matrix of an older rule.

A file that is sent again is read by rule 3. It has the same identity, or is a beginning of the stored one, or adds a last packet that rule 2 had dropped, or is refused. None of those counts a packet again.

| Way | Why not |
| --- | --- |
| Read stored captures by rule 3 | Pieces end at other packets, so every one would look lost |
| Change the identity to ignore what `editcap` rewrites | Stored and expired captures would count again |
| Rebuild every kept day unasked | It makes a new version of each, at a day's cost, and changes the keys of few taps |

The false packets that rule 2 took from a spoiled file stay, since nothing is ever subtracted. Deleting the day and sending it again removes them.
The digests of format 1 are also taken by the trusting reader. The migration counts a kept capture by rule 3, and keeps one that is refused with its old leaves.

`tests/releases/test_spoiled.py` checks this on stores that ded6683 and a2e73b1 wrote. Once, 4,247 spoiled files that a2e73b1 accepts were also read both ways, whole and in pieces, with its carries and with new ones. Every piece had the same packets, identity and hours.
