# Retries and hedging in the client

## The problem

A paused node accepts connections and never answers, so failover on errors is not enough. It should
cost a query under 200 ms.

## Options

| design | a paused node costs | when every node is slow |
| --- | --- | --- |
| time out, then fail over | the time-out, which must exceed the nodes' own 5 s | no extra load |
| ask all nodes at once | nothing | always three times the load |
| hedge after a fixed 50 ms, or 1 s for a write (89169a2) | 50 ms | up to three times the load |
| **hedge after three times the recent mean, within bounds** | 50 to 150 ms; 59 ms at worst in 3,834 queries | no copies of writes until they take 6 s |

The first two were ruled out by arithmetic. With the fixed delay, an import of 20 million readings on
an overloaded machine crawled at 60,000 rows a second and took 65 s. Eight requests were in flight, so
each took over a second and was sent again. With the delay following the latency it took 19 s, but
the nodes' code and the machine's load had changed too, so that is not a clean comparison.

## One budget

The client undid the nodes' own limit on retries: in overload it sent each query three times, and each 429 to every node.
Those attempts now come from one budget. A write was hedged from 1 s, which is just how long an overloaded cluster
queues it on purpose. It is now hedged only if its node does not answer `/healthz` either, so a paused node still costs 1 s.
Both come from reading the code, and are tested against stub nodes; their gain under a real overload was not measured.

## Calls that are not hedged

A dataset is a set, so a write may arrive any number of times. A delete or a change of retention may
not: a copy held by a paused node could land after a later change. Those calls move on only when the
connection was never made.

## Commands send CSV

`import` and `restore` parse locally and send canonical CSV. Passing a file's bytes through would
save a parse, but it would have to cut at row boundaries inside quotes, repeat headers and renumber
errors. A binary write format would be a second way in for the nodes to validate. Reading alone runs
at 2 million rows a second for each file, twice what the test cluster took.
