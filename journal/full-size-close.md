# The close at full size

## The questions

One machine can't hold 2,000 nodes or a day's 60 billion packets, and its nodes share cores, a disk and a free network. So these need separate machines:

1. **On 2,000 nodes with 40 taps, where does a close's time go,** straight after a backlog, at rest, under faults and beside readers? What do idle workers wait for? At four nodes to a core that needs 109 machines.
2. **Does a full day of 60 billion packets still close with every cell right,** now that the guard and the disks' checks have been rewritten, and where does its time go? Its files need about 450 disks.
3. **After the changes that those two suggest, is the worst of ten closes within twice the floor?**
