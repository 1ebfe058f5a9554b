# J42: three fault checks became weaker with the design

- **Found by** a review of the project's own records.
- **The credit after an overridden restore** ignored every acknowledgement. That was more than it needed, and it now ignores only those from before the restore, whose receipts may be lost. `Judge.credits` is the check, in the `emptied` scenario.
- **What remains once every day is deleted** was fair. The markers are gone, and the journal is what a restore needs in their place. Its limit is the product's own threshold for a checkpoint, it must be fully redundant, and any other blob or draft fails the run.
- **A capture that expires in one day before its other day is published** was fair. Its bytes stay while any day keeps them, which `Disks.needed` checks on the disks, and `Judge.captures` checks that each day keeps it until it has published it.
- **Cost:** None.
