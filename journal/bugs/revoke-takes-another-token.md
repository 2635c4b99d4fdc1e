# `token revoke x.token` revoked `x`

**Found by** independent reading of the code.

**How it showed.** With tokens named `read` and `read.token`, the wrong one went.

**Cause.** The ending was always taken off.

**Fix.** A token of exactly that name comes first.

**Test.** `SecretsFolderTest.aTokenThatIsNamedLikeAnothersFileIsTheOneRevoked`, seen to fail without the fix.
