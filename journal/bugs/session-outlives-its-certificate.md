# A TLS session outlived its certificate

**Fixed.**

- **Found by** reading, while [rationing handshakes](../reconnecting.md).
- **How it showed.** A client could resume its session for up to a week after the node's certificate had been replaced, or had expired. It was shown no certificate, and went on trusting the old one.
- **Cause.** The keys for tickets belonged to the process.
- **Fix.** They belong to each loading of a certificate, and open nothing once it has expired.
- **Test.** `TestAClientsSessionEndsWithItsCertificate` in `internal/net/transport`.
