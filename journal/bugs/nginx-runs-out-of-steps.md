# The shipped nginx gave 500 when many nodes were down

**Found by** a reading of `deploy/nginx.conf`, and then a test with a real nginx.

**How it showed.** A change got 500 once it had met ten nodes that were down, or six and then as many in the last resort. Clients do not send again after a 500.

**Cause.** A change goes from node to node by internal redirects, of which nginx allows ten. Only those of the last resort were counted.

**Fix.** Both locations count in one variable, and the tenth step gives 503. The nodes that failed are then passed over, so the next attempt gets through.

**Tests.** `ProxyTest.theExampleNeverRunsOutOfStepsAmongManyNodesThatAreDown` with twelve down, and `norWhenAllAreDown`, both of which got 500 before.
