# One cluster, and one process to a name

## The problem

An outside check replaced a machine that had run all three founders. The replacements took their empty
folders for a first start, founded a second cluster, and acknowledged 767 writes that the real one never
got. A copied folder dialled the addresses in its snapshot, and a `DELETE` on the copy removed the live
dataset. A clone displaced the running node with no warning. Each time, the newest connection under a name
was taken to be that node.

## Founding

| option | verdict |
| --- | --- |
| Found when no peer knows of a cluster | Three lost disks look exactly like three new ones |
| Have the node stay dormant until `bootstrap` | Not enough. A real member that invites one replacement wakes it, it wakes the other two, and three blank members agree that there is no history |
| **A blank member counts only if it was told to found, or some member is not blank** | Chosen. One founder is told, in memory. The first that stores a log passes it on, so a crash leaves either nothing or a founding that ends by itself |

A folder of another cluster used to stop its node. It now waits and warns, since the real cluster may yet
reach it. Raft's messages carried no cluster id, so such a folder could also have had its log overwritten.

## Two processes

Waiting for the holder to fall silent keeps a running node in place, but proves nothing: it may only be cut
off. Three things had to be safe without it.

**Votes.** A starting member already asks all the others. If they shut out its predecessor when they answer,
that is as good as a crash.

| option | verdict, by argument |
| --- | --- |
| Each peer keeps whichever process asked last | Two that start together can win one peer each |
| The ledger's registration decides | Raft must work before anyone can register |
| A peer counts a process once the third member agrees | It repeats all the rules on who the electors are, and makes a restart need a link that it does not need today |
| **Numbered starts, stored and passed on** | Chosen. The number begins as the clock's time. One that is too low is raised, and the member asks everyone again |

**Rounds.** The first guess was that the asker need only check the map. But the old process and a seat that
has not yet heard of the new one are a majority. So a new seat counts only once both others know of it. The
price is that a seat which dies in those milliseconds holds up rounds until it is back.

**Syncs.** A registration closes the name's streams, so it is enough to check the process against the map.

`NamesakeTest` splits the cluster so that each twin has one peer. Of 60 seeds, these fail:

| left out | seeds |
| --- | --- |
| numbered starts | 22 |
| the new seat's wait | 9 |
| the check against the map | none, since the old process soon learns and stops. A staged test keeps the news from it |

## Addresses

Dialling only the given addresses is not enough for a trial of three copies. Once they have registered, they
remember their new addresses, and would call the fourth node at its live one. So their leader blanks all
others in the ledger. The simulation then found a second leak: a copy that had not yet read its snapshot took
a subscriber, later sent it entries, and so vouched for the old map. Only registered nodes now send entries.

## Machines

The boot id would be the simplest name for a machine. But it changes at each reboot, and during an upgrade
the nodes of one host would have two names. So the host name stays, and the leader gives nodes with one boot
id the first of theirs.
