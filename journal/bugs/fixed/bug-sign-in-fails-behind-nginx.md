# Signing in failed behind nginx

State: fixed

**Found by** an independent test of signing in.

**How it showed.** The provider was given the gateway's own address. With `--oidc-redirect-url`, engineers in 50 to 70 groups got 502.

**Cause.** `X-Forwarded-Host` was ignored. And a sign-in's size allowed for a browser's 4 KiB a cookie, not for nginx's 4 KiB for all headers, nor for a terminal's code being a third longer.

**Fix.** The header is honoured, from any client: it is worth no more than `Host`, and the provider checks the address. Groups without a role are dropped once what is really sent passes 3,400 bytes.

**Cost.** Groups without a role are dropped sooner. Over about 40 UUIDs that all have roles still need a larger `proxy_buffer_size` for a terminal.

**Test.** `TestASignInFitsBehindAProxy`.
