# E7: gNMI refuses a trusted certificate of X.509 version 1

**State:** mended.

**Found by.** The testing of what the code assumes of other software, at `7c2265bb`, whose lines are cited.

**Other. SHOWN.** `docs/switches.md:34` says that a switch whose own certificate is in `--gnmi-ca` is trusted. With version 1 it is never followed, and the log says `UnsupportedCertVersion`.
The repro makes one with `openssl x509 -req -signkey`. It is not established that any vendor ships such certificates.

- **Code:** `crates/gnmi/src/credentials.rs:110` and `:119` leave the handshake's signature to webpki, which parses the certificate.
- **Outside:** rustls-webpki, `src/cert.rs:264-269`.

**Fix.** A listed certificate's handshake is checked by its bare public key, in TLS 1.2 and 1.3. One of version 1 that is only signed by a listed authority is still refused, since it can name no host.

**Test.** `python/tests/test_gnmi.py`: `test_a_certificate_of_version_1_is_trusted_if_it_is_listed`.

**Cost.** None. `rustls-webpki` was already built in.
