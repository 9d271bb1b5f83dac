# The alert for certificates ignored the CA's end, and a node started on another's certificate

Scripts: `certificates_as_saved`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on certificates.
- **How it showed.** Under a CA with two days left, the gauge said a year. A node whose certificate was for another address started in silence.
- **Cause.** Only the process's own certificate was looked at, and its hosts only at a reload.
- **Fix.** The gauge goes by the first end in the verified chain. A node, or one of several managers, refuses to start on a certificate for another address. A sole manager warns, since it may be reached by a name that it was never told.
- **Test.** `TestCredentialsEndWithTheirCAAndServeOnlyTheirHosts` in `internal/net/transport`.
- **Cost.** None.
