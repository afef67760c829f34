# The certificate expiry metric ignored the issuer

**Found by** an independent, model-run test, as a suspicion, and reproduced by the test below.

**Cause.** The metric was the expiry of the node's own certificate. The built-in CA issues none that outlives it, but another CA may. Handshakes then fail
once that intermediate or root certificate expires, without an earlier alert.

**Fix.** The metric is the earliest expiry of that certificate and of all authorities in `ca.crt`, each with its latest renewal, which has the same subject and key. A first fix used the verified chain, and so omitted the issuers of client certificates.

**Test.** `security.TestExpiryIsLimitedByTheIssuer`.
