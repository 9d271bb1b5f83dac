# A TLS session outlived its certificate

**Mended.** A client could resume a session on a node's client ports for up to a week after the node's certificate had been replaced, or had expired.
It was then shown no certificate, so it went on trusting the old one. The keys for tickets belonged to the process.

They now belong to each loading of a certificate, and open nothing once it has expired. `TestAClientsSessionEndsWithItsCertificate` shows both.
