# Behind nginx, a broken export looked whole in HTTP/1.0

**Found by** an independent test of the clients.

**How it showed.** A node was killed, and both `curl --http1.0` and `gridfold export` behind a second nginx exited with 0.

**Cause.** nginx closes such a connection in the ordinary way, and the command trusted that.

**Fix.** The command checks the seal and the last line end of what it downloads (`WholeDownload`), whatever the proxy. That alone
made the script's case of the command hold. HTTP/1.0 has no other end for a body of unknown length, so the example for nginx
refuses such exports with 426.

**Cost.** A further nginx in front needs `proxy_http_version 1.1`. The Java client still trusts the framing.

**Tests.** `WholeDownloadTest.theCommandLeavesNoFile` and `ProxyTest.theExampleNeverPassesAPartOfAnExportOnAsWholeInHttp10`, seen
to fail without the fix.
