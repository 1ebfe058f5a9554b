# A full spool never ends the recording

Three things kept a tap deaf after its disk had been full: tcpdump ignores failed writes ([V1008](bugs/V1008.md)), the watcher kept the latest file ([U1001](bugs/U1001.md)), and a removal needed room ([T1007](bugs/T1007.md)).

## Knowing that tcpdump has stopped writing

Only the last option was built. The others lost by reasoning.

| Option | Verdict |
| --- | --- |
| Poll the free room | It misses a disk that is full for less than a poll, a quota, and any other failed write |
| Have tcpdump write to a pipe, and write the files ourselves | Exact, but each record must be framed once more to rotate, and every byte is copied |
| Read the open file for a torn record | It reads all packets again, and a failure between two records leaves no trace |
| Ask tcpdump for its count with SIGUSR1, four times a second | **Chosen.** Packets that it has taken while no file has grown are proof of any failed write |

That proof needs a later packet, so the recorder also stops tcpdump as soon as the disk shows no block and refuses a trial file. The trial is made as the recorder's user, since root has reserved blocks. A count of zero alone stops nothing, as some file systems give it falsely.

The recorder used to become tcpdump. It could have stayed so, with a child that ends it, but then recording would resume only under a supervisor. As the parent it must take tcpdump along when it is killed. Linux clears a parent's death signal when the user changes, so tcpdump's standard input is a pipe that is set to send SIGKILL when it closes.

With a look for room four times a second, 45 of 500 packets that began in the moment of its return were missed, which is 0.36 s. It now looks twenty times a second.

## Which file gives way

The first rule let the largest closed, acknowledged file of a full disk go at once. A tester showed that this takes the live file of a writer behind a file server, when something else fills the disk for six seconds ([W1103](bugs/W1103.md)). So it needs a sign that the writer has moved on: a later empty file, which tcpdump makes at its next rotation and the recorder makes at once. A writer that leaves none must not stop the tap for good, so its file goes once the disk has been full for five minutes if it is torn, and for a day otherwise.

## What is left

A pause may be too short for a gap, so the recorder states it in a file of its own ([W1102](bugs/W1102.md)).

With libpcap 1.10.1, by its source, tcpdump goes on writing after a torn record if room returns before the next look. That file would be refused, and hold its day. This was not run.
