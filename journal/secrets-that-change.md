# Secrets that change under a running node

## The problem

Following the manual revived a revoked token: the operator edited each node's `tokens`, and the next `init`, run
to renew a certificate, wrote that file again from the three first tokens. Every change needed a rolling restart.
Nothing in the log or the status said that a certificate was ending. And the `read` token, which the manual gave
to dashboards and Prometheus, could export every sensor's track.

## Where the list of tokens lives

| option | why not |
| --- | --- |
| in the ledger, changed by an admin request | One command would reach every node. But a node needs tokens before it has a ledger, and none could be revoked without a majority |
| one master list, which `init` copies to the nodes | It is the old fault again for anyone who edits a node's list by hand |
| a node remembers what it has seen revoked | A half-copied file, or a slip, would revoke a token for ever |
| only hashes in the nodes' lists | Deleting a token's line by searching for the token would then do nothing, silently. The key beside the list already lets its holder act as a peer |
| **each node's list in the operator's folder, and nothing else** | chosen |

`init` never rewrites a list. A new node gets the others' list, and is refused if they differ. `token add` and
`token revoke` edit all of them. What remains is that the operator must copy the files: a node that is forgotten keeps
a revoked token, and nothing says so, since lists may differ on purpose.

## Reloading

A node reads its four files every 400 ms. That is plainer than file events, and follows swapped links too. A change counts
once it has been seen twice, because the first half of a list is a valid list, and would end the watches of the second half.

New certificates are tried by a handshake of the node with itself, in memory. That one check finds a key of another
certificate, another authority, and wrong dates or purposes, exactly as a peer would.

A renewal leaves connections open. A changed `ca.pem` closes all those between nodes, or the holder of a stolen key
would stay connected.

## Under load

Three nodes of 1 GiB on one busy machine took 80,000 readings and 400 queries a second over TLS, with their names
removed from the hosts file. In 30 seconds they were given five renewals, ten changes of tokens and four changes of
`ca.pem`. No query was missed, and all 1,548 checked answers were exact. The slowest write took 717 ms, against a p99 of 27.
Twenty changes of `ca.pem` in 35 seconds, at 1,500 queries a second, missed none either.
