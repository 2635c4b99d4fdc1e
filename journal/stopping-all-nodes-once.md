# Stopping all nodes once

## The problem

0.5.1 could run beside 0.5.0. That took 18 features, gated in 29 places, a stand-in command for older leaders, and a warning for leaders that knew of no higher level.
Several known losses had "or a node still runs 0.5.0" among their causes. The new rules for trials and [deletions](a-deletion-yields-to-writes.md) are safe only if every node has them.

## Options

| option | verdict |
| --- | --- |
| Gate the new rules too | Each loss stays open until the level rises, and every new message needs a twin |
| Upgrade by stopping all nodes, and refuse older peers | Chosen. It costs one outage of a restart's length. The level stays, for later releases |

## What keeps 0.5.1 out

| where | how | what lost |
| --- | --- | --- |
| a peer | the preamble has version 5. Both sides log why they refuse | |
| a folder | the ledger, the notes and `identity` have stored version 5, which 0.5.1 reads before it acts | The feature level alone rises only once every node is up, and a node outside the ledger does not store it. A mark in `lock` at the first start would also bar a node that was upgraded by mistake, found no peers and changed nothing |
| an older cluster | replies have `Gridfold-Protocol`, and a command checks it in its first survey | My first plan put it on `/readyz` alone. But a refusal there, such as a 429, does not pass through that endpoint, and would have passed for an older node |
| an older command | `OlderCommands` refuses an older `User-Agent` on the paths and types that only commands use | Refusing the agent everywhere: the commands of 0.5.1 send the very bytes of its Java client, which must go on working |

The first form missed `import` and `ingest` before 0.5.1, whose writes have no type of their own, so [an old bug came back](bugs/older-ingest-drops-tags.md). Those are refused only where they would drop a tag, and `backup` before 0.4.0 not at all, since it cannot be told from any other download.

So `status`, `query`, `export`, `drain`, `delete` and `retention` of 0.5.1 still run. The nodes hold their deletions to the new rule, but they do not void one that is in doubt.
