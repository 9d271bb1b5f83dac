# The manual's certificate for Kubernetes could not be made

Scripts: `again_wildcard_certificate_refused`. **Fixed.**

- **Found by** a new tester of the fixes to certificates. `07516e4a` has it too.
- **How it showed.** `picket certs server` refused `*.picket-node.picket.svc`.
- **Cause.** Its hosts were checked as names to connect to.
- **Fix.** They may begin with `*.`.
- **Test.** `TestACertificateMayCoverAWildcard` in `cmd/picket`.
- **Cost.** None.
