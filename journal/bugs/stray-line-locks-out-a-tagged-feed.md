# A stray line locked a running feed out of a dataset with tags

**Found by** an independent test of the clients.

**How it showed.** `speed` was declared, and then fed with `cars value=`. One `wind speed=3` was taken, and every later write of the feed got 400. 0.5.0 averaged both.

**Cause.** [A guessed quantity](stray-line-locks-out-the-feed.md) yielded to the dataset's name for ever.

**Fix.** The second write of a guessed quantity settles it.

**Cost.** One more entry in the ledger. A stray measurement that comes twice before the feed's first write keeps the dataset, as it would if it had made it. That dataset then holds nothing else.

**Test.** `QuantityClaimsTest.norDoesOneThatIsNamedLikeItLockOutAFeed`, seen to fail without the fix. The script holds.
