# Large reads by token

## The problem

The manual promises that no client can keep the others out. Small queries, connections and bodies were shared by token, but [large queries were not](bugs/large-queries-know-no-tokens.md). Four things could each refuse a modest customer: the count of large reads in hand, the line for tallies, the pool's queue and the gateway's memory.

## The options

| for | option | outcome |
| --- | --- | --- |
| the counts | one line, and refuse the token with most reads | A count says nothing of cost: one token's pieces take 1 ms, and another's circles 200. One mean for both misjudges each |
| | **a line for each token, on its share of the cores** | Chosen. It is the gate's rule. With one token it is exactly the old one, so no figure of a cluster without tokens moves |
| the pool | `Rota`, the gate's round robin by time | It needs the gate's lock and loops |
| | **`FairWork`, which bodies use** | Chosen. It goes by turns and not by time. A turn is 2 ms or one share, so a token with dear shares still gets more, but another waits for one of them at most |
| the memory | each token leaves a seventh of what it holds, as for bodies | A lone token loses an eighth of the room, and a larger query of the modest token never fits |
| | **`FairShares`, which connections use: the token with most makes room** | Chosen. A lone token is refused as before. The limit of 4,096 reads became a least size, so it is fair too |

**The first form evicted any read of the token with most.** An independent test showed that one modest client then ended another's largest legal grid in 62 tries of 62, where 0.6.0 answered 28 of 30. A token now keeps one read, and loses its newest first. That grid is answered in 31 of 32, and while it runs the other's 128 by 128 cells are refused, as on 0.6.0. `SharedGatewayTest.butNoTokenLosesItsOnlyQuery` has it.

Only the chosen ones were built. `FairShares` and `FairWork` moved from `http` to `admission`, and take any `Sharer`.

## Figures

One node of 1g on three busy cores, with 60 clients of one token and one of another. Single runs.

| the flood | the modest token's queries, on 0.6.0 | now |
| --- | --- | --- |
| grids | 28% refused | none, with a median of 7 ms |
| 100 circles at a time | all refused | none, with a median of 28 ms |

## What is left

`RegionRoom` was first left alone, on the guess that a token's line would bound it. An independent test had 48 to 71% of a modest token's polygons refused beside another's of 100,000 corners, on four nodes. A token's reads now leave a quarter to others' first ones, which costs a lone token that quarter (`RegionRoomTest`).

Exports share the pool, and their messages name no token. `TallyMemory` knows none either. That test got no tally or export refused beside floods.
