# `lacuna check run` kept its first CA

**Found by** a tester of the operator's tools at 3c7cd51. The second release has it too.

**Showed as.** After a change of the CA, 692 requests failed with "unknown authority", and `verify` reported violations of a sound cluster.

**Cause.** The check sends most requests without a client, and only a client asked for the renewed CA. The same went for a token from a file.

**Fix.** Those requests ask for both (`drive/credentials.go`).

**Test.** `TestRequestsTakeUpRenewedCredentials` fails with the first CA, and with the first token.
