# Behind nginx, a large write waited a minute for a paused node

**Cause.** `proxy_read_timeout` starts once the request has been sent. A body of over about 4 MB does not fit in the sockets' buffers, and so falls under `proxy_send_timeout`,
whose default is 60 s. A body of 6.1 MB got its 503 after 60.1 s, and with `proxy_send_timeout 8s` after 8.0 s.

The same check found that nginx refused a header line of 9 kB, which a node takes. `large_client_header_buffers` now leaves that limit to the node.

**Tests.** `ProxyTest.theExampleGivesUpSendingALargeWriteToANodeThatReadsNothing` and `theExamplePassesOnAsLongAHeaderAsANodeTakes`. Both fail with the earlier file.
