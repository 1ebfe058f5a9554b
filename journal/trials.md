# A file that lacks room is tried before any is made

Room was made on a sender's description of its file. A census can't show what only a reading finds ([C304](bugs/C304.md)), and nothing showed that the file existed ([C404](bugs/C404.md)).

The rule is now that **room is made only for a file that a node has read, and that the days would take.** The node runs the upload's own `admit` over the bytes as they stream past (`node/trials.py`), and the coordinator judges each offer without recording it. The sender gets the last offer sealed, and the coordinator judges that again at each request, since other files may have come.

The node may have no room to hold the file, and `admit` reads it an unknown number of times. So a request has the file several times over, and each reading takes the next round. A sender begins with one round, and sends three times as many only if the file would otherwise get room.

| Option | Why not |
| --- | --- |
| No room for any file that needs a reading | A tap with several threads, or a restarted writer, would wait until other files had filled the disks |
| Keep a waiting trial on the node, and feed it one request for each reading | A node's connections are dealt to its processes in turn, so the next request would meet another one |
| Have the sender do its own readings | Deletions would still rest on its word, and taps would need the counting code |
| Keep a print of every packet from the first reading | At 32 bytes a packet, that is larger than a compressed capture |
| A quota for each tap | It is a feature, and would not help an honest tap's merge |

A sender can still pass a trial, wait for its room and then never send the file. Until the captures have gone it can't be told from one that will, so no rule can prevent that. It gains nothing that it couldn't do by sending the file.
