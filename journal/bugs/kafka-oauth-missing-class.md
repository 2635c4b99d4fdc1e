# The Kafka ingest could not sign in with OAuth

**Found by** an independent test of the Kafka ingest.

**How it showed.** With `sasl.mechanism=OAUTHBEARER` it exited at once with a `NoClassDefFoundError`.

**Cause.** Kafka's client reads tokens with Jackson 2, and its login through a provider also loads jose4j. It declares neither. The tests had both, through the broker.

**Fix.** The release has both, and nodes leave them off their class path. Jackson alone passed the first script, and a login at a mock provider then failed on jose4j.

**Cost.** The release grows by 2.5 MB.

**Tests.** `KafkaTlsIT.readsWithAnOauthToken` and `showsTheBrokerATokenFromAProvider`.
