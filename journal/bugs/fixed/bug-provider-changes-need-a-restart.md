# Gateways went by a sign-in provider's old addresses until they restarted

State: fixed

**Found by** an independent test of signing in.

**How it showed.** After the provider changed its endpoints or scopes, sign-ins still used the old ones.

**Cause.** Its discovery document was read once.

**Fix.** It is read again after a minute. If that fails, the old one serves.

**Test.** `TestAProvidersNewAddressIsFound` in `auth/signin`.
