# E7: gNMI refuses a trusted certificate of X.509 version 1

**State:** open.

**Found by.** The testing of what the code assumes of other software, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Other. SHOWN.** `docs/switches.md:34` says that a switch whose own certificate is in `--gnmi-ca` is trusted. With version 1 it is never followed, and the log says `UnsupportedCertVersion`.
The repro makes one with `openssl x509 -req -signkey`. It is not established that any vendor ships such certificates.

- **Code:** `crates/gnmi/src/credentials.rs:110` and `:119` leave the handshake's signature to webpki, which parses the certificate.
- **Outside:** rustls-webpki, `src/cert.rs:264-269`.
- **Fix:** check a listed certificate's signature by its bare public key. Or say in the manual and the error that version 3 is needed.

**Test.** `audit/repros/outside/E7-version-1-certificate.py`.
