# The upgrade's steps had no way past a loss or a full zone

**Found by** an independent test of the operator's tools.

**How it showed.** The changelog forbade `accept-loss` until every node is upgraded, and `--may-stop` says no until a loss is accepted. It also says no for every node beside two full disks, where the changelog forbade deleting readings.

**Cause.** Both answers are true: a stop may then cost service. The steps did not say that it costs no reading, if the node keeps its folder.

**Fix.** The changelog says how to finish without a yes. No code changed, since lost nodes already do not hold the feature level back.

**Trials.** Each ran once, on five real nodes of 0.5.0 of which one was upgraded, with no feed. `--may-stop` said no in both. The next node was stopped as soon as the last had logged that it joined.

| state | outcome |
| --- | --- |
| two machines lost, and the third copy of a tile deleted | The level rose 9 s after the first stop. One node stayed unready until `accept-loss`, so the steps cannot wait for `/readyz`. After a resend every node counted all 1,000 readings |
| both disks of one zone full | The level rose after 14 s. A write between each two restarts was stored, and every node was ready and counted all 1,050 readings |
