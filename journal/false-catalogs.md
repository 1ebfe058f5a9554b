# What a catalog that may be false is allowed to do

## Founding

An emptied catalog and a new one are the same bytes, so somebody has to say which it is ([J6](bugs/J6.md)). These options were weighed, and only the last was built.

| Option | Against |
| --- | --- |
| A longer timer | Workers may come hours later |
| A flag in `cluster.toml` | The file is copied again to a machine that gets a new disk |
| The first command with `site/client.toml` founds it | If another copy was used at first, the founding would come with the first look at a lost catalog |
| **`cluster found`, which uses up a file that `cluster init` wrote** | One more step. A copy of the folder from before it can found again |

It uses the cluster's secret, so a revoked first admin token can't found an emptied catalog.

## Until it is trusted

A heartbeat says whether its catalog is proven and not known to be old. Until then nodes serve only the status and the restore, deny no token, and leave their labels alone.
Otherwise an emptied disk that had followed a halted catalog would pass for a witness after a second loss. Such a catalog's lineage also forgets no term, or 64 changes of coordinator would silence the nodes.

## Joining two histories

Commit numbers mean the same in two histories only up to where they parted, which their lineages give. Histories with no term and no group in common were founded apart.

| Question | Rule | What it replaces |
| --- | --- | --- |
| Which stands? | The one that most objecting nodes saw. Between two foundings, the operator's choice | The highest commit number, which an idle false catalog soon has |
| Whose day? | The first history's, unless another has deleted what both had, or alone has let captures go since ([O57](bugs/O57.md)) | The higher version number |
| Which receipts are offered again? | All that the other took after they parted | Those with numbers above the tombstone |
| Which tokens? | The first's, less any tombstone, and the other's new ones if the first revoked nothing since | The first's alone. A plain union would revive those revoked before there were tombstones |
| A sign-off against a withdrawal? | The withdrawal | The first history's |

If both have forgotten every term that they shared, the numbers are compared as before. A side history's files of a day that was deleted may then be taken for older than the deletion.
